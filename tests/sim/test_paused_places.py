"""What a paused place does to the rest of the site."""

import pytest

from skerry_testbed.sim.fleet import ConfigOverrides
from tests.sim.sim_site import EJECT, SimSite
from tests.sim.test_fleet_control import KINDS, OTHER, ROWS, all_arrive, load, order
from tests.world.floors import fleet_setup_of


@pytest.mark.parametrize("kind", ["ghosts", "holds"])
def test_a_paused_belt_draws_no_robot_away_from_the_others(kind):
    fleet_setup = fleet_setup_of(ROWS, f"radio.range_m = 60\n{KINDS[kind]}", [(20, 3), (22, 5)])
    site = SimSite(fleet_setup, ConfigOverrides(places={"belt": (0, 0, 4, 2)}))
    site.run(2)
    order(site, "pause", "belt", True)
    barcodes = load(site, 3)
    site.run(60)
    site.save("elsewhere", EJECT + 1, at=OTHER)
    assert site.run(90, site.physics.carriers)
    order(site, "pause", "belt", False)
    assert all_arrive(site, barcodes)
