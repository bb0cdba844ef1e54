"""Doors, elevators, charging pads and protective stops are ordinary parts of a floor."""

from math import inf
from random import Random
from unittest.mock import Mock

import pytest

from skerry.model.equipment import Equipment, TrafficSettings
from skerry.model.telemetry import unpack_report
from skerry.model.vehicle_faults import VehicleFault
from skerry.robot.reporter import Reporter
from skerry.transfer import ChassisVehicle
from skerry.transfer.hardware import Lift
from skerry_testbed.fuzz.lif_sketch import Sketch
from tests.contexts import context_of
from tests.lif.layouts import cells, own, triangle
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.rigs import Wired
from tests.vehicles.test_gaps_and_dates import outcome_after, push_in_its_drop
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.test_lifts_that_go_wrong import WITH_SENSOR, IsStoppable
from tests.vehicles.test_routes import AISLE, RING, SolidRobot
from tests.vehicles.test_where_parcels_go import drop_is, drops_of, taking, with_parameters
from tests.vehicles.virtual_agv import Agv

PICK = Lift("1", "pick", 0, "induct-0")


def test_a_vehicle_that_calls_its_protective_stop_an_emergency_stop_is_led_round():
    """Bug 2023."""
    wired = Wired(having(habits.CallsItsFieldAnEmergencyStop), RING)
    wired.agv.is_in_the_way = lambda at: abs(at - 8) < min(0.6, abs(wired.agv.at - 8))
    assert wired.reach(15, within_s=60)


