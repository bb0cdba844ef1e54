"""A late copy of a submission saves nothing, even if its task has ended and been forgotten meanwhile."""

import pytest

from skerry.model.tasks import BARE, StatusCode
from tests.induct.fake_site import HOME, FakeSite
from tests.induct.test_late_copies import P, stamp


def late_copy_after_two_minutes(*, stamped: bool) -> StatusCode:
    site = FakeSite(robots=0, retention_s=30.0)
    sent_with = stamp(site) if stamped else BARE
    assert site.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.SAVED
    assert site.ask(HOME, "cancel", "p").code is StatusCode.OK
    site.run(120)
    return site.ask(HOME, "submit", P, stamp=sent_with).code


def test_a_stamped_copy_is_refused() -> None:
    assert late_copy_after_two_minutes(stamped=True) is StatusCode.GONE


def test_a_bare_copy_is_refused() -> None:
    assert late_copy_after_two_minutes(stamped=False) is StatusCode.GONE


@pytest.mark.parametrize("barcode", ["refusals/0", "tombstones/0"])
def test_a_barcode_that_is_also_the_key_of_a_page_is_forgotten_like_any_other(barcode: str) -> None:
    """Bug 593. Its tombstone may be on that very page."""
    site = FakeSite(retention_s=30.0)
    site.submit(barcode)
    site.run(40)
    assert site.outcome(barcode) == "delivered"
    site.run(60)
    assert site.ask(HOME, "read", HOME, barcode).code is StatusCode.GONE
