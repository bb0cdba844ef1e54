"""Admission control: a station lists only as many parcels as the fleet can bid for and agree on.

Every node of a group has to hear every listing, and every robot weighs a parcel that is unclaimed. So while
many on the site are, a station lists hardly any more, unless it has a bid to tie them to. A flood of parcels
then costs the fleet little more than the robots have room for in their bundles.

When islands meet, every node has to learn all that the other side has listed. So once the table is large,
a station lists only the head of its belt. If every station gets dozens of parcels in one instant, none knows
yet how large the table will be. `flood_tally` deals with that.

All stations may be ready to list a backlog at the same moment: after a flood, after a whole fleet's start, or
when a merge brings word of the other side's pickups. So they then *take turns*, at a fixed rate for the site,
and each goes on with that until it has caught up. Turns are longer if `lateness` has caused the backlog.

None of this delays a pickup: a robot in a berth is awarded a parcel whether that is listed or not.

The views of a fleet that stands still must come to rest, so there listing ends soon after the last arrival.
"""

from math import inf

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.bidding.flood_tally import LISTINGS_A_SECOND, FloodTally
from skerry.auction.bidding.lateness import Lateness
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.gossip import Publisher
from skerry.model.node_names import NOBODY
from skerry.model.ports import NodeContext
from skerry.net.radio.logical_clock import FIRST_TIME_S

_HALTED_LISTING_S = 6.0
_HEAD = 8
"""The parcels that a station may list however large the table is."""
_CAUGHT_UP_S = 5.0
_LONGEST_TURN_S = 0.5
"""Or the stations of a very large site would list more slowly than they load."""
_NO_BACKLOG = 1
"""So many parcels need not wait for a turn, since a busy fleet still keeps up with what arrives."""
_BUSY_TURNS, _TURNS_HALVE_S = 3.0, 3.0
"""Turns are this many times as long while the fleet is busy. They then shorten, as in TCP's slow start."""
_ONLY_TIED_S = 6.0
"""For so long after the fleet was busy, a station lists only the first parcel of a kind without a bid."""
_FALTERING_TURN_S = 3.0
_UNTIED_TURNS = 3
"""A parcel that is listed without a claimant draws several bids, and every robot weighs it."""
_OWN_UNCLAIMED = 2
"""The unclaimed parcels that it may have however many the other stations have."""


class Admission:
    def __init__(
        self,
        context: NodeContext,
        table: ClaimTable,
        publisher: Publisher,
        config: BiddingConfig,
        lateness: Lateness,
        starting_s: float,
    ) -> None:
        """The fleet counts as just started until the logical time `starting_s`. Listing begins half way."""
        self._starting_s, self._opening_s = starting_s, (FIRST_TIME_S + starting_s) / 2
        self._induct = context.me
        self._context = context
        self._table = table
        self._config = config
        self._lateness = lateness
        self._tally = FloodTally(context.me, table.heartbeats, publisher, config.most_listed)
        self._listed_s, self._backlog_s = 0.0, -inf
        self._turns = 1
        self._is_catching_up, self._busy_s = False, 0.0
        self._waiting = self._unlisted = 0
        self._belt_changed_s = 0.0

    def observe(self, waiting: int, saving: int, logical_now_s: float) -> None:
        """Called at every step, with the numbers of parcels that are on the belt and that are being saved."""
        self._tally.observe(max(0, waiting - self._waiting), saving, logical_now_s)
        if self._lateness.is_busy:
            self._is_catching_up, self._busy_s = True, logical_now_s
        listing = self._table.listings.get(self._induct)
        self._unlisted = waiting - (listing.count if listing else 0)
        if self._unlisted <= 0:  # nothing is left of what piled up
            self._is_catching_up = False
            if self._opening_s <= logical_now_s < self._starting_s:
                self._starting_s = -inf
        if waiting != self._waiting:
            self._waiting, self._belt_changed_s = waiting, logical_now_s

    def would_be_overdue(self, logical_now_s: float) -> bool:
        """Whether lateness has held the belt back for longer than a fleet that stands still may list."""
        return self._is_catching_up and logical_now_s > self._belt_changed_s + _HALTED_LISTING_S

    def on_listed(self, logical_now_s: float, *, is_tied: bool) -> None:
        self._listed_s, self._turns = logical_now_s, 1 if is_tied else _UNTIED_TURNS

    def waits_until_s(self) -> float:
        """When to try a parcel that was just held back again."""
        return max(self._tally.listens_until_s, self._paced_until_s(), self._backlog_turn_s())

    def allows(self, requires: int, logical_now_s: float, *, has_bid: bool = False) -> bool:
        """Whether the station may now list one more parcel with these requirements."""
        listing = self._table.listings.get(self._induct)
        if logical_now_s < self._paced_until_s():
            self._backlog_s = logical_now_s
            return False
        if logical_now_s < self._tally.listens_until_s:
            return False
        if listing is None:
            return True
        alike = [claim for claim in listing.in_order() if claim.requires == requires]
        if len(alike) >= _HEAD and not self._has_room(logical_now_s):
            return False
        claims = (claim for claim in listing.in_order() if claim.robot != NOBODY)
        if logical_now_s > self._belt_changed_s + _HALTED_LISTING_S and all(claim.halted for claim in claims):
            return False
        if alike and not has_bid and logical_now_s < self._busy_s + _ONLY_TIED_S:
            return False
        most_unclaimed = self._config.most_unclaimed
        if has_bid or sum(claim.robot == NOBODY for claim in alike) < min(_OWN_UNCLAIMED, most_unclaimed):
            return True
        return sum(listing.unclaimed for listing in self._table.listings.values()) < most_unclaimed

    def _paced_until_s(self) -> float:
        """For any parcel, in a flood, after lateness, or just after a fleet's start."""
        backlog_s = self._tally.held_until_s(self._listed_s, self._turns)
        turn_s = self._turn_among_s(len(self._context.floor.induct_ids))
        if self._is_catching_up and self._unlisted > _NO_BACKLOG:
            turns = _BUSY_TURNS * 0.5 ** (max(0.0, self._listed_s - self._busy_s) / _TURNS_HALVE_S)
            backlog_s = max(backlog_s, self._listed_s + turns * (turn_s - self._listed_s))
        if backlog_s > -inf and self._lateness.is_faltering:
            backlog_s = max(backlog_s, self._listed_s + _FALTERING_TURN_S)
        return max(backlog_s, min(self._starting_s, turn_s))

    def _has_room(self, logical_now_s: float) -> bool:
        is_full = sum(listing.count for listing in self._table.listings.values()) >= self._config.most_listed
        if is_full or logical_now_s < self._backlog_turn_s():
            self._backlog_s = logical_now_s
            return False
        return True

    def _backlog_turn_s(self) -> float:
        deep = sum(listing.count >= _HEAD for listing in self._table.listings.values())
        return min(self._backlog_s + _CAUGHT_UP_S, self._turn_among_s(deep))

    def _turn_among_s(self, stations: int) -> float:
        return self._listed_s + self._turns * min(stations / LISTINGS_A_SECOND, _LONGEST_TURN_S)
