"""A paused place that lies on the way to a belt."""

from skerry_testbed.sim.fleet import ConfigOverrides
from tests.sim.sim_site import EJECT, SimSite
from tests.sim.test_fleet_control import OTHER, load, order
from tests.world.floors import fleet_setup_of


def test_a_belt_behind_a_paused_place_draws_no_robot_away_from_the_others():
    rows = ["E" + "." * 28 + "S", *["." * 30] * 5, "." * 20 + "E" + "." * 8 + "S"]
    fleet_setup = fleet_setup_of(rows, "radio.range_m = 60", [(20, 3), (22, 5)])
    site = SimSite(fleet_setup, ConfigOverrides(places={"aisle": (5, 0, 6, 6)}))
    site.run(2)
    order(site, "pause", "aisle", True)
    load(site, 1)
    site.run(60)
    site.save("elsewhere", EJECT + 1, at=OTHER)
    assert site.run(90, site.physics.carriers), "both robots stand in the paused place"
