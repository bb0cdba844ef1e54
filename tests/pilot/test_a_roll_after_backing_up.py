"""A vehicle that has backed up to another on a bend, and drives on."""

from random import Random

from tests.pilot.wandering import Wanderers, drawn


def test_a_vehicle_that_rolls_off_a_bend_never_touches_the_one_behind_it():
    for walks in (8, 10, 48):
        wanderers = Wanderers(drawn(1017, on_tracks=True))
        wanderers.rng = Random(walks)
        assert wanderers.run(40) == [], walks
