"""What clients and operators can ask, and promise 6."""

import math

import pytest

from skerry.model.node_names import Kind
from skerry.model.requests import Query
from skerry.model.task_id import barcode_of
from skerry.model.tasks import State, StatusCode, TaskRequest
from tests.induct.fakes import DiskFate
from tests.induct.hall import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, UNIX_S, Hall


def test_a_repeat_is_200_and_other_contents_are_409() -> None:
    hall = Hall(robots=0)
    assert [hall.submit("p"), hall.submit("p"), hall.submit("p", OTHER_EJECT)] == [201, 200, 409]
    assert hall.submit("p", Kind.EJECT + 99) is StatusCode.INVALID  # bad input, whatever has been saved


@pytest.mark.parametrize(
    "task_request",
    [
        TaskRequest("", EJECT),
        TaskRequest("x" * 65, EJECT),
        TaskRequest("new\nline", EJECT),
        TaskRequest("p", HOME),
        TaskRequest("p", Kind.EJECT + 2),
        TaskRequest("p", EJECT, math.nan),
        TaskRequest("p", EJECT, priority=10),
    ],
)
def test_bad_input_is_422(task_request: TaskRequest) -> None:
    assert Hall().ask(HOME, "submit", task_request).code is StatusCode.INVALID


def test_a_burst_fills_the_queue_exactly_and_is_refused_only_after_the_acknowledgements() -> None:
    hall, codes = Hall(robots=0, queue=4), []
    for number in range(7):
        task_request = TaskRequest(f"p{number}", EJECT)
        hall.call(
            HOME,
            lambda station, now, task_request=task_request: station.requests.submit(
                task_request, now, codes.append
            ),
        )
    hall.run(1)
    assert [answer.code for answer in codes] == [201] * 4 + [429] * 3
    assert (hall.submit("p0"), len(hall.hardware[HOME].belt)) == (StatusCode.OK, 4)


def test_a_task_that_may_yet_be_saved_is_never_refused_and_justifies_no_refusal() -> None:
    hall = Hall(robots=0, queue=1)
    hall.cut |= {FIRST, SECOND}
    assert [hall.submit(task) for task in "pqp"] == [503, 503, 503]
    hall.cut.clear()
    hall.run(2)
    assert [hall.submit(task) for task in "qpq"] == [503, 201, 429]


def test_a_belt_that_is_full_of_a_task_whose_client_gave_up_is_soon_called_full() -> None:
    hall = Hall(robots=0, queue=1)
    hall.cut |= {FIRST, SECOND}
    assert hall.submit("p") == 503
    hall.cut.clear()
    hall.run(6)
    assert [hall.submit(task) for task in "qp"] == [429, 201]


def test_an_old_disk_does_not_revive_an_attempt_at_a_task_that_was_then_refused() -> None:
    hall = Hall(robots=0, queue=1)
    hall.cut |= {FIRST, SECOND}
    assert hall.submit("p") is StatusCode.UNAVAILABLE
    hall.back_up(HOME)
    hall.crash(HOME, "empty")
    hall.cut.clear()
    hall.restart(HOME)
    assert (hall.submit("q"), hall.submit("p")) == (StatusCode.SAVED, StatusCode.FULL)
    hall.restart(HOME, "old")
    assert list(hall.hardware[HOME].belt) == ["q"]


def test_a_station_that_was_retired_while_it_was_cut_off_is_not_full_of_tasks_that_have_ended() -> None:
    hall = Hall(robots=0, queue=1)
    hall.submit("q")
    hall.parted |= {frozenset((HOME, FIRST)), frozenset((HOME, SECOND))}
    hall.run(5)
    hall.send(FIRST, "retire", HOME)
    hall.run(300)
    assert (hall.outcome("q", at=FIRST), hall.submit("p")) == ("induct_retired", StatusCode.UNAVAILABLE)


def test_cancel_is_true_before_the_pickup_and_409_after() -> None:
    hall = Hall()
    hall.submit("carried")
    hall.submit("waiting")
    codes = [hall.ask(HOME, "cancel", task).code for task in ("carried", "waiting", "waiting", "none")]
    assert codes == [409, 200, 200, 404]
    hall.run(60)
    assert (hall.delivered, hall.outcome("waiting"), hall.hardware[HOME].belt) == (
        ["carried"],
        "cancelled",
        {},
    )


