"""The seeds that aim at transfers."""

import pytest

from skerry.auction import STRATEGY
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.transfer_nemesis import FIRST_SEED, with_slow_transfers
from skerry_testbed.history import events, read_history
from tests.fuzz.test_campaign import tally_of

RARE_PATHS = (
    *(f"transfer struck at: {step}" for step in ("Ask", "Held", "Go", "Begun", "lift", "Ended", "file")),
    *(f"fault: {kind}" for kind in ("lift_fails", "signals_lost", "no_sensor", "deck_file_lost")),
    "unconfirmed_loading",
    "unconfirmed_unloading",
    "unconfirmed_corrected",
)


def test_a_campaign_adds_them_to_the_seeds_that_it_was_given():
    assert with_slow_transfers(range(4)) == [0, 1, 2, 3, FIRST_SEED + 1, FIRST_SEED + 3]
    assert with_slow_transfers([FIRST_SEED + 1]) == [FIRST_SEED + 1]


def test_a_parcel_moves_a_whole_lift_after_its_vehicle_agreed_and_a_seed_repeats(tmp_path):
    trials = [run_trial(FIRST_SEED, STRATEGY, out) for out in (tmp_path, None)]
    assert not trials[0].failures and trials[0].reached == trials[1].reached
    history = read_history(tmp_path)
    lift_s = history.of(events.Start)[0].handling_s
    first_agreed = {agreed.task: agreed.t for agreed in reversed(history.of(events.Agreed))}
    assert history.of(events.Handover)
    assert all(handover.t >= first_agreed[handover.task] + lift_s for handover in history.of(events.Handover))


@pytest.mark.parametrize("seed", [62000092, 100000040, 162000199])
def test_seeds_that_have_failed(seed):
    assert not run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures


@pytest.mark.full
def test_a_fixed_sample_passes_and_reaches_the_rare_paths():
    numbers = (*range(41), 51, 56, 57, 66, 68, 70, 119, 121, 123, 197, 217, 272, 299, 328)
    tally = tally_of([FIRST_SEED + number for number in numbers], jobs=4)
    assert not [path for path in RARE_PATHS if not tally.reached[path]]
