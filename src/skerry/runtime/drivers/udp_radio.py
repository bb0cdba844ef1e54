"""The radio port on a mesh interface: plain UDP to a multicast or broadcast address.

Urgent frames go to the channel's port, and background frames to the port after it, on which nobody waits.
Frames go one hop, because relaying is the auction's business. The kernel loops a copy back so that nodes on
one machine hear each other; a node knows its own by the socket that sent them.
"""

import socket
from contextlib import ExitStack, suppress
from ipaddress import IPv4Address

from skerry.model.errors import BadInput
from skerry.model.ports import RADIO_GAP_S
from skerry.runtime.drivers.interfaces import Napping
from skerry.runtime.drivers.udp_link import DATAGRAM_BYTES, DRAIN_LIMIT, RECEIVE_BUFFER_BYTES, Address


class UdpRadio(Napping):
    rest_s = RADIO_GAP_S

    def __init__(self, channel: Address, interface: str, mtu: int, kbit_s: float) -> None:
        """`interface` is this machine's own address on the mesh."""
        self.mtu = mtu
        self.kbit_s = kbit_s
        self._urgent_channel = channel
        self._background_channel = (channel[0], channel[1] + 1)
        with ExitStack() as opened:
            self._urgent, self._background, self._out = (
                opened.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM)) for _ in range(3)
            )
            try:
                _listen(self._urgent, self._urgent_channel, interface)
                _listen(self._background, self._background_channel, interface)
                _aim(self._out, channel[0], interface)
            except (OSError, ValueError, OverflowError) as error:
                raise BadInput(
                    f"can't use the radio {channel[0]}:{channel[1]} and the next port on {interface}: {error}"
                ) from None
            opened.pop_all()
        self._own = self._out.getsockname()

    def send(self, frame: bytes, urgent: bool = True) -> None:
        if len(frame) > self.mtu:
            raise ValueError(f"a frame of {len(frame)} bytes is over the MTU of {self.mtu}")
        with suppress(OSError):
            self._out.sendto(frame, self._urgent_channel if urgent else self._background_channel)

    def close(self) -> None:
        for sock in (self._urgent, self._background, self._out):
            sock.close()

    def fileno(self) -> int:
        return self._urgent.fileno()

    def drain(self) -> list[bytes]:
        return self._drain(self._urgent)

    def drain_background(self) -> list[bytes]:
        return self._drain(self._background)

    def _drain(self, sock: socket.socket) -> list[bytes]:
        frames = []
        try:
            for _ in range(DRAIN_LIMIT):
                frame, sender = sock.recvfrom(DATAGRAM_BYTES)
                if sender != self._own:
                    frames.append(frame)
        except OSError:
            pass
        return frames


def _listen(sock: socket.socket, channel: Address, interface: str) -> None:
    sock.setblocking(False)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    sock.bind(channel)
    if IPv4Address(channel[0]).is_multicast:
        membership = socket.inet_aton(channel[0]) + socket.inet_aton(interface)
        sock.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)


def _aim(sock: socket.socket, group: str, interface: str) -> None:
    sock.setblocking(False)
    sock.bind((interface, 0))
    if IPv4Address(group).is_multicast:
        sock.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(interface))
        sock.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_TTL, 1)
    else:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
