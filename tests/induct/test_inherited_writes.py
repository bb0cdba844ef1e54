"""Changes of a retired station's tasks, at the mirror that leads its ledger. Bug 1188."""

import pytest

from skerry.model.tasks import BARE, StatusCode
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND
from tests.induct.test_evacuation import with_parcels


@pytest.fixture
def site():
    site = with_parcels("carried", "left", "cancelled", trip_m=100)
    site.ask(HOME, "cancel", "cancelled")
    site.start(0)
    site.run(10)
    site.crash(HOME)
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    site.run(10)
    assert site.outcome("carried", FIRST) == "picked_up"
    return site


def test_a_carried_parcel_goes_down_its_new_chute(site):
    for _ in range(2):
        assert site.ask(FIRST, "redirect", "carried", OTHER_EJECT, induct=HOME).code is StatusCode.OK
    site.run(400, until=lambda: site.delivered)
    site.run(5)
    assert (site.outcome("carried", FIRST), site.status("carried", FIRST).task_request.eject) == (
        "delivered",
        OTHER_EJECT,
    )


def test_every_other_change_gets_a_true_answer_and_changes_nothing(site):
    old = site.nodes[FIRST].requests.stamps.latest
    site.run(3)
    for stamp, code in ((old, 412), (BARE, 428)):
        assert site.ask(FIRST, "redirect", "carried", OTHER_EJECT, stamp=stamp, induct=HOME).code == code
    for at, *request, code in (
        (SECOND, "redirect", "carried", OTHER_EJECT, 503),
        (FIRST, "redirect", "left", OTHER_EJECT, 409),
        (FIRST, "prioritise", "carried", 5, 409),
        (FIRST, "cancel", "carried", 409),
        (FIRST, "cancel", "left", 409),
        (FIRST, "cancel", "cancelled", 200),
        (FIRST, "cancel", "unknown", 404),
    ):
        assert site.ask(at, *request, induct=HOME).code == code, request
    assert site.status("carried", FIRST).task_request.eject == EJECT
