"""Admission control: a station lists only as many parcels as the fleet can bid for and agree on.

Every node of a group has to hear every listing, and every robot weighs a parcel that is unclaimed. So while
many on the site are, a station lists hardly any more, unless it has a bid to tie them to. A flood of parcels
then costs the fleet little more than the robots have room for in their bundles.

When islands meet, every node has to learn all that the other side has listed. So once the table is large,
a station lists only the head of its belt. But if every station gets dozens of parcels in one instant, none
knows yet how large the table will be. So a station whose listing has just become *deep* listens for a moment.
While most of the busy stations that it hears are deep too, it waits for word from the whole site.
`arrival_runs` deals with a flood in which that word would come too late.

None of this delays a pickup: a robot in a berth is awarded a parcel whether that is listed or not.

The views of a fleet that stands still must come to rest, so there listing ends soon after the last arrival.
"""

from math import inf

from skerry.auction.bidding.arrival_runs import ArrivalRuns
from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.model.node_names import NOBODY
from skerry.model.ports import NodeContext

_HALTED_LISTING_S = 6.0
_HEAD = 8
"""The parcels that a station may list however large the table is."""
_OWN_UNCLAIMED = 2
"""The unclaimed parcels that it may have however many the other stations have."""
_DEEP, _FEW = 16, 3
_NEAR_NEWS_S, _SITE_NEWS_S = 0.08, 1.0
"""How long a flood's listings take to come from the nearest stations, and from all."""


class Admission:
    def __init__(self, context: NodeContext, table: ClaimTable, config: BiddingConfig) -> None:
        self._induct = context.me
        self._context = context
        self._table = table
        self._config = config
        self._runs = ArrivalRuns()
        self.on_listed = self._runs.on_listed
        self._waiting = 0
        self._is_saving = False
        self._belt_changed_s = 0.0
        self._deep_since_s = inf

    def observe(self, waiting: int, saving: int, logical_now_s: float) -> None:
        """Called at every step, with the numbers of parcels that are on the belt and that are being saved."""
        self._runs.observe(max(0, waiting - self._waiting), saving, logical_now_s)
        self._is_saving = saving > 0
        if waiting != self._waiting:
            self._waiting, self._belt_changed_s = waiting, logical_now_s

    def waits_until_s(self, logical_now_s: float) -> float:
        """Nothing is listed before this, whatever the station hears."""
        held_until_s = self._runs.held_until_s(logical_now_s, is_saving=self._is_saving)
        return max(held_until_s, self._deep_since_s + _NEAR_NEWS_S if self._deep_since_s < inf else -inf)

    def allows(self, requires: int, logical_now_s: float, *, has_bid: bool = False) -> bool:
        """Whether the station may now list one more parcel with these requirements."""
        listing = self._table.listings.get(self._induct)
        self._deep_since_s = (
            min(self._deep_since_s, logical_now_s) if listing and listing.count >= _DEEP else inf
        )
        if logical_now_s < self._runs.held_until_s(logical_now_s, is_saving=self._is_saving):
            return False
        if listing is None:
            return True
        if self._may_be_flood(logical_now_s - self._deep_since_s):
            return False
        alike = [claim for claim in listing.in_order() if claim.requires == requires]
        if len(alike) >= _HEAD and self._is_table_full():
            return False
        claims = (claim for claim in listing.in_order() if claim.robot != NOBODY)
        if logical_now_s > self._belt_changed_s + _HALTED_LISTING_S and all(claim.halted for claim in claims):
            return False
        most_unclaimed = self._config.most_unclaimed
        if has_bid or sum(claim.robot == NOBODY for claim in alike) < min(_OWN_UNCLAIMED, most_unclaimed):
            return True
        return sum(listing.unclaimed for listing in self._table.listings.values()) < most_unclaimed

    def _may_be_flood(self, deep_for_s: float) -> bool:
        if not 0 <= deep_for_s < _SITE_NEWS_S or len(self._context.floor.induct_ids) <= _FEW:
            return False
        others = [listing.count for induct, listing in self._table.listings.items() if induct != self._induct]
        deep, busy = sum(count >= _DEEP for count in others), sum(count >= _FEW for count in others)
        return deep_for_s < _NEAR_NEWS_S or deep >= max(_FEW, busy / 2)

    def _is_table_full(self) -> bool:
        return sum(listing.count for listing in self._table.listings.values()) >= self._config.most_listed