def test_priority_goes_first_then_a_near_cutoff_then_the_order_of_arrival() -> None:
    hall = Hall(late=[0])
    hall.submit("first", cutoff=UNIX_S + 1800)
    hall.submit("second", cutoff=UNIX_S + 600)
    hall.submit("near", cutoff=UNIX_S + 100)
    hall.submit("raised")
    assert hall.ask(HOME, "prioritise", "raised", 1).code is StatusCode.OK
    assert hall.submit("raised") is StatusCode.OK
    hall.start(0)
    hall.run(120)
    assert hall.delivered == ["raised", "near", "first", "second"]
    assert hall.ask(HOME, "prioritise", "raised", 2).code is StatusCode.CONFLICT


def test_a_wrong_wall_clock_moves_a_parcel_by_a_minute_at_most() -> None:
    hall = Hall(robots=0)
    hall.submit("before", cutoff=UNIX_S + 900)
    hall.run(61)
    hall.wall_error_s = 1e7
    hall.submit("after", cutoff=UNIX_S + 900)
    ranks = hall.auctioneers[HOME].ranks
    assert ranks["before"] < ranks["after"]


def test_pages_and_filters() -> None:
    hall = Hall()
    for task in "edcba":
        hall.submit(task, OTHER_EJECT if task == "b" else EJECT)

    def tasks(at: int = HOME, **query: object) -> tuple[str, str | None]:
        page = hall.get(at, "page", Query(**query))
        return "".join(status.task_request.barcode for status in page.tasks), page.next and barcode_of(
            page.next
        )

    assert [tasks(limit=2), tasks(limit=3, after="b")] == [("ab", "b"), ("cde", None)]
    assert [tasks(eject=OTHER_EJECT), tasks(robot=0), tasks(overdue=True)] == [
        ("b", None),
        ("e", None),
        ("", None),
    ]
    assert tasks(FIRST, induct=HOME, state=State.WAITING) == ("abcd", None)


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_the_outcome_stream_resumes_across_a_restart_with_none_missed(disk: DiskFate) -> None:
    hall, seen = Hall(), []

    def follow() -> None:
        after = seen[-1].cursor if seen else 0
        hall.call(HOME, lambda station, now: seen.extend(station.requests.outcomes(after, 100, now).outcomes))

    hall.back_up()
    for task in "abcd":
        hall.submit(task)
    hall.ask(HOME, "cancel", "d")
    follow()
    hall.ask(HOME, "cancel", "c")
    hall.crash(HOME, disk, for_s=20)  # "a" is delivered meanwhile
    hall.run(60)
    follow()
    follow()
    assert [outcome.status.task_request.barcode for outcome in seen] == ["d", "c", "a", "b"]


def test_a_drained_station_hands_out_what_it_has_and_takes_no_more() -> None:
    hall = Hall(late=[0])
    hall.submit("p")
    assert hall.ask(HOME, "drain", True).code is StatusCode.OK
    hall.restart(HOME, "empty")
    assert (hall.submit("q"), hall.submit("p")) == (StatusCode.UNAVAILABLE, StatusCode.OK)
    hall.start(0)
    hall.run(35)
    assert (hall.delivered, hall.bidders[0].silent_docks[:1]) == (["p"], [HOME])
    hall.ask(HOME, "drain", False)
    assert hall.submit("q") is StatusCode.SAVED


def test_a_robot_is_drained_and_put_back_from_any_station() -> None:
    hall = Hall(inducts=9)
    assert hall.ask(HOME + 5, "drain_robot", 0, True).code is StatusCode.OK
    hall.run(2)
    hall.submit("p")
    hall.run(5)
    assert (hall.nodes[0].drained, hall.bidders[0].availability.available, hall.handovers) == (
        True,
        False,
        [],
    )
    hall.ask(HOME + 4, "drain_robot", 0, False)
    hall.run(3)
    assert hall.handovers


def test_a_robot_that_the_site_does_not_have_cannot_be_drained() -> None:
    answer = Hall().ask(HOME, "drain_robot", 999, True)
    assert (answer.code, "robot-999" in answer.detail) == (StatusCode.INVALID, True)
