"""A failure that nobody has traced. Any change can give a seed another story, so the mark is not strict."""

from skerry.auction import STRATEGY
from skerry_testbed.fuzz.trial import run_trial
from tests.known_issues import expect, known_issue


@known_issue(58, "a station answers 503 for 30 s though it could save", strict=False)
def test_a_station_that_can_save_does_not_keep_answering_503() -> None:
    failures = run_trial(91004007, STRATEGY, site_changes=True, late_copies=True).failures
    needless = [failure.story for failure in failures if failure.clause == "needless 503"]
    expect(not needless, needless)
