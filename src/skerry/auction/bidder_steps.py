"""A bidder's step. Most only pass gossip on, and those run none of the auction's rules."""

from collections.abc import Sequence
from math import inf

from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.gossip.broadcast import Gossip
from skerry.auction.rebalancing.advert_table import AdvertTable


class BidderSteps:
    def _step_with(self, gossip: Gossip, table: ClaimTable, adverts: AdvertTable) -> None:
        self._gossip, self._table, self._advert_table = gossip, table, adverts
        self._review_s = self._renew_s = 0.0
        """These two wait for a step, and cause none."""
        self._bid_s = self._bundle_s = inf

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        gossip = self._gossip
        logical_now_s = gossip.receive(frames, now)
        if self._advert_table.is_called:
            self._advert_table.is_called, self._review_s = False, 0.0
        due_s = min(self._review_s, self._renew_s, self._bid_s, self._bundle_s)
        if self._table.has_changes or logical_now_s >= due_s:
            self._think(now, logical_now_s)
            if self._gossip is not gossip:  # it has started afresh
                return now
        return gossip.send(now, logical_now_s, min(self._bid_s, self._bundle_s))

    def _think(self, now: float, logical_now_s: float) -> None:
        """One of those times has come, or the table has a change that concerns the robot."""
        raise NotImplementedError
