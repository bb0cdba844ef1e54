"""The auction's rules, each as a short story with real bidders and auctioneers."""

from itertools import pairwise

import pytest

from skerry.auction.consensus.claim import Claim
from skerry.floors.floor import parse_floor
from skerry.model.ports import LEASE_S
from skerry.model.strategy import Availability
from tests.auction.rig import EJECT, INDUCT, OTHER_INDUCT, Member, Rig


def hall(*cells: int, halted: bool = True, **options: object) -> Rig:
    rig = Rig(**options)
    rig.station()
    for robot, cell in enumerate(cells):
        rig.robot(robot, cell, halted=halted)
    rig.run(2)
    return rig


def test_the_nearest_robots_get_the_parcels_with_one_bid_each() -> None:
    rig = hall(60, 20, 80, 40)
    rig.offer("a", "b")
    rig.run(0.1)
    assert rig.agreed() == {"a": 1, "b": 3}
    rig.run(5)
    assert rig.view_changes == 2 * len(rig.members)


@pytest.mark.parametrize("bundle", [1, 2, 3, 4])
def test_a_lone_robot_fills_its_bundle(bundle: int) -> None:
    rig = hall(10, bundle=bundle)
    rig.offer(*"abcde")
    rig.run(2)
    assert list(rig.agreed().values()) == [0] * bundle


def test_losing_the_first_parcel_releases_no_other() -> None:
    rig = hall(90)
    rig.station(OTHER_INDUCT)
    rig.offer("near")
    rig.run(1)
    rig.offer("far", at=OTHER_INDUCT)
    rig.run(2)
    assert rig.agreed() == {"near": 0, "far": 0}
    rig.robot(1, 5)
    for _ in range(300):
        rig.run(0.01)
        assert rig.view(0)["far"] == 0
    assert rig.agreed() == {"near": 1, "far": 0}


def test_a_claim_is_outbid_only_by_the_margin() -> None:
    rig = hall(40)
    rig.offer("a")
    rig.run(1)
    rig.robot(1, 38)
    rig.run(3)
    assert rig.agreed() == {"a": 0}
    rig.robot(2, 20)
    rig.run(3)
    assert rig.agreed() == {"a": 2}


def test_a_crashed_robots_claim_lapses_and_no_echo_revives_it() -> None:
    rig = hall(10, 50, 70, loss=0.3)
    rig.offer("a")
    rig.run(2)
    rig.members[0].running = False
    for _ in range(int(LEASE_S)):
        rig.robot(2, 70)  # restarts again and again, and learns the claim anew each time
        rig.run(1)
    rig.run(0.1)
    assert all(rig.view(node).get("a") != 0 for node in (INDUCT, 1, 2))
    rig.run(1.5)
    assert rig.agreed() == {"a": 1}


def test_a_lease_does_not_outlive_a_pause() -> None:
    rig = hall(10, 50)
    rig.offer("a")
    rig.run(2)
    rig.members[1].running = False
    rig.run(4)  # renewals pile up in the paused robot's socket
    rig.members[0].running = False
    rig.run(LEASE_S + 1)
    rig.members[1].running = True
    rig.run(0.01)
    assert rig.view(1).get("a") != 0


def test_the_better_robot_wins_a_merge_though_the_island_ran_up_rounds() -> None:
    rig = hall(10, 50)
    rig.offer("a")
    rig.run(1)
    rig.split([1])
    for cell in range(50, 80):
        rig.place(1, cell)
        rig.run(1)
    assert (rig.view(INDUCT), rig.view(1)) == ({"a": 0}, {"a": 1})
    rig.split([])
    rig.run(2)
    assert rig.agreed() == {"a": 0}


def test_a_stuck_robot_does_not_hold_a_parcel_against_one_that_can_come() -> None:
    rig = hall(5)
    rig.offer("a")
    rig.run(1)
    rig.robot(1, 90, halted=False)
    rig.run(4)
    assert rig.agreed() == {"a": 1}


@pytest.mark.parametrize("seed", range(3))
def test_a_fleet_that_stands_still_comes_to_rest(seed: int) -> None:
    rig = hall(*range(7, 200, 23), loss=0.3, seed=seed)
    rig.station(OTHER_INDUCT)
    rig.offer(*"abcdefghi")
    rig.offer(*"jklmn", at=OTHER_INDUCT)
    rig.run(LEASE_S)
    changes = rig.view_changes
    rig.run(30)
    assert len(rig.agreed()) == 14
    assert rig.view_changes == changes


