"""When a claim that stands may be outbid or given up for a better one.

A group agrees on a parcel only while one name has reached all its members and no newer one has set out. So
a claim is left alone when it is new, and all claims are during a *storm*, when many are changing hands. In a
storm a robot that can drive also bids only for the first parcel of its bundle.

A fleet under an emergency stop must come to rest altogether. So a halted robot trades claims only in the
first seconds after a *calm* has ended, which is two seconds in which no claim changed hands. It lets the
very first pass too, since what has ended the calm may be the edge of a storm.
"""

import math

from skerry.auction.bidding.config import BiddingConfig
from skerry.auction.consensus.claim_table import JUMPED, ClaimTable
from skerry.auction.gossip import Publisher
from skerry.floors.floor import Floor

_HALTED_TRADING_S = 3.5
_USUAL_ROUND_TRIP_S = 0.05
_SLOWER_AFTER_A_JUMP = 2.0
_AGREEMENT_M_S = 400.0


def crossing_s(floor: Floor) -> float:
    """A name must have crossed the site before the next sets out. That takes about half this time."""
    return floor.across_m / _AGREEMENT_M_S


class Damping:
    def __init__(self, config: BiddingConfig, table: ClaimTable, publisher: Publisher) -> None:
        self._config = config
        self._churn, self._heartbeats = table.churn, table.heartbeats
        self._publisher = publisher

    @property
    def hold_down_s(self) -> float:
        """It grows while frames are late, since a name then takes longer to reach everyone. It also grows
        after a jump of the clock, which each node has to follow before it hears the name."""
        least = _SLOWER_AFTER_A_JUMP if self._heartbeats.vouches_for(JUMPED, halted=False) else 1.0
        return self._config.hold_down_s * max(least, self._publisher.round_trip_s / _USUAL_ROUND_TRIP_S)

    def is_storm(self, logical_now_s: float) -> bool:
        return self._churn.at(logical_now_s) > self._config.churn_limit

    def tradable_from_s(self, named_s: float, logical_now_s: float, *, halted: bool) -> float:
        """From when a claim that was first heard at `named_s` may be traded; never, as things stand."""
        if self.is_storm(logical_now_s) or (
            halted and logical_now_s >= self._churn.calm_ended_s + _HALTED_TRADING_S
        ):
            return math.inf
        return max(named_s, self._churn.calm_ended_s if halted else named_s) + self.hold_down_s
