"""For how long the tasks that a sequencer found open have waited, summed over its restarts.

Its timers begin anew at each start, so a station that kept restarting would end no task. These sums are on
its own disk. They count only time in which it runs and its ledger can commit, and need no mirror: a sum
that is lost or old is too small, which costs only time. Nothing is written while no such task is open.
"""

from collections.abc import Mapping
from contextlib import suppress
from math import inf

from msgspec import DecodeError, Struct, msgpack

from skerry.induct.loading.handover import HandoverControl
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NodeId
from skerry.model.ports import Disk, DiskError

_PREFIX = "waits:"
_WRITE_EVERY_S = 5.0


class _Waits(Struct, frozen=True):
    on_belt_s: dict[str, tuple[float, float]] = {}  # with no robot in sight, and otherwise
    off_belt_s: dict[str, float] = {}
    newest: int = 0  # the highest position of a task in the ledger
    unpicked: tuple[str, ...] = ()  # of all its open tasks, inherited or not


class StoredWaits:
    """One record on the disk for each ledger."""

    def __init__(self, disk: Disk, stored: Mapping[str, bytes]) -> None:
        self._disk = disk
        self._records = {key: value for key, value in stored.items() if key.startswith(_PREFIX)}

    def read(self, owner: NodeId) -> _Waits:
        with suppress(KeyError, DecodeError):
            return msgpack.decode(self._records[f"{_PREFIX}{owner}"], type=_Waits)
        return _Waits()

    def write(self, owner: NodeId, waits: _Waits) -> None:
        key = f"{_PREFIX}{owner}"
        if waits.on_belt_s or waits.off_belt_s:
            self._records[key] = msgpack.encode(waits)
        elif self._records.pop(key, None) is None:
            return
        with suppress(DiskError):
            self._disk.commit({key: self._records.get(key)})


class InheritedWaits:
    """Those of one ledger, for one epoch."""

    def __init__(self, store: StoredWaits, ledger: Replica, handover: HandoverControl | None) -> None:
        self._store = store
        self._ledger = ledger
        self._handover = handover
        self._stored = store.read(ledger.owner)
        self._write_at = inf
        self.off_belt_s = {
            task: self._stored.off_belt_s.get(task, 0.0) for task, row in ledger.rows.items() if row.open
        }
        """For each of those tasks that is still open: the time since its loading was ordered."""

    def count(self, tick_s: float, now: float) -> None:
        rows, belt = self._ledger.rows, self._handover.parcels if self._handover else {}
        self.off_belt_s = {
            task: 0.0 if task in belt else waited_s + tick_s
            for task, waited_s in self.off_belt_s.items()
            if task in rows and rows[task].open
        }
        doubts = self._handover.doubts if self._handover else {}
        parcels = belt | {task: doubt.parcel for task, doubt in doubts.items()}  # it may not have moved
        on_belt = {task: parcels[task] for task in self.off_belt_s if task in parcels}
        if self._write_at == inf:  # the first call, by which the belt has its parcels
            self._write_at = now + _WRITE_EVERY_S
            for task, parcel in on_belt.items():
                if task in self._stored.on_belt_s and not self._was_renewed(rows[task]):
                    parcel.unvisited_s, parcel.put_off_s = self._stored.on_belt_s[task]
        elif now >= self._write_at:
            self._write_at = now + _WRITE_EVERY_S
            on_belt_s = {task: (parcel.unvisited_s, parcel.put_off_s) for task, parcel in on_belt.items()}
            noted = [row for row in rows.values() if not row.is_page] if on_belt else []
            newest = max((row.position for row in noted), default=0)
            unpicked = tuple(row.task for row in noted if row.open and not row.picked)
            self._store.write(self._ledger.owner, _Waits(on_belt_s, self.off_belt_s, newest, unpicked))

    def _was_renewed(self, row: Row) -> bool:
        """A parcel that may have been ahead of this one was fetched after the record was written.

        No clock can say that. A task that has ended since then, and has been pruned, may have been one.
        """
        stored = self._stored
        return self._ledger.header.horizon > stored.newest + 1 or any(
            other.picked
            and (other.task in stored.unpicked or other.serial > stored.newest)
            and (other.serial < row.serial or other.level > row.level)
            for other in self._ledger.rows.values()
        )
