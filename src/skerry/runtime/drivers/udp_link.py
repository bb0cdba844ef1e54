"""Datagram sockets: the wire between stations, and what every other UDP driver is made of.

Every link may lose datagrams, so an error in sending is a loss like any other, and the logic above repeats
what matters. Nothing here trusts a sender's address: messages are authenticated further up.
"""

import errno
import socket
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId
from skerry.model.ports import Datagram

Address = tuple[str, int]

RECEIVE_BUFFER_BYTES = 2 << 20
DATAGRAM_BYTES = 2048  # above every MTU, so that an oversized datagram is still seen to be oversized
DRAIN_LIMIT = 512  # a flood must not keep a node from its timers


def bind_udp(address: Address) -> socket.socket:
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    try:
        sock.bind(address)
    except OSError as error:
        sock.close()
        raise cannot_listen("UDP", address, error) from None
    return sock


def cannot_listen(protocol: str, address: Address, error: OSError) -> BadInput:
    hints: dict[int | None, str] = {
        errno.EADDRINUSE: " (is another copy of this node running?)",
        errno.EADDRNOTAVAIL: " (has the plan moved this node to another machine? Then leave this copy off)",
    }
    hint = hints.get(error.errno, "")
    return BadInput(f"can't listen on {protocol} {address[0]}:{address[1]}: {error.strerror}{hint}")


class UdpInbox:
    """Reads a socket's datagrams, each with a way to answer its sender."""

    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        self._sock = sock
        self._strays: deque[tuple[bytes, Address]] = deque(maxlen=DRAIN_LIMIT)

    def fileno(self) -> int:
        return self._sock.fileno()

    def drain(self) -> list[bytes]:
        datagrams: list[bytes] = []
        try:
            for _ in range(DRAIN_LIMIT):
                data, source = self._strays.popleft() if self._strays else self._sock.recvfrom(DATAGRAM_BYTES)
                datagrams.append(datagram := Datagram(data))
                datagram.reply = partial(self._send, address=source)
        except OSError:  # as ever, once there is no more
            pass
        return datagrams

    def _send(self, datagram: bytes, address: Address) -> None:
        try:
            self._sock.sendto(datagram, address)
        except BlockingIOError:
            with suppress(OSError):
                self._send_past_the_buffer(datagram, address)
        except OSError:
            pass

    def _send_past_the_buffer(self, datagram: bytes, address: Address) -> None:
        """Datagrams for hosts that are switched off wait seconds for ARP, and fill the socket's send buffer.

        A second socket has a buffer of its own. It borrows the address, so that answers come to the first.
        For that moment it gets what comes in, which is kept for the next `drain`.
        """
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as second:
            second.setblocking(False)
            try:
                for sock in (self._sock, second):
                    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                second.bind(self._sock.getsockname())
            finally:
                self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
            with suppress(OSError):
                second.sendto(datagram, address)
            second.connect(second.getsockname())  # so that nothing more comes to it
            with suppress(BlockingIOError):
                while True:
                    self._strays.append(second.recvfrom(DATAGRAM_BYTES))


class UdpLink(UdpInbox):
    """A link on which each node has a fixed address. What is sent to a node with none is lost."""

    def __init__(self, sock: socket.socket, peers: Mapping[NodeId, Address]) -> None:
        super().__init__(sock)
        self._peers = peers

    def send(self, to: NodeId, message: bytes) -> None:
        if address := self._peers.get(to):
            self._send(message, address)
