"""Stories of solid robots that could shut each other in."""

import pytest

from skerry.robot.traffic import road_map_of
from skerry.robot.traffic.trail import Trail
from tests.traffic.drivers import Fleet
from tests.traffic.test_navigator import HALL, TWO_BERTHS, bay_of

SEEDS = pytest.mark.parametrize("seed", range(3))
POCKET = [
    "................@@@@@@@",
    "....E...........@@@@@@@",
    *["................@@@@@@@"] * 3,
    ".......................",
    "................@@@@..S",
    *["................@@@@@@@"] * 4,
]
ARROWS_TO_A_SHELF = [
    "..E.................",
    *["...................."] * 2,
    *["....vvvvvvvvvvvv...."] * 2,
    "....vvvvvvSvvvvv....",
    "....@@@@@@@@@@@@....",
]


def longest_halt_s(fleet, for_s):
    """The longest that any robot keeps one cell, other than a parking cell, while all of them shuttle."""
    halts = dict.fromkeys(fleet.robots, (None, 0.0))
    longest_s, run = 0.0, fleet.run

    def watch():
        nonlocal longest_s
        for robot, (cell, since) in halts.items():
            if cell != robot.cells[-1] or cell in fleet.layout.parking:
                halts[robot] = robot.cells[-1], fleet.now
            longest_s = max(longest_s, fleet.now - since)

    fleet.run = lambda for_s, serve: run(for_s, lambda: serve() or watch())
    fleet.shuttle(for_s, [*fleet.floor.inducts, *fleet.floor.ejects])
    return longest_s


@SEEDS
def test_a_crowd_does_not_fill_a_small_room_behind_a_door(seed):
    fleet = Fleet(POCKET, [(x, y) for x in range(2, 14, 2) for y in (4, 6)], "[traffic]\nline = 3", seed, 1)
    assert longest_halt_s(fleet, 400) < 45


def test_one_that_leaves_a_small_room_has_the_right_of_way_in_all_of_the_door():
    fleet = Fleet(POCKET, [(19, 5), (18, 5)], "[traffic]\nline = 3")
    leaving, coming = fleet.robots
    leaving.go(fleet.floor.inducts[0])
    coming.go(fleet.floor.ejects[0])
    assert fleet.run(60, lambda: leaving.is_there and coming.is_there)
    assert len(set(leaving.cells)) == len(leaving.cells)


@SEEDS
def test_a_line_does_not_shut_a_robot_into_a_berth_that_arrows_leave_no_other_way_out_of(seed):
    fleet = Fleet(ARROWS_TO_A_SHELF, [(x, y) for x in range(6, 18, 2) for y in (1, 2)], seed=seed)
    assert longest_halt_s(fleet, 400) < 45


def test_nobody_parks_where_arrows_leave_others_no_way_round():
    fleet = Fleet(
        ["^^^^^^^^........", "^^^^^^^^........", *["................"] * 3, "..E.......S....."], [(0, 3)]
    )
    parking = set(map(fleet.floor.xy, fleet.layout.parking))
    assert (8, 0) not in parking and (11, 0) in parking


def test_a_robot_between_a_dead_one_and_a_charger_leaves_across_the_charger():
    rows = [
        "......@@@@@......",
        "..E...@@@@@......",
        "......C..........",
        "......@@@@@......",
        "." * 13 + "S...",
    ]
    fleet = Fleet(rows, [(7, 2), (8, 2)], "[battery]\n[traffic]\nline = 1")
    robot, dead = fleet.robots
    dead.is_dead = True
    robot.go(fleet.floor.ejects[0])
    assert fleet.run(55, lambda: robot.is_there)


def test_a_robot_that_finds_the_berth_taken_joins_the_line_near_its_head():
    long_line = TWO_BERTHS.replace("4", "8")
    bay = bay_of(fleet := Fleet(HALL, [(0, 5)], long_line), fleet.floor.inducts[0])
    fleet = Fleet(HALL, [(11, 1), (11, 8)], long_line)
    for robot in fleet.robots:
        robot.go(bay.berths[0])
    assert fleet.run(40, lambda: robot.is_there) and bay.line[-1] not in robot.cells


def test_a_robot_drives_over_parking_cells_until_it_has_met_a_parked_one():
    rows = ["." * 15 + "E" + "." * 24, *["." * 40] * 5, "..S" + "." * 34 + "S..", "@" * 40]
    fleet = Fleet(rows, [(2, 6), (20, 6)], "[traffic]\nline = 1")
    robot, (west, east), trips = fleet.robots[0], fleet.floor.ejects, []
    for target in (east, west, east):
        robot.cells = []
        robot.go(target)
        assert fleet.run(60, lambda: robot.is_there)
        trips.append(len(set(robot.cells) & set(fleet.layout.parking)))
    assert trips[0] > 10 and trips[2] == 0


def test_dead_ends_that_lie_too_close_for_a_place_to_wait_each_share_those():
    teeth = ["@S" * 8, *["@." * 8] * 3]
    rows = ["." * 12 + row for row in (*teeth, "." * 16, "." * 16, *reversed(teeth))]
    rows[1] = ".E" + rows[1][2:]
    fleet = Fleet(rows, [(x, 7) for x in range(2, 10, 2)], "[traffic]\nline = 3")
    stops = [stop for chute in fleet.floor.ejects for stop in (*fleet.floor.inducts, chute)]
    assert max(fleet.shuttle(900, stops)) < 150


def test_a_herd_of_spare_robots_thins_out_at_a_bay_that_the_map_does_not_show_to_be_busy(monkeypatch):
    """On a floor with many belts no bay is a bottleneck, though the last backlog draws a whole fleet."""
    rows = [*["." * 40] * 10, "." * 38 + "E.", *["." * 40] * 16, "S" + "." * 39]
    fleet = Fleet(rows, [(x, y) for x in range(2, 26, 4) for y in range(1, 26, 3)], TWO_BERTHS)
    road_map = road_map_of(fleet.floor, fleet.setup.equipment)
    monkeypatch.setattr(road_map, "is_near_a_bottleneck", bytes(fleet.floor.ground.size))
    trails, held = {}, set()
    for robot, cell in zip(fleet.robots, fleet.setup.start_cells, strict=True):
        robot.turns, trails[robot] = robot.turns._replace(awaited=False), Trail(fleet.floor.apart_m, cell, 0)
        robot.go(fleet.floor.inducts[0])
    may_stand = {*fleet.layout.parking, *road_map.bay_at[fleet.floor.inducts[0]].cells}

    def watch():
        for robot, trail in trails.items():
            trail.extend(robot.cells[-1], fleet.now)
            if robot.cells[-1] in may_stand:
                trail.since = fleet.now
            if fleet.now > trail.since + 30:
                held.add(robot)

    fleet.run(100, watch)
    assert len(held) <= 5
