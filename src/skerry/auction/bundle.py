"""A robot's ordered bundle of parcels, built greedily from the book.

A bid is the time that the robot needs to reach the dock, after everything earlier in its bundle. So later
bids are always dearer than earlier ones, which is the condition under which CBBA converges. Losing a
parcel releases nothing: those after it have only come nearer, and are priced anew.

A herd is avoided by knowing whose turn it is. A station's line is common knowledge nearby, so the k-th
robot in it bids at once for the k-th unclaimed parcel. Everyone else waits, the dearer the longer, and
mostly hears a better bid first.

While the robot is halted nothing here depends on the time, so a fleet that stands still comes to rest.
"""

import math
from collections.abc import Callable, Collection
from heapq import heappop, heappush
from typing import NamedTuple

from skerry.auction.book import NEVER, Book
from skerry.auction.entry import TENTHS, Entry, Place, worth_of
from skerry.auction.notices import Notices
from skerry.auction.trips import Trips
from skerry.auction.tuning import Tuning
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import LEASE_S, Setting

_APPROACH_MARGIN_S = 1.0
_SOONEST_RENEWAL_S = 0.05
_LAST_RENEWAL_S = 1.8
_MOST_SETTLES = 1.0
_HALF_BACKOFF_COST_S = 60.0
_RESTART_GRACE_S = 2.0
"""When a halt ends it ends for many, so a halted claim gets this long to say that it moves again."""


class Choice(NamedTuple):
    entry: Entry
    cost_s: float
    ripe_s: float
    """The beat from which to bid."""


