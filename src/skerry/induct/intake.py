"""Saving, cancelling, reordering and redirecting tasks. Each is retried (see `waits`): None means "not yet".

A 429 must be true twice over: the belt is full of tasks whose clients have been told so, and this task will
never be picked up. So a task that has a row, even one that is not committed, is never refused, and while the
last places are held by saves in flight the request waits to see how they end. A client that has given up
is never told, so its task counts once it has had a few seconds to ask again.
"""

from collections.abc import Callable
from math import isfinite

from msgspec.structs import replace

from skerry.hub.floor import Floor
from skerry.hub.names import Kind, NodeId, kind_of, name_of
from skerry.hub.orders import Answer, Order, TaskStatus, Verdict
from skerry.hub.ports import Setting
from skerry.hub.task_id import ATTEMPT_MAX, is_barcode
from skerry.induct.bay import Bay
from skerry.induct.rules import InductRules
from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.wire.entries import Ending, Priority, Route, Terms

PRIORITIES = range(10)
_UNTOLD_S = 35.0  # a client that hasn't come back for its answer by now isn't going to
_RETURN_S = 5.0  # one that is still asking is back by now, so its task can count towards a full belt

STALE = Answer(Verdict.STALE, detail="this may be a late copy: repeat it with the stamp of this answer")

Admit = Callable[[], bool]
"""Is asked just before a request changes anything. False: the request is stale (see `stamps`)."""


def fault_in(order: Order, floor: Floor) -> str | None:
    """What is wrong with an order, if no station could ever have saved it.

    An eject station that this plan lacks is no such fault: until it has caught up, its plan may be old.
    """
    if not is_barcode(order.barcode):
        return "id: expected 1 to 64 printable ASCII characters"
    if not 1 <= order.attempt <= ATTEMPT_MAX:
        return f"attempt: expected 1 to {ATTEMPT_MAX}"
    if kind_of(order.eject) is not Kind.EJECT:
        return _fault_in_eject(order.eject, floor)
    if order.cutoff is not None and not isfinite(order.cutoff):
        return "cutoff: expected a time"
    return None if order.priority in PRIORITIES else "priority: expected 0 to 9"


def _fault_in_eject(eject: NodeId, floor: Floor) -> str | None:
    """Why no new parcel can be sent there. A task that was saved for it earlier can still be repeated."""
    if kind_of(eject) is not Kind.EJECT or not floor.has(eject):
        return f"eject: the site's plan has no eject station {name_of(eject)}"
    return f"eject: {name_of(eject)} is closed" if eject in floor.closed else None


