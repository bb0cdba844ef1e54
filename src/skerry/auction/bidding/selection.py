"""Which parcel a robot should bid for next, and from when.

Robots take turns, or hundreds would bid for one parcel. All know which robots are bound for a station,
so the k-th of them bids at once for the k-th unclaimed parcel. Everyone else waits, the dearer the longer,
and mostly hears a better bid first. A claim is outbid only by a margin, and only when `damping` allows.

A *special* parcel is one with requirements. Few robots can take it, so those put it before any ordinary one.

While the robot is halted, no cost or preference depends on the time, so that a still fleet comes to rest.
"""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.bidding.damping import Damping, crossing_s
from skerry.auction.bidding.lateness import LATE_S
from skerry.auction.consensus.claim import TENTHS, Claim
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.gossip import Publisher
from skerry.auction.rebalancing.adverts import Adverts
from skerry.auction.trip_times import Trips
from skerry.model.capabilities import covers
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext

_LONGEST_BACKOFF_S = 2.0
_LATE_BACKOFFS = 2.0
"""For each second by which the fleet is more than late, a bid waits for so many of the longest back-offs."""
_RETIE_S = 1.5
"""A station's tie reaches the robots within this time."""
_LATE_CROSSINGS = 4.0
_UNHURRIED_BACKOFFS = 8.0
"""So far apart, the first bid is heard before the other robots spend a review on theirs."""
_RESTART_GRACE_S = 2.0
"""When a halt ends it ends for many, so a halted claim gets this long to say that it moves again."""

PASSED_OVER_S = 120.0
"""A robot needs no margin to trade its claim for a parcel that has waited this much longer."""
_RANK_AHEAD_MAX_S = 60.0  # of the logical clock


class Choice(NamedTuple):
    claim: Claim
    due_s: float
    """The logical time from which to bid."""


