"""A robot's ordered bundle of parcels, built greedily from the book, and the claims that go with it.

A bid is the time that the robot needs to reach the dock, after everything earlier in its bundle. So later
bids are always dearer than earlier ones, which is the condition under which CBBA converges. Losing a
parcel releases nothing: those after it have only come nearer, and are priced anew.
"""

from collections.abc import Collection
from heapq import heappop, heappush

from skerry.auction.book import NEVER, Book
from skerry.auction.entry import TENTHS, Entry, Place, induct_of, worth_of
from skerry.auction.market import Market
from skerry.auction.notices import Notices
from skerry.auction.roll import CALL_S
from skerry.auction.trips import Trips
from skerry.auction.tuning import Tuning
from skerry.auction.voice import Voice
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import LEASE_S, Setting

_SOONEST_RENEWAL_S = 0.05
_GAIN_S = 6.0
_SLIP_S = 3.0
"""A bid is restated at once if it has gained the first, and once a call if it is out by the second."""
_SLACK_S = 4.5
_HALTED_SLACK_S = 3.0
"""The roll is answered at the last call that leaves the answer this long to cross the hall."""
_HALTED_LEASE_S = 6.5
"""A still fleet has a lease and 2 s to come to rest after a split, and lapsed claims must be sold anew."""


