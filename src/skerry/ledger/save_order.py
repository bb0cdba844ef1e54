"""Keeps a ledger's tasks in the order of their serials, whichever messages and disks are lost.

A row is *unsaved* while a replica does not know that it has been committed. If a task outlasted an earlier
one, the repeat of that would be saved behind it. So a message names, for each unsaved row, the sender's
unsaved row before it, and no replica takes the one until it has the other. Whichever replicas are left, they
have no task without all the earlier ones.
"""

from collections.abc import Sequence
from itertools import pairwise

from msgspec.structs import replace

from skerry.ledger.row_table import RowTable
from skerry.model.ledger_rows import Row
from skerry.net.wire.replication import Replicate


def predecessors(rows: Sequence[Row], unsaved: Sequence[Row]) -> tuple[int, ...]:
    """As `Replicate.predecessors` has them. `unsaved` is in the order of the serials."""
    before = {later.task: earlier.serial for earlier, later in pairwise(unsaved)}
    serials = tuple(before.get(row.task, 0) for row in rows)
    return serials if any(serials) else ()


def without_early_rows(message: Replicate, held: RowTable) -> Replicate | None:
    """The sender repeats those. None for the answer to a probe, which would say that there is no such row."""
    if not message.predecessors:
        return message
    rows: list[Row] = []
    for row, serial in zip(message.rows, message.predecessors, strict=False):
        is_next = not serial or held.has_serial(serial) or any(one.serial == serial for one in rows)
        if is_next or row.task in held.rows:
            rows.append(row)
        elif message.probe:
            return None
    return replace(message, rows=tuple(rows), seen_or_predecessors=())
