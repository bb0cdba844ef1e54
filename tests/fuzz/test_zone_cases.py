"""The fuzzer's sites with mirrors and zones, and what the checker excuses on them."""

from multiprocessing import Pool

import pytest

from skerry.auction import STRATEGY
from skerry.floors.floor import map_text, parse_floor
from skerry.ledger.placement import Placement
from skerry.model.node_names import IDS
from skerry_testbed.checker import Evidence, judge
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from skerry_testbed.fuzz.write_off_operator import draw_write_off_case, is_write_off
from skerry_testbed.fuzz.zone_cases import MIRROR_WRITE_OFF_SEEDS, ZONE_SEEDS, with_zones
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import FaultSpec, parse_scenario
from tests.fuzz.test_site_operator import trial_of

ONE_TASK = "duration_s = 8\nfleet.robots = 1\nburst = [{ at_s = 7, tasks = 1 }]"


def test_only_the_new_seeds_have_mirrors():
    chosen = with_zones([], range(64))
    assert (len(chosen), sum(map(is_write_off, chosen))) == (16, 4)
    assert all(draw_write_off_case(seed).mirrors for seed in MIRROR_WRITE_OFF_SEEDS[:5])
    assert not any(case.mirrors or case.zones for case in map(draw_any_case, (0, 200_000_000, 500_000_000)))


@pytest.mark.parametrize("heeds_zones", [True, False])
def test_a_ledger_that_ignores_the_zones_has_no_excuse_when_one_is_lost(heeds_zones, monkeypatch):
    if not heeds_zones:
        on_plan = Placement.on_plan
        monkeypatch.setattr(Placement, "on_plan", lambda placement, hosts, _: on_plan(placement, hosts))
    zones = dict(zip((IDS["induct"][0], *IDS["mirror"][:8]), "aaabbbccc", strict=True))
    setup = FleetSetup(parse_scenario(ONE_TASK), parse_floor(map_text(["E...S"])), 8, zones)
    simulation = Simulation(setup, STRATEGY, MemoryWriter)
    power_cut = FaultSpec(kind="crash", for_s=35), [node for node in zones if zones[node] == "b"]
    simulation.timeline.after(6000, lambda: simulation.inject(*power_cut))
    simulation.run()
    findings = judge(Evidence(simulation.writer.history())).findings
    assert [finding.promise for finding in findings if finding.violations] == ([] if heeds_zones else [6])


@pytest.mark.full
def test_a_fixed_sample_passes_and_changes_mirrors_and_zones():
    with Pool(4) as pool:
        trials = pool.map(trial_of, [*ZONE_SEEDS[:24], *MIRROR_WRITE_OFF_SEEDS[:6]], chunksize=1)
    assert not [trial.seed for trial in trials if trial.failures]
    reached = {path for trial in trials for path in trial.reached}
    assert reached >= {"site operator: add: mirror", "site operator: deal the zones anew", "ledger_sealed"}
