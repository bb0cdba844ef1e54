"""Admission control: a station auctions only what the fleet can answer, at a pace that it can agree on.

Every node of a group has to hear every listing and every claim, and a steady trickle of them keeps all nodes
awake all the time. Neither rule here delays a pickup, since both leave the head of the belt listed.

- A station lists no more while enough of its parcels are unclaimed. So a flood of parcels costs the radio no
  more than the robots have room for in their bundles.
- A belt that has had a long backlog for a while lists new parcels only at the start of a heartbeat interval.
  All such stations then speak at once, their news shares frames, and the radio is idle in between.
"""

from math import inf

from skerry.auction.config import BiddingConfig
from skerry.auction.consensus.claim_table import Listing
from skerry.auction.consensus.leases import INTERVAL_S
from skerry.hub.names import NOBODY

_BURST_S = 1.5
"""A backlog that is younger than this may be a burst, whose parcels are all listed as they come."""
_WINDOW_S = 0.4


class Admission:
    def __init__(self, config: BiddingConfig, berths: int) -> None:
        self._most_unclaimed = config.most_unclaimed
        self._backlog = config.backlog * berths
        self._backlog_since_s = inf

    def allows(self, waiting: int, listing: Listing | None, logical_now_s: float) -> bool:
        """Whether a belt with that many parcels waiting, and these listed, may list one more now."""
        listed = listing.parcels.values() if listing else ()
        self._backlog_since_s = min(self._backlog_since_s, logical_now_s) if waiting > self._backlog else inf
        in_waves = len(listed) >= self._backlog and logical_now_s > self._backlog_since_s + _BURST_S
        if in_waves and logical_now_s % INTERVAL_S > _WINDOW_S:
            return False
        return sum(claim.robot == NOBODY for claim in listed) < self._most_unclaimed
