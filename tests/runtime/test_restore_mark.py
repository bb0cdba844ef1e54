"""A disk notices that its files are a copy, and takes nothing else for that."""

import os
import shutil
import subprocess
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

import pytest

from skerry.model.ports import DISK_IN_USE, DISK_LOST, DISK_RESTORED
from skerry.runtime.drivers import restore_mark, sqlite_disk
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from skerry.runtime.drivers.start_note import StartNote

RESTORES = {
    "cp over the files": "cp backup/* state",
    "cp -a over the files": "cp -a backup/. state",
    "the three files alone": "rm state/d-wal; cp -a backup/d backup/d-count state",
    "in place, and other files are deleted": "rm state/d-mark-* && cp -a backup/. state",
    "the folder is replaced": "rm -r state && cp -a backup state",
    "the backup is renamed into place": "rm -r state && mv backup state",
    "the mark is left out": "rm -r state backup/d-mark-* && mv backup state",
    "tar over the files": "tar xf state.tar",
    "tar into an empty folder": "rm -r state && tar xf state.tar",
}
NO_RESTORES = {
    "a restart": "true",
    "the folder is renamed": "mv state x && mv x state",
    "a backup is taken": "tar cf again.tar state && cp -a state again && cp -al state linked",
    "dated copies beside the files": "for file in state/*; do cp -a $file $file-20300128; done",
    "chmod": "chmod -R go-rwx state",
    "chown": "chown -R $(id -u):$(id -g) state",
    "the files' times are in the future": "touch -d 2090-01-01 state/*",
    "the files' times are in the past": "touch -d 1971-01-01 state/*",
}


def opened(folder, **options):
    return closing(SqliteDisk(folder / "state/d", syncs_count=True, **{"notices_restores": True} | options))


def start(folder, changes=None, **options):
    """Returns what it found."""
    with opened(folder, **options) as disk:
        found = disk.load()
        disk.commit(changes or {})
    return found


def shell(folder, command):
    subprocess.run(command, shell=True, cwd=folder, check=True)


def back_up(folder):
    """A file's time of birth goes by the kernel's tick, which is 10 ms at most."""
    shell(folder, "sleep 0.02 && cp -a state backup && tar cf state.tar state")


@pytest.mark.parametrize("while_it_runs", [False, True])
@pytest.mark.parametrize("restore", RESTORES)
def test_a_restored_disk_keeps_its_entries_and_says_so_until_that_is_noted(tmp_path, restore, while_it_runs):
    start(tmp_path, {"a": b"1"})
    if not while_it_runs:
        back_up(tmp_path)
    with opened(tmp_path) as disk:
        if while_it_runs:
            back_up(tmp_path)
        disk.commit({"a": b"2"})
    shell(tmp_path, RESTORES[restore])
    assert start(tmp_path) == start(tmp_path, {DISK_RESTORED: None}) == {"a": b"1", DISK_RESTORED: b""}
    assert start(tmp_path) == {"a": b"1"}
    assert len(list(tmp_path.glob("state/d-mark-*"))) == 1


@pytest.mark.parametrize("event", NO_RESTORES)
def test_nothing_else_is_taken_for_a_restore(tmp_path, event):
    start(tmp_path, {"a": b"1"})
    shell(tmp_path, NO_RESTORES[event])
    assert start(tmp_path) == start(tmp_path) == {"a": b"1"}


def test_a_disk_of_an_earlier_release_opens_without_alarm_unless_it_is_a_copy(tmp_path):
    """Bug 1127."""
    for value in (b"0", b"1"):
        start(tmp_path, {"a": value}, notices_restores=False)
        shell(tmp_path, "sleep 1.05")
    back_up(tmp_path)
    assert start(tmp_path, {"a": b"2"}) == {"a": b"1"}
    for restore in ("cp -a over the files", "tar into an empty folder", "the folder is replaced"):
        shell(tmp_path, RESTORES[restore])
        assert DISK_RESTORED in start(tmp_path), restore


def start_with_its_note(folder, changes=None, site="site"):
    """Says how the disk was judged."""
    with opened(folder, start_note=StartNote(folder / "d.key", "d", site)) as disk:
        found = disk.load()
        disk.commit({DISK_RESTORED: None, **(changes or {"a": b"1"})})
        if not found:
            return "lost" if disk.follows_lost_file_of(site) else "new"
        return "copy" if DISK_RESTORED in found else "sound"


def test_an_empty_disk_is_new_only_at_the_first_start_on_its_site(tmp_path):
    for site, verdict in (("one", "new"), ("one", "lost"), ("one", "lost"), ("another", "new")):
        shutil.rmtree(tmp_path / "state", ignore_errors=True)
        assert [start_with_its_note(tmp_path, site=site) for _ in range(2)] == [verdict, "sound"]


def test_the_originals_of_a_move_are_no_better_than_a_backup(tmp_path):
    """Bug 1127."""
    assert start_with_its_note(tmp_path) == "new"
    shell(tmp_path, "sleep 0.02 && mv state other && cp -a other state")
    for _ in range(3):
        assert [start_with_its_note(tmp_path) for _ in range(2)] == ["copy", "sound"]
        shell(tmp_path, "mv state x && mv other state && mv x other")


