"""Datagrams between machines: sealed with the fleet's key, and small enough for a 1,500-byte MTU.

The key is mixed with what is being run, so a machine with another scenario, seed, strategy or version of the
code is simply not heard.
"""

import hashlib
import hmac
import socket
from collections.abc import Iterator
from contextlib import suppress

from skerry.runtime.drivers.udp_link import bind_udp
from skerry_testbed.machine.addresses import Machines, Port

BUFFER_BYTES = 16 << 20
_TAG_BYTES = 16
PAYLOAD_BYTES = 1472 - _TAG_BYTES - 1
_DRAIN_LIMIT = 1024


def with_large_buffers(sock: socket.socket) -> socket.socket:
    """Makes the socket non-blocking, and gives it large buffers."""
    sock.setblocking(False)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
    return sock


class PeerTransport:
    """One UDP socket that sends to the other machines, and drops what they did not seal."""

    def __init__(self, machines: Machines, port: Port, run_digest: bytes) -> None:
        self._sock = with_large_buffers(bind_udp(machines.own(port)))
        self._me = bytes([machines.place])
        self._addresses = [machines.address(machine, port) for machine in range(machines.count)]
        self._mac = hashlib.blake2b(run_digest, key=machines.key(port.name), digest_size=_TAG_BYTES)

    def fileno(self) -> int:
        return self._sock.fileno()

    def send(self, machine: int, payload: bytes) -> None:
        body = self._me + payload
        with suppress(OSError):
            self._sock.sendto(self._tag(body) + body, self._addresses[machine])

    def drain(self) -> Iterator[tuple[int, bytes]]:
        for _ in range(_DRAIN_LIMIT):
            try:
                datagram = self._sock.recv(1 << 16)
            except OSError:
                return
            body = datagram[_TAG_BYTES:]
            if hmac.compare_digest(datagram[:_TAG_BYTES], self._tag(body)) and body[:1] != self._me:
                yield body[0], body[1:]

    def _tag(self, body: bytes) -> bytes:
        mac = self._mac.copy()
        mac.update(body)
        return mac.digest()