@pytest.mark.parametrize("seed", range(5))
def test_news_crosses_a_chain_of_bad_links_within_two_seconds(seed: int) -> None:
    rig = hall(*range(10, 90, 10), loss=0.3, seed=seed)
    chain = [INDUCT, *range(8)]
    rig.hears = lambda sender, hearer: abs(chain.index(sender) - chain.index(hearer)) == 1
    rig.run(2)
    rig.offer(*"abc")
    rig.run(2)
    assert len(rig.agreed()) == 3


@pytest.mark.parametrize(("parcels", "naps"), [(1, False), (8, True)])
def test_a_node_naps_in_a_rush_but_not_after_a_lone_change(parcels: int, naps: bool) -> None:
    rig = hall(40, bundle=0)
    rig.offer(*map(str, range(parcels)))
    rig.run(1)
    assert (rig.members[0].asleep_until > 0) == naps


def test_a_merge_is_cheap_however_much_happened_during_the_split() -> None:
    def merge_bytes(parcels_meanwhile: int) -> int:
        rig = hall(10, 50)
        rig.split([1])
        for number in range(parcels_meanwhile):
            rig.offer(f"p{number}")
            rig.run(0.1)
            rig.members[INDUCT].participant.close(f"p{number}", rig.members[INDUCT].now)
        rig.offer("last")
        rig.run(1)
        rig.split([])
        before = rig.sent_bytes
        rig.run(1)
        assert rig.agreed() == {"last": 0}
        return rig.sent_bytes - before

    assert max(merge_bytes(5), merge_bytes(1000)) < 2500


def test_a_quiet_fleet_says_little() -> None:
    rig = hall(*range(10, 190, 15))
    before = rig.sent_bytes
    rig.run(20)
    assert (rig.sent_bytes - before) / 20 / len(rig.members) < 250


@pytest.mark.parametrize("epoch", [1, 2])
def test_a_restarted_station_sweeps_away_its_old_list(epoch: int) -> None:
    rig = hall(10, 50, 70)
    rig.offer(*"abc")
    rig.run(1)
    rig.station(epoch=epoch)  # epoch 1: a lone station that has lost its disk
    rig.offer("c")
    rig.run(3)
    assert rig.agreed() == {"c": 0}


def test_a_parcel_for_a_robot_at_the_dock_is_never_listed() -> None:
    rig = hall(0, 50)
    station = rig.members[INDUCT]
    rig.offer("a")
    assert station.participant.award([0], station.now) == ("a", 0)
    assert rig.view(INDUCT) == {"a": 0}
    station.participant.close("a", station.now)
    rig.run(1)
    assert (rig.agreed(), rig.view_changes) == ({}, 2)


def test_a_station_with_a_dead_radio_still_calls_robots_through_its_dock() -> None:
    rig = hall(0, 50)
    rig.split([INDUCT])
    rig.offer("a", "b")
    rig.run(0.1)
    station, docked = rig.members[INDUCT], rig.members[0]
    docked.participant.on_dock_sync(station.participant.dock_sync(station.now), docked.now)
    rig.run(1)
    assert rig.view(1) == {"a": 0, "b": 1}


def test_idle_robots_share_themselves_out_by_demand() -> None:
    rig = Rig()
    rig.station()
    rig.station(OTHER_INDUCT)
    robots = [rig.robot(robot, 90 + robot, halted=False) for robot in range(21)]
    busy = rig.members[OTHER_INDUCT]
    for number in range(12):
        rig.offer(f"p{number}", at=OTHER_INDUCT)
        busy.participant.close(f"p{number}", busy.now)
        rig.run(3)
    goals = [robot.goal for robot in robots]
    assert goals.count(OTHER_INDUCT) > goals.count(INDUCT) >= 1


def test_one_robot_goes_to_look_at_a_station_that_nobody_hears() -> None:
    rig = hall(0, 1, 20, halted=False, rebalance=False)
    robots = [rig.members[robot].participant for robot in range(3)]
    rig.run(200)
    assert [robot.goal for robot in robots] == [None] * 3
    rig.run(70)
    assert [robot.goal for robot in robots] == [None, None, OTHER_INDUCT]


