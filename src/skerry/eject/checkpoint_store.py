"""The ledgers' checkpoints that this eject station keeps as their witness (`ledger/checkpoints.py`)."""

from contextlib import suppress

from msgspec import DecodeError, msgpack

from skerry.model.node_names import NodeId
from skerry.model.ports import Disk, DiskError, Recorder
from skerry.net.wire.replication import Checkpoint

_PREFIX = "chute/checkpoint/"


class CheckpointStore:
    def __init__(self, disk: Disk, recorder: Recorder) -> None:
        self._disk = disk
        self._recorder = recorder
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
            try:
                self._disk.commit({key: msgpack.encode(checkpoint)})
                self._kept[key] = checkpoint
            except DiskError:
                self._recorder.count("disk_error")
        return self._kept.get(key)
