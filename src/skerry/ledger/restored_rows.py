"""Keeps the rows of a small site's replicas that have gone back to before its growth.

While eject stations lack the new plan, a grown ledger stays in a joint generation. Its first replicas may be
restored meanwhile with their old plan files, and may serve again beside those eject stations. So each side
can hold tasks and changes that the other lacks, and the next generation begins with both.

Nothing tells a task that was saved since the restoration from one that the grown ledger has pruned. Both are
kept, and the ledger is marked as damaged.
"""

from msgspec.structs import replace

from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import Row


def with_restored_rows(grown: Snapshot, restored: Snapshot) -> Snapshot:
    """Neither side's horizon prunes the other's rows, since their numbers have nothing in common."""
    header = grown.header.join(replace(restored.header, horizon=0))
    rows = dict(grown.rows)
    for task, row in restored.rows.items():
        if not row.is_page:
            kept = _combined(rows[task], row) if task in rows else _without_cursor(row)
            is_shut_out = kept.position < header.horizon
            rows[task] = replace(kept, renewed=header.horizon) if is_shut_out else kept
    return Snapshot(header, rows)


def _combined(known: Row, row: Row) -> Row:
    if known.serial == row.serial:
        joined = known.join(row)
        is_same_end = joined.end.kind is known.end.kind
        return replace(joined, end=known.end) if is_same_end else _without_cursor(joined)
    # The restored side has adopted the parcel from its belt, with another salt, so one row has to stand.
    has_changed = row.picked or row.route.version or row.priority.version
    has_later_end = known.end.join(row.end).kind is not known.end.kind
    if has_later_end or (has_changed and known.open and not known.picked):
        return _without_cursor(replace(row, serial=max(row.serial, known.serial + 1)))
    return known


def _without_cursor(row: Row) -> Row:
    """Its outcome is numbered again, or a reader of the grown ledger's stream might be past it."""
    return replace(row, end=row.end._replace(cursor=0))
