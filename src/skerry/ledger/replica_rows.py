"""A replica's work within one generation: it writes rows, acknowledges its peers' rows, and reads by quorum.

Nothing here changes the generation. `replica.py` does that, and gives it each generation's `Replication`.
"""

from collections.abc import Callable
from math import inf

from skerry.ledger.closed_copies import ClosedCopy
from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.read_repair import ReadRepair
from skerry.ledger.replica_state import ReplicaState
from skerry.ledger.replication import Replication
from skerry.ledger.state_transfer import Snapshot
from skerry.ledger.storage import LedgerStorage
from skerry.model.ledger_rows import LedgerHeader, Row
from skerry.model.node_names import NodeId
from skerry.net.wire import replication as wired

_DISK_RETRY_S = 0.25
_REPLY_S = 1.5
_WRITE_UPTO_S = 2.0  # after so long, `committed_upto` gets a write of its own


class ReplicaRows(ReplicaState):
    def __init__(self, env: ReplicaEnvironment, owner: NodeId, storage: LedgerStorage) -> None:
        super().__init__(env, owner, storage)
        self._read_repair = ReadRepair(env, owner, storage, self._join)
        self._taken: list[tuple[Replication, NodeId, wired.Replicate]] = []  # and not yet acknowledged
        self._changed: dict[str, None] = {}
        self._due = self._flush_at = -inf
        self._write_upto_at = inf

    @property
    def owes_answers(self) -> bool:
        return bool(self._taken)

    @property
    def has_changes(self) -> bool:
        return bool(self._changed)

    def take_changes(self) -> dict[str, None]:
        """The tasks whose row or committed value has changed since the last call."""
        changed, self._changed = self._changed, {}
        return changed

    def write(self, row: Row) -> None:
        """Between generations only the sequencer's writes are kept. Whoever asks the others repeats."""
        changed = self._storage.join(row)
        if self._replication:
            (self._replication.send if changed else self._replication.hasten)(row.task)
        self._collect()

    def write_header(self, header: LedgerHeader) -> None:
        self._storage.join_header(header)
        if self._replication and self.header != self.committed_header:
            self._replication.send_header()
        self._collect()

    def note_taken(self, copy: ClosedCopy) -> None:
        self._storage.note_taken(copy)
        self._due = -inf

    def recommit_header(self) -> bool:
        """Tests whether the ledger can commit, with no write to a disk. False until the last test is over."""
        if self._replication is None or self._replication.header_pending:
            return False
        self._replication.send_header()
        self._collect()
        return True

    def heartbeat(self, now: float) -> None:
        """Sends every peer the header, to learn which of them are silent, or unable to take a write."""
        due = now + _REPLY_S + self.round_trips.longest_s
        self._reply_due = {peer: self._reply_due.get(peer, due) for peer in self.peers}
        if self._replication:
            for peer in self.peers:
                self._replication.show_joined(peer)
            self._due = -inf

    def hasten(self, task: str) -> None:
        """Somebody waits for the row to be committed, though another replica may have written it."""
        self.write(self.rows[task])

    def probe(self, ask: str | None, then: Callable[[], None], is_repeat: bool = False) -> bool:
        """Calls back once a read quorum has answered a question asked now, with its row. Tries only once,
        and returns False if it can't ask just now."""
        if self._taken:
            self._flush(self._env.wire.now)
        if not (self._replication and self.recovered and self._storage.has_written(())):
            return False
        self._replication.probe(ask, then, is_repeat)
        return True

    @property
    def next_read_repair(self) -> int:
        return self._read_repair.begun + 1

    def read_repair(self, number: int, now: float) -> bool:
        """Call it until it says that this round of read repair, or a later one, has ended."""
        if self._replication and self._read_repair.finished < number:
            self._read_repair.advance(self._replication.generation, now)
        return self._read_repair.finished >= number

    def answer_probe(self, sender: NodeId, message: wired.Replicate) -> bool:
        replication = self._replication
        if not (replication and replication.is_mere_question(sender, message) and self._has_written(message)):
            return False
        replication.reply(sender, message)
        return True

    def acknowledge(self, now: float) -> None:
        """Answers the rows that have come since the last call, once they are on the disk."""
        taken, self._taken = self._taken, []
        for replication, sender, message in taken:
            if replication is not self._replication:
                continue
            # A heartbeat leaves nothing to flush, and yet asks whether this replica can take a write.
            is_reply = message.purpose is wired.Purpose.REPLY
            is_written = self._flush(now) or (message.probe and self._has_written(message))
            if is_written and (is_reply or message.probe or self._storage.is_writable()):
                replication.acknowledge(sender, message, now)
                if is_reply and not message.probe:
                    self._reply_due.pop(sender, None)
                elif sender in self._reply_due:  # this shows its header, but not that it can take a write
                    replication.show_joined(sender)
                self._collect()

    def _write_committed_upto(self, now: float) -> float:
        if now >= self._write_upto_at:
            self._storage.write_committed_upto()
        if (
            now >= self._write_upto_at
            or self._storage.committed_upto == self._storage.metadata.committed_upto
        ):
            self._write_upto_at = inf
        else:
            self._write_upto_at = min(self._write_upto_at, now + _WRITE_UPTO_S)
        return self._write_upto_at

    def _has_written(self, probe: wired.Replicate) -> bool:
        """A probe and its reply are about one row, so other rows may be waiting for room on the disk."""
        asked = filter(None, map(self.index.resolve, probe.asks))
        return self._storage.has_written((*asked, *(row.task for row in probe.rows)))

    def _join(self, state: Snapshot) -> None:
        """Takes in what a peer holds, and has it committed."""
        if self.header.join(state.header) != self.header:
            self.write_header(state.header)
        for row in state.table.not_in(self._storage.table):
            self.write(row)

    def _collect(self) -> None:
        self._due = -inf
        for task in self._storage.take_changes():
            self._changed[task] = None
            self._commits.on_written(task)
            row, committed = self.rows.get(task), self.committed.get(task)
            if committed and (row is None or row.serial != committed.serial):
                self._commits.forget(task)
            if row is None and self._replication:
                self._replication.forget(task)
        self._changed.update(self._commits.take_changes())

    def _flush(self, now: float) -> bool:
        if self._storage.failing and now < self._flush_at:
            return False
        if not self._storage.flush():
            self._flush_at = now + _DISK_RETRY_S
            return False
        return True
