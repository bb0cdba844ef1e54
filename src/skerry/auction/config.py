"""The auction's settings. None depends on a floor or a load, and the journal says what each is worth."""

from dataclasses import dataclass, fields
from typing import Any, Self

from skerry.auction.rebalancing.config import RebalancingConfig


@dataclass(frozen=True, slots=True)
class BiddingConfig:
    bundle: int = 2
    outbid_margin_s: float = 24.0
    halted_margin_s: float = 6.0
    margin_share: float = 0.1
    """A claim is outbid only by the margin, or by this share of its cost if that is more. The margin is wide,
    or robots would leave their own stations bare to save a neighbour's parcel a few seconds."""
    aging: float = 0.3
    """Each second that a parcel has waited is worth this many seconds of driving."""
    list_with_bid: bool = True
    """Whether a new parcel is listed with the bid of the next robot that is bound for its station."""
    backoff: float = 0.04
    """A bid waits for this many round trips of the radio for each second of its cost, so that the best bid is
    mostly heard before the others are made."""
    halted_wait: float = 10.0
    halted_backoff: float = 4.0
    """In a storm a halted robot waits this many round trips, and then backs off this many times as long."""
    most_unclaimed: int = 8
    """A station lists no more parcels while this many of its own have no claimant."""
    backlog: int = 8
    """A belt that stays this many parcels a berth deep lists new ones only once a heartbeat interval."""
    patience_s: float = 0.05
    """How long a parcel is left to the robots that are bound for its station."""

    def least_margin_s(self, *, halted: bool) -> float:
        return self.halted_margin_s if halted else self.outbid_margin_s

    hold_down_s: float = 1.0
    """How long a new claim is left in peace, so that a group hears one name at a time."""
    churn_limit: float = 50.0
    """No claim is traded while more than this many have changed hands in the last half second."""
    stale_s: float = 4.0
    """Only robots that are bound for a station bid for its parcels if it was last heard longer ago."""
    tie_s: float = 1.0
    """Parcels whose ranks are this near may leave in any order, so each goes with its own claimant."""
    approach_s: float = 9.0
    """This near to the dock, the station keeps the robots' claims in their order of arrival."""


@dataclass(frozen=True, slots=True)
class GossipConfig:
    beacon_s: float = 0.25
    quiet_beacon_s: float = 0.33
    few_neighbours: int = 2
    """A node with no more neighbours than this sends beacons twice as often."""
    shared_relays: int = 2
    """A link is weak unless its ends have this many relays in common."""
    spare_relays: int = 5
    least_relays: int = 3
    """A relay goes quiet if it shares the first number of other relays with each neighbour, and a quiet node
    relays again if it shares fewer than the second with any."""
    repeats: int = 2
    """How many times a record is repeated while the far end of a weak link has not shown that it has it."""
    nap: float = 1.0
    busy_nap: float = 0.3
    """After records have woken it, a node leaves further ones waiting for about this many round trips: the
    second for a relay that is getting one change after another, or is in a burst."""
    burst_records: float = 8.0
    """A node that has learnt this many records in about the last seventh of a second is in a *burst*."""
    strong_link_patience: float = 3.0
    """How many round trips a difference over a strong link is left to mend itself."""
    airtime_share: float = 0.75
    summary_share: float = 0.2
    """Summaries take at most this much of a node's share of the air."""
    advert_copies: int = 3
    """An advert that has been heard again this many times is not passed on, except beside a weak link."""


@dataclass(frozen=True, slots=True)
class AuctionConfig:
    bidding: BiddingConfig = BiddingConfig()
    gossip: GossipConfig = GossipConfig()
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
