"""What a vehicle carries, the lift that it is making, and the holds that it has given, in a file of its own.

The file is written before a lift starts. So after a restart the robot knows what it carries, finishes a lift
that was under way, and can tell a station what became of a hold.
"""

from collections.abc import Mapping
from itertools import count

from msgspec import Struct, msgpack
from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.model.evidence import ParcelEvidence
from skerry.model.ports import UNKNOWN_PARCEL, Disk, DiskError, Label, Recorder
from skerry.transfer.hardware import Lift

_KEY = "deck"
_HOLDS_KEPT = 64  # used ones, and as many unused ones
_SLOW_COMMIT_S = 0.25
_RETRY_S = 1.0


class Position(Struct, frozen=True, omit_defaults=True):
    """What is on one of the vehicle's load positions."""

    label: Label | None = None  # from the start of its pick to the end of its drop into a chute
    load_id: str = ""  # the chassis's name for the parcel, from the end of its pick
    has_vanished: bool = False  # if the sensor says "empty", it has lost a load that no drop has taken
    was_shown: bool = False  # the parcel, by the sensor, since its pick began
    was_missed: bool = False  # and then not, for so long that a later load may be another
    needs_showing: bool = False  # a chute relies on that sensor for the parcel's drop
    # The last task whose pick has left a doubt, and that doubt.
    doubt: tuple[str, ParcelEvidence] = ("", ParcelEvidence.NONE)
    loading: int = 0  # the number of its last

    @property
    def has_a_known_parcel(self) -> bool:
        """One that has vanished in another's drop keeps its label only so that its ledger hears of that."""
        return self.label not in (None, UNKNOWN_PARCEL) and not (self.has_vanished and self.is_mistaken)

    @property
    def is_mistaken(self) -> bool:
        return self.label is not None and ParcelEvidence.MISTAKEN in self.doubt_of(self.label.task)

    @property
    def is_certain(self) -> bool:
        """Whether the sensor has shown its parcel, and nothing has put that in doubt."""
        if self.label is None or not (self.has_a_known_parcel and self.was_shown) or self.was_missed:
            return False
        return not self.doubt_of(self.label.task)

    def doubt_of(self, task: str) -> ParcelEvidence:
        return self.doubt[1] if task == self.doubt[0] else ParcelEvidence.NONE

    def with_doubt(self, task: str, doubt: ParcelEvidence) -> "Position":
        return replace(self, doubt=(task, self.doubt_of(task) | doubt))


_UNUSED = Position()


