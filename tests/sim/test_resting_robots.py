"""A drained robot stays parked for as long as a station says by radio that it is still drained."""

import pytest

from skerry.floors.layout import Role
from skerry.model.ports import Docking
from skerry.model.tasks import StatusCode
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import HOME, SimSite
from tests.sim.test_solid_robots import ROWS
from tests.world.floors import fleet_setup_of


def cells_visited(site, for_s):
    cells = set()
    site.run(for_s, lambda: cells.add(site.physics.state(0, site.now).cell), step_s=0.2)
    return cells


@pytest.mark.parametrize("toml", ["[traffic]", "stations.swap_s = 1"])
def test_a_drained_robot_comes_to_rest_and_works_again_once_it_is_put_back(toml):
    """Bug 2031. The drain and undoing of another robot don't move it either."""
    site = SimSite(fleet_setup_of(ROWS, toml, [(8, 5), (20, 5)]))
    site.run(1)
    assert all(site.ask(HOME, "drain_robot", robot, True).code is StatusCode.OK for robot in (0, 1))
    site.run(60)
    cells = cells_visited(site, 100)
    assert site.ask(HOME, "drain_robot", 1, False).code is StatusCode.OK
    assert len(cells | cells_visited(site, 100)) == 1 and site.physics.docking(0) is Docking.NONE
    site.crash(1)
    assert site.ask(HOME, "drain_robot", 0, False).code is StatusCode.OK
    site.save("p")
    assert site.run(60, lambda: site.physics.carriers() == [0])


def test_a_drained_robot_that_hears_no_station_goes_on_asking_at_a_dock():
    fleet_setup = fleet_setup_of(ROWS, "[traffic]", [(8, 5)])
    site = SimSite(fleet_setup)
    site.simulation.inject(FaultSpec(kind="mute"), [0])
    site.run(1)
    assert site.ask(HOME, "drain_robot", 0, True).code is StatusCode.OK
    site.save("p")
    site.run(100)
    assert {Role.BERTH, Role.PARKING} <= {fleet_setup.layout.roles[cell] for cell in cells_visited(site, 100)}


def test_a_resting_robot_asks_elsewhere_once_its_station_falls_silent():
    site, other = SimSite(fleet_setup_of(ROWS, "[traffic]", [(4, 5)])), HOME + 1
    site.run(1)
    assert site.ask(HOME, "drain_robot", 0, True).code is StatusCode.OK
    site.run(60)
    assert site.ask(HOME, "drain_robot", 0, False).code is StatusCode.OK
    site.crash(HOME)
    assert site.run(300, lambda: not site.simulation.hosts[0].node.drained, step_s=0.5)
    assert site.physics.state(0, site.now).cell in site.simulation.fleet_setup.layout.bays[other].berths