@pytest.mark.parametrize("listed", [False, True])
def test_an_award_that_drags_on_is_told_to_all(listed: bool) -> None:
    rig = hall(0, 50)
    station = rig.members[INDUCT]
    rig.offer("a")
    rig.run(listed)
    station.participant.award([1], station.now)
    rig.run(0.5)
    assert rig.agreed() == {"a": 1}


def test_a_parcel_that_is_offered_again_is_never_in_a_view_twice() -> None:
    rig = hall(10, 50, 70)
    station = rig.members[INDUCT]
    rig.offer("a", "b")
    rig.run(1)
    rig.split([2])
    for task in "ab":
        station.participant.close(task, station.now)
    station.participant.offer("b", EJECT, station.now, station.now, fresh=False)
    rig.run(1)
    rig.split([])
    rig.run(1)
    assert rig.agreed() == {"b": 0}


@pytest.mark.plain_python
def test_nonsense_from_a_node_that_has_the_key_crashes_nobody(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Member, "view", lambda self, task_key, claimant: None)  # it invents task keys
    rig = hall(10, 50, 70, halted=False)
    rig.offer(*"abc")
    captured = rig.members[2]
    link = captured.participant._gossip._link
    send = link.send

    def garble(payload: bytes, now: float) -> None:
        for _ in range(20):
            mutant = bytearray(payload + rig.rng.randbytes(rig.rng.choice((0, 0, 7, 40))))
            mutant[rig.rng.randrange(len(mutant))] = rig.rng.randrange(256)
            send(bytes(mutant[: rig.rng.choice((link.payload_bytes, 30, 10))]), now)

    link.send = garble
    rig.run(30)
    assert rig.counts["radio_malformed"] > 1000


def test_a_claimant_that_does_not_come_holds_up_no_parcel() -> None:
    rig = hall(1, 2, 3)
    station = rig.members[INDUCT]
    rig.offer(*"abc")
    rig.run(1)
    assert rig.agreed() == {"a": 0, "b": 1, "c": 2}
    assert station.participant.award([1, 2], station.now) == ("a", 2)


@pytest.mark.parametrize(("gap_s", "first"), [(0.2, "b"), (1.2, "a")])
def test_only_a_parcel_that_is_tied_with_the_first_may_leave_before_it(gap_s: float, first: str) -> None:
    rig = hall(20, 24, halted=False)
    station = rig.members[INDUCT]
    for task in "ab":
        rig.offer(task)
        rig.run(gap_s)
    assert rig.agreed() == {"a": 0, "b": 1}
    assert station.participant.award([1], station.now) == (first, 1)


def test_parcels_leave_a_fifo_belt_in_their_order_however_near_together_they_came() -> None:
    rig = hall(20, 24, halted=False)
    station = rig.members[INDUCT]
    for task in "ab":
        rig.offer(task)
        rig.run(0.5)
    assert rig.agreed() == {"a": 0, "b": 1}
    assert station.participant.award_among({"a": [1]}, station.now) == ("a", 1)


@pytest.mark.parametrize(("gap_s", "order"), [(0.2, [0, 1]), (1.2, [1, 0])])
def test_a_robot_that_overtakes_another_changes_no_name_of_tied_parcels(
    gap_s: float, order: list[int]
) -> None:
    rig = hall(8, 12, halted=False)
    for task in "ab":
        rig.offer(task)
        rig.run(gap_s)
    assert rig.agreed() == {"a": 0, "b": 1}
    rig.place(1, 4, halted=False)
    rig.run(2.5)
    assert rig.agreed() == dict(zip("ab", order, strict=True))


def test_a_deaf_stations_parcels_reach_a_robot_that_missed_their_listing() -> None:
    rig = hall(10, 50)
    rig.split([INDUCT])
    rig.offer("a")
    rig.run(3)
    rig.hears = lambda sender, hearer: hearer != INDUCT
    rig.run(10)
    assert rig.view(0) == {"a": 0}


