"""VDA 5050 vehicles with habits that the standard allows, or that are common all the same."""

import json
import re
from unittest.mock import Mock

import pytest

from skerry.model.standing_orders import StandingOrders
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050 import mqtt
from tests.runtime.test_vda5050 import FAR, FLOOR, IDLE, PICK, Talk, action_in
from tests.runtime.transfer_site import Memory

AT_ORIGIN = IDLE["agvPosition"]


@pytest.mark.parametrize(
    "state",
    [
        {"paused": None},
        {"errors": [{"errorType": "dust", "errorLevel": "WARNING", "errorDescription": None}]},
        {"agvPosition": AT_ORIGIN | {"mapId": None}},
    ],
)
def test_a_null_in_an_optional_field_stops_nothing(state):
    assert Talk().turn(0, FAR, **state)["orderId"].startswith("to-")


@pytest.mark.parametrize(
    ("state", "cancelled_at"), [({}, 11), ({"driving": True}, 31), ({"operatingMode": "MANUAL"}, None)]
)
def test_a_route_that_the_vehicle_has_given_up_is_ordered_anew(state, cancelled_at):
    talk = Talk()
    stuck = {"orderId": talk.turn(0, FAR)["orderId"], "nodeStates": [{}]} | state
    cancels = (now for now in range(1, 119) if action_in(talk.turn(now, FAR, **stuck)) == "cancelOrder")
    assert next(cancels, None) == cancelled_at
    if cancelled_at:
        again = talk.turn(cancelled_at + 1, FAR, orderId=stuck["orderId"])["orderId"]
        assert again != stuck["orderId"] and again.startswith(f"to-{FAR}-")
        assert talk.turn(cancelled_at + 3, FAR, orderId=again, nodeStates=[{}]) is None


def test_a_pick_that_ends_inside_the_belt_is_done_and_the_way_leads_back_through_the_stations_cell():
    talk = Talk()
    order_id = talk.turn(0, PICK)["orderId"]
    finished = [{"actionId": order_id, "actionStatus": "FINISHED"}]
    state = {"orderId": order_id, "actionStates": finished, "agvPosition": AT_ORIGIN | {"y": 0.6}}
    for pilot in (talk, Talk()):
        pilot.turn(4, PICK, **state)
        assert (pilot.pose.cell, pilot.pose.done) == (PICK.cell, True)
        nodes = pilot.turn(5, FAR, **state)["nodes"]
        assert [node["nodePosition"]["y"] for node in nodes[:2]] == [0.6, 0]


@pytest.mark.parametrize(
    ("position", "cause"),
    [
        ("silent", "no state comes"),
        (None, "no initialized agvPosition"),
        (AT_ORIGIN | {"mapId": "Hall"}, "its mapId is 'Hall', but map_id is 'hall'"),
        (AT_ORIGIN | {"y": 1.0}, "check origin_m"),
    ],
)
def test_what_keeps_a_vehicle_from_being_placed_is_logged_once(position, cause, caplog):
    pilot = Talk().pilot
    for now in range(60):
        if position != "silent":
            pilot.on_message("state", json.dumps(IDLE | {"agvPosition": position}).encode(), now)
        assert pilot.pursue(None, now) is None
        assert len(caplog.records) == (now >= 4)
    assert re.search(cause, caplog.records[0].why)


def test_an_idle_vehicle_that_reports_by_itself_has_few_actions_to_list():
    talk = Talk()
    for now in range(600):
        if now % 30 == 0:
            talk.pilot.on_message("state", json.dumps(IDLE).encode(), now)
        talk.pilot.pursue(None, now)
    has_new_order = any("orderId" in body for body in talk.sent)
    assert has_new_order or len(talk.sent) <= 30, f"{len(talk.sent)} actions in ten minutes"


def test_an_order_keeps_to_the_length_of_ids_in_the_factsheet():
    talk = Talk()
    factsheet = {"protocolLimits": {"maxStringLens": {"idLen": 36}}}
    talk.pilot.on_message("factsheet", json.dumps(factsheet).encode(), 0)
    longest = max(len(node["nodeId"]) for node in talk.turn(0, FAR)["nodes"])
    assert longest <= 36, f"an id of {longest} characters"


@pytest.fixture
def client(monkeypatch):
    """Paho's, of a chassis that has just been made."""
    monkeypatch.setattr(mqtt, "Client", Mock(return_value=(client := Mock())))
    config = Vda5050(broker="b:1", manufacturer="m", serial_number="s", map_id="hall")
    context = Mock(floor=FLOOR, headings_deg={}, orders=StandingOrders())
    client.chassis = mqtt.MqttChassis(context, config, Mock(), Memory())
    return client


def test_each_connections_last_will_has_an_id_of_its_own(client):
    client.on_pre_connect(client, None)
    client.on_pre_connect(client, None)
    wills = [json.loads(call.args[1])["actions"][0] for call in client.will_set.call_args_list]
    assert [will["actionType"] for will in wills] == ["cancelOrder"] * 2
    assert wills[0]["actionId"] != wills[1]["actionId"]


def test_a_broker_that_cannot_be_reached_is_logged_once_with_the_cause(client, caplog):
    for now in range(30):
        try:
            raise ConnectionRefusedError("refused")
        except OSError:
            client.on_connect_fail(client, None)  # as Paho calls it
        client.chassis.pursue(None, now)
    said = [(record.message, record.why) for record in caplog.records]
    assert said == [("broker_unreachable", "the broker at b:1: refused")]


@pytest.mark.parametrize("retain", [True, False])
def test_a_state_that_the_broker_has_kept_is_not_believed(client, retain):
    message = Mock(topic="uagv/v2/m/s/state", payload=json.dumps(IDLE).encode(), retain=retain)
    client.on_message(client, None, message)
    assert (client.chassis.pursue(None, 0) is None) == retain
