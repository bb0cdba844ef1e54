"""Solid robots that could stand for good, each waiting for another."""

import pytest

from skerry.model.routes import route
from skerry_testbed.fuzz.lif_sketch import Sketch
from tests.lif.layouts import cells
from tests.traffic.drivers import FleetOnTracks


def ring():
    """One way round, with a node every 2 m of its first side, and a belt on the far side."""
    sketch = Sketch()
    side = [sketch.node(complex(x, 0), f"x{x}") for x in range(0, 31, 2)]
    sketch.track(*side, sketch.node(30 - 9j), sketch.node(-9j, "belt"), side[0])
    sketch.station("belt", "pick")
    return sketch


def test_robots_do_not_fill_a_loop_whose_way_out_crosses_its_way_in():
    sketch = ring()
    sketch.track("x20", sketch.node(24 + 4j), sketch.node(20 + 4j, "chute"), "x24")
    sketch.station("chute", "drop")
    floor = sketch.floor()
    fleet = FleetOnTracks(floor, cells(floor, *(f"x{x}" for x in range(20, -1, -2))))
    for robot in fleet.robots:
        robot.turns = robot.turns._replace(stands=True)
        robot.go(floor.ejects[0])
    fleet.run(60)
    assert max(fleet.shuttle(300, [*floor.inducts, *floor.ejects])) < 200


@pytest.mark.parametrize("far_end", [6 + 1j, 5 + 0.3j], ids=["clear of the road", "beside the road"])
def test_one_of_two_that_come_out_of_dead_ends_and_bar_each_other_makes_way(far_end):
    sketch = ring()
    sketch.track("x14", "x12", "x10", "x8", "x6")
    for name, at in (("short", 11.9 + 0.6j), ("long", far_end)):
        sketch.track("x10", sketch.node(at, name), both_ways=True)
        sketch.station(name, "drop")
    floor = sketch.floor()
    short, long, junction = cells(floor, "short", "long", "x10")
    fleet = FleetOnTracks(floor, [short, route(floor, junction, long)[2]])
    for robot in fleet.robots:
        robot.go(floor.inducts[0])
    assert fleet.run(60, lambda: all(junction in robot.cells for robot in fleet.robots))
