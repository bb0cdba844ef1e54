"""Robots bid ahead for a station's next parcels, and the station lists those with their claimants."""

from types import SimpleNamespace

import pytest

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.bidding.damping import Damping
from skerry.auction.consensus.leases import INTERVAL_S
from skerry.auction.rebalancing.bid_leases import BidLeases
from skerry.floors.layout import layout_of
from skerry.model.ports import LEASE_S
from skerry.model.strategy import Availability
from tests.auction.rig import INDUCT, OTHER_INDUCT, Rig
from tests.auction.test_leases import empty_table
from tests.auction.test_stories import hall
from tests.traffic.test_navigator import HALL, TWO_BERTHS
from tests.world.floors import fleet_setup_of

NOW_S = 3000 * INTERVAL_S


def listed_with(rig: Rig, *tasks: str) -> dict[str, int]:
    """The station's view after the step in which it lists these, before any robot has heard of them."""
    station = rig.members[INDUCT]
    rig.offer(*tasks)
    station.participant.step(station.now, ())
    return rig.view(INDUCT)


def records(rig: Rig) -> list:
    return rig.members[INDUCT].participant._table.listings[INDUCT].in_order()


def drive(rig: Rig, cells: dict[int, int], seconds: int) -> None:
    """Towards INDUCT, just as they have said, so that no intent is sent again."""
    for _ in range(seconds):
        rig.run(1)
        for robot in cells:
            cells[robot] -= 1
            rig.place(robot, cells[robot], halted=False)


def test_a_bid_stands_for_as_long_as_its_robot_runs_however_many_hops_away() -> None:
    cells = {robot: 50 + 10 * robot for robot in range(4)}
    rig = hall(*cells.values(), halted=False, far_choices=1, choices=1)
    chain = [INDUCT, *cells]
    rig.hears = lambda sender, hearer: abs(chain.index(sender) - chain.index(hearer)) == 1
    drive(rig, cells, 25)
    assert listed_with(rig, *"abcd") == {"a": 0, "b": 1, "c": 2, "d": 3}


@pytest.mark.parametrize("dead_s", range(11))
def test_a_tie_names_no_robot_for_longer_than_a_lease_after_its_crash(dead_s: int) -> None:
    cells = {0: 50, 1: 60}
    rig = hall(*cells.values(), halted=False, far_choices=1, choices=1)
    drive(rig, cells, 15)
    rig.members[0].running = False
    drive(rig, cells, dead_s)
    named = listed_with(rig, "a")
    assert dead_s > 1 or named == {"a": 0}
    drive(rig, cells, int(LEASE_S) - dead_s)
    rig.run(0.3)
    assert rig.agreed() == {"a": 1}


def test_a_later_bid_has_the_price_that_its_robot_would_have_named() -> None:
    rig = hall(10)
    assert listed_with(rig, *"abc") == {"a": 0, "b": 0}
    tied = records(rig)
    assert [claim.bid_s for claim in tied[:2]] == [10, 10 + 3 + 100 + 3 + 100]
    rig.run(8)
    assert [claim.bid_key for claim in records(rig)] == [claim.bid_key for claim in tied]


def test_a_robot_whose_bundle_is_full_elsewhere_bids_no_further() -> None:
    rig = hall(10, halted=False)
    rig.station(OTHER_INDUCT)
    rig.offer("a")
    rig.offer("far", at=OTHER_INDUCT)
    rig.run(3)
    assert listed_with(rig, "b") == {"a": 0, "far": 0}


def test_two_robots_change_parcels_with_no_withdrawal_if_the_second_comes_first() -> None:
    rig = hall(20, 60, halted=False, far_choices=1, choices=1)
    station = rig.members[INDUCT]
    for task in "ab":
        rig.offer(task)
        rig.run(1.2)
    assert station.participant.award([1], station.now) == ("a", 1)
    station.participant.close("a", station.now)
    assert rig.view(INDUCT) == {"b": 0}
    rig.place(1, 100, halted=False, free_in_s=106)
    rig.run(2)
    assert rig.agreed() == {"b": 0}


def test_a_robot_that_hears_of_its_new_parcel_before_it_hears_of_losing_the_old_corrects_no_bid() -> None:
    rig = hall(20, 60, halted=False, far_choices=1, choices=1)
    station = rig.members[INDUCT]
    for task in "ab":
        rig.offer(task)
        rig.run(1.2)
    station.participant.award([1], station.now)
    station.wake, passed_on = 0.0, records(rig)[1]
    rig.run(0.5)
    assert (passed_on.robot, records(rig)[1]) == (0, passed_on)


