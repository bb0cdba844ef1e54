"""Promise 2, and a dock that never idles. Times are virtual: they count round trips, not speed."""

import math

import pytest

from tests.induct.fakes import PowerCut
from tests.induct.hall import FIRST, HANDLING_S, HOME, SECOND, Hall


def starts(hall: Hall) -> list[float]:
    return [at for at, *_ in hall.handovers]


def test_loading_starts_with_the_acknowledgement_and_the_next_as_the_dock_comes_free() -> None:
    hall = Hall(robots=3)
    submitted = hall.now
    for task in "abc":
        hall.submit(task)
    hall.run(10)
    assert [at - submitted for at in starts(hall)] == pytest.approx([0.002, 3.002, 6.002], abs=1e-4)


def test_a_handover_waits_for_no_mirror_and_no_disk() -> None:
    hall = Hall(late=[0])
    hall.submit("p")
    hall.cut |= {FIRST, SECOND}
    hall.hardware[HOME].failing = "unwritten"
    hall.start(0)
    hall.run(0.005)
    assert hall.handovers


def test_a_robot_that_has_vanished_holds_up_the_others_only_briefly() -> None:
    hall = Hall(robots=2)
    hall.pause(0)
    hall.submit("p")
    hall.run(0.1)
    assert [robot for _, _, robot, _ in hall.handovers] == [1]


def test_a_lone_robot_that_has_vanished_does_not_make_the_parcel_churn() -> None:
    hall = Hall()
    hall.crash(0)
    hall.submit("p")
    hall.run(30)
    assert (hall.auctioneers[HOME].offers, hall.outcome("p")) == (["p", "p"], "waiting")


def test_a_blocked_dock_is_used_the_moment_it_is_clear() -> None:
    hall = Hall(robots=5)
    clear_at = hall.hardware[HOME].busy_until = hall.now + 10
    hall.submit("p")
    hall.run(11)
    assert starts(hall) == pytest.approx([clear_at], abs=0.011)
    assert len(hall.auctioneers[HOME].offers) < 20


def test_a_blocked_dock_leaves_the_fleet_seconds_at_a_time_to_agree_on_its_parcel() -> None:
    hall = Hall(robots=3)
    hall.hardware[HOME].busy_until = hall.now + 20
    hall.submit("p")
    hall.run(2)
    offers = len(hall.auctioneers[HOME].offers)
    hall.run(15)
    assert len(hall.auctioneers[HOME].offers) - offers == 3


def test_a_robot_whose_grant_was_lost_gets_the_same_token_again_even_from_the_next_incarnation() -> None:
    hall = Hall()
    hall.fate = lambda point: math.inf if point.to == 0 else 0.0
    hall.submit("p")
    hall.run(0.1)
    hall.fate = lambda point: 0.0
    hall.restart(HOME, "empty")
    hall.run(HANDLING_S)
    [(_, _, _, token)] = hall.handovers
    assert token.encode() in hall.hardware[0].table["pocket"]


def test_a_crash_in_the_act_of_handing_over_leads_to_no_second_handover() -> None:
    hall = Hall(robots=2)

    def cut_after_the_handover(point: object) -> float:
        if hall.handovers:
            hall.fate = lambda point: 0.0
            raise PowerCut("empty")
        return 0.0

    hall.fate = cut_after_the_handover
    hall.submit("p")
    hall.run(30)
    assert (len(hall.handovers), hall.outcome("p"), hall.counts["handover_inferred_from_scan"]) == (
        1,
        "delivered",
        1,
    )
