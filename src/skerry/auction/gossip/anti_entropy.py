"""Anti-entropy: finds the neighbours whose records differ from this node's, and brings the two into line.

Every frame carries its sender's digest. A digest that this node held at about the time of sending means only
that a change was on its way. Any other is a *difference*. If it is still there a moment later, this node
sends that one neighbour a summary. The neighbour replies with its records in the buckets that differ, and
with its own summary, which this node answers in turn. What either of them learns, it floods like any change.

Only one neighbour is asked at a time, because when all answered, the answers took more air than the news.
A summary or its reply is lost every other time on a bad link, so it is sent again after a round trip. A deaf
neighbour never replies, so those that have been asked in vain the least go first. A node that hears few
senders has no other way to get what it lacks, and on shared air it is seldom heard. So it asks at once, and
again without waiting for a whole round trip. But if many neighbours differ and then none is heard at all, the
air is jammed, and questions would keep it so. The node then waits until it hears of a difference again.
"""

from dataclasses import dataclass
from itertools import islice
from math import inf
from random import Random

from skerry.auction.consensus.records import SALTS, RecordStore
from skerry.auction.gossip.codec import BUSY, REPLY, Message
from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.naps import Naps
from skerry.auction.gossip.neighbours import FEW, Neighbours
from skerry.model.node_names import NodeId

_DIGESTS_REMEMBERED = 128
_LATELY_S = 0.1
_JAMMED_AFTER_S = 0.3
_AT_ONCE_S = 0.02
_AGAIN_S = 0.025
_HASTY_SHARE = 0.25
"""On a jammed air a whole crowd hears few senders. All its questions get only this much of the air."""
_QUESTION_OVERHEAD_BYTES = 100
_TRIES_IN_A_ROW = 12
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
        self, store: RecordStore, neighbours: Neighbours, naps: Naps, config: GossipConfig, random: Random
    ) -> None:
        self.differences: dict[NodeId, _Difference] = {}
        self.ask_s = inf
        self._store = store
        self._neighbours = neighbours
        self._naps = naps
        self._config = config
        self._random = random
        self._heard_s: dict[NodeId, float] = {}
        """The last few senders, the latest last. It has one more than counts as few."""
        self._held_until_s: dict[int, float] = {}
        """Recent digests of this node's, and when each was superseded."""
        self._rested_s = self._changed_s = 0.0

    def on_change(self, former_digest: int, logical_now_s: float) -> None:
        if len(held := self._held_until_s) >= _DIGESTS_REMEMBERED:
            self._held_until_s = held = dict(islice(held.items(), _DIGESTS_REMEMBERED // 2, None))
        held[former_digest] = self._changed_s = logical_now_s

    def compare(self, sender: NodeId, message: Message, sent_s: float, *, to_me: bool) -> None:
        heard_s = self._heard_s
        if heard_s.pop(sender, None) is None and len(heard_s) > self._config.few_senders:
            del heard_s[next(iter(heard_s))]
        heard_s[sender] = sent_s
        if self._was_held(message.digest, sent_s):
            self.differences.pop(sender, None)
            return
        difference = self.differences.get(sender)
        if self._hears_few(sent_s):
            ask_s = min(sent_s + _AT_ONCE_S, difference.ask_s if difference else inf)
        elif difference is None or message.flags & BUSY or (to_me and message.flags & REPLY):
            # Over a strong link, what is missing is very likely still to come by another way.
            patience = self._config.strong_link_patience if sender in self._neighbours.strong else 1
            ask_s = sent_s + self._naps.round_trip_s * patience * (1 + self._random.random() / 2)
        else:
            return
        self.differences[sender] = _Difference(message.digest, sent_s, ask_s)
        self.ask_s = min(self.ask_s, max(ask_s, self._rested_s))

    def question(self, room_bytes: int, logical_now_s: float) -> tuple[NodeId | None, bytes]:
        """Whom to send a summary now, if anybody, and the summary."""
        if logical_now_s < self.ask_s:
            return None, b""
        is_crowd = len(self.differences) > self._config.few_senders
        if is_crowd and logical_now_s > max(self._heard_s.values()) + _JAMMED_AFTER_S:
            self.differences.clear()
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
            # A deaf peer gives none, and must not keep them waiting.
            round_trip_s = self._naps.round_trip_s
            later_s = logical_now_s + self._config.strong_link_patience * round_trip_s
            strong = set() if self._neighbours.is_deaf(peer) else self._neighbours.strong
            for node in strong.intersection(differences):
                if node != peer or self._changed_s > logical_now_s - round_trip_s:
                    differences[node].ask_s = max(differences[node].ask_s, later_s)
        self.ask_s = max(self._rested_s, min([d.ask_s for d in differences.values()], default=inf))
        return peer, summary

    def summary(self, room_bytes: int) -> bytes:
        return self._store.summary(self._random.randrange(SALTS), room_bytes)

    def _hears_few(self, logical_now_s: float) -> bool:
        heard_s = self._heard_s
        return len(heard_s) <= self._config.few_senders or min(heard_s.values()) <= logical_now_s - _LATELY_S

    def _was_held(self, digest: int, sent_s: float) -> bool:
        return (
            digest == self._store.digest
            or self._held_until_s.get(digest, 0.0) > sent_s - self._naps.round_trip_s
        )

    def _doubt(self, node: NodeId) -> float:
        deaf = _TRIES_IN_A_ROW * self._neighbours.is_deaf(node)
        return self.differences[node].tries + deaf + self._neighbours.is_quiet(node) + self._random.random()

    def _pace(self, difference: _Difference, summary_bytes: int, logical_now_s: float) -> None:
        difference.tries += 1
        retry_s = (
            1.5 * self._naps.round_trip_s if difference.tries < _TRIES_IN_A_ROW else _FORGOTTEN_AFTER_S / 4
        )
        difference.ask_s = logical_now_s + retry_s
        # A large table is always changing somewhere, and asking about it must not crowd out the changes.
        share = 1.0 if self._neighbours.count <= FEW else self._config.summary_share
        rest_s = summary_bytes / (share * self._neighbours.bytes_s)
        self._rested_s = logical_now_s + max(self._naps.round_trip_s, rest_s)
        if difference.tries < _TRIES_IN_A_ROW and self._hears_few(logical_now_s):
            turns_s = self._neighbours.turns_s(summary_bytes + _QUESTION_OVERHEAD_BYTES)
            again_s = max(_AGAIN_S, turns_s / _HASTY_SHARE)
            # At a fixed interval, two nodes that ask the same neighbour would collide every time.
            difference.ask_s = self._rested_s = logical_now_s + again_s * (0.75 + self._random.random() / 2)
