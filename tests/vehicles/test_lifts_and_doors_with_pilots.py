"""Lifts, doors, elevators and chargers work as elsewhere when a traffic pilot gives the orders to drive."""

from math import inf, pi

import pytest

from skerry.floors.floor import map_text, parse_floor
from skerry.transfer.hardware import Lift
from tests.known_issues import expect, known_issue
from tests.vehicles import habits
from tests.vehicles import test_doors_and_stops as doors
from tests.vehicles import test_gaps_and_dates as gaps
from tests.vehicles import test_lifts_that_go_wrong as lifts
from tests.vehicles.habits import having
from tests.vehicles.piloted import with_pilots
from tests.vehicles.rigs import Wired
from tests.vehicles.test_stale_loads import IsSlowToMissItsLoad
from tests.vehicles.virtual_agv import Agv, place_of


@pytest.fixture(autouse=True)
def pilots(monkeypatch):
    with_pilots(monkeypatch)


def later_cancels(wired):
    """A pilot begins with a cancel."""
    return wired.agv.times_of("cancelOrder")[1:]


@pytest.mark.parametrize(
    "story",
    [
        doors.test_a_push_counts_though_the_robot_was_down,
        gaps.test_a_push_counts_though_the_vehicle_has_no_position_meanwhile,
        lifts.test_a_drop_is_ordered_again_after_a_push_only_on_a_new_reading,
        lifts.test_a_fork_that_is_only_stopped_off_its_cell_goes_on_with_its_drop,
        lifts.test_a_fork_that_drops_unheard_looks_like_one_that_was_pushed,
    ],
)
def test_a_push_or_a_fork_gives_the_same_outcome(monkeypatch, story):
    story(monkeypatch)


def test_a_slow_door_is_opened_once():
    wired = Wired(having(habits.WaitsAtDoors), doors.corridor())
    assert wired.reach(wired.floor.ejects[0], within_s=40)
    assert (wired.agv.openings, later_cancels(wired)) == (1, [])


def test_a_door_that_takes_minutes_is_passed_in_the_end():
    doors.test_a_door_that_takes_minutes_is_passed_in_the_end()


def test_an_action_that_lets_the_vehicle_drive_on_delays_no_lift():
    wired = Wired(having(habits.WaitsAtDoors, door_s=inf), doors.corridor("NONE"))
    wired.agv.aboard = 1
    assert wired.reach(Lift("2", "drop", wired.floor.ejects[0], "eject-0"), within_s=15)


def test_a_vehicle_opens_a_door_on_its_way_out_of_a_closed_track():
    wired = Wired(having(habits.WaitsAtDoors), floor := doors.corridor(), at=5 + 0j)
    assert wired.run(None, 5, lambda pose: pose.done)
    free, places = floor.free.copy(), floor.ground.network.positions_m
    free.flat[(places.imag == 0) & (places.real > 0.5) & (places.real < 7.5)] = False
    wired.pilot.on_plan(floor.with_free(free))
    assert wired.run(None, 100, lambda _: abs(wired.agv.at - 8) < 0.05) and wired.agv.openings


@known_issue(4070, "a vehicle is told to turn round on a straight edge that forbids rotation")
def test_a_vehicle_that_faces_away_on_an_edge_that_forbids_rotation_turns_only_on_a_node():
    wired = Wired(having(habits.WaitsAtDoors), doors.corridor(), at=3 + 0j)
    assert wired.reach(wired.floor.inducts[0], within_s=90)
    nodes = [node for order in wired.agv.orders for node in order["nodes"]]
    turns_at = {place_of(node) for node in nodes if "theta" in node["nodePosition"]}
    expect(not any(0.1 < at.real < 5.9 for at in turns_at), turns_at)


def test_a_ride_in_an_elevator_is_not_cancelled():
    wired = Wired(having(habits.RidesElevators), doors.two_levels())
    assert wired.reach(wired.floor.ejects[0], within_s=60)
    assert (wired.agv.map_id, later_cancels(wired)) == ("upper", [])


def test_a_vehicle_faces_its_charger_charges_and_leaves():
    wired = Wired(Agv, parse_floor(map_text(["E...C..S", *["........"] * 4])))
    wired.pilot.on_plan(wired.floor, {4: pi / 2})
    wired.agv.percent = 20.0
    assert wired.reach(4, within_s=20) and wired.run(None, 10, lambda pose: wired.agv.charging)
    assert wired.agv.theta == pytest.approx(pi / 2)
    assert wired.reach(7, within_s=20) and not wired.agv.charging


@pytest.mark.parametrize("falls", [False, True])
def test_a_vehicle_turns_to_its_chute_and_reads_its_sensor_before_it_drops(falls):
    """Bug 4300. The parcel slides off in the turn, and the vehicle would finish a drop of nothing."""

    def pass_node(agv, node):
        if falls and node["nodePosition"].get("theta") == pytest.approx(pi / 2, abs=0.01):
            agv.aboard, agv.fell_at = 0, agv.now
        Agv.pass_node(agv, node)

    wired = Wired(having(IsSlowToMissItsLoad, pass_node=pass_node), doors.corridor())
    chute = wired.floor.ejects[0]
    wired.pilot.on_plan(wired.floor, {chute: pi / 2})
    assert wired.reach(Lift("1", "pick", wired.floor.inducts[0], "induct-0")) and wired.reach(chute)
    wired.run(chute, 4)
    drop = Lift("2", "drop", chute, "eject-0")
    assert wired.run(drop, 3, lambda pose: wired.agv.theta == pytest.approx(pi / 2, abs=0.01))
    assert wired.run(drop, 5, lambda pose: pose.done or pose.restarted)
    assert (wired.pose.done, len(wired.agv.lifts)) == ((False, 1) if falls else (True, 2))
