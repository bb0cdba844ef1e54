"""A task is not its barcode: each use of one has its own pickup and its own true outcome."""

import pytest

from skerry.model.ledger_rows import Row
from skerry.model.requests import Query
from skerry.model.task_id import TaskId, parse_task
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fakes import DiskFate, Point, PowerCut
from tests.induct.hall import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, UNIX_S, Hall


@pytest.mark.parametrize("barcode", ["p", "a#1@0", "a#2@1/0abc", " /@#"])
def test_any_barcode_can_be_read_back_from_an_id(barcode: str) -> None:
    for task in (TaskId(barcode, 3, FIRST), TaskId(barcode, 3, FIRST, "00ff")):
        assert parse_task(str(task)) == task


@pytest.mark.parametrize("strike", ["eject station", "robot"])
def test_one_barcode_at_two_stations_is_two_tasks(strike: str) -> None:
    """The same robot carries both, so whatever it remembers of the first must not pass for the second."""
    hall = Hall()
    hall.submit("twin")
    hall.run(30)

    def fate(point: Point) -> float:
        if (strike, point.what) == ("eject station", "after chute"):
            hall.fate = lambda point: 0.0
            raise PowerCut
        if (strike, point.what) == ("robot", "before belt"):
            hall.fate = lambda point: 0.0
            hall.at(hall.now + 0.0005, lambda: hall.crash(0, for_s=1))
        return 0.0

    hall.fate, hall.bidders[0].goal = fate, FIRST
    hall.ask(FIRST, "submit", TaskRequest("twin", OTHER_EJECT))
    hall.run(400)
    states = [hall.ask(at, "read", at, "twin").status.state for at in (HOME, FIRST)]
    assert (hall.delivered, states) == (["twin", "twin"], ["delivered", "delivered"])


@pytest.mark.parametrize("attempt", [1, 2])
def test_a_barcode_that_comes_again_after_pruning_has_its_own_pickup_and_outcome(attempt: int) -> None:
    hall = Hall(retention_s=20.0)
    hall.submit("tote")
    hall.run(60)
    assert hall.ask(HOME, "read", HOME, "tote").code is StatusCode.NOT_FOUND
    assert hall.submit("tote", attempt=attempt) is StatusCode.SAVED
    hall.run(5)
    assert (len(hall.handovers), hall.outcome("tote")) == (2, "picked_up")
    hall.run(15)
    assert (hall.delivered, hall.outcome("tote")) == (["tote", "tote"], "delivered")


def test_a_read_gives_the_newest_attempt_and_lists_the_earlier_ones() -> None:
    hall = Hall(robots=0)
    for attempt in (1, 2, 4):
        hall.ask(HOME, "cancel", "p")
        assert hall.submit("p", attempt=attempt) is StatusCode.SAVED
    for at in (HOME, FIRST):
        answer = hall.ask(at, "read", HOME, "p")
        told = [(status.task_request.attempt, status.state) for status in (answer.status, *answer.earlier)]
        assert told == [(4, "waiting"), (2, "cancelled"), (1, "cancelled")]
        assert hall.ask(at, "read", HOME, "p", attempt=2).status.state == "cancelled"
        assert hall.ask(at, "read", HOME, "p", attempt=3).code is StatusCode.NOT_FOUND
    first = hall.get(HOME, "page", Query(limit=2))
    rest = hall.get(HOME, "page", Query(after=first.next))
    assert [status.task_request.attempt for status in first.tasks + rest.tasks] == [1, 2, 4]


def test_a_late_repeat_is_never_a_new_task_and_a_late_cancel_spares_the_new_one() -> None:
    hall = Hall(robots=0, retention_s=20.0)
    hall.submit("p")
    hall.ask(HOME, "cancel", "p")
    hall.submit("p", OTHER_EJECT, attempt=2)
    assert (hall.submit("p"), hall.ask(HOME, "cancel", "p", attempt=1).code) == (200, 200)
    hall.run(60)
    assert (hall.submit("p"), hall.ask(HOME, "cancel", "p", attempt=1).code) == (409, 404)
    assert (len(hall.hardware[HOME].parcels), hall.outcome("p")) == (1, "waiting")


def test_a_mirror_that_missed_the_new_attempt_does_not_answer_with_the_old_one() -> None:
    hall = Hall(inducts=6, robots=0)
    hall.submit("p")
    hall.ask(HOME, "cancel", "p")
    hall.run(1)
    hall.cut.add(SECOND)
    assert hall.submit("p", attempt=2) is StatusCode.SAVED
    hall.crash(HOME)
    hall.cut.clear()
    assert hall.status("p", SECOND).task_request.attempt == 2


def test_of_two_rows_for_one_request_only_the_later_one_is_a_task() -> None:
    """Only the loss of too many disks can bring back the first, so it is planted here."""
    hall = Hall()
    hall.submit("p")
    hall.run(30)
    ledger = hall.nodes[HOME]._own.ledger
    [row] = ledger.rows.values()
    ghost = Row(str(TaskId("p", 1, HOME, "00")), row.terms, row.serial - 1, row.salt)
    hall.call(HOME, lambda station, now: ledger.write(ghost))
    hall.run(30)
    streamed = hall.nodes[HOME].requests.outcomes(0, 9, 0.0).outcomes
    assert (hall.delivered, hall.outcome("p"), len(streamed)) == (["p"], "delivered", 1)


