"""The protocol explored exhaustively, twice over, and each exploration shown to catch planted bugs.

The real logic is run under every placing of a few faults (`explorer`). Three models are run under every
interleaving, which needs spin and a C compiler: `ledger.pml` for a parcel, `generations.pml` for the
replicas, and `evacuation.pml`.
"""

import os
import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from skerry.induct.loading.belt_queue import BeltQueue
from skerry.induct.loading.parcel import Parcel
from skerry.induct.outcomes.overdue import OverdueTracker
from skerry.ledger.generation_proposer import Proposer
from skerry.ledger.replica import Replica
from skerry.ledger.replication import Commits
from skerry.ledger.state_transfer import Snapshot
from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.ports import Label
from tests.induct import explorer
from tests.induct.explorer import STORIES, Story, explore, explore_in_parallel

Plant = Callable[[pytest.MonkeyPatch], None]
QUICK = (explorer.delivery, explorer.no_witness, explorer.cancel_race, explorer.refusal)
JOBS = min(16, len(os.sched_getaffinity(0)))


@pytest.mark.parametrize(
    "story", [pytest.param(s, marks=[pytest.mark.full] * (s not in QUICK)) for s in STORIES]
)
def test_no_single_fault_breaks_a_promise(story: Story) -> None:
    assert explore_in_parallel(story, 1, JOBS, all_ledgers=True).total() >= 25


@pytest.mark.full
@pytest.mark.parametrize("story", [explorer.delivery, explorer.late_carrier])
def test_nor_does_it_on_a_ledger_that_commits_without_one_replica(story: Story) -> None:
    assert explore_in_parallel(story, 1, JOBS, inducts=4).total() >= 25


@pytest.mark.full
def test_no_fault_in_a_change_of_replicas_breaks_a_promise() -> None:
    """At every eighth point. `python -m tests.induct.explorer 1 4 change_of_replicas` strikes them all."""
    run = next(explore(explorer.change_of_replicas, 0))
    assert run.site.counts["ledger_moved"] and len(run.points) > 100
    explore_in_parallel(explorer.change_of_replicas, 1, JOBS, every=8)


@pytest.mark.full
def test_no_fault_in_a_write_off_makes_two_answers_contradict() -> None:
    """At every eighth point. `python -m tests.induct.explorer 1 4 write_off` strikes them all."""
    run = next(explore(explorer.write_off, 0))
    assert run.site.counts["ledger_sealed"] and {"unconfirmed", "delivered"} <= set(run.told)
    explore_in_parallel(explorer.write_off, 1, JOBS, every=8)


@pytest.mark.full
def test_no_fault_in_an_evacuation_lets_a_cancelled_parcel_be_picked_up() -> None:
    """At every eighth point. `python -m tests.induct.explorer 1 4 evacuation` strikes them all."""
    run = next(explore(explorer.evacuation, 0))
    assert set(run.told) == {"cancelled"}
    explore_in_parallel(explorer.evacuation, 1, JOBS, every=8)


@pytest.mark.full
def test_no_two_faults_make_a_refusal_untrue() -> None:
    assert explore_in_parallel(explorer.refusal, 2, JOBS).total() > 500


def settle_without_a_mirror(patch: pytest.MonkeyPatch) -> None:
    def write(self: Replica, row: Row, real: Callable[..., None] = Replica.write) -> None:
        real(self, row)
        self._commits.add(self.rows[row.task])

    patch.setattr(Replica, "write", write)


def trust_the_disk(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Proposer, "_judged", lambda self, state: Snapshot(state.header, self._own_rows().rows))
    patch.setattr(Commits, "all_in", lambda self, *_: True)


def trust_the_ledger_and_not_the_belt(patch: pytest.MonkeyPatch) -> None:
    def admit(self: BeltQueue, row: Row, now: float) -> None:
        self._belt.admit(Label(row.task, self._context.me, row.eject))
        self.parcels[row.task] = Parcel(now, row.eject)

    patch.setattr(BeltQueue, "_admit", admit)
    patch.setattr(BeltQueue, "scan_again", lambda self, now: None)
    patch.setattr(BeltQueue, "_disown", lambda self, row, now: None)  # a row's carrier is the second lock


def leave_the_void_to_the_eject_stations_disk(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Row, "deliverable", True)


def believe_an_eject_station_about_its_earlier_incarnations(patch: pytest.MonkeyPatch) -> None:
    def end(self: OverdueTracker, row: Row, kind: OutcomeKind, counter: str) -> None:
        self._sequencer.end(row.task, OutcomeKind.CARRIER_LOST)

    patch.setattr(OverdueTracker, "_end", end)


@pytest.mark.parametrize(
    ("plant", "story", "breach"),
    [
        (settle_without_a_mirror, explorer.refusal, "belt|FULL"),
        (trust_the_disk, explorer.delivery, "never saved|was lost|evidence at hand"),
        (trust_the_ledger_and_not_the_belt, explorer.delivery, "handed over twice"),
        (leave_the_void_to_the_eject_stations_disk, explorer.late_carrier, "untrue|then delivered"),
        (
            believe_an_eject_station_about_its_earlier_incarnations,
            explorer.no_witness,
            "untrue|then delivered",
        ),
    ],
)
def test_a_planted_bug_is_caught(
    plant: Plant, story: Story, breach: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match=breach):
        list(explore(story, 1))


