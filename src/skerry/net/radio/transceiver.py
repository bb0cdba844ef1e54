# cython: infer_types=True
"""Lets through only frames that are authentic, recent and not heard before.

A frame is recent if its logical time is within FRESH_S of the hearer's, and the heads of recent frames are
remembered, so a replay is either stale or a repeat. A node that has just started has no clock worth trusting:
it sends *greetings* with a random nonce, and believes nothing until a neighbour has echoed the nonce. A time
that is far ahead could be a recording from before the whole fleet restarted, and is challenged likewise.
Only nodes that are ahead answer that, so the others still have their greetings when the jump reaches them.

A greeting has to be answered whatever its time, so a recorded one can't be told from a new one. A frame of
its own is therefore spent on a greeting only while a token bucket allows. But the bucket must not delay a
merge. So nonces also ride on the end of every frame that leaves within FRESH_S, which mends their loss too.
Replays cost each hearer at most two more frames a second, and 265 more bytes in each frame.
A strategy may spend more on `is_meeting`, and has to ration that too.

A new key comes in a plan, which takes seconds to cross a hall. So a node goes on using its former key beside
the new one for FORMER_KEY_S, to hear the nodes that lack the plan and to be heard by them. A *revocation*
can't wait for those: it ends every former key at once, and so parts the group until the plan has spread.
"""

from collections.abc import Sequence
from math import inf

from skerry.model.flat import FlatTable, number_at
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext, Radio
from skerry.net.radio.frame_auth import (
    MOST_FORMER_KEYS,
    OVERHEAD_BYTES,
    SERIAL_BITS,
    FrameMac,
    former_tags_bytes,
    mac_for,
)
from skerry.net.radio.heard import COLUMNS, FRAME, PAYLOAD_AT, PAYLOAD_END, SENDER, SENT_S
from skerry.net.radio.logical_clock import LAST_TIME_S, LogicalClock

FRESH_S = _FRESH_S = 1.0  # compiled, the private name is a C number
FORMER_KEY_S = 60.0
"""Longer than a plan takes to cross a site, or a robot to leave an aisle that the plan closes."""
_GREETING_GAP_S = 0.02
_GREETING_COST_S = 0.5
_GREETINGS_IN_A_BURST = 16
_MOST_ECHOES = 32
_NONCE_BYTES = 8
_NO_NONCE = bytes(_NONCE_BYTES)
_GREETED = 1
"""A bit of a nonce's first byte: its sender has been answered before, and asks only those who are ahead."""

Heard = tuple[NodeId, bytes, float]
"""A sender, its payload, and the logical time at which it was sent."""


