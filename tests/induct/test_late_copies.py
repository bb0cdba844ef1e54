"""A request that arrives after its client gave it up never undoes an answer that the client has had since."""

import pytest

from skerry.induct.requests import request_stamps
from skerry.model.tasks import NO_STAMP, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, FakeSite
from tests.induct.fakes import DiskFate

P = TaskRequest("p", EJECT)


def stamp(site: FakeSite, station: int = HOME) -> str:
    return site.nodes[station].requests.stamps.latest


@pytest.mark.parametrize("inducts", [1, 3])
@pytest.mark.parametrize("disk", [None, "kept", "old", "empty"])
def test_a_429_stays_true_and_the_parcel_may_be_submitted_anew(inducts: int, disk: DiskFate | None) -> None:
    site = FakeSite(inducts, robots=0, queue=1)
    site.back_up()
    site.restart(HOME)  # so that an old disk makes a lone station use this epoch again
    sent_with = stamp(site)
    site.submit("q")
    assert site.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.FULL
    site.ask(HOME, "cancel", "q")
    if disk:
        site.restart(HOME, disk)
    if inducts == 1 and disk in ("old", "empty"):
        assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(300)
    assert site.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.STALE
    assert not site.hardware[HOME].belt
    assert site.ask(HOME, "submit", P, stamp=stamp(site)).code is StatusCode.SAVED


@pytest.mark.parametrize(("stamped", "code"), [(True, StatusCode.STALE), (False, StatusCode.UNAVAILABLE)])
def test_a_copy_that_still_waits_in_the_station_when_its_repeat_is_refused_is_late(
    stamped: bool, code: StatusCode
) -> None:
    site = FakeSite(robots=0, queue=1)
    site.submit("q")
    more = {"stamp": stamp(site)} if stamped else {}
    site.parted |= {frozenset((HOME, FIRST)), frozenset((HOME, SECOND))}
    waiting = site.send(HOME, "submit", P, **more)  # its question to the mirrors is lost
    site.run(0.01)
    site.parted.clear()
    assert (site.ask(HOME, "submit", P, **more).code, waiting) == (StatusCode.FULL, [])
    site.ask(HOME, "cancel", "q")
    site.run(3)
    assert ([answer.code for answer in waiting], site.hardware[HOME].belt) == ([code], {})


def test_a_later_redirect_or_priority_stands_even_if_it_changed_nothing() -> None:
    site = FakeSite(robots=0)
    site.submit("p")
    for verb, late, later in (("redirect", OTHER_EJECT, EJECT), ("prioritise", 9, 0)):
        sent_with = stamp(site)
        assert site.ask(HOME, verb, "p", later, stamp=sent_with).code is StatusCode.OK
        assert site.ask(HOME, verb, "p", late, stamp=sent_with).code is StatusCode.STALE
    assert site.status("p").task_request == P


def test_a_404_stays_true_but_polling_a_task_makes_no_write_stale() -> None:
    site = FakeSite(robots=0)
    for question in (("cancel", "p"), ("read", HOME, "p")):
        sent_with = stamp(site)
        assert site.ask(HOME, *question).code is StatusCode.NOT_FOUND
        assert site.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.STALE
    site.submit("p")
    sent_with = stamp(site)
    site.status("p")
    assert site.ask(HOME, "cancel", "p", stamp=sent_with).code is StatusCode.OK


def test_a_cancel_ends_no_later_attempt() -> None:
    site = FakeSite(robots=0)
    site.submit("p")
    sent_with = stamp(site)
    site.submit("p", attempt=2)
    assert site.ask(HOME, "cancel", "p", stamp=sent_with).code is StatusCode.STALE
    assert site.outcome("p") == "waiting"


def test_a_node_that_was_put_back_stays_in_service_whichever_station_was_asked() -> None:
    site = FakeSite()
    sent_with = stamp(site)
    site.ask(HOME, "drain", False)
    site.ask(FIRST, "drain_robot", 0, False)
    site.run(1)
    assert site.ask(HOME, "drain", True, stamp=sent_with).code is StatusCode.STALE
    assert site.ask(HOME, "drain_robot", 0, True, stamp=sent_with).code is StatusCode.STALE
    assert (site.get(HOME, "health").drained, site.nodes[HOME].drained_robots()) == (False, [])


def test_a_retirement_that_was_refused_and_a_loss_that_was_accepted_are_not_done_later() -> None:
    site = FakeSite()
    sent_with = stamp(site)
    assert site.ask(HOME, "retire", FIRST, stamp=sent_with).code is StatusCode.CONFLICT
    assert site.ask(HOME, "accept_loss", stamp=sent_with).code is StatusCode.OK
    site.crash(FIRST)
    site.run(60)
    assert site.ask(HOME, "retire", FIRST, stamp=sent_with).code is StatusCode.STALE
    assert site.ask(HOME, "accept_loss", stamp=sent_with).code is StatusCode.STALE


@pytest.mark.parametrize(("kept", "codes"), [(5, [201] * 5), (1, [201] * 2 + [412] * 3)])
def test_one_stamp_serves_other_barcodes_until_one_is_forgotten(
    monkeypatch: pytest.MonkeyPatch, kept: int, codes: list[int]
) -> None:
    monkeypatch.setattr(request_stamps, "SUBJECTS_KEPT", kept)
    site = FakeSite(robots=0)
    first = stamp(site)
    assert [site.ask(HOME, "submit", TaskRequest(task, EJECT), stamp=first).code for task in "abcde"] == codes


def test_the_writes_of_forty_other_batches_leave_a_stamp_good() -> None:
    """Bug 2043."""
    site = FakeSite(robots=0)
    first = stamp(site)
    for number in range(4000):
        site.nodes[HOME].requests.stamps.mark(f"other-{number}")
    assert site.ask(HOME, "submit", P, stamp=first).code is StatusCode.SAVED


def test_a_stamp_that_the_station_never_gave_out_is_stale() -> None:
    site = FakeSite(robots=0)
    prefix = stamp(site).removesuffix("0")
    for forged in (NO_STAMP, "", "0", stamp(site, FIRST), prefix, prefix + "1", prefix + "9" * 5000):
        assert site.ask(HOME, "submit", P, stamp=forged).code is StatusCode.STALE
