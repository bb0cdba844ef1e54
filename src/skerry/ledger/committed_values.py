"""The values of a ledger that this replica knows to be committed."""

from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import LedgerHeader, Row


class Commits:
    """Each row's latest committed value. It is kept in memory only, and outlasts a generation."""

    def __init__(self) -> None:
        self.rows: dict[str, Row] = {}
        self._changed: dict[str, None] = {}
        self.header = LedgerHeader()

    def add(self, row: Row) -> None:
        """Committed values form a chain, so their join is the later of the two."""
        held = self.rows.get(row.task)
        if held != row and (joined := held.join(row) if held else row) != held:
            self.rows[row.task] = joined
            self._changed[row.task] = None

    def add_header(self, header: LedgerHeader) -> None:
        self.header = self.header.join(header)

    def forget(self, task: str) -> None:
        self.rows.pop(task, None)

    def take_changes(self) -> dict[str, None]:
        changed, self._changed = self._changed, {}
        return changed

    def all_in(self, state: Snapshot) -> bool:
        """False only if more disks were lost than the quorums can bear."""
        for task, row in self.rows.items():
            found = state.rows.get(task)
            if found != row and (found.join(row) != found if found else row.position >= state.header.horizon):
                return False
        return state.header.epoch >= self.header.epoch
