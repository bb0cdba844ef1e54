"""Keeps a node's book equal to its neighbours', and passes notices along.

News is pushed: a change goes out at the next step, as often as the neighbours need it and no faster than
the airtime allows. What waits in the outbox is a place, not an entry, so a bid that is beaten meanwhile
is never sent. Loss is repaired by digest: every frame carries one, and beacons make sure there are frames.
A digest that differs by one known change is answered with that entry. Any other is answered with the
buckets' digests, and a bucket that differs is sent whole.
"""

from collections.abc import Callable, Sequence
from itertools import islice

from skerry.auction import message
from skerry.auction.book import NEVER, Book
from skerry.auction.digest import Digest
from skerry.auction.entry import ENTRY_BYTES, PLACE_BYTES, Entry, Place
from skerry.auction.message import HEAD_BYTES, MOST_ITEMS, Message
from skerry.auction.neighbours import Neighbours
from skerry.auction.notices import NOTICE_BYTES, Notice, Notices
from skerry.auction.tuning import Tuning
from skerry.hub.names import NodeId
from skerry.hub.ports import Radio, Setting
from skerry.radio import Transceiver

_IN_FLIGHT_S = 0.04
"""A change this young may simply not have reached the neighbour yet."""
_REPEAT_GAP_S = 0.015
_PROBE_GAP_S = 0.06
_FADE_EVERY_S = 2.0
_AIR_OVERHEAD_BYTES = 76
_CREDIT_S = 0.04
_MOST_BUCKETS = 32
_MOST_NOTICES_WAITING = 512


