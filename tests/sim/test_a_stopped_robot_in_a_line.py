"""A solid robot that has stopped in a belt's line holds up the robots behind it only briefly."""

import pytest

from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import HOME, SimSite
from tests.world.floors import fleet_setup_of

ROWS = [
    "....................",
    ".....E..............",
    *["...................."] * 6,
    ".....S..............",
    "....................",
]
FLEET = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\nstations.berths = 2\n[traffic]"


def site_with_a_line() -> SimSite:
    """Robots 0 and 1 are in the berths, robot 2 is at the head of the line, and robot 3 is behind it."""
    empty = fleet_setup_of(ROWS, FLEET, [(0, 5)])
    site = SimSite(fleet_setup_of(ROWS, FLEET, list(map(empty.floor.xy, empty.layout.bays[HOME].cells[:4]))))
    site.run(5)
    return site


def third_loading_s(site: SimSite, robot: int) -> float:
    """The third parcel comes as the robots in the berths leave with the first two."""
    site.save("P1")
    site.save("P2")
    site.run(3)
    began_s = site.now
    site.save("P3")
    assert site.run(120, lambda: site.physics.handling(robot, site.now), step_s=0.1)
    return site.now - began_s


@pytest.mark.parametrize("kind", ["pause", "crash"])
def test_the_robot_behind_a_silent_one_passes_it_as_soon_as_a_parcel_waits(kind):
    site = site_with_a_line()
    site.simulation.inject(FaultSpec(kind=kind), [2])
    assert third_loading_s(site, robot=3) < 7


def test_nobody_passes_a_robot_that_is_heard():
    site = site_with_a_line()
    assert third_loading_s(site, robot=2) < 8
    site.run(10)
    assert site.simulation.writer.history().counters["robot_passed_in_line"] == 0
