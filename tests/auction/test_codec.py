"""A frame says what was put into it and fits its room, and no bytes whatever can upset its hearer."""

from itertools import count
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.auction.consensus.claim import Claim
from skerry.auction.consensus.records import RECORD_BYTES
from skerry.auction.gossip.codec import shorten
from skerry.auction.gossip.message_format import (
    FRAMING_BYTES,
    ITEM_FRAMING_BYTES,
    MOST_RECORD_BYTES,
    RECORDS,
    REPLY,
    USUAL_RECORD_BYTES,
)
from skerry.auction.rebalancing.adverts import RobotIntent
from skerry.net.radio.frame_auth import SERIAL_BITS
from tests.auction.rig import EJECT, INDUCT, Member
from tests.auction.test_radio_abuse import INTRUDER, MAC, tape
from tests.auction.test_stories import hall
from tests.frames import Said, decode, encode, open_frame

ALIKE = [
    Claim(INDUCT + n // 8, n % 8, 1, 1, 0, 2**31 + 9 * n, n, 3340, EJECT, 10**5).pack() for n in range(80)
]

items = st.lists(st.binary(min_size=4, max_size=40), max_size=20)
any_records = st.lists(st.binary(min_size=RECORD_BYTES, max_size=RECORD_BYTES), max_size=30)
messages = st.builds(
    Said,
    digest=st.integers(0, 2**32 - 1),
    flags=st.integers(0, 7),
    peer=st.sampled_from([0, 599, INDUCT, Said().peer]),
    summary=st.binary(max_size=17),
    hello=st.binary(max_size=40),
    records=any_records | st.integers(0, len(ALIKE)).map(lambda count: ALIKE[:count]),
    reports=items,
    adverts=items,
)


@given(messages)
def test_a_message_is_the_same_after_the_air_but_that_its_records_are_sorted(said: Said) -> None:
    assert len(shorten(said.records)) <= MOST_RECORD_BYTES * len(said.records)
    assert decode(encode(said)) == said._replace(records=sorted(said.records))


def test_neighbouring_records_take_less_than_half_the_room() -> None:
    assert len(shorten(ALIKE)) < USUAL_RECORD_BYTES * len(ALIKE) < RECORD_BYTES * len(ALIKE) / 2


@given(messages, st.data())
def test_a_damaged_message_is_refused_or_has_whole_records(said: Said, data: st.DataObject) -> None:
    payload = bytearray(encode(said))
    payload[data.draw(st.integers(0, len(payload) - 1))] ^= data.draw(st.integers(1, 255))
    decoded = decode(bytes(payload))
    assert decoded is None or all(len(record) == RECORD_BYTES for record in decoded.records)


def test_a_message_that_is_cut_short_or_has_more_at_its_end_is_refused() -> None:
    payload = encode(Said(1, 0, 2, bytes(17), b"hello", ALIKE[:3], [bytes(10)] * 2, [bytes(13)] * 2))
    assert decode(payload) and decode(payload + b"\0") is None
    assert not any(decode(payload[:size]) for size in range(len(payload)))


def test_so_is_one_whose_part_ends_within_a_record() -> None:
    short = shorten(ALIKE)[:-1]
    assert decode(bytes([0, 0, 0, 0, RECORDS]) + len(short).to_bytes(2) + short) is None


def test_the_framing_of_the_fullest_message_is_allowed_for() -> None:
    many, long = [bytes(4)] * 16, bytes(256)
    contents_bytes = 2 * len(long) + len(shorten(ALIKE)) + (4 + ITEM_FRAMING_BYTES) * 2 * len(many)
    said = Said(2**32 - 1, 7, INDUCT, long, long, ALIKE, many, many)
    assert len(encode(said)) == contents_bytes + FRAMING_BYTES


def test_a_reply_that_is_full_of_reports_and_adverts_is_sent() -> None:
    """It was a byte too long, and the node went on trimming records from it for ever, though it had none."""
    rig = hall(10)
    rig.offer("a")
    rig.run(2)
    member = rig.members[0]
    gossip = member.participant._gossip
    now_s = gossip.clock.at(member.now)
    for robot in range(1, 200):
        gossip.reports.add(robot.to_bytes(2) + bytes(8), now_s)
        gossip.advertise(RobotIntent(robot, now_s, INDUCT, now_s + 9).pack(), now_s)
    gossip._reply_to, gossip._hello_s, rig.in_flight = 599, 0.0, []
    gossip.send(member.now, now_s)
    _, frame = rig.in_flight[0]
    said = decode(open_frame(frame).payload)
    assert said.flags & REPLY and said.reports and said.adverts
    assert member.mtu - 24 < len(frame) <= member.mtu


def damaged(payload: bytes, rng: Random) -> bytes:
    data = bytearray(payload)
    for _ in range(rng.choice([1, 1, 2, 8])):
        at = rng.randrange(len(data) + 1)
        match rng.randrange(8):
            case 0:
                del data[at:]
            case 1:
                data[at:at] = rng.randbytes(rng.randrange(30))
            case _:
                data[at : at + 1] = rng.choice([b"\0", b"\xff", rng.randbytes(1)])
    return bytes(data)


def made_up(rng: Random, peer: int) -> bytes:
    """Well formed, but with any bytes in each part."""
    reports, adverts = ([rng.randbytes(rng.choice([4, 7, 10, 11, 13, 24, 99])) for _ in "abc"] for _ in "ab")
    summary, hello = rng.randbytes(rng.choice([0, 1, 17, 18, 33])), rng.randbytes(rng.choice([1, 9, 300]))
    records = [rng.randbytes(RECORD_BYTES) for _ in range(3)]
    return encode(
        Said(rng.getrandbits(32), rng.randrange(8), peer, summary, hello, records, reports, adverts)
    )


@pytest.mark.parametrize("seed", range(3))
def test_a_node_survives_damaged_frames_that_have_the_right_tag(seed: int, monkeypatch) -> None:
    monkeypatch.setattr(Member, "view", lambda *_: None)  # damage makes up tasks that the rig doesn't know
    rig, rng, senders = hall(10, 50, 70, halted=False, loss=0.2), Random(seed), count(INTRUDER)
    rig.offer(*"abc")
    payloads = sorted(open_frame(frame).payload for frame in tape(rig, 3))
    for _ in range(150):
        for member in rig.members.values():
            stamp = int(member.participant._gossip.clock.at(member.now) * 1000) << SERIAL_BITS
            for payload in (made_up(rng, member.me), *(damaged(one, rng) for one in rng.sample(payloads, 4))):
                member.inbox.append(MAC.close(next(senders), stamp, payload, greeting=rng.random() < 0.2))
            member.inbox.append(member.inbox[-1][: rng.randrange(20)])
        rig.run(0.02)
    assert 300 < rig.counts["radio_malformed"] < 2000
