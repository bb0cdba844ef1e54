"""Admission control: a station lists only as many parcels as the fleet is bidding for.

Every node of a group has to hear every listing. So a station lists no more while several of its parcels are
unclaimed, and a flood of parcels costs the radio no more than the robots have room for in their bundles.
This delays no pickup, since the parcels at the head of the belt are listed first.

The views of a fleet that stands still must come to rest, so there listing ends soon after the last arrival.
"""

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.model.node_names import NOBODY, NodeId

_HALTED_LISTING_S = 6.0


class Admission:
    def __init__(self, induct: NodeId, table: ClaimTable, config: BiddingConfig) -> None:
        self._induct = induct
        self._table = table
        self._config = config
        self._waiting = 0
        self._belt_changed_s = 0.0

    def observe(self, waiting: int, logical_now_s: float) -> None:
        """Called at every step, with the number of parcels on the belt."""
        if waiting != self._waiting:
            self._waiting, self._belt_changed_s = waiting, logical_now_s

    def allows(self, logical_now_s: float) -> bool:
        """Whether the station may list one more parcel now."""
        if (listing := self._table.listings.get(self._induct)) is None:
            return True
        claims = [claim for claim in listing.in_order() if claim.robot != NOBODY]
        if logical_now_s > self._belt_changed_s + _HALTED_LISTING_S and all(claim.halted for claim in claims):
            return False
        return listing.count - len(claims) < self._config.most_unclaimed
