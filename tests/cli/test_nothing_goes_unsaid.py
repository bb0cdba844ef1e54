"""A command tells its user of what is wrong, and of what it has left out."""

import json
import re
from datetime import UTC, datetime
from unittest.mock import patch

import pytest
from msgspec import to_builtins

from skerry.api_schema import GoneTask
from skerry.cli.api_commands import show
from skerry.cli.site_status import hub_in_words, read_hub
from skerry.client import Client, Found, HubStatus, Station
from skerry.client.status_poller import StatusPoller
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


def test_status_says_which_deliveries_it_has_not_counted(site_with_a_dead_station):
    """Bug 2011."""
    said = status(site_with_a_dead_station.folder).stdout
    assert re.search(r"last start, and induct-[01] started .* ago\. Those of induct-2 are unknown", said)


def test_status_reports_a_dead_station_that_an_old_endpoints_file_lacks(site_with_a_dead_station, tmp_path):
    site, older = site_with_a_dead_station, tmp_path / "endpoints.json"
    urls = {name: site.urls[name] for name in ("induct-0", "induct-1")}
    older.write_text(json.dumps({"inducts": urls, "token": site.token}))
    said = status(older).stdout
    assert "induct-0: " in said
    assert re.search(r"^  induct-2 ", said, re.MULTILINE), said


def test_status_says_a_shared_detail_only_of_the_stations_that_answer():
    now = datetime.now(UTC)

    def lines(*phases):
        stations = [
            Station(name=f"induct-{n}", phase=phase, detail=phase, time=None if phase == "down" else now)
            for n, phase in enumerate(phases)
        ]
        return hub_in_words(to_builtins(HubStatus(stations, [], [], []))).splitlines()

    assert "each of them: serving" in lines("serving", "serving")
    assert "each that answers: serving" in lines("serving", "serving", "down")
    assert not any(line.startswith("each") for line in lines("serving", "down"))


def test_status_does_not_show_a_task_at_each_ledger_that_may_have_lost_some():
    def lost(induct, attempt=None, next_attempt=None):
        unknown = {"state": None, "reason": "written_off", "eject": None}
        return GoneTask(id="P", induct=induct, attempt=attempt, next_attempt=next_attempt, **unknown)

    found = Found([], [])
    found.gone = lost("induct-1"), lost("induct-2", attempt=1, next_attempt=2), lost("induct-3")
    first, second = show(found).detail.splitlines()
    assert first.startswith("P (induct-2, attempt 1): written_off")
    assert second.startswith("induct-1, induct-3: no trace of this barcode")


def test_status_of_one_station_does_not_wait_for_the_robots(site_with_a_dead_station):
    with patch.object(StatusPoller, "ask_until_heard", side_effect=AssertionError):
        eventually(lambda: read_hub(Client(site_with_a_dead_station.folder), "induct-0").ok)


def test_a_run_says_that_it_leaves_rows_of_a_replay_out(tmp_path):
    rows = "".join(f"{at_s},induct-0,eject-0\n" for at_s in (1, 2, 100, 200))
    (tmp_path / "day.csv").write_text("time,induct,eject\n" + rows)
    scenario = scenario_in(tmp_path, "duration_s = 5", '[[replay]]\ncsv = "day.csv"')
    done = skerry("sim", scenario, "--out", tmp_path / "run")
    assert done.returncode in (0, 2), done.stderr
    said = (done.stdout + done.stderr).replace(str(tmp_path), "")
    assert re.search(r"duration_s|left out|day\.csv", said), said
