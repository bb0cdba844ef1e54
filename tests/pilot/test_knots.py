"""One grant for all the steps near a junction of tracks."""

import pytest

from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.fuzz.lif_sketch import Sketch
from skerry_testbed.sim.pilots_alone import Air, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from tests.pilot.test_pilot import TOML, run, way_between


def at_an_obtuse_merge(*names):
    """A vehicle on each of these tracks, four cells before an owned junction. None hears another."""
    sketch = Sketch()
    places = {"a": 15 + 0j, "b": -8 - 6j, "join": 0j, "out": -10 + 0j, "back": -10 - 16j, "fork": 15 - 16j}
    for name, place in places.items():
        sketch.node(place, name)
    sketch.track("fork", "a", "join", "out", "back", "fork")
    sketch.track("fork", "b", "join")
    sketch.station("out", "pick")
    sketch.station("back", "drop")
    setup = FleetSetup(parse_scenario(f"fleet.robots = {len(names)}\n{TOML}"), floor := sketch.floor())
    ways = [way_between(floor, name, "out") for name in names]
    ways = [way[way.index(floor.ground.cell_at("join")) - 4 : -2] for way in ways]
    setup.start_cells = [way[0] for way in ways]
    fleet = PilotedFleet(setup, Air(0.0, has_owners=True))
    for robot in fleet.robots:
        robot.pilot._neighbours._listen = lambda now: ()
    run(fleet, 2)
    return fleet, ways


def test_a_vehicle_with_the_grant_creeps_nowhere_near_the_junction():
    fleet, (way,) = at_an_obtuse_merge("b")
    fleet.follow(0, tuple(way[1:]), fleet.now)
    run(fleet, 14)
    assert fleet.bodies.stands_on(0, fleet.now) == way[-1]


@pytest.mark.parametrize("is_answered", [(0, 1), (0,), (1,)])
def test_two_never_touch_there_whichever_of_them_hears_the_owner(is_answered):
    for late_s in range(16):
        fleet, ways = at_an_obtuse_merge("b", "a")
        answer = fleet.answer
        fleet.answer = lambda number, said, answer=answer: number in is_answered and answer(number, said)
        fleet.follow(0, tuple(ways[0][1:]), fleet.now)
        run(fleet, late_s * 0.7)
        fleet.follow(1, tuple(ways[1][1:]), fleet.now)
        run(fleet, 20)
        assert not find_contacts([fleet.bodies.poses.take(fleet.now)]), late_s
