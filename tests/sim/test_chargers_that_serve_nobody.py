"""A charger that can't be used costs only that charger. A solid robot takes another, and doesn't run flat."""

import pytest
from msgspec.structs import replace

from skerry.model.ports import Docking
from tests.known_issues import expect, known_issue
from tests.sim.sim_site import SimSite
from tests.world.floors import fleet_setup_of

ROWS = ["....E.....S.....", *["." * 16] * 3, "@@@.@@@@@@@@.@@@", "@@@C@@@@@@@@C@@@"]
NEAR, MOUTH, BESIDE = (3, 5), (3, 4), (2, 2)
BATTERY = "fleet.accel_m_s2 = 1\nfleet.turn_s = 1\n[battery]\nrun_s = 5400\ncharge_s = 600\n"
LOW = 0.018  # enough for a minute and a half of driving, and the far charger is 13 m away
PLUG_PATIENCE_S = 30  # after so long without current, the driver of a real vehicle says that it waits


def has_charged(site: SimSite) -> bool:
    def charge() -> float:
        return site.physics.charges(site.now)[0]

    assert site.run(1500, lambda: site.physics.flat or charge() > 2 * LOW)
    return not site.physics.flat


@pytest.mark.parametrize(
    "dead_at", [NEAR, pytest.param(MOUTH, marks=known_issue(4108, "it tries the same charger again"))]
)
def test_a_dead_vehicle_on_the_way_to_a_charger_runs_no_robot_flat(dead_at):
    setup = fleet_setup_of(ROWS, BATTERY + "[traffic]\ntow_s = 10000", [BESIDE, dead_at])
    site = SimSite(setup, charges=[LOW, 0.5])
    site.crash(1)
    expect(has_charged(site), f"it is flat after {site.now:.0f} s")


@pytest.mark.parametrize(
    "is_solid", [False, pytest.param(True, marks=known_issue(4107, "it never calls the charger unusable"))]
)
def test_a_robot_leaves_a_charger_that_gives_no_current(is_solid):
    setup = fleet_setup_of(ROWS, BATTERY + "[traffic]" * is_solid, [BESIDE])
    site, dead = SimSite(setup, charges=[LOW]), NEAR[1] * setup.floor.width + NEAR[0]
    physics, state, arrivals = site.physics, site.physics.state, []
    physics._chargers -= {dead}

    def as_a_driver_tells_it(robot, now):
        told = state(robot, now)
        if told.cell != dead or told.goal is not None:
            return told
        arrivals.append(now)
        is_patient = now < arrivals[0] + PLUG_PATIENCE_S
        return replace(told, docking=Docking.ON_CHARGER if is_patient else Docking.WAITING_FOR_CHARGER)

    physics.state = as_a_driver_tells_it
    assert site.run(60, lambda: arrivals)
    expect(has_charged(site), f"it is flat after {site.now:.0f} s")
