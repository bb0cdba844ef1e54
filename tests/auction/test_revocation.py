"""What a captured robot has forged by radio does no more harm once the robot is revoked."""

import pytest

from skerry.auction.consensus.claim import LAST_COUNT, TENTHS, UNBEATABLE, Claim
from skerry.auction.consensus.leases import INTERVAL_S
from skerry.auction.rebalancing.adverts import USUAL_RATE, RobotIntent, StationDemand, Unusable
from skerry.model.node_names import NOBODY
from skerry.net.radio.frame_auth import SERIAL_BITS, mac_for
from tests.auction.rig import EJECT, INDUCT, OTHER_INDUCT, Rig
from tests.auction.test_leases import jump
from tests.auction.test_stories import hall
from tests.frames import Said, encode

HONEST, CAPTURED = 0, 1


def revoke(rig: Rig) -> None:
    """The others get a new radio key, as from `skerry keys revoke`."""
    del rig.members[CAPTURED]
    for member in rig.members.values():
        member.context.site_key, member.context.robots = b"new key", {HONEST}
        member.context.site_key_revoked_in = 2


def test_a_parcel_gets_a_claimant_again_after_a_forged_withdrawal() -> None:
    rig = hall(10, 50, halted=False)
    rig.offer("a")
    rig.run(1)
    assert rig.agreed() == {"a": HONEST}
    captured = rig.members[CAPTURED]
    gossip = captured.participant._gossip
    (claim,) = captured.participant._table.listings[INDUCT].in_order()
    forged = claim._replace(round=LAST_COUNT, bid_key=UNBEATABLE, robot=NOBODY, expiry=0)
    gossip.publish(forged, gossip.clock.at(captured.now))
    rig.run(1)
    revoke(rig)
    rig.run(120)
    assert rig.view(INDUCT) == {"a": HONEST}, rig.view(INDUCT)


def test_robots_return_to_a_station_to_which_made_up_robots_were_on_their_way() -> None:
    rig = hall(10, 50, halted=False)
    rig.station(OTHER_INDUCT)
    rig.run(2)
    honest, captured = rig.members[HONEST].participant, rig.members[CAPTURED]
    assert honest.goal == INDUCT
    gossip = captured.participant._gossip
    now_s = gossip.clock.at(captured.now)
    for number in range(400):
        gossip.advertise(RobotIntent(100 + number, now_s, INDUCT, now_s + number / 2).pack(), now_s)
        rig.run(0.01)
    revoke(rig)
    rig.run(60)
    assert honest.goal == INDUCT, "the robot beside it is bound for a station 190 m away"


@pytest.mark.parametrize("ahead_s", [86_400, 40])
def test_nothing_that_was_forged_for_a_station_that_is_down_draws_a_robot_there(ahead_s: int) -> None:
    """Its parcel has a rank that would pass for fresh for a day, or at a time of the forger's choosing."""
    rig = hall(90, 50, halted=False)
    rig.run(2)
    honest, captured = rig.members[HONEST].participant, rig.members[CAPTURED]
    gossip = captured.participant._gossip
    now_s = gossip.clock.at(captured.now)
    gossip.advertise(StationDemand(OTHER_INDUCT, now_s, 1.0, -100, 255, stock=-30).pack(), now_s)
    forged = Claim(OTHER_INDUCT, 0, 1, 1, eject=EJECT, rank=int(now_s + ahead_s) * TENTHS)
    rig.tasks[forged.task_key] = "made up"
    gossip.publish(forged, now_s)
    rig.run(5)
    assert honest.goal == OTHER_INDUCT
    now_s = gossip.clock.at(captured.now)
    gossip.advertise(StationDemand(OTHER_INDUCT, now_s + 0.9, 1.0, -100, 255).pack(), now_s)
    rig.run(0.3)
    revoke(rig)
    rig.run(20)
    assert honest.goal == INDUCT and rig.agreed() == {}
    assert honest._adverts.demands[OTHER_INDUCT].rate == USUAL_RATE
    for member in rig.members.values():  # nor after a later plan, which keeps the claims (bug 418)
        member.context.handling_s += 1
        member.participant.on_plan(member.now)
    rig.place(HONEST, 90, halted=False)
    for _ in range(20):
        rig.run(1)
        assert rig.view(HONEST) == {}


