"""A third of Hallbrook, with solid robots and waves, is short of processors for half a minute (bug 730)."""

import tomllib

import pytest

from skerry import auction
from skerry_testbed.checker import Evidence, findings, judge
from skerry_testbed.checker.metrics.allocation import parcel_metrics
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim.simulation import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import scenario_of
from tests.runtime.bench import ROOT

pytestmark = pytest.mark.full

ROWS, CORES, SCARCE_FROM_S, SCARCE_UNTIL_S = 36, 1.5, 20, 50
SCENARIO = """
seed = 1
fleet = {robots = 300, accel_m_s2 = 2.0, turn_s = 0.5}
battery = {run_s = 10800, charge_s = 600}
stations.berths = 2
traffic = {}
chutes = {per_destination = 3, holds = 60, empty_s = [45, 90]}
radio.mac = "csma"
clocks = {skew_s = 30.0, drift_ppm = 200}
load = [{per_hour = 6500, induct_zipf = 0.1, eject_zipf = 0.5, reshuffle_s = 300, from_s = 10}]
"""


@pytest.fixture
def simulation_with(tmp_path):
    kind, _, width, word, *rows = (ROOT / "scenarios" / "hallbrook-chargers.map").read_text().splitlines()
    rows = rows[:ROWS] + ["." * len(rows[0])] * 3
    (part := tmp_path / "part.map").write_text("\n".join([kind, f"height {len(rows)}", width, word, *rows]))

    def simulation_with(cores, duration_s):
        tables = tomllib.loads(f'floor.map = "{part}"\nduration_s = {duration_s}\n{SCENARIO}')
        scenario = scenario_of(tables, "the test")
        strategy = auction.tuned(auction.AuctionConfig.of(busy_robots=85))
        return Simulation(FleetSetup(scenario, scenario.read_floor()), strategy, MemoryWriter, cores=cores)

    return simulation_with


def test_half_a_minute_after_a_shortage_every_promise_is_kept_and_allocation_is_prompt(
    simulation_with, monkeypatch
):
    judged_from_s, end_s = SCARCE_UNTIL_S + 30, SCARCE_UNTIL_S + 45
    simulation = simulation_with(lambda t: 0.33 if SCARCE_FROM_S <= t < SCARCE_UNTIL_S else CORES, end_s)
    simulation.run(0)
    monkeypatch.setattr(findings, "EXAMPLES", 10**6)
    evidence = Evidence(history := simulation.writer.history())
    assert not [str(found) for found in judge(evidence).violations if found.t >= judged_from_s]
    came, loaded = (
        sum(one.t >= SCARCE_UNTIL_S for one in history.of(kind)) for kind in (events.Submit, events.Handover)
    )
    assert loaded > came > 50
    parcels = [one for one in parcel_metrics(evidence) if judged_from_s <= one.t < end_s - 3]
    assert max(one.allocation_s for one in parcels) <= 1


@pytest.mark.parametrize("wait_ms", [30, 150])
def test_a_late_fleet_does_no_more_work_than_a_prompt_one(simulation_with, wait_ms):
    """Nodes get a processor only every so often, but then all that they want, so nothing caps their work."""

    def work_us(every_ms):
        def cores(t):
            return 999 if t < SCARCE_FROM_S or round(1000 * t) % every_ms == 0 else 0

        simulation = simulation_with(cores, SCARCE_UNTIL_S)
        used_us = simulation.processors.used_us
        simulation.run(0, lambda second: second == SCARCE_FROM_S and used_us.clear())
        return used_us.total()

    assert work_us(wait_ms) <= work_us(1)
