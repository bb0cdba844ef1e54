"""What can be known of each station's arrival rate from its arrivals so far.

A station at peak sees a parcel every 5 to 20 s, so any estimate is rough, and the long waits come from the
stations whose rate was underrated. So this keeps a whole distribution over a ladder of rates, and not one
number. It is the forward pass of a hidden Markov model: arrivals are Poisson, and now and then, with no
warning, a station's rate is drawn afresh from around the mean of all stations.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

STEADY_S = 400.0
"""How long a station's rate is expected to last."""

SPREAD = 0.55
"""How far stations are expected to differ: the standard deviation of the logarithm of their rates."""

_RUNGS = 32
_LADDER_SPAN = 200
_MEAN_MEMORY_S = 60.0
_FORGOTTEN = 0.1  # of a parcel
_BURST = 3  # more arrivals than this at once are a batch, which says little of the rate


class Demand:
    def __init__(self, stations: int, top_rate: float) -> None:
        self.rates: Floats = np.geomspace(top_rate / _LADDER_SPAN, top_rate, _RUNGS)
        # The odds of each rate relative to the prior, so that the prior may move under them.
        self._evidence = np.ones((stations, _RUNGS))
        self._recent_arrivals = top_rate / 4
        self._recent_s = 1.0

    def observe(self, arrivals: Floats, elapsed_s: float) -> None:
        arrivals = np.minimum(arrivals, _BURST)
        kept = np.exp(-elapsed_s / _MEAN_MEMORY_S)
        self._recent_arrivals = self._recent_arrivals * kept + float(arrivals.mean())
        self._recent_s = self._recent_s * kept + elapsed_s
        evidence = self._evidence * self.rates ** arrivals[:, None] * np.exp(-self.rates * elapsed_s)
        evidence /= (evidence @ self._prior())[:, None]
        steady = np.exp(-elapsed_s / STEADY_S)
        self._evidence = steady * evidence + (1 - steady)

    def beliefs(self) -> Floats:
        """The probability of each of `rates` (columns) at each station (rows)."""
        odds = self._evidence * self._prior()
        return np.asarray(odds / odds.sum(axis=1, keepdims=True))

    def _prior(self) -> Floats:
        mean = max(self._recent_arrivals / self._recent_s, self.rates[0])
        deviations = np.log(self.rates / mean) / SPREAD + SPREAD / 2
        # Student's t, not a bell: on some floors one station has many times the mean.
        density = (1 + deviations**2 / 8) ** -4.5
        return np.asarray(density / density.sum())


class SpecialShares:
    """The share of the site's recent parcels that had each set of requirements."""

    def __init__(self) -> None:
        self._parcels = 0.0
        self._special: dict[int, float] = {}

    def observe(self, parcels: float, required: Sequence[int], elapsed_s: float) -> None:
        kept = float(np.exp(-elapsed_s / STEADY_S))
        self._parcels = self._parcels * kept + parcels
        self._special = {mask: count * kept for mask, count in self._special.items() if count > _FORGOTTEN}
        for mask in required:
            self._special[mask] = self._special.get(mask, 0.0) + 1

    def shares(self) -> dict[int, float]:
        return {mask: count / self._parcels for mask, count in self._special.items()}
