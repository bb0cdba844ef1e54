"""What clients and operators can ask, and promise 6."""

import math

import pytest

from skerry.model.node_names import Kind
from skerry.model.requests import Query
from skerry.model.task_id import barcode_of
from skerry.model.tasks import State, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, UNIX_S, FakeSite
from tests.induct.fakes import DiskFate


def test_a_repeat_is_200_and_other_contents_are_409() -> None:
    site = FakeSite(robots=0)
    assert [site.submit("p"), site.submit("p"), site.submit("p", OTHER_EJECT)] == [201, 200, 409]
    assert site.submit("p", Kind.EJECT + 99) is StatusCode.INVALID  # bad input, whatever has been saved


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
    assert FakeSite().ask(HOME, "submit", task_request).code is StatusCode.INVALID


def test_a_burst_fills_the_queue_exactly_and_is_refused_only_after_the_acknowledgements() -> None:
    site, codes = FakeSite(robots=0, queue=4), []
    for number in range(7):
        task_request = TaskRequest(f"p{number}", EJECT)
        site.call(
            HOME,
            lambda station, now, task_request=task_request: station.requests.submit(
                task_request, now, codes.append
            ),
        )
    site.run(1)
    assert [answer.code for answer in codes] == [201] * 4 + [429] * 3
    assert (site.submit("p0"), len(site.hardware[HOME].belt)) == (StatusCode.OK, 4)


def test_a_task_that_may_yet_be_saved_is_never_refused_and_justifies_no_refusal() -> None:
    site = FakeSite(robots=0, queue=1)
    site.cut |= {FIRST, SECOND}
    assert [site.submit(task) for task in "pqp"] == [503, 503, 503]
    site.cut.clear()
    site.run(2)
    assert [site.submit(task) for task in "qpq"] == [503, 201, 429]


def test_a_belt_that_is_full_of_a_task_whose_client_gave_up_is_soon_called_full() -> None:
    site = FakeSite(robots=0, queue=1)
    site.cut |= {FIRST, SECOND}
    assert site.submit("p") == 503
    site.cut.clear()
    site.run(6)
    assert [site.submit(task) for task in "qp"] == [429, 201]


def test_an_old_disk_does_not_revive_an_attempt_at_a_task_that_was_then_refused() -> None:
    site = FakeSite(robots=0, queue=1)
    site.cut |= {FIRST, SECOND}
    assert site.submit("p") is StatusCode.UNAVAILABLE
    site.back_up(HOME)
    site.crash(HOME, "empty")
    site.cut.clear()
    site.restart(HOME)
    assert (site.submit("q"), site.submit("p")) == (StatusCode.SAVED, StatusCode.FULL)
    site.restart(HOME, "old")
    assert list(site.hardware[HOME].belt) == ["q"]


def test_a_station_that_was_retired_while_it_was_cut_off_is_not_full_of_tasks_that_have_ended() -> None:
    site = FakeSite(4, robots=0, queue=1)
    site.submit("q")
    site.parted |= {frozenset((HOME, mirror)) for mirror in site.inducts[1:]}
    site.run(5)
    site.send(FIRST, "retire", HOME)
    site.run(300)
    assert (site.outcome("q", at=FIRST), site.submit("p")) == ("induct_retired", StatusCode.UNAVAILABLE)


def test_cancel_is_true_before_the_pickup_and_409_after() -> None:
    site = FakeSite()
    site.submit("carried")
    site.submit("waiting")
    codes = [site.ask(HOME, "cancel", task).code for task in ("carried", "waiting", "waiting", "none")]
    assert codes == [409, 200, 200, 404]
    site.run(60)
    assert (site.delivered, site.outcome("waiting"), site.hardware[HOME].belt) == (
        ["carried"],
        "cancelled",
        {},
    )


