import os
import signal
from pathlib import Path

import numpy as np
import pytest

from skerry.history import FileWriter, MemoryWriter, read_history
from skerry.history.events import Ack, Clock, Groups, Life, Note, Start
from skerry.hub.errors import BadInput

START = {"warmup_s": 0, "duration_s": 60, "lease_s": 10, "handling_s": 3, "queue": 16}


def lots_in(run: Path) -> list[int]:
    return [lot for piece in read_history(run).views() for lot in piece.lot.tolist()]


@pytest.mark.parametrize("views", [1, 1024, 5000])
def test_sigkill_loses_nothing(tmp_path: Path, views: int) -> None:
    if not (child := os.fork()):
        recorder = FileWriter(tmp_path, "robot-3", lambda: 0.0).recorder(3)
        for lot in range(views):
            recorder.view(lot, 7)
            recorder.count("bids")
        recorder.event("docked", at=Path("anything"))
        os.kill(os.getpid(), signal.SIGKILL)
    os.waitpid(child, 0)
    history = read_history(tmp_path)
    assert lots_in(tmp_path) == list(range(views))
    assert history.counters == {"bids": views}
    assert history.events == [Life(3, t=0), Note(3, "docked", {"at": "anything"}, t=0)]


def test_each_life_has_its_own_files(tmp_path: Path) -> None:
    for lot in (1, 2**64 - 1):
        FileWriter(tmp_path, "robot-3", lambda: 0.0).recorder(3).view(lot, 7)
    assert lots_in(tmp_path) == [1, 2**64 - 1]


def test_a_torn_tail_is_left_out_and_damage_before_it_is_an_error(tmp_path: Path) -> None:
    writer = FileWriter(tmp_path, "client", lambda: 1.0)
    writer.write(Ack("a"))
    writer.write(Ack("b"))
    path = tmp_path / "history/client.0.events"
    whole = path.read_bytes()
    for torn in (whole[:-3], whole[:-20] + bytes(99)):
        path.write_bytes(torn)
        assert read_history(tmp_path).events == [Ack("a", t=1.0)]
    path.write_bytes(whole[:4] + b"\xc1" + whole[5:])
    with pytest.raises(BadInput, match="damaged at byte 0"):
        read_history(tmp_path)


def test_machines_are_put_on_one_clock_that_starts_with_the_run(tmp_path: Path) -> None:
    first = FileWriter(tmp_path, "harness", lambda: 100.0, "a")
    first.write(Start(**START))
    second = FileWriter(tmp_path, "harness", lambda: 5.0, "b")
    second.write(Clock(97.0, 0.001, t=0.0))
    second.write(Clock(99.0, 0.002, t=10.0))
    second.write(Ack("a"))
    second.view(1, 2, 3)
    history = read_history(tmp_path)
    assert history.of(Ack) == [Ack("a", t=3.0)]
    assert np.concatenate([piece.t for piece in history.views()]).tolist() == [3.0]
    assert (history.machines, history.clock_error_s) == (2, 0.002)


def test_memory_and_files_hold_the_same(tmp_path: Path) -> None:
    memory = MemoryWriter(lambda: 2.0)
    for writer in (memory, FileWriter(tmp_path, "sim", lambda: 2.0)):
        writer.write(Groups.of([[2, 1], [0]]))
        writer.recorder(1).lot(9, "a")
        writer.count("rare", 3)
    assert memory.history().events == read_history(tmp_path).events
    assert memory.history().counters == read_history(tmp_path).counters
    assert memory.history().of(Groups)[0].lists() == [[0], [1, 2]]