def test_a_parcel_is_listed_with_the_bid_of_the_robot_that_answered_its_call() -> None:
    rig = hall(4, 8, halted=False)
    rig.run(1)
    station = rig.members[INDUCT]
    rig.members[0].running = False
    rig.offer("a", "b")
    station.participant.step(station.now, ())
    assert rig.view(INDUCT) == {"a": 0, "b": 1}
    rig.run(LEASE_S)  # the bid is the robot's own, and so is its lease
    assert 0 not in rig.agreed().values()
    assert rig.agreed()["b"] == 1


def test_a_robot_whose_word_was_long_on_its_way_is_not_named() -> None:
    rig = hall(0)
    station, robot = rig.members[INDUCT], rig.members[0]
    stray = robot.participant.dock_sync(robot.now)
    rig.run(LEASE_S)
    rig.offer("a")
    station.participant.on_dock_sync(stray, station.now)
    assert station.participant.award([0], station.now) is None
    station.participant.on_dock_sync(robot.participant.dock_sync(robot.now), station.now)
    assert station.participant.award([0], station.now) == ("a", 0)


def test_a_robots_late_word_is_remembered_through_many_of_anothers() -> None:
    """A station that wakes from a pause reads all that the robots on its dock have said meanwhile."""
    rig = hall(0, 1)
    station = rig.members[INDUCT]
    crashed, living = (rig.members[n].participant.dock_sync(rig.members[n].now) for n in (0, 1))
    rig.run(LEASE_S)
    rig.offer("a")
    for stray in [crashed, *[living] * 200]:
        station.participant.on_dock_sync(stray, station.now)
    assert station.participant.award([0], station.now) is None


@pytest.mark.parametrize("seed", range(3))
def test_a_still_fleet_is_at_rest_a_lease_and_two_seconds_after_a_split(seed: int) -> None:
    rig = hall(*range(3, 200, 9), loss=0.3, seed=seed)
    rig.station(OTHER_INDUCT)
    rig.offer(*"abcdefghijkl")
    rig.offer(*"mnopqrstuvwx", at=OTHER_INDUCT)
    rig.run(5 + seed)
    rig.split([INDUCT, *range(0, 22, 2)])
    rig.run(LEASE_S + 2)
    changes = rig.view_changes
    rig.run(10)
    assert rig.view_changes == changes


def catch_up_s(seed: int) -> float:
    """Two crowds, joined by one bad link between robots that keep quiet; one has missed three claims."""
    rig = Rig(seed=seed)
    rig.station()
    for robot in range(10):
        rig.robot(robot, 0 if robot < 5 else 30)
    west = {INDUCT, *range(5)}
    rig.split(west)
    rig.run(1.5)
    rig.offer(*"abc")
    rig.run(2 + seed % 10 / 33)
    rig.hears = lambda a, b: (a in west) == (b in west) or ({a, b} == {0, 5} and rig.rng.random() > 0.3)
    start_s = rig.now
    while rig.view(9) != rig.view(INDUCT):
        rig.run(0.05)
    return rig.now - start_s


def test_a_question_that_is_lost_on_the_one_link_is_soon_asked_again() -> None:
    assert max(map(catch_up_s, range(25))) < 1.3


def test_the_stations_of_a_large_site_take_turns_to_begin_listing() -> None:
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 321\nmap\n" + "E" * 320 + "S"))
    for number in range(8):
        rig.station(INDUCT + number)
        rig.offer(f"task-{number}", at=INDUCT + number)
    listed = []
    for _ in range(6):
        rig.run(1)
        listed.append(len(rig.tasks))
    assert listed[:2] == [0, 0] and listed[-1] == 8
    assert max(later - earlier for earlier, later in pairwise(listed)) <= 3


def test_a_station_lists_nothing_while_a_large_fleet_starts_but_soon_after_its_own_restart() -> None:
    rig = Rig()
    rig.robots.update(range(600))
    rig.robot(0, 10)
    rig.station()
    rig.offer("a")
    rig.run(5.5)
    assert rig.agreed() == {}
    rig.run(1.5)
    assert rig.agreed() == {"a": 0}
    rig.station(epoch=2)
    rig.offer("b")
    rig.run(1)
    assert rig.agreed() == {"b": 0}


