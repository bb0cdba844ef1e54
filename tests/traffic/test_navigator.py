"""Stories of a few solid robots, which have no radio and see only the cells beside them."""

from itertools import pairwise

import pytest

from skerry.floors.floor import map_text, parse_floor
from skerry.floors.layout import Role, Rule
from skerry.model.ports import Docking
from tests.traffic.drivers import Fleet

HALL = [
    "........................",
    "...........E............",
    *["........................"] * 6,
    "..C.....................",
    "........................",
    "......S.........S.......",
    "...@@@@@@@@@@@@@@@@@@...",
]
TWO_BERTHS = "stations.berths = 2\n[traffic]\nline = 4"
DOOR = [
    "..........@@@@@..........",
    "..E.......@@@@@..........",
    *["..........@@@@@.........."] * 2,
    ".........................",
    *["..........@@@@@.........."] * 2,
    "..........@@@@@......S...",
    "..........@@@@@..........",
]
DEAD_END = [
    "..............@@@@@@",
    "....E.........@@@@@@",
    *["..............@@@@@@"] * 3,
    "...................S",
    *["..............@@@@@@"] * 4,
]
CROWD = [(x, y) for y in (4, 6) for x in (2, 4, 6, 8)]
AT_THE_DOOR = [(x, y) for x in (2, 4, 6, 18, 20, 22) for y in (3, 5)]
JOINING = Role.ROAD, Role.LINE
SEEDS = pytest.mark.parametrize("seed", range(5))


def bay_of(fleet, cell):
    return fleet.layout.bays[fleet.floor.station_at(cell)]


def keeps_to_the_lanes(fleet, robot):
    """A bay may be entered at its side, and a berth entered and left in a straight line of three cells."""
    layout, strides = fleet.layout, fleet.floor.strides
    return all(
        layout.lanes[strides.index(after - cell), cell]
        or (layout.roles[[cell, after]] == JOINING).all()
        or any(cell + steps * (after - cell) in layout.station_at for steps in range(-3, 4))
        for cell, after in pairwise(robot.cells)
    )


@pytest.mark.parametrize("awaited", [False, True])
def test_a_robot_alone_keeps_to_the_lanes_and_drives_down_the_line_unless_a_parcel_waits(awaited):
    fleet = Fleet(HALL, [(20, 8)], TWO_BERTHS)
    (robot,), belt = fleet.robots, fleet.floor.inducts[0]
    robot.turns = robot.turns._replace(awaited=awaited)
    for target in (belt, *fleet.floor.ejects):
        robot.go(target)
        assert fleet.run(60, lambda: robot.is_there) and robot.stays
    assert keeps_to_the_lanes(fleet, robot) and (bay_of(fleet, belt).line[0] in robot.cells) != awaited


@SEEDS
def test_robots_fill_both_berths_and_the_line_and_the_rest_wait_elsewhere(seed):
    fleet = Fleet(HALL, CROWD, TWO_BERTHS, seed)
    belt = fleet.floor.inducts[0]
    for robot in fleet.robots:
        robot.turns = robot.turns._replace(awaited=False)
        robot.go(belt)
    bay = bay_of(fleet, belt)
    assert fleet.run(
        90, lambda: {r.cells[-1] for r in fleet.robots if r.state.goal is None} >= set(bay.cells)
    )
    assert sum(robot.is_there for robot in fleet.robots) == 2
    in_line = [robot.state for robot in fleet.robots if robot.cells[-1] in bay.line]
    assert {(state.cell, state.docking) for state in in_line} == {(belt, Docking.WAITING_FOR_BERTH)}


