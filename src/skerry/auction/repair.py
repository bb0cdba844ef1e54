"""Notices from neighbours' digests what they or this node have missed.

A digest that differs by one known change is answered with that entry. Otherwise the neighbour that differs
most is shown an inventory, and sends what is missing from it. Only that one neighbour answers: when all did,
their answers took more airtime than the news itself. A deaf neighbour differs most of all and never answers,
so those that say they hear nobody go to the back, and until the book changes, so do those that have been
asked in vain. A question with no answer is asked again a few times, without waiting for the next beacon.
"""

from skerry.auction.book import NEVER, Book
from skerry.auction.digest import BUCKETS, SALTS
from skerry.auction.entry import Place
from skerry.auction.message import Message
from skerry.auction.neighbours import FEW, Neighbours
from skerry.auction.tuning import Tuning
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Setting

_LEAST_IN_FLIGHT_S = 0.025
_MOST_IN_FLIGHT_S = 0.15
_MOST_IN_VAIN = 256
_QUIET_PATIENCE = 3
"""A quiet node lets the others on its spot try first."""
_MOST_TRIES = 6
_LONELY_SENDS = 3
_QUIET_HANDICAP = 1.5
"""In buckets: a quiet neighbour has little airtime to answer with."""


class Repair:
    def __init__(
        self, setting: Setting, book: Book, neighbours: Neighbours, outbox: dict[Place, int], tuning: Tuning
    ) -> None:
        self.unequal: dict[NodeId, Message] = {}
        self.ask_s = NEVER
        self.in_flight_s = _LEAST_IN_FLIGHT_S
        """A change this young may simply not have reached a neighbour yet."""
        self._ask_after_s = 0.0
        self._in_vain: dict[NodeId, int] = {}
        """How often each neighbour has been asked since the digest became `_asked_with`."""
        self._asked_with = 0
        self._unanswered: tuple[NodeId, Message] | None = None
        self._setting = setting
        self._book = book
        self._digest = book.digest
        self._neighbours = neighbours
        self._outbox = outbox
        self._tuning = tuning

    def expect_delay(self, delay_s: float) -> None:
        self.in_flight_s = min(_MOST_IN_FLIGHT_S, max(_LEAST_IN_FLIGHT_S, 3 * delay_s))

    def compare(self, sender: NodeId, said: Message, beat_s: float) -> None:
        digest = self._digest
        if self._unanswered is not None and self._unanswered[0] == sender:
            self._unanswered = None
        if said.asked == self._setting.me:
            self._setting.recorder.count("gossip_inventory_answered")
            for key in digest.lacking(said.inventory):
                self.mend(key, beat_s, asker=said)
        elif said.digest == digest.whole:
            self.unequal.pop(said.asked, None)  # its question is this node's too
        if said.behind or said.digest == digest.whole:
            self.unequal.pop(sender, None)
        elif (changed := digest.deltas.get(said.digest ^ digest.whole)) is not None:
            self.mend(changed, beat_s)
        elif digest.left_s.get(said.digest, 0.0) < beat_s - self.in_flight_s:
            self.unequal[sender] = said
            if self.ask_s == NEVER:
                wait_s = _MOST_IN_FLIGHT_S if self._neighbours.quiet else self.in_flight_s
                self.ask_s = max(beat_s + wait_s * self._setting.random.uniform(0.25, 1), self._ask_after_s)

    def question(self, room: int, beat_s: float) -> tuple[NodeId, bytes]:
        """Whom to ask, and the inventory to show; nobody if the differences were only news in flight."""
        if beat_s < self.ask_s:
            return NOBODY, b""
        if self._digest.whole != self._asked_with or len(self._in_vain) >= _MOST_IN_VAIN:
            self._asked_with, self._in_vain = self._digest.whole, {}
        elif self._unanswered is not None:
            self.unequal.setdefault(*self._unanswered)
        asked, buckets = self._most_different(beat_s)
        unequal, self.unequal, self.ask_s, self._unanswered = self.unequal, {}, NEVER, None
        if asked == NOBODY:
            return NOBODY, b""
        random = self._setting.random
        random.shuffle(buckets)
        inventory = self._digest.inventory(buckets, random.randrange(SALTS), room)
        self._pace(asked, unequal[asked], len(inventory), beat_s)
        return asked, inventory

    def _most_different(self, beat_s: float) -> tuple[NodeId, list[int]]:
        """The neighbour that is most worth asking, and the buckets in which it differs."""
        digest = self._digest
        asked, most, buckets = NOBODY, -NEVER, list[int]()
        for sender, said in self.unequal.items():
            only_behind = digest.left_s.get(said.digest, 0.0) >= beat_s - _MOST_IN_FLIGHT_S
            if said.digest != digest.whole and not only_behind:
                differing = digest.differing(said.buckets)
                doubts = self._in_vain.get(sender, 0) + (not said.degree)
                handicap = _QUIET_HANDICAP * said.quiet + BUCKETS * doubts
                if (score := len(differing) - handicap + self._setting.random.random() / 2) > most:
                    asked, most, buckets = sender, score, differing or list(range(BUCKETS))
        return asked, buckets

    def _pace(self, asked: NodeId, said: Message, inventory_bytes: int, beat_s: float) -> None:
        # A large book is always changing somewhere, and asking about it must not crowd out the news.
        share = 1.0 if self._neighbours.degree <= FEW else self._tuning.ask_share
        rest_s = inventory_bytes / (share * self._neighbours.bytes_s)
        self._ask_after_s = beat_s + max(self._tuning.ask_gap_s, rest_s)
        self._in_vain[asked] = tries = self._in_vain.get(asked, 0) + 1
        if tries < _MOST_TRIES:
            # Question or answer is lost every other time on a bad link, and the next beacon is far off.
            self._unanswered = asked, said
            self.ask_s = max(self._ask_after_s, beat_s + 2 * self.in_flight_s)

    def mend(self, key: Place, beat_s: float, *, asker: Message | None = None) -> None:
        """A neighbour is behind on this place."""
        if key not in self._book.packed:  # swept away by a new epoch, which any of its entries will tell
            key = next((other for other in self._book.packed if other[:2] == key[:2]), key)
        patience = _QUIET_PATIENCE if self._neighbours.quiet and not asker else 1
        if self._book.changed_s.get(key, NEVER) <= beat_s - patience * self.in_flight_s:
            # Each round of questions leaves what the link loses, and a lonely asker has no other link.
            self._outbox.setdefault(key, _LONELY_SENDS if asker and asker.degree <= FEW else 1)
