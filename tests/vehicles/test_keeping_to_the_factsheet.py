"""Every message keeps to the vehicle's factsheet and version, or else the vehicle's fault names the cause."""

import json
from cmath import rect
from random import Random

import numpy as np
import pytest

from skerry.floors.graph import Node, Trajectory
from skerry.floors.graph.curves import Line, points_of
from skerry.transfer.hardware import Lift
from tests.lif.layouts import cells, own, triangle
from tests.vehicles.habits import having
from tests.vehicles.piloted import with_pilots
from tests.vehicles.rigs import Wired
from tests.vehicles.solid_agv import SolidAgv
from tests.vehicles.test_layouts import OnTracks
from tests.vehicles.test_routes import AISLE
from tests.vehicles.test_shared_floor import alone
from tests.vehicles.virtual_agv import Agv


def offering(*more):
    lifts = [{"actionType": kind, "actionParameters": [{"key": "stationName"}]} for kind in ("pick", "drop")]
    usual = [*lifts, {"actionType": "stateRequest"}]
    return {"protocolFeatures": {"agvActions": [*more, *usual]}}


def reasons(caplog):
    return " ".join(getattr(record, "why", "") for record in caplog.records)


class Refuses(Agv):
    def objection_to(self, order):
        return "orderError"


# Cancels, and the spelling of keys.


class TakesOneKindOfCancel(Agv):
    blocking = "HARD"

    def on_instant(self, action):
        if action["actionType"] != "cancelOrder" or action["blockingType"] == self.blocking:
            super().on_instant(action)


@pytest.mark.parametrize("by_the_last_will", [False, True])
@pytest.mark.parametrize(
    ("version", "listed", "blocking"),
    [
        (2, ["HARD"], "HARD"),
        (2, "SOFT", "SOFT"),
        (2, ["HARD", "NONE"], "NONE"),
        (2, [], "HARD"),
        (3, ["HARD"], "NONE"),
    ],
)
def test_a_cancel_has_a_blocking_type_that_stops_the_vehicle(version, listed, blocking, by_the_last_will):
    sheet = offering({"actionType": "cancelOrder", "blockingTypes": listed})
    wired = Wired(having(TakesOneKindOfCancel, factsheet=sheet, version=version, blocking=blocking), AISLE)
    wired.run(40, 2)
    at = wired.agv.at
    if by_the_last_will:
        wired.kill()
    wired.run(None, 5)
    assert at.real > 1 and abs(wired.agv.at - at) < 0.5


def test_the_last_will_is_out_of_date_once_a_factsheet_changes_the_cancels_type():
    wired = Wired(Agv, AISLE)
    before, sheet = wired.pilot.form_of_a_cancel, {"actionType": "cancelOrder", "blockingTypes": ["NONE"]}
    wired.pilot.on_message("factsheet", json.dumps(offering(sheet)).encode(), 0)
    assert wired.pilot.form_of_a_cancel != before


@pytest.mark.parametrize("version", ["2.0.0", "2.1.0"])
def test_version_2_0_gets_the_spelling_of_its_schemas_too(version, monkeypatch):
    with_pilots(monkeypatch)
    wired = Wired(Agv, AISLE, version=version)
    wired.run(3, 5)
    position = wired.agv.orders[0]["nodes"][-1]["nodePosition"]
    (cancel,) = wired.pilot.cancellation()["actions"]
    assert (position["allowedDeviationXY"], cancel["actionType"]) == (0, "cancelOrder")
    others = position.get("allowedDeviationXy"), cancel.get("actionName")
    assert others == ((0, "cancelOrder") if version == "2.0.0" else (None, None))


# What rules a vehicle out.


def corners(ahead_m):
    return [{"x": x, "y": y} for x in (ahead_m, -0.1) for y in (0.3, -0.3)]


def outline(name, ahead_m, description=""):
    envelope = {"set": name, "description": description, "polygonPoints": corners(ahead_m)}
    return {"agvGeometry": {"envelopes2d": [envelope]}}


def loads(*sets):
    return {"loadSpecification": {"loadSets": list(sets)}}


BOX = {"setName": "box", "loadType": "EPAL", "loadDimensions": {"length": 0.6, "width": 0.4}}
LONG = {"setName": "long", "loadType": "pipe", "loadDimensions": {"length": 1.2, "width": 0.4}}
NEGATIVE_LIMITS = {"maxStringLens": {"msgLen": -1, "idLen": -1}, "timing": {"minOrderInterval": -1}}


def alone_with(sheet):
    fleet, robot, route = alone(type("Listed", (SolidAgv,), {"factsheet": sheet}))
    robot.route = route
    fleet.advance(6)
    return robot


