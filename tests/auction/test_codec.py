"""A frame says what was put into it, and fits the room that was reckoned for it."""

import zlib

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from skerry.auction.consensus.claim import Claim
from skerry.auction.consensus.records import RECORD_BYTES
from skerry.auction.gossip import codec
from skerry.auction.gossip.codec import Message, decode, encode
from tests.auction.rig import EJECT, INDUCT
from tests.auction.test_stories import hall

ALIKE = [
    Claim(INDUCT + n // 8, n % 8, 1, 1, 0, 2**31 + 9 * n, n, 3340, EJECT, 10**5).pack() for n in range(80)
]

items = st.lists(st.binary(min_size=4, max_size=40), max_size=20)
any_records = st.lists(st.binary(min_size=RECORD_BYTES, max_size=RECORD_BYTES), max_size=30)
messages = st.builds(
    Message,
    digest=st.integers(0, 2**32 - 1),
    flags=st.integers(0, 7),
    records=any_records | st.integers(0, len(ALIKE)).map(lambda count: ALIKE[:count]),
    adverts=items,
    hello=st.binary(max_size=40),
    reports=items,
    peer=st.none() | st.sampled_from([0, 599, INDUCT]),
    summary=st.binary(max_size=17),
)


def contents(message: Message) -> Message:
    """Compression sorts the records."""
    lists = {"adverts": list(message.adverts), "reports": list(message.reports)}
    return replace(message, records=sorted(message.records), compressed=b"", **lists)


@given(messages)
def test_a_message_is_the_same_after_the_air(message: Message) -> None:
    assert contents(decode(encode(message))) == contents(message)


def test_neighbouring_records_take_less_than_half_the_room() -> None:
    assert len(encode(Message(0, records=ALIKE))) < codec.COMPRESSED_RECORD_BYTES * len(ALIKE)


@given(messages, st.data())
def test_a_damaged_message_is_refused_or_has_whole_records(message: Message, data: st.DataObject) -> None:
    payload = bytearray(encode(message))
    payload[data.draw(st.integers(0, len(payload) - 1))] ^= data.draw(st.integers(1, 255))
    decoded = decode(bytes(payload))
    assert decoded is None or all(len(record) == RECORD_BYTES for record in decoded.records)


def test_a_message_that_inflates_or_nests_without_end_is_refused() -> None:
    deflater = zlib.compressobj(wbits=-10)
    bomb = deflater.compress(bytes(20_000 * RECORD_BYTES)) + deflater.flush()
    assert decode(encode(Message(0, compressed=bomb))) is None
    assert decode(b"\x9a" + encode(Message(0, peer=1))[1:] + b"\x91" * 1100 + b"\x00") is None


def test_the_framing_of_the_fullest_message_without_records_is_allowed_for() -> None:
    many = [bytes(4)] * 16
    for hello, summary in ((bytes(256), b""), (b"", bytes(257))):
        reports = many if hello else []
        message = Message(2**32 - 1, 7, (), many, hello, reports, peer=INDUCT, summary=summary)
        contents_bytes = len(hello + summary) + (4 + codec.ITEM_FRAMING_BYTES) * len(many + reports)
        assert len(encode(message)) <= contents_bytes + codec.FRAMING_BYTES


@pytest.mark.plain_python
def test_a_reply_that_is_full_of_reports_and_adverts_is_sent(monkeypatch) -> None:
    """It was a byte too long, and the node went on trimming records from it for ever, though it had none."""
    rig, sizes = hall(10), []
    rig.offer("a")
    rig.run(2)
    member = rig.members[0]
    gossip = member.participant._gossip

    def fill(message: Message, room_bytes: int, logical_now_s: float) -> None:
        count, spare_bytes = divmod(room_bytes - 16 * 12, 22)
        message.reports, message.adverts = (
            [bytes(10)] * 16,
            [bytes(20)] * (count - 1) + [bytes(20 + spare_bytes)],
        )

    def encode_once(message: Message) -> bytes:
        assert not sizes, f"a frame of {sizes[0]} bytes did not fit"
        sizes.append(len(encode(message)))
        return encode(message)

    monkeypatch.setattr(gossip, "_add_background", fill)
    monkeypatch.setattr(codec, "encode", encode_once)
    gossip._reply_to, gossip._hello_s = 599, 0.0
    gossip._send_frame(599, b"", member.now, gossip.clock.at(member.now))
    assert sizes[0] > member.mtu - 24
