"""Vehicles that turn beside each other, or beside one that has stopped anywhere."""

from itertools import product
from math import pi, radians

import pytest

from skerry.floors.floor import map_text, parse_floor
from skerry.floors.layout import layout_of
from skerry.floors.layout.crossings import derive_crossings
from skerry.robot.pilot.limits import Limits
from skerry.robot.pilot.turns import parts_of
from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from tests.pilot.test_pilot import WIDTH, in_a_lane, run
from tests.vehicles.piloted import EQUIPMENT
from tests.world.floors import fleet_setup_of, open_rows

HERE = 10 * WIDTH + 10


def side_by_side(apart_m, sheet="", seed=1, turn_s=2.0):
    """Two vehicles that face north on neighbouring cells. Their errors of position keep them so far apart."""
    toml = f"seed = {seed}\nfleet.robots = 2\nfleet.turn_s = {turn_s}\n[traffic]\n[scanner]\n{sheet}"
    setup = fleet_setup_of(open_rows(WIDTH, 20), toml)
    setup.start_cells = [HERE, HERE + 1]
    fleet = PilotedFleet(setup, RADIOS["none"])
    for vehicle, side in zip(fleet.bodies.vehicles, (1, -1), strict=True):
        vehicle.err_by(side * (1 - apart_m) / 2, 0.0)
        vehicle.writer.stands_anew(0.0)
    return fleet


def contacts_of(fleet):
    return find_contacts([fleet.bodies.poses.take(fleet.now)])


@pytest.mark.parametrize("sheet", ["", "least_body_m = 0.6"], ids=["squares", "rectangles"])
def test_neighbours_that_turn_at_once_never_touch_and_both_get_away(sheet):
    for apart_m, seed, turn_s in product((0.96, 0.98), range(3), (0.5, 2.0)):
        fleet = side_by_side(apart_m, sheet, seed, turn_s)
        goals = HERE - 1, HERE + 2
        for number, goal in enumerate(goals):
            fleet.follow(number, (goal,), 0.0)
        run(fleet, 30)
        assert not contacts_of(fleet), (apart_m, seed, turn_s)
        assert tuple(fleet.bodies.stands_on(number, fleet.now) for number in (0, 1)) == goals


def test_a_turn_allows_for_a_neighbour_in_a_closed_aisle():
    """Bug 4279. The vehicle stands a little towards that aisle."""

    def parts(last_row):
        floor = parse_floor(map_text(["E......S", *["........"] * 3, last_row]))
        limits = Limits(floor, EQUIPMENT, derive_crossings(floor, layout_of(floor, EQUIPMENT), (), 10.0))
        return list(parts_of(limits, 3 + 3 * floor.width, 3 - 3.04j, 0.0, pi / 2))

    assert parts("@@@@@@@@") == parts("........")


def half_turn(fleet, number):
    """At the start, its power is cut with a corner pointing at each neighbour."""
    vehicle = fleet.bodies.vehicles[number]
    fleet.bodies.hold(number, True, 0.0)
    vehicle.face(pi / 4)
    vehicle.writer.stands_anew(0.0)


def test_a_vehicle_that_is_stuck_half_way_through_its_turn_goes_on_shuffling():
    """Bug 4722. It has no cell behind it, and shuffles in vain until the other has moved by 4 cm."""
    fleet = side_by_side(0.94, turn_s=0.5)
    fleet.bodies.hold(1, True, 0.0)
    for vehicle in fleet.bodies.vehicles:
        vehicle.face(radians(39))
        vehicle.writer.stands_anew(0.0)
    fleet.follow(0, (goal := HERE + WIDTH,), 0.0)
    run(fleet, 30)
    assert fleet.bodies.stands_on(0, fleet.now) != goal
    other = fleet.bodies.vehicles[1]
    other.err_by(0.01, 0.0)
    other.writer.stands_anew(fleet.now)
    run(fleet, 30)
    assert fleet.bodies.stands_on(0, fleet.now) == goal and not contacts_of(fleet)


def test_a_vehicle_that_a_dead_ones_corner_keeps_from_turning_backs_up_by_a_cell():
    fleet = side_by_side(0.97)
    half_turn(fleet, 1)
    fleet.follow(0, (HERE - 1,), 0.0)
    while fleet.robots[0].pilot.stop_cell != HERE + WIDTH:
        assert fleet.now < 40
        run(fleet, 0.05)
    fleet.follow(0, (HERE + WIDTH - 1,), fleet.now)  # from the cell behind it
    run(fleet, 30)
    assert fleet.bodies.stands_on(0, fleet.now) == HERE + WIDTH - 1 and not contacts_of(fleet)


@pytest.mark.parametrize("short_m", [0.1, 0.15, 0.2, 0.3, 0.45])
def test_a_vehicle_gets_back_onto_a_cell_from_behind_one_that_died_between_two(short_m):
    fleet, lane = in_a_lane(0, 6)
    fleet.bodies.hold(1, True, fleet.now)
    assert fleet.bodies.push(1, lane[6], short_m * 1j, -pi / 2, fleet.now)
    fleet.follow(0, lane[1:], fleet.now)
    pilot = fleet.robots[0].pilot
    while not pilot.sight:
        assert fleet.now < 20
        run(fleet, 0.5)
    fleet.follow(0, (), fleet.now)
    run(fleet, 25)
    assert pilot.is_at_rest and fleet.bodies.stands_on(0, fleet.now) in lane[4:6]
    assert not contacts_of(fleet)


def test_neighbours_that_are_too_large_to_turn_beside_each_other_get_away():
    fleet = side_by_side(0.97, "body_m = 0.8")
    for _ in range(60):
        for robot, side in zip(fleet.robots, (-1, 1), strict=True):
            here = robot.pilot.stop_cell
            fleet.follow(robot.number, (here + side,) * (here % WIDTH in (10, 11)), fleet.now)
        run(fleet, 1)
    assert [fleet.cell(number, fleet.now) % WIDTH for number in (0, 1)] == [9, 12]
    assert not contacts_of(fleet)
