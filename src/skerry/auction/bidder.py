"""A robot's part in the auction: it hears, reviews its plan when something calls for that, and speaks."""

from collections.abc import Sequence

from skerry.auction.book import NEVER
from skerry.auction.defence import defences
from skerry.auction.diary import Diary
from skerry.auction.entry import Entry
from skerry.auction.gossip import Gossip
from skerry.auction.note import read_note, write_note
from skerry.auction.notices import found_silent
from skerry.auction.plan import Plan
from skerry.auction.tuning import Tuning
from skerry.hub.floor import Cell
from skerry.hub.names import NodeId
from skerry.hub.ports import LEASE_S, Radio, Setting
from skerry.hub.strategy import Outlook

_LISTEN_S = 0.5
"""After a start, so that the first bids are made on what the neighbours know."""
_FORMER_LIFE_S = LEASE_S + 2
"""By then every claim from before a restart has lapsed, unless it was heard and taken up again."""
_GIVE_UP_ON_DOCK_S = 30.0
"""Longer than a station takes to restart: its line should still be there when it does."""
_SILENCE_BROKEN_S = 15.0


class AuctionBidder:
    def __init__(self, setting: Setting, radio: Radio, tuning: Tuning) -> None:
        self.goal: NodeId | None = None
        self.charger: Cell | None = None
        self._setting = setting
        self._gossip = gossip = Gossip(setting, radio, tuning, setting.recorder.view)
        self._plan = Plan(setting, gossip.book, gossip.notices, gossip, tuning)
        self._tuning = tuning
        self._claims: list[Entry] = []
        """As of the last review."""
        self._diary = Diary(setting.recorder)
        self._outlook: Outlook | None = None
        self._listen_until = NEVER
        self._review_s = 0.0
        self._chance_s = NEVER
        self._silent_dock: NodeId | None = None
        self._silent_since = self._silent_last = 0.0

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        gossip = self._gossip
        beat_s = gossip.hear(frames, now)
        if gossip.book.news or beat_s >= self._chance_s or beat_s >= self._review_s:
            self._think(now, beat_s)
        return now + min(self._review_s, self._chance_s, gossip.speak(now, beat_s)) - beat_s + 1e-6

    def on_outlook(self, outlook: Outlook, now: float) -> None:
        before = self._outlook
        if before is None:
            self._listen_until = now + _LISTEN_S
        elif (
            outlook.halted != before.halted or outlook.free_in_s > before.free_in_s + self._setting.handling_s
        ):
            self._review_s = 0.0
        elif outlook.halted:
            return  # it can fetch nothing anyway, and only a pickup may stir a fleet that stands still
        elif outlook.available != before.available:
            self._review_s = 0.0
        self._outlook = outlook

    def report(self, packed: bytes, now: float) -> None:
        """This strategy carries no status reports."""

    def on_silent_dock(self, induct: NodeId, now: float) -> None:
        if induct != self._silent_dock or now > self._silent_last + _SILENCE_BROKEN_S:
            self._silent_dock, self._silent_since = induct, now
        self._silent_last = now
        notices = self._gossip.notices
        if now >= self._silent_since + _GIVE_UP_ON_DOCK_S and induct not in notices.silent:
            self._setting.recorder.count("auction_dock_given_up")
            beat_s = self._gossip.beat.at(now)
            self._gossip.post(found_silent(induct, notices.next_stamp(induct, beat_s)), beat_s)

    def note(self, now: float) -> bytes:
        claims = [entry.pack() for entry in self._plan.bundle.entries()]
        return write_note(self._gossip, self._setting.me, claims, now)

    def on_note(self, note: bytes, now: float) -> None:
        read_note(self._gossip, note, now)

    def _think(self, now: float, beat_s: float) -> None:
        book, bundle = self._gossip.book, self._plan.bundle
        for entry in defences(book, self._claims, self._tuning, beat_s):
            self._setting.recorder.count("auction_claim_defended")
            self._gossip.publish(entry, beat_s)
        bundle.on_news(beat_s)
        book.news.clear()
        if self._outlook is None or now < self._listen_until:
            self._gossip.notices.listening_since_s = beat_s
            self._review_s = beat_s + _LISTEN_S / 4
            return
        if bundle.wants_revising(beat_s) or beat_s >= self._review_s:
            self._gossip.neighbours.move_to(self._setting.floor, self._outlook.cell)
            bundle.newborn = now < self._listen_until + _FORMER_LIFE_S
            held = bundle.entries()
            self._review_s = self._plan.review(self._outlook, beat_s)
            self._claims = bundle.entries()
            self._diary.note(held, self._claims, beat_s)
            self.goal = self._plan.goal
            book.news.clear()  # the robot's own bids
        self._chance_s = bundle.next_chance_s
