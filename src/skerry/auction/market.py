"""Which parcel a robot should bid for next, and from when.

A herd is avoided by knowing whose turn it is. A station's line is common knowledge, so the k-th robot in it
bids at once for the k-th unclaimed parcel. Everyone else waits, the dearer the longer, and mostly hears a
better bid first. A claim is outbid only by a margin, and only once the hall has had time to hear it.

A fleet that stands still must come to rest. So while the robot is halted no cost or preference depends on
the time, and it outbids only in the first seconds after a calm has been broken.
"""

from collections.abc import Collection
from typing import NamedTuple

from skerry.auction.book import NEVER, Book
from skerry.auction.entry import TENTHS, Entry
from skerry.auction.notices import Notices
from skerry.auction.trips import Trips
from skerry.auction.tuning import Tuning
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Setting

_APPROACH_MARGIN_S = 1.0
_HALF_BACKOFF_COST_S = 60.0
_HALTED_TRADING_S = 3.5
_RESTART_GRACE_S = 2.0
"""When a halt ends it ends for many, so a halted claim gets this long to say that it moves again."""


class Choice(NamedTuple):
    entry: Entry
    ripe_s: float
    """The beat from which to bid."""


class Market:
    def __init__(self, setting: Setting, book: Book, notices: Notices, tuning: Tuning) -> None:
        self.beat_s = 0.0
        self.halted = False
        self._halted_s = 0.0
        self._margin_s = tuning.margin_s
        self._me = setting.me
        self._handling_s = setting.handling_s
        self._random = setting.random
        self._book = book
        self._notices = notices
        self._tuning = tuning

    def look(self, beat_s: float, *, halted: bool) -> None:
        if halted or self.halted:
            self._halted_s = beat_s
        self.beat_s, self.halted = beat_s, halted
        # Wide, or robots would leave their own stations bare to save a neighbour's parcel a few seconds.
        # In a halt a change wastes no driving.
        self._margin_s = self._tuning.narrow_margin_s if halted else self._tuning.margin_s

    @property
    def trading(self) -> bool:
        """Whether claims that stand may be outbid or given up for better ones: not in a storm of news."""
        if self._book.stir(self.beat_s) > self._tuning.storm:
            return False
        return not self.halted or self.beat_s < self._book.stirred_s + _HALTED_TRADING_S

    def choose(
        self, trips: Trips, mine: Entry | None, shunned: Collection[NodeId], *, first: bool
    ) -> Choice | None:
        """The best parcel that can be won at one position of the bundle, if it is better than `mine`."""
        book, cost_of = self._book, trips.cost_s
        bound = self._notices.bound.get(self._me, NOBODY)
        if first and bound in book.parcels and bound not in shunned and self.trading and not self.halted:
            cost_s = cost_of(bound)
            if cost_s <= self._tuning.approach_s and (earlier := self._earlier(bound, cost_s, mine)):
                return Choice(earlier, self.beat_s)
        aging = 0.0 if self.halted else self._tuning.aging / TENTHS
        scores = {induct: cost_of(induct) + aging * book.oldest_rank(induct) for induct in book.parcels}
        limit = NEVER if mine is None else scores[mine.induct] - self.margin_s(cost_of(mine.induct))
        for induct in sorted(scores, key=scores.__getitem__):
            if scores[induct] >= limit:
                break
            cost_s = cost_of(induct)
            if induct in shunned or self.beat_s + cost_s + self.margin_s(0) >= book.weakest_s(induct):
                continue
            if induct != bound and not self._in_touch(induct):
                continue
            parcels = self._in_order(induct)
            if any(entry.robot == NOBODY for entry in parcels):
                return self._in_turn(parcels, cost_s, first=first)
            if self.trading and (choice := self._weakest(parcels, cost_s)):
                return choice
        return None

    def margin_s(self, cost_s: float) -> float:
        return max(self._margin_s, self._tuning.margin_share * cost_s)

    def backoff_s(self, cost_s: float) -> float:
        return self._tuning.backoff_s * cost_s / (cost_s + _HALF_BACKOFF_COST_S)

    def _in_order(self, induct: NodeId) -> list[Entry]:
        return sorted(self._book.parcels[induct].values(), key=lambda entry: (entry.rank, entry.place))

    def _in_touch(self, induct: NodeId) -> bool:
        """Otherwise every island would send its own robots after parcels that left long ago."""
        since_s = self.beat_s - self._tuning.stale_s
        if self.halted or self._notices.heard_s.get(induct, 0.0) > since_s:
            return True
        return any(entry.rank > since_s * TENTHS for entry in self._book.parcels[induct].values())

    def _earlier(self, induct: NodeId, cost_s: float, mine: Entry | None) -> Entry | None:
        """The dock goes to whoever comes first, so a robot about to arrive names the parcel it will get."""
        if mine and mine.induct != induct:
            return None
        for entry in self._in_order(induct):
            if entry.robot == self._me or (entry.robot == NOBODY and mine is None):
                return None
            if entry.robot == NOBODY or entry.remaining_s(self.beat_s) > cost_s + _APPROACH_MARGIN_S:
                settled = self.beat_s >= self._book.named_s[entry.key] + self._tuning.settle_s * 0.75
                return entry if settled else None
        return None

    def _in_turn(self, parcels: list[Entry], cost_s: float, *, first: bool) -> Choice:
        unclaimed = [entry for entry in parcels if entry.robot == NOBODY]
        served = {entry.robot for entry in parcels}
        line = [
            robot for _, robot in self._notices.line(parcels[0].induct, self.beat_s) if robot not in served
        ]
        in_line = first and self._me in line
        ahead = line.index(self._me) if in_line else len(line)
        if ahead >= len(unclaimed):
            entry = unclaimed[ahead % len(unclaimed)]
            wait_s = self._tuning.patience_s + self.backoff_s(cost_s)
        elif in_line:
            entry, wait_s = unclaimed[ahead], 0.0
        else:
            entry, wait_s = self._random.choice(unclaimed[ahead:]), self.backoff_s(cost_s)
        return Choice(entry, self._book.named_s[entry.key] + wait_s)

    def _weakest(self, parcels: list[Entry], cost_s: float) -> Choice | None:
        best, best_gain_s = None, 0.0
        for position, entry in enumerate(parcels):
            if entry.robot == self._me or (self.halted and not entry.halted):
                continue
            # The dock serves one at a time, so nothing is gained by coming before a parcel's turn.
            turn_s = 0.0 if self.halted else position * self._handling_s
            theirs_s = entry.remaining_s(self.beat_s)
            stuck = entry.halted and self.beat_s > self._halted_s + _RESTART_GRACE_S
            gain_s = NEVER if stuck else theirs_s - max(cost_s, turn_s) - self.margin_s(theirs_s)
            if gain_s > best_gain_s:
                settle_s = self._tuning.settle_s * (2 if turn_s > self._handling_s else 1)
                ripe_s = self._book.named_s[entry.key] + settle_s + self.backoff_s(cost_s)
                best, best_gain_s = Choice(entry, ripe_s), gain_s
        return best
