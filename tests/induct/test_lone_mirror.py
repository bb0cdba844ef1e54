"""What a mirror still tells when it reaches too few others."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME
from tests.induct.test_tombstones import end, with_a_pruned_task


@pytest.mark.parametrize(("attempt", "code"), [(2, StatusCode.OK), (3, StatusCode.UNAVAILABLE)])
def test_a_tombstone_accounts_for_an_earlier_attempt_and_nothing_else_does(attempt, code):
    """Bug 1199."""
    site = with_a_pruned_task(inducts=6)
    end(site, "p", attempt=attempt)
    *others, mirror = site.inducts
    assert site.outcome("p", mirror) == "cancelled"
    for station in others[:4]:
        site.crash(station)
    assert site.ask(mirror, "read", HOME, "p", attempt=attempt).code is code
