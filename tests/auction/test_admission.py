"""What a station lists when more parcels wait than the fleet can answer."""

import pytest

from skerry.auction.bidding.config import BiddingConfig
from skerry.floors.floor import parse_floor
from skerry.model.ports import LEASE_S
from skerry.model.strategy import Availability
from tests.auction.rig import INDUCT, OTHER_INDUCT, Rig
from tests.auction.test_stories import hall

CONFIG = BiddingConfig()
FLOOD = [f"p{number}" for number in range(100)]


def listed(rig: Rig) -> list[str]:
    listing = rig.members[INDUCT].participant._table.listings[INDUCT]
    return [rig.tasks[claim.task_key] for claim in listing.in_order()]


def test_a_station_lists_the_head_of_its_belt_and_little_more_than_the_robots_have_room_for() -> None:
    rig = hall(10, 12, halted=False)
    rig.offer(*FLOOD)
    rig.run(15)
    assert len(rig.agreed()) == 2 * CONFIG.bundle
    assert listed(rig) == FLOOD[: 2 * CONFIG.bundle + CONFIG.most_unclaimed]


@pytest.mark.parametrize(("most_listed", "expected"), [(12, 12), (2, 8)])
def test_once_the_table_is_full_only_the_head_of_the_belt_is_listed(most_listed: int, expected: int) -> None:
    rig = hall(*range(10, 30), halted=False, most_listed=most_listed)
    rig.offer(*FLOOD[:20])
    rig.run(5)
    assert listed(rig) == FLOOD[:expected]


def test_a_burst_is_listed_as_fast_as_it_is_claimed() -> None:
    rig = hall(*range(10, 40), halted=False)
    rig.run(1)  # so that the burst comes and goes in the middle of a heartbeat interval
    rig.offer(*FLOOD[:24])
    rig.run(0.9)
    assert listed(rig) == FLOOD[:24]


def test_a_trailer_at_one_door_is_allocated_within_a_second() -> None:
    """The station once took it for a flood, and listed one parcel every 0.8 s."""
    rig = hall(*range(10, 70), halted=False)
    for first in range(0, 48, 6):
        rig.members[INDUCT].participant.expect(42 - first)
        rig.offer(*FLOOD[first : first + 6])
        rig.run(0.05)
    rig.run(0.2)
    assert len(rig.agreed()) == 48


def doors(**tuning: object) -> Rig:
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 10\nmap\nEEEEEEEE.S"), **tuning)
    for door in range(8):
        rig.station(INDUCT + door)
    rig.run(2)
    return rig


def test_trailers_at_three_doors_are_listed_at_once() -> None:
    rig = doors(most_listed=100, most_unclaimed=999)
    for door in range(3):
        rig.offer(*(f"{task}@{door}" for task in FLOOD[:30]), at=INDUCT + door)
    rig.run(0.12)
    assert len(rig.tasks) == 3 * 30


def test_a_flood_at_all_doors_is_listed_at_a_fixed_rate_and_only_until_the_table_is_full() -> None:
    rig = doors(most_listed=100, most_unclaimed=999)
    for door in range(8):
        rig.offer(*(f"{task}@{door}" for task in FLOOD[:30]), at=INDUCT + door)
    rig.run(0.9)
    assert not rig.tasks
    rig.run(0.6)
    assert 8 <= len(rig.tasks) <= 24
    rig.run(12)
    assert 100 <= len(rig.tasks) <= 108


def test_a_station_that_saves_its_share_of_a_flood_first_does_not_take_it_for_a_trailer() -> None:
    rig = doors(most_listed=100, most_unclaimed=999)
    for door in range(8):
        rig.members[INDUCT + door].participant.expect(30)
    rig.run(0.35)
    rig.members[INDUCT].participant.expect(0)
    rig.offer(*FLOOD[:30])
    rig.run(0.9)
    assert not rig.tasks


def test_a_flood_holds_no_parcel_back_at_a_door_that_has_no_share_in_it() -> None:
    rig = doors(most_listed=100, most_unclaimed=999)
    for door in range(1, 8):
        rig.offer(*(f"{task}@{door}" for task in FLOOD[:30]), at=INDUCT + door)
    rig.run(0.3)
    rig.offer(*FLOOD[:3])
    rig.run(0.02)
    assert listed(rig) == FLOOD[:3]


