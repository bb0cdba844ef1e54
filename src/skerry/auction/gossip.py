"""Keeps a node's book equal to its neighbours', and passes notices along.

News is pushed: a change goes out at the next step, as often as the neighbours need it and no faster than
the airtime allows. What waits in the outbox is a place, not an entry, so a bid that is beaten meanwhile
is never sent. Loss is left to `repair`: every frame carries a digest, and beacons make sure there are frames.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import islice

from skerry.auction import message
from skerry.auction.book import Book
from skerry.auction.columns import SQUEEZED_BYTES
from skerry.auction.digest import Digest
from skerry.auction.entry import ENTRY_BYTES, PLACE_BYTES, Entry, Place
from skerry.auction.message import HEAD_BYTES, MOST_ITEMS, Message
from skerry.auction.neighbours import Neighbours
from skerry.auction.notices import NOTICE_BYTES, Notice, Notices
from skerry.auction.outbox import Outbox
from skerry.auction.repair import Repair
from skerry.auction.roll import PAGE_BYTES
from skerry.auction.roll_call import RollCall
from skerry.auction.tuning import Tuning
from skerry.hub.names import NodeId
from skerry.hub.ports import Radio, Setting
from skerry.radio import Transceiver

_FADE_EVERY_S = 2.0
_AIR_OVERHEAD_BYTES = 76
_CREDIT_S = 0.03
_MOST_NOTICES_WAITING = 512


class Gossip:
    def __init__(
        self, setting: Setting, radio: Radio, tuning: Tuning, on_view: Callable[[int, NodeId], None]
    ) -> None:
        self._link = Transceiver(setting, radio)
        self._digest = Digest()
        self._radio = radio
        self.beat = self._link.beat
        self.book = Book(setting.floor, self._digest, on_view)
        self.notices = Notices()
        self.neighbours = Neighbours(setting, tuning, radio.kbit_s)
        self._room = self._link.payload_bytes - HEAD_BYTES
        self._tuning = tuning
        self._random = setting.random
        self._read = setting.memo(message.read)
        self._count = setting.recorder.count
        self._outbox = Outbox(self.book)
        self._news = self._outbox.news
        self._postbox: dict[bytes, bytes] = {}
        self._roll_call = RollCall(self.book.roll, self.neighbours, tuning)
        self._repair = Repair(setting, self.book, self.neighbours, self._news, tuning)
        self._beacon_s = self._fade_s = self._due_s = 0.0
        self._credit_s = 0.0
        """The beat up to which this node has used its share of the air."""

    def publish(self, entry: Entry, beat_s: float) -> None:
        packed = entry.pack()
        if self.book.merge(packed, beat_s):
            self._news[packed[:PLACE_BYTES]] = 2

    def repeat(self, places: Iterable[Place]) -> None:
        for key in places:
            self._news.setdefault(key, 1)

    def post(self, notice: Notice, beat_s: float) -> None:
        """A notice of this node's own goes out at once."""
        packed = notice.pack()
        self.notices.merge(packed, beat_s)
        self._postbox[packed[:2]] = packed
        self._due_s = self._beacon_s = beat_s

    def answer_roll(self, robot: NodeId, beat_s: float) -> None:
        self._roll_call.answer(robot, beat_s)

    def keep_time(self, now: float) -> float:
        """Ends what has lapsed, and returns the beat."""
        beat_s = self.beat.at(now)
        if beat_s >= self.book.next_lapse_s:
            self.book.lapse(beat_s)
        return beat_s

    def hear(self, frames: Sequence[bytes], now: float) -> float:
        """Merges what was heard, and returns the beat."""
        heard = self._link.hear(frames, now)
        beat_s = self.keep_time(now)
        roll, repair = self.book.roll, self._repair
        unequal = []
        for sender, payload in heard:
            said = self._read(payload)
            if said is None:
                self._count("radio_malformed")
                continue
            self.neighbours.heard[sender] = said
            if said.earshot:
                self.neighbours.earshots[sender] = said.earshot
            self.take(said, beat_s)
            if said.roll != roll.digest and not said.behind:
                self._roll_call.on_difference(repair.in_flight_s, beat_s)
            if said.digest != self._digest.whole or repair.unequal:
                unequal.append((sender, said))
        if unequal and self._tuning.repair:
            repair.expect_delay(self._link.delay_s)
            for sender, said in unequal:
                repair.compare(sender, said, beat_s)
            self._due_s = min(self._due_s, repair.ask_s)
        return beat_s

    def take(self, said: Message, beat_s: float) -> None:
        """Pages first, since they may vouch for the entries."""
        if said.pages:
            self._roll_call.take(said.pages, beat_s)
        if said.entries and not self.book.current.issuperset(said.entries):
            self._take_entries(said.entries, beat_s)
        if said.notices and not self.notices.current.issuperset(said.notices):
            self._take_notices(said.notices, beat_s)

    def _take_entries(self, entries: Sequence[bytes], beat_s: float) -> None:
        book = self.book
        current, held = book.current, book.packed
        sends = self.neighbours.draw_sends()
        for packed in entries:
            if packed not in current:
                key = packed[:PLACE_BYTES]
                if packed > held.get(key, b"") and book.merge(packed, beat_s):
                    if sends:
                        self._news[key] = sends
                elif key not in self._news:
                    self._repair.mend(key, beat_s)

    def _take_notices(self, notices: Sequence[bytes], beat_s: float) -> None:
        current, merge = self.notices.current, self.notices.merge
        passing = not self.neighbours.quiet and len(self._postbox) < _MOST_NOTICES_WAITING
        for packed in notices:
            if packed not in current and merge(packed, beat_s) and passing:
                self._postbox[packed[:2]] = packed

    def speak(self, now: float, beat_s: float) -> float:
        """Sends what is due, and says at which beat to be called again."""
        if beat_s < self._credit_s and self._news:
            return min(self._credit_s, self.book.next_lapse_s)
        if not self._news and beat_s < (due_s := min(self._due_s, self._roll_call.due_s)):
            return due_s
        if beat_s >= self.neighbours.census_s:
            self.neighbours.census(beat_s)
            if self._tuning.nap_s:
                self._radio.gap_s = self._tuning.nap_s if self.neighbours.quiet else 0.01
        if beat_s >= self._fade_s:
            self._fade_s = beat_s + _FADE_EVERY_S
            self.notices.fade(beat_s)
        while self._credit_s <= beat_s:
            asked, inventory = self._repair.question(self._room, beat_s)
            if not (inventory or self._news or beat_s >= self._next_frame_s()):
                break
            self._send(asked, inventory, now, beat_s)
        wanted_s = beat_s if self._news else min(self._next_frame_s(), self._repair.ask_s)
        self._due_s = min(max(wanted_s, self._credit_s), self.book.next_lapse_s)
        return self._due_s

    def _next_frame_s(self) -> float:
        return min(self._beacon_s, self._outbox.repeat_s, self._roll_call.due_s)

    def _send(self, asked: NodeId, inventory: bytes, now: float, beat_s: float) -> None:
        room = self._room - len(inventory)
        earshot = b""
        if len(self.neighbours.earshot) <= room // 2:
            earshot, self.neighbours.earshot = self.neighbours.earshot, b""
        room -= len(earshot)
        pages = self._roll_call.next_pages(min(MOST_ITEMS, room // PAGE_BYTES), beat_s)
        room -= len(pages) * PAGE_BYTES
        entries = self._outbox.first(min(MOST_ITEMS, room // SQUEEZED_BYTES))
        spare = max(0, room - len(entries) * ENTRY_BYTES)
        notices = self._next_notices(min(MOST_ITEMS, spare // NOTICE_BYTES))
        near, digest = self.neighbours, self._digest
        standing = (
            digest.whole,
            bytes(digest.buckets),
            self.book.roll.digest,
            near.spot,
            near.degree,
            near.quiet,
        )
        while True:
            behind = len(self._news) > len(entries)
            payload = Message(entries, notices, pages, *standing, behind, asked, inventory, earshot).pack()
            if len(payload) <= self._link.payload_bytes:
                break
            entries = entries[: len(entries) * 3 // 4]  # they squeezed less than hoped
        self._link.send(payload, now)
        self._outbox.on_sent(entries, beat_s)
        spent_s = max(
            (len(payload) + _AIR_OVERHEAD_BYTES) / near.bytes_s,
            min(self._tuning.most_gap_s, self._tuning.gap_s + self._tuning.gap_gain * self._link.delay_s),
        )
        self._credit_s = max(self._credit_s, beat_s - _CREDIT_S) + spent_s
        self._beacon_s = beat_s + self._beacon_gap_s(beat_s)

    def _next_notices(self, most: int) -> list[bytes]:
        notices = [self._postbox.pop(node) for node in list(islice(self._postbox, most))]
        sparse = self.neighbours.degree <= self._tuning.carry
        if sparse and len(notices) < most and (kept := self.notices.keepsake()):
            notices.append(kept)
        return notices

    def _beacon_gap_s(self, beat_s: float) -> float:
        """Shorter while much is changing hands: a link that has just come up may have a lot to carry."""
        gap_s = self.neighbours.beacon_s
        if not self.neighbours.quiet:
            haste = min(self._tuning.haste, 1 + self.book.stir(beat_s) / self._tuning.stirred)
            gap_s = min(gap_s, max(gap_s / haste, self._repair.in_flight_s))
        return gap_s * self._random.uniform(0.8, 1.2)
