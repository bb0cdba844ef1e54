"""How a ledger takes back an outcome that a fault has kept from being committed while its reason held.

A *give-up* is an outcome that rests on a chute's silence or state, which may change. If it is not committed
in time it *lapses*. A replica shows a lapsed give-up only to those that are known to hold it, so it spreads
no further, and proposes a generation.

No row goes back within a generation. But the next one's proposer sees each member's rows as they were at its
promise. If those that lack the give-up leave no commit quorum, and have kept running, then it was never
committed and never will be. Nobody has been told of it, so the task is open in the initial state, and the
sequencer decides anew. Otherwise the give-up may have been told, and stands.
"""

from collections.abc import Iterable, Mapping
from math import inf

from msgspec.structs import replace

from skerry.ledger.quorum import meets_every_commit
from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import EPOCH_SHIFT, OutcomeKind, Row, RowOutcome
from skerry.model.node_names import NOBODY, NodeId
from skerry.net.wire.messages import Wire
from skerry.net.wire.replication import Generation

_KINDS = (OutcomeKind.UNCONFIRMED, OutcomeKind.EJECT_DOWN, OutcomeKind.CHUTE_FULL)
_LAPSE_S = 10.0  # by then a mirror has taken the row up three times
_LAPSE_ROUND_TRIPS = 8


def _is_give_up(row: Row) -> bool:
    """A parcel whose token is void can't be delivered, whatever becomes of its chute."""
    return row.end.kind in _KINDS and not row.void


def _is_open_in(state: Snapshot, task: str) -> bool:
    """A row from before a loss of disks may have had an outcome."""
    row = state.rows.get(task)
    return row is not None and row.open and row.serial >> EPOCH_SHIFT > state.header.doubt_epoch


def _reopened(state: Snapshot, tasks: Iterable[str]) -> Snapshot:
    table = state.table
    for task in tasks:
        table = table.copy() if table is state.table else table
        table.put(replace(state.rows[task], end=RowOutcome(), end_chute=NOBODY))
    return Snapshot(state.header, table)


def without_uncommitted(
    merged: Snapshot, generation: Generation, running: Mapping[NodeId, Snapshot]
) -> Snapshot:
    """`running` has the rows of the members that have run since they installed this generation."""

    def was_never_committed(task: str) -> bool:
        return meets_every_commit(generation, [one for one in running if _is_open_in(running[one], task)])

    lacking = (row for copy in running.values() for row in merged.table.not_in(copy.table))
    return _reopened(merged, filter(was_never_committed, {row.task for row in lacking if _is_give_up(row)}))


class GiveUps:
    """Those that one replica holds, and does not know to be committed."""

    def __init__(self, wire: Wire) -> None:
        self._wire = wire
        self._lapses_at: dict[str, float] = {}

    @property
    def first_lapse_at(self) -> float:
        return min(self._lapses_at.values(), default=inf)

    @property
    def any_has_lapsed(self) -> bool:
        return self._wire.now >= self.first_lapse_at

    def has_lapsed(self, task: str) -> bool:
        return self._wire.now >= self._lapses_at.get(task, inf)

    def on_change(self, task: str, row: Row | None, committed: Row | None) -> None:
        if row and _is_give_up(row) and committed and committed.open:
            lapse_s = _LAPSE_S + _LAPSE_ROUND_TRIPS * self._wire.round_trips.longest_s
            self._lapses_at.setdefault(task, self._wire.now + lapse_s)
        else:
            self._lapses_at.pop(task, None)

    def take_back(self, mine: Snapshot, initial: Snapshot) -> Snapshot:
        """The replica's own state, less the give-ups that a new generation's initial state lacks, and that
        have lapsed or are from before its start."""
        self._lapses_at = {task: at for task, at in self._lapses_at.items() if not self.has_lapsed(task)}
        given_up = {row.task for row in mine.table.not_in(initial.table) if _is_give_up(row)}
        return _reopened(mine, (one for one in given_up - set(self._lapses_at) if _is_open_in(initial, one)))
