"""A network that delivers datagrams late, twice and out of order."""

import heapq
import random
import socket
import threading
from contextlib import suppress

from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, story

_SHARE = 0.15
_DELAYS_S = (0.01, 0.1, 1, 4, 15, 45)
_IP, _ALL = 0x800, 3


def _echo(stage: Stage, dice: random.Random, sent: list[int]) -> None:
    """Sends copies of frames between nodes again, with their senders' addresses, even across a later cut."""
    site, due = stage.site, list[tuple[float, bytes]]()
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(_ALL)) as tap,
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as out,
    ):
        tap.settimeout(0.005)
        out.bind(("hub", 0))
        while not stage.warehouse.quiet.is_set():
            with suppress(OSError):
                frame, (_, protocol, kind, *_) = tap.recvfrom(65536)
                is_datagram = protocol == _IP and frame[23] == socket.IPPROTO_UDP
                is_whole = not int.from_bytes(frame[20:22]) & 0x3FFF
                if kind == socket.PACKET_OTHERHOST and is_datagram and is_whole and dice.random() < _SHARE:
                    unchecked = frame[:40] + bytes(2) + frame[42:]  # a virtual cable leaves its sum open
                    delay_s = dice.uniform(0, dice.choice(_DELAYS_S))
                    heapq.heappush(due, (site.now() + delay_s, unchecked))
            while due and due[0][0] < site.now():
                with suppress(OSError):
                    out.send(heapq.heappop(due)[1])
                    sent[0] += 1


@story()
def late_datagrams(stage: Stage) -> None:
    """Random faults, while the wire and the docks repeat some of what they carried or lost, for 45 s."""
    site, warehouse, _ = stage.open(stage.size, robots=6, queue=4)
    sent = [0]
    threading.Thread(target=_echo, args=[stage, random.Random(stage.seed), sent], daemon=True).start()
    warehouse.start_load(pause_s=5)
    Nemesis(stage).run()
    site.record.add("echoes", datagrams=sent[0])
    need(sent[0], "no datagram was repeated")
