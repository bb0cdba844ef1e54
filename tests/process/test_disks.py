from collections.abc import Mapping
from contextlib import closing
from pathlib import Path

from skerry.model.ports import DISK_RESTORED
from skerry_testbed.process.old_or_empty_disk import RollbackDisk
from skerry_testbed.world.scenario import DiskFate


def incarnation(
    folder: Path, at: float, fate: DiskFate, commits: Mapping[float, Mapping[str, bytes | None]]
) -> Mapping[str, bytes]:
    """Starts straight after a crash at `at`, and returns what it found."""
    now = at
    disk = RollbackDisk(folder, lambda: now, fate, at)
    found = disk.load()
    for now in commits:
        disk.commit(commits[now])
    disk.close()
    return found


def test_an_old_disk_is_as_it_was_a_minute_before_the_crash(tmp_path: Path) -> None:
    story = {
        10: {"a": b"1", "b": b"1"},
        69: {"a": b"2"},
        71: {"a": b"3", "b": None},
        125: {"a": b"4", "c": b"4"},
    }
    incarnation(tmp_path, 0, "kept", story)
    assert incarnation(tmp_path, 130, "kept", {}) == {"a": b"4", "c": b"4"}
    assert incarnation(tmp_path, 130, "old", {}) == {"a": b"2", "b": b"1"}


def test_going_back_passes_through_an_earlier_loss(tmp_path: Path) -> None:
    incarnation(tmp_path, 0, "kept", {10: {"a": b"1"}})
    assert incarnation(tmp_path, 100, "empty", {101: {"b": b"2"}}) == {}
    assert incarnation(tmp_path, 110, "old", {}) == {"a": b"1"}


def test_an_induct_station_notices_a_backup_but_no_snapshot(tmp_path: Path) -> None:
    for fate, more in (("backup", {DISK_RESTORED: b""}), ("old", {})):
        for at, value in ((10, b"1"), (100, b"2")):
            with closing(RollbackDisk(tmp_path / fate, lambda at=at: at, "kept", at, True)) as disk:
                disk.commit({"a": value})
        with closing(RollbackDisk(tmp_path / fate, lambda: 110, fate, 110, True)) as disk:
            assert disk.load() == {"a": b"1", **more}


def test_the_undo_log_is_bounded(tmp_path: Path) -> None:
    incarnation(tmp_path, 0, "kept", {60 * minute: {"a": bytes([minute])} for minute in range(10)})
    assert len(list(tmp_path.glob("*.undo"))) == 3
