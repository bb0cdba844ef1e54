"""The pilot, told what a vehicle says, on explicit time."""

import json

import pytest

from skerry.hub.floor import read_floor
from skerry.site.config import Vda5050
from skerry.site.hardware.chassis import Lift, Pose
from skerry.site.hardware.vda5050 import Pilot
from tests.site.bench import MAP

FLOOR = read_floor(MAP)
FAR = FLOOR.ejects[1]
PICK = Lift("7", "pick", 0, "induct-0")
IDLE = {
    "orderId": "",
    "nodeStates": [],
    "edgeStates": [],
    "actionStates": [],
    "driving": False,
    "operatingMode": "AUTOMATIC",
    "safetyState": {"eStop": "NONE", "fieldViolation": False},
    "errors": [],
    "agvPosition": {"x": 0.0, "y": 0.0, "positionInitialized": True},
}


class Talk:
    def __init__(self):
        config = Vda5050(broker="b:1", manufacturer="m", serial_number="s", map_id="hall")
        self.sent = []
        self.pilot = Pilot(FLOOR, config, lambda topic, body: self.sent.append(body))

    def turn(self, now, aim, **state):
        self.pilot.on_message("state", json.dumps(IDLE | state).encode(), now)
        self.pose = self.pilot.pursue(aim, now)
        return self.sent.pop() if self.sent else None


def test_an_order_names_the_corners_and_a_lost_one_is_repeated_under_its_id():
    talk = Talk()
    order = talk.turn(0, FAR)
    places = [(node["nodePosition"]["x"], node["nodePosition"]["y"]) for node in order["nodes"]]
    assert places == [(0, 0), (0, -4), (8, -4)]
    assert talk.turn(0.5, FAR) is None
    assert talk.turn(1.1, FAR) == order


def test_a_new_goal_cancels_first_and_a_restarted_pilot_knows_its_own_order():
    busy = {"orderId": Talk().turn(0, FAR)["orderId"], "nodeStates": [{}]}
    talk = Talk()
    assert talk.turn(1, FAR, **busy) is None
    assert talk.turn(2, 4, **busy)["actions"][0]["actionType"] == "cancelOrder"
    assert talk.turn(2.1, 4, orderId=busy["orderId"])["orderId"].startswith("to-4-")


def test_it_is_not_standing_while_an_order_may_be_on_its_way():
    talk = Talk()
    talk.turn(0, FAR)
    talk.turn(0.1, 0)
    assert not talk.pose.done


def test_a_failed_pick_is_tried_again_and_a_finished_one_is_not():
    talk = Talk()
    first = talk.turn(0, PICK)["orderId"]
    second = talk.turn(2, PICK, orderId=first, actionStates=[{"actionId": first, "actionStatus": "FAILED"}])
    assert second["orderId"] != first and second["nodes"][-1]["actions"][0]["actionType"] == "pick"
    finished = [{"actionId": second["orderId"], "actionStatus": "FINISHED"}]
    restarted = Talk()
    assert restarted.turn(4, PICK, orderId=second["orderId"], actionStates=finished) is None
    assert restarted.pose.done


@pytest.mark.parametrize(
    "state",
    [
        {"safetyState": {"eStop": "MANUAL", "fieldViolation": False}},
        {"operatingMode": "MANUAL"},
        {"paused": True},
        {"errors": [{"errorType": "battery", "errorLevel": "FATAL"}]},
        {"agvPosition": {"x": 1e300, "y": 0.0, "positionInitialized": True}},
        {"agvPosition": {"x": 3.0, "y": -2.0, "positionInitialized": True}},
    ],
)
def test_a_vehicle_that_cannot_drive_is_halted_and_gets_no_order(state):
    talk = Talk()
    talk.turn(0, None)
    assert talk.turn(1, FAR, **state) is None
    assert talk.pose == Pose(0, done=False, halted=True)


def test_so_is_one_that_falls_silent_or_loses_its_connection():
    talk = Talk()
    talk.turn(0, None)
    talk.pilot.on_message("state", b"\xff{", 1)
    assert not talk.pilot.pursue(None, 1).halted
    assert talk.pilot.pursue(None, 6).halted
    talk.turn(7, None)
    talk.pilot.on_message("connection", b'{"connectionState": "CONNECTIONBROKEN"}', 7)
    assert talk.pilot.pursue(None, 7).halted
