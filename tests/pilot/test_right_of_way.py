"""Where vehicles wait on tracks."""

from math import radians

import pytest

from skerry.grants.beacons import MOST_VEHICLE_BYTES
from skerry.robot.pilot.intents import Intent, packed, unpacked
from skerry_testbed.fuzz.lif_sketch import Sketch
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from tests.pilot.test_pilot import TOML, run, way_between


def obtuse_merge(robots):
    """A track joins a lane from ahead, so each has in its field one that waits on the other's last cell."""
    sketch = Sketch()
    places = {"a": 15 + 0j, "b": -6 - 8j, "join": 0j, "out": -24 + 0j, "back": -24 - 16j, "fork": 15 - 16j}
    for name, place in places.items():
        sketch.node(place, name)
    sketch.track("fork", "a", "join", "out", "back", "fork")
    sketch.track("fork", "b", "join")
    sketch.station("out", "pick")
    sketch.station("back", "drop")
    return FleetSetup(parse_scenario(f"fleet.robots = {robots}\n{TOML}"), sketch.floor())


@pytest.mark.parametrize("late_s", [2, 4])
def test_a_vehicle_on_the_lane_waits_where_it_bars_none_that_creeps_in(late_s):
    setup = obtuse_merge(2)
    ways = [way_between(setup.floor, name, "out") for name in "ba"]
    ways = [way[way.index(setup.floor.ground.cell_at("join")) - 3 :] for way in ways]
    setup.start_cells = [way[0] for way in ways]
    fleet = PilotedFleet(setup, RADIOS["beacons"])
    fleet.follow(0, tuple(ways[0][1:]), 0.0)
    run(fleet, late_s)
    fleet.follow(1, tuple(ways[1][1:-3]), fleet.now)
    run(fleet, 40)
    assert fleet.counts["robot_barred"] == fleet.counts["robot_backed_up"] == 0
    assert [fleet.cell(number, fleet.now) for number in (0, 1)] == [ways[0][-1], ways[1][-4]]


def test_a_vehicle_that_stands_askew_turns_and_backs_up_to_make_room():
    setup = obtuse_merge(2)
    way = way_between(setup.floor, "a", "join")
    setup.start_cells = way[5:7]
    fleet = PilotedFleet(setup, RADIOS["none"])
    fleet.bodies.vehicles[0].face(fleet.bodies.vehicles[0].heading + radians(15))
    run(fleet, 2)
    robot = fleet.robots[0]
    while not robot.pilot._standstills.backs:
        assert fleet.now < 20
        robot.pilot._standstills.make_room(way[5], robot.progress, is_in_the_way=True)
        run(fleet, 1)
    fleet.follow(0, (), fleet.now)
    run(fleet, 15)
    assert fleet.bodies.stands_on(0, fleet.now) == way[4]


@pytest.mark.parametrize("cells", range(1, 7))
def test_a_beacon_names_as_much_of_the_path_as_fits(cells):
    part = packed(Intent(range(cells), None, range(100, 107), [3.5]), now=3.0)
    heard = unpacked(part, 3.0)
    assert len(part) <= MOST_VEHICLE_BYTES
    assert (heard.path, heard.due) == ((cells - 1, *range(100, 106 + (cells < 5))), [3.5])
