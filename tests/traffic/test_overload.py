"""Stories of floors that have too many robots for their aisles or their parking."""

from pathlib import Path

import pytest

from skerry.robot.traffic import road_map_of
from tests.traffic.drivers import Fleet

SORTER = (Path(__file__).parents[2] / "scenarios" / "sorter.map").read_text().splitlines()[4:]
CHUTE, ITS_LANE = (40, 40), [(x, 40) for x in range(37, 41)]
LINE = "[traffic]\nline = 5"


def at_a_full_chute():
    """The sorter has almost no parking. A robot comes to a chute in its middle, whose bay is full."""
    fleet = Fleet(SORTER, [(31, 40), *ITS_LANE], LINE)
    road_map = road_map_of(fleet.floor, fleet.setup.equipment)
    road_map.complete()
    robot, *others = fleet.robots
    for other in others:
        other.is_dead = True
    robot.go(next(cell for cell in fleet.floor.ejects if fleet.floor.xy(cell) == CHUTE))
    assert sorted(map(fleet.floor.xy, road_map.bay_at[robot.target].cells)) == ITS_LANE
    return fleet, robot


def is_in_the_aisles(robot):
    x, y = robot.xy
    return 13 <= x <= 70 and 10 <= y <= 54


def test_a_robot_that_a_full_chute_turns_away_waits_outside_the_busy_aisles():
    fleet, robot = at_a_full_chute()
    assert fleet.run(90, lambda: not is_in_the_aisles(robot))
    assert fleet.run(120, lambda: fleet.floor.apart_m(robot.cells[-1], robot.target) < 5)


def test_a_robot_that_has_tried_for_minutes_stays_near_its_chute():
    fleet, robot = at_a_full_chute()
    assert fleet.run(240, lambda: not is_in_the_aisles(robot))
    fleet.run(400 - fleet.now)
    assert not fleet.run(200, lambda: not is_in_the_aisles(robot))


@pytest.mark.parametrize(("jams", "keeps_out"), [(1, False), (3, True)])
def test_a_robot_fetches_no_parcel_at_once_after_a_tour_with_several_jams(jams, keeps_out):
    fleet = Fleet(SORTER, [(20, 8)], LINE)
    road_map_of(fleet.floor, fleet.setup.equipment).complete()
    (robot,), belt = fleet.robots, fleet.floor.inducts[1]
    fleet.run(0.1)
    robot._navigator._jams_on_tour = jams
    robot.go(belt)
    assert fleet.run(50, lambda: robot.is_there) != keeps_out
    assert fleet.run(100, lambda: robot.is_there)


def test_an_idle_fleet_does_not_flock_to_its_only_parking_cell():
    rows = ["P" + "." * 39, *["." * 40] * 18, "E" + "." * 38 + "S"]
    fleet = Fleet(rows, [(x, y) for x in range(15, 39, 3) for y in range(2, 17, 3)], LINE)
    (parking,), apart_m = fleet.layout.parking, fleet.floor.apart_m
    fleet.run(60)
    assert parking in (robot.cells[-1] for robot in fleet.robots)
    assert sum(any(apart_m(cell, parking) < 3 for cell in robot.cells) for robot in fleet.robots) <= 12
