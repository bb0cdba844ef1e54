"""A node neither hangs nor misjudges when its log is not read, or its file is damaged or locked."""

import json
import shutil
import subprocess
import sys
from contextlib import closing
from unittest.mock import Mock

import pytest

from skerry.admin.disk_export import exported_tasks
from skerry.model.errors import BadInput, RunFailed
from skerry.model.tasks import StatusCode
from skerry.model.write_behind import WriteBehindDisk
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from skerry.transfer.gated_conveyor import GatedConveyor
from tests.induct.fake_site import EJECT, HOME
from tests.runtime.bench import ENV, bench, eventually, skerry
from tests.runtime.transfer_site import Memory, Site

LINES = 3000
CHATTER = f"""
import sys
from skerry.runtime import logs
logs.log_as("induct-0", "debug")
for _ in range({LINES}):
    logs.log.debug("x" * 1000)
print("logged", flush=True)
"""


def chatter(then):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen(["timeout", "60", sys.executable, "-c", CHATTER + then], env=ENV, **pipes)


def test_a_log_that_nobody_reads_holds_nothing_up_and_counts_what_it_drops():
    """Bug 1154."""
    then = "writer, = logs.logging.root.handlers\nwhile writer._lines: writer.flush()\n"
    with chatter(then + "logs.log.info('last'); input()") as node:
        assert node.stdout.readline() == b"logged\n"
        lines = [json.loads(node.stderr.readline())]
        while lines[-1]["ev"] != "last":
            lines.append(json.loads(node.stderr.readline()))
    assert len(lines) - 1 + lines[-1]["lines_dropped"] == LINES


def test_nor_does_it_keep_a_node_from_ending():
    with chatter("logs.end_log(); print('x' * 9000, file=sys.stderr); sys.exit(3)") as node:
        assert node.wait() == 3


def test_a_planned_stop_lets_the_collector_catch_up():
    """Bug 1400."""
    then = """
from skerry.runtime import log_writer
from skerry.runtime.drivers import deferred_sigterm as stop
log_writer._FLUSH_S = 50.0
stop.install()
print(len(logs.logging.root.handlers[0]._lines), flush=True)
stop.signal.raise_signal(stop.signal.SIGTERM)
"""
    with chatter(then) as node:
        _, backlog = node.stdout.readline(), int(node.stdout.readline())
        assert len(node.stderr.readlines()) >= backlog > 500


def test_a_repeated_sigterm_does_not_begin_that_wait_anew():
    """Bug 1523."""
    then = """
from skerry.runtime.drivers import deferred_sigterm as stop
def wait_for_the_collector():
    print("waits", flush=True)
    stop.signal.raise_signal(stop.signal.SIGTERM)
    print("has waited", flush=True)
stop.end_log = wait_for_the_collector
stop.install()
stop.signal.raise_signal(stop.signal.SIGTERM)
"""
    with chatter(then) as node:
        assert node.communicate()[0] == b"logged\nwaits\nhas waited\n"


def test_damage_to_an_open_file_ends_the_node_and_its_next_start_sets_the_file_aside(tmp_path):
    """Bug 1153."""
    path, keys = tmp_path / "d", [f"{number:05}" for number in range(10_000)]
    with closing(SqliteDisk(path)) as disk:
        disk.commit(dict.fromkeys(keys, bytes(80)))
    with closing(SqliteDisk(path)) as disk:
        with path.open("r+b") as file:
            file.seek(4096)
            file.write(bytes(200_000))
        with pytest.raises(RunFailed, match="seems damaged"):
            disk.commit(dict.fromkeys(keys, b"1"))
    with closing(SqliteDisk(path)) as disk:
        assert (disk.load(), disk.follows_corrupt_file) == ({}, True)


def test_a_disk_that_has_lost_commits_is_not_exported(tmp_path):
    """Bug 1344."""
    with closing(SqliteDisk(tmp_path / "d")) as disk:
        disk.commit({"a": b"1"})
    with closing(SqliteDisk(tmp_path / "d")) as disk:
        disk.commit({"a": b"2"})
        for suffix in ("", "-count"):
            shutil.copyfile(tmp_path / f"d{suffix}", tmp_path / f"crashed{suffix}")
    with pytest.raises(BadInput, match="is damaged"):
        exported_tasks(tmp_path / "crashed")


def test_a_station_that_cannot_write_its_belts_file_says_so_and_takes_no_task(monkeypatch):
    """Bug 1343."""

    def offload(wait_s, work, done):
        site.at(site.now + wait_s, lambda: done(work()))

    file = WriteBehindDisk(memory := Memory(), offload, Mock())
    monkeypatch.setattr(Site, "stand", lambda site, _: GatedConveyor(BareStand(), file, file))
    site = Site(monkeypatch, inducts=1, late=[EJECT + 1])
    site.confirm_plan(HOME)
    memory.failing = "unwritten"
    file.commit({"a": b"1"})
    site.run(1)
    health = site.get(HOME, "health")
    assert (health.ready, "its belt's file" in health.fault) == (False, True)
    assert site.submit("P") is StatusCode.UNAVAILABLE
    memory.failing = ""
    site.run(1)
    assert site.submit("P") is StatusCode.SAVED


def test_the_diversion_of_an_unknown_parcel_does_not_wait_for_that_file():
    file, conveyor = WriteBehindDisk(Memory(), Mock(), Mock()), Mock()
    file.commit({"a": b"1"})
    for task in ("P", ""):
        GatedConveyor(conveyor, file, file).divert(task)
    conveyor.divert.assert_called_once_with("")


def state_of(site):
    with site.editing("induct-0") as node:
        path = site.folder / node["disk"]
    path.parent.mkdir(exist_ok=True)
    return path


def phase_at_a_start(site):
    def settled():
        phase = site.ask("GET", "/v1/station").json().get("phase")
        return phase in ("lost", "serving") and phase

    site.start("induct-0", "eject-0")
    phase = eventually(settled)
    site.kill("induct-0", "eject-0")
    return phase


def test_a_corrupt_file_counts_against_its_own_site_and_no_other(tmp_path):
    """Bug 1166."""
    with bench(tmp_path / "old", inducts=1) as old, bench(tmp_path / "new", inducts=1) as new:
        (state := state_of(old)).write_bytes(b"damaged" * 999)
        for _ in range(2):
            assert phase_at_a_start(old) == "lost"
            for path in set(state.parent.iterdir()) - set(state.parent.glob("*.corrupt-*")):
                path.unlink()
        state.parent.rename(state_of(new).parent)
        assert phase_at_a_start(new) == "serving"


def test_a_second_copy_stays_off_but_one_whose_disk_a_tool_has_open_is_started_again(tmp_path):
    """Bug 1324."""
    with bench(tmp_path, inducts=1) as site:
        with closing(SqliteDisk(state_of(site))):
            assert skerry("node", site.folder / "induct-0.toml").returncode == 3
        site.start("induct-0", "eject-0")
        site.await_ready()
        second = skerry("node", site.folder / "induct-0.toml")
        assert (second.returncode, "running already" in second.stderr) == (2, True)
