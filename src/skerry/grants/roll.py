"""An owner's *roll*: the robots that may hold its grants. journal/2540-an-owners-roll.md has the reasons.

The owner grants only to a robot whose listing is on its own disk, and on those of most of the *keepers*. It
strikes off a robot that holds nothing and has not asked for a while. After a start it reads the roll back,
and calls only those robots. So a robot that is mute, or was switched off some time ago, keeps no owner from
granting.

A keeper's record is *current* if the owner has written it since that keeper started. It is *intact* if the
owner wrote it to the disk that the keeper has now. A read needs so many current records that one of them must
have had the last write. Or else it needs as many intact ones, an answer from every keeper, and the record on
the owner's own disk. An empty disk proves nothing. So until its read succeeds, the owner also has the whole
fleet called (`fleet_calls.py`).

A snapshot of a whole file system passes for intact. If the owner's disk goes back unnoticed, and so have all
others that had a listing, the records lack that holder, and nothing shows it. So an owner first listens for a
moment, and unless its read rests on current records, it also calls the holders that it heard.
"""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from math import inf

from msgspec import DecodeError, msgpack

from skerry.grants.messages import Report
from skerry.grants.wire import ROBOTS_A_MESSAGE, CallFleet, KeepRoll, Message, ReadRoll, RollKept, RollRead
from skerry.model.node_names import NodeId
from skerry.model.ports import DISK_RESTORED, Disk, DiskError

LISTED_S = 20.0
"""A robot stays on the roll for so long after its last request."""
_LISTENS_S = 2.5  # a robot that stands sends a beacon each second
_NEARBY_S = 2.0
_REPEAT_S = 0.5
_READ_AGAIN_S = 1.0  # once some keeper has answered, since a call of the fleet may take long
_REFRESH_S = 20.0  # at most, between two writes, so a keeper that has restarted soon has a current record
_SYNC_GAP_S = 0.05  # a keeper stores all that comes within this time at once
_KEY = "traffic/roll/"

Send = Callable[[NodeId, Message], None]
Rolls = dict[NodeId, tuple[NodeId, ...]]  # by the owner


class Roll:
    """The owner's side. `robot in roll` says whether the robot may be granted."""

    def __init__(
        self,
        me: NodeId,
        life: int,
        keepers: Sequence[NodeId],
        own_record: Sequence[NodeId] | None,
        send: Send,
        may_hold: Callable[[], Container[NodeId]],
    ) -> None:
        """`may_hold` gives every robot that may hold a grant, of this start or an earlier one. The owner's
        station has a `Keeper` even if it is none of `keepers`, and `own_record` is what that had stored."""
        self.keepers, self._may_hold = keepers, may_hold
        self._me, self._own_record = me, own_record
        self.inherited: set[NodeId] | None = None
        """The robots that may hold a grant of an earlier start. It is None until the roll has been read."""
        self._life, self._send = life, send
        self._reads: dict[NodeId, RollRead] = {}
        self._answering: set[NodeId] = set()  # the keepers that have answered the last round of reads
        self._lives: dict[NodeId, int] = {}
        self._kept: dict[NodeId, int] = {}  # the highest serial that each keeper has stored
        self._serial = 1  # it rises with each change
        self._stored_serial = 0
        self._listed: dict[NodeId, int] = {}  # each with the serial since which it has been
        self._asked_at: dict[NodeId, float] = {}
        self._send_at = self._refresh_at = -inf
        self._listens_until: float | None = None
        self._overheard: set[NodeId] = set()

    def __contains__(self, robot: object) -> bool:
        return isinstance(robot, int) and self._listed.get(robot, inf) <= self._stored_serial

    def on_plan(self, keepers: Sequence[NodeId]) -> None:
        """New keepers have to store every listing before it counts again."""
        if keepers != self.keepers:
            self.keepers, self._kept, self._stored_serial = keepers, {}, 0

    def overhear(self, report: Report, now: float) -> None:
        """A robot that asks some owner is listed with the next one that asks this owner, to save a write."""
        if self.inherited is not None:
            if report.asks:
                self._asked_at[report.robot] = now
        elif report.holds and (self._listens_until is None or now < self._listens_until):
            self._overheard.add(report.robot)

    def on_ask(self, robot: NodeId, now: float) -> None:
        """The roll has been read."""
        self._asked_at[robot] = now
        if robot in self._listed or len(self._listed) >= ROBOTS_A_MESSAGE:
            return
        self._revise(now)
        self._listed[robot] = self._serial
        for nearby, asked_at in self._asked_at.items():
            if now < asked_at + _NEARBY_S and len(self._listed) < ROBOTS_A_MESSAGE // 2:
                self._listed.setdefault(nearby, self._serial)

    def _revise(self, now: float) -> None:
        """Begins the next serial, without the robots that are idle."""
        self._serial, self._send_at, self._refresh_at = self._serial + 1, now, now + _REFRESH_S
        self._asked_at = {robot: at for robot, at in self._asked_at.items() if now < at + LISTED_S}
        needed = self._may_hold()
        self._listed = {
            one: since for one, since in self._listed.items() if one in needed or one in self._asked_at
        }

    def on_read(self, keeper: NodeId, life: int, read: RollRead) -> None:
        if read.life != self._life or self.inherited is not None:
            return
        self._reads[keeper], self._lives[keeper] = read, life
        self._answering.add(keeper)
        reads = [self._reads[keeper] for keeper in self.keepers if keeper in self._reads]
        may_lack_the_last_write = len(self.keepers) - self._majority
        sound, own = sum(read.is_current or read.is_intact for read in reads), self._own_record
        if len(current := [read for read in reads if read.is_current]) > may_lack_the_last_write:
            self._inherit({robot for read in current for robot in read.robots})
        elif len(reads) == len(self.keepers) and sound > may_lack_the_last_write and own is not None:
            self._inherit(self._overheard.union(own, *(read.robots for read in reads)))

    def on_fleet_called(self, life: int) -> None:
        """A holder that was overheard may be one that this station's plan lacks."""
        if life == self._life and self.inherited is None:
            self._inherit(self._overheard)

    def _inherit(self, robots: set[NodeId]) -> None:
        self.inherited, self._listed = robots, dict.fromkeys(sorted(robots), self._serial)

    def on_kept(self, keeper: NodeId, life: int, kept: RollKept) -> None:
        if kept.life != self._life:
            return
        if self._lives.get(keeper) != life:
            self._lives[keeper], self._kept[keeper], self._send_at = life, 0, -inf
        self._kept[keeper] = max(self._kept.get(keeper, 0), kept.serial)
        serials = sorted((self._kept.get(keeper, 0) for keeper in self.keepers), reverse=True)
        stored = min(serials[self._majority - 1], self._kept.get(self._me, 0))
        self._stored_serial = max(self._stored_serial, stored)

    def step(self, now: float) -> float:
        """Says when to call it again. It must also be called every few seconds."""
        if self._listens_until is None:
            self._listens_until = self._send_at = now + _LISTENS_S
        if now >= self._refresh_at and self.inherited is not None:
            self._revise(now)
        if not (lagging := self._lagging()):
            return inf
        if now >= self._send_at:
            self._repeat(lagging, now)
        awaits_its_disk = self.inherited is not None and self._me in lagging  # a sync's end wakes no station
        return min(self._send_at, now + _SYNC_GAP_S if awaits_its_disk else inf)

    def _repeat(self, lagging: Sequence[NodeId], now: float) -> None:
        self._send_at = now + _REPEAT_S
        if self.inherited is None:
            self._read(now)
        elif len(self._listed) <= ROBOTS_A_MESSAGE:  # what was read from several keepers may be longer
            for keeper in lagging:
                self._send(keeper, KeepRoll(self._lives.get(keeper, 0), self._serial, tuple(self._listed)))

    def _read(self, now: float) -> None:
        """All owners ask the first keeper that answers, so that one call of the fleet serves them."""
        answering, self._answering = self._answering, set()
        if (caller := next(filter(answering.__contains__, self.keepers), None)) is not None:
            self._send_at = now + _READ_AGAIN_S
            self._send(caller, CallFleet())
        for keeper in self.keepers:
            self._send(keeper, ReadRoll())

    def _lagging(self) -> list[NodeId]:
        stores = self.keepers if self._me in self.keepers else (*self.keepers, self._me)
        return [store for store in stores if self._kept.get(store, 0) < self._serial]

    @property
    def _majority(self) -> int:
        return len(self.keepers) // 2 + 1


