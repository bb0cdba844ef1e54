"""A client's writes: submitting, cancelling, reordering and redirecting a task of this station.

A write takes the `stamp` that its client last saw, and gets 412 or 428 where it might be a late copy (see
`request_stamps`). `Intake` decides it against the ledger and the belt. A change that names an `induct` is
about a task of that retired station (see `inherited_writes`).
"""

from collections.abc import Callable
from functools import partial
from math import inf

from msgspec.structs import replace

from skerry.induct.requests.answering import NO_SUCH_ID, Answers
from skerry.induct.requests.inherited_writes import InheritedWrites
from skerry.induct.requests.request_stamps import is_final
from skerry.induct.requests.saving_order import SavingOrder
from skerry.induct.roles.gone_tasks import refusal_to_save
from skerry.induct.roles.ledger_roles import Primary
from skerry.induct.roles.quorum_read import ReadEvidence, meant, row_of, without_a_row
from skerry.induct.saving.amendments import Amendment, NewPriority, NewRoute
from skerry.induct.saving.intake import STALE
from skerry.induct.saving.late_redirect import LateRedirect
from skerry.induct.saving.validation import PRIORITIES, fault_in, fault_in_route
from skerry.ledger.forgotten_tasks import forgotten_until, note_lead, note_undated
from skerry.model.node_names import NodeId
from skerry.model.requests import Reply
from skerry.model.task_id import NEWEST, TaskId, parse_task
from skerry.model.tasks import (
    BARE,
    MAY_BE_FORGOTTEN,
    Redirect,
    StatusCode,
    TaskRequest,
    TaskResponse,
)

_MAY_BE_FORGOTTEN = TaskResponse(StatusCode.UNAVAILABLE, detail=MAY_BE_FORGOTTEN)
_NO_NEWER = "{}\nnewer attempts"  # as the subject of a refusal
_NO_DATE = "{}\nwith no date"  # as the subject of a refusal that a date overcomes
_UNDATED = TaskResponse(
    StatusCode.INVALID,
    detail="scanned_at: required, since this station has forgotten old tasks and this may repeat one. "
    "Nothing changed. Send the time at which the parcel was scanned, and the same time in every repeat",
)
_NOT_PLACED = "{}\nnot placed"  # as the subject of a refusal that `placed` overcomes
_UNPLACED = TaskResponse(
    StatusCode.INVALID,
    detail="placed: required at a stand, since a robot may pick as soon as the task is saved. "
    "Nothing changed. Put the parcel at the back of the stand, and then submit it by itself, with placed",
)
_BEING_LOADED = "the parcel is being loaded, but that may yet be called off; try again"