def test_priority_goes_first_then_a_near_cutoff_then_the_order_of_arrival() -> None:
    site = FakeSite(late=[0])
    site.submit("first", cutoff=UNIX_S + 1800)
    site.submit("second", cutoff=UNIX_S + 600)
    site.submit("near", cutoff=UNIX_S + 100)
    site.submit("raised")
    assert site.ask(HOME, "prioritise", "raised", 1).code is StatusCode.OK
    assert site.submit("raised") is StatusCode.OK
    site.start(0)
    site.run(120)
    assert site.delivered == ["raised", "near", "first", "second"]
    assert site.ask(HOME, "prioritise", "raised", 2).code is StatusCode.CONFLICT


def test_a_cutoff_that_draws_near_while_its_parcel_waits_brings_it_forward() -> None:
    site = FakeSite(late=[0])
    site.submit("first")
    site.run(1)
    site.submit("near", cutoff=UNIX_S + 280)
    site.submit("far", cutoff=UNIX_S + 900)
    site.run(100)
    assert site.auctioneers[HOME].offers == ["first", "near", "far"], "the views change with no robot there"
    site.start(0)
    site.run(120)
    assert site.delivered == ["near", "first", "far"]
    assert site.auctioneers[HOME].offers == ["first", "near", "far", "near"]


def test_a_wall_clock_that_is_far_ahead_gives_no_parcel_a_lead() -> None:
    site = FakeSite(robots=0)
    site.submit("before", cutoff=UNIX_S + 900)
    site.run(61)
    site.wall_error_s = 1e7
    site.submit("after", cutoff=UNIX_S + 900)
    ranks = site.auctioneers[HOME].ranks
    assert ranks["before"] < ranks["after"]


def test_pages_and_filters() -> None:
    site = FakeSite()
    for task in "edcba":
        site.submit(task, OTHER_EJECT if task == "b" else EJECT)

    def tasks(at: int = HOME, **query: object) -> tuple[str, str | None]:
        page = site.get(at, "page", Query(**query))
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
    site, seen = FakeSite(), []

    def follow() -> None:
        after = seen[-1].cursor if seen else 0
        seen.extend(site.get(HOME, "outcomes", after, 100).outcomes)

    site.back_up()
    for task in "abcd":
        site.submit(task)
    site.ask(HOME, "cancel", "d")
    follow()
    site.ask(HOME, "cancel", "c")
    site.crash(HOME, disk, for_s=20)  # "a" is delivered meanwhile
    site.run(60)
    follow()
    follow()
    assert [outcome.status.task_request.barcode for outcome in seen] == ["d", "c", "a", "b"]


def test_a_drained_station_hands_out_what_it_has_and_takes_no_more() -> None:
    site = FakeSite(late=[0])
    site.submit("p")
    assert site.ask(HOME, "drain", True).code is StatusCode.OK
    site.restart(HOME, "empty")
    assert (site.submit("q"), site.submit("p")) == (StatusCode.UNAVAILABLE, StatusCode.OK)
    site.start(0)
    site.run(35)
    assert (site.delivered, site.bidders[0].silent_docks[:1]) == (["p"], [HOME])
    site.ask(HOME, "drain", False)
    assert site.submit("q") is StatusCode.SAVED


def test_a_robot_is_drained_and_put_back_from_any_station() -> None:
    site = FakeSite(inducts=9)
    assert site.ask(HOME + 5, "drain_robot", 0, True).code is StatusCode.OK
    site.run(2)
    site.submit("p")
    site.run(5)
    assert (site.nodes[0].drained, site.bidders[0].availability.available, site.handovers) == (
        True,
        False,
        [],
    )
    site.ask(HOME + 4, "drain_robot", 0, False)
    site.run(3)
    assert site.handovers


def test_a_robot_that_the_site_does_not_have_cannot_be_drained() -> None:
    answer = FakeSite().ask(HOME, "drain_robot", 999, True)
    assert (answer.code, "robot-999" in answer.detail) == (StatusCode.INVALID, True)