def test_the_right_disk_comes_back_after_a_start_on_an_empty_one(tmp_path):
    start_with_its_note(tmp_path)
    shell(tmp_path, "mv state right")
    assert start_with_its_note(tmp_path) == "lost"
    shell(tmp_path, "rm -r state && mv right state")
    assert start_with_its_note(tmp_path) == "sound"


@pytest.mark.parametrize("starts", [1, 3])
@pytest.mark.parametrize(("last", "verdict"), [({}, "sound"), ({DISK_IN_USE: None}, "copy")])
def test_the_disk_that_was_lost_is_out_of_date_once_its_replacement_is_in_use(
    tmp_path, starts, last, verdict
):
    """Bug 4280."""
    start_with_its_note(tmp_path)
    shell(tmp_path, "mv state right")
    for changes in [*[{}] * (starts - 1), last]:
        assert start_with_its_note(tmp_path, {DISK_LOST: b"", **changes}) != "copy"
    shell(tmp_path, "rm -r state && mv right state")
    assert start_with_its_note(tmp_path) == verdict


def test_a_start_that_is_refused_another_station_s_disk_spoils_neither_disk(tmp_path):
    """Bug 4283."""
    mine, other = tmp_path / "mine", tmp_path / "other"
    for folder in (mine, mine, other):
        start_with_its_note(folder)
    with opened(other, start_note=StartNote(mine / "d.key", "d", "site")) as disk:
        disk.load()
    assert start_with_its_note(mine) == start_with_its_note(other) == "sound"


def test_a_first_start_that_ends_before_its_disk_has_an_entry_leaves_the_station_new(tmp_path):
    """Bug 4284."""
    with opened(tmp_path, start_note=StartNote(tmp_path / "d.key", "d", "site")) as disk:
        assert disk.is_writable()
    assert start_with_its_note(tmp_path) == "new"


@pytest.mark.parametrize("mishap", ["rm d.started", "echo > d.started", "rm d.started && mkdir d.started"])
def test_a_note_that_is_missing_torn_or_cannot_be_written_raises_no_alarm(tmp_path, mishap):
    start_with_its_note(tmp_path)
    shell(tmp_path, mishap)
    assert [start_with_its_note(tmp_path) for _ in range(2)] == ["sound"] * 2


def test_a_new_disk_ignores_the_mark_of_the_one_that_it_replaces(tmp_path):
    for value in b"12345":
        start(tmp_path, {"a": bytes([value])})
    shell(tmp_path, "rm state/d state/d-count")
    assert start(tmp_path, {"b": b"1"}) == {}
    assert start(tmp_path) == {"b": b"1"}


def test_a_power_cut_that_undoes_the_last_renames_raises_no_alarm(tmp_path):
    with opened(tmp_path) as disk:
        (synced,) = tmp_path.glob("state/d-mark-*")
        disk.commit({"a": b"1"})
    next(tmp_path.glob("state/d-mark-*")).rename(synced)
    assert start(tmp_path) == {"a": b"1"}


class Killed(BaseException):
    pass


@pytest.mark.parametrize("restore", [None, "cp -a over the files", "the folder is replaced"])
def test_a_kill_at_any_step_of_a_start_or_commit_changes_no_verdict(tmp_path, monkeypatch, restore):
    steps = [(Path, "touch"), (Path, "rename"), (Path, "unlink"), (os, "fsync"), (SqliteDisk, "_write")]
    for fatal in count():
        (folder := tmp_path / str(fatal)).mkdir()
        start(folder, {"a": b"1"})
        if restore:
            back_up(folder)
            start(folder, {"b": b"1"})
            shell(folder, RESTORES[restore])
        taken = count()

        def mortal(step, taken=taken, fatal=fatal):
            def take(*arguments, **named):
                if next(taken) == fatal:
                    raise Killed
                return step(*arguments, **named)

            return take

        connections, connect = [], sqlite_disk._open
        with monkeypatch.context() as patch, suppress(Killed):
            patch.setattr(
                sqlite_disk, "_open", lambda path, c=connections, o=connect: c.append(o(path)) or c[-1]
            )
            for owner, name in steps:
                patch.setattr(owner, name, mortal(getattr(owner, name)))
            start(folder, {"a": b"1"})
        connections[0].close()
        assert (DISK_RESTORED in start(folder)) == bool(restore), fatal
        if next(taken) <= fatal:
            break
    assert fatal >= 8


def test_a_restore_is_told_though_the_disk_is_full(tmp_path, monkeypatch):
    start(tmp_path, {"a": b"1"})
    back_up(tmp_path)
    shutil.rmtree(tmp_path / "state")
    (tmp_path / "backup").rename(tmp_path / "state")

    def no_room(*arguments, **named):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(restore_mark.RestoreMark, "make", no_room)
        with opened(tmp_path) as disk:
            assert DISK_RESTORED in disk.load()
    assert DISK_RESTORED in start(tmp_path)
