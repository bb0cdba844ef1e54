"""`skerry export` on the disks that earlier releases stored, and `skerry retire` on a running site."""

import json

import pytest

from tests.migration.stored_sites.unpack import stored_site
from tests.runtime.bench import Bench, eventually, running, skerry


def exported(disk):
    done = skerry("export", "--json", disk)
    assert done.returncode == 0, done
    return [json.loads(line) for line in done.stdout.splitlines()]


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_it_lists_every_task_of_an_earlier_release_and_changes_nothing(tmp_path, version):
    site = stored_site(version, tmp_path)
    before = {file: file.read_bytes() for file in (site / "state").iterdir()}
    fields = "uid", "id", "attempt", "induct", "eject", "state"
    told = {tuple(map(task.get, fields)) for task in json.loads((site / "tasks.json").read_text())}
    assert {tuple(map(task.get, fields)) for task in exported(site / "state/induct-1.db")} == told
    table = skerry("export", site / "state/induct-1.db").stdout.splitlines()
    assert table[0].split()[:3] == ["induct", "volume", "id"] and len(table) == len(told) + 1
    assert {file: file.read_bytes() for file in (site / "state").iterdir()} == before


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("state/eject-0.db", "holds no ledger"),
        ("site.toml", "is damaged"),
        ("empty", "no label"),
        ("no", "exist"),
    ],
)
def test_it_names_what_is_wrong_with_another_file(tmp_path, name, cause):
    site = stored_site("0.2.0", tmp_path)
    (site / "empty").touch()
    done = skerry("export", site / name)
    assert done.returncode == 2 and cause in done.stderr and "Traceback" not in done.stderr, done


def test_a_write_off_names_the_ledgers_that_it_seals_and_a_dead_stations_disk_tells_the_rest(tmp_path):
    with running(Bench(tmp_path, inducts=3, ejects=1, robots=1)) as site:
        site.start(*site.urls, "eject-0")
        site.await_ready()
        assert site.submit("P").status_code == 201
        site.kill("induct-1", "induct-2")
        retire = "retire", "--site", site.folder, "--patience", 60
        preview = skerry(*retire, "induct-2", "--dry-run")
        seals = "seals the ledgers of induct-0, induct-1, induct-2"
        assert preview.returncode == 0 and seals in preview.stdout, preview
        assert not site.insist("GET", "/v1/station").json()["retired"]
        for station in ("induct-1", "induct-2"):
            done = skerry(*retire, station, "--accept-loss")
            assert done.returncode == 0 and seals in done.stderr, done
        assert site.await_state("P", "undeliverable")["reason"] == "unconfirmed"
        assert eventually(lambda: site.submit("Q").status_code in (200, 201))
        site.kill("induct-0")
        tasks = exported(site.folder / "state/induct-0.db")
        told = [(task["id"], task["volume"] > 0, task["state"]) for task in tasks]
        assert told == [("P", False, "waiting"), ("P", True, "undeliverable"), ("Q", True, "waiting")]
