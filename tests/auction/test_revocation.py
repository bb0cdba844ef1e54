"""What a captured robot has forged by radio does no more harm once the robot is revoked."""

from skerry.auction.consensus.claim import LAST_COUNT, UNBEATABLE
from skerry.auction.rebalancing.adverts import RobotIntent
from skerry.model.node_names import NOBODY
from tests.auction.rig import INDUCT, OTHER_INDUCT, Rig
from tests.auction.test_stories import hall
from tests.known_issues import expect, known_issue

HONEST, CAPTURED = 0, 1


def revoke(rig: Rig) -> None:
    """The others get a new radio key, as from `skerry keys revoke`."""
    del rig.members[CAPTURED]
    for member in rig.members.values():
        member.context.site_key, member.context.robots = b"new key", {HONEST}


@known_issue(41, "a forged withdrawal has no lease, and no bid can beat it")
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
    expect(rig.view(INDUCT) == {"a": HONEST}, rig.view(INDUCT))


@known_issue(41, "forged intents stand until their robots are due, which may be hours")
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
    expect(honest.goal == INDUCT, "the robot beside it is bound for a station 190 m away")
