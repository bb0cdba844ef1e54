"""When a claim that stands may be outbid or given up for a better one.

A group agrees on a parcel only while one name has reached all its members and no newer one has set out. So
a claim is left alone when it is new, and all claims are during a *storm*, when many are changing hands. In a
storm a robot that can drive also bids only for the first parcel of its bundle.

A fleet under an emergency stop must come to rest altogether. So a halted robot trades claims only in the
first seconds after a *calm* has ended, which is two seconds in which no claim changed hands.
"""

import math

from skerry.auction.bidding.config import BiddingConfig

_CHURN_FADE_S = 0.5
_CALM_S = 2.0
_HALTED_TRADING_S = 3.5


class Damping:
    def __init__(self, config: BiddingConfig) -> None:
        self._config = config
        self._churn = 0.0
        """About how many claims changed hands in the half second before `_renamed_s`."""
        self._renamings = 0
        self._renamed_s = self._calm_ended_s = 0.0

    def observe(self, renamings: int, logical_now_s: float) -> None:
        """Takes the claim table's count of parcels that have got a new claimant or lost one."""
        if renamings > self._renamings:
            if logical_now_s > self._renamed_s + _CALM_S:
                self._calm_ended_s = logical_now_s
            self._churn = self._churn_at(logical_now_s) + renamings - self._renamings
            self._renamings, self._renamed_s = renamings, logical_now_s

    def is_storm(self, logical_now_s: float) -> bool:
        return self._churn_at(logical_now_s) > self._config.churn_limit

    def tradable_from_s(self, named_s: float, logical_now_s: float, *, halted: bool) -> float:
        """From when a claim that was first heard at `named_s` may be traded; never, as things stand."""
        if self.is_storm(logical_now_s) or (
            halted and logical_now_s >= self._calm_ended_s + _HALTED_TRADING_S
        ):
            return math.inf
        return named_s + self._config.hold_down_s

    def _churn_at(self, logical_now_s: float) -> float:
        """A caller's time may be from before the last renaming, by as much as the clock has jumped."""
        return self._churn * math.exp(min(0.0, self._renamed_s - logical_now_s) / _CHURN_FADE_S)