def test_a_wide_site_gives_its_clocks_longer_to_meet_and_a_restarted_station_waits_no_turn() -> None:
    rig = Rig(floor=parse_floor("type octile\nheight 1\nwidth 959\nmap\n" + "E" * 320 + "." * 638 + "S"))
    rig.robots.update(range(3600))
    rig.robot(0, 330)
    rig.station()
    rig.offer("a")
    rig.run(12)
    assert not rig.tasks
    rig.run(7)
    assert rig.agreed() == {"a": 0}
    rig.station(epoch=2)
    rig.offer("b")
    rig.run(0.6)
    assert "b" in rig.tasks.values()


def test_a_loaded_robot_that_runs_flat_in_a_halt_changes_no_view() -> None:
    """Found by the fuzzer: the vehicle lost its route, and the longer estimate passed for a pickup."""
    rig = hall(10)
    rig.place(0, 10, free_in_s=4.0)
    rig.offer("a")
    rig.run(LEASE_S + 2)
    changes, robot = rig.view_changes, rig.members[0]
    robot.participant.on_availability(Availability(10, 1.0, 10, 11.0, True, False), robot.now)
    rig.run(LEASE_S + 2)
    assert (rig.agreed(), rig.view_changes) == ({"a": 0}, changes)


def test_a_halted_robots_own_bids_do_not_seem_to_end_a_calm_later() -> None:
    """They were counted at the next change of the table, however long after, and trading began again."""
    rig = hall()
    rig.offer("a")
    rig.run(1)
    bidder = rig.robot(0, 90)
    rig.run(3)
    assert rig.agreed() == {"a": 0}
    rig.run(20)
    bundle, now_s = bidder._bundle, bidder._gossip.clock.at(rig.members[0].now)
    bundle.on_changes([], now_s)
    assert bundle._damping.tradable_from_s(0.0, now_s, halted=True) == float("inf")


def test_a_station_names_its_winner_while_it_waits_to_begin_a_new_epoch() -> None:
    """An earlier incarnation's epoch comes back between award and loading, and removes the listing."""
    rig = hall(0, 50)
    station = rig.members[INDUCT]
    auctioneer = station.participant
    rig.offer("a")
    for awarded in (False, True):  # after the second time, it waits before it lists again
        rig.run(1)
        assert not awarded or auctioneer.award([1], station.now) == ("a", 1)
        stray = Claim(INDUCT, 0, auctioneer._slots.epoch + 1, 0).pack()
        auctioneer._gossip.merge([stray], auctioneer._gossip.clock.at(station.now), relay=False)
        auctioneer.step(station.now, ())
    assert (auctioneer.claimant("a"), rig.view(INDUCT)) == (1, {"a": 1})


def test_a_search_for_an_unheard_station_gives_way_only_to_a_parcel_that_has_waited_longer() -> None:
    rig = hall(90, halted=False)
    rig.run(200)
    robot, station = rig.members[0].participant, rig.members[INDUCT]
    rig.offer("new")
    rig.run(10)
    assert robot.goal == OTHER_INDUCT and rig.agreed() == {}
    station.participant.offer("old", EJECT, station.now - 200, station.now, fresh=True)
    rig.run(10)
    assert robot.goal == INDUCT and rig.agreed()["old"] == 0


def test_nobody_counts_on_a_stalled_robot_which_keeps_its_goal_and_bids_again_once_it_moves() -> None:
    """Bug 586. As merely halted it stayed in its station's line, so a busy fleet sent nobody else."""
    rig = hall(2, halted=False)
    rig.offer("a")
    rig.run(1)
    robot, adverts = rig.members[0], rig.members[INDUCT].participant._adverts
    assert (rig.agreed(), list(adverts.inbound(INDUCT))) == ({"a": 0}, [0])
    robot.participant.on_availability(Availability(2, 1.0, 2, 0.0, True, True, stalled=True), robot.now)
    rig.run(LEASE_S)
    assert (rig.agreed(), list(adverts.inbound(INDUCT)), robot.participant.goal) == ({}, [], INDUCT)
    rig.place(0, 1, halted=False)
    rig.run(2)
    assert rig.agreed() == {"a": 0}


def test_nobody_counts_on_a_robot_that_has_long_been_the_only_one_halted() -> None:
    """Bug 587."""
    rig = hall(2, 190, halted=False)
    rig.offer("a")
    rig.run(1)
    rig.place(0, 2, halted=True)
    rig.run(200)
    station = rig.members[INDUCT]
    line = station.participant._adverts.line(INDUCT, station.participant._gossip.clock.at(station.now))
    assert all(to_go_s > 60 for to_go_s, robot in line if robot == 0)