class Intake:
    def __init__(
        self,
        setting: Setting,
        ledger: Replica,
        sequencer: Sequencer,
        bay: Bay,
        rules: InductRules,
        status: Callable[[str], TaskStatus],
    ) -> None:
        self._setting = setting
        self._recorder = setting.recorder
        self._ledger = ledger
        self._sequencer = sequencer
        self._bay = bay
        self._rules = rules
        self._status = status
        # Rows that may need a place on the belt; those whose clients haven't been told, with since when.
        self._saving = {task for task, row in ledger.rows.items() if row.open and not row.picked}
        self._untold: dict[str, float] = {}

    @property
    def size(self) -> int:
        return len(self._saving) + len(self._untold)

    def submit(self, order: Order, now: float, obstacle: str | None, admit: Admit) -> Answer | None:
        """`obstacle` is why no new task can be saved now, if there is such a reason."""
        ledger = self._ledger
        _expire(self._untold, now - _UNTOLD_S)
        if task := ledger.index.find(order.barcode, order.attempt):
            if task not in ledger.committed and self._untold.pop(task, None) is not None:
                self._untold[task] = now  # its client is still asking, and there is nothing to tell yet
            return self._repeat(task, order)
        if (newest := ledger.index.find(order.barcode)) and order.attempt < max(
            ledger.index.attempts(order.barcode)
        ):
            return self._too_late(newest)
        if ledger.head.has_gap:  # it may be a repeat of a task that has been forgotten
            return Answer(Verdict.UNAVAILABLE, detail=obstacle or "")
        if fault := _fault_in_eject(order.eject, self._setting.floor):
            return Answer(Verdict.INVALID, detail=fault)
        rows, belt = ledger.rows, self._bay.parcels
        self._saving = {t for t in self._saving if t in rows and rows[t].open and not rows[t].picked}
        if self._places_taken(now) >= self._rules.queue:
            return Answer(Verdict.FULL, detail=f"{self._rules.queue} tasks are waiting on the belt")
        if obstacle:
            return Answer(Verdict.UNAVAILABLE, detail=obstacle)
        if len(self._saving | belt.keys()) < self._rules.queue:
            if not admit():
                return STALE
            task = self._sequencer.save(order)
            self._saving.add(task)
            self._untold[task] = now
        return None

    def cancel(self, task: str, admit: Admit) -> Answer | None:
        """The parcel is off offer as soon as the row is written, so no docked robot can slip in between."""
        row, committed = self._ledger.rows[task], self._ledger.committed[task]
        if committed.end.ending is Ending.CANCELLED:
            return Answer(Verdict.OK, self._status(task))
        if row.picked or not committed.open:
            self._recorder.count("cancel_too_late")
            return Answer(Verdict.CONFLICT, self._status(task), "the parcel has left the belt")
        if row.open and task in self._bay.parcels:
            if not admit():
                return STALE
            self._sequencer.end(task, Ending.CANCELLED)
        return None

    def prioritise(self, task: str, level: int) -> Answer | None:
        row, committed = self._ledger.rows[task], self._ledger.committed[task]
        if committed.level == row.level == level and task in self._bay.parcels:
            return Answer(Verdict.OK, self._status(task))
        if row.picked or not committed.open:
            return Answer(Verdict.CONFLICT, self._status(task), "the parcel has left the belt")
        return None

    def set_priority(self, task: str, level: int, admit: Admit) -> Answer | None:
        if (row := self._ledger.rows[task]).level != level and task in self._bay.parcels:
            if not admit():
                return STALE
            self._ledger.write(replace(row, priority=Priority(row.priority.version + 1, level)))
        return None

    def set_route(self, task: str, eject: NodeId, admit: Admit) -> Answer | None:
        """The parcel is off offer from when the row is written until it is committed and relabelled."""
        row = self._ledger.rows[task]
        if row.eject != eject and row.open and task in self._bay.parcels:
            if fault := _fault_in_eject(eject, self._setting.floor):
                return Answer(Verdict.INVALID, detail=fault)
            if not admit():
                return STALE
            self._recorder.count("parcel_redirected")
            self._ledger.write(replace(row, route=Route(row.route.version + 1, eject)))
        return None

    def redirect(self, task: str, eject: NodeId) -> Answer | None:
        """A repeat gets 200 even after the pickup, since the parcel does go where the client wants it."""
        row, committed = self._ledger.rows[task], self._ledger.committed[task]
        if committed.route != row.route:
            return None
        # A cancel may overtake a redirect that has been written, and a 409 would say that nothing changed.
        overtaken = committed.end.ending is Ending.CANCELLED and row.route.version > 0
        if row.eject == eject and (overtaken or committed.end.ending in (Ending.OPEN, Ending.DELIVERED)):
            return Answer(Verdict.OK, self._status(task))
        if row.picked or not committed.open:
            return Answer(Verdict.CONFLICT, self._status(task), "the parcel has left the belt")
        return None

    def _places_taken(self, now: float) -> int:
        """By tasks that are saved, and whose clients know that or have had time to ask."""
        rows, committed, untold = self._ledger.rows, self._ledger.committed, self._untold
        told_by = now - _RETURN_S
        return sum(
            t in committed and rows[t].open and untold.get(t, told_by) <= told_by for t in self._bay.parcels
        )

    def _repeat(self, task: str, order: Order) -> Answer | None:
        if (row := self._ledger.committed.get(task)) is None:
            return None
        same = row.terms == Terms(order.eject, order.cutoff, order.priority)
        if not same and not (row.adopted and row.terms.eject == order.eject):
            if not self._setting.floor.knows(order.eject):
                return Answer(Verdict.INVALID, detail=_fault_in_eject(order.eject, self._setting.floor) or "")
            detail = "this id was saved with other contents; a parcel that comes again needs a higher attempt"
            return Answer(Verdict.CONFLICT, self._status(task), detail)
        first = self._untold.pop(task, None) is not None
        return Answer(Verdict.SAVED if first else Verdict.OK, self._status(task))

    def _too_late(self, newest: str) -> Answer | None:
        """An attempt below the newest one is a late repeat, whether or not it was ever saved."""
        if newest not in self._ledger.committed:
            return None
        self._recorder.count("submit_overtaken")
        status = self._status(newest)
        return Answer(Verdict.CONFLICT, status, f"this id has been saved as attempt {status.order.attempt}")


def _expire(times: dict[str, float], before: float) -> None:
    while times and times[oldest := next(iter(times))] < before:
        del times[oldest]
