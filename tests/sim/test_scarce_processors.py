"""The promises for hundreds of robots whose processors are too few, on virtual time."""

import tomllib

import pytest

from skerry import auction
from skerry_testbed.checker import findings, judge
from skerry_testbed.checker.promises.agreement import MERGED_S
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim.simulation import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import scenario_of
from tests.known_issues import expect, known_issue
from tests.process.test_few_processors import FLOOD, MERGE_AT_S, MOVING_STORM, OVERLOAD, START
from tests.runtime.bench import ROOT

SMALL = "duration_s = 20\nfleet.robots = 30\nload = [{per_hour = 3000}]"


def history_of(toml, map_name, *, seed, cores, **changes):
    tables = tomllib.loads(f'floor.map = "{ROOT / "scenarios" / map_name}"\n{toml}')
    scenario = scenario_of(tables | changes | {"seed": seed}, "the test")
    fleet_setup = FleetSetup(scenario, scenario.read_floor())
    simulation = Simulation(fleet_setup, auction.STRATEGY, MemoryWriter, cores=lambda t: cores)
    simulation.run(0)
    return simulation.writer.history(), simulation.processors


@pytest.fixture
def expect_kept(monkeypatch):
    def expect_kept(promise, *case, from_s=0.0, **more):
        history, _ = history_of(*case, **more)
        violations = judge(history).violations
        assert history.of(events.Submit) and not [found for found in violations if found.promise in (1, 2)]
        broken = [str(found) for found in violations if found.promise == promise and found.t >= from_s]
        expect(not broken, broken[:3])

    monkeypatch.setattr(findings, "EXAMPLES", 10**6)
    return expect_kept


def test_nodes_get_no_more_than_their_cores_and_one_seed_still_gives_one_history():
    (short, scarce), (again, _), (_, plenty) = (
        history_of(SMALL, "small.map", seed=1, cores=cores) for cores in (0.05, 0.05, 8)
    )
    assert scarce.used_us.total() == pytest.approx(0.05 * 20e6, rel=0.1)
    assert plenty.used_us.total() > 1.5 * scarce.used_us.total()
    assert short.of(events.Ack) == again.of(events.Ack)


@pytest.mark.full
@known_issue(64, "a client's reads of the whole flood starve the stations for 2 s")
def test_a_fleet_agrees_within_two_seconds_in_a_flood(expect_kept):
    for seed, cores in (9301, 7), (9301, 4), (9302, 5), (9303, 4), (9304, 4), (9305, 5):
        expect_kept(3, FLOOD, "hallbrook.map", seed=seed, cores=cores, duration_s=20)


@pytest.mark.full
def test_a_fleet_that_starts_agrees_within_five_seconds(expect_kept):
    expect_kept(4, START, "hallbrook.map", seed=9304, cores=3, duration_s=20)


@pytest.mark.full
@known_issue(66, "a starved station names a robot at its dock for over 5 s")
def test_a_moving_fleet_agrees_within_five_seconds_of_a_merge_with_deep_belts(expect_kept):
    from_s = MERGE_AT_S + MERGED_S
    for seed in range(9301, 9307):
        expect_kept(4, MOVING_STORM, "hallbrook-chargers.map", seed=seed, cores=1.6, from_s=from_s)


@pytest.mark.full
@known_issue(730, "stations that wait long for a processor never finish forming their ledgers")
def test_a_hall_on_too_few_processors_refuses_no_task(expect_kept):
    expect_kept(6, OVERLOAD, "hallbrook.map", seed=9305, cores=0.8)
