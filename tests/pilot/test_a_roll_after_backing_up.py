"""A vehicle that has backed up to another on a bend, and drives on."""

from random import Random

from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from tests.pilot.test_pilot import TOML, run
from tests.pilot.wandering import Wanderers, drawn
from tests.world.floors import fleet_setup_of, open_rows


def test_a_vehicle_that_rolls_off_a_bend_never_touches_the_one_behind_it():
    for walks in (8, 10, 48):
        wanderers = Wanderers(drawn(1017, on_tracks=True))
        wanderers.rng = Random(walks)
        assert wanderers.run(40) == [], walks


def test_a_vehicle_just_short_of_a_middle_and_aside_checks_its_circle_before_it_swings_towards_it():
    toml = f"fleet.robots = 2\n{TOML.replace('turn_s = 0.5', 'turn_s = 0')}position_error_m = 0"
    setup = fleet_setup_of(open_rows(20, 20), toml)
    setup.start_cells = cells = [210, 230]
    fleet = PilotedFleet(setup, RADIOS["none"])
    middle = fleet.bodies.middles.point(cells[0])
    for vehicle, cell, short_m in zip(fleet.bodies.vehicles, cells, (0.05, 0.785), strict=True):
        vehicle.place(middle.x_m + 0.02, middle.y_m - short_m, cell)
    fleet.robots[0].progress = fleet.bodies.vehicles[0].progress()
    fleet.robots[1].stays_until_s = 60
    fleet.follow(0, (190,), 0.0)
    heading = fleet.bodies.vehicles[0].heading
    run(fleet, 2)
    assert fleet.bodies.vehicles[0].heading == heading and fleet.robots[0].progress.field_violated
