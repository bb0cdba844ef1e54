"""How a node finds out that its disk's files are a copy, such as a backup that has been put back.

An empty file beside the disk is its *mark*. The disk stores the mark's *identity*, which is the time at
which the file system made that file. No tool can copy that time, and a reboot, a chown, a chmod or a step of
the clock leaves it alone. So a restore that makes the files anew shows in the identity.

A restore may instead write over the files that are there, which keeps their identities. So the mark's name
ends in the number of the disk's last change, and it is renamed once that change is synced. The backup has no
file of that name, so the mark stays, and is ahead of the disk. A crash can only leave it behind.

Each start makes a new mark, since an overlay file system copies a file of a lower layer to rename it.
A snapshot of a whole file system brings every identity back, and goes unnoticed.

A disk from before 0.5.0 has no mark. It counts as a copy unless its files' times show that a node wrote them.
"""

import ctypes
import os
import re
import secrets
import struct
from contextlib import suppress
from pathlib import Path

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX_BYTES, _STATX_MASK, _STATX_BIRTH = 256, slice(0, 4), slice(80, 92)  # as in statx(2)
_COPYING_S = 1.0  # a copy is written within this time of its birth, or gets its original's earlier time


class RestoreMark:
    """The mark of the disk at `path`. `identity` is what that disk has stored, and `commits` its number."""

    def __init__(self, path: Path, identity: bytes | None, commits: int, *, is_in_place: bool = True) -> None:
        self._stem = f"{path}-mark-{secrets.token_hex(4)}"
        self._file: Path | None = None
        name = re.compile(f"{re.escape(path.name)}-mark-[0-9a-f]{{8}}-[0-9]+")
        self._earlier = [file for file in path.parent.iterdir() if name.fullmatch(file.name)]
        self._stored = [mark for mark in self._earlier if _identity_of(mark) == identity]
        is_ahead = any(_number_of(mark) > commits for mark in self._earlier)
        self.shows_a_copy = is_ahead or not (is_in_place if identity is None else self._stored)

    def make(self, commits: int, *, keeps_evidence: bool) -> bytes:
        """Returns the new mark's identity. The disk has to sync the folder before it stores that."""
        if not keeps_evidence:
            _remove([mark for mark in self._earlier if mark not in self._stored])
        if self._file is None:
            (file := Path(f"{self._stem}-{commits}")).touch()
            self._file = file
        return _identity_of(self._file)

    def remove_earlier(self) -> None:
        """Call it once the disk has stored the new identity."""
        _remove(self._earlier)

    def advance(self, commits: int) -> None:
        """A mark that lags raises no alarm, so this needs no sync, and may fail."""
        assert self._file is not None
        with suppress(OSError):
            self._file = self._file.rename(f"{self._stem}-{commits}")


def was_written_in_place(*files: Path) -> bool:
    """Whether one of them was last written well after its birth. Ask before anything opens them."""
    for file in filter(Path.exists, files):
        if birth := _birth_of(file):
            seconds, nanoseconds = struct.unpack("=qI", birth)
            if file.stat().st_mtime > seconds + nanoseconds / 1e9 + _COPYING_S:
                return True
    return False


def _remove(marks: list[Path]) -> None:
    for mark in marks:
        mark.unlink(missing_ok=True)


def _number_of(mark: Path) -> int:
    return int(mark.name.rpartition("-")[2])


def _identity_of(file: Path) -> bytes:
    """Where files have no time of birth, the inode's number has to do, though a copy may get the same."""
    return _birth_of(file) or file.stat().st_ino.to_bytes(8)


def _birth_of(file: Path) -> bytes | None:
    status = ctypes.create_string_buffer(_STATX_BYTES)
    if ctypes.CDLL(None, use_errno=True).statx(_AT_FDCWD, os.fsencode(file), 0, _STATX_BTIME, status):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(file))
    has_birth = ctypes.c_uint32.from_buffer_copy(status.raw[_STATX_MASK]).value & _STATX_BTIME
    return status.raw[_STATX_BIRTH] if has_birth else None
