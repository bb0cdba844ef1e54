"""A station has overwritten its tombstones within a day, by which a scanner's clock may be ahead."""

from skerry.ledger.forgotten_tasks import CLOCKS_DIFFER_S
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, UNIX_S
from tests.induct.test_tombstones import P, overwrite_tombstones, with_a_pruned_task


def test_a_fresh_scan_is_not_called_too_old(monkeypatch):
    site, new = with_a_pruned_task(), TaskRequest("new", EJECT)
    overwrite_tombstones(site, monkeypatch)
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S).code is StatusCode.GONE
    answer = site.ask(HOME, "submit", new, scanned_at=UNIX_S + site.now)
    assert answer.code is StatusCode.UNAVAILABLE and "can't tell" in answer.detail
    site.wall_error_s = CLOCKS_DIFFER_S
    assert (
        site.ask(HOME, "submit", new, scanned_at=UNIX_S + site.now + CLOCKS_DIFFER_S).code is StatusCode.SAVED
    )
