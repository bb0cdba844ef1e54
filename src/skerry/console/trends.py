"""Belt wait and throughput over time, from the times of parcels' steps. One not yet taken is at infinity."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Times = NDArray[np.float64]

NEAR_CUTOFF_S = 300.0
"""An open task whose cutoff is nearer than this is listed."""

_STEPS = 60


class Trends(NamedTuple):
    wait_p50_s: float | None
    wait_p99_s: list[float | None]
    deliveries_an_hour: list[float]


def trends(came: Times, picked: Times, delivered: Times, t: float, window_s: float, trend_s: float) -> Trends:
    """Points up to `t`, each over the window before it. None lies before time 0."""

    def within(times: Times, end: float) -> NDArray[np.bool_]:
        return (end - window_s < times) & (times <= end)

    backs = [trend_s * step / _STEPS for step in range(_STEPS, -1, -1)]
    ends = [t - back for back in backs if back <= t or not back]
    waits = [picked[last] - came[last] for last in (within(picked, end) for end in ends)]
    return Trends(
        _percentile(waits[-1], 50),
        [_percentile(wait, 99) for wait in waits],
        [3600 / window_s * int(within(delivered, end).sum()) for end in ends],
    )


def _percentile(values: Times, percent: int) -> float | None:
    return float(np.percentile(values, percent, method="inverted_cdf")) if len(values) else None
