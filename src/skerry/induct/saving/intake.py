"""Saving, cancelling, reordering and redirecting tasks. A method that returns None is called again later.

A 429 promises two things: the belt is full of tasks whose clients know they are saved, and this task will
never be picked up. So a task that has a row, even one that is not committed, is never refused, and while the
last places are held by saves in flight the request waits to see how they end. A client that has given up
is never told, so its task counts once it has had a few seconds to ask again.

A new task also waits while the site has grown and the ledger has not, which is normally for a moment.
"""

from collections.abc import Callable
from typing import NamedTuple

from skerry.induct.chutes.states import ChuteStates
from skerry.induct.config import InductConfig
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.saving.amendments import Amendment, NewRoute
from skerry.induct.saving.recent_writes import RecentWrites
from skerry.induct.saving.refusals import Refusals
from skerry.induct.saving.validation import fault_by_plan, fault_in_chutes
from skerry.ledger.replica import Replica
from skerry.ledger.salts import is_another_scan
from skerry.ledger.sequencer import Sequencer
from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.ports import NodeContext
from skerry.model.task_id import barcode_of
from skerry.model.task_routes import Terms
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse, TaskStatus

_UNTOLD_S = 35.0  # a client that hasn't come back for its answer by now isn't going to
_RETURN_S = 5.0  # one that is still asking is back by now, so its task can count towards a full belt

_MAY_BE_LATE = "this may be a late copy: repeat it with the stamp of this answer"
_STOPPED_ANEW = "its stand has stopped anew: look at it again"
_MAY_HAVE_LEFT = TaskResponse(
    StatusCode.UNAVAILABLE,
    detail="this parcel may have left in a part of the ledger that is lost: an operator has to accept that",
)
STALE = TaskResponse(StatusCode.STALE, detail=_MAY_BE_LATE)

Admit = Callable[[], bool]
"""Called just before a request changes anything. It returns False for a stale one (`request_stamps`)."""


class _Places(NamedTuple):
    as_of: tuple[float, ...] = ()
    taken: int = 0  # by tasks that are saved, and whose clients know that or have had time to ask
    held: int = 0  # also by saves in flight


