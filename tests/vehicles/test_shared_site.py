"""Vehicles with bodies and scanners share a floor, through a real Mosquitto and real nodes."""

import json
import threading
import time
from queue import SimpleQueue

import pytest
from paho.mqtt.client import CallbackAPIVersion, Client

from skerry.floors.floor import map_text
from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from tests.runtime.bench import bench, eventually, own_address, skerry
from tests.runtime.test_agv import start_broker
from tests.vehicles.solid_agv import SolidAgv
from tests.vehicles.test_peers import use_a_vehicle, validator
from tests.vehicles.test_shared_floor import EQUIPMENT
from tests.world.floors import fleet_setup_of

pytestmark = pytest.mark.full

ROWS = ["....E.......", *["." * 12] * 4, "...@S..@S...", *["." * 12] * 3]
STARTS = [(0, 2), (11, 2), (0, 6), (11, 6), (2, 8), (9, 8)]


class Hall(threading.Thread):
    """The vehicles, in real time."""

    def __init__(self, host, port):
        super().__init__(daemon=True)
        setup = fleet_setup_of(ROWS, "fleet.speed_m_s = [1.5, 1.5]\n" + EQUIPMENT, STARTS)
        self.bodies, self.floor = PilotedFleet(setup, RADIOS["none"]).bodies, setup.floor
        self.heard, self.runs, self.lifts, self.now = SimpleQueue(), True, [], 0.0
        self.client = Client(CallbackAPIVersion.VERSION2)
        self.client.on_message = lambda _client, _data, message: self.heard.put(message)
        self.client.connect(host, port)
        self.client.subscribe([("uagv/v2/virtual/+/order", 0), ("uagv/v2/virtual/+/instantActions", 0)])
        self.client.loop_start()
        self.agvs = {f"agv-{number}": self.build(number) for number in range(len(STARTS))}

    def build(self, number):
        def publish(topic, payload):
            self.client.publish(f"uagv/v2/virtual/agv-{number}/{topic}", payload)

        def on_lift(kind, station):
            self.lifts.append((kind, station))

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


def test_six_vehicles_deliver_with_no_contact_through_a_kill_of_a_robot_and_a_pause(tmp_path, request):
    (floor := tmp_path / "floor.map").write_text(map_text(ROWS))
    with bench(tmp_path, inducts=1, ejects=2, robots=len(STARTS), floor=floor) as site:
        start_broker(site, port := own_address()[1])
        for number in range(len(STARTS)):
            own = {"serial_number": f"agv-{number}", "speed_m_s": 1.5, "load_sensor": True}
            use_a_vehicle(site, port, f"robot-{number}", **own)
        with site.editing("site") as config:
            config["handling_s"] = 1.0
            config["equipment"] = {"accel_m_s2": 2, "turn_s": 0.5, "traffic": {}, "scanner": {}}
        applied = skerry("plan", "apply", "--site", site.folder, "--yes", "--accept", "site-stopped")
        assert applied.returncode == 0, applied.stderr
        (hall := Hall(site.host, port)).start()
        request.addfinalizer(hall.stop)
        site.start(*site.names)
        tasks = {f"P{number}": f"eject-{number % 2}" for number in range(6)}
        for task, eject in tasks.items():
            assert site.submit(task, eject).status_code == 201
        loaded = eventually(lambda: [a for a in hall.agvs.values() if a.aboard and a.body.speed > 0.5])
        site.kill(robot := f"robot-{loaded[0].number}")
        site.start(robot)
        eventually(lambda: [a for a in hall.agvs.values() if a.aboard and a.body.speed > 0.5])
        assert skerry("pause", "--site", site.folder, "--wait", 60).returncode == 0
        eventually(lambda: f"robots: {len(STARTS)} paused" in skerry("status", "--site", site.folder).stdout)
        eventually(lambda: not any(agv.body.speed for agv in hall.agvs.values()))
        driven_m, lifts = sum(agv.body.driven_m for agv in hall.agvs.values()), len(hall.lifts)
        time.sleep(5)
        assert (sum(agv.body.driven_m for agv in hall.agvs.values()), len(hall.lifts)) == (driven_m, lifts)
        assert skerry("resume", "--site", site.folder, "--wait", 60).returncode == 0

        ended = [site.await_state(task, "delivered", "undeliverable", "unconfirmed") for task in tasks]
        hall.stop()
        assert [task["state"] for task in ended] == ["delivered"] * len(tasks)
        assert sorted(station for kind, station in hall.lifts if kind == "drop") == sorted(tasks.values())
        assert find_contacts([hall.bodies.poses.take(hall.now)]) == []
        for order in (order for agv in hall.agvs.values() for order in agv.orders):
            validator("2.1.0", "order").validate(order)
