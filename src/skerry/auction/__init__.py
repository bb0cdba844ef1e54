"""The default strategy: a bundle auction of the CBBA family, whose consensus is a merge.

Each robot has a `bidder` and each induct station an `auctioneer`. Both keep a claim table (`consensus`) and
exchange it by radio (`gossip`). A robot bids for the parcels that it could reach soonest (`bidding`), and
with no parcel to fetch it drives to where the next one is likely to need it (`rebalancing`).
docs/auction.md describes the whole.
"""

from functools import partial

from skerry.auction.auctioneer import DefaultAuctioneer
from skerry.auction.bidder import DefaultBidder
from skerry.auction.config import AuctionConfig
from skerry.auction.rebalancing.marginal_value import table_for
from skerry.model.strategy import Strategy


def tuned(config: AuctionConfig) -> Strategy:
    table_for(config.rebalancing)  # made now, so that robots forked from this process share one table
    return Strategy(
        "auction",
        partial(DefaultBidder, config=config),
        partial(DefaultAuctioneer, config=config),
        relays_reports=True,
    )


STRATEGY = tuned(AuctionConfig())

__all__ = ["STRATEGY", "AuctionConfig", "tuned"]
