"""A node's real disk, with the means to make it come back old or empty.

Before each commit, what it overwrites goes to an undo log. Going back in time is playing that log backwards,
and is itself logged, so a second crash soon after the first also finds the disk as it then was.
The log has one file a minute, and keeps three.
"""

import shutil
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from skerry_testbed.world.scenario import GONE_BACK, OLD_DISK_S, DiskFate

_FILES_KEPT = 3

_Undo = tuple[float, dict[str, bytes | None]]


class RollbackDisk:
    """A `SqliteDisk` that starts as the fault says: kept, old, a backup or empty."""

    def __init__(
        self,
        folder: Path,
        clock: Callable[[], float],
        fate: DiskFate,
        crashed_at: float,
        notices_restores: bool = False,
        undo_folder: Path | None = None,
    ) -> None:
        self._folder = undo_folder or folder
        self._folder.mkdir(parents=True, exist_ok=True)
        self._clock = clock
        self._minute: int | None = None
        self.home = folder / "disk"  # all that is the node's own
        opened = partial(SqliteDisk, self.home / "node.sqlite", notices_restores=notices_restores)
        self._disk = opened()
        self._table = dict(self._disk.load())
        if fate in GONE_BACK:
            # Newest first, so that for each key the oldest value in the last minute is the one left.
            undos = [changes for t, changes in self._undos() if t > crashed_at - OLD_DISK_S]
            self.commit({key: value for changes in reversed(undos) for key, value in changes.items()})
        if fate == "backup":
            self._disk.close()
            for file in list(self.home.iterdir()):  # as a restore makes the files anew
                Path(shutil.copy(file, folder / "restoring")).replace(file)
            self._disk = opened()
            self._table = dict(self._disk.load())
        elif fate == "empty":
            self._log(dict(self._table))
            self._disk.close()
            shutil.rmtree(self.home)
            self._disk, self._table = opened(), {}

    def load(self) -> Mapping[str, bytes]:
        return dict(self._table)  # as read from the file at the start, which spares a copy of the plan

    def commit(self, changes: Mapping[str, bytes | None]) -> None:
        self._log({key: self._table.get(key) for key in changes})
        self._disk.commit(changes)
        for key, value in changes.items():
            if value is None:
                self._table.pop(key, None)
            else:
                self._table[key] = value

    def is_writable(self) -> bool:
        return self._disk.is_writable()

    def close(self) -> None:
        self._disk.close()

    def _log(self, before: dict[str, bytes | None]) -> None:
        if (now := self._clock()) < 0:  # before the run, a node only labels its disk and stores its plan
            return
        if (minute := int(now // OLD_DISK_S)) != self._minute:
            self._minute = minute
            for path in self._files()[: 1 - _FILES_KEPT]:
                path.unlink()
        # A full disk is for the node to meet, in the commit that follows.
        with suppress(OSError), (self._folder / f"{minute}.undo").open("ab") as file:
            file.write(b"\n" + msgspec.json.encode((now, before)))

    def _undos(self) -> Iterator[_Undo]:
        for path in self._files():
            for line in path.read_bytes().splitlines():
                # A torn line is of a commit that never began.
                with suppress(msgspec.DecodeError):
                    yield msgspec.json.decode(line, type=_Undo)

    def _files(self) -> list[Path]:
        return sorted(self._folder.glob("*.undo"), key=lambda path: int(path.stem))
