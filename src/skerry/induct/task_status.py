"""A task as a client sees it."""

from skerry.ledger.replica import Replica
from skerry.model.floor import Floor
from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.task_id import TaskId, parse_task
from skerry.model.tasks import State, TaskRequest, TaskStatus

_STATES = {OutcomeKind.DELIVERED: State.DELIVERED, OutcomeKind.CANCELLED: State.CANCELLED}


def status_of(ledger: Replica, task: str, floor: Floor, claimant: NodeId | None = None) -> TaskStatus:
    """Of a task that has been committed. Its outcome and eject station are the committed ones."""
    row, committed = ledger.rows[task], ledger.committed[task]
    barcode, attempt, _, _ = parse_task(task) or TaskId(task, 1, ledger.owner)
    state = _state(row, committed.end.kind, claimant)
    robot = claimant if state is State.CLAIMED else row.carrier
    seen_at = committed.eject if row.carrier_status.at_eject or row.permits else ledger.owner
    # A mirror whose plan is older than the task may not know where the eject station is.
    seen = state in (State.PICKED_UP, State.UNDELIVERABLE) and floor.knows(seen_at)
    return TaskStatus(
        TaskRequest(barcode, committed.eject, row.terms.cutoff, row.level, attempt),
        ledger.owner,
        state,
        robot=None if robot == NOBODY else robot,
        overdue=state is State.PICKED_UP and row.carrier_status.overdue,
        last_seen=floor.cell_of(seen_at) if seen else None,
        reason=committed.end.kind.name.lower() if state is State.UNDELIVERABLE else None,
        task=task,
        saved_at=row.saved_at or None,
        picked_up_at=row.picked_up_at or None,
        ended_at=committed.end.at or None,
    )


def _state(row: Row, kind: OutcomeKind, claimant: NodeId | None) -> State:
    if kind is not OutcomeKind.OPEN:
        return _STATES.get(kind, State.UNDELIVERABLE)
    if row.picked:
        return State.PICKED_UP
    return State.WAITING if claimant in (None, NOBODY) else State.CLAIMED
