"""A vehicle that has backed up to another on a bend, and drives on."""

from random import Random

from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from tests.pilot.test_pilot import TOML, run
from tests.pilot.wandering import Wanderers, drawn
from tests.world.floors import fleet_setup_of, open_rows


def test_a_vehicle_that_rolls_off_a_bend_never_touches_the_one_behind_it():
    for walks in (8, 10, 48):
        wanderers = Wanderers(drawn(1017, on_tracks=True))
        wanderers.rng = Random(walks)
        assert wanderers.run(40) == [], walks


def just_ahead_of_another(short_m, aside_m):
    """A vehicle so far short of a middle and aside, with another 3.5 cm behind it, is told to drive on."""
    toml = f"fleet.robots = 2\n{TOML.replace('turn_s = 0.5', 'turn_s = 0')}position_error_m = 0"
    setup = fleet_setup_of(open_rows(20, 20), toml)
    setup.start_cells = cells = [210, 230]
    fleet = PilotedFleet(setup, RADIOS["none"])
    middle = fleet.bodies.middles.point(cells[0])
    for vehicle, cell, behind_m in zip(fleet.bodies.vehicles, cells, (0, 0.735), strict=True):
        vehicle.place(middle.x_m + aside_m, middle.y_m - short_m - behind_m, cell)
    fleet.robots[0].progress = fleet.bodies.vehicles[0].progress()
    fleet.robots[1].stays_until_s = 60
    fleet.follow(0, (190,), 0.0)
    return fleet


def test_a_vehicle_short_of_a_middle_and_far_aside_checks_its_circle_before_it_swings_towards_it():
    fleet = just_ahead_of_another(0.15, 0.06)
    heading = fleet.bodies.vehicles[0].heading
    run(fleet, 2)
    assert fleet.bodies.vehicles[0].heading == heading and fleet.robots[0].progress.field_violated


def test_one_that_is_only_a_little_aside_drives_straight_on_until_it_has_room():
    fleet = just_ahead_of_another(0.05, 0.02)
    run(fleet, 10)
    assert fleet.bodies.stands_on(0, fleet.now) == 190
    assert not find_contacts([fleet.bodies.poses.take(fleet.now)])
