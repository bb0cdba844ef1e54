"""One client's refusals cost the others nothing."""

import pytest

from skerry.model.task_id import NEWEST
from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, FakeSite


def test_one_token_s_404s_stop_nobody_s_bare_submissions(monkeypatch):
    """Bug 1167."""
    monkeypatch.setattr("skerry.induct.saving.refusals.REFUSALS_MAX", 64)
    site = FakeSite(robots=0)
    site.run(2)
    denials = site.nodes[HOME].requests.denials
    denials.client_name = lambda: "flood"
    *_, last = (site.ask(HOME, "read", HOME, f"p{number}") for number in range(70))
    for number in range(10):
        site.ask(FIRST, "read", HOME, f"q{number}", stamp=BARE)
    denials.client_name = lambda: "wms"
    assert site.ask(HOME, "read", HOME, "unknown").code is StatusCode.NOT_FOUND
    assert site.ask(HOME, "submit", TaskRequest("new", EJECT), stamp=BARE).code is StatusCode.SAVED
    assert last.code is StatusCode.UNAVAILABLE and "too many refusals" in last.detail


@pytest.mark.parametrize("attempt", [1, NEWEST])
def test_a_token_that_is_never_refused_may_go_on_cancelling(monkeypatch, attempt):
    """Bug 2044."""
    monkeypatch.setattr("skerry.induct.saving.refusals.REFUSALS_MAX", 64)
    site = FakeSite(robots=0)
    site.run(2)
    requests = site.nodes[HOME].requests
    requests.denials.client_name = lambda: "wms"
    for number in range(70):
        assert site.submit(f"p{number}") is StatusCode.SAVED
        answer = site.ask(HOME, "cancel", f"p{number}", attempt=attempt, stamp=requests.stamps.latest)
        assert answer.code is StatusCode.OK, f"cancel {number} got {answer}"


def test_a_station_with_too_many_waiting_requests_says_so(monkeypatch):
    monkeypatch.setattr("skerry.induct.pending_requests.PENDING_MAX", 2)
    site = FakeSite(robots=0)
    assert site.submit("first") is StatusCode.SAVED
    *_, answers = [site.send(HOME, "submit", TaskRequest(barcode, EJECT)) for barcode in "PQR"]
    assert [(one.code, "overloaded" in one.detail) for one in answers] == [(StatusCode.UNAVAILABLE, True)]
