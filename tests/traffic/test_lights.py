"""Stories of lanes that are strictly one-way, and of the lights at passages that are used both ways."""

from itertools import pairwise

import numpy as np
import pytest

from skerry.floors.layout import Role
from skerry.floors.layout.timetables import Entry, Light
from skerry.induct.config import InductConfig
from skerry.induct.outcomes.trip_allowances import TripAllowances
from skerry.model.ports import NodeContext
from skerry.robot.traffic import road_map_of
from skerry.robot.traffic.manoeuvres import OVER
from skerry.robot.traffic.rests import RestUntil
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from tests.layout.rules import reached
from tests.traffic.drivers import Fleet
from tests.traffic.test_navigator import AT_THE_DOOR, CROWD, DEAD_END, DOOR, HALL
from tests.traffic.test_open_jams import WatchedFleet

LINE = "[traffic]\nline = 3"
CORRIDOR = [row[:10] + row[10] * 25 + row[15:] for row in DOOR]
AT_THE_CORRIDOR = [(x + 20 * (x > 10), y) for x, y in AT_THE_DOOR]


def stops_of(fleet):
    return [*fleet.floor.inducts, *fleet.floor.ejects]


def test_a_line_is_served_green_by_green():
    light = Light(period_s=50, opens_s=10, green_s=9, gap_s=3, admits_one=False)
    assert [light.wait_s(0, ahead) for ahead in range(5)] == [10, 13, 16, 60, 63]
    assert [light.wait_s(15, ahead) for ahead in range(4)] == [0, 3, 45, 48]


def test_a_robot_alone_waits_at_no_light():
    fleet = Fleet(CORRIDOR, [(4, 4)], LINE)
    assert max(fleet.shuttle(400, stops_of(fleet))) < 55 and not fleet.counted


@pytest.mark.parametrize("rows", [DOOR, CORRIDOR, DEAD_END], ids=["door", "corridor", "end"])
def test_robots_that_have_learnt_that_a_passage_is_busy_hardly_meet_in_it(rows):
    starts = {id(DOOR): AT_THE_DOOR[::2], id(CORRIDOR): AT_THE_CORRIDOR[::2]}.get(id(rows), CROWD[:6])
    fleet = Fleet(rows, starts, LINE)
    fleet.shuttle(300, stops_of(fleet))
    fleet.counted.clear()
    assert max(fleet.shuttle(400, stops_of(fleet))) < 240
    assert fleet.counted.count("robot_backed_out") <= 2


@pytest.mark.parametrize("rows", [DOOR, DEAD_END], ids=["door", "end"])
def test_robots_whose_clocks_disagree_still_all_get_through(rows):
    fleet = Fleet(rows, AT_THE_DOOR[::2] if rows is DOOR else CROWD[:4], LINE)
    for robot in fleet.robots:
        robot.set_clock(robot.number * 11.0)
    assert max(fleet.shuttle(900, stops_of(fleet))) < 540, "a parcel would be given up"
    assert "robot_backed_out" in fleet.counted


def test_twice_the_robots_bring_no_fewer_parcels_through_a_door():
    def crossings(starts):
        fleet = Fleet(DOOR, starts, LINE)
        fleet.shuttle(600, stops_of(fleet))
        east = ([fleet.floor.xy(cell)[0] > 15 for cell in robot.cells] for robot in fleet.robots)
        return sum(after and not before for sides in east for before, after in pairwise(sides))

    assert crossings(AT_THE_DOOR) >= crossings(AT_THE_DOOR[::2]) > 20


def test_a_robot_that_is_held_up_for_some_seconds_does_not_drive_against_a_lane():
    ring = ["E.............S", ".@@@@@@@@@@@@@.", "..............."]
    fleet = Fleet(ring, [(7, 0), (7, 2)])
    lanes, strides = fleet.layout.lanes, fleet.floor.strides
    slow, robot = fleet.robots
    slow.is_dead = True
    for target in stops_of(fleet):
        robot.go(target)
        fleet.run(16, lambda: robot.is_there)
    assert all(lanes[strides.index(after - cell), cell] for cell, after in pairwise(robot.cells))
    assert fleet.floor.apart_m(robot.cells[-1], slow.cells[-1]) == 1


