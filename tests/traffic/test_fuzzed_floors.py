"""Solid robots on the fuzzer's random floors."""

import pytest

from skerry.auction import STRATEGY
from skerry_testbed.fuzz.solid_cases import SOLID_SEEDS
from skerry_testbed.fuzz.trial import run_trial
from tests.known_issues import expect, known_issue


def test_slow_vehicles_at_a_bay_with_three_berths_keep_every_promise():
    assert run_trial(SOLID_SEEDS[43], STRATEGY).failures == []


def test_slow_vehicles_on_winding_ways_do_not_take_themselves_for_blocked():
    assert run_trial(SOLID_SEEDS[193], STRATEGY).failures == []


@pytest.mark.full
@pytest.mark.parametrize("seed", [2127, 800_238, 801_962])
def test_a_jam_in_narrow_passages_costs_only_time(seed):
    """Some histories of these seeds have long stands. test_open_jams.py shows those bugs for certain."""
    assert {failure.clause for failure in run_trial(SOLID_SEEDS[seed], STRATEGY).failures} <= {"long stand"}


@pytest.mark.full
@known_issue(702, "a crowd holds a robot for over a minute, and may turn a carrier away for 20")
def test_robots_jam_neither_in_a_ring_of_six_cells_at_a_belt_nor_at_a_merge_of_arrows():
    """The ring jams in few histories. The merge is run on past its usual end, so a parcel that is stuck for
    good is a real failure."""
    ring = run_trial(SOLID_SEEDS[230], STRATEGY)
    merge = run_trial(SOLID_SEEDS[800_342], STRATEGY, run_on=True)
    failures = [*ring.failures, *merge.failures]
    assert {failure.clause for failure in failures} <= {"long stand"}
    assert merge.settled
    expect(not (failures or merge.overran), failures[:1] or "a task was still open at the usual end")