def test_a_spare_robot_that_found_a_full_line_rests_on_for_another_belt_until_a_parcel_waits():
    rows = [HALL[0], "....E..........E........", *HALL[2:]]
    bay = bay_of(fleet := Fleet(rows, [(0, 5)], TWO_BERTHS), fleet.floor.inducts[0])
    fleet = Fleet(rows, [(8, 6), *map(fleet.floor.xy, bay.cells)], TWO_BERTHS)
    robot, (full, free) = fleet.robots[0], fleet.floor.inducts
    for other in fleet.robots[1:]:
        other.is_dead = True
    robot.turns = robot.turns._replace(awaited=False)
    robot.go(full)
    fleet.run(60)
    assert fleet.run(90, lambda: robot.cells[-1] not in fleet.layout.parking)
    assert fleet.run(60, lambda: robot.cells[-1] in fleet.layout.parking and robot.state.goal is None)
    robot.go(free)
    assert not fleet.run(28, lambda: robot.is_there)
    robot.turns = robot.turns._replace(awaited=True)
    robot.go(free)
    assert fleet.run(25, lambda: robot.is_there)


def test_idle_robots_in_the_berths_do_not_box_in_the_head_of_the_line_for_a_minute():
    bay = bay_of(fleet := Fleet(HALL, [(0, 5)], TWO_BERTHS), fleet.floor.inducts[0])
    fleet = Fleet(HALL, list(map(fleet.floor.xy, bay.cells[:4])), TWO_BERTHS)
    for robot in fleet.robots:
        robot.turns = robot.turns._replace(awaited=False)
        robot.go(bay.berths[0])
    head = fleet.robots[2]
    head.go(fleet.floor.ejects[0])
    assert fleet.run(55, lambda: head.cells[-1] not in bay.cells)


def test_a_vehicle_that_turns_slowly_does_not_take_a_free_berth_for_blocked():
    fleet = Fleet(HALL, [(20, 8)], "stations.berths = 3\n[traffic]\nline = 1", turn_s=3)
    (robot,) = fleet.robots
    robot.go(fleet.floor.inducts[0])
    assert fleet.run(60, lambda: robot.is_there)


@SEEDS
def test_an_awaited_robot_passes_a_dead_one_in_the_line(seed):
    line = bay_of(fleet := Fleet(HALL, [(0, 5)], TWO_BERTHS), fleet.floor.inducts[0]).line
    fleet = Fleet(HALL, [fleet.floor.xy(line[seed % 3]), (20, 8)], TWO_BERTHS, seed)
    dead, robot = fleet.robots
    dead.is_dead = True
    robot.turns = robot.turns._replace(awaited=False)
    robot.go(fleet.floor.inducts[0])
    assert fleet.run(40, lambda: robot.state.docking is Docking.WAITING_FOR_BERTH)
    robot.turns = robot.turns._replace(awaited=True)
    robot.go(fleet.floor.inducts[0])
    assert fleet.run(30, lambda: robot.is_there)
    assert fleet.counted == ["robot_passed_in_line"]


@pytest.mark.parametrize("place", [0, 1, 2])
@pytest.mark.parametrize("berth", [0, 1])
def test_with_no_radio_a_robot_passes_a_dead_one_in_the_line_and_another_in_a_berth(place, berth):
    bay = bay_of(fleet := Fleet(HALL, [(0, 5)], TWO_BERTHS), fleet.floor.inducts[0])
    cells = bay.line[place + 1], bay.line[place], bay.berths[berth]
    fleet = Fleet(HALL, list(map(fleet.floor.xy, cells)), TWO_BERTHS)
    robot, *dead = fleet.robots
    for other in dead:
        other.is_dead = True
    robot.go(fleet.floor.inducts[0])
    assert fleet.run(40, lambda: robot.is_there)


@SEEDS
def test_a_robot_drives_round_a_wall_of_dead_ones(seed):
    fleet = Fleet(HALL, [(2, 9), *((11, y) for y in range(5, 11))], seed=seed)
    for robot in fleet.robots[1:]:
        robot.is_dead = True
    fleet.robots[0].go(fleet.floor.ejects[1])
    assert fleet.run(55, lambda: fleet.robots[0].is_there)


