"""Streams of typed messages, over TCP, between the floor machine and each of the others.

A stream loses and reorders nothing, and sending never blocks. Messages travel in *chunks* of one turn each.
A chunk is sealed with the fleet's key, the run, its sender and its place in the stream.
"""

import hashlib
import hmac
import select
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, Generic, TypeVar

import msgspec

from skerry.model.errors import RunFailed
from skerry_testbed.machine.addresses import FLOOR_MACHINE, MOST_MACHINES
from skerry_testbed.machine.run_context import RunContext, bind_tcp
from skerry_testbed.machine.shared_memory import CONTACT_S

T = TypeVar("T")

PATIENCE_S = 10.0
"""A machine that has been without the floor machine for this long gives up."""

_HEAD = struct.Struct("<IB16s")  # the body's length, the machine that has connected, and the seal
_SEALED_WITH = struct.Struct("<QHB?Q")  # the run, the port's offset, that machine, who sends, and the count
_READ_BYTES = 1 << 18
_RETRY_S = 0.1

_encode = msgspec.msgpack.Encoder().encode


class _Stream(Generic[T]):
    def __init__(self, run_context: RunContext, port: int, sock: socket.socket, incoming: Any) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock = sock
        self.machine: int | None = None if run_context.holds_floor else run_context.machines.place
        """The one that has connected. The floor machine learns it from the first chunk, which is empty."""
        self.queued: list[object] = []
        self._run_context, self._port = run_context, port
        self._mac = hashlib.blake2b(run_context.digest, key=run_context.machines.key("floor"), digest_size=16)
        self._decode = msgspec.msgpack.Decoder(list[incoming]).decode
        self._unread, self._unsent = bytearray(), bytearray()
        self._read = self._sent = 0
        if self.machine is not None:
            self._add_chunk(b"")

    def flush(self) -> bool:
        """True once nothing is left."""
        if self.queued:
            self._add_chunk(_encode(self.queued))
            self.queued.clear()
        try:
            if self._unsent:
                del self._unsent[: self.sock.send(self._unsent)]
        except BlockingIOError:
            pass
        except OSError:
            self._unsent.clear()  # `drain` tells of it
        return not self._unsent

    def drain(self) -> list[T]:
        """Raises EOFError once the other end has gone, or has sent what it did not seal."""
        try:
            data = self.sock.recv(_READ_BYTES)
        except BlockingIOError:
            return []
        except OSError:
            data = b""
        if not data:
            raise EOFError
        unread, at, messages = self._unread, 0, list[T]()
        unread += data
        while at + _HEAD.size <= len(unread):
            size, machine, seal = _HEAD.unpack_from(unread, at)
            if size and self.machine is None:
                raise EOFError
            if (end := at + _HEAD.size + size) > len(unread):
                break
            body = bytes(unread[end - size : end])
            expected = self._seal(machine, not self._run_context.holds_floor, self._read, body)
            if not hmac.compare_digest(seal, expected) or self.machine not in (None, machine):
                raise EOFError
            messages += self._decode(body) if body else ()
            self.machine, self._read, at = machine, self._read + 1, end
        del unread[:at]
        return messages

    def _add_chunk(self, body: bytes) -> None:
        assert self.machine is not None
        seal = self._seal(self.machine, self._run_context.holds_floor, self._sent, body)
        self._unsent += _HEAD.pack(len(body), self.machine, seal) + body
        self._sent += 1

    def _seal(self, machine: int, from_floor: bool, count: int, body: bytes) -> bytes:
        mac, run_id = self._mac.copy(), self._run_context.shared_memory.run_id[0]
        mac.update(_SEALED_WITH.pack(run_id, self._port, machine, from_floor, count))
        mac.update(body)
        return mac.digest()


