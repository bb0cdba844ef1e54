"""The marginal value of a robot: how much waiting one more would save a station, given when it would arrive.

A station that has `spare` robots more than parcels is short whenever more than `spare` further parcels have
come. One more robot takes the oldest of those, so at each moment it saves that parcel's *harm*: nothing if
there is no such parcel, and else 1 + its age / `tail_s`. The robot's value is the integral of the expected
harm from its arrival on, with `spare` rising by one as each other robot arrives. Far moments are discounted,
because robots that have not yet chosen can still mend them.

Arrivals are Poisson at a rate that is only roughly known, and hence negative binomial. The integrals are
tabulated for a ladder of rates, so that a value is a few look-ups.
"""

import math
from array import array
from bisect import bisect_right
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.floors.travel_times import Seconds

_LEAST_RATE = 0.008 / 1.1**24
_RATE_RUNG = 1.1
_RUNGS = 68
_END_S = 300
_MOST_SPARE = 32
_MOST_ARRIVALS = 200


class Supply(NamedTuple):
    """One station as a robot sees it. Times run from the moment at which `surplus` held."""

    rate: float
    surplus: int
    waited_s: float  # by the oldest parcel
    arrivals_s: Sequence[float]  # of the other robots, in order


class MarginalValueTable:
    def __init__(self, config: RebalancingConfig) -> None:
        self._tail_s = config.tail_s
        times_s = np.arange(_END_S) + 0.5
        arrivals = np.arange(_MOST_ARRIVALS)
        backlog = np.maximum(0, arrivals - np.arange(_MOST_SPARE + 1)[:, None])
        # Of n parcels that came in t seconds, the b-th from last has waited for t b / (n + 1) on average.
        short, age_share = (backlog > 0).astype(float), backlog / (arrivals + 1)
        # Row 0 is the weight alone, and row 1 a parcel that is there from the start.
        harms = [np.ones((1, _END_S)), 1 + times_s[None, :] / config.tail_s]
        for rung in range(_RUNGS):
            chances = _negative_binomial(_LEAST_RATE * _RATE_RUNG**rung * times_s, config.rate_prior_shape)
            harms.append(short @ chances + age_share @ chances * times_s / config.tail_s)
        harm = np.vstack(harms)
        self._sums = sums = _from_then_on(
            harm * (np.exp(-times_s / config.horizon_s) + config.discount_floor)
        )
        self._rows = np.asarray(sums).reshape(-1, _END_S + 1)

    def value(self, supply: Supply, arrival_s: float) -> float:
        rate, surplus, waited_s, arrivals_s = supply
        first_row = _first_row(rate)
        ahead = bisect_right(arrivals_s, arrival_s)
        spare, start = surplus + ahead, int(max(0.0, arrival_s))
        value = 0.0
        for place in range(ahead, len(arrivals_s) + 1):
            if spare > _MOST_SPARE or start >= _END_S:
                break
            end_s = arrivals_s[place] if place < len(arrivals_s) else _END_S
            end = int(end_s) if end_s < _END_S else _END_S
            if start < end:
                row = (first_row + spare if spare >= 0 else 1) * (_END_S + 1)
                value += self._sum(row + start, row + end)
                if spare < 0:  # the parcel is waiting already, and has had its share of the oldest one's wait
                    value += waited_s * spare / surplus / self._tail_s * self._sum(start, end)
                start = end
            spare += 1
        return value

    def _sum(self, start: int, end: int) -> float:
        from_start, from_end = self._sums[start], self._sums[end]
        return from_start - from_end

    def turns(self, supply: Supply, count: int, arrivals_s: Seconds) -> Seconds:
        """The value of a robot that arrives at each time (rows), if it is the first, the second and so on
        (columns) after those of the surplus."""
        rate, surplus, waited_s, _ = supply
        spare = np.arange(surplus, surplus + count)
        sums = self._rows[np.where(spare < 0, 1, _first_row(rate) + np.minimum(spare, _MOST_SPARE))]
        if surplus < 0:
            sums = sums + np.outer(np.minimum(spare, 0) * (waited_s / surplus / self._tail_s), self._rows[0])
        share, second = np.modf(np.minimum(arrivals_s, _END_S - 1))
        whole = second.astype(np.intp)
        return np.transpose(sums[:, whole] * (1 - share) + sums[:, whole + 1] * share)


def _first_row(rate: float) -> int:
    rung = min(_RUNGS - 1, round(math.log(max(rate / _LEAST_RATE, 1), _RATE_RUNG)))
    return 2 + rung * (_MOST_SPARE + 1)


def _negative_binomial(means: np.ndarray, shape: float) -> np.ndarray:
    """The chance of each count (rows) under each mean (columns)."""
    odds = means / (means + shape)
    counts = np.arange(1, _MOST_ARRIVALS)[:, None]
    return np.vstack([(1 - odds) ** shape, odds * (counts - 1 + shape) / counts]).cumprod(axis=0)


def _from_then_on(each_second: np.ndarray) -> Sequence[float]:
    """Each row's sums from each second to the end, and a last 0, as one flat array."""
    sums = np.pad(each_second, ((0, 0), (0, 1)))[:, ::-1].cumsum(axis=1)[:, ::-1]
    return array("f", sums.astype(np.float32).tobytes())


@lru_cache(maxsize=2)
def table_for(config: RebalancingConfig) -> MarginalValueTable:
    return MarginalValueTable(config)