def test_a_robot_that_takes_a_plan_with_a_closed_aisle_on_its_way_drives_round_that():
    fleet = Fleet(HALL, [(1, 10)])
    (robot,), closed = fleet.robots, {(11, y) for y in range(6, 11)}
    robot.go(fleet.floor.ejects[1])
    fleet.run(2)
    rows = [
        "".join("@" if (x, y) in closed else at for x, at in enumerate(row)) for y, row in enumerate(HALL)
    ]
    robot.adopt(parse_floor(map_text(rows)))
    assert fleet.run(40, lambda: robot.is_there) and closed.isdisjoint(map(fleet.floor.xy, robot.cells))


@SEEDS
def test_robots_keep_moving_while_only_half_have_a_plan_with_a_closed_aisle_and_another_belt(seed):
    fleet = Fleet(HALL, CROWD, TWO_BERTHS, seed)
    rows = [row[:11] + "@" + row[12:] if y > 5 else row for y, row in enumerate(HALL)]
    rows[1] = "...........E....E......."
    floor = parse_floor(map_text(rows))
    for robot in fleet.robots[::2]:
        robot.adopt(floor)
    stops = [fleet.floor.inducts[0], fleet.floor.ejects[0], fleet.floor.inducts[0], fleet.floor.ejects[1]]
    assert max(fleet.shuttle(400, stops)) < 90


@SEEDS
def test_robots_with_nothing_to_do_park_each_on_a_cell_of_its_own(seed):
    fleet = Fleet(HALL, CROWD, seed=seed)
    fleet.run(90)
    cells = [robot.cells[-1] for robot in fleet.robots]
    fleet.run(60)
    assert cells == [robot.cells[-1] for robot in fleet.robots] and set(cells) <= set(fleet.layout.parking)


def test_where_there_is_no_parking_an_idle_robot_moves_on_for_one_that_it_blocks():
    rows = ["E.........S", ".@@@@@@@@@.", "..........."]
    fleet = Fleet(rows, [(5, 0), (5, 2)])
    assert not fleet.layout.parking
    robot = fleet.robots[1]
    for target in (*fleet.floor.inducts, *fleet.floor.ejects) * 2:
        robot.go(target)
        assert fleet.run(50, lambda: robot.is_there)


def test_a_robot_that_is_asked_to_make_way_leaves_by_the_exit_and_joins_the_line_again():
    fleet = Fleet(HALL, [(20, 3), (20, 9)], "[traffic]\nline = 4")
    (first, second), belt = fleet.robots, fleet.floor.inducts[0]
    first.go(belt)
    assert fleet.run(60, lambda: first.is_there)
    second.turns = second.turns._replace(awaited=False)
    second.go(belt)
    assert fleet.run(60, lambda: second.state.docking is Docking.WAITING_FOR_BERTH)
    first.turns, first.cells = first.turns._replace(asked=True, awaited=False), first.cells[-1:]
    first.go(belt)
    assert fleet.run(60, lambda: second.is_there and first.state.docking is Docking.WAITING_FOR_BERTH)
    assert keeps_to_the_lanes(fleet, first)


def test_a_robot_waits_for_a_charger_and_takes_it_when_it_is_free():
    fleet = Fleet(HALL, [(2, 8), (20, 8)], "[battery]\n[traffic]")
    (holder, robot), charger = fleet.robots, fleet.floor.chargers[0]
    holder.go(charger)
    robot.go(charger)
    assert fleet.run(40, lambda: robot.state.docking is Docking.WAITING_FOR_CHARGER)
    holder.go(None)
    assert fleet.run(40, lambda: robot.is_there) and fleet.layout.roles[robot.cells[-1]] == Role.CHARGER


