"""All of the auction's settings, in three groups."""

from dataclasses import dataclass, fields
from typing import Any, Self

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.gossip.config import GossipConfig
from skerry.auction.rebalancing.config import RebalancingConfig


@dataclass(frozen=True, slots=True)
class AuctionConfig:
    bidding: BiddingConfig = BiddingConfig()  # noqa: RUF009
    gossip: GossipConfig = GossipConfig()  # noqa: RUF009
    rebalancing: RebalancingConfig = RebalancingConfig()  # noqa: RUF009

    @classmethod
    def of(cls, **settings: Any) -> Self:
        """The defaults, but for the settings that are named. No two groups have a name in common."""
        groups = {}
        for group in fields(cls):
            kind: Any = type(group.default)
            groups[group.name] = kind(
                **{f.name: settings.pop(f.name) for f in fields(kind) if f.name in settings}
            )
        if settings:
            raise TypeError(f"the auction has no setting called {', '.join(settings)}")
        return cls(**groups)
