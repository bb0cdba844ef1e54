"""A hub's own drivers, as another package would have them, and some that break their contracts."""

import json
import socket
from contextlib import suppress
from pathlib import Path

from skerry.drivers import Driver, Label, Lift, Settings
from skerry.runtime.drivers.bench_chassis import BenchChassis


class Folder(Settings, frozen=True):
    folder: Path


class Dock:
    """Over Unix sockets."""

    def __init__(self, settings, place):
        self.folder, self.me = settings.folder, str(place.context.me)
        self.folder.mkdir(exist_ok=True)
        (self.folder / self.me).unlink(missing_ok=True)
        self.sock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.sock.bind(str(self.folder / self.me))
        self.fileno = self.sock.fileno

    def send(self, to, message):
        self.sock.sendto(message, str(self.folder / str(to)))

    def drain(self):
        with suppress(BlockingIOError):
            while True:
                yield self.sock.recv(2048)


class Radio(Dock):
    def send(self, frame):
        for peer in self.folder.iterdir():
            if peer.name != self.me:
                with suppress(OSError):
                    super().send(peer.name, frame)


class EchoingRadio(Dock):
    def send(self, frame):
        super().send(self.me, frame)


class Cart(BenchChassis):
    """It prints its lifts, from which `plc.py` knows where each parcel is."""

    def __init__(self, settings, place):
        floor = place.context.floor
        super().__init__(floor, floor.cell_of(floor.eject_ids[0]), 8.0, place.context.handling_s)
        self.lifted = set()

    def pursue(self, aim, now):
        pose = super().pursue(aim, now)
        if pose.done and isinstance(aim, Lift) and aim.id not in self.lifted:
            self.lifted.add(aim.id)
            x, y = self._floor.xy(pose.cell)
            ev = "picked" if aim.action == "pick" else "dropped"
            print(json.dumps({"ev": ev, "x": x, "y": y, "station": aim.station}), flush=True)
        return pose


def with_only(**methods):
    return Driver(Settings, lambda *_: type("Hardware", (), methods)())


DOCK, RADIO, ECHO = Driver(Folder, Dock), Driver(Folder, Radio), Driver(Folder, EchoingRadio)
CART = Driver(Settings, Cart)
PRESENTING = with_only(open=lambda self, task, robot, token: None)
EAGER = with_only(has_passed=lambda self, task: True)
UNTYPED = with_only(is_full=lambda self: "0")
BROKEN = with_only(scan=lambda self: [Label("P", 1, 1 // 0)])
UNSTARTABLE = Driver(Settings, lambda *_: {}["port"])
