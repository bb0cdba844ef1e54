"""The default strategy: a bundle auction whose consensus is a merge. docs/auction.md has it on one page."""

from functools import partial

from skerry.auction.bidder import AuctionBidder
from skerry.auction.calls import calls_for
from skerry.auction.desk import AuctionDesk
from skerry.auction.tuning import Tuning
from skerry.hub.strategy import Strategy


def tuned(tuning: Tuning) -> Strategy:
    calls_for(tuning)  # made now, so that robots forked from this process share one table
    return Strategy("auction", partial(AuctionBidder, tuning=tuning), partial(AuctionDesk, tuning=tuning))


STRATEGY = tuned(Tuning())

__all__ = ["STRATEGY", "Tuning", "tuned"]