class Keeper:
    """It stores the rolls of all owners, or only that of its own station.

    `when_synced` acts once the disk has all that was committed."""

    def __init__(
        self,
        life: int,
        disk: Disk,
        rolls: Rolls,
        when_synced: Callable[[Callable[[], object]], object],
        send: Send,
    ) -> None:
        """`rolls` are those of `take_rolls_from`."""
        self._life, self._disk, self._when_synced, self._send = life, disk, when_synced, send
        self._rolls = rolls
        self._written: dict[NodeId, tuple[int, int]] = {}  # since this start: the owner's life and the serial
        self._unsynced: dict[str, bytes | None] = {}
        self._sync_at = -inf
        self._owed: set[NodeId] = set()

    def on_read(self, owner: NodeId, life: int, *, may_vouch: bool) -> None:
        """Only a station that would notice a restored disk may vouch that a record is intact."""
        is_intact = may_vouch and owner in self._rolls
        self._send(owner, RollRead(life, self._rolls.get(owner, ()), owner in self._written, is_intact))

    def on_keep(self, owner: NodeId, life: int, roll: KeepRoll) -> None:
        """A roll that was sent before this start may be older than one that the last start had stored."""
        if roll.life != self._life:
            self._send(owner, RollKept(life, 0))
            return
        known_life, serial = self._written.get(owner, (life, 0))
        if known_life != life or roll.serial > serial:
            self._written[owner] = life, roll.serial
            if roll.robots != self._rolls.get(owner):
                self._rolls[owner] = roll.robots
                self._unsynced[f"{_KEY}{owner}"] = msgpack.encode(roll.robots)
        self._owed.add(owner)

    def step(self, now: float) -> float:
        if not self._owed:
            return inf
        if self._unsynced:
            if now < self._sync_at:
                return self._sync_at
            self._sync_at = now + _SYNC_GAP_S
            try:
                self._disk.commit(self._unsynced)
            except DiskError:
                self._owed.clear()  # the owners ask again
                return inf
            self._unsynced = {}
        owed, self._owed = sorted(self._owed), set()
        for owner in owed:
            self._when_synced(partial(self._send, owner, RollKept(*self._written[owner])))
        return inf


def take_rolls_from(disk: Disk) -> Rolls:
    """It erases those of a restored disk. Call it before the ledgers, which take that disk's mark away."""
    stored = disk.load()
    if DISK_RESTORED not in stored:
        return dict(_rolls_in(stored))
    disk.commit({key: None for key in stored if key.startswith(_KEY)})
    return {}


def _rolls_in(stored: Mapping[str, bytes]) -> Iterable[tuple[NodeId, tuple[NodeId, ...]]]:
    """An entry that can't be read counts as one of a lost disk."""
    for key, value in stored.items():
        if key.startswith(_KEY):
            with suppress(DecodeError, ValueError):
                yield int(key.removeprefix(_KEY)), msgpack.decode(value, type=tuple[NodeId, ...])
