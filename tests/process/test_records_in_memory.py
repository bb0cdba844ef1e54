import subprocess
import sys

import pytest

from skerry_testbed.history import FileWriter, events, integrity, read_history
from skerry_testbed.machine import run_folder
from skerry_testbed.process import records_in_memory as records
from skerry_testbed.process.old_or_empty_disk import RollbackDisk
from tests.runtime.bench import ROOT


@pytest.fixture
def memory(tmp_path, monkeypatch):
    monkeypatch.setattr(records, "MEMORY", tmp_path / "memory")
    records.MEMORY.mkdir()
    return records.MEMORY


@pytest.fixture
def run(tmp_path):
    (tmp_path / "run").mkdir()
    return tmp_path / "run"


def test_a_history_lies_in_memory_until_its_run_ends_even_in_a_failure(memory, run):
    def record_and_fail():
        with records.records_in_memory(run):
            writer = FileWriter(run, "robot-1", lambda: 1.0)
            writer.recorder(1).view(7, 1)
            writer.close()
            assert len(list(memory.rglob("robot-1.0.*"))) == 2
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        record_and_fail()
    assert not list(memory.iterdir())
    history = read_history(run)
    assert [event.node for event in history.of(events.Incarnation)] == [1]
    assert [piece.task_key.tolist() for piece in history.views()] == [[7]]


@pytest.mark.parametrize(("name", "is_freed"), [("skerry-run-abc", True), ("somebody-elses", False)])
def test_the_next_run_frees_only_what_a_killed_run_left(memory, run, name, is_freed):
    (memory / name / "history").mkdir(parents=True)
    (run / "history").symlink_to(memory / name / "history")
    records.free_leftovers(run)
    run_folder.clear(run)
    assert (memory / name).exists() != is_freed
    assert not list(run.iterdir())


def test_records_stay_on_the_disk_unless_the_fleet_is_large_and_the_memory_has_room(memory, monkeypatch):
    monkeypatch.setattr(records, "_ROOM_A_NODE_BYTES", 1)
    assert [records.suits(nodes) for nodes in (50, 940, 1 << 60)] == [False, True, False]
    memory.rmdir()
    assert not records.suits(940)


def test_a_disk_goes_back_in_time_by_an_undo_log_that_lies_elsewhere(memory, run):
    now = [0.0]
    disk = RollbackDisk(run, lambda: now[0], "kept", 0.0, undo_folder=memory / "robot-1")
    disk.commit({"key": b"old"})
    now[0] = 100.0
    disk.commit({"key": b"new"})
    disk.close()
    assert not list(run.rglob("*.undo"))
    disk = RollbackDisk(run, lambda: now[0], "old", 101.0, undo_folder=memory / "robot-1")
    assert disk.load() == {"key": b"old"}
    disk.close()


AS_IF_LARGE = """
import pathlib, sys
from skerry.cli import main
from skerry_testbed.process import records_in_memory as records
records.MEMORY, records._MANY_NODES, records._ROOM_A_NODE_BYTES = pathlib.Path(sys.argv.pop()), 0, 0
main()
"""


def test_a_large_run_leaves_a_whole_history_and_real_disks_but_no_undo_logs(memory, run, tmp_path):
    scenario = tmp_path / "case.toml"
    floor = ROOT / "scenarios/small.map"
    scenario.write_text(
        f'floor.map = "{floor}"\nduration_s = 2\nfleet.robots = 4\nburst = [{{at_s = 0, tasks = 2}}]'
    )
    command = [sys.executable, "-c", AS_IF_LARGE, "run", scenario, "--drain", "0", "--out", run, memory]
    subprocess.run(command, check=False)
    assert (run / "report.json").exists()
    assert not integrity.damage(run)
    assert (run / "disks/induct-0/disk/node.sqlite").exists()
    assert not [*memory.iterdir(), *run.rglob("*.undo")]
