"""Chutes that start together share the reads of their drains, each of which goes to every induct station."""

import math

from msgspec import msgpack

from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.tasks import StatusCode
from skerry.net.authenticated_channel import BODY_BYTES
from skerry.net.wire.messages import ShareServiceState, chutes_a_read
from tests.induct.fake_site import FakeSite

INDUCTS, CHUTES = 20, 64


def large_site():
    site = FakeSite(INDUCTS, trip_m=INDUCTS + 2, chutes="S" * CHUTES)
    site.run(1.8)  # no chute has asked yet
    return site


def knowing(site):
    return [chute for chute in site.floor.eject_ids if site.nodes[chute]._condition.knows_drain]


def blocked(site):
    return [chute for chute in site.floor.eject_ids if site.nodes[chute]._condition.is_blocked]


def test_the_chutes_learn_of_their_drains_without_a_message_for_each_pair_of_stations():
    site = large_site()
    sent = site.counts["sent on the wire"]
    assert not knowing(site)
    site.run(4)
    assert len(knowing(site)) == CHUTES
    assert site.counts["sent on the wire"] - sent < INDUCTS * CHUTES


def test_a_read_that_is_slow_still_ends():
    site = large_site()
    site.fate = lambda point: 0.7 if {point.node, point.to} <= set(site.inducts) else 0.0
    site.run(6)
    assert len(knowing(site)) == CHUTES


def test_a_shared_read_finds_each_drain_that_the_asked_station_has_missed():
    site = large_site()
    chutes, few, many = site.floor.eject_ids, site.inducts[:8], site.inducts[8:]
    for chute in chutes:
        site.crash(chute, "empty")
    site.parted = {frozenset((one, other)) for one in (*few, *chutes) for other in many}
    drained = [chutes[number] for number in (0, 5, 31, 32, 63)]
    for chute in drained:
        assert site.ask(many[0], "drain_chute", chute, True).code is StatusCode.PENDING
    for chute in chutes:
        site.start(chute)
    site.run(6)
    assert not knowing(site)
    site.parted = {frozenset((chute, other)) for chute in chutes for other in many}
    site.run(3, until=lambda: len(knowing(site)) == CHUTES)
    assert (len(knowing(site)), blocked(site)) == (CHUTES, drained)


def test_a_chute_does_not_join_a_read_that_began_before_its_drain():
    site = large_site()
    chute, asked = site.floor.eject_ids[5], site.inducts[0]
    site.crash(chute, "empty")
    site.run(4)
    site.fate = lambda point: (
        math.inf if point.to in (asked, chute) and point.node in site.inducts[1:] else 0.0
    )
    assert site.ask(site.inducts[-1], "drain_chute", chute, True).code is StatusCode.PENDING
    site.start(chute)
    site.run(5)
    assert chute not in knowing(site)


def test_the_largest_shared_read_fits_a_message():
    state = ServiceState(0xEFFF, 2**32).followed_by(ServiceMode.DRAINED, 0x9FFF)
    message = ShareServiceState(True, 2**62, state, (state,) * chutes_a_read(INDUCTS))
    assert len(msgpack.encode(message)) <= BODY_BYTES


def test_however_many_chutes_there_are_they_have_all_asked_before_the_first_parcels_come():
    site = FakeSite(INDUCTS, trip_m=INDUCTS + 2, chutes="S" * 600)
    site.run(25, until=lambda: len(knowing(site)) == 600)
    assert len(knowing(site)) == 600
