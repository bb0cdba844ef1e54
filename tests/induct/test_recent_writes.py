"""An answer to a write about any attempt stops the late copy of a bare submission. Bug 1319."""

import pytest

from skerry.induct.saving import recent_writes
from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT, FakeSite
from tests.induct.test_bare_writes import bare
from tests.induct.test_evacuation import with_parcels
from tests.induct.test_late_copies import P, stamp
from tests.induct.test_tombstones import await_pruning

NEXT = TaskRequest("p", EJECT, attempt=2)
LATE_S = 1800.0  # written down a second time, so that a shorter memory fails


def test_a_write_about_any_attempt_stops_the_late_copy_of_a_bare_submission():
    site = with_parcels("p")
    assert site.ask(HOME, "cancel", "p", attempt=1, stamp=BARE).code is StatusCode.OK
    assert bare(site, "submit", NEXT) is StatusCode.NEEDS_STAMP


@pytest.mark.parametrize("then", ["nothing", "a restart", "other barcodes"])
@pytest.mark.parametrize(
    "write", [("submit", P), ("submit", TaskRequest("p", OTHER_EJECT)), ("prioritise", "p", 5)]
)
def test_it_does_so_for_as_long_as_a_copy_may_be_late(monkeypatch, write, then):
    monkeypatch.setattr(recent_writes, "BARCODES_KEPT", 2)
    site = FakeSite(1, robots=0, no_robot_s=4 * LATE_S)
    site.submit("p")
    site.run(LATE_S)
    named = {} if write[0] == "submit" else {"attempt": 1}
    assert site.ask(HOME, *write, stamp=stamp(site), **named).status
    if then == "a restart":
        site.restart(HOME)
    for barcode in "qrs" if then == "other barcodes" else ():
        assert bare(site, "submit", TaskRequest(barcode, EJECT)) is StatusCode.SAVED
    site.run(LATE_S - 10)
    assert bare(site, "submit", NEXT) is StatusCode.NEEDS_STAMP
    site.run(20)
    assert bare(site, "submit", NEXT) is (StatusCode.NEEDS_STAMP if then == "nothing" else StatusCode.SAVED)


def test_an_answer_about_the_newest_attempt_stays_true_long_after_a_restart():
    site = FakeSite(1, robots=0)
    site.submit("p")
    assert bare(site, "cancel", "p") is StatusCode.OK
    site.restart(HOME)
    site.run(LATE_S + 10)
    assert bare(site, "submit", NEXT) is StatusCode.NEEDS_STAMP


def test_a_parcel_that_was_only_submitted_and_delivered_comes_again_with_no_stamp():
    site = FakeSite()
    assert bare(site, "submit", P) is StatusCode.SAVED
    site.run(20)
    assert (site.outcome("p"), bare(site, "submit", NEXT)) == ("delivered", StatusCode.SAVED)


def test_the_410_of_a_repeat_is_such_an_answer_too():
    site = FakeSite(1, retention_s=5.0)
    assert bare(site, "submit", P) is StatusCode.SAVED
    await_pruning(site)
    assert bare(site, "submit", P) is StatusCode.GONE
    assert bare(site, "submit", NEXT) is StatusCode.NEEDS_STAMP
