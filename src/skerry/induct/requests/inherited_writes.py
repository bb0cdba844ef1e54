"""A client's changes of a retired station's tasks. They go to its *heir*: the mirror that leads its ledger.

The parcels on that station's belt get their outcomes at once, so all that can still be changed is the route
of one that a robot carries. Any other change gets the answer that its task's state implies.

A ledger may get another heir, which can't know what this one has answered. So a stamp expires here.
"""

from functools import partial

from skerry.induct.requests.answering import NO_SUCH_ID, Answering, Answers
from skerry.induct.roles.ledger_roles import HeldLedger, Primary
from skerry.induct.roles.quorum_read import ReadEvidence, meant, row_of, without_a_row
from skerry.induct.saving.amendments import Amendment, NewRoute
from skerry.induct.saving.late_redirect import LateRedirect
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.node_names import NodeId, is_mirror, name_of
from skerry.model.requests import Reply
from skerry.model.task_id import TaskId, parse_task
from skerry.model.tasks import StatusCode, TaskResponse


class InheritedWrites(Answering):
    def inherited(self) -> dict[NodeId, HeldLedger]:
        """The ledgers whose heir this station is."""
        others = () if self._readiness.retired else self._held.keys() - {self._context.me}
        led = (owner for owner in sorted(others) if isinstance(self._held[owner].role, Primary))
        return {owner: self._held[owner] for owner in led if not is_mirror(owner)}

    def is_retired(self, induct: NodeId) -> bool:
        return induct in self._registry.retired

    def _change_inherited(
        self,
        name: TaskId,
        uid: str | None,
        change: Amendment | None,
        now: float,
        reply: Reply,
        stamp: str | None,
    ) -> None:
        """A `change` of None is a cancel."""
        if (held := self.inherited().get(name.induct)) is None:
            detail = f"ask the first of the replicas that GET /v1/station lists for {name_of(name.induct)}"
            reply(TaskResponse(StatusCode.UNAVAILABLE, detail=detail))
        elif (wanted := meant(name.barcode, name.attempt, name.induct, uid)) is None:
            reply(NO_SUCH_ID)
        else:
            role, answers = held.role, self._answers_as_heir(held, wanted, change, stamp)

            def poll(now: float) -> TaskResponse | None:
                held.react(now)
                return next(answers) if held.role is role else None

            tell = self.stamps.marking(name.barcode, stamp, reply)
            self._ask(now, tell, self._polled(poll), ReadEvidence(held, wanted, is_write=True))

    def _answers_as_heir(
        self, held: HeldLedger, wanted: TaskId, change: Amendment | None, stamp: str | None
    ) -> Answers:
        ledger = held.ledger
        while (task := row_of(held, wanted)) is None:
            yield without_a_row(held, wanted)

        def act(task: str) -> Answers:
            if isinstance(change, NewRoute) and ledger.rows[task].picked:
                late = LateRedirect(self._context, ledger, held.delivery.recall, held.status)
                yield from late.answers(
                    task, change, partial(self.stamps.admit_unexpired, wanted.barcode, stamp)
                )
            self.stamps.mark(wanted.barcode)
            while True:
                yield _as_it_stands(held, task, change)

        answers = act(task)
        while task in ledger.rows:
            yield next(answers) if task in ledger.committed else None
        while True:
            yield without_a_row(held, parse_task(task) or wanted)


def _as_it_stands(held: HeldLedger, task: str, change: Amendment | None) -> TaskResponse:
    row = held.ledger.committed[task]
    if change is None:
        is_done = row.end.kind is OutcomeKind.CANCELLED
    else:
        is_in_effect = change.version_in(row) > 0 or change.is_needless(row, on_the_belt=False)
        is_done = change.holds_in(row) and is_in_effect
    if is_done:
        return TaskResponse(StatusCode.OK, held.status(task))
    why = f"{name_of(held.ledger.owner)} is retired, so only the route of a carried parcel can change"
    return TaskResponse(StatusCode.CONFLICT, held.status(task), why)
