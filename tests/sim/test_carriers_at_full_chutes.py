"""Carriers whose chute is full, on whole sites with bodies, berths and batteries."""

from unittest.mock import patch

import pytest

from skerry.model.tasks import State, TaskRequest
from skerry.robot.jobs import Purpose
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.sim.test_solid_robots import BODY, ROWS
from tests.world.floors import fleet_setup_of

FLOORS = {"ghosts": "", "a swap time": "[stations]\nswap_s = 1.4\n", "solid": "[traffic]\n"}
PARCELS = "abc"


def waiting(tables, full_s):
    site = SimSite(fleet_setup_of(ROWS, f"fleet.robots = 5\n{BODY}{tables}"))
    site.run(30)
    chute = site.simulation.hosts[EJECT].node
    with patch.object(chute, "on_dock"):  # it hears no carrier until all are loaded and it is full
        for barcode in PARCELS:
            site.save(barcode)
        assert site.run(34, lambda: len(site.physics.carriers()) == len(PARCELS))
        site.simulation.inject(FaultSpec(kind="full", target="eject", for_s=full_s), [EJECT])
    return site


def states(site):
    return {site.ask(HOME, "read", HOME, barcode).status.state for barcode in PARCELS}


@pytest.mark.parametrize("floor", ["a swap time", "solid"])
def test_they_leave_the_berth_free_and_are_unloaded_soon_after_it_is_emptied(floor):
    site, used_s = waiting(FLOORS[floor], 340), 0
    site.run(40)
    robots = [site.simulation.hosts[robot].node for robot in site.physics.carriers()]
    for _ in range(300):
        site.run(1)
        used_s += any(robot._state.docking.name == "IN_BERTH" for robot in robots)
    assert used_s < 60 and states(site) == {State.PICKED_UP}
    assert site.run(60, lambda: states(site) == {State.DELIVERED})


@pytest.mark.parametrize("floor", FLOORS)
def test_they_charge_with_their_parcels_aboard_if_the_wait_is_longer_than_a_battery_lasts(floor):
    battery = "[battery]\nrun_s = 500\nidle_share = 1.0\ncharge_s = 40\nplug_s = 2\nstart = [0.7, 0.9]\n"
    site, purposes = waiting(FLOORS[floor] + battery, 560), set()
    robots = [site.simulation.hosts[robot].node for robot in site.physics.carriers()]
    for _ in range(560):
        site.run(1)
        purposes |= {robot.job.purpose for robot in robots}
        assert all(robot._state.charge > 0 for robot in robots)
    assert Purpose.TOP_UP in purposes
    assert site.run(120, lambda: states(site) == {State.DELIVERED})


def test_they_are_not_taken_for_lost_while_they_queue_for_a_charger():
    battery = "[battery]\nrun_s = 500\nidle_share = 0.02\ncharge_s = 40\nplug_s = 450\nstart = [0.2, 0.2]\n"
    site = waiting(FLOORS["a swap time"] + battery, 540)
    robots = [site.simulation.hosts[robot].node for robot in site.physics.carriers()]
    site.run(540 + 600)
    assert Purpose.TOP_UP in {robot.job.purpose for robot in robots}
    assert site.run(900, lambda: states(site) == {State.DELIVERED}, step_s=10)


def test_a_carrier_that_restarts_on_its_way_to_a_charger_still_charges_first():
    rows = ["..C" + "." * 96 + "E" + "." * 97 + "C..", "." * 200, "S" + "." * 198 + "S"]
    site = SimSite(fleet_setup_of(rows, "fleet.robots = 1\n[battery]\nrun_s = 2000\n"), charges=[0.14])
    site.run(60)
    site.ask(HOME, "submit", TaskRequest("p", EJECT, overflow=EJECT + 1))
    assert site.run(400, site.physics.carriers)
    site.simulation.inject(FaultSpec(kind="full", target="eject"), [EJECT])
    assert site.run(120, lambda: site.simulation.hosts[0].node.job.purpose is Purpose.TOP_UP)
    site.crash(0, for_s=1)
    site.run(2)
    assert site.run(20, lambda: site.simulation.hosts[0].node.job.purpose is Purpose.TOP_UP)
    assert site.run(900, lambda: site.has_ended("p"), step_s=10)
    assert site.ask(HOME, "read", HOME, "p").status.state is State.DELIVERED and not site.physics.flat


def test_so_does_one_that_has_lost_its_disk_and_would_not_get_back_from_the_chute_on_its_label():
    rows = ["..E" + "." * 146 + "C", "." * 150, "S" + "." * 148 + "S"]
    setup = fleet_setup_of(rows, "fleet.robots = 1\n[battery]\nrun_s = 600\ncharge_s = 40\n")
    setup.start_cells = [setup.floor.cell_at(2, 0)]
    site = SimSite(setup, charges=[0.42])
    site.run(0.5)
    site.ask(HOME, "submit", TaskRequest("p", EJECT, overflow=EJECT + 1))
    assert site.run(10, site.physics.carriers, step_s=0.1)
    site.simulation.inject(FaultSpec(kind="full", target="eject"), [EJECT])
    site.run(95)
    site.simulation.inject(FaultSpec(kind="crash", for_s=1, disk="empty"), [0])
    site.run(600, lambda: site.has_ended("p"), step_s=10)
    assert site.ask(HOME, "read", HOME, "p").status.state is State.DELIVERED and not site.physics.flat