@SEEDS
def test_robots_from_both_sides_all_get_through_the_only_door(seed):
    fleet = Fleet(DOOR, [(2, 5), (4, 5), (6, 5), (18, 2), (20, 2), (22, 2)], "[traffic]\nline = 3", seed)
    assert [block.rule for block in fleet.layout.blocks] == [Rule.ONE_DIRECTION]
    assert max(fleet.shuttle(900, [*fleet.floor.inducts, *fleet.floor.ejects])) < 150
    assert "robot_backed_out" in fleet.counted


@SEEDS
@pytest.mark.parametrize(
    ("rows", "starts"), [(DOOR, AT_THE_DOOR), (DEAD_END, CROWD[:6])], ids=["door", "end"]
)
def test_no_robot_of_a_crowd_at_a_passage_is_held_until_its_parcel_would_be_given_up(rows, starts, seed):
    fleet = Fleet(rows, starts, "[traffic]\nline = 3", seed)
    assert max(fleet.shuttle(900, [*fleet.floor.inducts, *fleet.floor.ejects])) < 285


def test_nor_is_one_of_a_larger_crowd_at_a_dead_end():
    for seed in range(5):
        fleet = Fleet(DEAD_END, CROWD, "[traffic]\nline = 3", seed)
        longest_s = max(fleet.shuttle(900, [*fleet.floor.inducts, *fleet.floor.ejects]))
        assert longest_s < 285


def test_no_robot_of_a_crowd_waits_for_minutes_at_the_only_door():
    for seed in range(5):
        fleet = Fleet(DOOR, AT_THE_DOOR, "[traffic]\nline = 3", seed)
        longest_s = max(fleet.shuttle(900, [*fleet.floor.inducts, *fleet.floor.ejects]))
        assert longest_s < 180


@pytest.mark.parametrize(("starts", "first"), [([(13, 4), (14, 4)], 0), ([(10, 4), (11, 4)], 1)])
def test_of_two_that_meet_in_a_door_the_one_that_is_less_far_in_backs_out(starts, first):
    fleet = Fleet(DOOR, starts, "[traffic]\nline = 3")
    for robot, target in zip(fleet.robots, (*fleet.floor.ejects, *fleet.floor.inducts), strict=True):
        robot.go(target)
    assert fleet.run(60, lambda: all(robot.is_there for robot in fleet.robots))
    cells = fleet.robots[first].cells
    assert fleet.counted == ["robot_backed_out"] and len(set(cells)) == len(cells)


def test_an_idle_robot_leaves_a_berth_in_a_door_for_one_that_has_to_get_through():
    rows = [row.replace("E", ".") for row in DOOR]
    rows[4] = "............E............"
    fleet = Fleet(rows, [(12, 4), (2, 4)], "[traffic]\nline = 3")
    idle, carrier = fleet.robots
    idle.turns = idle.turns._replace(awaited=False)
    idle.go(fleet.floor.inducts[0])
    carrier.go(fleet.floor.ejects[0])
    assert fleet.run(60, lambda: carrier.is_there)


@SEEDS
def test_robots_take_turns_in_a_dead_end(seed):
    fleet = Fleet(DEAD_END, CROWD[:4], "[traffic]\nline = 3", seed)
    assert [block.rule for block in fleet.layout.blocks] == [Rule.ONE_ROBOT]
    assert max(fleet.shuttle(900, [*fleet.floor.inducts, *fleet.floor.ejects])) < 150


@SEEDS
def test_one_that_comes_out_of_a_dead_end_has_the_right_of_way(seed):
    fleet = Fleet(DEAD_END, [(19, 5), (13, 4)], "[traffic]\nline = 3", seed)
    (inner, outer), belt, chute = fleet.robots, fleet.floor.inducts[0], fleet.floor.ejects[0]
    inner.go(chute)
    outer.go(chute)
    assert fleet.run(30, lambda: outer.xy == (16, 5))
    inner.go(belt)
    assert fleet.run(60, lambda: inner.is_there and outer.is_there)
    assert fleet.counted == ["robot_backed_out"] and len(set(inner.cells)) == len(inner.cells)
