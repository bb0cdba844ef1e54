"""Which robot in a bay another takes to have stopped, by their intents."""

from types import SimpleNamespace

import pytest

from skerry.auction.bay_places import BayPlaces
from skerry.auction.rebalancing.adverts import RobotIntent
from skerry.auction.rebalancing.bid_leases import BidLeases
from skerry.model.node_names import Kind

ME, BELT, NOW_S = 99, int(Kind.INDUCT), 1001.0


def places_of(heard=(), unheard=(), *, renewing=False, arrives_in_s=0.0) -> BayPlaces:
    """The others have said these places, ten seconds ago."""
    leases, intents = BidLeases(), {}
    for robot, place in enumerate((*heard, *unheard)):
        intents[robot] = RobotIntent(robot, NOW_S - 10, BELT, NOW_S + arrives_in_s, bids=1, place=place)
        if renewing:
            leases.bidder = robot
        leases.block(NOW_S, False)
    adverts = SimpleNamespace(leases=leases, arrivals=lambda induct: intents.values())
    return BayPlaces(ME, adverts, BELT, lambda robot: robot < len(heard))


@pytest.mark.parametrize("said", [3, 4, 0], ids=["its place", "its place before", "no place yet"])
def test_the_robot_ahead_has_stopped_if_a_silent_one_may_be_there(said):
    assert places_of(heard=[1, 2], unheard=[said]).silent_before(4) == 3
    assert not places_of(heard=[1, 2, 3], unheard=[said]).silent_before(4)


def test_a_robot_whose_lease_is_renewed_has_not_stopped_though_its_link_has_faded():
    assert not places_of(unheard=[3], renewing=True).silent


def test_a_silent_robot_that_was_still_far_away_is_not_in_the_line():
    assert not places_of(unheard=[0], arrives_in_s=20).silent


def test_a_robot_on_its_way_takes_an_unplaced_silent_one_to_block_only_a_line_with_no_living_robot():
    assert places_of(heard=[1, 0], unheard=[0]).silent_before(0) == 2
    assert not places_of(heard=[1, 2], unheard=[0]).silent_before(0)


def test_a_silent_robot_in_a_berth_takes_up_room_and_blocks_no_line():
    places = places_of(heard=[1], unheard=[1])
    assert not places.silent_before(0)
    assert not places.has_room_before(2, berths=2) and places.has_room_before(3, berths=2)
