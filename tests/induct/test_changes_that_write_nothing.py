"""A change that asks for what a task already has still stops the late copies of earlier ones."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT
from tests.induct.test_evacuation import with_parcels


@pytest.mark.parametrize(
    ("verb", "wanted", "given_up"), [("redirect", OTHER_EJECT, EJECT), ("prioritise", 5, 9)]
)
def test_a_late_copy_does_not_overtake_a_change_that_waits_for_its_quorum(verb, wanted, given_up):
    """Bug 1315."""
    site = with_parcels("p")
    assert site.ask(HOME, verb, "p", wanted).code is StatusCode.OK
    before, stamp = site.status("p"), site.nodes[HOME].requests.stamps.latest
    answers = [site.send(HOME, verb, "p", value, stamp=stamp) for value in (wanted, given_up)]
    site.run(3)
    assert [answer.code for (answer,) in answers] == [StatusCode.OK, StatusCode.STALE]
    assert site.status("p") == before
