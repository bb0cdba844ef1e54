import os
import signal
from collections import defaultdict
from itertools import accumulate
from pathlib import Path
from random import Random

import numpy as np
import pytest

from skerry.model.errors import BadInput
from skerry.model.node_names import NOBODY
from skerry_testbed.history import FileWriter, MemoryWriter, packed_views, read_history
from skerry_testbed.history.events import Ack, Clock, Groups, Incarnation, Note, Start
from skerry_testbed.history.reader import ViewPiece

START = {"warmup_s": 0, "duration_s": 60, "lease_s": 10, "handling_s": 3, "queue": 16}


def task_keys_in(run: Path) -> list[int]:
    return [task_key for piece in read_history(run).views() for task_key in piece.task_key.tolist()]


@pytest.mark.parametrize("views", [1, 1024, 5000])
def test_sigkill_loses_nothing(tmp_path: Path, views: int) -> None:
    if not (child := os.fork()):
        recorder = FileWriter(tmp_path, "robot-3", lambda: 0.0).recorder(3)
        for task_key in range(views):
            recorder.view(task_key, 7)
            recorder.count("bids")
        recorder.event("docked", at=Path("anything"))
        os.kill(os.getpid(), signal.SIGKILL)
    os.waitpid(child, 0)
    history = read_history(tmp_path)
    assert task_keys_in(tmp_path) == list(range(views))
    assert history.counters == {"bids": views}
    assert history.events == [Incarnation(3, t=0), Note(3, "docked", {"at": "anything"}, t=0)]


def test_each_incarnation_has_its_own_files(tmp_path: Path) -> None:
    for task_key in (1, 2**64 - 1):
        FileWriter(tmp_path, "robot-3", lambda: 0.0).recorder(3).view(task_key, 7)
    assert task_keys_in(tmp_path) == [1, 2**64 - 1]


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
        writer.recorder(1).task_key(9, "a")
        writer.count("rare", 3)
    assert memory.history().events == read_history(tmp_path).events
    assert memory.history().counters == read_history(tmp_path).counters
    assert memory.history().of(Groups)[0].lists() == [[0], [1, 2]]


def views_by_node(run: Path, task_keys: list[int] | None = None) -> dict[int, list[tuple[float, int, int]]]:
    pieces = read_history(run).views(None if task_keys is None else np.array(task_keys, np.uint64))
    views, found = ViewPiece.joined(list(pieces)), defaultdict(list)
    for row in np.argsort(views.t, kind="stable"):
        found[int(views.node[row])].append((views.t[row], int(views.task_key[row]), int(views.claimant[row])))
    return found


def record_at_random(run: Path) -> None:
    """Keys are large and small, and two views in three share their time with the one before."""
    random, task_keys = Random(1), [*range(30), 2**64 - 1]
    for node in range(5):
        times = accumulate(random.choice([0, 0, random.random()]) for _ in range(3000))
        recorder = FileWriter(run, f"robot-{node}", times.__next__).recorder(node)
        for _ in range(2999):
            recorder.view(random.choice(task_keys), random.choice([1, 2, NOBODY]))
        recorder.count("bids", node)


@pytest.mark.parametrize("bytes_a_file", [1, 1 << 30])
def test_packing_keeps_every_view_and_each_nodes_order(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, bytes_a_file: int
) -> None:
    monkeypatch.setattr(packed_views, "_RAW_BYTES_A_FILE", bytes_a_file)
    record_at_random(tmp_path)
    before = views_by_node(tmp_path)
    packed_views.pack_folder(tmp_path / "history")
    assert {path.suffix for path in (tmp_path / "history").iterdir()} == {".events", ".packed"}
    assert sum(path.stat().st_size for path in tmp_path.rglob("*.packed")) < 7 * 5 * 3000
    assert read_history(tmp_path).counters == {"bids": 10}
    for task_keys in (None, [3, 4, 29, 2**64 - 1, 77]):
        after = views_by_node(tmp_path, task_keys)
        for node, views in before.items():
            wanted = [view for view in views if task_keys is None or view[1] in task_keys]
            assert [view[1:] for view in after[node]] == [view[1:] for view in wanted]
            assert [view[0] for view in after[node]] == pytest.approx([view[0] for view in wanted], abs=5e-6)


def test_packing_that_was_interrupted_counts_nothing_twice(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    record_at_random(tmp_path)
    monkeypatch.setattr(Path, "unlink", lambda _: None)
    for _ in range(2):
        packed_views.pack_folder(tmp_path / "history")
        assert len(task_keys_in(tmp_path)) == 5 * 2999
        assert read_history(tmp_path).counters == {"bids": 10}


@pytest.mark.parametrize("place", [100, -3])
def test_damage_to_packed_views_is_an_error(tmp_path: Path, place: int) -> None:
    record_at_random(tmp_path)
    packed_views.pack_folder(tmp_path / "history")
    (path,) = tmp_path.rglob("*.packed")
    data = bytearray(path.read_bytes())
    data[place] ^= 1
    path.write_bytes(data)
    with pytest.raises(BadInput, match="damaged"):
        task_keys_in(tmp_path)
