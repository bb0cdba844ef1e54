"""A write with no stamp acts only if it can't be a late copy that undoes an answer. Otherwise it gets 428."""

import pytest

from skerry.induct import refusals
from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite
from tests.induct.fakes import DiskFate
from tests.induct.test_late_copies import P, stamp
from tests.known_issues import expect, known_issue


def bare(site: FakeSite, verb: str, *arguments: object, **more: object) -> StatusCode:
    return site.ask(HOME, verb, *arguments, stamp=BARE, **more).code


def refused_and_restarted(disk: DiskFate) -> FakeSite:
    site = FakeSite(robots=0, queue=1)
    site.submit("q")
    assert bare(site, "submit", P) is StatusCode.FULL
    assert bare(site, "cancel", "q") is StatusCode.OK
    site.restart(HOME, disk)
    return site


def test_a_429_stays_true_through_a_restart_and_the_parcel_may_be_submitted_anew_with_a_stamp() -> None:
    site = refused_and_restarted("kept")
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP
    assert site.ask(HOME, "submit", P, stamp=stamp(site)).code is StatusCode.SAVED
    assert bare(site, "submit", P) is StatusCode.OK


@known_issue(108, "what a station has refused is on its own disk only")
def test_a_429_stays_true_though_the_station_loses_its_disk() -> None:
    code = bare(refused_and_restarted("empty"), "submit", P)
    expect(code is StatusCode.NEEDS_STAMP, code)


@pytest.mark.parametrize("question", [(HOME, "read", HOME), (FIRST, "read", HOME), (HOME, "cancel")])
def test_a_404_stays_true_and_other_barcodes_need_no_stamp(question: tuple[int, str]) -> None:
    site = FakeSite(robots=0)
    assert site.ask(*question, "p").code is StatusCode.NOT_FOUND
    site.run(1)
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP
    assert bare(site, "submit", TaskRequest("q", EJECT)) is StatusCode.SAVED


def test_a_submission_that_was_corrected_after_a_422_needs_no_stamp() -> None:
    site = FakeSite(robots=0)
    assert bare(site, "submit", TaskRequest("p", OTHER_EJECT + 1)) is StatusCode.INVALID
    assert bare(site, "submit", P) is StatusCode.SAVED


def test_a_cancel_ends_no_task_that_it_may_not_have_been_meant_for() -> None:
    site = FakeSite(robots=0)
    assert bare(site, "cancel", "p") is StatusCode.NOT_FOUND
    site.submit("p")
    assert bare(site, "cancel", "p") is StatusCode.NEEDS_STAMP
    site.submit("q", attempt=2)
    assert bare(site, "cancel", "q") is StatusCode.NEEDS_STAMP
    assert bare(site, "cancel", "q", attempt=2) is StatusCode.OK


def test_every_other_change_needs_a_stamp() -> None:
    site = FakeSite(late=[0])
    site.submit("p")
    changes = [
        ("redirect", "p", OTHER_EJECT),
        ("prioritise", "p", 9),
        ("drain", True),
        ("drain_robot", 0, True),
    ]
    for change in (*changes, ("retire", FIRST), ("accept_loss",)):
        assert bare(site, *change) is StatusCode.NEEDS_STAMP


def test_a_station_that_had_no_room_for_a_refusal_takes_no_bare_submission_for_a_while(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(refusals, "REFUSALS_MAX", 1)
    site = FakeSite(1, robots=0)
    site.ask(HOME, "read", HOME, "p")
    site.ask(HOME, "read", HOME, "q")
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP
    site.run(refusals.LATE_S)
    assert bare(site, "submit", P) is StatusCode.SAVED
