"""The system calls that every step of an emulated node makes. Its sockets never block."""

import os
import time
from contextlib import suppress

_LONGEST_DATAGRAM_BYTES = 1 << 16


def monotonic() -> float:
    return time.monotonic()


def receive_datagram(fd: int) -> bytes:
    """The next datagram, or nothing."""
    try:
        return os.read(fd, _LONGEST_DATAGRAM_BYTES)
    except OSError:
        return b""


def send_datagram(fd: int, head: bytes, rest: bytes) -> None:
    """One datagram. If the kernel refuses it, that is a loss like any other."""
    with suppress(OSError):
        os.writev(fd, (head, rest))