class Bundle:
    def __init__(self, setting: Setting, book: Book, notices: Notices, voice: Voice, tuning: Tuning) -> None:
        self.places: list[Place] = []
        self.newborn = False
        """Claims of an earlier life may still stand, which an answer to the roll would renew as well."""
        self._me = setting.me
        self._book = book
        self._notices = notices
        self._voice = voice
        self._tuning = tuning
        self._market = Market(setting, book, notices, tuning)
        self._legs: list[Trips] = []
        """The times to each station before the first parcel, after it, after the second, ..."""
        self._inducts: set[NodeId] = set()
        self._chances: list[tuple[float, Entry]] = []
        self._shaken = False

    def entries(self) -> list[Entry]:
        parcels = map(self._book.parcel, self.places)
        return [entry for entry in parcels if entry is not None and entry.robot == self._me]

    @property
    def next_chance_s(self) -> float:
        return self._chances[0][0] if self._chances else NEVER

    def on_news(self, beat_s: float) -> None:
        """Sifts the book's news for lost claims, and for chances to look at when they are ripe."""
        me, tuning = self._me, self._tuning
        for entry in self._book.news:
            if entry.robot == me or entry.induct in self._inducts:
                key = entry.key
                if entry.robot == me and key not in self.places:
                    self.places.append(key)  # listed with its bid, or claimed before a restart
                    self._inducts.add(entry.induct)
                    self._shaken = True
                elif entry.robot != me and key in self.places:
                    self._shaken = True
            # A chance to outbid must settle first, and the next regular revision is soon enough to see it.
            if entry.robot != NOBODY or entry.eject == NOBODY or not self._legs:
                continue
            # A parcel could replace the first in the bundle, or go on its end; a revision sees the rest.
            cost_s = self._legs[0].cost_s(entry.induct)
            if self.places and cost_s >= self._legs[0].cost_s(induct_of(self.places[0])):
                if len(self.places) >= tuning.bundle:
                    continue
                cost_s = self._legs[-1].cost_s(entry.induct)
            in_line = not self.places and self._notices.bound.get(me) == entry.induct
            heappush(self._chances, (beat_s if in_line else beat_s + self._market.backoff_s(cost_s), entry))

    def wants_revising(self, beat_s: float) -> bool:
        """Whether a claim was lost, or a ripe chance is still there. Most have gone to a better bid."""
        while self._chances and self._chances[0][0] <= beat_s:
            _, entry = heappop(self._chances)
            self._shaken = self._shaken or self._book.parcel(entry.key) == entry
        return self._shaken

    def revise(self, trips: Trips, shunned: Collection[NodeId], beat_s: float, *, halted: bool) -> float:
        """Renews, reprices, trades and bids. Says when to be called again."""
        market = self._market
        market.look(beat_s, halted=halted)
        held = self._still_held(shunned)
        again_s = NEVER
        self.places, self._inducts, self._legs, self._shaken = [], set(), [trips], False
        while len(self.places) < self._tuning.bundle:
            mine = held.pop(0) if held else None
            tradable = mine is None or self._tradable(mine)
            if mine and tradable and self._fallen_behind(mine, trips):
                self._withdraw(mine, beat_s)  # the robot's plans have changed; others should have a fair go
                continue
            if tradable and (choice := market.choose(trips, mine, shunned, first=not self.places)):
                if choice.ripe_s > beat_s:
                    again_s = min(again_s, choice.ripe_s)
                else:
                    if mine:
                        self._withdraw(mine, beat_s)
                    mine = choice.entry
            if mine is None:
                break
            self.places.append(mine.key)
            self._inducts.add(mine.induct)
            again_s = min(again_s, self._state(mine, trips.cost_s(mine.induct)))
            trips = trips.after(mine)
            self._legs.append(trips)
        for entry in held:
            self._withdraw(entry, beat_s)
        return again_s

    def give_up(self, beat_s: float) -> None:
        for entry in self.entries():
            self._withdraw(entry, beat_s)
        self.places, self._legs, self._shaken = [], [], False

    def _tradable(self, mine: Entry) -> bool:
        """The hall must get to agree on one name before it hears the next, so a new claim is kept a while."""
        market = self._market
        return market.trading and market.beat_s >= self._book.named_s[mine.key] + self._tuning.settle_s

    def _fallen_behind(self, mine: Entry, trips: Trips) -> bool:
        promised_s = mine.remaining_s(self._market.beat_s)
        return trips.cost_s(mine.induct) > promised_s + self._market.margin_s(promised_s)

    def _still_held(self, shunned: Collection[NodeId]) -> list[Entry]:
        held = []
        for position, entry in enumerate(self.entries()):
            orphaned = self._tuning.release_tail and self.places[position] != entry.key
            if entry.induct in shunned or orphaned:
                self._withdraw(entry, self._market.beat_s)
            else:
                held.append(entry)
        return held

    def _state(self, entry: Entry, cost_s: float) -> float:
        """Makes, corrects or renews a claim if that is due, and says when the next renewal is."""
        beat_s, halted = self._market.beat_s, self._market.halted
        expiry = int((beat_s + (_HALTED_LEASE_S if halted else LEASE_S)) * TENTHS)
        if entry.robot != self._me or entry.halted != halted or self._is_out(entry, cost_s):
            entry = entry.claimed(self._me, worth_of(cost_s, beat_s, halted=halted), expiry)
            self._voice.publish(entry, beat_s)
        if beat_s >= self._renewal_s(entry):
            if self.newborn:
                self._voice.publish(entry := entry._replace(expiry=expiry), beat_s)
            else:
                self._voice.answer_roll(self._me, beat_s)
        return max(self._renewal_s(entry), beat_s + _SOONEST_RENEWAL_S)

    def _is_out(self, entry: Entry, cost_s: float) -> bool:
        beat_s = self._market.beat_s
        slip_s = cost_s + (0.0 if entry.halted else beat_s) - entry.bid_s
        rested = beat_s >= self._book.changed_s[entry.key] + CALL_S
        return slip_s < -_GAIN_S or (rested and abs(slip_s) > _SLIP_S)

    def _renewal_s(self, entry: Entry) -> float:
        ends_s = max(entry.expiry / TENTHS, self._book.roll.good_until_s(self._me, halted=entry.halted))
        return (ends_s - (_HALTED_SLACK_S if entry.halted else _SLACK_S)) // CALL_S * CALL_S

    def _withdraw(self, entry: Entry, beat_s: float) -> None:
        self._voice.publish(entry.claimed(NOBODY, 0, int((beat_s + LEASE_S) * TENTHS)), beat_s)
