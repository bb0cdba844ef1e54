"""Fresh seeds that have shown a bug that is still open."""

from skerry.auction import STRATEGY
from skerry_testbed.fuzz import run_trial
from tests.known_issues import expect, known_issue


@known_issue(310, "a ledger of two waits for a third station, and the checker says that it could have saved")
def test_both_replicas_of_a_ledger_restart_while_a_third_station_is_cut_off():
    trial = run_trial(5031010, STRATEGY, site_changes=True, late_copies=True)
    stories = [failure.story for failure in trial.failures]
    assert all("needless 503" in story for story in stories)
    expect(not stories, stories)
