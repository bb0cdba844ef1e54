"""What an operator needs after a computer has died or lost its power."""

import os

from skerry.whole_file import write_file
from tests.runtime.bench import bench, eventually, own_address, skerry


def test_the_induct_stations_of_a_dead_host_can_be_moved_while_an_eject_station_runs(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        site.kill("induct-0")
        with site.editing("site") as config:
            station, (spare, _) = config["nodes"]["induct-0"], own_address()
            station |= {link: station[link].replace(site.host, spare) for link in ("dock", "wire", "http")}
        apply = ("plan", "apply", "--yes", "--accept", "off:induct-0", "--patience", 8, "--site", site.folder)
        done = eventually(lambda: "no station answers" not in (tried := skerry(*apply)).stdout and tried)
        assert "move induct-0" in done.stdout and "Unsafe" not in done.stdout, done.stdout + done.stderr
        assert done.returncode == 0, done.stderr


def test_a_key_or_a_plan_is_on_the_disk_before_it_replaces_the_old_file(tmp_path, monkeypatch):
    path, held_at_each_sync = tmp_path / "site.plan", []
    path.write_bytes(b"old")
    for sync in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, sync, lambda _: held_at_each_sync.append(path.read_bytes()))
    write_file(path, b"new")
    assert path.read_bytes() == b"new"
    assert b"old" in held_at_each_sync, "a power cut could leave an empty file"
