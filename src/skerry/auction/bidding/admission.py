"""Admission control: a station lists only as many parcels as the fleet can bid for and agree on.

Every node of a group has to hear every listing. So a station lists no more while several of its parcels are
unclaimed, and a flood of parcels costs the radio no more than the robots have room for in their bundles.

If every station lists that many at once, a fleet that is short of processors can't agree on them in the two
seconds of promise 3. A station's *backlog* is its parcels that are not listed, with those that are still
being saved. Saving a flood fills the processors by itself, and its start looks like any burst. So while tasks
arrive in a *run*, one upon another, nothing is listed. If the run is soon over, it was only a burst, and its
parcels are listed together. A large backlog that lasts is *paced*: listed one parcel at a time.

When islands meet, every node has to learn all that the other side has listed. So once the table is large,
a station lists only the head of its belt.

None of this delays a pickup: a robot in a berth is awarded a parcel whether that is listed or not.

The views of a fleet that stands still must come to rest, so there listing ends soon after the last arrival.
"""

from math import inf

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.model.node_names import NOBODY, NodeId

_HALTED_LISTING_S = 6.0
_SMALL_BACKLOG = 2
_BETWEEN_SAVES_S = 0.15
"""Tasks are saved in batches, so a run is over only after a pause this long."""
_FLOOD = 1.6
_AFTER_FLOOD_S = 1.5
"""The pause after saving so many times a large backlog, since other stations may still be saving theirs."""
_LONGEST_RUN_S = 6.0
"""Tasks that keep coming, or can't be saved, hold listings back for no longer than this."""
_BURST_S = 0.7
"""A large backlog that has lasted longer than this is paced."""


class Admission:
    def __init__(self, induct: NodeId, table: ClaimTable, config: BiddingConfig) -> None:
        self._induct = induct
        self._table = table
        self._config = config
        self._waiting = 0
        self._was_saving = False
        self._belt_changed_s = self._listed_s = self._run_began_s = self._run_ends_s = 0.0
        self._flooded_since_s = inf

    def observe(self, waiting: int, saving: int, logical_now_s: float) -> None:
        """Called at every step, with the numbers of parcels that are on the belt and that are being saved."""
        listing = self._table.listings.get(self._induct)
        backlog = waiting + saving - (listing.count if listing else 0)
        if (saving or waiting > self._waiting) and backlog > _SMALL_BACKLOG:
            if logical_now_s > self._run_ends_s and not self._was_saving:
                self._run_began_s = logical_now_s
            is_saving_flood = saving and backlog > _FLOOD * self._config.large_backlog
            pause_s = _AFTER_FLOOD_S if is_saving_flood else _BETWEEN_SAVES_S
            self._run_ends_s = max(self._run_ends_s, logical_now_s + pause_s)
        self._was_saving = saving > 0 and backlog > _SMALL_BACKLOG
        if waiting != self._waiting:
            self._waiting, self._belt_changed_s = waiting, logical_now_s
        is_flooded = backlog > self._config.large_backlog
        self._flooded_since_s = min(self._flooded_since_s, logical_now_s) if is_flooded else inf

    def on_listed(self, logical_now_s: float) -> None:
        self._listed_s = logical_now_s

    @property
    def held_until_s(self) -> float:
        """When the latest run of arrivals no longer holds listings back."""
        return min(self._run_ends_s, self._run_began_s + _LONGEST_RUN_S)

    def allows(self, logical_now_s: float) -> bool:
        """Whether the station may list one more parcel now."""
        if logical_now_s < self.held_until_s:
            return False
        if (listing := self._table.listings.get(self._induct)) is None:
            return True
        is_paced = logical_now_s >= self._flooded_since_s + _BURST_S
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
