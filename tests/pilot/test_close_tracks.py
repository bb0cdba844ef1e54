"""Vehicles that shuttle and turn round beside each other, on two parallel tracks."""

from math import pi
from random import Random

from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.fuzz.lif_sketch import Sketch
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario
from tests.pilot.test_pilot import TOML, run

_POSES = (0.0, 0.0, 0.0), (0.08, 0.845, pi / 4), (1.15, 0.0, 0.0)  # from a cell's middle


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


def test_a_vehicle_that_keeps_being_barred_beside_a_half_turned_one_does_not_drift_into_its_corner():
    """A dead vehicle bars its way after 15 cm. Its navigator knows no other, and sends it there again."""
    floor, beats = side_by_side(0.845)
    (start, onward), driven_m = beats[0], 0.0
    for seed in range(8):
        setup = FleetSetup(parse_scenario(f"seed = {seed}\nfleet.robots = 3\n{TOML}"), floor)
        setup.start_cells = [start, beats[7][0], floor.ways_out(onward)[0]]
        fleet = PilotedFleet(setup, RADIOS["none"])
        middle = fleet.bodies.middles.point(start)
        for vehicle, (x_m, y_m, heading) in zip(fleet.bodies.vehicles, _POSES, strict=True):
            vehicle.face(heading)
            vehicle.place(middle.x_m + x_m, middle.y_m + y_m, vehicle.cell)
            vehicle.err_by(0.0, 0.015 * (vehicle.number == 1))
            vehicle.writer.stands_anew(0.0)
        for number in (1, 2):
            fleet.bodies.hold(number, True, 0.0)
        for _ in range(200):
            fleet.follow(0, (onward,) * (fleet.robots[0].pilot.stop_cell == start), fleet.now)
            run(fleet, 2)
        assert not find_contacts([fleet.bodies.poses.take(fleet.now)]), seed
        driven_m += fleet.bodies.vehicles[0].driven_m
    assert driven_m > 1
