"""The calls to the system that every step of an emulated node or of the link emulator makes."""

import errno
import mmap
import os
import socket
import struct
import time
from contextlib import suppress

_LONGEST_DATAGRAM_BYTES = 1 << 16
_message = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)  # only what is written is ever backed


def monotonic() -> float:
    return time.monotonic()


def receive_datagram(fd: int) -> bytes:
    """The next datagram, or nothing."""
    try:
        return os.read(fd, _LONGEST_DATAGRAM_BYTES)
    except OSError:
        return b""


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


def send_datagram(fd: int, head: bytes, rest: bytes) -> None:
    """One datagram. If the kernel refuses it, that is a loss like any other."""
    with suppress(OSError):
        os.writev(fd, (head, rest))


def copy_bytes(into: bytearray, at: int, source: bytes | bytearray, size: int) -> None:
    """The first bytes of `source`. Both must be long enough."""
    memoryview(into)[at : at + size] = source[:size]


def send_on_loopback(fd: int, batch: bytes | bytearray, end: int) -> int:
    """Each datagram in `batch[:end]` follows its port and its length. Says how many the kernel refused."""
    at = refused = 0
    with socket.fromfd(fd, socket.AF_INET, socket.SOCK_DGRAM) as sock:
        while at < end:
            port, size = struct.unpack_from("<HH", batch, at)
            at += 4 + size
            try:
                sock.sendto(batch[at - size : at], ("127.0.0.1", port))
            except OSError:
                refused += 1
    return refused
