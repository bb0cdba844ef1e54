"""What a call is worth: how much waiting one more robot would save a station, given when it would arrive.

A station with `waiting` parcels, whose line brings `S(t)` robots by time t, is short of robots whenever
its arrivals `N(t)` exceed `S(t) - waiting`. One more robot shortens every such moment from its arrival on,
so its worth is the integral of the chance of being short. A robot that slips into the line ahead of others
takes the k-th call and moves the later ones back; the integral prices all of that at once.

Arrivals are Poisson at a rate that is only roughly known, hence negative binomial. The integrals are
tabulated once for a ladder of rates, so that a price is a few look-ups.
"""

import math
from array import array
from bisect import bisect_right
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from skerry.auction.tuning import Tuning

_LEAST_RATE = 0.008
_RATE_RUNG = 1.12
_RUNGS = 42
_LONGEST_GAP_S = 30.0
_HORIZON_S = 240
_DEEPEST_BACKLOG = 8
_DEEPEST_STOCK = 32
_DEPTHS = _DEEPEST_BACKLOG + _DEEPEST_STOCK + 1


class Calls:
    def __init__(self, tuning: Tuning) -> None:
        self._saved = array("f")
        seconds = np.arange(_HORIZON_S + 1, dtype=float)
        weight = np.exp(-seconds / tuning.foresight_s) + tuning.far_sight
        weight[-1] = 0
        arrivals = np.arange(4 * _DEEPEST_STOCK)
        spare = np.arange(-_DEEPEST_BACKLOG, _DEEPEST_STOCK + 1)
        backlog = arrivals[None, :] - spare[:, None]
        for rung in range(_RUNGS):
            rate = _LEAST_RATE * _RATE_RUNG**rung
            # The first of a backlog has waited for as long as it took the others to come.
            gap_s = min(1 / rate, _LONGEST_GAP_S)
            harm = np.where(backlog > 0, 1 + (backlog - 1) * gap_s / tuning.tail_s, 0)
            chances = _negative_binomial(rate * seconds, tuning.doubt, arrivals.size)
            from_then_on = np.cumsum((harm @ chances * weight)[:, ::-1], axis=1)[:, ::-1]
            self._saved.frombytes(from_then_on.astype(np.float32).tobytes())

    def worth_s(
        self, rate: float, waiting: int, line_s: Sequence[float], eta_s: float, handling_s: float
    ) -> float:
        """`line_s` holds the other robots' times to the dock, in order."""
        rung = min(_RUNGS - 1, round(math.log(max(rate / _LEAST_RATE, 1), _RATE_RUNG)))
        saved = self._saved
        worth_s = 0.0
        start_s = eta_s
        for ahead in range(bisect_right(line_s, eta_s), len(line_s) + 1):
            end_s = line_s[ahead] if ahead < len(line_s) else _HORIZON_S
            # The dock serves one at a time, so nothing is gained by coming before the others are through.
            start_s = max(start_s, ahead * handling_s)
            if start_s >= _HORIZON_S or ahead - waiting > _DEEPEST_STOCK:
                break
            if start_s < end_s:
                row = (rung * _DEPTHS + max(0, ahead - waiting + _DEEPEST_BACKLOG)) * (_HORIZON_S + 1)
                worth_s += saved[row + int(start_s)] - saved[row + int(min(end_s, _HORIZON_S))]
                start_s = end_s
        return worth_s


def _negative_binomial(means: np.ndarray, shape: float, counts: int) -> np.ndarray:
    """The chance of each count (rows) under each mean (columns)."""
    odds = means / (means + shape)
    chances = np.empty((counts, means.size))
    chances[0] = (1 - odds) ** shape
    for count in range(1, counts):
        chances[count] = chances[count - 1] * odds * (count - 1 + shape) / count
    return chances


@lru_cache(maxsize=2)
def calls_for(tuning: Tuning) -> Calls:
    return Calls(tuning)
