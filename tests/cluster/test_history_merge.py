"""Two machines' folders, written by hand. Machine 0 runs robots 0 and 1; machine 1, robots 2 and 3."""

from collections.abc import Sequence
from pathlib import Path

import pytest

from skerry.model.errors import BadInput
from skerry_testbed.cluster.event_log import Entry, EventLog, Heartbeat, NodeAssignment, Synced, pack
from skerry_testbed.cluster.history_merge import gather
from skerry_testbed.history import FileWriter, History, read_history
from skerry_testbed.history.events import Ack, Apart, Down, End, Groups, Refuse, Submit, Unwitnessed
from skerry_testbed.history.integrity import flaws, note_failure, seal

WHOLE = Groups.of([[0, 1, 2, 3]], t=0.0)


def incarnation(
    run: Path,
    machine: int,
    seconds: float,
    entries: Sequence[Entry] = (),
    groups: Sequence[Groups | Apart] | None = (WHOLE,),
) -> None:
    """With no groups, its disk is gone, and only the other machine has its stream."""
    folder = run / f"machine-{machine if groups else 1 - machine}"
    heartbeats = [Heartbeat(tenth / 10) for tenth in range(int(10 * seconds) + 1)]
    stream = [NodeAssignment(0.0, [2 * machine, 2 * machine + 1]), *heartbeats, *entries]
    event_log = EventLog(folder)
    event_log.extend(machine << 24, 0, b"".join(map(pack, stream)))
    event_log.save()
    (folder / "run-id").write_text("1")
    if groups:
        writer = FileWriter(folder, f"floor-{machine << 24:08x}", float)
        for event in groups:
            writer.write(event)


def gathered(run: Path) -> History:
    gather(run, sorted(run.glob("machine-*")))
    return read_history(run)


def test_each_side_of_a_partition_gives_its_own_groups(tmp_path: Path) -> None:
    healed = Groups.labelled([0, 1, 2, 3], [0, 0, 0, 3], 7.0)
    incarnation(tmp_path, 0, 10, [End(True, t=10.0)], [WHOLE, Groups.labelled([0, 1], [0, 0], 3.0), healed])
    incarnation(tmp_path, 1, 10, [], [WHOLE, Groups.labelled([2, 3], [2, 2], 3.0), healed])
    history = gathered(tmp_path)
    assert [groups.lists() for groups in history.of(Groups)][-2:] == [[[0, 1], [2, 3]], [[0, 1, 2], [3]]]
    assert not history.of(Down)
    assert not history.of(Unwitnessed)


def test_a_partition_is_on_record_but_does_not_outlive_its_witness(tmp_path: Path) -> None:
    incarnation(tmp_path, 0, 4, [], [WHOLE, Apart([2, 3], True, t=3.0)])
    incarnation(tmp_path, 1, 10, [End(True, t=10.0)])
    assert [(apart.on, apart.t) for apart in gathered(tmp_path).of(Apart)] == [(True, 3.0), (False, 4.2)]
    assert all(list(apart.missed_by) == [0, 1] for apart in read_history(tmp_path).of(Apart))


@pytest.mark.parametrize(("groups", "since"), [((WHOLE,), 2.5), (None, -0.2)])
def test_a_machine_that_never_returns_has_crashed(
    tmp_path: Path, groups: Sequence[Groups] | None, since: float
) -> None:
    incarnation(tmp_path, 0, 4, [Synced(2.5)], groups)
    incarnation(tmp_path, 1, 10, [End(True, t=10.0)], [WHOLE, Groups.labelled([2, 3], [2, 2], 4.3)])
    history = gathered(tmp_path)
    assert [(down.node, down.t) for down in history.of(Down)] == [(0, 4.2), (1, 4.2)]
    (unwitnessed,) = history.of(Unwitnessed)
    assert (unwitnessed.nodes, unwitnessed.t) == ([0, 1], since)
    assert unwitnessed.t + unwitnessed.for_s >= 4.2
    assert history.of(Groups)[-1].lists() == [[2, 3]]


def test_a_task_that_both_sides_submitted_has_one_story(tmp_path: Path) -> None:
    submits = [Submit(task, 0x8000, 0xA000, t=1.0) for task in "ab"]
    incarnation(tmp_path, 0, 40, [*submits, Ack("a", t=1.1), Refuse("b", 429, t=1.1), End(True, t=40.0)])
    incarnation(tmp_path, 1, 40, [*submits, Refuse("a", 0, t=31.0), Refuse("b", 0, t=31.0)])
    history = gathered(tmp_path)
    assert history.of(Submit) == submits
    assert history.of(Refuse) == [Refuse("b", 429, t=1.1)]


def test_folders_of_different_runs_are_refused(tmp_path: Path) -> None:
    incarnation(tmp_path, 0, 1)
    incarnation(tmp_path, 1, 1)
    (tmp_path / "machine-1" / "run-id").write_text("2")
    with pytest.raises(BadInput, match="different runs"):
        gathered(tmp_path)


def test_a_machine_that_failed_or_is_damaged_is_a_flaw_but_a_lost_one_is_not(
    tmp_path: Path,
) -> None:
    incarnation(tmp_path, 0, 10, [End(True, t=10.0)])
    incarnation(tmp_path, 1, 4)
    seal(tmp_path / "machine-0")
    gathered(tmp_path)
    assert flaws(tmp_path) == []
    note_failure(tmp_path / "machine-1", "machine-1", "robot-2 failed")
    (tmp_path / "machine-0/history/robot-0.0.events").touch()
    gathered(tmp_path)
    damage = "machine-0: history/robot-0.0.events is not as the run left it"
    assert set(flaws(tmp_path)) == {"machine-1: robot-2 failed", damage}


def test_a_machine_whose_folder_is_missing_is_unwitnessed_for_the_whole_run(tmp_path: Path) -> None:
    incarnation(tmp_path, 0, 10, [End(True, t=10.0)], [WHOLE, Apart([2, 3], True, t=3.0)])
    incarnation(tmp_path, 1, 10, [], None)
    (lost,) = gathered(tmp_path).of(Unwitnessed)
    assert list(lost.nodes) == [2, 3]
    assert lost.t <= 0 and lost.t + lost.for_s >= 10