class Transceiver:
    def __init__(self, context: NodeContext, radio: Radio) -> None:
        self.clock = LogicalClock()
        self.payload_bytes = radio.mtu - OVERHEAD_BYTES
        self.heard = FlatTable(COLUMNS)
        """The frames just received that are to be believed."""
        self.revoked_in = context.site_key_revoked_in
        self.stale_times_s: list[float] = []
        """The logical times of the authentic frames just received that were too far behind to be heard."""
        self.is_meeting = False
        """Whether the frames just received show that this node or a neighbour still waits for an echo. That
        is not news in a node's first second."""
        self._first_greeted_at = inf
        self._me = context.me
        self._broadcast = radio.send
        self._mtu = radio.mtu
        self._count = context.recorder.count
        self._context = context
        self._take_key()
        self._former_macs: dict[FrameMac, float] = {}
        """Each with the time until which it is used, the oldest first."""
        self._stamp = 0
        self._random = context.random
        self._greeted = False
        self._nonce = _NO_NONCE
        self._nonce_until = 0.0
        self._asking = False
        self._to_echo: dict[bytes, float] = {}
        """The neighbours' nonces, and until when each is worth echoing."""
        self._greet_after = self._greetings_paid_until = float("-inf")
        self._heads = FlatTable(1)

    def _take_key(self) -> None:
        self._key = self._context.site_key
        self._mac = mac_for(self._key)

    def _follow_key(self, now: float) -> None:
        """A new plan may change the key at any step, and with it `payload_bytes`. A payload that leaves no
        room for more tags goes without."""
        if self._key is not (key := self._context.site_key) and self._key != key:
            self._former_macs[self._mac] = now + FORMER_KEY_S
            if self.revoked_in != self._context.site_key_revoked_in:
                self.revoked_in = self._context.site_key_revoked_in
                self._former_macs = dict.fromkeys(self._former_macs, now)
            self._take_key()
        if self._former_macs:
            recent = [(mac, until) for mac, until in self._former_macs.items() if now < until]
            self._former_macs = dict(recent[-MOST_FORMER_KEYS:])
            self.payload_bytes = self._mtu - OVERHEAD_BYTES - former_tags_bytes(len(self._former_macs))

    def send(self, payload: bytes, now: float) -> None:
        """Until a neighbour has answered, a greeting goes out in the payload's place."""
        self._follow_key(now)
        if self._greeted:
            nonces = (
                self._nonces(self.payload_bytes - len(payload), now) if self._asking or self._to_echo else b""
            )
            self._transmit(payload + nonces, now, greeting=bool(nonces))
        else:
            self._challenge(now)
            if now >= self._greet_after:  # it replaces a frame, so it is not rationed
                self._greet(now)

    def receive(self, frames: Sequence[bytes], now: float) -> list[Heard]:
        heard, payloads, row = self.sift(frames, now), [], 0
        while row := heard.after(row):
            payload = frames[heard.ints[row + FRAME]][PAYLOAD_AT : heard.ints[row + PAYLOAD_END]]
            payloads.append((heard.ints[row + SENDER], payload, heard.floats[row + SENT_S]))
        return payloads

    def sift(self, frames: Sequence[bytes], now: float) -> FlatTable:
        """Like `receive`, for a strategy that reads payloads where they lie."""
        self.heard.clear()
        self.is_meeting = False
        if self.stale_times_s:
            self.stale_times_s = []
        self._follow_key(now)
        if not frames:
            return self.heard
        self._forget_heads(self.clock.at(now))
        greeted_by_some = False
        for place in range(len(frames)):
            greeted_by_some |= self._sift_one(place, frames[place], now)
        self.is_meeting = (greeted_by_some or not self._greeted) and now > self._first_greeted_at + _FRESH_S
        if greeted_by_some:
            (self._greet_if_allowed if self._greeted else self._challenge)(now)
        return self.heard

    def _sift_one(self, place: int, frame: bytes, now: float) -> bool:
        """Says whether the frame asks for an echo."""
        end, asks = len(frame) - OVERHEAD_BYTES + PAYLOAD_AT, False
        if len(frame) > self._mtu or not self._mac.is_authentic(frame):
            end = self._payload_end_by_any_key(frame) if len(frame) <= self._mtu else 0
            if not end:
                self._count("radio_oversized" if len(frame) > self._mtu else "radio_forged")
                self._context.plan_port.on_unauthentic_frame(now)
                return False
        sender, stamp = number_at(frame, 0, 2), number_at(frame, 2, PAYLOAD_AT - 2) >> 1
        sent_s = (stamp >> SERIAL_BITS) / 1000
        if sender == self._me:
            return False
        if sent_s >= LAST_TIME_S:
            self._count("radio_impossible_time")
            return False
        if sent_s <= self.clock.at(now) - _FRESH_S:
            self.stale_times_s.append(sent_s)
        if frame[PAYLOAD_AT - 1] & 1:
            nonces_at = max(PAYLOAD_AT, end - 1 - _NONCE_BYTES * frame[end - 1])
            asks, end = self._on_greeting(frame[nonces_at : end - 1], sent_s, now), nonces_at
            if end == PAYLOAD_AT:
                return asks
        logical_now_s = self.clock.at(now)
        if not self._greeted or sent_s >= logical_now_s + _FRESH_S:
            self._count("radio_unproven")
            self._challenge(now)
        elif sent_s <= logical_now_s - _FRESH_S:
            self._count("radio_stale")
        elif self._heads.find(stamp << 16 | sender):
            self._count("radio_replayed")
        else:
            self._heads.add(stamp << 16 | sender)
            heard = self.heard
            row = heard.add(place)
            heard.ints[row + SENDER], heard.ints[row + PAYLOAD_END] = sender, end
            heard.floats[row + SENT_S] = sent_s
            self.clock.catch_up(sent_s, now)
        return asks

    def _payload_end_by_any_key(self, frame: bytes) -> int:
        """0 unless the frame is authentic."""
        end = self._mac.check_several_tags(frame)
        for mac in self._former_macs:
            end = end or mac.check_several_tags(frame)
            if not end and mac.is_authentic(frame):
                end = len(frame) - OVERHEAD_BYTES + PAYLOAD_AT
        return end

    def _forget_heads(self, logical_now_s: float) -> None:
        """Those of frames that would be stale by now."""
        heads, row = self._heads, 0
        while (row := heads.after(row)) and (
            heads.ints[row] >> 16 + SERIAL_BITS
        ) / 1000 <= logical_now_s - _FRESH_S:
            heads.remove(row)

    def _on_greeting(self, packed: bytes, sent_s: float, now: float) -> bool:
        """The first nonce is the sender's own, and the others are echoes. Says whether it asks for an
        echo."""
        nonces = [packed[at : at + _NONCE_BYTES] for at in range(0, len(packed), _NONCE_BYTES)]
        if self._nonce != _NO_NONCE and self._nonce in nonces[1:] and now < self._nonce_until:
            self.clock.catch_up(sent_s, now)
            # The nonce stays good: the first to echo it need not be the neighbour that is ahead.
            self._greeted, self._asking = True, False
        if len(packed) < _NONCE_BYTES or nonces[0] == _NO_NONCE:
            return False
        if nonces[0][0] & _GREETED and sent_s > self.clock.at(now) - FRESH_S / 2:
            return False
        if len(self._to_echo) >= _MOST_ECHOES:
            del self._to_echo[next(iter(self._to_echo))]
        self._to_echo[nonces[0]] = now + FRESH_S
        return True

    def _nonces(self, room_bytes: int, now: float) -> bytes:
        """This node's own and the newest of the echoes, and then their number. Empty if none fits or is
        due."""
        self._asking = self._asking and now < self._nonce_until
        self._to_echo = {nonce: until for nonce, until in self._to_echo.items() if until > now}
        nonces = [self._nonce if self._asking else _NO_NONCE, *reversed(self._to_echo)]
        del nonces[max(0, room_bytes - 1) // _NONCE_BYTES :]
        return b"".join(nonces) + bytes([len(nonces)]) if any(map(any, nonces)) else b""

    def _challenge(self, now: float) -> None:
        if self._nonce == _NO_NONCE or now >= self._nonce_until:
            nonce = bytearray(self._random.randbytes(_NONCE_BYTES))
            nonce[0] = nonce[0] & ~_GREETED | _GREETED * self._greeted
            self._nonce, self._nonce_until = bytes(nonce), now + FRESH_S
        self._asking = True
        self._greet_if_allowed(now)

    def _greet_if_allowed(self, now: float) -> None:
        paid_until = max(self._greetings_paid_until, now - _GREETINGS_IN_A_BURST * _GREETING_COST_S)
        if now >= self._greet_after and now >= paid_until + _GREETING_COST_S:
            self._greetings_paid_until = paid_until + _GREETING_COST_S
            self._greet(now)

    def _greet(self, now: float) -> None:
        self._greet_after, self._first_greeted_at = now + _GREETING_GAP_S, min(self._first_greeted_at, now)
        self._transmit(self._nonces(self.payload_bytes, now), now, greeting=True)

    def _transmit(self, payload: bytes, now: float, *, greeting: bool) -> None:
        now_ms = int(self.clock.at(now) * 1000)
        self._stamp = max(self._stamp + 1, now_ms << SERIAL_BITS)
        frame = self._mac.close(self._me, self._stamp, payload, greeting=greeting)
        if self._former_macs and len(payload) <= self.payload_bytes:
            frame = self._mac.with_former_tags(frame, list(self._former_macs))
        self._broadcast(frame)
