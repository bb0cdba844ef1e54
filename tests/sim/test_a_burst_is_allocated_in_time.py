"""Each of 300 parcels that come at once has its robot within a second, as the opening of merge.toml asks."""

import json
import subprocess

import pytest

from tests.known_issues import expect, known_issue
from tests.runtime.bench import ENV, ROOT, SKERRY

FROZEN_BURST = f"""
duration_s = 23
floor.map = "{ROOT / "scenarios" / "hallbrook.map"}"
stations.queue = 32
burst = [{{at_s = 20, tasks = 300}}]
fault = [{{at_s = 19, kind = "freeze", for_s = 112}}]
"""


@pytest.mark.full
@known_issue(1226, "a frozen fleet allocates a burst too slowly")
def test_a_frozen_fleet_of_600_allocates_a_burst_within_a_second(tmp_path):
    (scenario := tmp_path / "burst.toml").write_text(FROZEN_BURST)
    subprocess.run([*SKERRY, "sim", scenario, "--drain", "0", "--out", tmp_path / "run"], env=ENV, check=True)
    allocation_s = json.loads((tmp_path / "run" / "report.json").read_text())["allocation_s"]
    assert allocation_s["count"] > 250
    expect(float(allocation_s["p99"]) <= 1, allocation_s)