class Selection:
    def __init__(
        self,
        context: NodeContext,
        table: ClaimTable,
        adverts: Adverts,
        publisher: Publisher,
        damping: Damping,
        config: BiddingConfig,
    ) -> None:
        self._now_s = 0.0
        self._halted = False
        self._halted_s = 0.0
        self._trading = False
        self._lost_s = 0.0
        self._longest_backoff_s = _LONGEST_BACKOFF_S * (0.5 + context.random.random())
        self._context = context
        self._me = context.me
        self._random = context.random
        self._table = table
        self._adverts = adverts
        self._publisher = publisher
        self._damping = damping
        self._config = config

    def look(self, logical_now_s: float, *, halted: bool) -> None:
        """Sets the moment for which the other methods answer."""
        if halted or self._halted:
            self._halted_s = logical_now_s
        self._now_s, self._halted = logical_now_s, halted
        self._trading = self._damping.tradable_from_s(0.0, logical_now_s, halted=halted) < inf

    def on_lost(self, logical_now_s: float) -> None:
        """An outbid robot backs off anew, or all losers would rush at the parcels that are left."""
        self._lost_s = logical_now_s

    def tradable_from_s(self, claim: Claim) -> float:
        return self._damping.tradable_from_s(self._table.named_s(claim), self._now_s, halted=self._halted)

    def margin_s(self, cost_s: float) -> float:
        return max(self._config.least_margin_s(halted=self._halted), self._config.margin_share * cost_s)

    def backoff_s(self, cost_s: float) -> float:
        usual_s = min(self._config.backoff * self._publisher.round_trip_s * cost_s, self._longest_backoff_s)
        beyond_s = max(0.0, self._publisher.lateness_s - LATE_S)
        return usual_s + _LATE_BACKOFFS * beyond_s * self._longest_backoff_s

    def left_alone_s(self, claim: Claim, cost_s: float, logical_now_s: float) -> float:
        """How long a parcel that has lost its claimant is left to its station, which may tie it to another
        with one record. A claim that has lapsed for a late heartbeat also comes back meanwhile. In a halt the
        news is only left to spread in a storm. A new parcel can't wait, and few robots fit a special one."""
        is_new = logical_now_s < claim.rank / TENTHS + self._config.stale_s
        if is_new or claim.requires or not self._table.is_reopened(claim):
            return 0.0
        if not self._halted:
            spread_s = max(self._damping.hold_down_s, crossing_s(self._context.floor))
            late_s = _LATE_CROSSINGS * self._publisher.lateness_s
            return spread_s + late_s + _RETIE_S + self._unhurried_s(cost_s)
        return self._damping.hold_down_s if self._damping.is_storm(logical_now_s) else 0.0

    def fits(self, parcel: Claim) -> bool:
        return covers(self._context.capabilities.of(self._me), parcel.requires)

    def fitting(self, induct: NodeId) -> list[Claim]:
        """A station's parcels whose requirements the robot meets, in order."""
        return [c for c in self._table.listings[induct].in_order() if not c.requires or self.fits(c)]

    def choose(
        self, trips: Trips, mine: Claim | None, is_barred: Callable[[NodeId], bool], *, first: bool
    ) -> Choice | None:
        """The best parcel that can be won at one position of the bundle, if it is better than `mine`."""
        if first and not self._halted:
            if mine is not None and mine.requires:
                return None
            if choice := self.choose_special(trips, is_barred):
                return choice
        listings, aging = self._table.listings, 0.0 if self._halted else self._config.aging / TENTHS

        def score(induct: NodeId) -> float:
            return trips.cost_s(induct) + aging * listings[induct].oldest_rank()

        def margin_s(induct: NodeId, mine: Claim) -> float:
            older_s = (listings[mine.induct].oldest_rank() - listings[induct].oldest_rank()) / TENTHS
            is_passed_over = older_s >= PASSED_OVER_S and not self._halted
            return 0.0 if is_passed_over else self.margin_s(trips.cost_s(mine.induct))

        for induct in sorted(self._winnable(trips), key=score):
            if mine and score(induct) >= score(mine.induct):
                break
            if (mine and score(induct) >= score(mine.induct) - margin_s(induct, mine)) or is_barred(induct):
                continue
            cost_s = trips.cost_s(induct)
            if not self._is_believed(induct) or not (parcels := self.fitting(induct)):
                continue
            if unclaimed := [claim for claim in parcels if claim.robot == NOBODY]:
                return self._in_turn(parcels, unclaimed, cost_s, first=first)
            if self._trading and (choice := self._outbid(parcels, cost_s)):
                return choice
        return None

    def choose_special(self, trips: Trips, is_barred: Callable[[NodeId], bool]) -> Choice | None:
        """The best parcel with requirements that the robot can win."""
        if not self._context.capabilities.of(self._me):
            return None
        best, best_score = None, inf
        for induct in self._table.listings:
            if not (parcels := [claim for claim in self.fitting(induct) if claim.requires]):
                continue
            claim, cost_s = min(parcels, key=lambda claim: claim.bid_key), trips.cost_s(induct)
            theirs_s = inf if claim.halted else claim.remaining_s(self._now_s)
            open_s = self._table.named_s(claim) if claim.robot == NOBODY else self.tradable_from_s(claim)
            score = cost_s + self._config.aging * claim.rank / TENTHS
            if cost_s + self.margin_s(cost_s) >= theirs_s or open_s == inf or score >= best_score:
                continue
            if not is_barred(induct) and self._is_believed(induct):
                best, best_score = Choice(claim, max(open_s, self._lost_s) + self.backoff_s(cost_s)), score
        return best

    def unclaimed_for_s(self, is_barred: Callable[[NodeId], bool], logical_now_s: float) -> float:
        """The longest wait of an unclaimed parcel, at the stations that the robot hears and could serve."""
        since_s = logical_now_s - self._config.stale_s
        waits_s = (
            logical_now_s - claim.rank / TENTHS
            for induct, listing in self._table.listings.items()
            if listing.unclaimed and self._adverts.heard_s(induct) > since_s and not is_barred(induct)
            for claim in self.fitting(induct)
            if claim.robot == NOBODY
        )
        return max(waits_s, default=0.0)

    def _unhurried_s(self, cost_s: float) -> float:
        """What a bid waits beyond its back-off, unless a new parcel's allocation depends on it."""
        return min(_UNHURRIED_BACKOFFS * self.backoff_s(cost_s), self._longest_backoff_s)

    def _winnable(self, trips: Trips) -> list[NodeId]:
        """The stations with a parcel that is unclaimed, or whose claim the robot may be able to beat."""
        listings = self._table.listings.items()
        if not self._trading:
            return [induct for induct, listing in listings if listing.unclaimed]
        least_s = trips.free_in_s + self.margin_s(0)
        return [
            induct
            for induct, listing in listings
            if (spare_s := listing.dearest_s(self._now_s, self._halted) - least_s) > 0
            and spare_s > trips.drive_s(induct)
        ]

    def _is_believed(self, induct: NodeId) -> bool:
        """Whether a station's listing is recent and genuine enough to bid on."""
        if induct != self._adverts.target_of(self._me) and not self._in_touch(induct):
            return False
        # A rank in the future is forged, and its station is not there to overrule it.
        return self._table.listings[induct].in_order()[-1].rank <= (self._now_s + _RANK_AHEAD_MAX_S) * TENTHS

    def _in_touch(self, induct: NodeId) -> bool:
        """Otherwise every island would send its own robots after parcels that left long ago."""
        if self._halted or self._adverts.heard_s(induct) > self._now_s - self._config.stale_s:
            return True
        newest_s = self._table.listings[induct].in_order()[-1].rank / TENTHS
        return abs(newest_s - self._now_s) < self._config.stale_s

    def _in_turn(self, parcels: list[Claim], unclaimed: list[Claim], cost_s: float, *, first: bool) -> Choice:
        served = {claim.robot for claim in parcels}
        inbound = [
            robot for _, robot in self._adverts.line(parcels[0].induct, self._now_s) if robot not in served
        ]
        is_inbound = first and self._me in inbound
        ahead = inbound.index(self._me) if is_inbound else len(inbound)
        if ahead >= len(unclaimed):
            claim, wait_s = unclaimed[ahead % len(unclaimed)], self.backoff_s(cost_s)
        elif is_inbound:
            claim, wait_s = unclaimed[ahead], self.backoff_s(0.0)
        else:
            claim, wait_s = self._random.choice(unclaimed[ahead:]), self.backoff_s(cost_s)
        wait_s += self.left_alone_s(claim, cost_s, self._now_s)
        return Choice(claim, max(self._table.named_s(claim), self._lost_s) + wait_s)

    def _outbid(self, parcels: list[Claim], cost_s: float) -> Choice | None:
        """The weakest of the other robots' claims, if this robot beats it by the margin."""
        theirs = [c for c in parcels if c.robot != self._me and (c.halted or not self._halted)]
        if not theirs:
            return None
        weakest = min(theirs, key=lambda claim: claim.bid_key)
        theirs_s = weakest.remaining_s(self._now_s)
        stuck = weakest.halted and self._now_s > self._halted_s + _RESTART_GRACE_S
        if stuck or theirs_s > cost_s + self.margin_s(theirs_s):
            return Choice(
                weakest, self.tradable_from_s(weakest) + self.backoff_s(cost_s) + self._unhurried_s(cost_s)
            )
        return None
