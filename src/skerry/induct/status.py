"""A task as a client sees it."""

from skerry.hub.floor import Floor
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.orders import Order, State, TaskStatus
from skerry.hub.task_id import TaskId, parse_task
from skerry.ledger.replica import Replica
from skerry.wire.entries import Ending, Row

_STATES = {Ending.DELIVERED: State.DELIVERED, Ending.CANCELLED: State.CANCELLED}


def status_of(ledger: Replica, task: str, floor: Floor, claimant: NodeId | None = None) -> TaskStatus:
    """Of a task that has been committed. Its outcome and eject station are the committed ones."""
    row, committed = ledger.rows[task], ledger.committed[task]
    barcode, attempt, _, _ = parse_task(task) or TaskId(task, 1, ledger.owner)
    state = _state(row, committed.end.ending, claimant)
    robot = claimant if state is State.CLAIMED else row.carrier
    seen_at = committed.eject if row.sighting.at_eject or row.cleared else ledger.owner
    # A mirror whose plan is older than the task may not know where the eject station is.
    seen = state in (State.PICKED_UP, State.UNDELIVERABLE) and floor.knows(seen_at)
    return TaskStatus(
        Order(barcode, committed.eject, row.terms.cutoff, row.level, attempt),
        ledger.owner,
        state,
        robot=None if robot == NOBODY else robot,
        overdue=state is State.PICKED_UP and row.sighting.overdue,
        last_seen=floor.cell_of(seen_at) if seen else None,
        reason=committed.end.ending.name.lower() if state is State.UNDELIVERABLE else None,
        task=task,
        saved_at=row.saved_at or None,
        picked_up_at=row.picked_up_at or None,
        ended_at=committed.end.at or None,
    )


def _state(row: Row, ending: Ending, claimant: NodeId | None) -> State:
    if ending is not Ending.OPEN:
        return _STATES.get(ending, State.UNDELIVERABLE)
    if row.picked:
        return State.PICKED_UP
    return State.WAITING if claimant in (None, NOBODY) else State.CLAIMED
