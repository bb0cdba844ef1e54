"""One client's refusals cost the others nothing."""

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
