"""Open bugs that only a fuzz seed shows so far.

A change of timing gives a seed another history. So a seed that passes does not show that its bug is fixed.
"""

import pytest

from skerry.auction import STRATEGY
from skerry_testbed.fuzz import run_trial
from tests.known_issues import expect, known_issue


@pytest.mark.full
@pytest.mark.parametrize(
    ("seed", "clause"),
    [
        (413008, "needless 503"),
        (800411037, "hasty"),
        (800414021, "fetchable"),
        (800411017, "unconfirmed"),
        (800417149, "unconfirmed"),
        (140413159, "unconfirmed"),
        (100410105, "unconfirmed"),
        (560410097, "never reopens"),
        (560412059, "not delivered"),
        (30385059, "never saves"),
        pytest.param(100412155, "needless 503", marks=known_issue(1780, "a new site of four says lost")),
        (560419019, "needless wait"),
        (60000068, "steady"),
        (500520019, "unconfirmed"),
        (800520213, "unconfirmed"),
        pytest.param(600520137, "needless 503", marks=known_issue(1780, "a new site of three says lost")),
        pytest.param(137400111, "needless 503", marks=known_issue(2701, "an added station says lost")),
        (500510085, "hasty"),
        (260000105, "unconfirmed"),
        (800000129, "unconfirmed"),
        (860770145, "unconfirmed"),
        (2000002236, "hasty"),
        (2000002384, "unconfirmed"),
    ],
)
def test_the_seed_passes(seed, clause):
    failures = run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures
    expect(clause not in {failure.clause for failure in failures}, failures)
    assert not failures
