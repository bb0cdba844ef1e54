"""A floor of VDA 5050 vehicles with bodies and scanners, in real time and behind a real broker."""

import json
import threading
import time
from collections import defaultdict, deque
from queue import SimpleQueue

from paho.mqtt.client import CallbackAPIVersion, Client

from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from tests.vehicles.solid_agv import SolidAgv
from tests.vehicles.test_shared_floor import EQUIPMENT
from tests.world.floors import fleet_setup_of


class Hall(threading.Thread):
    """Its belts are stands: a pick gets the first parcel that has been put on one."""

    def __init__(self, host, port, rows, starts):
        super().__init__(daemon=True)
        setup = fleet_setup_of(rows, "fleet.speed_m_s = [1.5, 1.5]\n" + EQUIPMENT, starts)
        self.bodies, self.floor = PilotedFleet(setup, RADIOS["none"]).bodies, setup.floor
        self.heard, self.runs, self.lifts, self.now = SimpleQueue(), True, [], 0.0
        self.stands, self.places, self._decks = defaultdict(deque), {}, {}
        self.client = Client(CallbackAPIVersion.VERSION2)
        self.client.on_message = lambda _client, _data, message: self.heard.put(message)
        self.client.connect(host, port)
        self.client.subscribe([("uagv/v2/virtual/+/order", 0), ("uagv/v2/virtual/+/instantActions", 0)])
        self.client.loop_start()
        self.agvs = {f"agv-{number}": self.build(number) for number in range(len(starts))}

    def build(self, number):
        def publish(topic, payload):
            self.client.publish(f"uagv/v2/virtual/agv-{number}/{topic}", payload)

        def on_lift(kind, station):
            self.lifts.append((kind, station))
            if kind == "pick" and self.stands[station]:
                self._decks[number] = self.stands[station].popleft()
            elif kind == "drop" and number in self._decks:
                self.places[self._decks.pop(number)] = station

        return SolidAgv(self.bodies, self.floor, number, publish, 0j, on_lift)

    def run(self):
        began = time.monotonic()
        while self.runs:
            time.sleep(0.02)
            self.now = time.monotonic() - began
            for agv in self.agvs.values():
                agv.tick(self.now)
            while not self.heard.empty():
                *_, name, topic = (message := self.heard.get()).topic.split("/")
                self.agvs[name].receive(topic, json.loads(message.payload))

    def stop(self):
        self.runs = False
        self.join()
        self.client.loop_stop()

    def contacts(self):
        return find_contacts([self.bodies.poses.take(self.now)])
