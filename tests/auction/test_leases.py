"""Heartbeats: their laws, and what they may and may not keep alive."""

from collections.abc import Iterable
from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.auction.consensus.claim import Claim, bid_key_of
from skerry.auction.consensus.claim_table import JUMPED, ClaimTable
from skerry.auction.consensus.leases import INTERVAL_S, interval_at
from skerry.model.ports import LEASE_S
from skerry.model.strategy import Availability
from tests.auction.rig import CORRIDOR, EJECT, INDUCT, OTHER_INDUCT, Member, Rig
from tests.auction.test_stories import hall
from tests.known_issues import expect, known_issue

NOW_S = 300.0
ROBOTS = (0, 1, 255, 256, 599)


def empty_table() -> ClaimTable:
    return ClaimTable(CORRIDOR, lambda task_key, robot: None)


def heartbeat(robot: int, intervals_ago: int, halted: bool) -> bytes:
    table = empty_table()
    table.advance(NOW_S - intervals_ago * INTERVAL_S)
    return table.heartbeats.heartbeat(robot, halted=halted)


heartbeats = st.lists(
    st.builds(heartbeat, st.sampled_from(ROBOTS), st.integers(-1, 4), st.booleans()), max_size=10
)


def table_of(*parts: Iterable[bytes]) -> ClaimTable:
    table = empty_table()
    for part in parts:
        table.merge(part, NOW_S)
    return table


def state(table: ClaimTable) -> tuple[object, ...]:
    vouched = [
        table.heartbeats.vouches_for(robot, halted=halted) for robot in ROBOTS for halted in (False, True)
    ]
    return table.store.records(), table.store.digest, vouched


@given(heartbeats, heartbeats, heartbeats)
def test_merging_is_commutative_associative_and_idempotent(
    a: list[bytes], b: list[bytes], c: list[bytes]
) -> None:
    whole = state(table_of(a, b, c))
    assert whole == state(table_of(c[::-1], b, a, a))
    assert whole == state(table_of(a, table_of(b, c).store.records()))


@given(heartbeats, st.floats(0, 2 * LEASE_S))
def test_time_passes_alike_for_those_who_heard_early_and_late(a: list[bytes], later_s: float) -> None:
    early, late = table_of(a), empty_table()
    blocks = early.store.records()
    for table in (early, late):
        table.merge(blocks, NOW_S + later_s)
    assert state(early) == state(late)
    assert later_s < LEASE_S or state(early) == state(empty_table())


def test_keeping_many_claims_costs_no_more_than_keeping_few() -> None:
    def bytes_in_30_s(bundle: int) -> int:
        rig = hall(*range(10, 190, 15), bundle=bundle, most_unclaimed=256)
        rig.offer(*(f"p{number}" for number in range(12 * bundle)))
        rig.run(LEASE_S)
        claims, before = rig.agreed(), rig.sent_bytes
        rig.run(30)
        assert len(claims) == 12 * bundle and rig.agreed() == claims
        return rig.sent_bytes - before

    assert bytes_in_30_s(8) < 1.1 * bytes_in_30_s(1)


@pytest.mark.parametrize("seed", range(3))
def test_claims_last_at_the_far_end_of_a_chain_of_bad_links(seed: int) -> None:
    rig = hall(*range(10, 170, 10), loss=0.3, seed=seed)
    chain = [INDUCT, *range(16)]
    rig.hears = lambda sender, hearer: abs(chain.index(sender) - chain.index(hearer)) == 1
    rig.run(2)
    rig.offer(*"abcdefghijklmnop")
    rig.run(LEASE_S)
    changes = rig.view_changes
    rig.run(60)
    assert (len(rig.agreed()), rig.view_changes) == (16, changes)


