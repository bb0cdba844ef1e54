"""Vehicles that shuttle and turn round beside each other, on two parallel tracks."""

from random import Random

from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.fuzz.lif_sketch import Sketch
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from tests.pilot.test_pilot import TOML, run


def side_by_side(apart_m):
    """A ring whose waist is two such tracks. Also gives seven pairs of neighbouring cells on each."""
    sketch, north = Sketch(), apart_m * 1j
    places = 0j, 24 + 0j, 30 - 6j, 30 + 7j, 24 + north, north, -6 + 7j, -6 - 6j
    for name, place in zip("abcdefgh", places, strict=True):
        sketch.node(place, name)
    sketch.track(*"bcde")
    sketch.track(*"fgha")
    sketch.track(*"ab", both_ways=True)
    sketch.track(*"ef", both_ways=True)
    sketch.station("c", "pick")
    sketch.station("d", "drop")
    floor, beats = sketch.floor(), []
    for first, last in ("ab", "fe"):
        steps, way = floor.steps_to(floor.ground.cell_at(last)), [floor.ground.cell_at(first)]
        while steps[way[-1]]:
            way.append(min(floor.ways_out(way[-1]), key=steps.__getitem__))
        beats += (way[place : place + 2] for place in range(1, 20, 3))
    return floor, beats


def contacts(apart_m):
    """Each vehicle drives to and fro between the cells of one pair, for three minutes and with no radio."""
    floor, beats = side_by_side(apart_m)
    setup = FleetSetup(parse_scenario(f"seed = 2\nfleet.robots = {len(beats)}\n{TOML}"), floor)
    setup.start_cells = [beat[0] for beat in beats]
    fleet, rng = PilotedFleet(setup, RADIOS["none"]), Random(2)
    for _ in range(180):
        for robot, beat in zip(fleet.robots, beats, strict=True):
            if robot.pilot.is_at_rest and (here := robot.pilot.stop_cell) in beat:
                goal = beat[rng.randrange(2)]
                fleet.follow(robot.number, () if goal == here else (goal,), fleet.now)
        run(fleet, 1)
    assert sum(vehicle.driven_m for vehicle in fleet.bodies.vehicles) > 100
    return find_contacts([fleet.bodies.poses.take(fleet.now)])


def test_vehicles_on_tracks_that_are_a_metre_apart_never_touch():
    assert contacts(1.0) == []


def test_vehicles_on_tracks_that_only_just_let_one_turn_never_touch():
    assert contacts(0.85) == []