def test_stations_do_not_all_rush_into_the_room_that_a_merge_makes_in_a_full_table() -> None:
    rig = doors(most_listed=100, most_unclaimed=999)
    rig.offer(*FLOOD)
    rig.run(10)
    for first in range(0, 30, 10):
        for door in range(1, 8):
            rig.offer(*(f"{task}@{door}" for task in FLOOD[first : first + 10]), at=INDUCT + door)
        rig.run(0.6)
    assert len(rig.tasks) == len(FLOOD) + 7 * 8
    for task in FLOOD:
        rig.members[INDUCT].participant.close(task, rig.members[INDUCT].now)
    rig.run(3)
    assert 100 <= len(rig.tasks) - len(FLOOD) <= 107


def test_what_piles_up_while_a_large_fleet_starts_is_not_listed_in_one_wave() -> None:
    rig = Rig(most_unclaimed=999)
    rig.robots.update(range(600))
    rig.station()
    rig.run(5)
    rig.offer(*FLOOD[:40])
    while not rig.tasks:
        rig.run(0.01)
    rig.run(0.5)
    assert len(rig.tasks) <= 8
    rig.run(3)
    assert listed(rig) == FLOOD[:40]


def test_a_station_at_which_nothing_piled_up_lists_a_burst_at_once_just_after_the_start() -> None:
    """Bug 1226."""
    rig = Rig(most_unclaimed=999)
    rig.robots.update(range(600))
    rig.station()
    rig.run(7)
    rig.offer(*FLOOD[:8])
    rig.run(0.02)
    assert listed(rig) == FLOOD[:8]


@pytest.mark.parametrize("age_s", [0.0, 6.0])
def test_in_a_storm_a_withdrawal_is_left_to_spread_unless_its_parcel_is_new(age_s: float) -> None:
    rig = hall(*range(10, 70), halted=False)
    rig.run(1)
    rig.offer(FLOOD[0])
    rig.run(age_s)
    rig.offer(*FLOOD[1:48])
    rig.run(0.15)
    leaving = rig.members[rig.view(INDUCT)[FLOOD[0]]]
    leaving.participant.on_availability(Availability(10, 1.0, 10, 0.0, False, False), leaving.now)
    leaving.wake = 0.0
    rig.run(0.3)
    successor = rig.view(INDUCT).get(FLOOD[0])
    assert successor != leaving.me and (successor is None) == bool(age_s)
    rig.run(2)
    assert FLOOD[0] in rig.agreed()


def test_a_trailer_is_listed_as_it_is_saved_however_slow_that_is() -> None:
    rig = hall(*range(10, 70), halted=False)
    rig.members[INDUCT].participant.expect(48)
    for first in range(0, 48, 6):
        rig.run(0.35)
        rig.members[INDUCT].participant.expect(42 - first)
        rig.offer(*FLOOD[first : first + 6])
        rig.run(0.1)
        assert len(listed(rig)) == first + 6


def test_a_trailer_is_not_held_back_because_its_neighbours_got_a_good_share_of_a_burst() -> None:
    rig = doors(most_unclaimed=999)
    shares = [30, 20, 15, 8, 8, 4, 4, 4]
    for door, share in enumerate(shares):
        rig.offer(*(f"{task}@{door}" for task in FLOOD[:share]), at=INDUCT + door)
    rig.run(0.12)
    assert len(rig.tasks) == sum(shares)


def test_a_station_adds_few_unclaimed_parcels_to_many_of_anothers() -> None:
    rig = hall()
    rig.station(OTHER_INDUCT)
    rig.offer(*FLOOD[50:], at=OTHER_INDUCT)
    rig.run(1)
    rig.offer(*FLOOD[:50])
    rig.run(2)
    assert (listed(rig), len(rig.tasks)) == (FLOOD[:2], CONFIG.most_unclaimed + 2)


def test_a_task_that_is_being_saved_holds_nothing_back() -> None:
    rig = hall(*range(10, 40), halted=False)
    rig.members[INDUCT].participant.expect(1)
    rig.offer(FLOOD[0])
    rig.run(0.02)
    assert listed(rig) == FLOOD[:1]


def test_a_few_tasks_are_listed_together_just_after_the_last_has_been_saved() -> None:
    rig = hall(*range(10, 40), halted=False)
    rig.run(1)
    rig.offer(*FLOOD[:6])
    rig.run(0.17)
    assert listed(rig) == FLOOD[:6]


