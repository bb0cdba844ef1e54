"""The seeds in which stations are written off behind a cut, and planted bugs that their witness catches."""

from collections import Counter

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.induct.membership import take_back
from skerry.ledger import volumes
from skerry.model.ledger_rows import LedgerHeader, OutcomeKind, RowOutcome
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.write_off_operator import FIRST_WRITE_OFF_SEED, with_write_offs

SEEDS = range(FIRST_WRITE_OFF_SEED, FIRST_WRITE_OFF_SEED + 10)


def test_a_campaign_adds_one_for_every_eight_seeds():
    assert with_write_offs([7], range(16)) == [7, FIRST_WRITE_OFF_SEED + 4, FIRST_WRITE_OFF_SEED + 12]


@pytest.mark.parametrize("seeds", [SEEDS[:2], pytest.param(SEEDS[2:7], marks=pytest.mark.full)])
def test_no_two_answers_contradict_each_other(seeds):
    reached = Counter()
    for seed in seeds:
        trial = run_trial(seed, STRATEGY)
        assert not trial.failures
        reached.update(trial.reached)
    assert reached["operator: write-off behind a cut"] and reached["write-offs: answers judged"] > 1000


def deciding_alone(row, committed_upto, wall, *more, real=volumes.as_sealed):
    kept = real(row, committed_upto, wall, *more)
    return replace(kept, end=RowOutcome(OutcomeKind.CARRIER_LOST)) if kept and row.open else kept


@pytest.mark.full
@pytest.mark.parametrize(
    ("target", "name", "bug"),
    [
        (volumes, "as_sealed", deciding_alone),
        (LedgerHeader, "may_lack_tasks", False),
        (take_back, "as_sealed", lambda *_: None),
    ],
)
def test_a_planted_bug_is_caught(target, name, bug, monkeypatch):
    monkeypatch.setattr(target, name, bug)
    clauses = ({failure.clause for failure in run_trial(seed, STRATEGY).failures} for seed in SEEDS)
    assert any(found - {"exception"} for found in clauses)


def test_an_outcome_comes_back_though_every_station_lost_power_just_after_it():
    """Bug 661."""
    assert run_trial(FIRST_WRITE_OFF_SEED + 81_300_316, STRATEGY).failures == []
