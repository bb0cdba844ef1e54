"""A frame says what was put into it, and fits the room that was reckoned for it."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from skerry.auction.consensus.claim import Claim
from skerry.auction.consensus.records import RECORD_BYTES
from skerry.auction.gossip import codec
from skerry.auction.gossip.codec import Message, decode, encode, shorten
from tests.auction.rig import EJECT, INDUCT
from tests.auction.test_stories import hall

ALIKE = [
    Claim(INDUCT + n // 8, n % 8, 1, 1, 0, 2**31 + 9 * n, n, 3340, EJECT, 10**5).pack() for n in range(80)
]

items = st.lists(st.binary(min_size=4, max_size=40), max_size=20)
any_records = st.lists(st.binary(min_size=RECORD_BYTES, max_size=RECORD_BYTES), max_size=30)
some_records = any_records | st.integers(0, len(ALIKE)).map(lambda count: ALIKE[:count])
messages = st.builds(
    Message,
    digest=st.integers(0, 2**32 - 1),
    flags=st.integers(0, 7),
    records=some_records.map(shorten),
    adverts=items,
    hello=st.binary(max_size=40),
    reports=items,
    peer=st.none() | st.sampled_from([0, 599, INDUCT]),
    summary=st.binary(max_size=17),
)


@given(messages, some_records)
def test_a_message_is_the_same_after_the_air_but_that_its_records_are_sorted(
    message: Message, records: list[bytes]
) -> None:
    message.records = shorten(records)
    assert len(message.records) <= codec.MOST_RECORD_BYTES * len(records)
    heard = decode(encode(message))
    heard = replace(heard, adverts=list(heard.adverts), reports=list(heard.reports))
    assert heard == replace(message, records=b"".join(sorted(records)))


def test_neighbouring_records_take_less_than_half_the_room() -> None:
    assert len(shorten(ALIKE)) < codec.USUAL_RECORD_BYTES * len(ALIKE) < RECORD_BYTES * len(ALIKE) / 2


@given(messages, st.data())
def test_a_damaged_message_is_refused_or_has_whole_records(message: Message, data: st.DataObject) -> None:
    payload = bytearray(encode(message))
    payload[data.draw(st.integers(0, len(payload) - 1))] ^= data.draw(st.integers(1, 255))
    decoded = decode(bytes(payload))
    assert decoded is None or len(decoded.records) % RECORD_BYTES == 0


def test_a_message_that_ends_within_a_record_or_nests_without_end_is_refused() -> None:
    assert decode(encode(Message(records=shorten(ALIKE)[:-1]))) is None
    assert (
        decode(bytes(4) + b"\x99" + encode(Message(peer=1))[5:] + b"\x00" + b"\x91" * 1100 + b"\x00") is None
    )


def test_the_framing_of_the_fullest_message_is_allowed_for() -> None:
    many, long = [bytes(4)] * 16, bytes(256)
    message = Message(7, long, many, long, many, INDUCT, long, 2**32 - 1)
    contents_bytes = 3 * len(long) + (4 + codec.ITEM_FRAMING_BYTES) * 2 * len(many)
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