class TaskWrites(InheritedWrites):
    @property
    def position(self) -> int | None:
        return self._own.role.sequencer.position if isinstance(self._own.role, Primary) else None

    def submit(
        self,
        task_request: TaskRequest,
        now: float,
        reply: Reply,
        stamp: str | None = None,
        position: int | None = None,
        scanned_at: float | None = None,
        batch: SavingOrder | None = None,
        placed: bool = False,
    ) -> None:
        """201 saved, 200 a repeat, 409 other contents, 410 a late repeat, 422, 429 full, 503 unknown.

        `position` is that of the ledger before the client's first try.
        """
        barcode, ledger = task_request.barcode, self._own.ledger
        task = TaskId(barcode, task_request.attempt, self._context.me)
        evidence, order = ReadEvidence(self._own, task, is_write=True), batch or SavingOrder([barcode])
        # Even a request with no stamp is new only as it arrives: its repeat may get a 429 while it waits.
        since = self.stamps.latest if stamp in (None, BARE) else stamp
        chutes = ", ".join(map(str, task_request.route.chutes))
        to_this_eject = f"{barcode} to {chutes}"  # a 422 says nothing of any other
        is_undated = position is None and scanned_at is None

        once_committed = self.denials.for_this_client()
        refusal: TaskResponse | None = None  # it stands while it is being committed, though room may come

        def needs_stamp() -> bool:
            if stamp != BARE:
                return False
            is_recent = self._intake.recent_writes.may_include(barcode, self._wire.now)
            subjects = barcode, to_this_eject, task.name, _NO_NEWER.format(barcode)
            was_refused = any(map(self.denials.may_include, subjects)) or (
                is_undated and self.denials.may_include(_NO_DATE.format(barcode))
            )
            was_refused |= not placed and self.denials.may_include(_NOT_PLACED.format(barcode))
            return was_refused or (is_recent and ledger.index.newest_attempt(barcode) > 0)

        def admit() -> bool:
            evidence.saved = (
                order.is_next(barcode) and not needs_stamp() and self.stamps.admit(barcode, since)
            )
            if not evidence.saved:
                return False
            self.stamps.mark_saved(barcode, task.attempt)
            if scanned_at is not None:
                note_lead(ledger, scanned_at - self._context.wall())
            elif is_undated:
                note_undated(ledger, self._context.wall())
            return True

        def decide(now: float) -> TaskResponse | None:
            if not ledger.index.find(barcode, task_request.attempt):
                wall = self._context.wall()
                if too_late := refusal_to_save(ledger, task_request, scanned_at, wall):
                    return too_late
                if position is not None and position < ledger.header.horizon:
                    return _MAY_BE_FORGOTTEN
                may_repeat = is_undated and forgotten_until(ledger, wall) > -inf
                if may_repeat and not self._intake.sees_without_a_task(barcode):
                    note_undated(ledger, wall)
                    return _UNDATED
                if not placed and self._intake.takes_only_placed_parcels:
                    return _UNPLACED
            return self._intake.submit(task_request, scanned_at, now, self._readiness.obstacle(), admit)

        def poll(now: float) -> TaskResponse | None:
            nonlocal refusal
            answer = decide(now)
            has_row = ledger.index.find(barcode, task_request.attempt)
            # Room may come before a 429 is told, and that room is this task's.
            if has_row or (answer and is_final(answer) and answer.code is not StatusCode.FULL):
                order.settle(barcode)
            if answer and answer.code in (StatusCode.FULL, StatusCode.INVALID):
                if not evidence.supports(answer, now):
                    return None
                refusal = answer
            elif has_row:
                refusal = None
            if refusal:
                subject = barcode if refusal.code is StatusCode.FULL else to_this_eject
                subject = _NO_DATE.format(barcode) if refusal is _UNDATED else subject
                subject = _NOT_PLACED.format(barcode) if refusal is _UNPLACED else subject
                return once_committed(refusal, barcode, subject)
            if answer is STALE and since != stamp and not needs_stamp() and order.is_next(barcode):
                detail = "another request for this id has overtaken it"
                return TaskResponse(StatusCode.UNAVAILABLE, detail=detail)
            return answer

        def tell(answer: TaskResponse) -> None:
            if evidence.saved and answer.code is StatusCode.SAVED:
                self.stamps.mark_saved(barcode, task.attempt)
            if self._own.intake:
                self._own.intake.on_answered(task_request, answer, self._wire.now)
            reply(answer)

        if fault := fault_in(task_request):
            order.settle(barcode)
            reply(TaskResponse(StatusCode.INVALID, detail=fault))
        else:
            self._ask_intake(now, self.stamps.marking(barcode, stamp, tell), self._polled(poll), evidence)

    def cancel(
        self,
        barcode: str,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        uid: str | None = None,
        induct: NodeId | None = None,
    ) -> None:
        """200 cancelled (also on a repeat), 409 too late, 404, 410, 503."""
        if induct is not None:
            self._change_inherited(TaskId(barcode, attempt, induct), uid, None, now, reply, stamp)
            return
        reply = self.stamps.marking(barcode, stamp, reply)

        def admit(task: str) -> bool:
            """A bare cancel acts if it can only be meant for this task, and nothing has overtaken it."""
            meant_attempt = 1 if attempt == NEWEST else attempt
            is_harmless = (
                stamp == BARE
                and task == self._own.ledger.index.find(barcode, meant_attempt)
                and self.stamps.was_saved_last(barcode, meant_attempt)
                and not self.denials.may_include(barcode)
            )
            return self.stamps.admit(barcode, None if is_harmless else stamp)

        def change(task: str) -> Answers:
            while True:
                yield self._intake.cancel(task, partial(admit, task))

        def tell(answer: TaskResponse) -> None:
            if answer.code is StatusCode.CONFLICT:
                self._context.recorder.count("cancel_too_late")
            reply(answer)

        self._ask_about(barcode, attempt, uid, stamp, now, tell, change)

    def prioritise(
        self,
        barcode: str,
        priority: int,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        uid: str | None = None,
        induct: NodeId | None = None,
    ) -> None:
        """200, 409 no longer on the belt, 404, 422, 503."""
        if priority in PRIORITIES:
            self._amend(barcode, NewPriority(priority), now, reply, attempt, stamp, uid, induct)
        else:
            reply(TaskResponse(StatusCode.INVALID, detail="priority: expected 0 to 9"))

    def redirect(
        self,
        barcode: str,
        to: Redirect | NodeId,
        now: float,
        reply: Reply,
        attempt: int = NEWEST,
        stamp: str | None = None,
        uid: str | None = None,
        induct: NodeId | None = None,
    ) -> None:
        """200 the parcel goes down none but those chutes, 409 too late, 404, 422, 503."""
        to = to if isinstance(to, Redirect) else Redirect((to,))
        if fault := fault_in_route(to):
            reply(TaskResponse(StatusCode.INVALID, detail=fault))
        else:
            self._amend(barcode, NewRoute(to), now, reply, attempt, stamp, uid, induct)

    def _amend(
        self,
        barcode: str,
        amendment: Amendment,
        now: float,
        reply: Reply,
        attempt: int,
        stamp: str | None,
        uid: str | None,
        induct: NodeId | None,
    ) -> None:
        if induct is not None:
            self._change_inherited(TaskId(barcode, attempt, induct), uid, amendment, now, reply, stamp)
            return
        admit = partial(self.stamps.admit, barcode, stamp)

        def change(task: str) -> Answers:
            while self._intake.is_in_doubt(task) and not self._intake.is_on_its_way(task):
                yield self._intake.amended(task, amendment, 0)
            if isinstance(amendment, NewRoute) and self._intake.is_on_its_way(task):
                own = self._own
                late = LateRedirect(self._context, own.ledger, own.delivery.recall, own.status)
                yield from late.answers(task, amendment, admit)
            # It writes only once, or two such requests would overwrite each other without end.
            refusal = self._intake.amend(task, amendment, admit)
            row = self._own.ledger.rows[task]
            version = 0
            if amendment.holds_in(row):  # it takes effect now, even if it had nothing to write
                version = amendment.version_in(row)
                self.stamps.mark(barcode)
            while True:
                yield refusal or self._intake.amended(task, amendment, version)

        self._ask_about(barcode, attempt, uid, stamp, now, self.stamps.marking(barcode, stamp, reply), change)

    def _ask_about(
        self,
        barcode: str,
        attempt: int,
        uid: str | None,
        stamp: str | None,
        now: float,
        reply: Reply,
        act: Callable[[str], Answers],
    ) -> None:
        """The request stays with the task that it first found, though a newer attempt may come meanwhile."""
        ledger = self._own.ledger
        if (wanted := meant(barcode, attempt, ledger.owner, uid)) is None:
            reply(NO_SUCH_ID)
            return
        evidence = ReadEvidence(self._own, wanted, is_write=True)
        once_committed = self.denials.for_this_client()

        def deny(sought: TaskId) -> TaskResponse | None:
            answer = without_a_row(self._own, sought)
            if answer.code is not StatusCode.NOT_FOUND:
                return answer
            return once_committed(answer, barcode) if evidence.supports(answer, self._wire.now) else None

        task: str | None = None

        def tell(answer: TaskResponse) -> None:
            is_loading = task and self._readiness.serving and self._intake.is_in_doubt(task)
            if answer.code is StatusCode.UNAVAILABLE and is_loading and ledger.can_write:
                answer = replace(answer, detail=_BEING_LOADED)
            reply(answer)

        def while_committed() -> Answers:
            nonlocal task
            self._intake.recent_writes.add(barcode, self._wire.now)
            while (task := row_of(self._own, wanted)) is None:
                yield deny(wanted)
            # To answer about the newest attempt is to say that no higher one is saved.
            while wanted.attempt == NEWEST and stamp is not None:
                if self._own.refusals is not None and self._own.refusals.note(_NO_NEWER.format(barcode)):
                    break
                yield None
            answers = act(task)
            while task in ledger.rows:
                yield next(answers) if task in ledger.committed else None
            while True:
                yield deny(parse_task(task) or wanted)

        self._ask_intake(now, tell, while_committed(), evidence)
