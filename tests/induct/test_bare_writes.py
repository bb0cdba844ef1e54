"""A write with no stamp acts only if it can't be a late copy that undoes an answer. Otherwise it gets 428."""

import math

import pytest

from skerry.induct.saving import refusals
from skerry.ledger.skipped_numbers import SKIPPED_NUMBERS
from skerry.model.requests import Query
from skerry.model.tasks import BARE, NO_STAMP, NOT_SAVED_SO_FAR, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite, on_time
from tests.induct.fakes import DiskFate
from tests.induct.test_late_copies import P, stamp
from tests.ledger.test_changed_sites import cut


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


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_429_stays_true_though_the_station_loses_its_disk(disk: DiskFate) -> None:
    site = refused_and_restarted(disk)
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP
    assert bare(site, "submit", TaskRequest("new", EJECT)) is StatusCode.SAVED


@pytest.mark.parametrize("verb", [("read", HOME), ("cancel",)])
def test_a_404_stays_true_though_every_disk_is_replaced_in_turn(verb: tuple[str]) -> None:
    site = FakeSite(6, robots=0, retention_s=1.0)
    assert site.ask(HOME, *verb, "p").code is StatusCode.NOT_FOUND
    site.submit("pruned")
    site.ask(HOME, "cancel", "pruned")
    for station in site.inducts:
        site.run(12)
        site.restart(station, "empty")
    assert not site.get(HOME, "page", Query()).tasks
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP


@pytest.mark.parametrize("inducts", [1, 3])
def test_a_station_whose_disk_is_full_gives_no_404_that_it_would_forget(inducts: int) -> None:
    site = FakeSite(inducts, robots=0)
    site.submit("saved")
    site.hardware[HOME].failing = "unwritten"
    codes = [site.ask(HOME, "read", HOME, barcode).code for barcode in ("p", "saved")]
    assert codes == [StatusCode.UNAVAILABLE, StatusCode.OK]
    site.hardware[HOME].failing = ""
    site.run(1)
    assert site.ask(HOME, "read", HOME, "p").code is StatusCode.NOT_FOUND
    site.restart(HOME)
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP


def test_a_first_submission_gets_no_428_if_room_comes_while_its_429_is_being_committed() -> None:
    codes = set()
    for after_ms in range(8):
        site = FakeSite(robots=0, queue=1)
        site.submit("q")
        answers = site.send(HOME, "submit", P, stamp=BARE)
        site.run(after_ms / 2000)
        site.ask(HOME, "cancel", "q")
        site.run(1)
        codes.add(answers[0].code)
    assert codes == {StatusCode.SAVED, StatusCode.FULL}


def test_a_steady_flood_holds_no_429_up() -> None:
    site = FakeSite(6, robots=0, queue=1)
    site.submit("q")
    site.fate = lambda point: 0.02  # as with slow disks, a commit takes longer than the next request
    answers = []
    for number in range(100):
        answers.append(site.send(HOME, "submit", TaskRequest(str(number), EJECT), stamp=BARE))
        site.run(0.04)
        assert all(answers[:-5]), "a request has waited for more than five commits"
    assert {answer.code for told in answers for answer in told} == {StatusCode.FULL}


def test_a_lone_station_that_finds_that_it_has_lost_its_disk_takes_no_bare_submission_for_a_while() -> None:
    site = FakeSite(1, robots=0, queue=1)
    site.submit("q")
    assert bare(site, "submit", P) is StatusCode.FULL
    site.restart(HOME, "empty")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert site.ask(HOME, "cancel", "q").code is StatusCode.OK
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP
    site.run(refusals.LATE_S)
    assert bare(site, "submit", TaskRequest("new", EJECT)) is StatusCode.SAVED


@pytest.mark.parametrize("inducts", [1, 2])
def test_a_404_outlasts_a_lost_disk(inducts: int) -> None:
    site = FakeSite(inducts, robots=0)
    assert site.ask(HOME, "read", HOME, "p").code is StatusCode.NOT_FOUND
    site.restart(HOME, "empty")
    if inducts == 1:
        assert bare(site, "submit", P) is StatusCode.UNAVAILABLE
        assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP


def test_refusals_take_no_room_from_tasks() -> None:
    site = FakeSite(robots=0, rows_max=1)
    assert site.ask(HOME, "read", HOME, "q").code is StatusCode.NOT_FOUND
    assert bare(site, "submit", P) is StatusCode.SAVED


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


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("write", [("submit", P), ("prioritise", "p", 0), ("redirect", "p", EJECT)])
def test_a_cancel_needs_a_stamp_once_a_write_that_changed_nothing_has_been_answered(
    write: tuple[str], restarts: bool
) -> None:
    """Bug 4009."""
    site = FakeSite(robots=0)
    assert bare(site, "submit", P) is StatusCode.SAVED
    assert site.ask(HOME, *write, stamp=stamp(site)).code is StatusCode.OK
    if restarts:
        site.restart(HOME)
    assert bare(site, "cancel", "p") is bare(site, "cancel", "p", attempt=1) is StatusCode.NEEDS_STAMP
    assert site.outcome("p") == "waiting"
    assert site.ask(HOME, "cancel", "p", stamp=stamp(site)).code is StatusCode.OK


def test_a_cancel_needs_a_stamp_once_the_repeat_of_an_unanswered_submission_has_got_the_201() -> None:
    site = FakeSite(robots=0)
    cut(site, [HOME])
    assert bare(site, "submit", P) is StatusCode.UNAVAILABLE
    site.parted.clear()
    site.run(3)
    assert site.ask(HOME, "submit", P, stamp=stamp(site)).code is StatusCode.SAVED
    assert bare(site, "cancel", "p") is StatusCode.NEEDS_STAMP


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