class Intake:
    """Decides each client's write against the ledger and the room on the belt."""

    def __init__(
        self,
        context: NodeContext,
        ledger: Replica,
        sequencer: Sequencer,
        refusals: Refusals,
        handover: HandoverControl,
        chutes: ChuteStates,
        config: InductConfig,
        status: Callable[[str], TaskStatus],
        now: float,
    ) -> None:
        self._context = context
        self._recorder = context.recorder
        self._ledger = ledger
        self._sequencer = sequencer
        self._refusals = refusals
        self._handover = handover
        self._chutes = chutes
        self._config = config
        self._status = status
        # Rows that may need a place on the belt; those whose clients haven't been told, with since when.
        self._saving = {task for task, row in ledger.rows.items() if row.open and not row.picked}
        self._untold: dict[str, float] = {}
        self._counted = _Places()
        self.recent_writes = RecentWrites(now)

    @property
    def size(self) -> int:
        return len(self._saving) + len(self._untold)

    @property
    def uncommitted(self) -> int:
        """How many new tasks are being saved."""
        return sum(task not in self._ledger.committed for task in self._untold)

    def submit(
        self,
        task_request: TaskRequest,
        scanned_at: float | None,
        now: float,
        obstacle: str | None,
        admit: Admit,
    ) -> TaskResponse | None:
        """`obstacle` is why no new task can be saved now, if there is such a reason."""
        ledger = self._ledger
        while self._untold and self._untold[oldest := next(iter(self._untold))] < now - _UNTOLD_S:
            del self._untold[oldest]
        if task := ledger.index.find(task_request.barcode, task_request.attempt):
            if task not in ledger.committed and self._untold.pop(task, None) is not None:
                self._untold[task] = now  # its client is still asking, and there is nothing to tell yet
            return self._repeat(task, task_request, scanned_at)
        newest = ledger.index.find(task_request.barcode)
        if newest and task_request.attempt < max(ledger.index.attempts(task_request.barcode)):
            return self._too_late(newest)
        if ledger.header.has_gap:  # it may be a repeat of a task that has been forgotten
            return TaskResponse(StatusCode.UNAVAILABLE, detail=obstacle or "")
        if fault := fault_by_plan(task_request.route, self._context):
            return TaskResponse(StatusCode.INVALID, detail=fault)
        rows, places = ledger.rows, self._places(now)
        if places.taken >= self._config.queue:
            return TaskResponse(StatusCode.FULL, detail=f"{self._config.queue} tasks are waiting on the belt")
        if obstacle:
            return TaskResponse(StatusCode.UNAVAILABLE, detail=obstacle)
        if places.held < self._config.queue and not ledger.must_grow:
            if not admit():
                return STALE
            task = self._sequencer.save(task_request, scanned_at)
            if len(rows[task].chutes) > 1:
                ledger.write(self._with_best_chute(rows[task]))
            self._saving.add(task)
            self._untold[task] = now
        return None

    def on_answered(self, task_request: TaskRequest, answer: TaskResponse, now: float) -> None:
        """`submit` may be asked many times before there is the evidence for its answer. Now it is given."""
        if answer.code is StatusCode.SAVED and task_request.attempt == 1:
            self.recent_writes.on_first_saved(task_request.barcode)
        elif answer.code in (StatusCode.OK, StatusCode.CONFLICT, StatusCode.GONE):
            self.recent_writes.add(task_request.barcode, now)
        if answer.status and answer.code is StatusCode.SAVED:
            del self._untold[answer.status.task]
        elif answer.status and answer.status.task_request.attempt != task_request.attempt:
            self._recorder.count("submit_overtaken")

    def sees_without_a_task(self, barcode: str) -> bool:
        """The belt's scanner shows such a parcel, so a task for it would carry nothing twice."""
        rows = self._ledger.rows
        return any(barcode_of(seen) == barcode and seen not in rows for seen in self._handover.unlisted())

    @property
    def takes_only_placed_parcels(self) -> bool:
        return self._handover.stand.takes_only_placed_parcels

    def is_in_doubt(self, task: str) -> bool:
        """Its loading has been ordered. It can't be changed now, but may come back onto the belt."""
        return task in self._handover.doubts

    def is_on_its_way(self, task: str) -> bool:
        """It has a carrier for good, and no outcome."""
        row = self._ledger.rows[task]
        return row.open and (row.picked or self._handover.is_past_recall(task))

    def end_unaccounted_for(self) -> bool:
        """Before a loss is accepted. True once no task that may have been loaded would read `waiting`.

        Their tokens stay valid, so that a parcel which is on its way is still delivered.
        """
        for task in self._handover.unaccounted_for(self._ledger.rows):
            self._sequencer.end(task, OutcomeKind.UNCONFIRMED)
        return self._ledger.has_committed_its_outcomes

    def name_head(self, stop: int, barcode: str | None, admit: Admit) -> TaskResponse | None:
        """Ends a blind stand's stop, if the person has seen the parcel for which the next pick would be made.

        At a controlled belt, their word puts back a parcel that its sensors have lost in a missed pick.
        Any other word changes nothing. A slip of theirs then ends no task, and they are told what to do.
        """
        if barcode and (task := self._ledger.index.find(barcode)):
            if self._handover.asked_of_a_person().get(task) == stop:
                if not admit():
                    return STALE
                self._handover.on_seen_by_a_person(task)
                return None
            row, committed = self._ledger.rows[task], self._ledger.committed.get(task)
            if row.serial <= stop < row.serial + row.loading:
                return TaskResponse(StatusCode.OK) if committed and committed.loading == row.loading else None
        stand, checked_at = self._handover.stand, self._ledger.header.stand_checked_at
        if stop == checked_at > 0:
            is_saved = self._ledger.committed_header.stand_checked_at == stop
            detail = f"that stop is over, but {_STOPPED_ANEW}" if stand.stop else ""
            return TaskResponse(StatusCode.OK, detail=detail) if is_saved else None
        if (present := stand.stop) is None:
            return TaskResponse(StatusCode.CONFLICT, detail="its stand is not stopped")
        if present.stop != stop:
            return TaskResponse(StatusCode.CONFLICT, detail=_STOPPED_ANEW)
        head = stand.head
        if barcode != (head and barcode_of(head)):
            status = self._status(head) if head and head in self._ledger.committed else None
            return TaskResponse(StatusCode.CONFLICT, status, self._how_to_order(head, barcode))
        if not admit():
            return STALE
        self._handover.end_stop()
        return None

    def _how_to_order(self, head: str | None, seen: str | None) -> str:
        waiting = self._handover.stand.waiting
        if seen is not None and seen not in waiting:
            return f"{seen} has no task that waits here: take it off the stand, and look again"
        advice = (
            f"{barcode_of(head or '')} should be the head: put it there, or cancel its task if it is gone"
        )
        place = waiting.index(seen) if seen else 0
        return f"{advice}. {seen} belongs right behind {waiting[place - 1]}" if place else advice

    def cancel(self, task: str, admit: Admit) -> TaskResponse | None:
        """The parcel is off offer as soon as the row is written, so no docked robot can slip in between."""
        row, committed = self._ledger.rows[task], self._ledger.committed[task]
        if committed.end.kind is OutcomeKind.CANCELLED:
            return TaskResponse(StatusCode.OK, self._status(task))
        if refusal := self._refusal_to_change(task):
            return refusal
        if row.open and task in self._handover.parcels:
            if self._handover.unaccounted_for([task]):
                return _MAY_HAVE_LEFT
            if not admit():
                return STALE
            self._sequencer.end(task, OutcomeKind.CANCELLED)
        return None

    def amend(self, task: str, amendment: Amendment, admit: Admit) -> TaskResponse | None:
        """Writes the change if the parcel is on the belt, or returns a refusal.

        A redirected parcel is off offer from when the row is written until it is committed and relabelled.
        """
        row = self._ledger.rows[task]
        if amendment.holds_in(row) or not (row.open and task in self._handover.parcels):
            return None
        if isinstance(amendment, NewRoute) and (fault := amendment.fault_for(row, self._context)):
            return TaskResponse(StatusCode.INVALID, detail=fault)
        if self._handover.unaccounted_for([task]):
            return _MAY_HAVE_LEFT
        if not admit():
            return STALE
        if isinstance(amendment, NewRoute):
            self._recorder.count("parcel_redirected")
            self._ledger.write(self._with_best_chute(amendment.applied_to(row)))
        else:
            self._ledger.write(amendment.applied_to(row))
        return None

    def amended(self, task: str, amendment: Amendment, version: int) -> TaskResponse | None:
        """A change that has been written gets 200 however the task has gone on, since a 409 says that
        nothing changed. So does one that another has replaced. `version` is the one that had it, or 0."""
        row, committed = self._ledger.rows[task], self._ledger.committed[task]
        latest = amendment.version_in(row)
        if amendment.version_in(committed) != latest or amendment.holds_in(committed) != amendment.holds_in(
            row
        ):
            return None
        is_in_effect = latest or amendment.is_needless(committed, on_the_belt=task in self._handover.parcels)
        if 0 < version < latest or (amendment.holds_in(row) and is_in_effect):
            return TaskResponse(StatusCode.OK, self._status(task))
        return self._refusal_to_change(task)

    def _with_best_chute(self, row: Row) -> Row:
        return row.bound_for(self._chutes.best_for(row, self._context.me, keep=False))

    def _refusal_to_change(self, task: str) -> TaskResponse | None:
        if not self._ledger.committed[task].open:
            return TaskResponse(StatusCode.CONFLICT, self._status(task), "the task has ended")
        if self._ledger.rows[task].picked:
            return TaskResponse(StatusCode.CONFLICT, self._status(task), "the parcel has left the belt")
        if self._handover.is_past_recall(task):
            return TaskResponse(StatusCode.CONFLICT, self._status(task), "the parcel is being loaded")
        return None

    def _places(self, now: float) -> _Places:
        """Hundreds of waiting requests may ask in one turn, so they are counted only after a change."""
        belt, doubts, untold = self._handover.parcels, self._handover.doubts, self._untold
        as_of = now, self._ledger.revision, len(belt), len(doubts), len(untold)
        if as_of != self._counted.as_of:
            rows, committed, told_by = self._ledger.rows, self._ledger.committed, now - _RETURN_S
            self._saving = {t for t in self._saving if t in rows and rows[t].open and not rows[t].picked}
            gone = self._handover.off_the_belt()
            placed = (*belt, *(doubts.keys() - gone))  # any other that is in doubt may come back
            saved = (task for task in placed if task in committed and rows[task].open)
            taken = sum(untold.get(task, told_by) <= told_by for task in saved)
            self._counted = _Places(as_of, taken, len((self._saving | belt.keys()) - gone))
        return self._counted

    def _repeat(self, task: str, task_request: TaskRequest, scanned_at: float | None) -> TaskResponse | None:
        """A parcel that is scanned again while its task waits is the same parcel, and that scan is noted.

        Any other scan after the parcel has left shows that it has come anew.
        """
        if (row := self._ledger.committed.get(task)) is None:
            return None
        scan, is_rescan = f"{task}\nscanned at {scanned_at}", is_another_scan(row, scanned_at)
        has_come_anew = is_rescan and (row.picked or not row.open) and not self._refusals.includes(scan)
        same = row.terms == Terms.of(task_request) and not has_come_anew
        if not same and not (row.adopted and row.terms.eject in task_request.route.chutes):
            floor = self._context.floor
            unknown = [chute for chute in task_request.route.chutes if not floor.knows(chute)]
            if fault := fault_in_chutes(task_request.route, unknown, floor):
                return TaskResponse(StatusCode.INVALID, detail=fault)
            detail = "this id was saved with other contents; a parcel that comes again needs a higher attempt"
            return TaskResponse(StatusCode.CONFLICT, self._status(task), detail)
        if is_rescan and not self._refusals.note(scan):
            return None
        return TaskResponse(StatusCode.SAVED if task in self._untold else StatusCode.OK, self._status(task))

    def _too_late(self, newest: str) -> TaskResponse | None:
        """An attempt below the newest one is a late repeat, whether or not it was ever saved."""
        if newest not in self._ledger.committed:
            return None
        status = self._status(newest)
        detail = f"this id has been saved as attempt {status.task_request.attempt}"
        return TaskResponse(StatusCode.CONFLICT, status, detail)