def test_under_a_new_key_each_node_holds_only_what_was_said_under_it() -> None:
    rig = hall(90, 50, halted=False)
    rig.run(2)
    captured = rig.members[CAPTURED]
    gossip = captured.participant._gossip
    now_s = gossip.clock.at(captured.now)
    gossip.advertise(RobotIntent(CAPTURED, now_s + 0.5, INDUCT, now_s + 7200).pack(), now_s)
    gossip.advertise(Unusable(OTHER_INDUCT, now_s).pack(), now_s)
    rig.run(1)
    assert OTHER_INDUCT in rig.members[HONEST].participant._adverts.unusable
    revoke(rig)
    rig.run(2.5)
    for member in rig.members.values():
        adverts = member.participant._adverts
        assert set(adverts.intents) == {HONEST} and not adverts.unusable and adverts.own(INDUCT)


@pytest.mark.parametrize("halted", [False, True])
def test_a_new_key_changes_no_honest_claim(halted: bool) -> None:
    rig = hall(20, 50, halted=halted)
    rig.offer("a", "b", "c")
    rig.run(20)
    claims, changes = rig.agreed(), rig.view_changes
    for member in rig.members.values():
        member.context.site_key = b"new key"
        rig.run(0.3)
    rig.run(20)
    assert claims and rig.agreed() == claims and rig.view_changes == changes


@pytest.mark.parametrize("halted", [False, True])
def test_honest_claims_are_back_within_a_second_of_a_revocation(halted: bool) -> None:
    rig = hall(10, 190, halted=halted)
    rig.offer("a")
    rig.run(20)
    revoke(rig)
    rig.run(1)
    assert rig.agreed() == {"a": HONEST}


def test_a_robot_that_lacks_the_new_key_still_learns_of_the_others_claims() -> None:
    rig = hall(10, 190)
    for node in (INDUCT, 0):
        rig.members[node].context.site_key = b"new key"
    rig.offer("a")
    rig.run(1)
    assert rig.agreed() == {"a": 0}


def test_so_does_a_robot_that_lacks_two_new_keys() -> None:
    rig = hall(10, 190)
    for key in (b"new key", b"newer key"):
        for node in (INDUCT, 0):
            rig.members[node].context.site_key = key
        rig.run(0.5)
    rig.offer("a")
    rig.run(2.5)
    assert rig.view(INDUCT) == {"a": 0}
    assert rig.view(1) == rig.view(INDUCT), "it has not heard of the claim"


def test_the_nearest_robot_agrees_with_the_others_though_the_new_key_is_slow_to_reach_it() -> None:
    rig = hall(10, 190)
    for node in (INDUCT, 1):
        rig.members[node].context.site_key = b"new key"
    rig.offer("a")
    rig.run(2.5)
    assert rig.view(0) == rig.view(INDUCT), "it names itself, and the others name another"
    rig.members[0].context.site_key = b"new key"
    rig.run(1)
    assert rig.agreed() == {"a": 0}


def test_a_robot_bids_at_once_at_a_station_that_lacks_the_new_key_too() -> None:
    rig = hall(10, 190)
    rig.members[1].context.site_key = b"new key"
    rig.run(1)
    rig.offer("a")
    rig.run(0.2)
    assert rig.view(INDUCT) == {"a": 0}


def longest_difference_s(rig: Rig, robot: int) -> float:
    """Between its view and the station's, in the next 20 s."""
    longest_s = differed_s = 0.0
    for _ in range(200):
        rig.run(0.1)
        differed_s = differed_s + 0.1 if rig.view(robot) != rig.view(INDUCT) else 0.0
        longest_s = max(longest_s, differed_s)
    return longest_s


@pytest.mark.parametrize("halted", [True, False])
def test_a_robot_that_holds_a_claim_agrees_with_the_others_though_the_new_key_is_slow_to_reach_it(
    halted: bool,
) -> None:
    rig = hall(10, 190, halted=halted)
    rig.offer("a")
    rig.run(1)
    assert rig.agreed() == {"a": 0}
    for node in (INDUCT, 1):
        rig.members[node].context.site_key = b"new key"
    assert longest_difference_s(rig, 0) <= 2, "it names itself, and the others name another"


