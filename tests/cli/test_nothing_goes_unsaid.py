"""A command tells its user of what is wrong, and of what it has left out."""

import json
import re

import pytest

from tests.process.tiny_floor import scenario_in
from tests.runtime.bench import bench, eventually, skerry


@pytest.fixture(scope="module")
def site_with_a_dead_station(tmp_path_factory):
    with bench(tmp_path_factory.mktemp("status"), inducts=3) as site:
        site.start("induct-0", "induct-1", "induct-2", "eject-0")
        site.await_ready()
        site.kill("induct-2")
        yield site


def status(site_file):
    """Repeated while the answer is "unknown"."""
    return eventually(lambda: (done := skerry("status", "--site", site_file)).returncode != 3 and done)


def test_status_exits_with_1_when_something_is_wrong(site_with_a_dead_station):
    done = status(site_with_a_dead_station.folder)
    assert "induct-2 is down" in done.stdout
    assert done.returncode == 1, f"exit status {done.returncode}"


def test_status_reports_a_dead_station_that_an_old_endpoints_file_lacks(site_with_a_dead_station, tmp_path):
    site, older = site_with_a_dead_station, tmp_path / "endpoints.json"
    urls = {name: site.urls[name] for name in ("induct-0", "induct-1")}
    older.write_text(json.dumps({"inducts": urls, "token": site.token}))
    said = status(older).stdout
    assert "induct-0: " in said
    assert re.search(r"^  induct-2 ", said, re.MULTILINE), said


def test_a_run_says_that_it_leaves_rows_of_a_replay_out(tmp_path):
    rows = "".join(f"{at_s},induct-0,eject-0\n" for at_s in (1, 2, 100, 200))
    (tmp_path / "day.csv").write_text("time,induct,eject\n" + rows)
    scenario = scenario_in(tmp_path, "duration_s = 5", '[[replay]]\ncsv = "day.csv"')
    done = skerry("sim", scenario, "--out", tmp_path / "run")
    assert done.returncode in (0, 2), done.stderr
    said = (done.stdout + done.stderr).replace(str(tmp_path), "")
    assert re.search(r"duration_s|left out|day\.csv", said), said
