"""A pilot that is wired to a virtual AGV, alone or on a site with real robots and stations."""

import json
from collections import deque

from skerry.model.task_id import barcode_of
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.runtime.drivers.vda5050.pilot import Pilot
from skerry.transfer.hardware import Monitor
from tests.induct.fakes import HOME
from tests.runtime import transfer_site
from tests.runtime.transfer_site import Memory


class Wired:
    """The link is a broker's: it keeps the order of messages, retains the factsheet, and has a last will."""

    def __init__(self, kind, floor, at=0j, memory=None, on_lift=lambda *_: None, delay_s=0.0, **settings):
        self.floor, self.memory, self.delay_s = floor, memory or Memory(), delay_s
        settings = {"version": "3.0.0" if kind.version == 3 else "2.1.0", **dict(kind.settings), **settings}
        self.config = Vda5050(broker="b:1", manufacturer="m", serial_number="s", map_id="hall", **settings)
        self.now, self.is_up, self.pose, self.pilot = 0.0, True, None, None
        self._to_agv, self._to_pilot = deque(), deque()
        self.agv = kind(lambda *message: self._post(self._to_pilot, *message), at, on_lift)
        self.start()

    def start(self, **options):
        def publish(topic, body):
            self._post(self._to_agv, topic, json.loads(json.dumps(body)))

        self.pilot = Pilot(self.floor, self.config, publish, self.memory, **options)
        self.connect()

    def kill(self):
        self._post(self._to_agv, "instantActions", self.pilot.cancellation())
        self.is_up = False

    def connect(self):
        self.is_up = True
        self._to_pilot.clear()
        self.pilot.on_connected()
        if self.agv.factsheet:
            self.pilot.on_message("factsheet", json.dumps(self.agv.factsheet).encode(), self.now)

    def disconnect(self):
        self.is_up = False
        self.pilot.on_lost()

    def tick(self, now):
        self.now = now
        while self._to_agv and self._to_agv[0][0] <= now:
            self.agv.receive(*self._to_agv.popleft()[1:])
        self.agv.tick(now)
        while self.is_up and self._to_pilot and self._to_pilot[0][0] <= now:
            self.pilot.on_message(*self._to_pilot.popleft()[1:], now)

    def run(self, aim, for_s, until=lambda pose: False):
        """An aim that is a tuple is a route. True if it ended early."""
        for _ in range(round(10 * for_s)):
            self.tick(self.now + 0.1)
            self.pose = (self.pilot.follow if isinstance(aim, tuple) else self.pilot.pursue)(aim, self.now)
            if self.pose and until(self.pose):
                return True
        return False

    def reach(self, aim, within_s=60):
        return self.run(aim, within_s, lambda pose: pose.done)

    def _post(self, queue, topic, body):
        if self.is_up:
            queue.append((self.now + self.delay_s, topic, body))


class _Vehicle(transfer_site.Vehicle):
    def __init__(self, site, robot):
        super().__init__(site, robot)
        self.wired = Wired(site.kind, site.floor, 4 + 0j, self.memory, self._on_lift, site.delay_s)
        self.presented = None  # the parcel of the last pick that its robot wanted

    def pursue(self, aim, now):
        if getattr(aim, "action", None) == "pick":
            self.presented = barcode_of(aim.task)
        pose = self.wired.pilot.pursue(aim, self.site.now)
        self.cell = pose.cell if pose else self.cell
        return pose

    def _on_lift(self, kind, station):
        places, cells = self.site.places, {name: cell for cell, name in self.site.floor.places().items()}
        assert station == "reject" or abs(self.wired.agv.at - cells[station]) < 1, "a lift in the wrong place"
        if kind == "pick":
            assert places[self.presented] == "stand", "a second pickup"
            assert self.load is None, "a second load"
            places[self.presented] = self.robot
        else:
            assert self.load or station == "reject", "a second drop"
            places[self.load or "nothing"] = station

    def stop(self):
        self.wired.kill()

    def tick(self):
        self.wired.tick(self.site.now)
        super().tick()


class _WatchingBelt(BareStand, Monitor):
    def __init__(self, site):
        self._places, self._opened = site.places, set()

    def is_clear(self):
        return not self._opened

    def open(self, task, robot, token):
        self._opened.add(task)

    def close(self, task):
        self._opened.discard(task)

    def is_waiting(self, task):
        return self._places[barcode_of(task)] == "stand"


class AgvSite(transfer_site.Site):
    """`read` and `follow` assert that each answer is true of where the parcel really is."""

    def __init__(self, monkeypatch, kind, delay_s=0.0, belt_sees=False, is_patient=True, **more):
        self.kind, self.delay_s, self.belt_sees = kind, delay_s, belt_sees
        monkeypatch.setattr(transfer_site, "Vehicle", _Vehicle)
        times = {"overdue_s": 120.0, "grace_s": 60.0, "give_up_s": 270.0} if is_patient else {}
        super().__init__(monkeypatch, robots=1, **times, **more)
        self.wired = self.vehicles[0].wired
        self.agv = self.wired.agv

    def stand(self, station):
        return _WatchingBelt(self) if self.belt_sees and station == HOME else super().stand(station)

    def start(self, node):
        if node in self.vehicles and node not in self.nodes:
            self.vehicles[node].wired.start()
        super().start(node)

    # Faults.

    def kill_the_robot(self):
        self.crash(0, "kept", 2)

    def restart_the_vehicle(self):
        self.agv.restart()
        self.agv.say()

    def cut_the_link(self):
        if self.running(0):
            self.wired.disconnect()
            self.at(self.now + 4, self.wired.connect)

    def take_it_in_hand(self):
        self.agv.cancel()
        self.agv.mode = "MANUAL"
        self.agv.say()
        self.at(self.now + 3, lambda: (setattr(self.agv, "mode", "AUTOMATIC"), self.agv.say()))

    def restore_an_old_deck_file(self):
        memory = self.vehicles[0].memory
        self.kill_the_robot()
        memory.table = self.random.choice(memory.earlier)
