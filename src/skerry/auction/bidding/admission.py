"""Admission control: a station lists only as many parcels as the fleet can bid for and agree on.

Every node of a group has to hear every listing. So a station lists no more while several of its parcels are
unclaimed, and a flood of parcels costs the radio no more than the robots have room for in their bundles.

If every station lists that many at once, a fleet that is short of processors can't agree on them in the two
seconds of promise 3. A station's *backlog* is its parcels that are not listed, with those that are still
being saved. A large backlog is the first sign of a flood, so it is *paced*: listed one parcel at a time. If
the saving is soon over, it was only a burst, and the rest are listed together.

When islands meet, every node has to learn all that the other side has listed. So once the table is large,
a station lists only the head of its belt.

None of this delays a pickup, since the parcels at the head of the belt are listed first.

The views of a fleet that stands still must come to rest, so there listing ends soon after the last arrival.
"""

from math import inf

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.model.node_names import NOBODY, NodeId

_HALTED_LISTING_S = 6.0
_BETWEEN_SAVES_S = 0.2
"""Tasks are saved in batches, so the saving is over only after a pause this long."""
_BURST_S = 0.7
"""A large backlog that has lasted longer than this stays paced when the saving is over."""


class Admission:
    def __init__(self, induct: NodeId, table: ClaimTable, config: BiddingConfig) -> None:
        self._induct = induct
        self._table = table
        self._config = config
        self._waiting = 0
        self._belt_changed_s = self._listed_s = self._saving_until_s = 0.0
        self._flooded_since_s = inf

    def observe(self, waiting: int, saving: int, logical_now_s: float) -> None:
        """Called at every step, with the numbers of parcels that are on the belt and that are being saved."""
        if saving or waiting > self._waiting:
            self._saving_until_s = logical_now_s + _BETWEEN_SAVES_S
        if waiting != self._waiting:
            self._waiting, self._belt_changed_s = waiting, logical_now_s
        listing = self._table.listings.get(self._induct)
        is_flooded = waiting + saving - (listing.count if listing else 0) > self._config.large_backlog
        self._flooded_since_s = min(self._flooded_since_s, logical_now_s) if is_flooded else inf

    def on_listed(self, logical_now_s: float) -> None:
        self._listed_s = logical_now_s

    def allows(self, logical_now_s: float) -> bool:
        """Whether the station may list one more parcel now."""
        if (listing := self._table.listings.get(self._induct)) is None:
            return True
        grace_s = 0.0 if logical_now_s < self._saving_until_s else _BURST_S
        is_paced = logical_now_s >= self._flooded_since_s + grace_s
        if is_paced and logical_now_s < self._listed_s + self._config.pace_s:
            return False
        if listing.count >= self._config.most_unclaimed and self._is_table_full():
            return False
        claims = [claim for claim in listing.in_order() if claim.robot != NOBODY]
        if logical_now_s > self._belt_changed_s + _HALTED_LISTING_S and all(claim.halted for claim in claims):
            return False
        return listing.count - len(claims) < self._config.most_unclaimed

    def _is_table_full(self) -> bool:
        return sum(listing.count for listing in self._table.listings.values()) >= self._config.most_listed