def test_tasks_that_cannot_be_saved_hold_listings_back_only_for_a_while() -> None:
    rig = hall(*range(10, 40), halted=False)
    rig.members[INDUCT].participant.expect(6)
    rig.offer(*FLOOD[:6])
    rig.run(6.1)
    assert listed(rig) == FLOOD[:6]
    rig.offer(FLOOD[6])
    rig.run(0.02)
    assert listed(rig) == FLOOD[:7]


@pytest.mark.parametrize("is_saved", [True, False])
@pytest.mark.parametrize("parcels", [6, 40, 100])
def test_a_still_fleet_comes_to_rest_in_time_though_listings_were_held_back(
    parcels: int, is_saved: bool
) -> None:
    """The hold lasts as long as it can, and the last parcel arrives at its start."""
    rig = hall(*range(10, 40))
    rig.station(OTHER_INDUCT)
    rig.run(1)
    station = rig.members[INDUCT].participant
    rig.members[OTHER_INDUCT].participant.expect(600)
    rig.run(0.35)
    rig.offer(*FLOOD[:parcels])
    for saving in range(32, 40):
        station.expect(saving)
        rig.run(0.5)
    assert not rig.tasks, "nothing was held back"
    station.expect(0 if is_saved else 40)
    rig.run(LEASE_S + 2 - 4)
    changes, claims = rig.view_changes, rig.agreed()
    rig.run(10)
    assert claims and (rig.agreed(), rig.view_changes) == (claims, changes)


@pytest.mark.parametrize("after_s", [0.0, 1.0, 2.0])
def test_a_deep_belt_lists_a_new_parcel_at_once_if_the_others_are_claimed(after_s: float) -> None:
    rig = hall(*range(10, 70), halted=False)
    rig.offer(*FLOOD[:40])
    rig.run(9 + after_s)
    rig.offer(FLOOD[40])
    rig.run(0.1)
    assert listed(rig) == FLOOD[:41]


def storm(**options: object) -> Rig:
    """A parcel for each robot at its own station, and as many at one for which nobody has bid ahead."""
    rig = hall(*range(10, 40), choices=1, far_choices=1, **options)
    rig.station(OTHER_INDUCT)
    rig.run(1)
    rig.offer(*FLOOD[:30])
    rig.offer(*FLOOD[30:60], at=OTHER_INDUCT)
    return rig


def test_in_a_storm_a_robot_bids_for_its_second_parcel_only_later() -> None:
    rig = storm(halted=False)
    while len(rig.view(INDUCT)) < 30:
        rig.run(0.01)
    rig.run(0.4)
    assert len(rig.view(INDUCT)) == 30
    rig.run(8)
    assert len(rig.agreed()) == 60


def test_a_halted_robot_fills_its_bundle_even_in_a_storm() -> None:
    """With long bundles, one parcel between storms kept an island from coming to rest in time."""
    rig = storm(most_unclaimed=60)
    rig.run(1)
    assert len(rig.view(INDUCT)) > 50


def test_a_parcel_that_is_not_listed_yet_can_be_picked_up() -> None:
    rig = hall(0, halted=False)
    station = rig.members[INDUCT]
    rig.offer(*FLOOD)
    for task in FLOOD:
        assert station.participant.award([0], station.now) == (task, 0) and rig.view(INDUCT)[task] == 0
        station.participant.close(task, station.now)
        rig.run(0.02)


@pytest.mark.parametrize("seed", range(2))
def test_a_still_fleet_comes_to_rest_though_its_robots_have_room_for_more(seed: int) -> None:
    """They are far off and bid ahead for nothing, so parcels are claimed slowly."""
    rig = hall(*range(130, 190), seed=seed, most_unclaimed=1, bundle=1, rebalance=False)
    rig.offer(*FLOOD)
    rig.run(LEASE_S + 2)
    changes, claims = rig.view_changes, rig.agreed()
    rig.run(10)
    assert (rig.agreed(), rig.view_changes) == (claims, changes)
    assert 8 <= len(claims) < len(rig.robots)


@pytest.mark.parametrize("bids_ahead", [True, False])
@pytest.mark.parametrize("parcels", [6, 40, 100])
def test_a_still_fleet_comes_to_rest_in_time_after_a_flood(parcels: int, bids_ahead: bool) -> None:
    rig = hall(*range(10, 40), rebalance=bids_ahead)
    rig.run(1)
    rig.offer(*FLOOD[:parcels])
    rig.run(LEASE_S + 2)
    changes, claims = rig.view_changes, rig.agreed()
    rig.run(10)
    assert claims and (rig.agreed(), rig.view_changes) == (claims, changes)