class Bundle:
    def __init__(
        self,
        setting: Setting,
        book: Book,
        notices: Notices,
        publish: Callable[[Entry, float], None],
        tuning: Tuning,
    ) -> None:
        self.places: list[Place] = []
        self._me = setting.me
        self._handling_s = setting.handling_s
        self._book = book
        self._notices = notices
        self._publish = publish
        self._tuning = tuning
        self._random = setting.random
        self._beat_s = 0.0
        self._halted = False
        self._halted_s = self._moved_s = 0.0
        self._legs: list[Trips] = []
        self._first_cost_s = 0.0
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
            if self.places and cost_s >= self._first_cost_s:
                if len(self.places) >= tuning.bundle:
                    continue
                cost_s = self._legs[-1].cost_s(entry.induct)
            in_line = not self.places and self._notices.bound.get(me) == entry.induct
            heappush(self._chances, (beat_s if in_line else beat_s + self._backoff_s(cost_s), entry))

    def wants_revising(self, beat_s: float) -> bool:
        """Whether a claim was lost, or a ripe chance is still there. Most have gone to a better bid."""
        while self._chances and self._chances[0][0] <= beat_s:
            _, entry = heappop(self._chances)
            self._shaken = self._shaken or self._book.parcel(entry.key) == entry
        return self._shaken

    def revise(self, trips: Trips, shunned: Collection[NodeId], beat_s: float, *, halted: bool) -> float:
        """Renews, reprices, trades and bids. Says when to be called again."""
        self._beat_s = beat_s
        if halted or self._halted:
            self._halted_s = beat_s
        if not halted:
            self._moved_s = beat_s
        self._halted = halted
        held = self._still_held(shunned)
        again_s = NEVER
        self.places, self._inducts, self._legs, self._shaken = [], set(), [trips], False
        while len(self.places) < self._tuning.bundle:
            mine = held.pop(0) if held else None
            # The hall must get to agree on one name before it hears the next, so a new claim is kept a while.
            kept_until_s = self._book.named_s[mine.key] + self._tuning.settle_s if mine else 0.0
            if (
                mine
                and beat_s >= kept_until_s
                and trips.cost_s(mine.induct) > mine.cost_s + self._margin_s(mine.cost_s)
            ):
                self._withdraw(mine)  # the robot's plans have changed; others should have a fair go
                continue
            choice = self._choose(trips, mine, shunned) if beat_s >= kept_until_s else None
            if choice is not None and choice.ripe_s <= beat_s:
                if mine is not None:
                    self._withdraw(mine)
                mine = choice.entry
            elif choice is not None:
                again_s = min(again_s, choice.ripe_s)
            if mine is None:
                break
            if not self.places:
                self._first_cost_s = trips.cost_s(mine.induct)
            self.places.append(mine.key)
            self._inducts.add(mine.induct)
            again_s = min(again_s, self._state(mine, trips.cost_s(mine.induct)))
            trips = trips.after(mine)
            self._legs.append(trips)
        for entry in held:
            self._withdraw(entry)
        return again_s

    def give_up(self, beat_s: float) -> None:
        self._beat_s = beat_s
        for entry in self.entries():
            self._withdraw(entry)
        self.places, self._legs, self._shaken = [], [], False

    def _still_held(self, shunned: Collection[NodeId]) -> list[Entry]:
        held = []
        for position, entry in enumerate(self.entries()):
            orphaned = self._tuning.release_tail and self.places[position] != entry.key
            if entry.induct in shunned or orphaned:
                self._withdraw(entry)
            else:
                held.append(entry)
        return held

    def _state(self, entry: Entry, cost_s: float) -> float:
        """Makes or renews a claim if that is due, and says when it next will be."""
        restate = entry.halted != self._halted or cost_s < self._remaining_s(entry) - self._tuning.margin_s
        if entry.robot != self._me or restate or self._beat_s >= self._renewal_s(entry):
            entry = entry.claimed(self._me, worth_of(cost_s, halted=self._halted), self._expiry())
            self._publish(entry, self._beat_s)
        return max(self._renewal_s(entry), self._beat_s + _SOONEST_RENEWAL_S)

    def _renewal_s(self, entry: Entry) -> float:
        period_s, expiry_s = self._tuning.renew_s, entry.expiry / TENTHS
        if not self._tuning.renew_in_step:
            return expiry_s - LEASE_S + period_s
        earliest_s = max(expiry_s - LEASE_S, self._book.named_s[entry.key]) + period_s / 2
        return min(math.ceil(earliest_s / period_s) * period_s, expiry_s - _LAST_RENEWAL_S)

    def _withdraw(self, entry: Entry) -> None:
        self._publish(entry.claimed(NOBODY, 0, self._expiry()), self._beat_s)

    def _expiry(self) -> int:
        return int((self._beat_s + LEASE_S) * TENTHS)

    def _choose(self, trips: Trips, mine: Entry | None, shunned: Collection[NodeId]) -> Choice | None:
        """The best parcel that can be won at this position of the bundle, if it is better than `mine`."""
        book, cost_of = self._book, trips.cost_s
        bound = self._notices.bound.get(self._me, NOBODY)
        if bound in book.parcels and bound not in shunned and not self.places and not self._halted:
            cost_s = cost_of(bound)
            if cost_s <= self._tuning.approach_s and (earlier := self._earlier(bound, cost_s, mine)):
                return Choice(earlier, cost_s, self._beat_s)
        aging = 0.0 if self._halted else self._tuning.aging / TENTHS
        scores = {induct: cost_of(induct) + aging * book.oldest_rank(induct) for induct in book.parcels}
        limit = NEVER if mine is None else scores[mine.induct] - self._margin_s(cost_of(mine.induct))
        for induct in sorted(scores, key=scores.__getitem__):
            if scores[induct] >= limit:
                break
            cost_s = cost_of(induct)
            hopeful = self._beat_s + cost_s + self._tuning.margin_s < book.weakest_s(induct)
            if (
                hopeful
                and induct not in shunned
                and (induct == bound or self._in_touch(induct))
                and (choice := self._winnable(induct, cost_s))
            ):
                return choice
        return None

    def _in_touch(self, induct: NodeId) -> bool:
        """Otherwise every island would send its own robots after parcels that left long ago."""
        since_s = (self._moved_s if self._halted else self._beat_s) - self._tuning.stale_s
        if self._notices.heard_s.get(induct, 0.0) > since_s:
            return True
        return any(entry.rank > since_s * TENTHS for entry in self._book.parcels[induct].values())

    def _earlier(self, induct: NodeId, cost_s: float, mine: Entry | None) -> Entry | None:
        """The dock goes to whoever comes first, so a robot about to arrive names the parcel it will get."""
        if mine and mine.induct != induct:
            return None
        for entry in sorted(self._book.parcels[induct].values(), key=order_of):
            if entry.robot == self._me or (entry.robot == NOBODY and mine is None):
                return None
            if entry.robot == NOBODY or self._remaining_s(entry) > cost_s + _APPROACH_MARGIN_S:
                settled = self._beat_s >= self._book.named_s[entry.key] + self._tuning.settle_s / 2
                return entry if settled else None
        return None

    def _winnable(self, induct: NodeId, cost_s: float) -> Choice | None:
        parcels = self._book.parcels[induct]
        unclaimed = [entry for entry in parcels.values() if entry.robot == NOBODY]
        if unclaimed:
            return self._in_turn(induct, sorted(unclaimed, key=order_of), cost_s)
        best, best_gain_s = None, 0.0
        for position, entry in enumerate(sorted(parcels.values(), key=order_of)):
            if entry.robot == self._me or (self._halted and not entry.halted):
                continue
            # The dock serves one at a time, so nothing is gained by coming before a parcel's turn.
            turn_s = 0.0 if self._halted else position * self._handling_s
            theirs_s = self._remaining_s(entry)
            stuck = entry.halted and self._beat_s > self._halted_s + _RESTART_GRACE_S
            gain_s = NEVER if stuck else theirs_s - max(cost_s, turn_s) - self._margin_s(theirs_s)
            if gain_s > best_gain_s:
                settle_s = self._tuning.settle_s * (1 + min(_MOST_SETTLES, position / 2))
                ripe_s = self._book.named_s[entry.key] + settle_s + self._backoff_s(cost_s)
                best, best_gain_s = Choice(entry, cost_s, ripe_s), gain_s
        return best

    def _in_turn(self, induct: NodeId, unclaimed: list[Entry], cost_s: float) -> Choice:
        served = {entry.robot for entry in self._book.parcels[induct].values()}
        robots = [robot for _, robot in self._notices.line(induct, self._beat_s) if robot not in served]
        in_line = not self.places and self._me in robots
        ahead = robots.index(self._me) if in_line else len(robots)
        if ahead >= len(unclaimed):
            entry, wait_s = (
                unclaimed[ahead % len(unclaimed)],
                self._tuning.patience_s + self._backoff_s(cost_s),
            )
        elif in_line:
            entry, wait_s = unclaimed[ahead], 0.0
        else:
            entry, wait_s = self._random.choice(unclaimed[ahead:]), self._backoff_s(cost_s)
        return Choice(entry, cost_s, self._book.named_s[entry.key] + wait_s)

    def _remaining_s(self, entry: Entry) -> float:
        """How far its claimant should be from the dock by now."""
        return entry.cost_s if entry.halted else max(0.0, entry.eta_s - self._beat_s)

    def _margin_s(self, cost_s: float) -> float:
        return max(self._tuning.margin_s, self._tuning.margin_share * cost_s)

    def _backoff_s(self, cost_s: float) -> float:
        return self._tuning.backoff_s * cost_s / (cost_s + _HALF_BACKOFF_COST_S)


def order_of(entry: Entry) -> tuple[int, int]:
    """The order in which a station's parcels leave."""
    return entry.rank, entry.place
