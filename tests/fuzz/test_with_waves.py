"""The fuzzer's sites are too small to have waves, so here they are given them."""

import pytest

from skerry.auction import AuctionConfig, tuned
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.harsh_cases import FIRST_AUCTION_SEED, FIRST_NEW_KEY_SEED


@pytest.mark.full
@pytest.mark.parametrize(
    "seed", [FIRST_AUCTION_SEED + n for n in range(3)] + [FIRST_NEW_KEY_SEED + n for n in range(2)]
)
def test_the_promises_hold_with_waves_under_faults_that_aim_at_the_auction(seed: int) -> None:
    trial = run_trial(seed, tuned(AuctionConfig.of(busy_robots=0.0)))
    assert not trial.failures