@pytest.mark.parametrize("seed", range(3))
def test_claims_last_where_a_frame_holds_few_records(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """Each difference once began again at the oldest block, so that the newest was never sent."""
    monkeypatch.setattr(Member, "mtu", 128)
    rig, chain = Rig(loss=0.2, seed=seed), [INDUCT, 0, 300, 599, 1, 301, 598]
    rig.station()
    for place, robot in enumerate(chain[1:], 1):
        rig.robot(robot, 10 * place)
    rig.hears = lambda sender, hearer: abs(chain.index(sender) - chain.index(hearer)) == 1
    rig.run(1)
    rig.offer(*"abcdefghijkl")
    rig.run(LEASE_S + 5)
    changes = rig.view_changes
    rig.run(40)
    assert (len(rig.agreed()), rig.view_changes) == (12, changes)


def test_a_newcomer_learns_a_claim_that_only_heartbeats_keep_alive() -> None:
    rig = hall(10)
    rig.offer("a")
    rig.run(3 * LEASE_S)
    rig.robot(1, 50)
    rig.run(0.45)
    assert rig.agreed() == {"a": 0}


@pytest.mark.parametrize(("halted", "lasts"), [(False, range(18, 22)), (True, [60])])
def test_no_heartbeat_vouches_for_a_robot_that_is_long_overdue(halted: bool, lasts: list[int]) -> None:
    """It goes on answering for other claims, and never learns that its withdrawal of this one was lost."""
    table = empty_table()
    parcel = Claim(INDUCT, 0, 1, 1, eject=EJECT)
    table.merge(
        [parcel.claimed(7, bid_key_of(10, NOW_S, halted=halted), interval_at(NOW_S + 6)).pack()], NOW_S
    )
    seconds = 0
    while seconds < 60 and table.parcel(parcel.key) != parcel:
        seconds += 1
        table.advance(NOW_S + seconds)
        table.merge([table.heartbeats.heartbeat(7, halted=halted)], NOW_S + seconds)
    assert seconds in lasts


def test_a_halted_robot_renews_no_claim_that_was_made_for_it_while_it_drove() -> None:
    """It is deaf, so it can't restate that claim. This once lapsed as overdue, late in a freeze."""
    rig = hall(20, halted=False)
    rig.offer("a")
    rig.run(LEASE_S + 3)
    rig.hears = lambda sender, hearer: sender == 0
    rig.offer("b")
    station = rig.members[INDUCT].participant
    rig.run(0.5)
    now_s, table = station._gossip.clock.at(rig.members[INDUCT].now), station._table
    b = table.listings[INDUCT].in_order()[-1]
    table.merge([b.claimed(0, bid_key_of(20, now_s, halted=False), interval_at(now_s + 6)).pack()], now_s)
    assert rig.view(INDUCT) == {"a": 0, "b": 0}
    rig.place(0, 20, halted=True)
    rig.run(LEASE_S + 1)
    changes = rig.view_changes
    rig.run(30)
    assert (rig.view(INDUCT), rig.view_changes) == ({"a": 0}, changes)


@pytest.mark.parametrize("claimed_s", range(1, 7))
@pytest.mark.parametrize("halted", [False, True])
def test_a_new_incarnation_renews_no_claim_that_it_has_not_heard_of(halted: bool, claimed_s: int) -> None:
    rig = Rig()
    rig.station()
    rig.station(OTHER_INDUCT)
    rig.robot(0, 90, halted=halted)
    rig.split([OTHER_INDUCT])
    rig.run(LEASE_S + 3)
    rig.offer("a")
    rig.run(claimed_s)
    assert rig.view(INDUCT) == {"a": 0}
    rig.offer("b", at=OTHER_INDUCT)
    rig.robot(0, 90, halted=halted)
    rig.hears = lambda sender, hearer: sender == 0 or (sender, hearer) == (OTHER_INDUCT, 0)
    for second in range(30):
        rig.place(0, 90 if halted else 90 + second, halted=halted)
        rig.run(1)
        assert second < LEASE_S or rig.view(INDUCT) == {"b": 0}


def test_a_driving_robot_bids_once() -> None:
    rig = hall(95, halted=False)
    table = rig.members[INDUCT].participant._table

    def drive(cells: range) -> None:
        for cell in cells:
            rig.place(0, cell, halted=False)
            rig.run(1)

    drive(range(95, 80, -1))  # just after its start it renews each claim by itself
    rig.offer("a")
    drive(range(80, 78, -1))
    listed = table.listings[INDUCT].in_order().copy()
    drive(range(78, 20, -1))
    assert (table.listings[INDUCT].in_order(), rig.agreed()) == (listed, {"a": 0})


def test_a_lonely_robot_is_not_left_to_a_quiet_neighbour() -> None:
    rig = Rig()
    for robot in range(12):
        rig.robot(robot, 30)
    rig.run(4)
    quiet = [robot for robot, member in rig.members.items() if member.participant._gossip.neighbours.quiet]
    assert 4 <= len(quiet) <= 8
    rig.robot(12, 45)
    rig.hears = lambda a, b: 12 not in (a, b) or quiet[0] in (a, b)
    rig.run(2)
    assert not rig.members[quiet[0]].participant._gossip.neighbours.quiet


def jump(rig: Rig, node: int, by_s: float) -> None:
    """As if the node had met an island whose logical clock is that far ahead."""
    member = rig.members[node]
    clock = member.participant._gossip.clock
    clock.catch_up(clock.at(member.now) + by_s, member.now)


@pytest.mark.parametrize("halted", [False, True])
@pytest.mark.parametrize("by_s", [5.0, 11.9, 12.1, 3600.0])
def test_a_jump_of_the_logical_clock_ends_no_lease(by_s: float, halted: bool) -> None:
    rig = hall(50, 60, 190, halted=halted)
    rig.offer(*"ab")
    rig.run(4)
    claims, changes = rig.agreed(), rig.view_changes
    jump(rig, 2, by_s)
    rig.run(LEASE_S)
    assert len(claims) == 2 and (rig.agreed(), rig.view_changes) == (claims, changes)


@pytest.mark.parametrize("halted", [False, True])
@pytest.mark.parametrize("after_s", [0.0, 1.0, 2.0])
def test_a_dead_robots_lease_ends_in_time_though_the_clock_keeps_jumping(
    after_s: float, halted: bool
) -> None:
    rig = hall(50, halted=halted)
    rig.run(after_s)
    rig.offer("a")
    rig.run(0.2)
    assert rig.agreed() == {"a": 0}
    rig.members[0].running = False
    for _ in range(11):
        rig.run(1)
        jump(rig, INDUCT, 62.05 - halted)
    rig.run(0.5)
    assert rig.agreed() == {}


@pytest.mark.parametrize("halted", [False, True])
@pytest.mark.parametrize("every_s", [1.0, 3.0, 6.5])
@pytest.mark.parametrize("after_s", [0.0, 1.0, 2.0, 2.5])
def test_a_dead_robots_lease_ends_in_time_though_it_passes_through_islands_with_ever_later_clocks(
    after_s: float, every_s: float, halted: bool
) -> None:
    rig, islands = Rig(), range(1, 10)
    rig.station()
    rig.robot(0, 50, halted=halted)
    rig.hears = lambda sender, hearer: {sender, hearer} == {INDUCT, 0}
    for robot in islands:
        drained = Availability(190, 1.0, 190, 0.0, halted=False, available=False)
        rig.robot(robot, 190).on_availability(drained, rig.members[robot].now)
    rig.run(2)
    for robot in islands:
        jump(rig, robot, (62.3 - halted) * robot)
    rig.run(12 + after_s)
    rig.offer("a")
    rig.run(0.1)
    assert rig.view(INDUCT) == {"a": 0}
    rig.members[0].running, due_s = False, rig.now + LEASE_S + 2
    for pair in pairwise([INDUCT, *islands]):
        rig.hears = lambda sender, hearer, pair=pair: sender in pair and hearer in pair
        rig.run(min(every_s, due_s - rig.now))
    rig.run(due_s - rig.now)
    assert not any(rig.view(node) for node in (INDUCT, *islands))


def test_a_jump_sends_no_robot_from_its_parcel_to_look_at_a_station_that_it_has_not_heard() -> None:
    rig = hall(90, halted=False)
    jump(rig, INDUCT, 1e6)
    rig.run(1)
    rig.offer("a")
    rig.run(10)
    assert rig.members[0].participant.goal == INDUCT and rig.agreed() == {"a": 0}


def test_word_of_a_jump_goes_with_the_claims_over_the_dock_link() -> None:
    rig = hall(50, 60)
    rig.split({INDUCT, 0})
    rig.offer("a")
    rig.run(1)
    jump(rig, INDUCT, 60)
    rig.run(0.5)
    station, robot = rig.members[INDUCT], rig.members[1]
    robot.participant.on_dock_sync(station.participant.dock_sync(station.now), robot.now)
    assert rig.view(1) == {"a": 0} and robot.participant._table.heartbeats.vouches_for(JUMPED, halted=False)


def test_a_jump_moves_the_leases_at_a_station_that_only_a_later_plan_has() -> None:
    views: dict[int, int] = {}
    table = ClaimTable(CORRIDOR, views.__setitem__)
    bid = Claim(INDUCT + 2, 0, 1, 1, eject=EJECT).claimed(7, 1, interval_at(NOW_S) + 2)
    table.merge([bid.pack()], NOW_S)
    table.carry_over(60.0, NOW_S + 60)
    table.advance(NOW_S + 60)
    assert views == {bid.task_key: 7}


def frozen_while_the_claimant_died(frozen: int, frozen_s: float, *, halted: bool = True) -> Rig:
    rig = hall(50, 190, 180, bundle=1, halted=halted)
    rig.offer("a")
    rig.run(1)
    assert rig.agreed() == {"a": 0}
    rig.members[0].running = rig.members[frozen].running = False
    rig.run(frozen_s)
    rig.members[frozen].origin -= frozen_s
    rig.members[frozen].running = True
    return rig


@pytest.mark.parametrize("halted", [False, True])
@pytest.mark.parametrize("frozen", [1, INDUCT])
@pytest.mark.parametrize("frames_wait", [False, True])
def test_a_node_whose_clock_stood_still_revives_no_claim(
    frames_wait: bool, frozen: int, halted: bool
) -> None:
    rig = frozen_while_the_claimant_died(frozen, 30, halted=halted)
    if not frames_wait:
        rig.members[frozen].inbox.clear()
    for _ in range(200):
        rig.run(0.01)
        assert all(0 not in rig.view(node).values() for node in {1, 2, INDUCT} - {frozen})
    assert 0 not in rig.view(frozen).values(), "the dead robot is still named"
    rig.run(0.5)
    for _ in range(10):
        assert 0 not in rig.agreed().values(), "the dead robot is named again"
        rig.run(1)
    assert rig.agreed()["a"] != 0


@pytest.mark.parametrize("halted", [False, True])
def test_frames_that_waited_through_a_freeze_prove_no_jump_that_came_over_the_dock_link(halted: bool) -> None:
    """Bug 519."""
    rig = frozen_while_the_claimant_died(INDUCT, 30, halted=halted)
    station, robot = rig.members[INDUCT], rig.members[1]
    station.participant.on_dock_sync(robot.participant.dock_sync(robot.now), station.now)
    for _ in range(200):
        rig.run(0.01)
        assert 0 not in [*rig.view(1).values(), *rig.view(2).values()]
    assert 0 not in rig.view(INDUCT).values()


@pytest.mark.parametrize("halted", [False, True])
def test_a_jump_that_comes_over_the_dock_link_ends_no_lease(halted: bool) -> None:
    rig = hall(50, 60, 190, halted=halted)
    rig.split({2})
    rig.offer(*"ab")
    rig.run(4)
    jump(rig, 2, 3600)
    claims, station, robot = rig.view(INDUCT), rig.members[INDUCT], rig.members[2]
    station.participant.on_dock_sync(robot.participant.dock_sync(robot.now), station.now)
    for _ in range(300):
        rig.run(0.01)
        assert len(claims) == 2 and rig.view(INDUCT) == rig.view(0) == rig.view(1) == claims


def test_an_unproven_claim_gives_way_to_a_neighbours_copy_with_an_earlier_lease() -> None:
    """Bug 520. Two jumps in a row are rounded otherwise than one, and a withheld copy is never matched."""
    views: list[int] = []
    table = ClaimTable(CORRIDOR, lambda task_key, robot: views.append(robot))
    bid = Claim(INDUCT, 0, 1, 1, eject=EJECT).claimed(7, 1, interval_at(NOW_S) + 2)
    table.merge([bid.pack()], NOW_S)
    table.carry_over(60.0, NOW_S + 60)
    assert not table.merge([bid.pack()], NOW_S + 60) and table.unproven, "that copy has lapsed"
    copy = bid._replace(expiry=interval_at(NOW_S + 60) + 1)
    assert table.merge([copy.pack()], NOW_S + 60) == [bid.key]
    assert (table.parcel(bid.key), table.unproven, views) == (copy, set(), [7])


def test_a_withdrawal_needs_no_proof_of_a_jump() -> None:
    """Bug 520. It names nobody, and its robot may be the only node that has it."""
    table = ClaimTable(CORRIDOR, lambda task_key, robot: None, me=7)
    withdrawal = Claim(INDUCT, 0, 1, 1, round=1, expiry=interval_at(NOW_S) + 2, eject=EJECT)
    table.merge([withdrawal.pack()], NOW_S)
    table.carry_over(60.0, NOW_S + 60)
    assert table.parcel(withdrawal.key) != withdrawal and not table.unproven


@pytest.mark.parametrize("halted", [False, True])
def test_a_relay_whose_jump_is_unproven_passes_on_the_claims_of_both_sides(halted: bool) -> None:
    """Bug 520. It holds more than either side, so its digest equals no neighbour's."""
    rig, relay = Rig(), 1
    rig.station()
    rig.station(OTHER_INDUCT)
    rig.robot(0, 10, halted=halted)
    rig.robot(2, 190, halted=halted)
    rig.robot(relay, 90).on_availability(
        Availability(90, 1.0, 90, 0.0, halted, False), rig.members[relay].now
    )
    rig.run(2)
    side = {0, INDUCT}
    rig.hears = lambda sender, hearer: (
        hearer == relay or (sender != relay and (sender in side) == (hearer in side))
    )
    rig.offer("a")
    rig.offer("b", at=OTHER_INDUCT)
    rig.run(2)
    assert rig.view(relay) == {"a": 0, "b": 2} and rig.view(0) == {"a": 0}
    rig.in_flight.clear()
    for node, member in rig.members.items():
        member.inbox.clear()
        jump(rig, node, 60)
    rig.hears = lambda sender, hearer: relay in (sender, hearer) or (sender in side) == (hearer in side)
    rig.run(0.7)
    assert rig.agreed() == {"a": 0, "b": 2}


def test_a_frozen_station_that_wakes_to_an_old_dock_message_spreads_no_award_to_a_dead_robot() -> None:
    rig = frozen_while_the_claimant_died(INDUCT, 30)
    station = rig.members[INDUCT]
    assert station.participant.award([0], station.now)
    for _ in range(200):
        rig.run(0.01)
        assert 0 not in rig.view(1).values(), "a robot that never froze names the dead one"


@known_issue(210, "a node that hears nobody can't know that its clock stood still")
def test_a_node_whose_clock_stood_still_names_no_dead_robot_though_it_hears_nobody() -> None:
    rig = frozen_while_the_claimant_died(1, 30)
    rig.members[1].inbox.clear()
    rig.split({1})
    rig.run(2.1)
    expect(0 not in rig.view(1).values(), "the dead robot is still named")


@pytest.mark.parametrize("halted", [False, True])
def test_a_claim_that_follows_a_jump_of_the_clock_is_left_to_spread_for_two_seconds(halted: bool) -> None:
    rig = hall(90, 10, halted=halted)
    rig.split({INDUCT, 0})
    rig.run(LEASE_S)  # the nearer robot's bid ahead lapses
    rig.offer("a")
    rig.run(6)
    jump(rig, 1, 60)
    rig.hears = lambda a, b: True
    rig.run(2)
    assert rig.agreed() == {"a": 0}
    rig.run(3)
    assert rig.agreed() == {"a": 1}
