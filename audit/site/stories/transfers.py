"""Faults at the moments of loading and unloading."""

import signal
import socket
import threading
import time
from contextlib import suppress

from audit.site.stories.stage import Stage, need, story


def _mid_transfer(stage: Stage, station: str, how: str) -> None:
    """The only robot stops just as it agrees to a transfer, and is soon back with its disk."""
    site, warehouse, writer = stage.open(stage.size, robots=1)
    hit, to = False, socket.inet_aton(site.address(station))
    for _ in range(8):
        parcel, robot = warehouse.parcel("induct-0", "eject-2"), site.processes["robot-0"]
        with (
            stage.episode("a robot stops in a transfer"),
            socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap,
            suppress(TimeoutError),
        ):
            tap.bind(("robot-0", 3))
            tap.settimeout(20)
            threading.Thread(target=writer.submit, args=[parcel]).start()
            end = site.now() + 20
            while site.now() < end and not hit:
                packet = tap.recv(2048)
                if (
                    packet[16:20] == to
                    and b"interlock" in packet
                    and b"Held" in packet
                    and packet[-1] != 0xC0
                ):
                    robot.send_signal(signal.SIGSTOP)  # the calls below would be too late
                    hit = True
            getattr(site, how)("robot-0")
            time.sleep(4)
            hit &= bool(site.carrying.get("robot-0")) == station.startswith("eject")  # its lift has not begun
            (site.resume if how == "pause" else site.start)("robot-0")
        if hit:
            break
        warehouse.wait_for(parcel, seconds=20)
    need(hit, "the robot never stopped at the right moment")
    stage.settle()
    stage.save(writer, "induct-0")


@story()
def killed_while_unloading(stage: Stage) -> None:
    _mid_transfer(stage, "eject-2", "kill")


@story()
def paused_while_unloading(stage: Stage) -> None:
    _mid_transfer(stage, "eject-2", "pause")


@story()
def killed_while_loading(stage: Stage) -> None:
    _mid_transfer(stage, "induct-0", "kill")
