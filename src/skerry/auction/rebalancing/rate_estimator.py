"""A station's estimate of its own rate of arrivals.

A station at peak sees a parcel every 5 to 20 s, so any estimate is rough, and the long waits come where a
rate has risen unnoticed. So the station keeps odds for a ladder of rates. This is the forward pass of a
hidden Markov model: arrivals are Poisson, and now and then the rate is drawn afresh from around that of the
other stations. A steady rate is thus averaged over a long time, and a jump is still noticed within a few
parcels.

The *spread* is how far the stations' rates differ, as the scale of their logarithms. Where belts are fed
evenly, a wide spread would take each run of luck for a new rate, and robots would chase it. So the station
learns the spread from the others' estimates and from the doubt in its own. Each advert is then one round of
expectation maximisation.
"""

import math
from collections.abc import Sequence
from statistics import fmean

import numpy as np

from skerry.auction.rebalancing.advert_kinds import USUAL_RATE

_RATES = np.geomspace(0.0025, 0.5, 24)
_LOG_RATES = np.log(_RATES)
_LEAST_SPREAD, _MOST_SPREAD = 0.15, 0.55
_WIDE_SHARE = 0.05
"""This share of the prior always has the widest spread, so that a jump is noticed on an even site."""
_LEAST_OTHERS = 8
"""Fewer stations say too little of the spread."""
_FREEDOM = 8
"""The prior is Student's t with so many degrees of freedom: a station may have many times the usual rate."""
_BATCH = 3
"""More arrivals than this at once are a batch, which says little of the rate."""


class RateEstimator:
    def __init__(self, steady_s: float) -> None:
        self._steady_s = steady_s
        self._evidence = np.ones(_RATES.size)
        """The odds of each rate relative to the prior, so that the prior may move under them."""
        self._doubt = _MOST_SPREAD**2
        """The variance of the logarithm of the rate."""

    def update(self, arrivals: int, elapsed_s: float, others: Sequence[float]) -> float:
        """Takes the arrivals since the last update and other stations' rates. Returns the expected rate."""
        offsets = _LOG_RATES - math.log(fmean([USUAL_RATE, *others]))
        prior = (1 - _WIDE_SHARE) * _density(offsets, self._spread(others))
        prior += _WIDE_SHARE * _density(offsets, _MOST_SPREAD)
        prior /= prior.sum()
        evidence = self._evidence * np.exp(min(arrivals, _BATCH) * _LOG_RATES - _RATES * elapsed_s)
        steady = math.exp(-elapsed_s / self._steady_s)
        self._evidence = evidence * (steady / (evidence @ prior)) + (1 - steady)
        chances = self._evidence * prior
        self._doubt = float(chances @ (_LOG_RATES - chances @ _LOG_RATES) ** 2)
        return float(chances @ _RATES)

    def _spread(self, others: Sequence[float]) -> float:
        if len(others) < _LEAST_OTHERS:
            return _MOST_SPREAD
        variance = float(np.log(others).var()) + self._doubt
        return min(_MOST_SPREAD, max(_LEAST_SPREAD, math.sqrt(variance * (_FREEDOM - 2) / _FREEDOM)))


def _density(offsets: np.ndarray, spread: float) -> np.ndarray:
    """Of the rates whose logarithms are so far from that of the mean rate."""
    deviations = offsets / spread + spread / 2
    return np.asarray((1 + deviations**2 / _FREEDOM) ** (-(_FREEDOM + 1) / 2) / spread)