class FloorListener(Generic[T]):
    """The floor machine's end of all streams to one port. A machine's new stream replaces its last."""

    def __init__(self, run_context: RunContext, port: int, incoming: Any) -> None:
        """`port` is an offset from the machine's own."""
        self._run_context, self._port, self._incoming = run_context, port, incoming
        self._listener = bind_tcp(run_context.machines.own(port))
        self._listener.setblocking(False)
        self._listener.listen(socket.SOMAXCONN)
        self._epoll = select.epoll()
        self._epoll.register(self._listener, select.EPOLLIN)
        self._by_fd: dict[int, _Stream[T]] = {}
        self._by_machine: dict[int, _Stream[T]] = {}

    def fileno(self) -> int:
        """It is readable when any stream is."""
        return self._epoll.fileno()

    def queue(self, machine: int, message: object) -> None:
        """It goes with the next `flush`. It is dropped if the machine has no stream."""
        if stream := self._by_machine.get(machine):
            stream.queued.append(message)

    def flush(self) -> bool:
        """True once nothing is left."""
        return not [stream for stream in self._by_machine.values() if not stream.flush()]

    def drain(self) -> Iterator[T]:
        for fd, _ in self._epoll.poll(0):
            if fd == self._listener.fileno():
                self._accept()
            elif stream := self._by_fd.get(fd):
                try:
                    messages = stream.drain()
                except EOFError:
                    self._close(stream)
                    continue
                if stream.machine is not None and self._by_machine.get(stream.machine) is not stream:
                    if stream.machine in self._by_machine:
                        self._close(self._by_machine[stream.machine])
                    self._by_machine[stream.machine] = stream
                yield from messages

    def _accept(self) -> None:
        with suppress(OSError):
            sock, _ = self._listener.accept()
            self._by_fd[sock.fileno()] = _Stream(self._run_context, self._port, sock, self._incoming)
            self._epoll.register(sock, select.EPOLLIN)
        strangers = [stream for stream in self._by_fd.values() if stream.machine is None]
        if len(strangers) > MOST_MACHINES:
            self._close(strangers[0])

    def _close(self, stream: _Stream[T]) -> None:
        del self._by_fd[stream.sock.fileno()]
        if stream.machine is not None and self._by_machine.get(stream.machine) is stream:
            del self._by_machine[stream.machine]
        stream.sock.close()


class FloorConnection(Generic[T]):
    """Another machine's end of one stream. Make it once the run has its name."""

    def __init__(self, run_context: RunContext, port: int, incoming: Any) -> None:
        self._shared_memory = run_context.shared_memory
        sock = _connect(run_context.machines.address(FLOOR_MACHINE, port))
        self._stream = _Stream[T](run_context, port, sock, incoming)
        self._stream.flush()
        self._epoll = select.epoll()
        self._epoll.register(sock, select.EPOLLIN)
        self._is_open = True
        self._unheard_s, self._checked_at = 0.0, time.monotonic()

    def fileno(self) -> int:
        """It is never readable again once the stream has ended."""
        return self._epoll.fileno()

    def queue(self, message: object) -> None:
        """It goes with the next `flush`."""
        self._stream.queued.append(message)

    def flush(self) -> bool:
        """True once nothing is left."""
        return self._stream.flush()

    def drain(self) -> list[T]:
        try:
            return self._stream.drain() if self._is_open else []
        except EOFError:  # as at the end of every run, so it is no failure yet
            self._is_open = False
            self._epoll.unregister(self._stream.sock)
            return []

    def check_contact(self) -> bool:
        """Call it in each turn while the nodes run. A pause of this machine does not use up its patience."""
        last, self._checked_at = self._checked_at, (now := time.monotonic())
        in_contact = self._is_open and self._shared_memory.hears(FLOOR_MACHINE)
        self._unheard_s = 0.0 if in_contact else self._unheard_s + min(now - last, CONTACT_S)
        if self._unheard_s > PATIENCE_S:
            raise RunFailed(
                f"machine {FLOOR_MACHINE}, which holds the floor, has been out of contact for"
                f" {PATIENCE_S:g} s. If it still runs, run this command again to rejoin"
            )
        return in_contact


def _connect(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return socket.create_connection(address, PATIENCE_S)
        except OSError as error:
            if time.monotonic() > deadline:
                where = "TCP {}:{}".format(*address)
                raise RunFailed(f"can't reach the machine that holds the floor at {where}: {error}") from None
        time.sleep(_RETRY_S)
