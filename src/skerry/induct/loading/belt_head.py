"""The *head* of a first-in, first-out belt, which is the only parcel that can be loaded or diverted.

Parcels need not stand in the order of their requests, so the station goes by a scan of the head:

    the head                          is
    is on offer                       loaded, and put first in the auction if it was not
    is being loaded, or being saved   waited for
    was cancelled or given up         diverted at once, by the belt itself
    has nowhere to go                 given up once it has had nowhere for `blocked_head_s`
    is a *stray*                      diverted after standing there for `blocked_head_s`
    is absent                         if that lasts, each parcel is missing until one comes

A parcel is also missing once more parcels that were saved after it have come by than the belt can hold.

A stray can't be read, or has no open task: its request was refused or has yet to come, or its task has ended.

No parcel can overtake. So a priority or a near cutoff passes to the parcels ahead, which then draw robots
sooner than those of other belts.
"""

from collections.abc import Mapping
from math import inf

from skerry.induct.config import InductConfig
from skerry.induct.loading.belt_queue import BeltQueue
from skerry.induct.loading.loading import Loading
from skerry.ledger.replica import Replica
from skerry.model.ports import TRANSFER_POLL_S, Belt, NodeContext

_SCAN_EVERY_S = 0.5  # while no robot waits for the head
_LONGEST_GAP_S = 1.0  # between two scans; in a longer one the station could not have saved a stray's task
_TRAVEL_S = 30.0  # by then a parcel has reached the head of an empty belt


class BeltHead:
    def __init__(
        self,
        context: NodeContext,
        belt: Belt,
        ledger: Replica,
        queue: BeltQueue,
        loadings: Mapping[str, Loading],
        config: InductConfig,
    ) -> None:
        self._context = context
        self._belt = belt
        self._ledger = ledger
        self._queue = queue
        self._loadings = loadings
        self._config = config
        self._scanned_at = -inf
        self._stray_s = 0.0
        self._counted = ""  # the last head that has counted as passing the others
        self.task: str | None = None
        """As of the last scan. It is empty if the label can't be read, and None if no parcel is there."""

    def watch(self, now: float, *, is_awaited: bool, is_stopped: bool) -> float:
        """Scans the head if that is due, and says when to call again. `is_awaited`: by a robot in a berth."""
        if not self._context.equipment.is_fifo:
            self.task = None
            return inf
        can_leave = self.task is not None and self._queue.is_on_offer(self.task)
        every_s = TRANSFER_POLL_S if is_awaited and not can_leave else _SCAN_EVERY_S
        if now >= self._scanned_at + every_s:
            gap_s, self._scanned_at = min(now - self._scanned_at, _LONGEST_GAP_S), now
            self._scan(gap_s, now, is_stopped=is_stopped)
        return self._scanned_at + every_s

    def _scan(self, gap_s: float, now: float, *, is_stopped: bool) -> None:
        label = self._belt.head()
        before, self.task = self.task, None if label is None else label.task
        if self.task is None or not self._is_stray(self.task) or self.task != before:
            self._stray_s = 0.0
        else:
            self._count_stray(self.task, gap_s)
        tells_nothing = is_stopped or self._belt.fault()  # the conveyor may stand still, or can't be read
        self._note_absences(0.0 if tells_nothing else gap_s, now)
        self._queue.keep_in_line(self.task, now)

    def _is_stray(self, task: str) -> bool:
        row = self._ledger.rows.get(task)
        is_being_saved = row is not None and task not in self._ledger.committed
        return not (task in self._queue.parcels or task in self._loadings or is_being_saved)

    def _count_stray(self, task: str, gap_s: float) -> None:
        self._stray_s += gap_s
        if self._stray_s >= self._config.blocked_head_s:
            self._stray_s = 0.0
            self._belt.divert(task)
            why = "it has no open task here" if task else "its label can't be read"
            self._context.recorder.count("stray_diverted")
            self._context.recorder.event("parcel_diverted", task=task, why=why, remedy="submit it again")

    def _note_absences(self, gap_s: float, now: float) -> None:
        loading, has_changed = self._loadings.get(self.task or ""), False
        head = loading.parcel if loading else self._queue.parcels.get(self.task or "")
        is_new = self.task != self._counted
        for parcel in self._queue.parcels.values():
            parcel.empty_head_s = parcel.empty_head_s + gap_s if self.task is None else 0.0
            if head and is_new:
                parcel.passed_by = parcel.passed_by + 1 if head.arrived_at > parcel.arrived_at else 0
            never_came = parcel.empty_head_s >= _TRAVEL_S or parcel.passed_by > self._config.queue
            has_changed |= never_came != parcel.never_came
            parcel.never_came = never_came
        if head and self.task:
            self._counted = self.task
        if has_changed:
            self._queue.scan_again(now)
