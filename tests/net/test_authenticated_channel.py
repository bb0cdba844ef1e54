"""Nobody gets in who doesn't belong, and nothing gets in twice."""

from collections import Counter
from random import Random
from unittest.mock import Mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import Raw
from msgspec.msgpack import Decoder

from skerry.model.node_names import NodeId
from skerry.model.ports import WIRE_MTU
from skerry.net.authenticated_channel import BODY_BYTES, FORMAT, Channel
from tests.contexts import context_of

_incarnations = Random(0)


class End:
    def __init__(self, me: NodeId, key: bytes = b"key", name: str = "wire", peers: int = 8) -> None:
        self.me = me
        self.counts: Counter[str] = Counter()
        self.outbox: list[bytes] = []
        self.heard: list[str] = []
        context = context_of(me, Mock(), 3.0, key, Random(_incarnations.random()), Mock(), self)
        self.channel = Channel(context, self, name, Decoder(str), peers)

    def send(self, to: NodeId, message: bytes) -> None:
        self.outbox.append(message)

    def count(self, counter: str, by: int = 1) -> None:
        self.counts[counter] += by

    def hear(self, packet: bytes) -> None:
        if received := self.channel.receive(packet, self.channel.now):
            self.heard.append(received.message)

    def packet(self, to: "End", message: str) -> bytes:
        self.channel.send(to.me, message)
        return self.outbox.pop()


def talk(a: End, b: End, message: str | None = None) -> list[bytes]:
    """Carries packets both ways until all is quiet, and returns what an eavesdropper has recorded."""
    if message:
        a.channel.send(b.me, message)
    recorded = []
    while a.outbox or b.outbox:
        for sender, receiver in ((a, b), (b, a)):
            while sender.outbox:
                recorded.append(sender.outbox.pop(0))
                receiver.hear(recorded[-1])
    return recorded


def test_the_first_message_costs_a_challenge_and_later_ones_nothing() -> None:
    a, b = End(1), End(2)
    assert (len(talk(a, b, "one")), len(talk(a, b, "two"))) == (3, 1)
    assert b.heard == ["one", "two"]


def test_a_packet_may_be_overtaken_but_not_repeated() -> None:
    a, b = End(1), End(2)
    talk(a, b, "hello")
    first, second = a.packet(b, "first"), a.packet(b, "second")
    for packet in (second, first, first, second):
        b.hear(packet)
    assert b.heard == ["hello", "second", "first"]
    assert b.counts["wire_replayed"] == 2


@pytest.mark.parametrize("restarted", ["sender", "receiver", "both"])
def test_a_recording_is_of_no_use_after_a_restart(restarted: str) -> None:
    a, b = End(1), End(2)
    recording = talk(a, b, "old") + talk(a, b, "older")
    a, b = End(1) if restarted != "receiver" else a, End(2) if restarted != "sender" else b
    talk(a, b, "new")
    b.heard.clear()
    for packet in recording * 2:
        b.hear(packet)
    b.outbox.clear()
    assert b.heard == []


def test_a_replay_cannot_make_a_living_sender_repeat_itself() -> None:
    a, b = End(1), End(2)
    recording = talk(a, b, "hello") + talk(a, b, "once")
    for packet in recording * 2:
        b.hear(packet)
        a.hear(packet)
        talk(a, b)
    assert b.heard == ["hello", "once"]


def test_a_new_incarnation_fences_off_the_stragglers_of_the_old() -> None:
    a, b = End(1), End(2)
    talk(a, b, "hello")
    straggler = a.packet(b, "straggler")
    talk(End(1), b, "reborn")
    b.hear(straggler)
    assert b.heard == ["hello", "reborn"]


def test_a_packet_is_bound_to_its_key_its_link_and_its_addressee() -> None:
    a, b = End(1), End(2)
    talk(a, b, "hello")
    packet = a.packet(b, "secret")
    for other, why in (
        (End(2, b"other"), "wire_forged"),
        (End(2, name="dock"), "dock_forged"),
        (End(3), "wire_misaddressed"),
        (a, "wire_misaddressed"),
    ):
        other.hear(packet)
        assert (other.heard, other.outbox, other.counts[why]) == ([], [], 1)


@given(st.data())
def test_a_mutated_packet_is_counted_and_dropped(data: st.DataObject) -> None:
    a, b = End(1), End(2)
    talk(a, b, "hello")
    packet = a.packet(b, "message")
    start = data.draw(st.integers(0, len(packet)))
    mutant = (
        packet[:start] + data.draw(st.binary(max_size=4)) + packet[start + data.draw(st.integers(0, 70)) :]
    )
    b.counts.clear()
    if mutant != packet:
        b.hear(mutant)
        assert (b.heard, b.outbox) == (["hello"], [])
        assert b.counts["wire_forged"] + b.counts["wire_truncated"] == 1


def test_sizes_are_bounded_at_both_ends() -> None:
    a, b = End(1), End(2)
    assert len(a.packet(b, "x" * (BODY_BYTES - 3))) == WIRE_MTU
    a.channel.send(b.me, "x" * BODY_BYTES)
    assert (a.outbox, a.counts) == ([], {"wire_unsendable": 1})
    b.hear(bytes(WIRE_MTU + 1))
    assert b.counts == {"wire_oversized": 1}


def test_a_forgotten_peer_is_challenged_again_and_its_old_packets_stay_dead() -> None:
    a, b = End(1), End(2, peers=2)
    recording = talk(a, b, "hello")
    for other in (3, 4):
        talk(End(other), b, "crowd")
    a.channel.now += 1.0  # or the replay would make it say "hello" again
    for packet in recording:
        b.hear(packet)
    talk(a, b, "again")
    assert b.heard == ["hello", "crowd", "crowd", "again"]
    assert len(b.channel) == 2


@pytest.mark.parametrize("other", [1, FORMAT + 1])
def test_a_message_in_another_format_is_dropped_and_named_once(
    monkeypatch: pytest.MonkeyPatch, other: int
) -> None:
    """Format 1 is that of commit 17072dd, whose nodes give wrong answers together with these (bug 362)."""
    a, b = End(1), End(2)
    b.event = Mock()
    talk(a, b, "one")
    with monkeypatch.context() as patch:
        patch.setattr("skerry.net.authenticated_channel.FORMAT", other)
        packets = [a.packet(b, "two"), a.packet(b, "three")]
    for packet in packets:
        b.hear(packet)
    assert (b.heard, b.counts["wire_other_format"], b.event.call_count) == (["one"], 2, 1)


def test_a_busy_node_gets_a_ticket_from_a_slow_one() -> None:
    """It used to heed a challenge only for one of its last few messages."""
    busy, slow = End(1), End(2)
    slow.hear(busy.packet(slow, "one"))
    for _ in range(100):
        busy.packet(End(3), "to another")
    talk(busy, slow)
    assert len(talk(busy, slow, "two")) == 1 and slow.heard == ["two"]


def test_a_deeply_nested_message_from_a_node_that_has_the_key_is_dropped() -> None:
    a, b = End(1), End(2)
    b.channel._decoder = Decoder()
    talk(a, b, Raw(b"\x91" * 1100 + b"\x00"))
    assert (b.heard, b.counts["wire_malformed"]) == ([], 1)
