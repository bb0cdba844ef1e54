"""Crowds that still break promise 7, on floors of the fuzzer.

The robots have only their navigators, so no change elsewhere in a node can shift these histories.
"""

from itertools import product

import pytest
from msgspec.structs import replace

from skerry_testbed.checker.evidence.traffic import RADIUS_M, STAND_S
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from skerry_testbed.world.fleet_setup import FleetSetup
from tests.known_issues import expect, known_issue
from tests.traffic.drivers import Fleet


class WatchedFleet(Fleet):
    """It takes a fuzz case in place of rows, and notes where its robots go while they have no excuse."""

    @staticmethod
    def _set_up(case, toml, starts):
        return FleetSetup(replace(case.scenario, battery=None), case.floor)

    def run(self, for_s, until=bool):
        layout, apart_m = self.layout, self.floor.apart_m
        excused = {*layout.parking, *(cell for bay in layout.bays.values() for cell in bay.cells)}
        trails, self.longest_stand_s = {robot: [] for robot in self.robots}, 0.0

        def watch():
            for robot, trail in trails.items():
                if (here := robot.cells[-1]) in excused:
                    trail.clear()
                    continue
                if not trail or trail[-1][0] != here:
                    trail.append((here, self.now))
                for cell, reached_at in reversed(trail):
                    if apart_m(cell, here) > RADIUS_M:
                        break
                    self.longest_stand_s = max(self.longest_stand_s, self.now - reached_at)
            return until()

        return super().run(for_s, watch)


@pytest.mark.parametrize(
    "seeds",
    [
        pytest.param([30_000_230, 30_300_559], marks=known_issue(702, "a crowd fills a narrow place")),
        pytest.param([30_302_585, 30_301_720], marks=known_issue(1225, "slow vehicles meet in aisles")),
        pytest.param([35_001_082], marks=known_issue(940, "a crowd on a graph holds a robot")),
    ],
)
def test_a_crowd_holds_no_robot_for_a_minute(seeds):
    for run, seed in product(range(5), seeds):
        case = draw_any_case(seed)
        fleet = WatchedFleet(case, range(case.scenario.fleet.robots), seed=run)
        fleet.shuttle(400, [*fleet.floor.inducts, *fleet.floor.ejects])
        expect(fleet.longest_stand_s < STAND_S, (seed, fleet.longest_stand_s))


class PlacedFleet(Fleet):
    """It takes a fuzz case in place of rows, and cells as starts."""

    @staticmethod
    def _set_up(case, toml, starts):
        setup = WatchedFleet._set_up(case, toml, starts)
        setup.start_cells = starts
        return setup


@known_issue(940, "robots that circle before a full line shut in the one in its berth")
def test_a_robot_gets_out_of_a_berth_whose_line_crosses_the_way_of_others():
    """The robots stand where they did in a history of this seed that jammed for good."""
    berth, line, carriers, empty = 0, [121, 120, 119, 118, 117], [90, 211, 8], [40, 183, 22]
    fleet = PlacedFleet(draw_any_case(35_747_032), [berth, *carriers, *line, *empty])
    bay = fleet.layout.bays[fleet.layout.station_at[berth]]
    assert [*bay.berths, *bay.line] == [berth, *line]
    for robot in fleet.robots:
        robot.go(fleet.floor.ejects[0] if robot.number <= len(carriers) else berth)
    expect(fleet.run(300, lambda: len(fleet.robots[0].cells) > 1), "it is still in its berth")


@known_issue(700, "a chute in a passage that is used both ways serves a crowd out of turn")
def test_no_robot_of_a_crowd_takes_ten_minutes_to_reach_a_chute_in_a_passage():
    case = draw_any_case(30_801_593)
    fleet = PlacedFleet(case, case.fleet_setup().start_cells)
    stops = [stop for induct in fleet.floor.inducts for stop in (induct, *fleet.floor.ejects)]
    longest_s = max(fleet.shuttle(660, stops))
    expect(longest_s < 600, longest_s)


@known_issue(2032, "at a crossing of two-way corridors, a robot is turned back again and again")
def test_no_robot_takes_five_minutes_to_get_over_a_crossing_of_two_way_corridors():
    """Four rooms of 7 by 7 cells lie at the ends of a cross, whose arms are 12 cells long."""
    size, middle = 39, 19
    cells = [["@"] * size for _ in range(size)]
    for along, across in product(range(size), range(-3, 4)):
        if across == 0 or not 7 <= along < size - 7:
            cells[middle + across][along] = cells[along][middle + across] = "."
    cells[middle - 2][2] = cells[2][middle - 2] = "E"
    cells[middle + 2][size - 3] = cells[size - 3][middle + 2] = "S"
    rows, far = ["".join(row) for row in cells], size - 6
    starts = [at for n in (19, 20, 21, 18) for at in ((5, n), (far, n), (n, 5), (n, far))]
    for seed in (21, 25, 0, 1, 2):
        fleet = Fleet(rows, starts, "[traffic]\nline = 3", seed)
        stops = [stop for pair in zip(fleet.floor.inducts, fleet.floor.ejects, strict=True) for stop in pair]
        longest_s = max(fleet.shuttle(900, stops))
        expect(longest_s < 300, longest_s)


def test_a_spare_robot_comes_back_to_a_belt_on_a_floor_with_no_parking():
    """Bug 1943. It finds the berth taken for three minutes. From then on the floor is its own."""
    aisle, shelves = "." * 31, ".@@@@@@@@@" * 3 + "."
    rows = [aisle, shelves, f"{aisle[:15]}E{aisle[16:]}", shelves, aisle, shelves, f"S{aisle[1:]}"]
    fleet = Fleet(rows, [(0, 0), (15, 2)])
    (spare, other), belt = fleet.robots, fleet.floor.inducts[0]
    assert not fleet.layout.parking
    spare.turns, other.is_dead = spare.turns._replace(awaited=False), True
    spare.go(belt)
    assert not fleet.run(180, lambda: spare.is_there)
    other.is_dead = False
    other.go(fleet.floor.ejects[0])
    assert fleet.run(60, lambda: other.is_there)
    assert fleet.run(900, lambda: spare.is_there)
