"""Vehicles that speed up, brake and turn, against the formulas of scenarios/FORMAT.md."""

import heapq
import math
from itertools import groupby
from random import Random

import numpy as np
import pytest

from skerry.floors.routes import moves_near_the_line, moves_with_fewest_turns
from skerry.floors.travel_times import TravelTimes
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics
from tests.world.floors import fleet_setup_of, open_rows

BODY = "fleet.accel_m_s2 = 0.5\nfleet.turn_s = 0.7\n"  # full speed takes 3 s, and stopping 2.25 m
WIDTH = 30


def world(toml=BODY, at=(5, 20)):
    """Every robot starts facing north."""
    return Physics(fleet_setup_of(open_rows(WIDTH, 30), toml, [at]), lambda fact: None)


def cell(x, y):
    return y * WIDTH + x


def leg_s(metres, speed=1.5, accel=0.5):
    return 2 * math.sqrt(metres / accel) if metres < speed**2 / accel else metres / speed + speed / accel


def maze(rng, toml=""):
    rows = ["E" + "." * 20 + "CS", *("".join(rng.choice(".....@@") for _ in range(23)) for _ in range(22))]
    return fleet_setup_of(rows, f"seed = {rng.randrange(1000)}\nfleet.robots = 12\n{toml}")


def best_way(floor, origin, goal):
    """The least (steps, legs), by Dijkstra's algorithm over cells and headings."""
    frontier, seen = [(0, 0, origin, (0, 0))], set()
    while True:
        steps, legs, here, heading = heapq.heappop(frontier)
        if here == goal:
            return steps, legs
        if (here, heading) not in seen:
            seen.add((here, heading))
            for move in ((0, 1), (1, 0), (0, -1), (-1, 0)):
                x, y = floor.xy(here)[0] + move[0], floor.xy(here)[1] + move[1]
                if 0 <= x < floor.width and 0 <= y < floor.height and floor.free[y, x]:
                    heapq.heappush(frontier, (steps + 1, legs + (move != heading), y * floor.width + x, move))


@pytest.mark.parametrize(
    ("toml", "goal", "expected_s"),
    [
        (BODY, (5, 10), 10 / 1.5 + 3),
        (BODY, (5, 18), 2 * math.sqrt(2 / 0.5)),
        (BODY, (15, 20), 0.7 + leg_s(10)),
        (BODY, (5, 29), 2 * 0.7 + leg_s(9)),
        (BODY, (8, 10), leg_s(10) + 0.7 + leg_s(3)),
        (BODY + "floor.cell_m = 2", (8, 10), leg_s(20) + 0.7 + leg_s(6)),
        ("fleet.turn_s = 0.7", (8, 10), 13 / 1.5 + 0.7),
        ("fleet.accel_m_s2 = 0.5", (8, 10), leg_s(10) + leg_s(3)),
        ("", (8, 10), 13 / 1.5),
    ],
)
def test_a_trip_takes_the_time_of_its_legs_and_turns(toml, goal, expected_s):
    physics = world(toml)
    physics.drive(0, cell(*goal), 0.0)
    assert physics.state(0, 0.0).to_go_s == pytest.approx(expected_s)
    assert physics.state(0, expected_s - 0.01).goal == cell(*goal)
    assert physics.state(0, expected_s + 1e-6).goal is None


def test_it_speeds_up_cruises_and_brakes():
    physics = world()
    physics.drive(0, cell(5, 10), 0.0)
    for at_s, metres in ((1, 0.25), (3, 2.25), (5, 5.25), (leg_s(10) - 1, 9.75), (20, 10), (2, 1)):
        assert physics.motion.positions(at_s)[0][:, 0] == pytest.approx([5, 20 - metres])


@pytest.mark.parametrize(
    ("goal", "expected_s"),
    [
        ((5, 0), leg_s(20)),  # straight on, with no stop
        ((9, 2), leg_s(18) + 0.7 + leg_s(4)),  # likewise, since the new way begins straight on
        ((12, 12), leg_s(8) + 0.7 + leg_s(7)),  # after 5.25 m it needs 2.25 more to stop
        ((5, 14), leg_s(8) + 1.4 + leg_s(2)),  # too late for that cell: it overshoots and turns back
    ],
)
def test_one_that_is_sent_elsewhere_goes_straight_on_or_brakes_to_the_first_cell_it_can(goal, expected_s):
    physics = world()
    physics.drive(0, cell(5, 5), 0.0)
    physics.drive(0, cell(*goal), 5.0)
    assert physics.motion.ends_s[0] == pytest.approx(expected_s)


