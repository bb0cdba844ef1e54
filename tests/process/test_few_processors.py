"""The promises for hundreds of robots as real processes that share a few cores.

Whether a run breaks 3 or 4 depends on the machine, so those marks are not strict.
"""

import os

import psutil
import pytest

from skerry_testbed.checker import findings, judge
from skerry_testbed.checker.promises.agreement import MERGED_S
from skerry_testbed.history import read_history
from tests.known_issues import expect, known_issue
from tests.process.tiny_floor import Command
from tests.runtime.bench import ROOT

pytestmark = pytest.mark.full

MEMORY_BYTES = 12e9
RUN_FAILED = 3

FLOOD = """
duration_s = 12
stations.queue = 96
clocks.skew_s = 300.0
burst = [{at_s = 5, tasks = 2200}]
fault = [{at_s = 0, kind = "freeze", for_s = 20}]
"""
START = """
duration_s = 12
clocks = {skew_s = 30.0, drift_ppm = 200}
load = [{per_hour = 12000, induct_zipf = 0.4, eject_zipf = 0.5, reshuffle_s = 300}]
"""
MOVING_STORM = """
duration_s = 42
fleet = {robots = 300, accel_m_s2 = 2.0, turn_s = 0.5}
battery = {}
stations = {queue = 64, berths = 2, swap_s = 1.4}
radio.mac = "csma"
clocks = {skew_s = 300.0, drift_ppm = 500}
load = [{per_hour = 6000, from_s = 8}]
burst = [{at_s = 8, tasks = 600}, {at_s = 33.5, tasks = 100}]
fault = [{at_s = 15, kind = "split", count = 100, for_s = 18}]
"""
OVERLOAD = """
duration_s = 35
load = [{per_hour = 12000, induct_zipf = 0.4, eject_zipf = 0.5}]
"""
MERGE_AT_S = 15 + 18


@pytest.fixture
def violations_in(tmp_path, monkeypatch):
    """Runs a scenario on so many cores, and gives every violation that the checker finds."""

    def run(toml, map_name, *, seed, cores):
        scenario = tmp_path / "case.toml"
        scenario.write_text(f'floor.map = "{ROOT / "scenarios" / map_name}"\n{toml}')
        os.sched_setaffinity(0, sorted(allowed)[:cores])  # the run inherits this
        with Command("run", scenario, tmp_path / "out", "--seed", seed, "--drain", 0) as command:
            os.sched_setaffinity(0, allowed)
            status = command.finish()
        assert "Traceback" not in command.output
        if status == RUN_FAILED:
            pytest.skip("the test bed itself could not keep up on these cores")
        assert status in (0, 1)
        violations = judge(read_history(command.out)).violations
        assert not [found for found in violations if found.promise in (1, 2)]
        return violations

    if psutil.virtual_memory().available < MEMORY_BYTES:
        pytest.skip("so many robots need more memory")
    monkeypatch.setattr(findings, "EXAMPLES", 10**6)
    allowed = os.sched_getaffinity(0)
    return run


def expect_kept(promise, violations, from_s=0.0):
    broken = [str(found) for found in violations if found.promise == promise and found.t >= from_s]
    expect(not broken, broken[:3])


@known_issue(
    64, "each station lists the first parcels of a flood while all are still saving", shows_in="5 runs of 5"
)
def test_a_fleet_agrees_within_two_seconds_in_a_flood(violations_in):
    expect_kept(3, violations_in(FLOOD, "hallbrook.map", seed=9301, cores=8))


@known_issue(
    65, "stations list parcels before the clocks of a starting fleet have met", shows_in="0 runs of 3"
)
def test_a_fleet_that_starts_agrees_within_five_seconds(violations_in):
    expect_kept(4, violations_in(START, "hallbrook.map", seed=9304, cores=4))


@known_issue(66, "the merge of many tasks on a moving fleet fills the processors", shows_in="1 run of 3")
def test_a_moving_fleet_agrees_within_five_seconds_of_a_merge_with_deep_belts(violations_in):
    violations = violations_in(MOVING_STORM, "hallbrook-chargers.map", seed=9301, cores=2)
    expect_kept(4, violations, from_s=MERGE_AT_S + MERGED_S)


@known_issue(
    730, "stations that wait long for a processor never finish forming their ledgers", shows_in="3 runs of 3"
)
@pytest.mark.alone
@pytest.mark.parametrize("cores", [2, 1])
def test_a_hall_on_too_few_processors_refuses_no_task(violations_in, cores):
    expect_kept(6, violations_in(OVERLOAD, "hallbrook.map", seed=9305, cores=cores))
