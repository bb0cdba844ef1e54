"""Lets through only frames that are authentic, recent and not heard before.

A frame is recent if its beat is within FRESH_S of the hearer's, and the heads of recent frames are
remembered, so a replay is either stale or a repeat. A node that has just started has no beat worth
trusting: it sends greetings with a random nonce, and believes nothing until a neighbour has echoed it.
A beat that is far ahead could be a recording from an earlier life of the fleet, and is challenged likewise.
"""

from collections.abc import Sequence

from skerry.hub.names import NodeId
from skerry.hub.ports import Radio, Setting
from skerry.radio.beat import Beat
from skerry.radio.seal import OVERHEAD_BYTES, SERIAL_BITS, seal_for

FRESH_S = 1.0
_GREETING_GAP_S = 0.02
_DELAY_GAIN = 0.1
_NONCE_BYTES = 8
_NO_NONCE = bytes(_NONCE_BYTES)


class Transceiver:
    def __init__(self, setting: Setting, radio: Radio) -> None:
        self.beat = Beat()
        self.payload_bytes = radio.mtu - OVERHEAD_BYTES
        self.delay_s = 0.0
        """How old frames lately are when they are heard: the way here, and the wait for a busy processor."""
        self._me = setting.me
        self._radio = radio
        self._mtu = radio.mtu
        self._count = setting.recorder.count
        self._seal = seal_for(setting.site_key)
        self._open = setting.memo(self._seal.open)
        self._stamp = 0
        self._random = setting.random
        self._greeted = False
        self._nonce = _NO_NONCE
        self._nonce_until = 0.0
        self._asking = False
        self._to_echo: dict[bytes, None] = {}
        self._greet_after = float("-inf")
        self._heads: set[int] = set()
        self._older_heads: set[int] = set()
        self._forget_at_s = 0.0

    def send(self, payload: bytes, now: float) -> None:
        """Until a neighbour has answered, a greeting goes out in the payload's place."""
        if self._greeted:
            self._transmit(payload, now, greeting=False)
        else:
            self._challenge(now)

    def hear(self, frames: Sequence[bytes], now: float) -> list[tuple[NodeId, bytes]]:
        heard = []
        beat_s = self.beat.at(now)
        if beat_s >= self._forget_at_s:
            self._older_heads, self._heads = self._heads, set()
            self._forget_at_s = beat_s + FRESH_S
        for frame in frames:
            opened = self._open(frame) if len(frame) <= self._mtu else None
            if opened is None:
                self._count("radio_oversized" if len(frame) > self._mtu else "radio_forged")
                continue
            head, sender, sent_s, greeting, payload = opened
            if sender == self._me:
                continue
            if greeting:
                self._on_greeting(payload, sent_s, now)
                beat_s = self.beat.at(now)
            elif not self._greeted or sent_s >= beat_s + FRESH_S:
                self._count("radio_unproven")
                self._challenge(now)
            elif sent_s <= beat_s - FRESH_S:
                self._count("radio_stale")
            elif head in self._heads or head in self._older_heads:
                self._count("radio_replayed")
            else:
                self._heads.add(head)
                heard.append((sender, payload))
                self.delay_s += (beat_s - sent_s - self.delay_s) * _DELAY_GAIN
                if sent_s > beat_s:
                    self.beat.catch_up(beat_s := sent_s, now)
        if self._to_echo:
            (self._greet if self._greeted else self._challenge)(now)
        return heard

    def _on_greeting(self, payload: bytes, sent_s: float, now: float) -> None:
        nonces = [payload[at : at + _NONCE_BYTES] for at in range(0, len(payload), _NONCE_BYTES)]
        if self._nonce != _NO_NONCE and self._nonce in nonces[1:] and now < self._nonce_until:
            self.beat.catch_up(sent_s, now)
            # The nonce stays good: the first to echo it need not be the neighbour that is ahead.
            self._greeted, self._asking = True, False
        room = self.payload_bytes // _NONCE_BYTES - 1
        if len(payload) >= _NONCE_BYTES and nonces[0] != _NO_NONCE and len(self._to_echo) < room:
            self._to_echo[nonces[0]] = None

    def _challenge(self, now: float) -> None:
        if self._nonce == _NO_NONCE or now >= self._nonce_until:
            self._nonce, self._nonce_until = self._random.randbytes(_NONCE_BYTES), now + FRESH_S
        self._asking = True
        self._greet(now)

    def _greet(self, now: float) -> None:
        if now >= self._greet_after:
            self._greet_after = now + _GREETING_GAP_S
            nonce = self._nonce if self._asking and now < self._nonce_until else _NO_NONCE
            self._transmit(nonce + b"".join(self._to_echo), now, greeting=True)
            self._to_echo.clear()

    def _transmit(self, payload: bytes, now: float, *, greeting: bool) -> None:
        self._stamp = max(self._stamp + 1, int(self.beat.at(now) * 1000) << SERIAL_BITS)
        self._radio.send(self._seal.close(self._me, self._stamp, payload, greeting=greeting))
