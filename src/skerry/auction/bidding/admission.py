"""Admission control: a station auctions only what the fleet can answer, at a pace that it can agree on.

Every node of a group has to hear every listing and every claim, and a steady trickle of them keeps all nodes
awake all the time. No rule here delays a pickup, since all leave the head of the belt listed.

- A station lists no more while enough of its parcels are unclaimed. So a flood of parcels costs the radio no
  more than the robots have room for in their bundles.
- A belt with a long backlog lists new parcels in waves: at the start of a heartbeat interval, and only if the
  last wave has died down. All such stations then speak at once, and the radio is idle in between.
- The views of a fleet that stands still must come to rest, so there listing ends soon after the last arrival.
"""

from math import inf

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.bidding.damping import Damping
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.consensus.leases import INTERVAL_S
from skerry.auction.x import X
from skerry.model.node_names import NOBODY, NodeId

_BURST_S = 1.5
_DEEPEST_BURST = 32
"""A backlog that is no older and no deeper than this is a burst, whose parcels are listed as they come."""
_WINDOW_S = 0.3
_HALTED_LISTING_S = 6.0


class Admission:
    def __init__(self, induct: NodeId, table: ClaimTable, config: BiddingConfig, berths: int) -> None:
        self._induct = induct
        self._table = table
        self._damping = Damping(config)
        self._most_unclaimed = config.most_unclaimed
        self._backlog = config.backlog * berths
        self._waiting = 0
        self._backlog_since_s = inf
        self._belt_changed_s = 0.0

    def observe(self, waiting: int, logical_now_s: float) -> None:
        """Called at every step, with the number of parcels on the belt."""
        self._damping.observe(self._table.renamings, logical_now_s)
        if waiting != self._waiting:
            self._waiting, self._belt_changed_s = waiting, logical_now_s
            self._backlog_since_s = (
                min(self._backlog_since_s, logical_now_s) if waiting > self._backlog else inf
            )

    def is_storm(self, logical_now_s: float) -> bool:
        return self._damping.is_storm(logical_now_s)

    def allows(self, logical_now_s: float) -> bool:
        """Whether the station may list one more parcel now."""
        listing = self._table.listings.get(self._induct)
        if listing is None:
            return True
        listed = listing.in_order()
        is_burst = logical_now_s <= self._backlog_since_s + _BURST_S and self._waiting <= _DEEPEST_BURST
        in_waves = len(listed) >= self._backlog and not is_burst
        if in_waves and ((X.waves and logical_now_s % INTERVAL_S > _WINDOW_S) or (X.storm and self.is_storm(logical_now_s))):
            return False
        claims = [claim for claim in listed if claim.robot != NOBODY]
        if logical_now_s > self._belt_changed_s + _HALTED_LISTING_S and all(claim.halted for claim in claims):
            return False
        return len(listed) - len(claims) < X.unclaimed