def test_a_task_that_stays_open_neither_fills_the_ledger_nor_loses_its_outcome_early() -> None:
    hall = Hall(robots=0, rows_max=40)
    hall.submit("old")
    for number in range(100):
        assert hall.submit(f"p{number}") is StatusCode.SAVED
        hall.ask(HOME, "cancel", f"p{number}")
        hall.run(6)
    hall.restart(HOME, "empty")
    assert hall.ask(HOME, "cancel", "old").code is StatusCode.OK
    for number in range(100, 130):
        hall.run(20)
        assert hall.submit(f"p{number}") is StatusCode.SAVED
        hall.ask(HOME, "cancel", f"p{number}")
    assert [hall.outcome("old", at) for at in hall.inducts] == ["cancelled"] * 3


def test_a_flooded_ledger_refuses_sooner_than_forget_a_fresh_outcome() -> None:
    hall = Hall(robots=0, rows_max=10)
    for number in range(10):
        hall.submit(f"p{number}")
        hall.ask(HOME, "cancel", f"p{number}")
    hall.run(50)
    assert (hall.submit("more"), hall.outcome("p0")) == (StatusCode.UNAVAILABLE, "cancelled")
    hall.run(25)
    assert hall.submit("more") is StatusCode.SAVED


def test_a_full_ledger_whose_station_keeps_restarting_goes_on_taking_tasks() -> None:
    hall = Hall(robots=0, rows_max=20)
    for number in range(40):
        assert hall.submit(f"p{number}") is StatusCode.SAVED
        hall.ask(HOME, "cancel", f"p{number}")
        hall.restart(HOME)
        hall.run(15)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_task_tells_when_it_was_saved_picked_up_and_ended(disk: DiskFate) -> None:
    hall = Hall(late=[0])
    hall.run(5)
    hall.submit("p")
    saved_at = UNIX_S + hall.now
    assert (hall.status("p").picked_up_at, hall.status("p").ended_at) == (None, None)
    hall.run(5)
    hall.start(0)
    hall.run(30, until=lambda: hall.delivered)
    expected = (saved_at, UNIX_S + hall.handovers[0][0], UNIX_S + hall.now)
    hall.run(5)
    hall.restart(HOME, disk)
    for status in (hall.status("p"), hall.status("p", FIRST)):
        assert (status.saved_at, status.picked_up_at, status.ended_at) == pytest.approx(expected, abs=0.1)


def test_a_redirected_parcel_goes_to_its_new_chute() -> None:
    hall = Hall(late=[0, EJECT])
    hall.submit("p")
    assert hall.ask(HOME, "redirect", "p", OTHER_EJECT + 1).code is StatusCode.INVALID
    assert hall.ask(HOME, "redirect", "p", OTHER_EJECT).status.task_request.eject == OTHER_EJECT
    assert hall.submit("p") is StatusCode.OK  # a late repeat of the first request changes nothing
    hall.start(0)
    hall.run(5)
    assert [hall.ask(HOME, "redirect", "p", eject).code for eject in (EJECT, OTHER_EJECT)] == [409, 200]
    hall.run(30)
    assert (hall.outcome("p"), hall.status("p").task_request.eject) == ("delivered", OTHER_EJECT)


def test_a_parcel_whose_redirection_has_not_settled_is_not_handed_over() -> None:
    hall = Hall(late=[0])
    hall.submit("p")
    hall.cut |= {FIRST, SECOND}
    assert hall.ask(HOME, "redirect", "p", OTHER_EJECT).code is StatusCode.UNAVAILABLE
    hall.start(0)
    hall.run(5)
    assert not hall.handovers
    hall.cut.clear()
    hall.run(30)
    assert (hall.outcome("p"), hall.status("p").task_request.eject) == ("delivered", OTHER_EJECT)


def test_a_parcel_stays_in_the_views_until_its_redirection_is_committed() -> None:
    """The views of a fleet that stands still must change no sooner than the parcel's label."""
    hall = Hall(late=[0])
    hall.submit("p")
    hall.fate = lambda point: 0.3
    answers = hall.send(HOME, "redirect", "p", OTHER_EJECT)
    hall.run(0.2)
    assert (answers, list(hall.auctioneers[HOME].ranks)) == ([], ["p"])
    hall.run(2)
    assert (answers[0].code, hall.auctioneers[HOME].offers) == (StatusCode.OK, ["p", "p"])


def test_a_mirror_that_missed_a_redirection_does_not_turn_the_parcel_away() -> None:
    hall = Hall(inducts=6, late=[0], trip_m=8)
    hall.submit("p")
    hall.run(1)
    hall.parted |= {frozenset((FIRST, other)) for other in hall.inducts}
    assert hall.ask(HOME, "redirect", "p", OTHER_EJECT).code is StatusCode.OK
    hall.start(0)
    hall.run(2)
    hall.parted.add(frozenset((HOME, OTHER_EJECT)))  # so the eject station asks the mirrors
    hall.run(20)
    assert (hall.delivered, hall.rejected) == (["p"], [])


def test_a_redirect_that_a_cancel_overtakes_is_not_called_refused() -> None:
    hall = Hall(robots=0)
    hall.submit("p")
    redirected = hall.send(HOME, "redirect", "p", OTHER_EJECT)
    assert hall.ask(HOME, "cancel", "p").code is StatusCode.OK
    hall.run(1)
    assert (redirected[0].code, hall.status("p").task_request.eject) == (StatusCode.OK, OTHER_EJECT)
    assert hall.ask(HOME, "redirect", "p", EJECT).code is StatusCode.CONFLICT
