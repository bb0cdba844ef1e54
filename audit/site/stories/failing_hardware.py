"""Disks that report errors, and dock links that are slow."""

import socket
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from audit.site.clients import drain
from audit.site.deployment import SYNCS, WRITES, Site
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, story

_IP, _ALL = 0x800, 3


@contextmanager
def _failing(site: Site, nodes: list[str], calls: str, every: int) -> Iterator[None]:
    """Some calls end with EIO. To the checks that is a full disk, but a failed sync leaves its data."""
    for node in nodes:
        site.record.add("disk", node=node, kind="full", calls=calls, every=every)
    with site.tampered(nodes, calls, f"error=EIO:when={every}+{every}"):
        time.sleep(1)
        yield
    for node in nodes:
        site.record.add("disk", node=node, kind="room")


@story("O14")
def disks_report_errors(stage: Stage) -> None:
    """Under load, some or all syncs or writes of some nodes fail. Stations may be killed meanwhile."""
    site, warehouse, _ = stage.open(stage.size, robots=4, queue=4)
    warehouse.start_load(pause_s=3, extras=False)
    dice, end = stage.dice, site.now() + stage.seconds
    while site.now() < end:
        stations = sorted({"induct-0", *dice.choices(site.in_service(), k=2)})
        nodes = [*stations, dice.choice(site.nodes("eject")), dice.choice(site.nodes("robot"))]
        with stage.episode("disks report errors", nodes):
            with _failing(site, nodes, dice.choice([SYNCS, SYNCS, WRITES]), dice.choice([1, 2, 3, 7])):
                time.sleep(dice.uniform(4, 10))
                site.kill(*(node for node in nodes[:-1] if dice.random() < 0.6))
            site.start(*nodes)
        stage.settle()


def _pass_on_late(site: Site, delay_s: float, over: threading.Event) -> None:
    """Delivers the frames that `lose_at_docks` drops."""
    due = deque[tuple[float, bytes]]()
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(_ALL)) as tap,
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as out,
    ):
        tap.settimeout(0.005)
        out.bind(("hub", 0))
        while not over.is_set():
            with suppress(OSError):
                frame, (_, protocol, kind, *_) = tap.recvfrom(65536)
                is_datagram = protocol == _IP and frame[23] == socket.IPPROTO_UDP
                if kind == socket.PACKET_OTHERHOST and is_datagram and max(frame[28], frame[32]) > 1:
                    is_whole = not int.from_bytes(frame[20:22]) & 0x3FFF
                    unchecked = frame[:40] + bytes(2) + frame[42:]  # a virtual cable leaves its sum open
                    due.append((site.now() + delay_s, unchecked if is_whole else frame))
            while due and due[0][0] < site.now():
                with suppress(OSError):
                    out.send(due.popleft()[1])


@story()
def slow_docks(stage: Stage) -> None:
    """Datagrams of robots and eject stations take up to 0.45 s each way, as nodes fail or are drained."""
    # No belt fills up, since C5 allows a station only 0.5 s to learn of a lift's end.
    site, warehouse, writer = stage.open(stage.size, robots=6, queue=64)
    warehouse.start_load(writers=3)
    nemesis, dice, end = Nemesis(stage), stage.dice, site.now() + stage.seconds
    while site.now() < end:
        over, delay_s = threading.Event(), dice.choice([0.08, 0.2, 0.45])
        with stage.episode("slow docks", delay_s=delay_s):
            threading.Thread(target=_pass_on_late, args=[site, delay_s, over], daemon=True).start()
            site.lose_at_docks(100)
            parcel = warehouse.parcel("induct-0", priority=9)
            if writer.submit(parcel) == 201:
                began = site.now()
                warehouse.wait_for(parcel, seconds=45)
                site.record.add("awaited", t0=began, task=parcel.name, why=f"the docks took {delay_s} s")
            writer.insist(drain("induct-0", "robot-0", dice.random() < 0.5))
            dice.choice([nemesis.crash, nemesis.crash_others, nemesis.crash_others, nemesis.pause])()
            time.sleep(10)
            site.heal()
            over.set()
        if stage.settle():
            nemesis.lost.clear()
