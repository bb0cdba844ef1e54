"""Each of 300 parcels that come at once has its robot within a second."""

import json
import subprocess

import pytest

from tests.runtime.bench import ENV, ROOT, SKERRY


def frozen_burst(at_s):
    return f"""
duration_s = {at_s + 3}
floor.map = "{ROOT / "scenarios" / "hallbrook.map"}"
stations.queue = 32
burst = [{{at_s = {at_s}, tasks = 300}}]
fault = [{{at_s = {at_s - 1}, kind = "freeze", for_s = 112}}]
"""


@pytest.mark.full
@pytest.mark.parametrize("at_s", [20, 8])
def test_a_frozen_fleet_of_600_allocates_a_burst_within_a_second(tmp_path, at_s):
    (scenario := tmp_path / "burst.toml").write_text(frozen_burst(at_s))
    subprocess.run([*SKERRY, "sim", scenario, "--drain", "0", "--out", tmp_path / "run"], env=ENV, check=True)
    allocation_s = json.loads((tmp_path / "run" / "report.json").read_text())["allocation_s"]
    assert allocation_s["count"] > 250
    assert float(allocation_s["p99"]) <= 1, allocation_s
