"""Three other projects' virtual vehicles carry parcels, over a real Mosquitto. See .ci/run.

No registry has two things that this uses, so they are taken from checkouts, if these variables name them:

    VDA5050_SPEC   a bare clone of VDA5050/VDA5050, for its schemas. Without it, those of version 2 are
                   vda5050-sdk's copies, and version 3 is checked only by the peer's own validators.
    VDA5050_SIM    gpue/vda5050-sim, with a `.venv` in which it runs. Without it, that peer is skipped.
"""

import json
import os
import subprocess
import sys
from functools import cache
from importlib.resources import files
from pathlib import Path

import certifi
import jsonschema_rs
import pytest
from paho.mqtt.client import CallbackAPIVersion, Client

from skerry.floors.floor import map_text
from tests.runtime.bench import bench, eventually, own_address, skerry
from tests.runtime.test_agv import AGV, start_broker

pytestmark = pytest.mark.full

SPEC, SIM = os.environ.get("VDA5050_SPEC"), os.environ.get("VDA5050_SIM")
# The tag 2.0.0 asks for `actionName`, against its own text, and the order schema of 3.0.0 is not valid JSON.
SCHEMAS = {"2.0.0": "release/2.0.0", "2.1.0": "2.1.0", "3.0.0": "3.0.1"}
# The way back from the far chute is too long for one base, so it needs an update wherever the kill falls.
ROWS = ["E............", ".............", ".@@@@@@@@@@@.", ".............", "S...........S"]
PEERS = Path(__file__).with_name("peers")


@cache
def validator(version, topic):
    if SPEC:
        release = SCHEMAS[version]
        shown = subprocess.check_output(["git", "-C", SPEC, "show", f"{release}:json_schemas/{topic}.schema"])
    else:
        shown = (files("vda5050.validation") / "schemas" / f"{topic}.json").read_text()
    return jsonschema_rs.Draft202012Validator(json.loads(shown), validate_formats=True)


def use_a_vehicle(site, port, robot="robot-0", **more):
    with site.editing(robot) as config:
        names = {"manufacturer": "virtual", "serial_number": "agv-1", "map_id": "hall"}
        config["vehicle"] = (
            {"kind": "vda5050", "broker": f"{site.host}:{port}", "speed_m_s": 2.0} | names | more
        )


def start_lib(site, port, version):
    use_a_vehicle(
        site, port, version=version, interface="uagv", load_sensor=True, action_parameters={"duration": 1}
    )
    site.spawn("agv", ["node", str(AGV), f"mqtt://{site.host}:{port}", version, "2", "-1"])


def start_sdk(site, port, version):
    use_a_vehicle(site, port, version=version)
    site.spawn("agv", [sys.executable, str(PEERS / "sdk_agv.py"), site.host, str(port)])


def start_sim(site, port, version):
    use_a_vehicle(site, port, version=version, map_id="default")
    site.spawn("agv", [f"{SIM}/.venv/bin/python", str(PEERS / "sim_agv.py"), site.host, str(port), SIM])


class Tap:
    """Hears all that crosses the broker."""

    def __init__(self, site, port):
        self.heard, self.client = [], Client(CallbackAPIVersion.VERSION2)
        self.client.on_message = lambda _client, _data, one: self.heard.append(
            (one.topic, json.loads(one.payload))
        )
        self.client.connect(site.host, port)
        self.client.subscribe("#")
        self.client.loop_start()

    def of(self, topic):
        return [body for its_topic, body in list(self.heard) if its_topic.endswith(f"/{topic}")]

    def lifts(self):
        """Each that the vehicle has finished, with where it then was."""
        places = {}
        for state in self.of("state"):
            for one in state["actionStates"]:
                if one["actionStatus"] == "FINISHED" and one["actionType"] in ("pick", "drop"):
                    places.setdefault(one["actionId"], (one["actionType"], place_in(state)))
        return list(places.values())


def place_in(state):
    position = state.get("agvPosition") or state["mobileRobotPosition"]
    return round(position["x"]), round(position["y"])


