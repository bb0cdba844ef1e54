"""How the mirrors of a silent station cancel the tasks whose parcels are still on its belt.

A silent station may yet be loading: it may be paused, or cut off. But no lift starts until its carrier is
committed. So the cancellations are no writes, which could cross a carrier on its way. They are part of the
initial state of a new generation, which has all that the old one has committed or ever will.

That state also has a new epoch, in which the cancellations are numbered. The station is still the sequencer,
but the epoch is not its own. So on its return it drops whatever it has written and not committed, such as a
carrier (`Replica._install`), and begins as after a restart.

Like any initial state, this one is committed as a whole or is gone for good. tests/induct/evacuation.pml is a
model of these rules, and `induct/membership/station_evacuation.py` has the operator's request.
"""

from operator import attrgetter

from msgspec.structs import replace

from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader, OutcomeKind, Row, RowOutcome, first_number
from skerry.model.node_names import NOBODY
from skerry.model.ports import NodeContext


def evacuated(state: Snapshot, context: NodeContext, incarnation: int) -> Snapshot:
    epoch, table, wall = state.header.next_epoch, state.table.copy(), context.wall()
    on_the_belt = (row for row in state.rows.values() if is_surely_on_the_belt(row, state.header))
    in_order = sorted(on_the_belt, key=attrgetter("serial"))
    for cursor, row in enumerate(in_order, first_number(epoch, context.random)):
        table.put(replace(row.with_end(RowOutcome(OutcomeKind.CANCELLED, cursor, wall)), renewed=cursor))
    header = LedgerHeader(epoch=epoch, incarnation=incarnation, evacuated_epoch=epoch)
    return Snapshot(state.header.join(header), table)


def is_surely_on_the_belt(row: Row, header: LedgerHeader) -> bool:
    """A row from before a loss of disks may have had a carrier."""
    has_left = row.carrier != NOBODY or row.picked or row.permits or row.rejected
    return row.open and not has_left and row.serial >> EPOCH_SHIFT > header.doubt_epoch


def was_open_when_evacuated(row: Row, header: LedgerHeader) -> bool:
    """The latest evacuation has cancelled it, or it has been open since before that."""
    if row.open:
        return row.serial >> EPOCH_SHIFT < header.evacuated_epoch
    return row.end.cursor >> EPOCH_SHIFT == header.evacuated_epoch