@pytest.mark.parametrize(
    ("sheet", "words"),
    [
        (outline("body", 0.6), "'body' measures 1.2 m"),
        (outline("DEFAULT", 0.6, "Mechanical outline, with the scanner's housing"), "measures 1.2 m"),
        (outline("DEFAULT", 0.6, "Outline without the protective field"), "measures 1.2 m"),
        (outline("body_with_safety_edge", 0.6), "measures 1.2 m"),
        ({"mobileRobotGeometry": {"envelopes2d": [{"envelope2dId": 7, "vertices": corners(0.5)}]}}, "'7'"),
        (loads(LONG), "'long' measures 1.2 m"),
        (loads(BOX | {"boundingBoxReference": {"x": 0.2, "y": 0}}), "'box' measures 1 m"),
        (loads(BOX | {"agvDecelerationLimit": 0.5}), "brake_m_s2"),
        (loads(BOX | {"maximumDeceleration": -0.5}), "brake_m_s2"),
        ({"protocolLimits": NEGATIVE_LIMITS, "physicalParameters": {"length": 1.2}}, "it measures 1.2 m"),
        ({"physicalParameters": {"length": "long"}}, "can't be read"),
    ],
)
def test_a_vehicle_that_may_not_fit_the_data_sheet_gets_no_order(sheet, words, caplog):
    robot = alone_with(sheet)
    assert (robot.wired.pilot.fault(), robot.agv.orders) == ("factsheet", [])
    assert words in reasons(caplog)


@pytest.mark.parametrize(
    "sheet",
    [
        outline("body", 0.35),
        outline("safety field 2", 2),
        outline("2", 2, "Warning zone at full speed"),
        loads(BOX, LONG),
        {"protocolLimits": NEGATIVE_LIMITS},
    ],
)
def test_its_fields_and_loads_of_other_types_rule_no_vehicle_out(sheet):
    robot = alone_with(sheet)
    assert robot.wired.pilot.fault() is None and robot.agv.orders


def test_a_factsheet_that_cannot_be_read_stops_the_vehicle_until_one_comes_that_can():
    wired = Wired(Agv, AISLE)
    wired.pilot.on_message("factsheet", b"", 0)  # somebody has cleared the broker's copy
    wired.run(40, 2)
    at = wired.agv.at
    wired.pilot.on_message("factsheet", b'{"protocolLimits": ', wired.now)
    wired.run(40, 10)
    assert wired.pilot.fault() == "factsheet" and at.real > 1 and abs(wired.agv.at - at) < 0.5
    wired.pilot.on_message("factsheet", b"{}", wired.now)
    assert wired.reach(40)


# Ids, curves and actions.


@pytest.mark.parametrize(("limits", "width"), [({"idNumericalOnly": True}, 1), ({"idLen": 36}, 36)])
@pytest.mark.parametrize("has_a_pilot", [False, True])
def test_a_node_between_the_layouts_own_has_an_id_that_fits(limits, width, has_a_pilot, monkeypatch):
    if has_a_pilot:
        with_pilots(monkeypatch)
    sketch = triangle()
    for number, edge in enumerate(sketch.edges.values(), 1):
        edge["edgeId"] = str(number).zfill(width)
    floor = sketch.floor()
    wired = Wired(having(factsheet={"protocolLimits": {"maxStringLens": limits}}), floor)
    wired.run(floor.tracks.edges[0].inner[1], 10)
    made_up = {node["nodeId"] for order in wired.agv.orders for node in order["nodes"]} - set(sketch.nodes)
    assert made_up and all(len(one) <= 36 and (one.isdigit() or width > 1) for one in made_up)


def with_a_curve(**more):
    sketch = triangle()
    start, end = sketch.at["A"], sketch.at["B"]
    points = [{"x": at.real, "y": at.imag} for at in (start, (start + end) / 2 + (end - start) * -0.3j, end)]
    curve = {"degree": 2, "knotVector": [0, 0, 0, 1, 1, 1], "controlPoints": points}
    own(sketch.edges["A-B"]).update(trajectory=curve, **more)
    return sketch


@pytest.mark.parametrize("may_rotate", [False, True])
def test_traffic_control_orders_no_turn_on_a_curve_that_forbids_it(may_rotate, monkeypatch, caplog):
    with_pilots(monkeypatch)
    floor = with_a_curve(rotationAllowed=may_rotate).floor()
    wired = Wired(Agv, floor)
    wired.run(cells(floor, "B")[0], 6)
    assert bool(wired.agv.orders) == may_rotate != ("forbids rotation on the curve A-B" in reasons(caplog))


def test_a_vehicle_that_is_stopped_on_a_curve_gets_no_more_control_points_than_the_layout_has():
    floor = with_a_curve().floor()
    wired, (chute,) = Wired(OnTracks, floor), cells(floor, "B")
    wired.run(chute, 0.8)
    assert wired.reach(None) and wired.reach(chute)
    curves = [edge["trajectory"] for order in wired.agv.orders for edge in order["edges"]]
    assert len(curves) > 1 and {(len(one["controlPoints"]), len(one["knotVector"])) for one in curves} == {
        (3, 6)
    }


