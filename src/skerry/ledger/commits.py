"""Each row's latest committed value, as far as one replica knows. It is kept in memory only, and outlasts
a generation. The replica's own row always contains it. After a restart, only `committed_upto` is left."""

from collections import defaultdict
from collections.abc import Mapping

from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader, OutcomeKind, Row


class Commits:
    def __init__(self, held: Mapping[str, Row]) -> None:
        """`held` are the replica's own rows."""
        self._held = held
        self._changed: dict[str, None] = {}
        self.rows: dict[str, Row] = {}
        self.by_outcome: defaultdict[OutcomeKind, set[str]] = defaultdict(set)
        self.behind = dict.fromkeys(held)
        """The tasks whose rows are not known to be committed as they are now."""
        self.header = LedgerHeader()
        self.highest_number = 0  # of the serials and cursors in its rows

    def add(self, row: Row) -> None:
        """Committed values form a chain, so their join is the later of the two."""
        task, known = row.task, self.rows.get(row.task)
        if known is not None:
            if known == row or (row := known.join(row)) == known:
                return
            self.by_outcome[known.end.kind].discard(task)
        if (held := self._held.get(task)) is not None and held != row:
            self.behind[task] = None
        elif held is not None:
            row = held  # so that memory has it only once
            self.behind.pop(task, None)
        self.rows[task] = row
        self.by_outcome[row.end.kind].add(task)
        self._changed[task] = None
        self.highest_number = max(self.highest_number, row.serial, row.end.cursor)

    def add_header(self, header: LedgerHeader) -> None:
        self.header = self.header.join(header)

    def on_written(self, task: str) -> None:
        """The replica's own row has changed or gone."""
        if (held := self._held.get(task)) is None or held == self.rows.get(task):
            self.behind.pop(task, None)
        else:
            self.behind[task] = None

    def forget(self, task: str) -> None:
        self.by_outcome[self.rows.pop(task).end.kind].discard(task)

    def take_changes(self) -> dict[str, None]:
        changed, self._changed = self._changed, {}
        return changed

    def all_in(self, state: Snapshot, mine: Snapshot) -> bool:
        """False only if more disks were lost than the quorums can bear. `mine` is the replica's own state."""
        for row in filter(None, (self.rows.get(one.task) for one in mine.table.not_in(state.table))):
            found = state.rows.get(row.task)
            if found != row and (found.join(row) != found if found else row.position >= state.header.horizon):
                return False
        return state.header.epoch > self.header.epoch or state.header.term == self.header.term


def has_all_upto(state: Snapshot, mine: Snapshot, committed_upto: int) -> bool:
    """As `Commits.all_in`, for the tasks and outcomes that the replica's disk shows to be committed."""
    for row in mine.table.not_in(state.table):
        if row.is_page or row.serial > committed_upto:
            continue
        if found := state.rows.get(row.task):
            if 0 < row.end.cursor <= committed_upto and found.end.join(row.end).kind is not found.end.kind:
                return False
        elif (row.position if row.position <= committed_upto else row.serial) >= state.header.horizon:
            return False
    return state.header.epoch >= committed_upto >> EPOCH_SHIFT