@pytest.mark.parametrize("stop", [{"eStop": "AUTOACK"}, {"eStop": "NONE", "fieldViolation": True}, None])
def test_a_push_in_a_protective_stop_counts(monkeypatch, stop):
    """A state with no `safetyState` may hide such a stop."""

    def state(agv):
        return Agv.state(agv) | ({"safetyState": stop} if agv.is_stopped else {})

    site = site_with(monkeypatch, having(IsStoppable, state=state, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    push_in_its_drop(site)
    assert outcome_after(site, 30) != "delivered"


def test_a_push_counts_though_the_robot_was_down(monkeypatch):
    """Bug 2004."""
    site = site_with(
        monkeypatch, having(IsStoppable, habits.FinishesCancelledLifts, settings=WITH_SENSOR), "P"
    )
    site.run(200, lambda: drop_is("running", site))
    site.crash(0, "kept", 4)
    push_in_its_drop(site)
    assert outcome_after(site, 30) != "delivered"


def corridor(blocking="HARD"):
    """A belt, a door and a chute, 6 m apart on a ring."""
    sketch = Sketch()
    sketch.track(*map(sketch.node, (0j, 6 + 0j, 12 + 0j, 12 + 9j, 9j), "ABCDE"), "A", both_ways=True)
    door = {"actionType": "openDoor", "requirementType": "REQUIRED", "blockingType": blocking}
    own(sketch.nodes["B"])["actions"] = [door]
    sketch.station("A", "pick", "BELT")
    sketch.station("C", "drop", "CHUTE")
    return sketch.floor()


def lattice():
    """Tracks run side by side, so a robot could leave a jam. A row of doors parts the belt from the chute."""
    sketch = Sketch()
    rows = [[sketch.node(complex(x, y)) for x in range(9)] for y in range(6)]
    for nodes in (*rows, *zip(*rows, strict=True)):
        sketch.track(*nodes, both_ways=True)
    for row in rows:
        own(sketch.nodes[row[4]])["actions"] = [{"actionType": "openDoor", "requirementType": "REQUIRED"}]
    sketch.station(rows[0][0], "pick")
    sketch.station(rows[0][8], "drop")
    return sketch.floor()


def two_levels():
    """The belt is on the ground. One elevator leads up to the chute, and another down again."""
    sketch = Sketch()
    places = {"A": 0j, "B": 6 + 0j, "UP": 6 + 0j, "C": 6 + 6j, "DOWN": 6j, "D": 6j}
    sketch.track(*(sketch.node(at, name) for name, at in places.items()), "A")
    for name in ("UP", "C", "DOWN"):
        sketch.nodes[name]["mapId"] = "upper"
    sketch.station("A", "pick", "BELT")
    sketch.station("C", "drop", "CHUTE")
    return sketch.floor()


@pytest.mark.parametrize("status", ["RUNNING", "INITIALIZING", "PAUSED"])
def test_a_slow_door_is_opened_once(status):
    """Bug 2024."""
    wired = Wired(having(habits.WaitsAtDoors, status=status), corridor())
    assert wired.reach(wired.floor.ejects[0], within_s=25)
    assert (wired.agv.openings, wired.agv.times_of("cancelOrder")) == (1, [])


def test_a_door_that_takes_minutes_is_passed_in_the_end():
    wired = Wired(having(habits.WaitsAtDoors, door_s=200.0), corridor())
    assert wired.reach(wired.floor.ejects[0], within_s=400)


def test_a_ride_in_an_elevator_is_not_cancelled():
    """Bug 2024."""
    wired = Wired(having(habits.RidesElevators), two_levels())
    assert wired.reach(wired.floor.ejects[0], within_s=50) and not wired.agv.times_of("cancelOrder")


@pytest.mark.parametrize(
    ("floor", "kind"),
    [
        (lattice, having(habits.WaitsAtDoors, door_s=70.0)),
        (two_levels, having(habits.RidesElevators, ride_s=70.0)),
    ],
)
def test_a_solid_robot_takes_neither_for_a_jam(floor, kind):
    """Bug 2024."""
    robot = SolidRobot(floor(), Equipment(traffic=TrafficSettings(line=1)), 1, 0j, [], kind)
    for tick in range(800):
        robot.step(tick / 10)
        robot.navigator.due = 0.0  # its radio wakes a real robot all the time
    assert robot.trips == 2 and not robot.wired.agv.times_of("cancelOrder")


def test_an_action_that_lets_the_vehicle_drive_on_delays_no_lift():
    """Bug 2029. It runs until it is cancelled."""
    wired = Wired(having(habits.WaitsAtDoors, door_s=inf), corridor("NONE"))
    wired.agv.aboard = 1
    assert wired.reach(Lift("2", "drop", wired.floor.ejects[0], "eject-0"), within_s=15)


@pytest.mark.parametrize("map_id", ["upper", ""])
def test_a_vehicle_above_a_belt_is_not_at_that_belt(map_id):
    """Bug 2027."""
    wired = Wired(having(map_id=map_id), two_levels(), at=0.7j)
    wired.run(Lift("1", "pick", *cells(wired.floor, "A"), "induct-0"), 10)
    assert (wired.pose, wired.agv.orders) == (None, [])
    assert wired.pilot.fault() == ("off_the_floor" if map_id else "wrong_map")


def test_a_vehicle_that_charges_in_its_berths_waits_for_that_to_stop_only_once():
    """Bug 2026."""
    wired = Wired(having(habits.ChargesWheneverItStands), AISLE)
    assert wired.reach(PICK, within_s=15)
    assert wired.reach(Lift("2", "drop", 40, "eject-0"), within_s=25)


@pytest.mark.parametrize(
    ("kind", "given", "sent"),
    [
        (Agv, "loadHandlingDevice", "loadHandlingDevice"),
        (taking("stationName", "loadHandlingDevice"), "lhd", "loadHandlingDevice"),
        (taking("stationName", "lhd"), "loadHandlingDevice", "lhd"),
    ],
)
def test_each_drop_names_the_load_handling_device_as_the_vehicle_does(kind, given, sent):
    """Bug 2028."""
    sketch = with_parameters(triangle(), "B", **{given: "top"})
    assert [one.get(sent) for one in drops_of(Wired(kind, sketch.floor()))] == ["top", "top"]


@pytest.mark.parametrize("aim", [0, PICK])
def test_a_vehicle_that_is_stopped_short_of_its_berth_has_not_arrived(aim):
    """Bug 2030."""
    wired = Wired(Agv, AISLE, at=4 + 0j)
    wired.agv.is_in_the_way = lambda at: at.real < 0.3
    assert not wired.reach(aim, within_s=60)
    assert len(wired.agv.orders) > 2 and not any("pick" in one["orderId"] for one in wired.agv.orders)
    wired.agv.is_in_the_way = lambda at: False
    assert wired.reach(aim) and wired.agv.at == 0


def test_a_failed_pick_is_not_ordered_again_short_of_its_berth():
    """Bug 2030."""
    wired = Wired(having(habits.FailsEveryOtherLift), AISLE)
    wired.run(PICK, 10, lambda pose: wired.agv.has_failed)
    wired.agv.at, wired.agv.is_in_the_way = 0.45 + 0j, lambda at: at.real < 0.3
    wired.run(None, 5)  # its station then orders it anew
    wired.run(PICK, 30)
    assert sum("pick" in one["orderId"] for one in wired.agv.orders) == 1
    wired.agv.is_in_the_way = lambda at: False
    assert wired.reach(PICK)


def test_a_blocked_vehicle_that_takes_its_orders_is_not_said_to_refuse_them():
    """Bug 2022."""
    wired = Wired(Agv, AISLE, delay_s=0.2)
    wired.agv.is_in_the_way = lambda at: at.real > 10
    assert not wired.run(40, 300, lambda pose: wired.pilot.fault() == "refuses")


@pytest.mark.parametrize("more", [(), (habits.CallsItsFieldAnEmergencyStop,)])
def test_status_says_that_it_is_blocked_and_where(more):
    """Bug 2022. A stop of a few seconds is no problem, and none is an emergency stop."""
    wired, reporter = (
        Wired(having(*more), AISLE),
        Reporter(context := context_of(0, AISLE, 1.0, b"", Random(0), float, Mock()), 0),
    )
    wired.agv.is_in_the_way = lambda at: at.real > 10
    vehicle, shown = ChassisVehicle(context, wired.pilot, Mock(), wired.memory), []
    vehicle.drive(40)
    for tick in range(1400):
        wired.tick(now := tick / 10)
        for state in vehicle.step(now):
            report = unpack_report(reporter.packed(state, False, now, False, vehicle.fault()))
            shown.append((report.shown_activity, report.fault))
    assert list(dict.fromkeys(shown)) == [
        ("driving", None),
        ("blocked", "blocked"),
        ("blocked", "no_headway"),
    ]
    assert report.cell == 10 and "is blocked" in VehicleFault.BLOCKED.in_words
