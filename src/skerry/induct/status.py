"""A task as a client sees it."""

from skerry.hub.floor import Floor
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.orders import Order, State, TaskStatus
from skerry.induct.ledger import Ledger
from skerry.wire.entries import Ending

_STATES = {Ending.DELIVERED: State.DELIVERED, Ending.CANCELLED: State.CANCELLED}


def status_of(ledger: Ledger, task: str, floor: Floor, claimant: NodeId | None = None) -> TaskStatus:
    """Of a task that has settled. Its outcome is the settled one; the rest is the latest that is known."""
    row, ending = ledger.rows[task], ledger.settled[task].end.ending
    order = Order(task, row.order.eject, row.order.cutoff, row.level)
    carrier = None if row.carrier == NOBODY else row.carrier
    at_eject = row.sighting.at_eject or bool(row.cleared)
    seen = floor.cell_of(order.eject if at_eject else ledger.owner)
    if ending in _STATES:
        return TaskStatus(order, ledger.owner, _STATES[ending], carrier)
    if ending is not Ending.OPEN:
        return TaskStatus(order, ledger.owner, State.UNDELIVERABLE, carrier, False, seen, ending.name.lower())
    if row.picked:
        return TaskStatus(order, ledger.owner, State.PICKED_UP, carrier, row.sighting.overdue, seen)
    if claimant is None or claimant == NOBODY:
        return TaskStatus(order, ledger.owner, State.WAITING)
    return TaskStatus(order, ledger.owner, State.CLAIMED, claimant)
