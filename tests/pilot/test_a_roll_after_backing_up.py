"""A vehicle that has backed up to another on a bend, and drives on."""

from random import Random

from tests.known_issues import expect, known_issue
from tests.pilot.wandering import Wanderers, drawn


@known_issue(2773, "a roll through a bend checks no circle, and swings a rear corner into the one behind")
def test_a_vehicle_that_rolls_off_a_bend_never_touches_the_one_behind_it():
    for walks in (8, 10, 48):
        wanderers = Wanderers(drawn(1017, on_tracks=True))
        wanderers.rng = Random(walks)
        expect(not (contacts := wanderers.run(40)), (walks, contacts))
