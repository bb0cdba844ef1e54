"""What becomes of a ledger when so many of its replicas are written off that it can't commit.

The written-off stations may still run behind a cut, and go on with the ledger there. So those who are left
close the ledger's *volume* and open the next. A volume is the highest part of a ballot, so every generation
of the new volume outranks every one of the old, and a station that has heard of it never goes back.

Only one side may decide a task:

    a majority of the old members   *continues* the ledger with all its rows. The others can't commit.
    fewer                           *seal* it. They decide nothing about an old task, since the others may.

A sealed ledger keeps the outcomes that are known to be committed. Any other task ends `unconfirmed` with its
token void, so it gets no loading and no permit. A row whose task the written-off may have denied leaves only
an unknown tombstone, which refuses its repeat. New tasks are the new volume's own.

The sequencer tells its replicas the number up to which serials and cursors are committed (`replication.py`),
and an outcome that a client may have been told is marked as committed in its row (`final_outcomes.py`).
Each station keeps its rows of a closed volume as a `ClosedCopy`, from which `induct/membership/take_back.py`
fills in what a sealed ledger doesn't know. tests/ledger/volume_model.py is a model of these rules.
"""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from skerry.ledger.final_outcomes import is_marked
from skerry.ledger.quorum import can_commit
from skerry.ledger.state_transfer import Snapshot
from skerry.ledger.tombstones import Tombstone, Tombstones
from skerry.model.ledger_rows import OutcomeKind, Row, RowOutcome, page_row
from skerry.model.node_names import NodeId
from skerry.net.wire.replication import Generation, ReplicaStatus

ALL_COMMITTED = 2**63 - 1
"""The `committed_upto` of rows that a recovery quorum has given."""


def may_continue(generation: Generation, left: Collection[NodeId]) -> bool:
    """One of two is enough, since the other can't commit alone."""
    for group in generation.groups:
        needed = 1 if len(group) == 2 else len(group) // 2 + 1
        if sum(node in left for node in group) < needed:
            return False
    return True


def cannot_be_denied(generation: Generation, left: Mapping[NodeId, ReplicaStatus]) -> bool:
    """Whether the written-off can deny no task that these replicas hold, even one that is not committed.

    They could only do so in a later generation that has dropped its row. None can have been formed without
    some replica that still works in this one. If they continue the ledger, their sequencer has the row.
    """
    working = {node for node, one in left.items() if one.recovered and one.installed == generation.ballot}
    return generation.replicas[0] not in left and not can_commit(
        generation, set(generation.members) - working
    )


def as_sealed(row: Row, committed_upto: int, wall: float, is_undeniable: bool = False) -> Row | None:
    """What a volume that decides nothing about this task can say of it, or None if it may not be saved.

    Only a saved task is picked up or given an outcome, and only a receipt makes one `delivered`.
    """
    kind = row.end.kind
    if row.open and not row.picked and row.serial > committed_upto and not is_undeniable:
        return None
    is_committed = committed_upto == ALL_COMMITTED or 0 < row.end.cursor <= committed_upto or is_marked(row)
    if kind in (OutcomeKind.DELIVERED, OutcomeKind.SUPERSEDED):
        return row
    if is_committed and not row.open:
        return replace(row, void=True) if kind is OutcomeKind.UNCONFIRMED else row
    return replace(row, void=True, end=RowOutcome(OutcomeKind.UNCONFIRMED, at=wall))


def sealed(state: Snapshot, committed_upto: int, wall: float, is_undeniable: bool) -> Snapshot:
    rows: dict[str, Row] = {}
    tombstones, unknown = Tombstones(state.rows.values()), []
    for task, row in state.rows.items():
        if kept := as_sealed(row, committed_upto, wall, is_undeniable):
            rows[task] = kept
        elif tombstone := Tombstone.of(row):
            unknown.append(tombstone)
    serial = max((row.serial for row in state.rows.values()), default=0) + 1
    for key, contents in tombstones.appended(sorted(unknown), wall).items():
        rows[key] = page_row(key, serial, contents)
    return Snapshot(state.header, rows)
