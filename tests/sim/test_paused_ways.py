"""A paused place that lies on the way to a belt."""

import pytest

from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import EJECT, SimSite
from tests.sim.test_fleet_control import KINDS, OTHER, all_arrive, load, order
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


@pytest.mark.parametrize("kind", ["holds", "scanners"])
@pytest.mark.parametrize("is_on_its_way", [False, True], ids=["before-it-parks", "on-its-way-there"])
def test_a_carrier_does_not_wait_at_a_paused_place_for_a_parking_cell_in_it(kind, is_on_its_way):
    """Bug 3481. Its chute is full for a while, and the only parking cells are in the workshop."""
    rows = ["." * 22, "...E" + "." * 16 + "P.", *["." * 20 + "P."] * 3, "........S" + "." * 13, "." * 22]
    fleet_setup = fleet_setup_of(rows, f"radio.range_m = 60\n{KINDS[kind]}", [(3, 3)])
    site = SimSite(fleet_setup, ConfigOverrides(places={"workshop": (18, 0, 21, 6)}))
    site.run(2)
    site.save("a")
    assert site.run(60, site.physics.carriers)
    site.simulation.inject(FaultSpec(kind="full", target="eject", for_s=90), [EJECT])
    if is_on_its_way:
        driver = site.simulation.hosts[0].node._navigator._driver
        assert site.run(90, lambda: driver.route[-1] in fleet_setup.layout.parking, step_s=0.2)
    order(site, "pause", "workshop", True)
    assert all_arrive(site, "a", within_s=300)


def test_a_solid_robot_beside_a_paused_place_does_not_turn_round_by_way_of_it():
    """Bug 3481. Its shortest way by the lanes cuts the place's corner."""
    rows = ["." * 24, "...E" + "." * 20, *["." * 24] * 5, "........S" + "." * 15, "." * 24, "." * 24]
    toml = "radio.range_m = 60\nfleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\n[traffic]"
    site = SimSite(fleet_setup_of(rows, toml, [(14, 0)]), ConfigOverrides(places={"east": (15, 0, 23, 9)}))
    site.simulation.inject(FaultSpec(kind="freeze", for_s=10), [])
    site.run(2)
    order(site, "pause", "east", True)
    site.save("a")
    assert all_arrive(site, "a", within_s=300)
