"""Promises 3 and 4 for 600 robots as real processes that share a few cores.

Whether a run breaks them depends on the machine, so these marks are not strict, and a pass proves nothing.
"""

import os
from pathlib import Path

import psutil
import pytest

from skerry_testbed.checker import judge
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
fleet = {accel_m_s2 = 2.0, turn_s = 0.5}
battery = {}
stations = {queue = 64, berths = 2, swap_s = 1.4}
radio.mac = "csma"
clocks = {skew_s = 300.0, drift_ppm = 500}
load = [{per_hour = 12000}]
burst = [{at_s = 8, tasks = 1200}, {at_s = 33.5, tasks = 100}]
fault = [{at_s = 15, kind = "split", count = 200, for_s = 18}]
"""


def expect_kept(promise: int, folder: Path, map_name: str, toml: str, *, seed: int, cores: int) -> None:
    if psutil.virtual_memory().available < MEMORY_BYTES:
        pytest.skip("600 robots need more memory")
    (scenario := folder / "case.toml").write_text(f'floor.map = "{ROOT / "scenarios" / map_name}"\n{toml}')
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[:cores])  # the run inherits this
    try:
        with Command("run", scenario, folder / "out", "--seed", seed, "--drain", 0) as run:
            status = run.finish()
    finally:
        os.sched_setaffinity(0, allowed)
    assert "Traceback" not in run.output
    if status == RUN_FAILED:
        pytest.skip("the test bed itself could not keep up on these cores")
    assert status in (0, 1)
    findings = {finding.promise: finding for finding in judge(read_history(run.out)).findings}
    assert not findings[1].broken and not findings[2].broken
    expect(not findings[promise].broken, [str(violation) for violation in findings[promise].violations[:3]])


@known_issue(64, "in a flood, stations list parcels while they are still saving", strict=False)
def test_a_fleet_agrees_within_two_seconds_in_a_flood(tmp_path: Path) -> None:
    expect_kept(3, tmp_path, "hallbrook.map", FLOOD, seed=9301, cores=8)


@known_issue(65, "stations list parcels before the clocks of a starting fleet have met", strict=False)
def test_a_fleet_that_starts_agrees_within_five_seconds(tmp_path: Path) -> None:
    expect_kept(4, tmp_path, "hallbrook.map", START, seed=9304, cores=4)


@known_issue(66, "the merge of 800 tasks on a moving fleet fills the processors", strict=False)
def test_a_moving_fleet_agrees_within_five_seconds_of_a_merge_with_deep_belts(tmp_path: Path) -> None:
    expect_kept(4, tmp_path, "hallbrook-chargers.map", MOVING_STORM, seed=9301, cores=6)