def spin(folder: Path, *options: str, model_file: str | Path = "ledger.pml") -> str:
    if not (shutil.which("spin") and shutil.which("cc")):
        pytest.skip("needs spin and a C compiler")
    model = Path(__file__).parent / model_file
    for command in (
        ["spin", *(f"-D{option}" for option in options), "-a", shutil.copy(model, folder)],
        ["cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-n"],
    ):
        report = subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout
    return report


@pytest.mark.full
@pytest.mark.parametrize("size", ["CRASHES=1", "CRASHES=0 VISITS=2", "CRASHES=0 RETIRE"])
def test_the_model_keeps_the_promises_in_every_state(size: str, tmp_path: Path) -> None:
    report = spin(tmp_path, *size.split())
    assert "errors: 0" in report
    assert not re.search("Search not completed|too small", report)


@pytest.mark.full
@pytest.mark.parametrize(
    "bug",
    [
        "ACK_BEFORE_IT_SETTLES",
        "CATCH_UP_FROM_ONE",
        "NO_FENCE",
        "VOID_BEFORE_IT_SETTLES",
        "TRUST_ANY_INCARNATION",
        "TRUST_THE_LEDGER_NOT_THE_BELT",
        "GRANT_ON_AN_OLD_VALUE VISITS=2",
    ],
)
def test_the_model_catches_a_planted_bug(bug: str, tmp_path: Path) -> None:
    assert "pan:1: assertion violated" in spin(tmp_path, *bug.split())


@pytest.mark.full
@pytest.mark.parametrize(
    "size",
    [
        "BALLOTS=2",
        "REPLICAS=5 MOVED=1 CRASHES=1",
        "REPLICAS=3",
        "STEPWISE BALLOTS=1",
        "REPLICAS=2 LOST=1 MOVED=1 REMOVE BALLOTS=3 CRASHES=1",
        "REPLICAS=3 MOVED=1 REMOVE BALLOTS=3 CRASHES=1",
        "COMMIT_ON_TWO_OF_THREE REPLICAS=3 LOST=1 MOVED=1 REMOVE BALLOTS=3 CRASHES=1",
        "REPLICAS=2 LOST=1 MOVED=1 REMOVE WRITE_OFF BALLOTS=4 CRASHES=1",
        "REPLICAS=2 GROWN=2 BALLOTS=3",
        "REPLICAS=2 LOST=1 MOVED=1 NEW_DISKS BALLOTS=3 CRASHES=1",
    ],
)
def test_no_generation_loses_a_committed_write_or_revives_a_dropped_one(size: str, tmp_path: Path) -> None:
    report = spin(tmp_path, *size.split(), model_file="generations.pml")
    assert "errors: 0" in report
    assert not re.search("Search not completed|too small", report)


@pytest.mark.full
@pytest.mark.parametrize(
    "bug",
    [
        "COMMIT_ON_THREE",
        "COMMIT_ON_TWO_OF_THREE REPLICAS=3",
        "RECOVER_FROM_ONE_TOO_FEW",
        "JOIN_THE_ROWS_OF_ALL_GENERATIONS",
        "NO_CONFIRM_ROUND STEPWISE CRASHES=3",
        "NO_JOINT_GENERATION MOVED=1",
        "DROP_THE_OLD_REPLICAS_TOO_SOON COMMIT_ON_TWO_OF_THREE REPLICAS=3 LOST=1 MOVED=2 BALLOTS=3 CRASHES=0",
        "QUORUMS_SHRINK REPLICAS=2 LOST=1 MOVED=1 REMOVE BALLOTS=3 CRASHES=1",
        "QUORUMS_SHRINK REPLICAS=3 LOST=1 MOVED=2 REMOVE BALLOTS=3 CRASHES=1",
        "ACCEPTANCE_IS_A_STANDING_LICENCE REPLICAS=2 LOST=1 MOVED=1 REMOVE WRITE_OFF BALLOTS=4 CRASHES=1",
        "TRUST_AN_OUTGROWN_GENERATION REPLICAS=2 GROWN=2 BALLOTS=3",
        "EMPTY_DISKS_ARE_WITNESSES REPLICAS=2 LOST=1 MOVED=1 NEW_DISKS BALLOTS=3 CRASHES=1",
    ],
)
def test_the_model_of_generations_catches_a_planted_bug(bug: str, tmp_path: Path) -> None:
    assert "pan:1: assertion violated" in spin(tmp_path, *bug.split(), model_file="generations.pml")


@pytest.mark.full
@pytest.mark.parametrize("size", ["BALLOTS=1 CRASHES=2", "BALLOTS=2 CRASHES=0", "REPLICAS=5 BALLOTS=1"])
def test_no_parcel_that_an_evacuation_gives_to_staff_is_picked_up(size: str, tmp_path: Path) -> None:
    report = spin(tmp_path, *size.split(), model_file="evacuation.pml")
    assert "errors: 0" in report
    assert not re.search("Search not completed|too small", report)


@pytest.mark.full
@pytest.mark.parametrize(
    "bug",
    ["NO_FENCE", "NO_NEW_EPOCH", "CANCEL_WHATEVER_IS_OPEN", "GO_BY_ONE_MIRROR", "LIFT_BEFORE_THE_COMMIT"],
)
def test_the_model_of_an_evacuation_catches_a_planted_bug(bug: str, tmp_path: Path) -> None:
    assert "pan:1: assertion violated" in spin(tmp_path, bug, model_file="evacuation.pml")
