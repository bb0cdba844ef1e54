"""A site of two grows while one station is paused, and the new station is written off."""

from skerry.auction import STRATEGY
from skerry_testbed.fuzz.trial import run_trial
from tests.known_issues import expect, known_issue


@known_issue(1821, "both ledgers are sealed, though no disk was lost")
def test_the_first_two_stations_go_on_with_their_tasks():
    trial = run_trial(140734025, STRATEGY, site_changes=True, late_copies=True)
    assert trial.reached["operator: retire, accepting the loss"]
    expect(not trial.failures, trial.failures)
