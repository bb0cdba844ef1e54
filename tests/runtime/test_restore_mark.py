"""A disk notices that its files are a copy, and takes nothing else for that."""

import os
import shutil
import subprocess
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

import pytest

from skerry.model.ports import DISK_RESTORED
from skerry.runtime.drivers import restore_mark, sqlite_disk
from skerry.runtime.drivers.sqlite_disk import SqliteDisk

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


def test_a_disk_of_an_earlier_release_opens_without_alarm_unless_it_replaces_a_later_one(tmp_path):
    start(tmp_path, {"a": b"1"}, notices_restores=False)
    back_up(tmp_path)
    assert start(tmp_path, {"a": b"2"}) == {"a": b"1"}
    shell(tmp_path, RESTORES["cp -a over the files"])
    assert DISK_RESTORED in start(tmp_path)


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