def test_a_station_still_knows_after_a_restart_that_it_had_no_room(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(refusals, "REFUSALS_MAX", 1)
    site = FakeSite(1, robots=0)
    for barcode in "pq":
        site.ask(HOME, "read", HOME, barcode)
    site.restart(HOME)
    assert [bare(site, "submit", TaskRequest(one, EJECT)) for one in "pq"] == [StatusCode.NEEDS_STAMP] * 2


def test_thousands_of_404s_stop_no_other_submission_even_after_a_restart() -> None:
    site = FakeSite(1, robots=0)
    for number in range(4200):
        site.ask(HOME, "read", HOME, str(number))
    assert bare(site, "submit", P) is StatusCode.SAVED
    assert bare(site, "submit", TaskRequest("0", EJECT)) is StatusCode.NEEDS_STAMP
    site.restart(HOME)
    site.ask(HOME, "read", HOME, "one more")
    assert bare(site, "submit", TaskRequest("q", EJECT)) is StatusCode.SAVED
    site.run(refusals.LATE_S + 10)
    ledger = site.nodes[HOME]._own.ledger
    pages = ledger.index.pages - {SKIPPED_NUMBERS}
    assert sum(len(ledger.committed[page].salt) for page in pages) == 4096 * 8


@pytest.mark.parametrize("asked", [HOME, FIRST])
def test_a_404_for_a_reader_touches_no_disk_and_stops_no_submission(asked: int) -> None:
    site = FakeSite(robots=0)
    site.run(5)
    before = [hardware.commits for hardware in site.hardware.values()]
    assert site.ask(asked, "read", HOME, "p", stamp=BARE, may_write=False).code is StatusCode.NOT_FOUND
    site.run(1)
    assert [hardware.commits for hardware in site.hardware.values()] == before
    assert bare(site, "submit", P) is StatusCode.SAVED


@pytest.mark.parametrize("mishap", ["cut", "dead"])
def test_a_mirror_says_404_to_a_bare_client_only_with_the_word_of_the_station(mishap: str) -> None:
    site = FakeSite(6, robots=0)
    site.submit("saved")
    if mishap == "cut":
        cut(site, [HOME])
    else:
        site.crash(HOME)
    codes = [site.ask(FIRST, "read", HOME, barcode, stamp=BARE).code for barcode in ("saved", "p")]
    assert codes == [StatusCode.OK, StatusCode.UNAVAILABLE]


def test_a_mirrors_404_stays_true_though_a_datagram_is_lost() -> None:
    site = FakeSite(6, robots=0)
    site.parted.add(frozenset((HOME, FIRST)))
    site.at(site.now + 1, site.parted.clear)
    assert site.ask(FIRST, "read", HOME, "p", stamp=BARE).code is StatusCode.NOT_FOUND
    assert bare(site, "submit", P) is StatusCode.NEEDS_STAMP


def test_a_mirror_does_not_deny_a_task_that_its_station_is_saving() -> None:
    site = FakeSite(6, robots=0)
    site.hardware[HOME].failing = "unwritten"
    assert bare(site, "submit", P) is StatusCode.UNAVAILABLE
    assert site.ask(FIRST, "read", HOME, "p", stamp=BARE).code is StatusCode.UNAVAILABLE


def test_a_mirrors_404_stops_a_late_copy_at_a_station_that_was_cut_off() -> None:
    site = FakeSite(6, robots=0)
    sent_with = stamp(site)
    cut(site, [HOME])
    told = site.ask(FIRST, "read", HOME, "p", stamp=NO_STAMP)
    site.parted.clear()
    site.run(5)
    late = site.ask(HOME, "submit", P, stamp=sent_with).code
    assert (told.code, late) != (StatusCode.NOT_FOUND, StatusCode.SAVED), "the task is saved after its 404"
    assert told.detail == NOT_SAVED_SO_FAR


def test_a_mirror_does_not_repeat_the_404_of_its_dead_station() -> None:
    site = FakeSite(6, robots=0)
    assert bare(site, "read", HOME, "p") is StatusCode.NOT_FOUND
    site.run(5)
    site.crash(HOME)
    site.run(30)
    told = site.ask(FIRST, "read", HOME, "p", stamp=BARE)
    assert told.code is StatusCode.UNAVAILABLE


@pytest.mark.parametrize("copy_is_held_up", [True, False])
def test_since_the_station_may_be_saving_a_new_submission_behind_a_cut(copy_is_held_up: bool) -> None:
    """The mirror holds and hears the same as if the station were dead."""
    site = FakeSite(6, robots=0)
    assert bare(site, "read", HOME, "p") is StatusCode.NOT_FOUND
    sent_with = stamp(site)
    site.run(5)
    if not copy_is_held_up:
        site.fate = lambda point: (
            math.inf if point.node == HOME and site.nodes[HOME]._own.ledger.task_count else 0.0
        )
        assert site.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.UNAVAILABLE
    cut(site, [HOME])
    site.run(30)
    told = site.ask(FIRST, "read", HOME, "p", stamp=BARE).code
    site.parted.clear()
    site.fate = on_time
    site.run(5)
    site.ask(HOME, "submit", P, stamp=sent_with)
    assert (told, site.ask(HOME, "read", HOME, "p").code) != (StatusCode.NOT_FOUND, StatusCode.OK)
