"""A client's redirect of a parcel that is on its way (`outcomes/permit_recall.py` has the protocol).

200 means that no chute outside the new list can take the parcel any more. 409 means that nothing has changed,
and that this request will change nothing later. So once the route is proposed, only a delivery earns a 409.
"""

from collections.abc import Callable, Iterator
from itertools import repeat

from msgspec.structs import replace

from skerry.induct.outcomes.permit_recall import PermitRecall
from skerry.induct.saving.amendments import NewRoute
from skerry.induct.saving.intake import STALE, Admit
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.node_names import name_of
from skerry.model.ports import NodeContext
from skerry.model.task_routes import Route
from skerry.model.tasks import StatusCode, TaskResponse, TaskStatus


class LateRedirect:
    def __init__(
        self, context: NodeContext, ledger: Replica, recall: PermitRecall, status: Callable[[str], TaskStatus]
    ) -> None:
        self._context = context
        self._ledger = ledger
        self._recall = recall
        self._status = status

    def answers(self, task: str, change: NewRoute, admit: Admit) -> Iterator[TaskResponse | None]:
        """It ends without an answer if there is nothing to change, or the task is as good as over."""
        rows = self._ledger.rows
        while rows[task].open and not rows[task].void:
            if rows[task].proposed:  # an earlier request must not take effect after this one
                has_answered = yield from self._recall.open_proposed_route(task)
                if (waiting := rows[task].proposed) and rows[task].holders:
                    if waiting == _proposal(change, rows[task]):  # an earlier try may yet take effect
                        yield from self._once_open(task, waiting)
                    yield from self._held(task, has_answered)
                continue
            route = rows[task].route
            if change.holds_in(rows[task]):
                return
            if fault := change.fault_for(rows[task], self._context):
                yield from repeat(TaskResponse(StatusCode.INVALID, detail=fault))
            if change.applied_to(rows[task]).requires != rows[task].requires:
                yield from self._conflict(task, "requires: the parcel has left the belt")
            has_answered = yield from self._recall.recall(task)
            if (row := rows[task]).holders:
                yield from self._held(task, has_answered)
            if row.open and not row.void and not row.proposed and row.route == route:
                if not admit():
                    yield from repeat(STALE)
                proposed = _proposal(change, row)
                self._ledger.write(replace(row, proposed=proposed))
                yield from self._once_open(task, proposed)

    def _once_open(self, task: str, proposed: Route) -> Iterator[TaskResponse | None]:
        opening = self._recall.open_proposed_route(task)
        while True:
            next(opening, None)
            committed = self._ledger.committed[task]
            if (
                replace(committed.route, requires=()) == proposed
                or committed.route.version > proposed.version
            ):
                yield TaskResponse(StatusCode.OK, self._status(task))
            elif committed.end.kind is OutcomeKind.DELIVERED:
                yield from self._conflict(task, "the parcel has been delivered")
            else:
                yield None

    def _held(self, task: str, has_answered: bool) -> Iterator[TaskResponse]:
        holder = name_of(min(self._ledger.rows[task].holders))
        if has_answered:
            return self._conflict(task, f"{holder} has begun to unload the parcel, or may have")
        detail = f"{holder} has a permit to unload the parcel, and does not answer"
        return repeat(TaskResponse(StatusCode.UNAVAILABLE, detail=detail))

    def _conflict(self, task: str, detail: str) -> Iterator[TaskResponse]:
        while True:
            yield TaskResponse(StatusCode.CONFLICT, self._status(task), detail)


def _proposal(change: NewRoute, row: Row) -> Route:
    return replace(change.applied_to(row).route, requires=(), is_late=True)
