"""Keeps a node's book equal to its neighbours', and passes notices along.

News is pushed: a change goes out at the next step, as often as the neighbours need it and no faster than
the airtime allows. What waits in the outbox is a place, not an entry, so a bid that is beaten meanwhile
is never sent. Loss is repaired by digest: every frame carries one, and beacons make sure there are frames.
A digest that differs by one known change is answered with that entry. Otherwise the neighbour that differs
most is shown an inventory, and sends what is missing from it.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import islice

from skerry.auction import message
from skerry.auction.book import NEVER, Book
from skerry.auction.digest import BUCKETS, SALTS, Digest
from skerry.auction.entry import ENTRY_BYTES, PLACE_BYTES, Entry, Place
from skerry.auction.message import HEAD_BYTES, MOST_ITEMS, Message
from skerry.auction.neighbours import Neighbours
from skerry.auction.notices import NOTICE_BYTES, Notice, Notices
from skerry.auction.tuning import Tuning
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Radio, Setting
from skerry.radio import Transceiver

_LEAST_IN_FLIGHT_S = 0.025
_REPEAT_GAP_S = 0.012
_QUIET_PATIENCE = 3
"""A quiet node lets the others on its spot try first."""
_QUIET_ASK_S = 0.15
_FADE_EVERY_S = 2.0
_AIR_OVERHEAD_BYTES = 76
_CREDIT_S = 0.03
_MOST_NOTICES_WAITING = 512
_STIR_FADE_S = 0.5


class Gossip:
    def __init__(
        self, setting: Setting, radio: Radio, tuning: Tuning, on_view: Callable[[int, NodeId], None]
    ) -> None:
        self._link = Transceiver(setting, radio)
        self._digest = Digest()
        self.beat = self._link.beat
        self.book = Book(setting.floor, self._digest, on_view)
        self.notices = Notices()
        self.neighbours = Neighbours(setting.me, tuning, radio.kbit_s)
        self._me = setting.me
        self._room = self._link.payload_bytes - HEAD_BYTES
        self._tuning = tuning
        self._random = setting.random
        self._count = setting.recorder.count
        self._outbox: dict[Place, int] = {}
        """Places to send, and how many times."""
        self._repeats: dict[Place, int] = {}
        self._postbox: dict[bytes, bytes] = {}
        self._unequal: dict[NodeId, Message] = {}
        self._repeat_s = self._ask_s = NEVER
        self._ask_after_s = self._beacon_s = self._fade_s = self._due_s = 0.0
        self._credit_s = 0.0
        """The beat up to which this node has used its share of the air."""
        self._in_flight_s = _LEAST_IN_FLIGHT_S
        """A change this young may simply not have reached a neighbour yet."""
        self._stir = 0.0
        """About how many claims have changed hands in the last half second."""
        self._renames = 0
        self._sent_s = 0.0

    def publish(self, entry: Entry, beat_s: float) -> None:
        packed = entry.pack()
        if self.book.merge(packed, beat_s):
            self._outbox[packed[:PLACE_BYTES]] = 2

    def repeat(self, places: Iterable[Place]) -> None:
        self._outbox = dict.fromkeys(places, 1) | self._outbox

    def post(self, notice: Notice, beat_s: float) -> None:
        """A notice of this node's own goes out at once."""
        packed = notice.pack()
        self.notices.merge(packed, beat_s)
        self._postbox[packed[:2]] = packed
        self._due_s = self._beacon_s = beat_s

    def hear(self, frames: Sequence[bytes], now: float) -> float:
        """Merges what was heard, and returns the beat."""
        heard = self._link.hear(frames, now)
        beat_s = self.beat.at(now)
        book = self.book
        if beat_s >= book.next_lapse_s:
            book.lapse(beat_s)
        self._in_flight_s = min(_QUIET_ASK_S, max(_LEAST_IN_FLIGHT_S, 3 * self._link.delay_s))
        unequal = []
        for sender, payload in heard:
            said = message.read(payload)
            if said is None:
                self._count("radio_malformed")
                continue
            self.neighbours.heard[sender] = said
            if said.entries and not book.current.issuperset(said.entries):
                self.take_entries(said.entries, beat_s)
            if said.notices and not self.notices.current.issuperset(said.notices):
                self.take_notices(said.notices, beat_s)
            if said.digest != self._digest.whole or self._unequal:
                unequal.append((sender, said))
        if unequal and self._tuning.repair:
            for sender, said in unequal:
                self._compare(sender, said, beat_s)
        return beat_s

    def take_entries(self, entries: Sequence[bytes], beat_s: float) -> None:
        book = self.book
        current, held = book.current, book.packed
        sends = int(self.neighbours.sends + self._random.random())
        for packed in entries:
            if packed not in current:
                key = packed[:PLACE_BYTES]
                if packed > held.get(key, b"") and book.merge(packed, beat_s):
                    if sends:
                        self._outbox[key] = sends
                elif key not in self._outbox:
                    self._mend(key, beat_s)

    def take_notices(self, notices: Sequence[bytes], beat_s: float) -> None:
        current, merge = self.notices.current, self.notices.merge
        passing = not self.neighbours.quiet and len(self._postbox) < _MOST_NOTICES_WAITING
        for packed in notices:
            if packed not in current and merge(packed, beat_s) and passing:
                self._postbox[packed[:2]] = packed

    def speak(self, now: float, beat_s: float) -> float:
        """Sends what is due, and says at which beat to be called again."""
        if beat_s < self._due_s and not self._outbox:
            return self._due_s
        if beat_s >= self.neighbours.census_s:
            self.neighbours.census(beat_s)
        if beat_s >= self._fade_s:
            self._fade_s = beat_s + _FADE_EVERY_S
            self.notices.fade(beat_s)
        if beat_s >= self._repeat_s:
            self._outbox = self._outbox | self._repeats | self._outbox
            self._repeats, self._repeat_s = {}, NEVER
        while self._credit_s <= beat_s:
            asked, inventory = self._question(beat_s) if beat_s >= self._ask_s else (NOBODY, b"")
            if not (inventory or self._outbox or beat_s >= self._beacon_s):
                break
            self._send(asked, inventory, now, beat_s)
        wanted_s = beat_s if self._outbox else min(self._beacon_s, self._ask_s, self._repeat_s)
        self._due_s = min(max(wanted_s, self._credit_s), self.book.next_lapse_s)
        return self._due_s

    def _send(self, asked: NodeId, inventory: bytes, now: float, beat_s: float) -> None:
        room = self._room - len(inventory)
        entries: list[bytes] = []
        for key in list(islice(self._outbox, min(MOST_ITEMS, room // ENTRY_BYTES))):
            sends = self._outbox.pop(key)
            packed = self.book.packed.get(key)
            if packed is not None:
                entries.append(packed)
                if sends > 1:
                    self._repeats[key] = sends - 1
                    self._repeat_s = min(self._repeat_s, beat_s + _REPEAT_GAP_S)
        room -= len(entries) * ENTRY_BYTES
        nodes = list(islice(self._postbox, min(MOST_ITEMS, room // NOTICE_BYTES)))
        notices = [self._postbox.pop(node) for node in nodes]
        near, digest = self.neighbours, self._digest
        if (
            len(notices) < min(MOST_ITEMS, room // NOTICE_BYTES)
            and near.degree <= self._tuning.carry
            and (kept := self.notices.keepsake())
        ):
            notices.append(kept)
        standing = near.spot, near.degree, near.quiet, bool(self._outbox)
        payload = Message(
            entries, notices, digest.whole, bytes(digest.buckets), *standing, asked, inventory
        ).pack()
        self._link.send(payload, now)
        spent_s = (len(payload) + _AIR_OVERHEAD_BYTES) / near.bytes_s
        self._credit_s = max(self._credit_s, beat_s - _CREDIT_S) + spent_s
        self._beacon_s = beat_s + self._beacon_gap_s(beat_s)

    def _beacon_gap_s(self, beat_s: float) -> float:
        """Shorter while much is changing hands: a link that has just come up may have a lot to carry."""
        self._stir = (
            self._stir / (1 + (beat_s - self._sent_s) / _STIR_FADE_S) + self.book.renames - self._renames
        )
        self._sent_s, self._renames = beat_s, self.book.renames
        haste = (
            1.0 if self.neighbours.quiet else min(self._tuning.haste, 1 + self._stir / self._tuning.stirred)
        )
        return max(self.neighbours.beacon_s / haste, min(self._in_flight_s, self.neighbours.beacon_s)) * (
            0.8 + 0.4 * self._random.random()
        )

    def _compare(self, sender: NodeId, said: Message, beat_s: float) -> None:
        digest = self._digest
        if said.asked == self._me:
            self._count("gossip_inventory_answered")
            for key in digest.lacking(said.inventory):
                self._mend(key, beat_s, asked=True)
        elif said.asked in self._unequal and said.digest == digest.whole:
            del self._unequal[said.asked]
        if said.behind or said.digest == digest.whole:
            self._unequal.pop(sender, None)
            return
        if (changed := digest.deltas.get(said.digest ^ digest.whole)) is not None:
            self._mend(changed, beat_s)
        elif digest.left_s.get(said.digest, 0.0) < beat_s - self._in_flight_s:
            self._unequal[sender] = said
            if self._ask_s == NEVER:
                wait_s = _QUIET_ASK_S if self.neighbours.quiet else self._in_flight_s
                wait_s *= 0.25 + 0.75 * self._random.random()
                self._ask_s = max(beat_s + wait_s, self._ask_after_s)
                self._due_s = min(self._due_s, self._ask_s)

    def _question(self, beat_s: float) -> tuple[NodeId, bytes]:
        """Whom to ask, and the inventory to show; nobody if the differences were only news in flight."""
        digest, unequal = self._digest, self._unequal
        self._unequal, self._ask_s = {}, NEVER
        differences = [
            (
                len(buckets := digest.differing(said.buckets)) - said.quiet * 1.5,
                self._random.random(),
                sender,
                buckets,
            )
            for sender, said in unequal.items()
            if said.digest != digest.whole and digest.left_s.get(said.digest, 0.0) < beat_s - _QUIET_ASK_S
        ]
        if not differences:
            return NOBODY, b""
        *_, sender, buckets = max(differences)
        buckets = buckets or list(range(BUCKETS))
        self._random.shuffle(buckets)
        inventory = digest.inventory(buckets, self._random.randrange(SALTS), self._room)
        # A large book is always changing somewhere, and asking about it must not crowd out the news.
        rest_s = len(inventory) / (self._tuning.ask_share * self.neighbours.bytes_s)
        self._ask_after_s = beat_s + max(self._tuning.ask_gap_s, rest_s)
        return sender, inventory

    def _mend(self, key: Place, beat_s: float, *, asked: bool = False) -> None:
        """A neighbour is behind on this place."""
        if key not in self.book.packed:  # swept away by a new epoch, which any of its entries will tell
            key = next((other for other in self.book.packed if other[:2] == key[:2]), key)
        patience = _QUIET_PATIENCE if self.neighbours.quiet and not asked else 1
        if (
            key not in self._outbox
            and self.book.changed_s.get(key, NEVER) <= beat_s - patience * self._in_flight_s
        ):
            self._outbox[key] = 1
