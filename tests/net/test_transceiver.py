from collections import Counter
from hashlib import blake2b
from random import Random

import pytest

from skerry.floors.floor import parse_floor
from skerry.net.radio import Transceiver
from skerry.net.radio.transceiver import FORMER_KEY_S
from tests.contexts import context_of

FLOOR = parse_floor("type octile\nheight 1\nwidth 2\nmap\nES")


class End:
    """A transceiver with its radio and its recorder."""

    mtu = 200
    kbit_s = 6000.0

    def __init__(self, me: int, key: bytes = b"site", seed: int = 0) -> None:
        self.sent: list[bytes] = []
        self.counts: Counter[str] = Counter()
        self.context = context_of(me, FLOOR, 3.0, key, Random(me + seed), lambda: 0.0, self)
        self.link = Transceiver(self.context, self)

    def send(self, frame: bytes) -> None:
        self.sent.append(frame)

    def count(self, counter: str, by: int = 1) -> None:
        self.counts[counter] += by

    def hear(self, frames: list[bytes], now: float) -> list[tuple[int, bytes]]:
        return [(sender, payload) for sender, payload, _ in self.link.receive(frames, now)]

    def say(self, payload: bytes, now: float) -> bytes:
        self.link.send(payload, now)
        return self.sent[-1]


def acquainted(now: float = 0.0, seed: int = 0) -> tuple[End, End]:
    a, b = End(1, seed=seed), End(2, seed=seed)
    b.hear([a.say(b"", now)], now)
    a.hear(b.sent[-1:], now + 0.1)
    b.hear(a.sent[-1:], now + 0.1)
    return a, b


def test_a_frame_is_heard_once_even_out_of_order() -> None:
    a, b = acquainted()
    first, second = a.say(b"one", 1.0), a.say(b"two", 1.0)
    assert b.hear([second, first, second], 1.0) == [(1, b"two"), (1, b"one")]
    for now in (1.5, 1.99, 2.0, 2.5, 60.0):
        assert b.hear([first], now) == []
    assert b.counts["radio_replayed"] + b.counts["radio_stale"] == 6


def test_a_revocation_counts_from_the_next_frame_and_needs_no_new_greeting() -> None:
    a, b = acquainted()
    b.context.site_key, b.context.site_key_revoked_in = b"new", 2
    assert b.hear([a.say(b"revoked", 1.0)], 1.0) == []
    a.context.site_key = b"new"
    assert b.hear([a.say(b"trusted", 1.0)], 1.0) == [(1, b"trusted")]


def test_a_revocation_ends_the_keys_that_were_still_in_use_too() -> None:
    a, b = acquainted()
    b.context.site_key = b"new"
    assert b.hear([a.say(b"trusted", 1.0)], 1.0)
    b.context.site_key, b.context.site_key_revoked_in = b"newer", 3
    assert b.hear([a.say(b"revoked", 1.0)], 1.0) == []
    assert b.link.payload_bytes == a.link.payload_bytes


def test_a_node_that_lacks_the_new_key_and_one_that_has_it_hear_each_other_for_a_while() -> None:
    (a, b), late = acquainted(), 1.0 + FORMER_KEY_S
    b.context.site_key = b"new"
    frame = b.say(b"news", 1.0)
    assert a.hear([frame, frame[:-8]], 1.0) == [(2, b"news")]
    assert b.hear([a.say(b"answer", 1.0)], 1.0) == [(1, b"answer")]
    assert a.hear([b.say(bytes(b.link.payload_bytes), 2.0)], 2.0) and len(b.sent[-1]) == b.mtu
    assert b.hear([a.say(b"late", late)], late) == a.hear([b.say(b"late", late)], late) == []
    assert b.link.payload_bytes == a.link.payload_bytes


@pytest.mark.parametrize("changes", [2, 8])
def test_so_do_a_node_that_has_had_several_keys_and_one_that_has_any_of_them(changes: int) -> None:
    keys = [b"site", *(b"key %d" % number for number in range(changes))]
    for behind in keys[:-1]:
        a, b = acquainted()
        a.context.site_key = behind
        for key in keys:
            b.context.site_key = key
            b.hear([], 1.0)
        assert a.hear([b.say(bytes(b.link.payload_bytes), 2.0)], 2.0) and len(b.sent[-1]) == b.mtu
        assert b.hear([a.say(b"answer", 2.0)], 2.0) == [(1, b"answer")]