class Gossip:
    def __init__(
        self, setting: Setting, radio: Radio, tuning: Tuning, on_view: Callable[[int, NodeId], None]
    ) -> None:
        self._link = Transceiver(setting, radio)
        self.beat = self._link.beat
        self._room = self._link.payload_bytes - HEAD_BYTES
        self._digest = Digest(max(1, min(_MOST_BUCKETS, self._room // 8)))
        self.book = Book(setting.floor, self._digest, on_view)
        self.notices = Notices()
        self._neighbours = Neighbours(tuning, radio.kbit_s)
        self._tuning = tuning
        self._random = setting.random.random
        self._count = setting.recorder.count
        self._outbox: dict[Place, int] = {}
        """Places to send, and how many times."""
        self._repeats: dict[Place, int] = {}
        self._repeat_s = NEVER
        self._postbox: dict[bytes, bytes] = {}
        self._beacon_s = 0.0
        self._probe_s = NEVER
        self._probed_s = 0.0
        self._fade_s = 0.0
        self._credit_s = 0.0
        """The beat up to which this node has used its share of the air."""
        self._due_s = 0.0

    def publish(self, entry: Entry, beat_s: float) -> None:
        packed = entry.pack()
        if self.book.merge(packed, beat_s):
            self._outbox[packed[:PLACE_BYTES]] = 2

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
        if beat_s >= self.book.next_lapse_s:
            self.book.lapse(beat_s)
        digest = self._digest
        unequal = []
        for sender, payload in heard:
            said = message.read(payload)
            if said is None:
                self._count("radio_malformed")
                continue
            self._neighbours.heard[sender] = said.degree
            if not self.book.current.issuperset(said.entries):
                self.take_entries(said.entries, beat_s)
            if not self.notices.current.issuperset(said.notices):
                self.take_notices(said.notices, beat_s)
            if said.digest != digest.whole and not said.behind:
                unequal.append(said)
        if unequal and self._tuning.repair:
            for said in unequal:
                self._compare(said, beat_s)
        return beat_s

    def take_entries(self, entries: Sequence[bytes], beat_s: float) -> None:
        book = self.book
        current = book.current
        sends = int(self._neighbours.sends + self._random())
        for packed in entries:
            if packed not in current:
                key = packed[:PLACE_BYTES]
                if not book.merge(packed, beat_s):
                    self._mend(key, beat_s)
                elif sends:
                    self._outbox[key] = sends

    def take_notices(self, notices: Sequence[bytes], beat_s: float) -> None:
        current = self.notices.current
        passing = self._random() < self._neighbours.sends and len(self._postbox) < _MOST_NOTICES_WAITING
        for packed in notices:
            if packed not in current and self.notices.merge(packed, beat_s) and passing:
                self._postbox[packed[:2]] = packed

    def speak(self, now: float, beat_s: float) -> float:
        """Sends what is due, and says at which beat to be called again."""
        if beat_s < self._due_s and not self._outbox:
            return self._due_s
        if beat_s >= self._neighbours.census_s:
            self._neighbours.census(beat_s)
        if beat_s >= self._fade_s:
            self._fade_s = beat_s + _FADE_EVERY_S
            self.notices.fade(beat_s)
        if beat_s >= self._repeat_s:
            self._outbox = self._outbox | self._repeats | self._outbox
            self._repeats, self._repeat_s = {}, NEVER
        while self._credit_s <= beat_s and (self._outbox or beat_s >= min(self._beacon_s, self._probe_s)):
            self._send(now, beat_s)
        wanted_s = beat_s if self._outbox else min(self._beacon_s, self._probe_s, self._repeat_s)
        self._due_s = min(max(wanted_s, self._credit_s), self.book.next_lapse_s)
        return self._due_s

    def _send(self, now: float, beat_s: float) -> None:
        room = self._room
        buckets = b""
        if beat_s >= self._probe_s and len(self._outbox) * ENTRY_BYTES <= room - self._digest.layout.size:
            buckets = self._digest.layout.pack(*self._digest.buckets)
            room -= len(buckets)
            self._probe_s, self._probed_s = NEVER, beat_s
        entries = []
        for key in list(islice(self._outbox, min(MOST_ITEMS, room // ENTRY_BYTES))):
            sends = self._outbox.pop(key)
            if (packed := self.book.packed.get(key)) is not None:
                entries.append(packed)
                if sends > 1:
                    self._repeats[key] = sends - 1
                    self._repeat_s = min(self._repeat_s, beat_s + _REPEAT_GAP_S)
        room -= len(entries) * ENTRY_BYTES
        nodes = list(islice(self._postbox, min(MOST_ITEMS, room // NOTICE_BYTES)))
        notices = [self._postbox.pop(node) for node in nodes]
        neighbours = self._neighbours
        said = Message(self._digest.whole, neighbours.degree, bool(self._outbox), entries, notices, buckets)
        payload = said.pack()
        self._link.send(payload, now)
        spent_s = (len(payload) + _AIR_OVERHEAD_BYTES) / neighbours.bytes_s
        self._credit_s = max(self._credit_s, beat_s - _CREDIT_S) + spent_s
        self._beacon_s = beat_s + neighbours.beacon_s * (0.8 + 0.4 * self._random())

    def _compare(self, said: Message, beat_s: float) -> None:
        digest = self._digest
        if said.digest == digest.whole or digest.left_s.get(said.digest, 0.0) > beat_s - _IN_FLIGHT_S:
            return
        if (key := digest.deltas.get(said.digest ^ digest.whole)) is not None:
            self._mend(key, beat_s)
            return
        self._probe_s = max(beat_s, self._probed_s + _PROBE_GAP_S)
        self._due_s = min(self._due_s, self._probe_s)
        if len(said.buckets) != digest.layout.size:
            return
        for bucket, theirs in enumerate(digest.layout.unpack(said.buckets)):
            delta = theirs ^ digest.buckets[bucket]
            if not delta:
                continue
            if (key := digest.deltas.get(delta)) is not None:
                self._mend(key, beat_s)
            elif digest.changed_s[bucket] < beat_s - _IN_FLIGHT_S:
                self._count("gossip_bucket_sent")
                for key in digest.places[bucket]:
                    self._outbox.setdefault(key, 1)

    def _mend(self, key: Place, beat_s: float) -> None:
        """A neighbour is behind on this place."""
        if key not in self._outbox and self.book.changed_s.get(key, NEVER) < beat_s - _IN_FLIGHT_S:
            self._count("gossip_entry_mended")
            self._outbox[key] = 1
