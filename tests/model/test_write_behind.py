from unittest.mock import Mock

import pytest

from skerry.model.ports import DiskError
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.model.write_behind import HELD_MAX, GatedLink, WriteBehindDisk

SAVED = TaskResponse(StatusCode.SAVED)


class Rig:
    """A disk whose syncs end when the test says so."""

    def __init__(self, after=None):
        self.commits, self.jobs, self.out, self.is_full = [], [], [], False
        self.recorder = Mock()
        self.disk = WriteBehindDisk(self, lambda _, *job: self.jobs.append(job), self.recorder, after)
        self.link = GatedLink(Mock(send=lambda _, message: self.out.append(message)), self.disk)

    def commit(self, changes):
        if self.is_full:
            raise DiskError("no room")
        self.commits.append(dict(changes))

    def is_writable(self):
        return not self.is_full

    def sync(self):
        ((work, done),), self.jobs = self.jobs, []
        done(work())


def test_changes_share_the_next_commit_and_each_message_waits_only_for_those_before_it():
    rig = Rig()
    rig.link.send(0, b"0")
    for number, changes in enumerate(({"a": b"1"}, {"a": None}, {"b": b"2"}), 1):
        rig.disk.commit(changes)
        rig.link.send(0, b"%d" % number)
    assert rig.out == [b"0"]
    rig.sync()
    assert rig.out == [b"0", b"1"]
    rig.sync()
    assert rig.out == [b"0", b"1", b"2", b"3"]
    assert rig.commits == [{"a": b"1"}, {"a": None, "b": b"2"}] and not rig.jobs


def test_a_failed_commit_keeps_the_gate_shut_until_it_has_been_written():
    rig = Rig()
    rig.is_full = True
    rig.disk.commit({"a": b"1"})
    rig.disk.answering(rig.out.append)(SAVED)
    rig.disk.commit({"b": b"2"})
    rig.sync()
    rig.sync()
    with pytest.raises(DiskError, match="no room"):
        rig.disk.commit({"c": b"3"})
    rig.disk.answering(rig.out.append)(SAVED)
    assert [answer.code for answer in rig.out] == [StatusCode.UNAVAILABLE] and not rig.disk.is_writable()
    rig.recorder.event.assert_called_once()
    rig.is_full = False
    rig.sync()
    assert rig.commits == [{"a": b"1", "b": b"2"}] and rig.out[1:] == [SAVED] and rig.disk.is_writable()


def test_a_second_disk_is_never_ahead_of_the_first_and_holds_up_only_its_own_messages():
    first = Rig()
    second = Rig(after=first.disk)
    first.disk.commit({"row": b""})
    second.disk.commit({"loading": b""})
    first.link.send(0, b"ack")
    second.link.send(0, b"go")
    assert not second.jobs
    first.sync()
    assert (first.out, second.out) == ([b"ack"], [])
    second.sync()
    assert second.out == [b"go"]


def test_a_probe_finds_an_idle_disk_full_and_then_free():
    rig = Rig()
    rig.is_full = True
    rig.disk.probe()
    rig.sync()
    rig.link.send(0, b"nothing was lost")
    assert not rig.disk.is_writable() and rig.out
    rig.is_full = False
    rig.sync()
    assert rig.disk.is_writable()


def test_a_sync_that_hangs_is_reported_and_what_waits_for_it_is_bounded():
    rig = Rig()
    rig.disk.commit({"a": b"1"})
    for _ in range(HELD_MAX + 10):
        rig.link.send(0, b"")
        rig.disk.probe()
    rig.disk.then(lambda: rig.out.append(b"divert"))
    assert not rig.disk.is_writable()
    rig.sync()
    assert rig.out == [b""] * HELD_MAX + [b"divert"] and rig.disk.is_writable()


def test_a_message_is_held_already_until_the_sync_for_which_its_first_copy_waits():
    rig = Rig()
    assert not rig.disk.holds_already("passes") and not rig.disk.holds_already("passes")
    rig.disk.commit({"a": b"1"})
    assert not rig.disk.holds_already("first")
    rig.disk.commit({"a": b"2"})
    assert rig.disk.holds_already("first") and not rig.disk.holds_already("second")
    rig.sync()
    assert not rig.disk.holds_already("first") and rig.disk.holds_already("second")
    rig.sync()
    assert not rig.disk.holds_already("first") and not rig.disk.holds_already("second")
