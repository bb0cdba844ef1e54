"""The stages of one *loading*, which is the move of a parcel from the belt onto a robot.

A loading begins when the belt is ordered to make it, and is *in doubt* until it reaches one of the last four
stages. The belt holds it back until the ledger has committed its robot as the parcel's *carrier*. So a
parcel whose row has no carrier has not left, whatever an old scan or a second copy of the station says.

If that commit takes long, the robot moves on, and may be drained or switched off. So the station *calls the
loading off*, which frees the row of its carrier. Only the sequencer that ordered it may do so, and only while
it still holds it back: nobody else knows that the vehicle has not been told to lift. That is the difference
between `HELD` and `BOUND`. Later, only the belt can free the parcel (`transfer/withdrawal.py`).

`TRANSITIONS` has every change that is allowed. `loadings.py` finds out which event has happened.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from math import inf

from skerry.induct.loading.parcel import Parcel
from skerry.model.node_names import NodeId
from skerry.model.ports import Sight

_STUCK_S = 10.0


class Stage(Enum):
    HELD = auto()  # until its carrier is committed and its vehicle confirms
    BOUND = auto()  # until its carrier is committed; an earlier sequencer may have started it
    LIFTING = auto()  # the vehicle may have been told to lift
    LOST = auto()  # the belt can't be asked, so only the parcel's arrival can settle it

    MOVED = auto()
    CALLED_OFF = auto()
    WITHDRAWN = auto()  # like a call-off, but by the belt's evidence
    OVERTAKEN = auto()  # the ledger has learned of a pickup or an outcome before the belt could tell


class Event(Enum):
    BELT_HAS_MOVED_IT = auto()
    BELT_HAS_WITHDRAWN_IT = auto()
    CARRIER_COMMITTED = auto()
    MAY_HAVE_LEFT = auto()  # the ledger has another carrier, or has pruned the row that would say
    TOO_LATE = auto()  # the commit is slow, the robot is drained or silent, or the belt lacks the parcel
    NEW_EPOCH = auto()  # another sequencer may have been in office meanwhile
    ROW_SETTLED = auto()  # it has a pickup, a rejection or a committed outcome


TRANSITIONS: Mapping[Stage, Mapping[Event, Stage]] = {
    Stage.HELD: {
        Event.CARRIER_COMMITTED: Stage.LIFTING,
        Event.MAY_HAVE_LEFT: Stage.LOST,
        Event.TOO_LATE: Stage.CALLED_OFF,
        Event.NEW_EPOCH: Stage.BOUND,
        Event.ROW_SETTLED: Stage.OVERTAKEN,
    },
    Stage.BOUND: {
        Event.CARRIER_COMMITTED: Stage.LIFTING,
        Event.MAY_HAVE_LEFT: Stage.LOST,
        Event.NEW_EPOCH: Stage.BOUND,
        Event.ROW_SETTLED: Stage.OVERTAKEN,
    },
    Stage.LIFTING: {
        Event.BELT_HAS_MOVED_IT: Stage.MOVED,
        Event.BELT_HAS_WITHDRAWN_IT: Stage.WITHDRAWN,
        Event.NEW_EPOCH: Stage.LIFTING,
        Event.ROW_SETTLED: Stage.OVERTAKEN,
    },
    Stage.LOST: {
        Event.NEW_EPOCH: Stage.LOST,
        Event.ROW_SETTLED: Stage.OVERTAKEN,
    },
}


@dataclass(slots=True)
class Loading:
    task: str
    parcel: Parcel
    robot: NodeId
    speed_m_s: float
    stage: Stage
    asked_at: float  # when the station last followed it
    rank_s: float = inf  # the parcel's, when it was on offer
    trip: int = 0  # for its row
    lifting_at: float = inf  # when its vehicle was told to lift, if this sequencer has told it
    due: float = -inf  # when the station has to follow it again, unless something happens before
    polled_since: float = inf  # it waits for something else than a signal
    is_inherited: bool = False  # it began before the station's start
    waited_s: float = 0.0  # for the vehicle's word
    put_off_s: float = 0.0  # by an emergency stop or the vehicle's other work, which don't count as waiting
    is_put_off: bool = False  # its vehicle says that it has yet to come back for it
    was_put_off: bool = False  # at any time
    has_failed: bool = False  # its vehicle has tried the pick in vain, and tries no more
    was_seen_waiting: bool = False  # by the belt, while its vehicle had not spoken of a lift
    has_waited_anew: bool = False
    unread_s: float = 0.0  # for the belt's sensor, since its carrier has got to a chute
    # These count only while it is `HELD`:
    call_off_at: float = inf
    committed_at: float = inf  # its carrier
    shown_at: float = inf  # since then, when the belt first allowed the lift
    sight: Sight = Sight.BLIND  # when it was called off
    check_at: float = inf  # from then on, it starts only once a quorum has said that the robot is in service
    check: Iterator[None] | None = None

    @property
    def lasted_s(self) -> float:
        return self.waited_s + self.put_off_s

    @property
    def is_in_doubt(self) -> bool:
        return self.stage in TRANSITIONS

    @property
    def has_freed_its_parcel(self) -> bool:
        return self.stage in (Stage.CALLED_OFF, Stage.WITHDRAWN)

    @property
    def waits_for_ledger(self) -> bool:
        return self.stage in (Stage.HELD, Stage.BOUND)

    def is_stuck(self, handling_s: float) -> bool:
        """Whether its vehicle should long have told of the lift."""
        return self.waited_s >= handling_s + _STUCK_S

    def on(self, event: Event) -> None:
        moves = TRANSITIONS.get(self.stage, {})
        assert event in moves, f"{event.name} can't happen to a loading that is {self.stage.name}"
        self.stage = moves[event]