def test_a_robot_that_gets_the_new_key_just_in_time_keeps_its_claim() -> None:
    rig = hall(10, 190)
    rig.offer("a")
    rig.run(1)
    robot, changes = rig.members[0], rig.view_changes
    for node in (INDUCT, 1):
        rig.members[node].context.site_key = b"new key"
    (claim,) = robot.participant._bundle.claims()
    rig.run(claim.expiry * INTERVAL_S - robot.participant._gossip.clock.at(robot.now) - 0.3)
    robot.context.site_key = b"new key"
    rig.run(10)
    assert rig.agreed() == {"a": 0} and rig.view_changes == changes


def test_a_robot_that_lacks_the_new_key_is_believed_though_it_hears_only_another_that_lacks_it() -> None:
    rig = hall(10, 150, 190)
    line = [INDUCT, 2, 1, 0]
    rig.hears = lambda sender, hearer: abs(line.index(sender) - line.index(hearer)) == 1
    rig.run(3)
    for node in (INDUCT, 2):
        rig.members[node].context.site_key = b"new key"
    rig.run(0.5)
    rig.offer("a")
    rig.run(2.5)
    assert rig.agreed() == {"a": 0}


def test_two_neighbours_that_lack_the_new_key_agree_with_the_others_about_their_claims() -> None:
    rig = hall(10, 190, 150)
    rig.offer("a")
    rig.run(1)
    assert rig.agreed() == {"a": 0}
    for node in (INDUCT, 1):
        rig.members[node].context.site_key = b"new key"
    assert longest_difference_s(rig, 0) <= 2, "it names itself, and the others name another"


def test_parcels_of_stations_that_the_plan_lacks_are_relayed_draw_no_bid_and_end_with_the_key() -> None:
    rig = hall(10, 50, halted=False)
    rig.run(2)
    honest, captured = rig.members[HONEST].participant, rig.members[CAPTURED]
    gossip = captured.participant._gossip
    for number in range(2, 100):
        forged = Claim(INDUCT + number, 0, 1, 1, eject=EJECT + number)
        rig.tasks[forged.task_key] = f"made up {number}"
        gossip.publish(forged, gossip.clock.at(captured.now))
    rig.run(5)
    assert len(honest._table.epochs.keys() - {INDUCT, OTHER_INDUCT}) == 32 and rig.agreed() == {}
    revoke(rig)
    rig.run(5)
    assert honest._table.epochs.keys() <= {INDUCT, OTHER_INDUCT}


def test_a_forged_parcel_draws_no_robot_that_has_restarted_since_the_revocation() -> None:
    rig = hall(90, 50, halted=False)
    gossip = rig.members[CAPTURED].participant._gossip
    now_s = gossip.clock.at(rig.members[CAPTURED].now)
    forged = Claim(OTHER_INDUCT, 0, 1, 1, eject=EJECT, rank=int(now_s + 55) * TENTHS)
    rig.tasks[forged.task_key] = "made up"
    gossip.publish(forged, now_s)
    rig.run(5)
    revoke(rig)
    rig.run(20)
    member = rig.members[HONEST]
    member.participant = rig.strategy.bidder(member.context, member)
    rig.place(HONEST, 90, halted=False)
    for _ in range(45):
        rig.run(1)
        assert rig.view(HONEST) == {}, "it has bid for the forged parcel"


def forge_a_parcel(rig: Rig) -> None:
    gossip = rig.members[CAPTURED].participant._gossip
    now_s = gossip.clock.at(rig.members[CAPTURED].now)
    forged = Claim(OTHER_INDUCT, 0, 100, 1, eject=EJECT, rank=int(now_s) * TENTHS)
    rig.tasks[forged.task_key] = "made up"
    gossip.publish(forged, now_s)


@pytest.mark.parametrize("halted", [False, True])
def test_a_forged_parcel_draws_no_robot_that_is_bound_for_its_station_or_halted(halted: bool) -> None:
    rig = hall(190, 50, halted=False)
    forge_a_parcel(rig)
    rig.run(1)
    revoke(rig)
    rig.run(12)
    member = rig.members[HONEST]
    member.participant = rig.strategy.bidder(member.context, member)
    rig.place(HONEST, 190, halted=halted)
    for _ in range(300):
        rig.run(0.5)
        assert rig.view(HONEST) == {}
    assert halted or rig.members[HONEST].participant.goal == OTHER_INDUCT, "it has gone to look"


