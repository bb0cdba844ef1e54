"""A run's child processes, none of which outlives the command, and the streams between them.

A child that raises leaves its traceback in a file.
"""

import gc
import select
import signal
import socket
import struct
import sys
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec

from skerry.model.errors import BadInput, RunFailed
from skerry.runtime.forking import detach, fork_tied

T = TypeVar("T")

_LENGTH = struct.Struct("<I")


class Orphaned(SystemExit):
    """Ends a child whose world server has gone, as at the end of every run. That is worth no traceback."""


def fork(name: str, logs: Path, body: Callable[[], object], keep: Iterable[int] = ()) -> int:
    """Runs `body` in a child that has, of its parent's open files, only `keep`."""

    def run() -> int:
        try:
            body()
        except Orphaned:
            return 1
        except BaseException as error:
            is_expected = isinstance(error, BadInput | RunFailed)
            (logs / f"{name}.traceback").write_text(str(error) if is_expected else traceback.format_exc())
            return 1
        return 0

    return fork_tied(name, run, keep)


def fork_helper(name: str, logs: Path, body: Callable[[], object], keep: Iterable[int] = ()) -> int:
    """As `fork`, in a session of its own: Ctrl-C goes to the coordinator alone, and a kernel that shares the
    processor out by session doesn't let hundreds of nodes crowd out the emulator."""

    def in_own_session() -> None:
        detach(logs / f"{name}.log")
        body()

    sys.stdout.flush()
    sys.stderr.flush()
    gc.freeze()
    return fork(name, logs, in_own_session, keep)


def exit_reason(name: str, logs: Path, exit_code: int) -> str:
    if exit_code < 0:
        return f"{name} was ended by {signal.Signals(-exit_code).name}"
    path = logs / f"{name}.traceback"
    return f"{name} failed: {path.read_text().strip() if path.exists() else f'exit status {exit_code}'}"


def await_data(fd: int, at_most_s: float) -> bool:
    """Not `select`, which fails on a descriptor above 1,023; a machine with many stations has those."""
    poll = select.poll()
    poll.register(fd, select.POLLIN)
    return bool(poll.poll(1000 * at_most_s))


class IpcStream(Generic[T]):
    """One end of a stream of typed messages. Sending never blocks, so two ends can't deadlock."""

    def __init__(self, sock: socket.socket, incoming: Any) -> None:
        sock.setblocking(False)
        self._sock = sock
        self._decode = msgspec.msgpack.Decoder(incoming).decode
        self._unread = bytearray()
        self._unsent = bytearray()

    def fileno(self) -> int:
        return self._sock.fileno()

    def close(self) -> None:
        self._sock.close()

    def send(self, message: object) -> None:
        self.queue(message)
        self.flush()

    def queue(self, message: object) -> None:
        """It goes with the next `send` or `flush`, so that the other end wakes once for many."""
        body = msgspec.msgpack.encode(message)
        self._unsent += _LENGTH.pack(len(body)) + body

    def flush(self) -> bool:
        """Sends what the other end had no room for. Call it now and then; true once nothing is left."""
        try:
            if self._unsent:
                del self._unsent[: self._sock.send(self._unsent)]
        except BlockingIOError:
            pass
        except ConnectionError:
            self._unsent.clear()  # `drain` tells of it
        return not self._unsent

    def drain(self) -> list[T]:
        """Raises EOFError once the other end has gone."""
        try:
            data = self._sock.recv(1 << 18)
        except BlockingIOError:
            return []
        except ConnectionError:
            data = b""
        if not data:
            raise EOFError
        unread, at, messages = self._unread, 0, []
        unread += data
        while at + _LENGTH.size <= len(unread):
            end = at + _LENGTH.size + _LENGTH.unpack_from(unread, at)[0]
            if end > len(unread):
                break
            messages.append(self._decode(unread[at + _LENGTH.size : end]))
            at = end
        del unread[:at]
        return messages
