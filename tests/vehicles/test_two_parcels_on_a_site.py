"""A VDA 5050 vehicle carries two parcels to two chutes, with real nodes, Mosquitto and Modbus controllers."""

import json
import threading
import time
from queue import SimpleQueue

import pytest
from paho.mqtt.client import CallbackAPIVersion, Client

from skerry.floors.floor import map_text
from tests.drivers.hall import Controller
from tests.runtime.bench import bench, eventually, own_address
from tests.runtime.test_agv import start_broker
from tests.vehicles.test_peers import use_a_vehicle, validator
from tests.vehicles.two_decks import NAMES, TwoDecks

pytestmark = pytest.mark.full

ROWS = ["E....S....S", "..........."]
STATIONS = {"induct-0": (0, 0), "eject-0": (5, 0), "eject-1": (10, 0)}
TASKS = {"A": "eject-1", "B": "eject-0"}


class Vehicle(threading.Thread):
    """It has its robot killed once at each step of a trip, and stands still in that step until that is done.

    The robot's last will then cancels the lift, unless the vehicle `finishes` it first."""

    def __init__(self, site, port, finishes):
        super().__init__(daemon=True)
        self.site, self.finishes, self.runs = site, finishes, True
        self.heard, self.steps, self.due, self.killed = SimpleQueue(), [], SimpleQueue(), threading.Event()
        self.client = client = Client(CallbackAPIVersion.VERSION2)
        client.on_message = lambda _client, _data, message: self.heard.put(message)
        client.connect(site.host, port)
        client.subscribe([("uagv/v2/virtual/agv-1/order", 0), ("uagv/v2/virtual/agv-1/instantActions", 0)])
        client.loop_start()
        self.agv = TwoDecks(
            lambda topic, state: client.publish(f"uagv/v2/virtual/agv-1/{topic}", state), 2 + 0j
        )
        self.agv.take_load = lambda name: self.log("picked", name)
        self.agv.leave_load = lambda _load, station, name: self.log("dropped", name, station=station)

    def log(self, deed, position, **more):
        line = {"ev": deed, "x": self.agv.at.real, "y": self.agv.at.imag, "position": position, **more}
        with (self.site.folder / "agv.log").open("a") as log:
            print(json.dumps(line), file=log)

    def step(self):
        agv = self.agv
        if agv.lift:
            return agv.lift[0]["actionType"], len(agv.on)
        is_between_stations = all(abs(agv.at.real - x) > 2 for x, _ in STATIONS.values())
        return ("drive", len(agv.on)) if agv.on and is_between_stations else None

    def run(self):
        began = time.monotonic()
        while self.runs:
            time.sleep(0.02)
            self.agv.tick(time.monotonic() - began)
            if (step := self.step()) and step not in self.steps:
                self.steps.append(step)
                self.due.put(step)
                self.killed.wait()
                self.killed.clear()
                if self.finishes and self.agv.lift:
                    self.agv.end_lift(self.agv.lift[0])
            while not self.heard.empty():
                message = self.heard.get()
                self.agv.receive(message.topic.rpartition("/")[2], json.loads(message.payload))

    def stop(self):
        self.runs = False
        self.killed.set()
        self.client.loop_stop()


@pytest.mark.parametrize("finishes", [False, True], ids=["lifts are cancelled", "lifts end unheard"])
def test_two_parcels_reach_their_chutes_although_the_robot_dies_at_each_step(tmp_path, request, finishes):
    (floor := tmp_path / "floor.map").write_text(map_text(ROWS))
    with bench(tmp_path, inducts=1, ejects=2, floor=floor) as site:
        with site.editing("site") as config:
            config["nodes"]["robot-0"]["load_positions"] = 2
            # A station sends a robot off half full if a loading outlasts these, as a slow restart could.
            config["handling_s"], config["induct"]["dwell_s"] = 20.0, 30.0
        start_broker(site, port := own_address()[1])
        use_a_vehicle(site, port, load_positions=list(NAMES), load_sensor=True)
        (plc := Controller(site, STATIONS, ["agv"])).start()
        site.start("induct-0", "eject-0", "eject-1")
        for task, eject in TASKS.items():
            assert site.submit(task, eject).status_code == 201
        (vehicle := Vehicle(site, port, finishes)).start()
        request.addfinalizer(vehicle.stop)
        site.start("robot-0")

        steps = [("pick", 0), ("pick", 1), ("drive", 2), ("drop", 2), ("drive", 1), ("drop", 1)]
        for step in steps:
            assert (
                eventually(lambda: site.check_alive() or (not vehicle.due.empty() and vehicle.due.get()))
                == step
            )
            site.kill("robot-0")
            vehicle.killed.set()
            site.start("robot-0")

        ended = [site.await_state(task, "delivered", "undeliverable", "unconfirmed") for task in TASKS]
        assert [task["state"] for task in ended] == ["delivered"] * 2
        assert plc.places() == TASKS
        for order in vehicle.agv.orders:
            validator("2.1.0", "order").validate(order)