def test_it_keeps_its_heading_through_a_stand_and_a_crash_which_stops_it_at_once():
    physics = world()
    physics.drive(0, cell(25, 20), 0.0)
    physics.apply(FaultChange(5.7, 0, "crash", (0,)))
    physics.apply(FaultChange(10.0, 0, "crash", (0,), on=False))
    assert physics.state(0, 10.0).cell == cell(10, 20)
    physics.drive(0, cell(25, 20), 10.0)
    assert physics.motion.ends_s[0] == pytest.approx(10 + leg_s(15))


def test_a_freeze_stops_it_at_once_and_it_sets_off_again_from_a_stand():
    physics = world()
    physics.drive(0, cell(5, 5), 0.0)
    physics.apply(FaultChange(5.0, 0, "freeze", ()))
    assert physics.motion.positions(9.0)[0][:, 0] == pytest.approx([5, 14.75])
    physics.apply(FaultChange(10.0, 0, "freeze", (), on=False))
    assert physics.motion.ends_s[0] == pytest.approx(10 + leg_s(9.75))


@pytest.mark.parametrize("body", ["", BODY])
def test_a_vehicle_keeps_its_way_through_a_freeze(body, monkeypatch):
    """Finding new ways for a whole fleet at once would hold up the links."""
    fleet_setup = maze(Random(1), body)
    physics = Physics(fleet_setup, lambda fact: None)
    physics.drive(0, fleet_setup.floor.inducts[0], 0.0)
    way = physics.motion.ways[0]
    for name in ("moves_near_the_line", "moves_with_fewest_turns"):
        monkeypatch.delattr(f"skerry_testbed.world.motion.{name}")
    for at_s, on in ((1.1, True), (5.0, False)):
        physics.apply(FaultChange(at_s, 0, "freeze", (), on=on))
    assert len(rest := physics.motion.ways[0]) > 2 and rest == way[-len(rest) :]


@pytest.mark.parametrize("seed", range(6))
def test_no_sequence_of_orders_makes_it_jump_or_exceed_its_acceleration(seed):
    rng, tick_s = Random(seed), 0.05
    fleet_setup = maze(rng, BODY)
    physics, places = Physics(fleet_setup, lambda fact: None), []
    for tick in range(2000):
        if rng.random() < 0.03:
            physics.drive(0, rng.choice(fleet_setup.start_cells), tick * tick_s)
        places.append(physics.motion.positions(tick * tick_s)[0][:, 0])
    speeds = np.diff(places, axis=0) / tick_s
    assert 1 < np.abs(speeds).max() <= 1.5 + 1e-6
    assert np.abs(np.diff(speeds, axis=0)).max() / tick_s <= 0.5 + 1e-3


@pytest.mark.parametrize("seed", range(20))
def test_ways_are_shortest_and_have_the_fewest_turns_as_the_tables_say(seed):
    rng = Random(seed)
    fleet_setup = maze(rng, BODY)
    floor, travel = fleet_setup.floor, TravelTimes(fleet_setup.floor, fleet_setup.equipment)
    for origin in fleet_setup.start_cells:
        tabled = {
            floor.inducts[0]: travel.to_inducts_s(origin, 1.5)[0],
            floor.chargers[0]: travel.to_chargers_s(origin, 1.5)[0],
        }
        assert travel.to_induct_s(origin, floor.induct_ids[0], 1.5) == pytest.approx(tabled[floor.inducts[0]])
        for goal in (*tabled, rng.choice(fleet_setup.start_cells)):
            steps, legs = best_way(floor, origin, goal)
            moves = moves_with_fewest_turns(floor, origin, goal, rng.randrange(4))
            way = origin + np.cumsum([0, *(floor.strides[move] for move in moves)])
            assert way[-1] == goal and floor.free.flat[way].all()
            assert (len(moves), len(list(groupby(moves)))) == (steps, legs)
            assert len(moves_near_the_line(floor, origin, goal)) == steps
            if goal in tabled:
                assert tabled[goal] == pytest.approx(steps / 1.5 + legs * (3 + 0.7))
