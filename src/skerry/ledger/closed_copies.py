"""The rows that a station held of a ledger when it left that volume, or learned that it was retired.

A closed copy never changes. It stays on the disk, for a sealed ledger to fill its gaps from (`volumes.py`)
and for `skerry export`. Its keys are `closed/OWNER/BALLOT/` for its record, and that followed by each task.
"""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import LedgerHeader, Row
from skerry.model.node_names import NodeId
from skerry.net.wire.replication import ReplicaStatus

PREFIX = "closed/"


class _Record(Struct, frozen=True):
    header: LedgerHeader
    status: ReplicaStatus
    is_taken: bool = False


@dataclass(slots=True)
class ClosedCopy:
    owner: NodeId
    status: ReplicaStatus  # its `installed` ballot names the copy
    state: Snapshot
    is_taken: bool = False  # the ledger's sequencer has committed all that it can use

    @property
    def _key(self) -> str:
        return f"{PREFIX}{self.owner}/{self.status.installed.number}/"

    def record_entry(self) -> dict[str, bytes]:
        """After a restart, the disk may be an old one."""
        record = _Record(self.state.header, replace(self.status, recovered=False), self.is_taken)
        return {self._key: msgpack.encode(record)}

    def row_entries(self) -> dict[str, bytes]:
        return {self._key + task: msgpack.encode(row) for task, row in self.state.rows.items()}


def closed_copies_in(stored: Mapping[str, bytes], owner: NodeId) -> Iterator[ClosedCopy]:
    """One that can't be read in full is left out, as if its disk had been lost."""
    prefix = f"{PREFIX}{owner}/"
    by_ballot: dict[str, dict[str, bytes]] = {}
    for key, value in stored.items():
        if key.startswith(prefix):
            ballot, _, task = key.removeprefix(prefix).partition("/")
            by_ballot.setdefault(ballot, {})[task] = value
    for entries in by_ballot.values():
        with suppress(DecodeError, UnicodeDecodeError):
            record = msgpack.decode(entries.pop("", b""), type=_Record)
            rows = {task: msgpack.decode(value, type=Row) for task, value in entries.items()}
            yield ClosedCopy(owner, record.status, Snapshot(record.header, rows), record.is_taken)
