"""Doors, elevators, charging pads and protective stops are ordinary parts of a floor."""

from math import inf

import pytest

from skerry.transfer.hardware import Lift
from skerry_testbed.fuzz.lif_sketch import Sketch
from tests.lif.layouts import cells, own, triangle
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.rigs import Wired
from tests.vehicles.test_gaps_and_dates import outcome_after, push_in_its_drop
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.test_lifts_that_go_wrong import WITH_SENSOR, IsStoppable
from tests.vehicles.test_routes import AISLE, RING
from tests.vehicles.test_where_parcels_go import drop_is, drops_of, taking, with_parameters
from tests.vehicles.virtual_agv import Agv

PICK = Lift("1", "pick", 0, "induct-0")


def test_a_vehicle_that_calls_its_protective_stop_an_emergency_stop_is_led_round():
    """Bug 2023."""
    wired = Wired(having(habits.CallsItsFieldAnEmergencyStop), RING)
    wired.agv.is_in_the_way = lambda at: abs(at - 8) < min(0.6, abs(wired.agv.at - 8))
    assert wired.reach(15, within_s=60)


@pytest.mark.parametrize("stop", [{"eStop": "AUTOACK"}, {"fieldViolation": True}])
def test_a_push_in_a_protective_stop_counts(monkeypatch, stop):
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
    """A belt, a door and a chute, 6 m apart."""
    sketch = Sketch()
    sketch.track(*(sketch.node(complex(6 * at), name) for at, name in enumerate("ABC")), both_ways=True)
    door = {"actionType": "openDoor", "requirementType": "REQUIRED", "blockingType": blocking}
    own(sketch.nodes["B"])["actions"] = [door]
    sketch.station("A", "pick", "BELT")
    sketch.station("C", "drop", "CHUTE")
    return sketch.floor()


def two_levels():
    """The belt is on the ground. An elevator leads from B to UP, and the chute is upstairs."""
    sketch = Sketch()
    places = {"A": 0j, "B": 6 + 0j, "UP": 6 + 0j, "C": 6 + 6j}
    sketch.track(*(sketch.node(at, name) for name, at in places.items()), both_ways=True)
    sketch.nodes["UP"]["mapId"] = sketch.nodes["C"]["mapId"] = "upper"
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


def test_a_blocked_vehicle_that_takes_its_orders_is_not_said_to_refuse_them():
    """Bug 2022."""
    wired = Wired(Agv, AISLE, delay_s=0.2)
    wired.agv.is_in_the_way = lambda at: at.real > 10
    assert not wired.run(40, 300, lambda pose: wired.pilot.fault() == "refuses")