@pytest.mark.parametrize(
    ("start", "version"),
    [
        (start_lib, "2.0.0"),
        (start_lib, "3.0.0"),
        (start_sdk, "2.1.0"),
        pytest.param(start_sim, "3.0.0", marks=pytest.mark.skipif(not SIM, reason="VDA5050_SIM is not set")),
    ],
)
def test_a_peer_carries_parcels_through_a_kill_of_its_robot(tmp_path, request, start, version):
    (floor := tmp_path / "floor.map").write_text(map_text(ROWS))
    with bench(tmp_path, inducts=1, ejects=2, floor=floor) as site:
        with site.editing("site") as config:
            config["handling_s"], config["nodes"]["eject-1"]["heading_deg"] = 2.0, 90
        start_broker(site, port := own_address()[1])
        tap = Tap(site, port)
        request.addfinalizer(tap.client.loop_stop)
        start(site, port, version)
        site.start(*site.names)
        assert site.submit("P", "eject-1").status_code == 201
        at_the_reject_lane = [] if start is start_lib else [("drop", (0, -4))]  # spared by `load_sensor`
        eventually(lambda: ("pick", (0, 0)) in tap.lifts() and place_in(tap.of("state")[-1]) != (0, 0))
        site.kill("robot-0")
        assert site.submit("Q", "eject-0").status_code == 201
        site.start("robot-0")

        assert [site.await_state(one, "delivered", "undeliverable")["state"] for one in "PQ"] == [
            "delivered"
        ] * 2
        carried = [("pick", (0, 0)), ("drop", (12, -4)), ("pick", (0, 0)), ("drop", (0, -4))]
        eventually(lambda: len(tap.lifts()) >= len(at_the_reject_lane + carried))
        assert tap.lifts() == at_the_reject_lane + carried
        assert any(state["orderUpdateId"] for state in tap.of("state"))
        assert not any(y == -2 and 1 <= x <= 11 for x, y in map(place_in, tap.of("state"))), "in the shelving"
        thetas = {node["nodePosition"].get("theta") for order in tap.of("order") for node in order["nodes"]}
        assert [*thetas - {None}] == [pytest.approx(1.5708, abs=1e-4)] * (
            start is not start_sim
        )  # its factsheet
        for topic in ("order", "instantActions") if SPEC or version < "3" else ():
            for message in tap.of(topic):
                validator(version, topic).validate(message)
            print(f"{len(tap.of(topic))} of {topic} are valid")


def test_what_keeps_each_vehicle_from_working_is_named_in_its_log_and_in_the_status(tmp_path):
    with bench(tmp_path, inducts=1, robots=5) as site:
        port, locked = own_address()[1], own_address()[1]
        start_broker(site, port, f"listener {locked} {site.host}\nallow_anonymous false\n")
        start_sdk(site, port, "2.1.0")
        mistakes = {
            "robot-0": ({"map_id": "annex"}, "map_id", "its mapId is 'hall'"),
            "robot-1": ({"serial_number": "agv-01"}, "serial_number", "uagv/v2/virtual/agv-1/connection"),
            "robot-2": ({"broker": f"{site.host}:9"}, "`broker`", "Connection refused"),
            "robot-3": ({"ca_file": certifi.where()}, "ca_file", "TLS"),
            "robot-4": ({"broker": f"{site.host}:{locked}"}, "password_file", "Not authorized"),
        }
        for robot, (keys, _, _) in mistakes.items():
            use_a_vehicle(site, port, robot, **keys)
        with site.editing("site") as config:
            config["equipment"] = {"steers_round": True}
        site.start("induct-0", "eject-0", *mistakes)

        def is_named():
            lines = skerry("status", "--site", site.folder).stdout.splitlines()
            return all(
                any(robot in line and key in line for line in lines) and logged in site.log(robot)
                for robot, (_, key, logged) in mistakes.items()
            )

        eventually(is_named)


def test_the_last_will_has_a_numerical_id_once_the_factsheet_asks_for_one(tmp_path, request):
    with bench(tmp_path, inducts=1) as site:
        start_broker(site, port := own_address()[1])
        tap = Tap(site, port)
        request.addfinalizer(tap.client.loop_stop)
        factsheet = {"protocolLimits": {"maxStringLens": {"idNumericalOnly": True}}}
        tap.client.publish("uagv/v2/virtual/agv-1/factsheet", json.dumps(factsheet), retain=True)
        use_a_vehicle(site, port)
        site.start("robot-0")
        eventually(lambda: site.log("robot-0").count("broker_answered") == 2)
        site.kill("robot-0")

        def cancels():
            actions = (message["actions"][0] for message in tap.of("instantActions"))
            return [action["actionId"] for action in actions if action["actionType"] == "cancelOrder"]

        assert [one.isdigit() for one in eventually(cancels)] == [True]
