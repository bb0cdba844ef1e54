"""The calls to the system that every step of an emulated node or of the link emulator makes."""

import errno
import mmap
import os
import socket
import threading
import time

_MAP_NORESERVE = 0x4000
_LOCK = threading.Lock()
_message = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)  # only what is written is ever backed


def monotonic() -> float:
    return time.monotonic()


def receive_message(fd: int, waits: bool) -> bytes | None:
    """The next message of a `SOCK_SEQPACKET` socket, which is never cut: one of over 1 MB is an error.

    It is empty if the other end has gone, and None if nothing has come.
    """
    sock = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET, 0, fd)
    try:
        size = sock.recv_into(_message, 0, socket.MSG_TRUNC | (0 if waits else socket.MSG_DONTWAIT))
    except BlockingIOError:
        return None
    finally:
        sock.detach()
    if size > len(_message):
        raise OSError(errno.EMSGSIZE, f"a message of {size} bytes is too long")
    return _message[:size]


def ring_bell(fd: int) -> None:
    """A *bell* is an `eventfd` that doesn't block. It is readable from now until `hear_bell`."""
    os.eventfd_write(fd, 1)


def hear_bell(fd: int) -> int:
    """How often it has been rung since the last call."""
    try:
        return os.eventfd_read(fd)
    except BlockingIOError:
        return 0


def keep_order() -> None:
    """Other processes see this one's earlier reads and writes of memory take effect before its later ones."""
    for _ in range(2):  # to release a lock and then acquire it is a barrier, which Python has no call for
        with _LOCK:
            pass


class SharedBytes:
    """Memory that is shared with the processes forked later. Only the pages that are used are ever backed."""

    def __init__(self, size: int) -> None:
        self.memory = mmap.mmap(-1, size, mmap.MAP_SHARED | _MAP_NORESERVE)
        self._view = memoryview(self.memory)

    def write(self, at: int, data: bytes) -> None:
        self._view[at : at + len(data)] = data

    def read(self, at: int, size: int) -> bytes:
        return self.memory[at : at + size]