@pytest.mark.parametrize("seed", range(20))
def test_a_part_of_a_curve_is_that_curve(seed):
    random = Random(seed)
    degree = random.randint(1, 4)
    count = degree + random.randint(1, 4)
    inner = sorted(random.choice((0.25, random.random())) for _ in range(count - degree - 1))
    inner = inner if inner.count(0.25) <= degree else sorted({*inner, 0.5, 0.6, 0.7})[: len(inner)]
    places = [2 * at + rect(1, random.uniform(0, 6)) for at in range(count)]
    points = tuple((at.real, at.imag, random.uniform(0.5, 2)) for at in places)
    curve = Trajectory(degree, (*[0.0] * (degree + 1), *inner, *[1.0] * (degree + 1)), points)
    whole = Line(*(Node("", at.real, at.imag) for at in (places[0], places[-1])), curve)
    first, last = sorted((random.random(), random.random()))
    parts = (whole.part(first, last), last), (whole.rest_from(whole.at([first])[0]), 1)
    for part, until in parts:
        expected = np.array(whole.at(np.linspace(first, until, 2000)))
        assert len(part.points) <= count and len(part.knots) == len(part.points) + degree + 1
        assert np.abs(points_of(part)[:, None] - expected).min(axis=1).max() < 0.03
        assert np.abs(points_of(part)[[0, -1]] - expected[[0, -1]]).max() < 0.001


def with_a_door(kind, sheet):
    sketch, parameters = triangle(), [{"key": "number", "value": "7"}]
    door = {"actionType": "openDoor", "requirementType": "REQUIRED", "blockingType": "HARD"}
    own(sketch.nodes["B"])["actions"] += [door | {"actionParameters": parameters}] * 2
    floor = sketch.floor()
    wired = Wired(having(kind, factsheet=sheet), floor)
    wired.run(cells(floor, "B")[0], 30)
    return wired


def door(**more):
    return offering({"actionType": "openDoor", **more})


@pytest.mark.parametrize(("data_type", "value"), [("INTEGER", 7), ("NUMBER", 7), ("STRING", "7")])
def test_a_parameter_has_the_type_that_the_factsheet_lists(data_type, value):
    wired = with_a_door(Refuses, door(actionParameters=[{"key": "number", "valueDataType": data_type}]))
    action = wired.agv.orders[0]["nodes"][-1]["actions"][0]
    assert action["actionParameters"] == [{"key": "number", "value": value}]


@pytest.mark.parametrize(
    ("sheet", "words"),
    [
        ({"protocolLimits": {"maxArrayLens": {"node.actions": 1}}}, "only 1 node.actions"),
        ({"protocolLimits": {"maxStringLens": {"enumLen": 7}}}, "too short for openDoor"),
        ({"protocolLimits": {"maxStringLens": {"msgLen": 300}}}, "msgLen"),
        (offering(), "no openDoor"),
        (door(actionScopes=["EDGE"]), "scope NODE"),
        (door(blockingTypes=["NONE"]), "blocking type HARD"),
        (door(actionParameters=[{"key": "number", "valueDataType": "ARRAY"}]), "type ARRAY"),
    ],
)
def test_what_the_layout_asks_beyond_the_factsheet_is_named_as_the_cause_of_refusals(sheet, words, caplog):
    assert with_a_door(Refuses, sheet).pilot.fault() == "factsheet"
    assert words in reasons(caplog)


# Errors and refusals.


def test_refusals_are_shown_under_traffic_control(monkeypatch):
    with_pilots(monkeypatch)
    wired = Wired(Refuses, AISLE)
    wired.run(10, 20)
    assert not wired.run(10, 60, lambda _: wired.pilot.fault() != "refuses")
    wired.agv.__class__ = Agv
    assert wired.reach(10) and wired.pilot.fault() is None


class BreaksDown(Agv):
    faults = ()

    def state(self):
        return super().state() | {"errors": [*self.errors, *self.faults]}

    def objection_to(self, order):
        return "orderError" if self.faults else super().objection_to(order)


@pytest.mark.parametrize(("version", "most_orders"), [(2, 4), (3, 0)])
@pytest.mark.parametrize("aim", [3, Lift("7", "pick", 0, "induct-0")])
@pytest.mark.parametrize("error_type", ["DRIVE_FAULT", "NAVIGATION_FAULT"])
def test_a_fatal_error_that_names_an_order_needs_a_person(version, most_orders, aim, error_type):
    wired = Wired(having(BreaksDown, version=version), AISLE)
    assert wired.reach(0)
    references = [{"referenceKey": "orderId", "referenceValue": "1"}]
    wired.agv.faults = [{"errorType": error_type, "errorLevel": "FATAL", "errorReferences": references}]
    wired.agv.say()
    wired.run(aim, 80)
    assert wired.pilot.fault() == "fatal_error" and wired.pose.halted
    assert len(wired.agv.orders) <= most_orders
    wired.agv.faults = ()
    wired.agv.say()
    assert wired.reach(Lift("8", "pick", 0, "induct-0"), 10) and wired.pilot.fault() is None
