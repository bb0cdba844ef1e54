"""Solid robots on the fuzzer's random floors."""

import pytest

from skerry.auction import STRATEGY
from skerry_testbed.fuzz.solid_cases import SOLID_SEEDS
from skerry_testbed.fuzz.trial import run_trial
from tests.known_issues import expect, known_issue


def test_slow_vehicles_at_a_bay_with_three_berths_keep_every_promise():
    assert run_trial(SOLID_SEEDS[43], STRATEGY).failures == []


@pytest.mark.full
def test_a_station_whose_way_out_crosses_its_way_in_does_not_jam():
    assert run_trial(SOLID_SEEDS[230], STRATEGY).failures == []


def test_slow_vehicles_on_winding_ways_do_not_take_themselves_for_blocked():
    assert run_trial(SOLID_SEEDS[193], STRATEGY).failures == []


@pytest.mark.full
@pytest.mark.parametrize("seed", [2127, 800_238, 801_962])
def test_a_jam_in_narrow_passages_costs_only_time(seed):
    """Some histories of these seeds have long stands. test_open_jams.py shows those bugs for certain."""
    assert {failure.clause for failure in run_trial(SOLID_SEEDS[seed], STRATEGY).failures} <= {"long stand"}


@pytest.mark.full
@known_issue(702, "a crowd of slow vehicles at a merge of arrows turns a carrier away for 20 minutes")
def test_a_jam_at_a_merge_of_arrows_costs_only_time():
    """It is run on past its usual end, so a parcel that is stuck for good is a real failure."""
    trial = run_trial(SOLID_SEEDS[800_342], STRATEGY, run_on=True)
    assert {failure.clause for failure in trial.failures} <= {"long stand"}
    assert trial.settled
    expect(not trial.overran, "a task was still open at the usual end")
