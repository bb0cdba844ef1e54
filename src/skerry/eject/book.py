"""An eject station's book: the parcels that it has taken, and the tokens that it has voided.

A receipt is sent to the ledger's keepers until one says that it is filed, and is never dropped before.
Filed receipts and voids stay for the retention time. Neither is needed for safety by then, because the
ledger has them; they let the station answer at once, and help a ledger that has no mirror.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from msgspec import DecodeError, Struct, msgpack

from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Disk, DiskError, Label, Recorder

ENTRIES_MAX = 4096
_FIRST_RETRY_S = 0.15
_LAST_RETRY_S = 5.0


class _Stored(Struct, frozen=True, array_like=True):
    label: Label
    robot: NodeId  # NOBODY for a void
    done: bool


@dataclass(slots=True)
class _Unfiled:
    robot: NodeId
    due: float = -inf
    tries: int = 0


class Book:
    def __init__(self, disk: Disk, recorder: Recorder, retention_s: float) -> None:
        self._disk = disk
        self._recorder = recorder
        self._retention_s = retention_s
        self.unfiled: dict[Label, _Unfiled] = {}
        self._done: dict[Label, tuple[NodeId, float]] = {}  # oldest first, with when it may go
        self._unwritten: dict[str, bytes | None] = {}
        self._loaded = list(self._load())

    def __len__(self) -> int:
        return len(self.unfiled) + len(self._done)

    def open(self, now: float) -> None:
        for entry in self._loaded:
            if entry.done:
                self._done[entry.label] = (entry.robot, now + self._retention_s)
            else:
                self._recorder.count("receipt_recovered")
                self.unfiled[entry.label] = _Unfiled(entry.robot)
        self._loaded.clear()

    @property
    def full(self) -> bool:
        return len(self.unfiled) >= ENTRIES_MAX

    def taken_from(self, label: Label) -> NodeId | None:
        if label in self.unfiled:
            return self.unfiled[label].robot
        robot, _ = self._done.get(label, (NOBODY, 0.0))
        return None if robot == NOBODY else robot

    def is_void(self, label: Label) -> bool:
        return label in self._done and self._done[label][0] == NOBODY

    def take(self, label: Label, robot: NodeId) -> None:
        self.unfiled[label] = _Unfiled(robot)
        self._note(_Stored(label, robot, done=False))
        self._commit()

    def file(self, label: Label, now: float) -> None:
        """Written with the next commit: if it is forgotten, the receipt is only sent once more."""
        if unfiled := self.unfiled.pop(label, None):
            self._finish(label, unfiled.robot, now)

    def void(self, label: Label, now: float) -> None:
        self._finish(label, NOBODY, now)
        self._commit()

    def due(self, now: float) -> Iterator[tuple[Label, NodeId, int]]:
        """The receipts to send now, each with how often it has been sent before."""
        for label, unfiled in self.unfiled.items():
            if now >= unfiled.due:
                yield label, unfiled.robot, unfiled.tries
                unfiled.due = now + min(_FIRST_RETRY_S * 2 ** min(unfiled.tries, 8), _LAST_RETRY_S)
                unfiled.tries += 1

    def tidy(self, now: float) -> float:
        """Prunes, and says when there is next something to send or to prune."""
        pruned, prune_at = False, inf
        while self._done:
            label, (_, expires_at) = next(iter(self._done.items()))
            if now < expires_at and len(self._done) <= ENTRIES_MAX:
                prune_at = expires_at
                break
            del self._done[label]
            self._unwritten[_key(label)] = None
            pruned = True
        if pruned and not self._done:  # otherwise a later commit takes the deletions along
            self._commit()
        return min([prune_at, *(unfiled.due for unfiled in self.unfiled.values())])

    def _finish(self, label: Label, robot: NodeId, now: float) -> None:
        self._done.pop(label, None)
        self._done[label] = (robot, now + self._retention_s)
        self._note(_Stored(label, robot, done=True))

    def _note(self, entry: _Stored) -> None:
        self._unwritten[_key(entry.label)] = msgpack.encode(entry)

    def _commit(self) -> None:
        """A failing disk stops nothing: the ledger knows that this life was cleared, and won't guess."""
        try:
            self._disk.commit(self._unwritten)
        except DiskError:
            self._recorder.count("disk_error")
            if len(self._unwritten) < 2 * ENTRIES_MAX:
                return
        self._unwritten = {}

    def _load(self) -> Iterator[_Stored]:
        try:
            for value in self._disk.load().values():
                yield msgpack.decode(value, type=_Stored)
        except (DiskError, DecodeError, UnicodeDecodeError):
            self._recorder.count("disk_unreadable")


def _key(label: Label) -> str:
    return f"{label.induct}/{label.task}"
