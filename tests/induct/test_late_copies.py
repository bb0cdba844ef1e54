"""A request that arrives after its client gave it up never undoes an answer that the client has had since."""

import pytest

from skerry.induct import request_stamps
from skerry.model.tasks import NO_STAMP, StatusCode, TaskRequest
from tests.induct.fakes import DiskFate
from tests.induct.hall import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, Hall

P = TaskRequest("p", EJECT)


def stamp(hall: Hall, station: int = HOME) -> str:
    return hall.nodes[station].requests.stamps.latest


@pytest.mark.parametrize("inducts", [1, 3])
@pytest.mark.parametrize("disk", [None, "kept", "old", "empty"])
def test_a_429_stays_true_and_the_parcel_may_be_submitted_anew(inducts: int, disk: DiskFate | None) -> None:
    hall = Hall(inducts, robots=0, queue=1)
    hall.back_up()
    hall.restart(HOME)  # so that an old disk makes a lone station use this epoch again
    sent_with = stamp(hall)
    hall.submit("q")
    assert hall.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.FULL
    hall.ask(HOME, "cancel", "q")
    if disk:
        hall.restart(HOME, disk)
    hall.run(300)
    assert hall.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.STALE
    assert not hall.hardware[HOME].belt
    assert hall.ask(HOME, "submit", P, stamp=stamp(hall)).code is StatusCode.SAVED


@pytest.mark.parametrize(("stamped", "code"), [(True, StatusCode.STALE), (False, StatusCode.UNAVAILABLE)])
def test_a_copy_that_still_waits_in_the_station_when_its_repeat_is_refused_is_late(
    stamped: bool, code: StatusCode
) -> None:
    hall = Hall(robots=0, queue=1)
    hall.submit("q")
    more = {"stamp": stamp(hall)} if stamped else {}
    hall.parted |= {frozenset((HOME, FIRST)), frozenset((HOME, SECOND))}
    waiting = hall.send(HOME, "submit", P, **more)  # its question to the mirrors is lost
    hall.run(0.01)
    hall.parted.clear()
    assert (hall.ask(HOME, "submit", P, **more).code, waiting) == (StatusCode.FULL, [])
    hall.ask(HOME, "cancel", "q")
    hall.run(3)
    assert ([answer.code for answer in waiting], hall.hardware[HOME].belt) == ([code], {})


def test_a_later_redirect_or_priority_stands_even_if_it_changed_nothing() -> None:
    hall = Hall(robots=0)
    hall.submit("p")
    for verb, late, later in (("redirect", OTHER_EJECT, EJECT), ("prioritise", 9, 0)):
        sent_with = stamp(hall)
        assert hall.ask(HOME, verb, "p", later, stamp=sent_with).code is StatusCode.OK
        assert hall.ask(HOME, verb, "p", late, stamp=sent_with).code is StatusCode.STALE
    assert hall.status("p").task_request == P


def test_a_404_stays_true_but_polling_a_task_makes_no_write_stale() -> None:
    hall = Hall(robots=0)
    for question in (("cancel", "p"), ("read", HOME, "p")):
        sent_with = stamp(hall)
        assert hall.ask(HOME, *question).code is StatusCode.NOT_FOUND
        assert hall.ask(HOME, "submit", P, stamp=sent_with).code is StatusCode.STALE
    hall.submit("p")
    sent_with = stamp(hall)
    hall.status("p")
    assert hall.ask(HOME, "cancel", "p", stamp=sent_with).code is StatusCode.OK


def test_a_cancel_ends_no_later_attempt() -> None:
    hall = Hall(robots=0)
    hall.submit("p")
    sent_with = stamp(hall)
    hall.submit("p", attempt=2)
    assert hall.ask(HOME, "cancel", "p", stamp=sent_with).code is StatusCode.STALE
    assert hall.outcome("p") == "waiting"


def test_a_node_that_was_put_back_stays_in_service_whichever_station_was_asked() -> None:
    hall = Hall()
    sent_with = stamp(hall)
    hall.ask(HOME, "drain", False)
    hall.ask(FIRST, "drain_robot", 0, False)
    hall.run(1)
    assert hall.ask(HOME, "drain", True, stamp=sent_with).code is StatusCode.STALE
    assert hall.ask(HOME, "drain_robot", 0, True, stamp=sent_with).code is StatusCode.STALE
    assert (hall.get(HOME, "health").drained, hall.nodes[HOME].drained_robots()) == (False, [])


def test_a_retirement_that_was_refused_and_a_loss_that_was_accepted_are_not_done_later() -> None:
    hall = Hall()
    sent_with = stamp(hall)
    assert hall.ask(HOME, "retire", FIRST, stamp=sent_with).code is StatusCode.CONFLICT
    assert hall.ask(HOME, "accept_loss", stamp=sent_with).code is StatusCode.OK
    hall.crash(FIRST)
    hall.run(60)
    assert hall.ask(HOME, "retire", FIRST, stamp=sent_with).code is StatusCode.STALE
    assert hall.ask(HOME, "accept_loss", stamp=sent_with).code is StatusCode.STALE


@pytest.mark.parametrize(("buckets", "codes"), [(request_stamps.BUCKETS, [201] * 5), (1, [201] + [412] * 4)])
def test_one_stamp_serves_other_barcodes_unless_they_share_a_bucket(
    monkeypatch: pytest.MonkeyPatch, buckets: int, codes: list[int]
) -> None:
    monkeypatch.setattr(request_stamps, "BUCKETS", buckets)
    hall = Hall(robots=0)
    first = stamp(hall)
    assert [hall.ask(HOME, "submit", TaskRequest(task, EJECT), stamp=first).code for task in "abcde"] == codes


def test_a_stamp_that_the_station_never_gave_out_is_stale() -> None:
    hall = Hall(robots=0)
    prefix = stamp(hall).removesuffix("0")
    for forged in (NO_STAMP, "", "0", stamp(hall, FIRST), prefix, prefix + "1", prefix + "9" * 5000):
        assert hall.ask(HOME, "submit", P, stamp=forged).code is StatusCode.STALE