def test_a_loaded_robots_new_claim_is_passed_on_as_soon_as_it_is_no_longer_held_down() -> None:
    rig = hall(20, 35, halted=False, far_choices=1, choices=1)
    station = rig.members[INDUCT]
    rig.offer("a")
    rig.run(1.2)
    assert listed_with(rig, "b") == {"a": 0, "b": 1}
    station.participant.award([1], station.now)
    rig.run(0.5)
    assert rig.view(INDUCT)["b"] == 1
    rig.run(1)
    assert rig.view(INDUCT)["b"] == 0


@pytest.mark.parametrize("is_closed", [True, False])
def test_a_loaded_robot_withdraws_its_claim_only_if_the_station_does_not_end_it(is_closed: bool) -> None:
    rig = hall(0, 30, halted=False, far_choices=1, choices=1)
    rig.offer("a")
    rig.run(2)
    rig.place(0, 100, halted=False, free_in_s=106)
    rig.run(1.5)
    assert rig.agreed() == {"a": 0}
    if is_closed:
        rig.members[INDUCT].participant.close("a", rig.members[INDUCT].now)
    rig.run(4)
    assert rig.agreed() == ({} if is_closed else {"a": 1})


def solid_line() -> Rig:
    """Robots 2, 0 and 1 stand in it, in that order."""
    setup = fleet_setup_of(HALL, f"fleet = {{ robots = 1 }}\n{TWO_BERTHS}")
    rig, dock = Rig(floor=setup.floor, choices=1, far_choices=1), setup.floor.cell_of(INDUCT)
    line = layout_of(setup.floor, setup.equipment).bays[INDUCT].line
    rig.station()
    rig.members[INDUCT].context.equipment = setup.equipment
    for robot, cell in enumerate([line[1], line[2], line[0]]):
        bidder = rig.robot(robot, dock, halted=False)
        member = rig.members[robot]
        member.context.equipment = setup.equipment
        bidder.on_availability(Availability(dock, 1.0, dock, 0.0, False, True, exact_cell=cell), member.now)
        rig.run(2.2)
    return rig


def test_a_claim_in_a_line_is_not_made_again_while_the_line_takes_its_usual_time() -> None:
    rig = solid_line()
    rig.run(LEASE_S)  # a robot that has just started renews each claim by a record
    listed_with(rig, "a")
    tied = records(rig)
    rig.run(14)
    assert records(rig) == tied


def test_solid_robots_that_stand_in_a_line_are_named_in_its_order() -> None:
    """Whenever they joined it, and however long it stands."""
    rig = solid_line()
    for task in "abc":
        rig.offer(task)
        rig.run(1.2)
    for _ in range(40):
        rig.run(0.5)
        assert rig.view(INDUCT) == {"a": 2, "b": 0, "c": 1}


@pytest.mark.parametrize(("round_trip_s", "held_s"), [(0.04, 1.0), (0.12, 2.4)])
def test_a_new_claim_is_left_alone_for_longer_while_frames_are_late(
    round_trip_s: float, held_s: float
) -> None:
    damping = Damping(BiddingConfig(), empty_table(), SimpleNamespace(round_trip_s=round_trip_s))
    assert damping.tradable_from_s(NOW_S, NOW_S, halted=False) == NOW_S + held_s


def hear(leases: BidLeases, block: bytes, now_s: float = NOW_S) -> None:
    leases.hear(b"..." + block + b"\xff", 3, 3 + len(block), now_s)


def block_of(robot: int) -> bytes:
    leases = BidLeases()
    leases.bidder = robot
    return leases.block(NOW_S, True)


def test_a_relay_sends_each_block_that_has_grown_once_and_a_quiet_node_none() -> None:
    relay, far = BidLeases(), BidLeases()
    for robot in (3, 700, 9599):
        hear(relay, block_of(robot))
    assert relay.block(NOW_S, True) == b""
    blocks = [relay.block(NOW_S, False) for _ in range(3)]
    assert [0 < len(block) < 170 for block in blocks] == [True, True, False]
    for block in blocks:
        hear(far, block)
    assert [robot for robot in range(10_000) if far.renewed_s(robot)] == [3, 700, 9599]


def test_a_bit_that_comes_after_its_interval_renews_nothing() -> None:
    leases = BidLeases()
    hear(leases, block_of(3), NOW_S + INTERVAL_S)
    assert leases.renewed_s(3) == 0


def test_a_halted_fleet_stays_at_rest_though_a_station_has_missed_that_an_inbound_robot_stopped() -> None:
    rig = Rig()
    rig.station()
    rig.robot(0, 5)
    rig.robot(1, 40, halted=False)
    rig.run(2)
    rig.split([INDUCT])
    rig.place(1, 38)
    rig.run(1.5)
    rig.hears = lambda sender, hearer: 0 in (sender, hearer)
    rig.offer("a")
    rig.run(LEASE_S + 2)
    assert not rig.members[INDUCT].participant._adverts.intents[1].halted
    changes = rig.view_changes
    rig.run(30)
    assert (rig.agreed(), rig.view_changes) == ({"a": 0}, changes)
