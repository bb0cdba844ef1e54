"""Anti-entropy: finds the neighbours whose records differ from this node's, and brings the two into line.

Every frame carries its sender's digest. A digest that this node held at about the time of sending means only
that a change was on its way. Any other is a *difference*. If it is still there a moment later, this node
sends that one neighbour a summary. The neighbour replies with its records in the buckets that differ, and
with its own summary, which this node answers in turn. What either of them learns, it floods like any change.

Only one neighbour is asked at a time, because when all answered, the answers took more air than the news.
A summary or its reply is lost every other time on a bad link, so it is sent again after a round trip. A deaf
neighbour never replies, so those that have been asked in vain the least go first.
"""

from dataclasses import dataclass
from itertools import islice
from math import inf
from random import Random

from skerry.auction.consensus.records import SALTS, RecordStore
from skerry.auction.gossip.codec import BUSY, REPLY, Message
from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.neighbours import FEW, Neighbours
from skerry.auction.x import X
from skerry.model.node_names import NodeId

_DIGESTS_REMEMBERED = 128
_LEAST_ROUND_TRIP_S = 0.04
_MOST_ROUND_TRIP_S = 0.12
_DELAY_GAIN = 0.1
_TRIES_IN_A_ROW = 8
_FORGOTTEN_AFTER_S = 1.0


@dataclass(slots=True)
class _Difference:
    digest: int
    sent_s: float
    """The neighbour had that digest at this time."""
    ask_s: float
    tries: int = 0


class AntiEntropy:
    def __init__(
        self, store: RecordStore, neighbours: Neighbours, config: GossipConfig, random: Random
    ) -> None:
        self.differences: dict[NodeId, _Difference] = {}
        self.ask_s = inf
        self.heard: dict[NodeId, float] = {}
        self.round_trip_s = _LEAST_ROUND_TRIP_S
        """About how long a frame and its answer take. It grows when processors are busy."""
        self._store = store
        self._neighbours = neighbours
        self._config = config
        self._random = random
        self._delay_s = 0.0
        self._held_until_s: dict[int, float] = {}
        """Recent digests of this node's, and when each was superseded."""
        self._rested_s = self._changed_s = 0.0

    def on_change(self, former_digest: int, logical_now_s: float) -> None:
        if len(held := self._held_until_s) >= _DIGESTS_REMEMBERED:
            self._held_until_s = held = dict(islice(held.items(), _DIGESTS_REMEMBERED // 2, None))
        held[former_digest] = self._changed_s = logical_now_s

    def on_delay(self, delay_s: float) -> None:
        """An urgent frame was this old when it was read, not counting the nap that the node chose to take."""
        self._delay_s += (delay_s - self._delay_s) * _DELAY_GAIN
        self.round_trip_s = min(X.mostrt, max(_LEAST_ROUND_TRIP_S, 3 * self._delay_s))

    def compare(self, sender: NodeId, message: Message, sent_s: float, *, to_me: bool) -> None:
        if self._was_held(message.digest, sent_s):
            self.differences.pop(sender, None)
            return
        difference = self.differences.get(sender)
        if self._few(sent_s):
            ask_s = min(sent_s + X.eager_s, difference.ask_s if difference else inf)
            self.differences[sender] = _Difference(message.digest, sent_s, ask_s)
            self.ask_s = min(self.ask_s, max(ask_s, self._rested_s))
        elif difference is None or message.flags & BUSY or (to_me and message.flags & REPLY):
            # Over a strong link, what is missing is very likely still to come by another way.
            patience = X.strong if sender in self._neighbours.strong else 1
            ask_s = sent_s + self.round_trip_s * patience * (1 + self._random.random() / 2)
            self.differences[sender] = _Difference(message.digest, sent_s, ask_s)
            self.ask_s = min(self.ask_s, max(ask_s, self._rested_s))

    def question(self, room_bytes: int, logical_now_s: float) -> tuple[NodeId | None, bytes]:
        """Whom to send a summary now, if anybody, and the summary."""
        if logical_now_s < self.ask_s:
            return None, b""
        self.differences = differences = {
            node: difference
            for node, difference in self.differences.items()
            if not self._was_held(difference.digest, difference.sent_s)
            and (difference.tries < _TRIES_IN_A_ROW or logical_now_s < difference.ask_s)
        }
        due = [node for node, difference in differences.items() if difference.ask_s <= logical_now_s]
        peer, summary = min(due, key=self._doubt, default=None), b""
        if peer is not None:
            summary = self.summary(room_bytes)
            self._pace(differences[peer], len(summary), logical_now_s)
            # The answer will do for all that are on strong links, since they hear each other.
            for node in self._neighbours.strong.intersection(differences):
                if node != peer or self._changed_s > logical_now_s - self.round_trip_s:
                    differences[node].ask_s = max(
                        differences[node].ask_s,
                        logical_now_s + X.strong * self.round_trip_s,
                    )
        self.ask_s = max(self._rested_s, min([d.ask_s for d in differences.values()], default=inf))
        return peer, summary

    def _few(self, t: float) -> bool:
        self.heard = {n: at for n, at in self.heard.items() if at > t - 0.1}
        return len(self.heard) <= X.few

    def summary(self, room_bytes: int) -> bytes:
        return self._store.summary(self._random.randrange(SALTS), room_bytes)

    def _was_held(self, digest: int, sent_s: float) -> bool:
        return (
            digest == self._store.digest or self._held_until_s.get(digest, 0.0) > sent_s - self.round_trip_s
        )

    def _doubt(self, node: NodeId) -> float:
        deaf = _TRIES_IN_A_ROW * self._neighbours.is_deaf(node)
        return self.differences[node].tries + deaf + self._neighbours.is_quiet(node) + self._random.random()

    def _pace(self, difference: _Difference, summary_bytes: int, logical_now_s: float) -> None:
        difference.tries += 1
        retry_s = 1.5 * self.round_trip_s if difference.tries < _TRIES_IN_A_ROW else _FORGOTTEN_AFTER_S / 4
        difference.ask_s = logical_now_s + retry_s
        # A large table is always changing somewhere, and asking about it must not crowd out the changes.
        share = 1.0 if self._neighbours.count <= FEW else X.share
        rest_s = summary_bytes / (share * self._neighbours.bytes_s)
        self._rested_s = logical_now_s + max(self.round_trip_s, rest_s)
        if difference.tries < _TRIES_IN_A_ROW and self._few(logical_now_s):
            difference.ask_s = self._rested_s = logical_now_s + X.retry_s
