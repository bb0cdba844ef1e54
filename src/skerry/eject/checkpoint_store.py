"""The ledgers' checkpoints that this eject station keeps as their witness (`ledger/checkpoints.py`).

The station unloads nothing while it syncs. So after a slow sync the store rests, and then writes all that
has come in one commit. It needs no timer, since a ledger repeats its checkpoint until that is stored.
"""

from contextlib import suppress

from msgspec import DecodeError, msgpack

from skerry.model.node_names import NodeId
from skerry.model.ports import Disk, DiskError, NodeContext
from skerry.net.wire.replication import Checkpoint

_PREFIX = "chute/checkpoint/"
_QUICK_SYNC_S = 0.05
_RESTS_A_SYNC = 8
_REST_MAX_S = 10.0


class CheckpointStore:
    def __init__(self, disk: Disk, context: NodeContext) -> None:
        self._disk = disk
        self._context = context
        self._written_at = self._rest_s = 0.0
        self._unwritten: dict[str, Checkpoint] = {}
        self._kept: dict[str, Checkpoint] = {}
        with suppress(DiskError):
            for key, value in disk.load().items():
                if key.startswith(_PREFIX):
                    with suppress(DecodeError, UnicodeDecodeError):
                        self._kept[key] = msgpack.decode(value, type=Checkpoint)

    def keep(self, owner: NodeId, checkpoint: Checkpoint | None) -> Checkpoint | None:
        """Stores it unless it has a later one, and returns the one that is then on its disk."""
        key = f"{_PREFIX}{owner}"
        if checkpoint and checkpoint.follows(self._kept.get(key)):
            if checkpoint.follows(self._unwritten.get(key)):
                self._unwritten[key] = checkpoint
            if not self._written_at <= self._context.wall() < self._written_at + self._rest_s:
                self._write()
        return self._kept.get(key)

    def _write(self) -> None:
        began_at = self._context.wall()  # a step's own time stands still during a sync
        try:
            self._disk.commit({key: msgpack.encode(one) for key, one in self._unwritten.items()})
            self._kept, self._unwritten = self._kept | self._unwritten, {}
        except DiskError:
            self._context.recorder.count("disk_error")
        self._written_at = self._context.wall()
        self._rest_s = min(_RESTS_A_SYNC * (self._written_at - began_at - _QUICK_SYNC_S), _REST_MAX_S)