def test_a_fleet_that_stays_halted_changes_no_view_as_its_intents_expire_and_then_drives_on() -> None:
    rig = hall(20, 40, 60)
    rig.offer("a", "b")
    rig.run(20)
    views, changes, adverts = rig.agreed(), rig.view_changes, rig.members[INDUCT].participant._adverts
    assert {0, 1} <= adverts.inbound(INDUCT).keys()
    rig.run(100)
    assert (rig.agreed(), rig.view_changes, list(adverts.inbound(INDUCT))) == (views, changes, [])
    rig.offer("c")
    rig.run(5)
    assert rig.agreed().keys() == {"a", "b", "c"}
    rig.place(0, 20, halted=False)
    rig.run(1)
    assert 0 in adverts.inbound(INDUCT)


def test_a_stalled_robot_leaves_a_goal_that_has_nothing_to_fetch_and_claims_nothing() -> None:
    """Bug 606. Only the way to that goal may be blocked."""
    rig = hall(2, halted=False)
    rig.station(OTHER_INDUCT)
    rig.offer("a")
    rig.run(1)
    robot, station = rig.members[0], rig.members[INDUCT]
    robot.participant.on_availability(Availability(2, 1.0, 2, 0.0, True, True, stalled=True), robot.now)
    rig.run(LEASE_S)
    station.participant.close("a", station.now)
    rig.offer("b", at=OTHER_INDUCT)
    rig.run(10)
    assert (rig.agreed(), robot.participant.goal) == ({}, OTHER_INDUCT)


def test_it_also_tries_another_goal_while_its_own_still_has_a_parcel() -> None:
    """Bug 616."""
    rig = hall(2, halted=False)
    rig.station(OTHER_INDUCT)
    rig.offer("a")
    rig.run(1)
    robot = rig.members[0]
    robot.participant.on_availability(Availability(2, 1.0, 2, 0.0, True, True, stalled=True), robot.now)
    rig.offer("b", at=OTHER_INDUCT)
    goals = []
    for _ in range(3):
        rig.run(25)
        goals.append(robot.participant.goal)
    assert (rig.agreed(), goals) == ({}, [INDUCT, OTHER_INDUCT, INDUCT])


def test_one_that_gets_free_does_not_turn_straight_back_to_where_it_stalled() -> None:
    rig = hall(2, halted=False)
    rig.station(OTHER_INDUCT)
    rig.offer("a")
    rig.run(1)
    robot = rig.members[0]
    robot.participant.on_availability(Availability(2, 1.0, 2, 0.0, True, True, stalled=True), robot.now)
    rig.offer("b", at=OTHER_INDUCT)
    rig.run(40)
    assert robot.participant.goal == OTHER_INDUCT
    rig.place(0, 3, halted=False)
    rig.run(3)
    assert robot.participant.goal == OTHER_INDUCT, "it is bound for the blocked berth again"
    other = rig.members[OTHER_INDUCT]
    other.participant.close("b", other.now)
    rig.run(3)
    assert robot.participant.goal == INDUCT


def test_the_fleet_hears_of_a_parcel_that_goes_from_one_docked_robot_to_the_next() -> None:
    """As it does while the station's disk fails, so that no loading can begin."""
    rig = hall(*[0] * 8, halted=False)
    station = rig.members[INDUCT]
    for robot in range(8):
        rig.offer("a")
        assert station.participant.award([robot], station.now) == ("a", robot)
        station.wake = 0.0
        rig.run(0.25)
    assert rig.agreed() == {"a": 7}


def test_a_lone_robot_whose_clock_is_ahead_is_soon_followed() -> None:
    """It may be the only bridge between two islands, which then have two seconds to agree."""
    for seed in range(8):
        rig = hall(*range(10, 20), seed=seed)
        rig.split([0])
        rig.offer("a")
        rig.run(10)
        lone, station = rig.members[0], rig.members[INDUCT]
        ahead, behind = lone.participant._gossip.clock, station.participant._gossip.clock
        ahead.catch_up(ahead.at(lone.now) + 100, lone.now)
        rig.run(15)
        rig.split([])
        rig.run(0.15)
        assert behind.at(station.now) > ahead.at(lone.now) - 1