def test_a_robot_gives_up_its_claim_on_a_forged_parcel() -> None:
    rig = hall(190, 50, halted=False)
    forge_a_parcel(rig)
    rig.run(1)
    assert rig.agreed() == {"made up": HONEST}
    revoke(rig)
    rig.run(8)
    assert rig.agreed() == {}


@pytest.mark.parametrize("by_radio", [True, False])
def test_a_station_that_was_down_when_the_key_changed_gets_bids_once_it_is_back(by_radio: bool) -> None:
    rig = hall(190, 50, halted=False)
    revoke(rig)
    rig.run(20)
    if not by_radio:
        rig.split({OTHER_INDUCT})
    rig.station(OTHER_INDUCT)
    member, robot = rig.members[OTHER_INDUCT], rig.members[HONEST]
    member.context.site_key = b"new key"
    member.participant = station = rig.strategy.auctioneer(member.context, member)  # it starts with that key
    station.open(1, member.now)
    rig.run(1)
    rig.offer("a", at=OTHER_INDUCT)
    for _ in range(15):
        rig.run(0.2)
        if not by_radio:
            station.on_dock_sync(robot.participant.dock_sync(robot.now), member.now)
            robot.participant.on_dock_sync(station.dock_sync(member.now), robot.now)
    assert rig.view(HONEST) == rig.view(OTHER_INDUCT) == {"a": HONEST}


def test_a_forged_parcel_draws_no_robot_if_its_station_went_down_after_the_revocation() -> None:
    rig = hall(190, 50, halted=False)
    rig.station(OTHER_INDUCT)
    rig.run(1)
    rig.split({INDUCT, CAPTURED})
    forge_a_parcel(rig)
    rig.run(1)
    revoke(rig)
    rig.run(1)
    rig.members[OTHER_INDUCT].running = False
    rig.split(())
    rig.run(20)
    assert rig.view(HONEST) == {}, "it has bid for the forged parcel"


def test_forged_word_of_a_newer_key_silences_no_robot_for_long() -> None:
    """Bug 518."""
    rig = hall(10, 50, halted=False)
    rig.run(2)
    robot, made_up = rig.members[HONEST], mac_for(b"made up")
    gossip = robot.participant._gossip
    stamp = (int(gossip.clock.at(robot.now) * 1000) << SERIAL_BITS) + 63
    for node in (INDUCT, CAPTURED):
        frame = made_up.close(node, stamp, encode(Said(digest=1)))
        robot.inbox.append(made_up.with_former_tags(frame, [mac_for(b"key")]))
    rig.run(0.5)
    rig.offer("a")
    rig.run(1)
    assert [claim.robot for claim in robot.participant._bundle.claims()] == [HONEST]


@pytest.mark.parametrize("seed", range(4))
def test_a_merge_with_an_island_that_got_the_new_key_at_a_later_time_ends_no_claim(seed: int) -> None:
    """Bug 521. That island's doubt is old, but the station has had no time to answer it."""
    rig = hall(10, 190, halted=False, seed=seed)
    rig.split({1})
    jump(rig, 1, 3600)
    rig.offer("a")
    rig.run(1)
    for member in rig.members.values():
        member.context.site_key = b"new key"
    rig.run(7)
    rig.hears = lambda sender, hearer: hearer != INDUCT
    for tick in range(400):
        if tick == 150:
            rig.split(())
        rig.place(0, 10, halted=False)
        rig.run(0.01)
        assert rig.view(0) == {"a": 0}


def test_a_deaf_station_overrules_a_forged_epoch_without_parcels_once_a_robot_docks() -> None:
    """Bug 522."""
    rig = hall(10, 50, halted=False)
    rig.hears = lambda sender, hearer: hearer != INDUCT
    gossip = rig.members[CAPTURED].participant._gossip
    gossip.publish(Claim(INDUCT, 0, 100, 0), gossip.clock.at(rig.members[CAPTURED].now))
    rig.run(1)
    del rig.members[CAPTURED]  # a revocation would have the epoch forgotten
    rig.offer("a")
    station, robot = rig.members[INDUCT], rig.members[HONEST]
    for _ in range(15):
        rig.run(0.2)
        station.participant.on_dock_sync(robot.participant.dock_sync(robot.now), station.now)
        robot.participant.on_dock_sync(station.participant.dock_sync(station.now), robot.now)
    assert robot.participant._table.epochs[INDUCT] > 100 and rig.agreed() == {"a": HONEST}
