"""Solid robots that could stand for good, each waiting for another."""

from itertools import combinations, pairwise, product

import pytest

from skerry.floors.routes import route
from skerry.robot.traffic import road_map_of
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from skerry_testbed.fuzz.lif_sketch import Sketch
from tests.known_issues import expect, known_issue
from tests.lif.layouts import cells
from tests.traffic.drivers import FleetOnTracks
from tests.traffic.test_open_jams import PlacedFleet


def ring():
    """One way round, with a node every 2 m of its first side, and a belt on the far side."""
    sketch = Sketch()
    side = [sketch.node(complex(x, 0), f"x{x}") for x in range(0, 31, 2)]
    sketch.track(*side, sketch.node(30 - 9j), sketch.node(-9j, "belt"), side[0])
    sketch.station("belt", "pick")
    return sketch


@known_issue(940, "vehicles wait for each other at a crossing")
def test_robots_do_not_fill_a_loop_whose_way_out_crosses_its_way_in():
    sketch = ring()
    sketch.track("x20", sketch.node(23 + 4j), sketch.node(19 + 4j, "chute"), "x22")
    sketch.station("chute", "drop")
    floor = sketch.floor()
    fleet = FleetOnTracks(floor, cells(floor, *(f"x{x}" for x in range(20, -1, -2))))
    fork, chute, belt = cells(floor, "x20", "chute", "belt")
    way_out = route(floor, chute, belt)[1:]
    first, *others = (
        (*route(floor, start, fork)[:-1], *route(floor, fork, chute), *way_out[: -1 - robot])
        for robot, start in enumerate(fleet.setup.start_cells)
    )
    for robot, way in enumerate([first[: first.index(chute) + 1], *others]):
        fleet.physics.follow(robot, way, 0.0)
    fleet.physics.follow(0, first, 60.0)
    stuck = [robot for robot in range(1 + len(others)) if fleet.physics.state(robot, 300.0).goal is not None]
    expect(not stuck, stuck)


@pytest.mark.parametrize("far_end", [6 + 1j, 5 + 0.3j], ids=["clear of the road", "beside the road"])
def test_one_of_two_that_come_out_of_dead_ends_and_bar_each_other_makes_way(far_end):
    sketch = ring()
    sketch.track("x14", "x12", "x10", "x8", "x6")
    for name, at in (("short", 11.9 + 0.6j), ("long", far_end)):
        sketch.track("x10", sketch.node(at, name), both_ways=True)
        sketch.station(name, "drop")
    floor = sketch.floor()
    short, long, junction = cells(floor, "short", "long", "x10")
    nearest = next(one for one in route(floor, junction, long)[2:] if one not in floor.ground.touching[short])
    fleet = FleetOnTracks(floor, [short, nearest])
    for robot in fleet.robots:
        robot.go(floor.inducts[0])
    assert fleet.run(60, lambda: all(junction in robot.cells for robot in fleet.robots))


def test_an_edge_that_skips_a_node_of_a_ring_makes_only_cells_near_it_touch():
    sketch = ring()
    sketch.edge("x10", "x14")
    sketch.station("x30", "drop")
    floor = sketch.floor()
    assert 0 < max(floor.apart_m(cell, *cells(floor, "x12")) for cell in floor.ground.touching) < 5


def test_two_that_come_to_one_junction_never_stand_where_each_bars_the_other():
    """Their tracks can be driven both ways, and so they once counted as meeting head on."""
    ground = draw_any_case(35_000_282).floor.ground
    touching = ground.touching
    for junction in (cell for cell in touching if len(ground.ways_out(cell)) > 2):
        ways = [way_in(ground, junction, cell) for cell in ground.ways_out(junction)]
        for one_way, other_way in combinations(ways, 2):
            for (one, mine), (other, its) in product(pairwise(one_way), pairwise(other_way)):
                bar_each_other = mine in touching.get(other, ()) and its in touching.get(one, ())
                assert not bar_each_other or one in touching[other]


def way_in(ground, junction, last):
    """The two-way track that comes to this junction over that cell, in the order of driving."""
    way = [last, junction]
    while len(cells := ground.ways_out(way[0])) == 2 and way[1] in cells:
        way.insert(0, cells[cells[0] == way[1]])
    return way[1:]


def test_a_robot_drives_on_from_a_cell_that_no_lane_leaves():
    """Bug 3250. An escape against the lanes can end there."""
    fleet = PlacedFleet(draw_any_case(35_400_230), [191])
    (robot,), road_map = fleet.robots, road_map_of(fleet.floor, fleet.setup.equipment)
    assert not road_map.lawful[:, 191].any()
    robot.go(fleet.floor.inducts[0])
    assert fleet.run(200, lambda: robot.is_there)
