"""A station's estimate of its own rate of arrivals: a moving average that starts from a modest guess."""

import math

from skerry.auction.tuning import Tuning

USUAL_RATE = 0.05
"""Parcels a second, for a station of which nothing is known."""

_GUESS_COUNTS_FOR_S = 50.0


class Demand:
    def __init__(self, tuning: Tuning, now: float) -> None:
        self._memory_s = tuning.memory_s
        self._parcels = USUAL_RATE * _GUESS_COUNTS_FOR_S
        self._watched_s = _GUESS_COUNTS_FOR_S
        self._at = now

    def arrive(self, now: float) -> None:
        self._age(now)
        self._parcels += 1

    def rate(self, now: float) -> float:
        self._age(now)
        return self._parcels / self._watched_s

    def _age(self, now: float) -> None:
        kept = math.exp((self._at - now) / self._memory_s)
        self._parcels *= kept
        self._watched_s = self._watched_s * kept + self._memory_s * (1 - kept)
        self._at = now
