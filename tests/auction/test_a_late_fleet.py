"""The auction writes less while the fleet is late, and catches up when it no longer is."""

from itertools import pairwise

import pytest

from skerry.auction.bidding.lateness import Lateness
from skerry.auction.bidding.selection import PASSED_OVER_S
from skerry.model.ports import LEASE_S
from skerry.model.strategy import Availability
from tests.auction.rig import INDUCT, TICK_S, Rig
from tests.auction.test_stories import hall

PARCELS = [f"p{number}" for number in range(6)]


def run_late(rig: Rig, seconds: float, wait_s: float = 0.3) -> None:
    """The robots wait so long for each step, and the station is prompt."""
    robots = [rig.members[robot] for robot in rig.robots]
    for _ in range(round(seconds / TICK_S)):
        for member in robots:
            member.running = not member.wake or member.now >= member.wake + wait_s
        rig.run(TICK_S)
    for member in robots:
        member.running = True


def listed(rig: Rig) -> list[str]:
    return list(rig.members[INDUCT].participant._slots.listed)


def test_a_station_lists_nothing_while_the_robots_are_late_and_all_soon_after() -> None:
    rig = hall(10, 20, 30, 40, halted=False)
    run_late(rig, 4)
    rig.offer(*PARCELS)
    run_late(rig, 10)
    assert not rig.tasks
    rig.run(6)
    assert list(rig.agreed()) == PARCELS


def test_an_overloaded_fleet_is_rid_of_its_claims_and_their_heartbeats() -> None:
    rig = hall(10, 20, 30, 40, halted=False)
    rig.offer(*PARCELS)
    rig.run(15)
    run_late(rig, 10)
    before = rig.counts.copy()
    run_late(rig, 20)
    assert not rig.agreed()
    assert not {"heartbeats", "records_learnt", "reviews_for_bids"} & (rig.counts - before).keys()


def test_a_moment_of_lateness_holds_nothing_back() -> None:
    rig = hall(10, 20, 30, 40, halted=False)
    rig.offer(*PARCELS[:3])
    run_late(rig, 0.7)
    rig.offer(*PARCELS[3:])
    rig.run(0.05)
    assert sorted(listed(rig)) == PARCELS


def test_a_parcel_that_has_long_been_passed_over_calls_a_robot_however_late_the_fleet_is() -> None:
    rig = hall(10, 20, halted=False)
    run_late(rig, 4)
    rig.offer(*PARCELS)
    run_late(rig, PASSED_OVER_S + 60)
    assert list(rig.agreed()) == PARCELS[:1]


def test_a_fleet_that_stands_still_stays_at_rest_when_it_has_caught_up() -> None:
    rig = hall(10, 20, 30, 40)
    run_late(rig, 4)
    rig.offer(*PARCELS)
    run_late(rig, LEASE_S + 2)
    changes = rig.view_changes
    rig.run(10)
    assert rig.view_changes == changes
    for robot in rig.robots:
        rig.place(robot, 10 + 10 * robot, halted=False)
    rig.run(3)
    assert list(rig.agreed()) == PARCELS


@pytest.mark.parametrize(("waits_s", "is_late"), [([30.0, 0.0, 0.0], False), ([1.2] * 6, True)])
def test_a_stations_own_waits_count_but_one_pause_does_not(waits_s: list[float], is_late: bool) -> None:
    lateness, now, judged = Lateness(), 0.0, []
    for wait_s in waits_s:
        lateness.alarm_at, now = now + 0.25, now + 0.25 + wait_s
        lateness.observe(0.0, now)
        judged.append(lateness.is_late)
    assert any(judged) == is_late


def test_a_backlog_is_listed_in_turns_and_only_with_bids_just_after_the_fleet_was_late() -> None:
    rig = hall(10, 20, halted=False)
    run_late(rig, 4)
    rig.offer(*(f"p{number}" for number in range(20)))
    while not rig.tasks:
        rig.run(TICK_S)
    assert len(listed(rig)) == 1
    rig.run(4)
    assert len(listed(rig)) == len(rig.agreed()) == 4
    rig.run(10)
    assert len(listed(rig)) == 20


def test_robots_that_keep_overtaking_each_other_cause_only_a_few_records() -> None:
    rig = hall(3, 6, halted=False)
    rig.offer("a")
    rig.run(2)
    names = []
    for turn in range(20):
        for robot in (0, 1):
            rig.place(robot, 3 + 3 * ((robot + turn) % 2), halted=False)
        rig.run(2)
        names.append(rig.view(INDUCT)["a"])
    assert 2 <= sum(one != other for one, other in pairwise(names)) <= 6


def test_a_parcel_that_is_given_up_goes_to_another_robot_with_no_bid_and_no_review() -> None:
    rig = hall(*range(20, 90, 5), halted=False)
    rig.offer("a")
    rig.run(6)
    leaving = rig.members[rig.agreed()["a"]]
    reviews = rig.counts["reviews_for_bids"]
    leaving.participant.on_availability(Availability(20, 1.0, 20, 0.0, False, False), leaving.now)
    leaving.wake = 0.0
    rig.run(0.5)
    assert not rig.agreed()
    rig.run(3)
    assert rig.agreed()["a"] != leaving.me
    assert rig.counts["reviews_for_bids"] <= reviews + 1  # the new claimant's


def test_a_claim_that_lapses_for_a_late_heartbeat_draws_no_bid() -> None:
    rig = hall(*range(20, 90, 5), halted=False)
    rig.offer("a")
    rig.run(15)
    claims, far = rig.agreed(), range(7, 14)
    rig.split(far)
    while rig.view(far[0]):
        rig.run(TICK_S)
    rig.run(2)
    assert not any(map(rig.view, far))
    rig.split(())
    rig.run(2)
    assert rig.agreed() == claims


def test_a_crashed_robots_parcel_gets_another_soon_after_its_lease() -> None:
    rig = hall(*range(20, 90, 5), halted=False)
    rig.offer("a")
    rig.run(6)
    (crashed := rig.members[rig.agreed()["a"]]).running = False
    rig.run(LEASE_S + 2)
    assert rig.agreed()["a"] != crashed.me