class Deck(Struct, frozen=True):
    positions: tuple[Position, ...] = (_UNUSED,)  # up to the highest that has been used
    lift: Lift | None = None  # under way
    cell: Cell | None = None  # where it last stood, for a chassis that can't tell by itself
    rejected: Label | None = None
    holds: tuple[tuple[bytes, bool], ...] = ()  # the latest, each with whether its lift has begun
    dropped: Label | None = None  # into a chute, until the vehicle has left that
    last_lift: str = ""  # the vehicle's, when this was written
    last_position: int = 0  # of the last lift that has begun
    was_loaded: bool = False  # its position, by the sensor, as the last lift that a station ordered began
    may_be_withdrawn: bool = False  # that lift
    goes_by_order: bool = False  # the last lift that a station ordered is a pick at a blind stand
    given_up: str = ""  # the id of such a pick that has not ended well, and is never made again
    emptied: str = ""  # the id of a drop that was not seen to end, after which only its own parcel was gone
    is_drop_unsound: bool = False  # if the load goes, the drop under way has not been shown to have taken it
    first_pick: str = ""  # the id of the last that began with nothing aboard
    watched_drop: str = ""  # the id of the last whose chute had a sensor

    @property
    def used_holds(self) -> tuple[bytes, ...]:
        return tuple(one for one, begun in self.holds if begun)

    @property
    def labels(self) -> list[Label]:
        return [one.label for one in self.positions if one.label]

    @property
    def first_free(self) -> int:
        return next(number for number in count() if self.at(number).label is None)

    def at(self, number: int) -> Position:
        return self.positions[number] if number < len(self.positions) else _UNUSED

    def lift_at(self, number: int) -> Lift | None:
        return self.lift if self.lift and self.lift.position == number else None

    def position_of(self, task: str) -> int | None:
        carrying = (n for n, one in enumerate(self.positions) if one.label and one.label.task == task)
        return next(carrying, None)

    def carries(self, task: str) -> bool:
        return self.position_of(task) is not None

    def has_others(self, number: int) -> bool:
        """Whether a parcel is on any other position than this, or is being rejected from one."""
        return any(one.label or self.lift_at(n) for n, one in enumerate(self.positions) if n != number)

    def doubt_of(self, task: str) -> ParcelEvidence:
        """Only one position has any, since each pick of a task clears those of its earlier picks."""
        for one in self.positions:
            if one.doubt[0] == task:
                return one.doubt[1]
        return ParcelEvidence.NONE

    def without_doubt_of(self, task: str) -> "Deck":
        kept = (replace(one, doubt=_UNUSED.doubt) if one.doubt_of(task) else one for one in self.positions)
        return replace(self, positions=tuple(kept))

    def with_position(self, number: int, position: Position) -> "Deck":
        if position == self.at(number):
            return self
        lower = map(self.at, range(number))
        return replace(self, positions=(*lower, position, *self.positions[number + 1 :]))

    def with_hold(self, hold: bytes) -> "Deck":
        """A station may yet order an unused hold, so other transfers, however many, don't displace it."""
        used = [one for one in self.holds if one[1]]
        unused = [*(one for one in self.holds if not one[1] and one[0] != hold), (hold, False)]
        return replace(self, holds=(*used[1 - _HOLDS_KEPT :], *unused[-_HOLDS_KEPT:]))


def read_deck(memory: Disk) -> Deck:
    stored = memory.load().get(_KEY)
    return Deck() if stored is None else msgpack.decode(stored, type=Deck)


class DeckFile:
    """The present deck, and the state of the disk that it is written to."""

    def __init__(self, memory: Disk, recorder: Recorder) -> None:
        self.deck = read_deck(memory)
        self.last_lift: str | None = None  # the chassis's, once it has been heard
        self.retry_at: float | None = None  # while the last write has failed
        self.is_slow = False
        self._memory = memory
        self._recorder = recorder
        self._now = 0.0
        self._has_committed = False  # since the time was last set

    @property
    def is_failing(self) -> bool:
        return self.retry_at is not None

    def advance(self, now: float) -> float:
        """Sets the time, and says how long a commit since the last call may have taken."""
        took_s = now - self._now if self._has_committed else 0.0
        if self._has_committed:
            self.is_slow = took_s > _SLOW_COMMIT_S
        self._now, self._has_committed = now, False
        return took_s

    @property
    def is_timing_a_commit(self) -> bool:
        """If so, `advance` is to be called as soon as may be."""
        return self._has_committed

    def retry_if_due(self) -> None:
        if self.retry_at is not None and self._now >= self.retry_at:
            self.write(self.deck)

    def note(self, deck: Deck) -> None:
        """What has happened is so, whether or not it can be written. A failed write is tried again."""
        if deck != self.deck:
            self.deck = deck
            self.write(deck)

    def write(self, deck: Deck) -> bool:
        """What is to happen is so only once it has been written."""
        assert self.last_lift is not None, "nothing is written before the file has been checked"
        deck = replace(deck, last_lift=self.last_lift)
        if not self._commit({_KEY: msgpack.encode(deck)}):
            return False
        self.deck, self.retry_at = deck, None
        return True

    def probe(self) -> bool:
        """Whether the disk takes a commit."""
        return self._commit({})

    def _commit(self, changes: Mapping[str, bytes]) -> bool:
        try:
            self._memory.commit(changes)
        except DiskError as error:
            if not self.is_failing:
                remedy = "free or replace the disk: the vehicle lifts nothing until then"
                self._recorder.event("deck_not_written", why=str(error), remedy=remedy)
            self.retry_at = self._now + _RETRY_S
            return False
        self._has_committed = True
        return True