def test_no_changed_byte_of_a_frame_with_several_tags_passes_under_the_newest_key() -> None:
    a, b = acquainted()
    for key in (b"new", b"newer"):
        a.context.site_key = b.context.site_key = key
        frame = a.say(b"news", 1.0)
    b.context.site_key_revoked_in = 3  # so that it holds only the newest
    changed = [frame[:at] + bytes([frame[at] ^ 1]) + frame[at + 1 :] for at in range(len(frame))]
    as_former = frame[:-25] + frame[-8:] * 2 + frame[-9:-8] + bytes(8)
    assert b.hear([*changed, as_former, *(frame[:at] for at in range(len(frame)))], 1.0) == []
    assert b.hear([frame], 1.0) == [(1, b"news")]


def test_no_bytes_that_are_added_to_a_frame_pass_for_a_second_tag() -> None:
    a, b = acquainted()
    frame = a.say(b"news", 1.0)
    assert b.hear([frame + bytes(8), frame[:-8] + bytes(8) + frame[-8:]], 1.0) == []


def test_a_frame_that_waited_out_a_pause_is_stale() -> None:
    a, b = acquainted()
    assert b.hear([a.say(b"old", 1.0)], 16.0) == []


def test_a_restarted_node_believes_no_recording() -> None:
    a, b = acquainted()
    recording = [*a.sent, *b.sent, a.say(b"claim", 1.0)]
    restarted = End(2, seed=7)
    assert restarted.hear(recording, 0.0) == []
    a.hear([restarted.say(b"", 0.5)], 30.0)
    assert restarted.hear([a.sent[-1], *recording, a.say(b"news", 30.0)], 0.5) == [(1, b"news")]


def test_a_recording_from_an_earlier_incarnation_of_the_whole_fleet_moves_nothing() -> None:
    a, b = acquainted()
    recording = [*a.sent, *b.sent, a.say(b"claim", 500.0)]
    _, reborn = acquainted(seed=7)
    before = reborn.link.clock.at(5.0)
    assert reborn.hear(recording * 2, 5.0) == []
    assert reborn.link.clock.at(5.0) == before


def test_the_clock_follows_the_latest_and_never_goes_back() -> None:
    a, b = acquainted()
    assert b.hear([a.say(b"", 500.0)], 1.0) == []
    a.hear(b.sent[-1:], 500.0)
    b.hear(a.sent[-1:], 1.0)
    assert abs(b.link.clock.at(2.0) - a.link.clock.at(501.0)) < 0.002
    before = a.link.clock.at(501.0)
    a.hear([End(3).say(b"", 0.0)], 501.0)
    assert a.link.clock.at(501.0) == before


def test_a_node_that_asks_about_a_later_time_is_answered_only_by_those_who_are_ahead() -> None:
    """The others spent their ration of greetings on it, and had none left to follow the jump themselves."""
    (ahead, asking), (beside, _) = acquainted(), acquainted(seed=7)
    asking.hear([ahead.say(b"claim", 500.0)], 10.0)
    beside.sent.clear()
    beside.hear(asking.sent[-1:], 10.0)
    assert beside.sent == []
    ahead.hear(asking.sent[-1:], 500.0)
    asking.hear(ahead.sent[-1:], 10.0)
    assert asking.link.clock.at(10.0) == pytest.approx(ahead.link.clock.at(500.0), abs=0.002)


def test_islands_meet_though_a_deaf_neighbour_has_used_up_the_ration_of_greetings() -> None:
    """Found by the fuzzer. The first answer is lost, too."""
    (ahead, behind), deaf = acquainted(), End(3)
    for tick in range(20, 400):
        ahead.hear([deaf.say(b"", 0.05 * tick)], 500 + 0.05 * tick)
    behind.hear([ahead.say(b"claim", 519.96)], 19.96)
    ahead.hear(behind.sent[-1:], 519.96)
    ahead.say(b"claim", 519.98)
    assert behind.hear([ahead.say(b"claim", 520.0)], 20.0) == [(1, b"claim")]


def test_forged_truncated_and_oversized_frames_are_counted() -> None:
    a, b = acquainted()
    frame = a.say(b"true", 1.0)
    bad = [End(1, key=b"other").say(b"", 1.0), frame[:-1], b"", frame.replace(b"true", b"fake"), bytes(201)]
    assert b.hear(bad, 1.0) == []
    assert (b.counts["radio_forged"], b.counts["radio_oversized"]) == (4, 1)


def test_a_frame_of_the_earlier_release_is_not_heard() -> None:
    """Bug 362. Its robots can't be loaded here, so they must not claim parcels either."""
    a, b = acquainted()
    body = (frame := a.say(b"bid", 0.1))[:-8]
    earlier_key = blake2b(b"site", person=b"skerry radio").digest()
    assert b.hear([body + blake2b(body, key=earlier_key, digest_size=8).digest()], 0.1) == []
    assert b.hear([frame], 0.1) == [(1, b"bid")]
