"""The radio port on a mesh interface: plain UDP to a multicast or broadcast address.

Frames go one hop, because relaying is the auction's business. The kernel loops a copy back so that nodes on
one machine hear each other; a node knows its own by the socket that sent them.
"""

import socket
from contextlib import suppress
from ipaddress import IPv4Address

from skerry.hub.errors import BadInput
from skerry.site.udp import DATAGRAM_BYTES, DRAIN_LIMIT, Address, UdpInbox


class UdpRadio(UdpInbox):
    def __init__(self, channel: Address, interface: str, mtu: int, kbit_s: float) -> None:
        """`interface` is this machine's own address on the mesh."""
        self.mtu = mtu
        self.kbit_s = kbit_s
        self._channel = channel
        ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._mouth = mouth = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        try:
            ear.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            ear.bind(channel)
            mouth.bind((interface, 0))
            if IPv4Address(channel[0]).is_multicast:
                group, own = socket.inet_aton(channel[0]), socket.inet_aton(interface)
                ear.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group + own)
                mouth.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, own)
                mouth.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_TTL, 1)
            else:
                mouth.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        except (OSError, ValueError) as error:
            ear.close()
            mouth.close()
            raise BadInput(f"can't use the radio {channel[0]}:{channel[1]} on {interface}: {error}") from None
        mouth.setblocking(False)
        self._own = mouth.getsockname()
        super().__init__(ear)

    def send(self, frame: bytes) -> None:
        if len(frame) > self.mtu:
            raise ValueError(f"a frame of {len(frame)} bytes is over the MTU of {self.mtu}")
        with suppress(OSError):
            self._mouth.sendto(frame, self._channel)

    def drain(self) -> list[bytes]:
        frames = []
        try:
            for _ in range(DRAIN_LIMIT):
                frame, sender = self._sock.recvfrom(DATAGRAM_BYTES)
                if sender != self._own:
                    frames.append(frame)
        except OSError:
            pass
        return frames
