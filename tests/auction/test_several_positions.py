"""Robots that take several parcels bid for each position, and stations count their demand in loads."""

import pytest

from skerry.auction.rebalancing.load_sizes import LoadSizes
from skerry.model.strategy import Availability, Stay
from tests.auction.rig import INDUCT, Member, Rig
from tests.auction.test_bids_ahead import drive, listed_with, records
from tests.auction.test_stories import hall


def with_positions(rig, positions):
    for member in rig.members.values():
        member.context.load_positions = positions
    return rig


def test_a_robot_bids_ahead_for_each_position_a_handling_time_apart():
    cells = {0: 40, 1: 60}
    rig = with_positions(hall(*cells.values(), halted=False, far_choices=1, choices=1), {0: 3})
    drive(rig, cells, 10)
    assert listed_with(rig, *"abcd") == {"a": 0, "b": 0, "c": 0, "d": 1}
    first_s, second_s, third_s, _ = (claim.bid_s for claim in records(rig))
    assert [second_s - first_s, third_s - second_s] == pytest.approx([3, 3], abs=0.3)
    drive(rig, cells, 10)
    assert rig.view(0) == {"a": 0, "b": 0, "c": 0, "d": 1}


@pytest.mark.parametrize(("stay", "claimant"), [(Stay(INDUCT, 2.0, 1), 0), (None, 1)])
def test_a_robot_keeps_its_next_claim_for_as_long_as_it_stays_in_the_berth(stay, claimant):
    rig = with_positions(hall(0, 60, halted=False, far_choices=1, choices=1), {0: 2})
    rig.run(5)
    assert listed_with(rig, "first", "a") == {"first": 0, "a": 0}
    rig.run(2)
    member, station = rig.members[0], rig.members[INDUCT]
    loaded = Availability(0, 1.0, 100, 105.0, False, True, aboard=1, stay=stay)
    member.participant.on_availability(loaded, member.now)
    station.participant.close("first", station.now)
    rig.run(6)
    assert rig.view(INDUCT) == {"a": claimant}


def test_a_parcel_that_comes_during_a_pick_is_tied_to_the_robot_that_has_room_for_it():
    rig = with_positions(hall(0, 5, halted=False, far_choices=1, choices=1), {0: 2})
    rig.run(3)
    station = rig.members[INDUCT]
    rig.offer("first")
    assert station.participant.award([0], station.now) == ("first", 0)
    station.participant.close("first", station.now)
    assert listed_with(rig, "a", "b") == {"a": 0, "b": 1}


def test_a_robot_that_overtakes_another_is_given_a_parcel_for_each_position():
    rig = with_positions(hall(4, 9, halted=False, far_choices=1, choices=1), {0: 2, 1: 2})
    rig.run(1)
    rig.offer("a", "b")
    rig.run(0.5)
    rig.place(1, 0, halted=False)
    rig.run(3.5)
    assert rig.view(INDUCT) == {"a": 1, "b": 1}


def sizes_of(positions):
    rig = Rig()
    rig.robots |= set(range(10))
    context = Member(rig, INDUCT).context
    context.load_positions = dict.fromkeys(range(10), positions) if positions > 1 else {}
    return LoadSizes(context)


@pytest.mark.parametrize(("positions", "taken"), [(1, 1), (2, 1), (2, 2), (4, 3)])
def test_a_station_learns_what_robots_take_and_what_they_could(positions, taken):
    sizes = sizes_of(positions)
    for trip in range(200):
        for parcel in range(taken):
            sizes.on_loaded(trip % 10, 20.0 * trip + 3 * parcel)
    assert (sizes.usual, sizes.full) == pytest.approx((taken, positions), rel=0.06)
    assert [sizes.robots_for(count, 5000) for count in (0, 1, positions, positions + 1)] == [0, 1, 1, 2]


def test_parcels_that_fit_the_robot_being_loaded_call_for_no_other():
    sizes = sizes_of(3)
    sizes.on_loaded(0, 100.0)
    assert [sizes.robots_for(count, 101.0) for count in (2, 3)] == [0, 1]
    assert sizes.robots_for(2, 110.0) == 1  # it has left, or it would have been given one


@pytest.mark.parametrize(("positions", "surplus"), [({}, -6), ({0: 3}, -2)])
def test_a_station_advertises_its_waiting_parcels_as_loads(positions, surplus):
    rig = Rig()
    rig.robot(0, 90)
    member = rig.members[INDUCT] = Member(rig, INDUCT)
    member.context.load_positions = positions
    member.participant = rig.strategy.auctioneer(member.context, member)
    member.participant.open(1, member.now)
    rig.offer(*"abcdef")
    rig.run(3)
    assert rig.members[0].participant._adverts.demands[INDUCT].surplus == surplus
