"""A lone robot gets past a dead one wherever a way leads round it, however dear that way is."""

import pytest

from tests.traffic.drivers import Fleet
from tests.traffic.test_navigator import DOOR

POCKET = [
    "........@@@@@......",
    ".E......@@@@@.@@@@.",
    "..............@@@@S",
    "........@@@@@.@@@@.",
    "........@@@@@......",
]
AISLES = [
    "..............",
    ".@@.@@.@@.@@..",
    "....E.........",
    ".@@.@@.@@.@@..",
    "........S.....",
    ".@@.@@.@@.@@..",
    "..............",
]


def drive(rows, speed_m_s, origin, goal, dead, limit_s):
    """The cells by which the robot came, or None if it didn't."""
    toml = f"fleet.speed_m_s = [{speed_m_s}, {speed_m_s}]\n[traffic]\nline = 3"
    fleet = Fleet(rows, [origin, *dead], toml)
    robot, *others = fleet.robots
    for other in others:
        other.is_dead = True
    robot.go(goal)
    return robot.cells if fleet.run(limit_s, lambda: robot.is_there) else None


def has_a_way_round(floor, origin, goal, dead):
    reached = [origin]
    for cell in reached:
        reached += [one for one in floor.ways_out(cell) if one != dead and one not in reached]
    return goal in reached


@pytest.mark.parametrize(
    ("rows", "speed_m_s", "limit_s"),
    [(POCKET, 1.5, 150), (AISLES, 0.5, 400), (DOOR, 0.5, 400)],
    ids=["pocket", "aisles", "door"],
)
def test_a_dead_robot_on_any_cell_of_the_usual_way_is_passed(rows, speed_m_s, limit_s):
    floor = Fleet(rows, [(0, 0)]).floor
    stations, stuck_at = (*floor.inducts, *floor.ejects), []
    for origin, goal in (stations, stations[::-1]):
        trip = rows, speed_m_s, floor.xy(origin), goal
        cells = [cell for cell in drive(*trip, [], limit_s)[1:] if has_a_way_round(floor, origin, goal, cell)]
        assert cells
        stuck_at += [floor.xy(cell) for cell in cells if not drive(*trip, [floor.xy(cell)], limit_s)]
    assert not stuck_at


@pytest.mark.parametrize(("dead", "speed_m_s", "limit_s"), [((4, 0), 1.5, 150), ((4, 1), 0.5, 400)])
def test_it_does_without_a_queue_that_a_dead_robot_bars(dead, speed_m_s, limit_s):
    shelves = [".@.@.@.@.@.@."] * 3
    rows = ["." * 13, *shelves, "..CE.S.......", *shelves, "." * 13]
    floor = Fleet(rows, [(0, 0)]).floor
    assert drive(rows, speed_m_s, (5, 4), floor.inducts[0], [dead], limit_s)


@pytest.mark.parametrize("seed", range(3))
def test_a_robot_that_is_blocked_by_a_berth_beside_the_line_jumps_to_no_other(seed):
    rows = ["..........", "..........", "E.........", "..........", ".........S", ".........."]
    fleet = Fleet(rows, [(0, 1), (1, 1), (0, 0)], "stations.berths = 2\n[traffic]\nline = 6", seed)
    (bay,) = (bay for bay in fleet.layout.bays.values() if fleet.floor.inducts[0] in bay.berths)
    on_the_head, in_a_berth, robot = fleet.robots
    assert fleet.floor.may_move(bay.line[2], bay.berths[1]), "the line bends round that berth"
    on_the_head.is_dead = in_a_berth.is_dead = True
    robot.go(fleet.floor.inducts[0])
    assert fleet.run(120, lambda: robot.is_there)
