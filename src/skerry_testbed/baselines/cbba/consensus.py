"""The consensus phase, which robots and induct stations run alike: hear messages, and say one's own.

There are no rounds. A node says every message once a BEAT_S, which repairs lost frames and renews leases, and
says a message at once when its list or a winner has changed. When there is more to say than its share of the
air allows, messages queue: the longest unsaid goes first, and news gets a head start.
"""

from collections.abc import Sequence

from msgspec import DecodeError, Raw

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext, Radio
from skerry.net.radio import Transceiver
from skerry_testbed.baselines.cbba.belief_message import BeliefMessage, decode_messages, encode
from skerry_testbed.baselines.cbba.beliefs import Beliefs

BEAT_S = 0.1
"""Twenty tries in the 2 s that a group has to agree: enough for a dozen lossy hops."""

FRAME_S = 0.05
"""The mean time between frames, at least. It bounds what a node's neighbours spend on reading them."""

AIR_SHARE = 0.6
"""In a crowd, nodes slow down until together they use this much of the airtime."""

_FRAME_GAP_S = 0.010
_BURST_S = 3 * FRAME_S
_HEAD_START_S = 0.5
_LIST_BYTES = 3
_FRAME_OVERHEAD_BYTES = 80
_CENSUS_S = 1.0


class Peer:
    """One node's beliefs about all stations, and their exchange by radio."""

    def __init__(self, context: NodeContext, radio: Radio) -> None:
        self._context = context
        self._transceiver = Transceiver(context, radio)
        self.message_bytes = self._transceiver.payload_bytes - _LIST_BYTES
        self.beliefs_by_station: dict[int, Beliefs] = {}
        """By the station's number; only those that have been heard of."""
        self._air_bytes_s = AIR_SHARE * radio.kbit_s * 1000 / 8
        self._heard: set[NodeId] = set()  # since the last census
        self._neighbours = 0
        self._census_at = float("-inf")
        self._beat_at = float("-inf")
        self._air_spent_until = float("-inf")
        self._quiet_until = float("-inf")

    def beliefs(self, induct: int, now: float) -> Beliefs:
        if induct not in self.beliefs_by_station:
            self.beliefs_by_station[induct] = Beliefs(self._context, induct, now)
        return self.beliefs_by_station[induct]

    def hear(self, frames: Sequence[bytes], now: float) -> None:
        for beliefs in self.beliefs_by_station.values():
            beliefs.expire(now)
        for sender, payload, _ in self._transceiver.receive(frames, now):
            self._heard.add(sender)
            self.read(sender, payload, now)
        if now >= self._census_at:
            self._census_at = now + _CENSUS_S
            self._neighbours = len(self._heard)
            self._heard.clear()

    def read(self, sender: NodeId, payload: bytes, now: float) -> None:
        try:
            messages = decode_messages(payload)
        except DecodeError:
            self._context.recorder.count("cbba_bad_page")
            return
        for message in messages:
            if self._makes_sense(message):
                self.beliefs(message.induct, now).hear(sender, message, now)
            else:
                self._context.recorder.count("cbba_bad_page")

    def may_speak(self, now: float) -> bool:
        return now >= self._quiet_until

    def speak(self, now: float) -> float:
        """Sends one frame if one is due and the air allows it. Says when to call again."""
        if self.may_speak(now) and (now >= self._beat_at or self._has_news()):
            self._beat_at = now + BEAT_S
            self._send_frame(now)  # even with no messages: the transceiver must greet before it can hear
        return self._quiet_until if self._has_news() else max(self._beat_at, self._quiet_until)

    def _has_news(self) -> bool:
        return any(beliefs.news for beliefs in self.beliefs_by_station.values())

    def _send_frame(self, now: float) -> None:
        messages: list[Raw] = []
        room = self.message_bytes
        for beliefs in sorted(
            self.beliefs_by_station.values(),
            key=lambda beliefs: beliefs.spoken_at - beliefs.news * _HEAD_START_S,
        ):
            message = beliefs.message(self.message_bytes, now)
            room -= len(message)
            if room < 0:
                self._beat_at = min(self._beat_at, max(now, beliefs.spoken_at + BEAT_S))
                break
            messages.append(Raw(message))
            beliefs.spoken_at, beliefs.news = now, False
        payload = encode(messages)
        self._transceiver.send(payload, now)
        my_turn_s = self._neighbours * (len(payload) + _FRAME_OVERHEAD_BYTES) / self._air_bytes_s
        self._air_spent_until = max(self._air_spent_until, now) + max(FRAME_S, my_turn_s)
        self._quiet_until = max(now + _FRAME_GAP_S, self._air_spent_until - _BURST_S)

    def _makes_sense(self, message: BeliefMessage) -> bool:
        """Frames are authentic, so this only fails for a node with another map or another strategy."""
        floor = self._context.floor
        if not 0 <= message.induct < len(floor.inducts) or len(message.claims) != len(message.listed_tasks):
            return False
        if not message.listed_tasks:
            return True
        beliefs = self.beliefs_by_station.get(message.induct)
        same_tasks = beliefs is not None and message.listed_tasks == beliefs.listed_tasks
        if beliefs and same_tasks and message.claims == list(beliefs.claims.values()):
            return True
        stamped = {stamp.robot for stamp in message.stamps if stamp.count > 0}
        return all(0 <= listed.eject < len(floor.ejects) for listed in message.listed_tasks) and all(
            claim.robot == NOBODY or claim.robot in stamped for claim in message.claims
        )
