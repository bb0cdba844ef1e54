"""The figures that show whether a belt wait was bought by running the fleet down."""

from statistics import fmean

import numpy as np
from msgspec import Struct

from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.history.events import Battery, Flat


class BatteryFigures(Struct, frozen=True):
    """Charges run from 0 to 1."""

    flat_robots: int  # in the whole run
    least_charge: float  # likewise
    share_on_chargers: float  # of the fleet, on average between warm-up and duration
    mean_charge_at_warmup: float
    mean_charge_at_duration: float


def battery_figures(evidence: Evidence, start: float, end: float) -> BatteryFigures | None:
    """None if the robots had no batteries. Between two samples the fleet's mean is interpolated."""
    samples = evidence.history.of(Battery)
    if not samples or evidence.setup is None:
        return None
    times = [sample.t for sample in samples]
    at_start, at_end = np.interp([start, end], times, [sample.mean for sample in samples]).tolist()
    charging = [sample.charging for sample in samples if start <= sample.t <= end] or [samples[-1].charging]
    return BatteryFigures(
        flat_robots=len(evidence.history.of(Flat)),
        least_charge=min(sample.least for sample in samples),
        share_on_chargers=fmean(charging) / evidence.setup.robots,
        mean_charge_at_warmup=at_start,
        mean_charge_at_duration=at_end,
    )
