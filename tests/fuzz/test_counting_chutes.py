"""The seeds whose chutes only count parcels, and whose drops break."""

import pytest

from skerry.auction import STRATEGY
from skerry.transfer import InterlockedChute
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.counting_chutes import COUNTING_SEEDS, with_counting_chutes


def test_a_campaign_adds_them_to_the_seeds_that_it_was_given():
    assert with_counting_chutes([9], range(32)) == [9, COUNTING_SEEDS[6], COUNTING_SEEDS[22]]


@pytest.mark.full
def test_they_catch_a_chute_that_awaits_a_broken_drop_for_good():
    """Bug 2008."""
    for seed in with_counting_chutes([], range(200)):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(InterlockedChute, "_will_never_pass", lambda self, task: False)
            failures = run_trial(seed, STRATEGY).failures
        if any(failure.clause == "unconfirmed" for failure in failures):
            assert not run_trial(seed, STRATEGY).failures
            return
    pytest.fail("no seed shows the bug")