@pytest.mark.parametrize("rows", [HALL, DOOR, DEAD_END], ids=["hall", "door", "end"])
def test_every_road_cell_that_may_be_entered_has_a_way_out_that_avoids_chargers_and_parking(rows):
    fleet = Fleet(rows, [(4, 4)], LINE)
    floor, layout = fleet.floor, fleet.layout
    lawful = np.argwhere(road_map_of(floor, fleet.setup.equipment).lawful).tolist()
    backwards = [(cell + floor.strides[move], cell) for move, cell in lawful]
    leads_there = reached(floor.ejects[0], backwards, {*layout.parking, *layout.chargers})
    assert leads_there >= {cell for cell, _ in backwards if layout.roles[cell] == Role.ROAD}


def test_a_ledger_allows_a_carrier_for_several_periods_of_a_slow_light():
    def late_s(rows):
        setup = Fleet(rows, [(4, 4)], f"fleet.speed_m_s = [0.5, 0.5]\n{LINE}").setup
        context = NodeContext(0, setup.floor, 3.0, b"", None, None, None, None, None, setup.equipment)
        return TripAllowances(context, None, InductConfig(hosts=())).timer(0.0, 0.0).late_at

    assert late_s(CORRIDOR) > late_s(HALL) + 500


def test_a_robot_that_a_line_sends_away_does_not_come_back_in_the_same_instant():
    """A pilot reports each new route at once, so such a robot's node would never sleep again."""
    fleet = Fleet(DOOR, [(4, 4)], LINE)
    fleet.run(0.1)
    rest = RestUntil(fleet.robots[0]._navigator._driver, 1.0)
    assert rest.start() is None and rest.step() is not OVER


def test_a_robot_backs_out_of_a_single_track_before_others_can_shut_it_in():
    ring = ["E" + "." * 23 + "S", "." + "@" * 23 + ".", "." * 25]
    fleet = Fleet(ring, [(12, 0), (12, 2)])
    (slow, robot), apart_m = fleet.robots, fleet.floor.apart_m
    slow.is_dead = True
    for target in stops_of(fleet):
        robot.go(target)
        if fleet.run(40, lambda: robot.is_there or robot.state.sight) and robot.state.sight:
            break
    assert robot.state.sight and fleet.run(20, lambda: apart_m(robot.cells[-1], slow.cells[-1]) > 3)


def test_robots_in_a_crowd_heed_a_door_before_they_have_met_in_it():
    meetings = 0
    for seed in range(3):
        fleet = Fleet(DOOR, AT_THE_DOOR, LINE, seed)
        fleet.shuttle(300, stops_of(fleet))
        meetings += fleet.counted.count("robot_backed_out")
    assert meetings < 15


def test_a_robot_that_a_light_turns_away_and_that_has_no_other_way_does_not_stand_for_good():
    case = draw_any_case(35_000_567)
    fleet = WatchedFleet(case, range(case.scenario.fleet.robots))
    fleet.shuttle(200, stops_of(fleet))
    assert fleet.counted.count("robot_left_a_light") < 100


def test_a_robot_that_has_parked_through_a_long_red_still_heeds_the_light():
    """Bug 3251. Lights keep robots from holding each other up, so that is no sign of an empty floor."""
    corridor = [row[:10] + row[10] * 100 + row[15:] for row in DOOR]
    fleet = Fleet(corridor, [(2, 4)], LINE)
    (robot,), passages = fleet.robots, road_map_of(fleet.floor, fleet.setup.equipment).passages
    light = passages.light(Entry(0, min(passages.mouths), max(passages.mouths)), 3.0)
    assert light.period_s - light.green_s > 135
    robot.go(fleet.floor.ejects[0])
    fleet.run(0.1)
    robot.set_clock(
        (light.green_s - light.into_green_s(robot._navigator.clock.at(fleet.now))) % light.period_s
    )
    robot._navigator._driver.blocked_at = fleet.now
    assert fleet.run(light.period_s, lambda: robot.cells[-1] in passages.inside)
    assert fleet.now > light.period_s - light.green_s
