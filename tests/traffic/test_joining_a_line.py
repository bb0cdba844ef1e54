"""Stories of a robot that is told how many others are ahead of it at a belt's bay."""

import pytest

from tests.traffic.drivers import Fleet
from tests.traffic.test_navigator import bay_of

WALL = ["." * 30, "......E" + "." * 23, *["." * 30] * 28, "...S" + "." * 26]
LONG_LINE = "stations.berths = 2\n[traffic]\nline = 8"


def fleet_with(standing, start, ahead, *, awaited=False):
    """Robot 0 is bound for the belt. `standing` gives the others' cells from the bay."""
    empty = Fleet(WALL, [start], LONG_LINE)
    bay = bay_of(empty, empty.floor.inducts[0])
    fleet = Fleet(WALL, [start, *standing(bay, empty.floor.xy)], LONG_LINE)
    robot, *others = fleet.robots
    for other in others:
        other.is_dead = True
    robot.turns = robot.turns._replace(awaited=awaited, ahead=ahead)
    robot.go(fleet.floor.inducts[0])
    return fleet, robot, bay


def first(count):
    return lambda bay, xy: map(xy, (*bay.berths, *bay.line)[:count])


@pytest.mark.parametrize("ahead", [5, 6, 7])
def test_it_joins_just_behind_them_at_its_first_try(ahead):
    fleet, robot, bay = fleet_with(first(ahead), (8, 14), ahead)
    assert fleet.run(19, lambda: robot.cells[-1] == bay.line[ahead - 2])  # by way of the tail it takes 25 s
    assert bay.line[-1] not in robot.cells


def test_it_tries_a_little_further_back_if_they_are_more_than_it_was_told():
    fleet, robot, bay = fleet_with(first(5), (8, 14), 4)
    assert fleet.run(25, lambda: robot.cells[-1] == bay.line[3])
    assert bay.line[-1] not in robot.cells


@pytest.mark.parametrize("ahead", [0, 1])
def test_it_drives_straight_into_a_berth_only_if_it_is_the_first(ahead):
    fleet, robot, bay = fleet_with(first(0), (6, 14), ahead, awaited=True)
    assert fleet.run(30, lambda: robot.is_there)
    assert (bay.line[0] in robot.cells) == bool(ahead)


@pytest.mark.parametrize(("ahead", "leaves"), [(3, False), (10, True), (None, True)])
def test_a_hold_up_before_the_bay_is_taken_for_a_jam_only_if_the_bay_may_have_no_room(ahead, leaves):
    fleet, _, _ = fleet_with(lambda *_: [(19, 9), (21, 9), (20, 8), (20, 10)], (20, 9), ahead)
    assert fleet.run(16, lambda: "robot_left_a_jam" in fleet.counted) == leaves
    assert fleet.run(14, lambda: "robot_left_a_jam" in fleet.counted)
