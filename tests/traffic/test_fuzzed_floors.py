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
@pytest.mark.parametrize(
    "seeds",
    [
        pytest.param([2127, 800_342], marks=known_issue(702, "a crowd fills the only place to pass")),
        pytest.param([800_238, 801_962], marks=known_issue(1225, "a robot stands for over a minute")),
    ],
)
def test_a_crowd_in_narrow_passages_does_not_jam(seeds):
    """Histories shift with each change, so any one of the seeds may be the one that shows the bug."""
    failures = [failure for seed in seeds for failure in run_trial(SOLID_SEEDS[seed], STRATEGY).failures]
    assert {failure.clause for failure in failures} <= {"long stand"}
    expect(not failures, failures[:1])
