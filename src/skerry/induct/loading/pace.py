"""How fast robots have lately been taking a belt's parcels, and so how long those that are left will wait."""

from collections.abc import Mapping, Sequence
from math import inf

from skerry.induct.loading.loading import Loading
from skerry.induct.slack import USUAL_M_S

_WEIGHT = 0.2  # of the last pickup, in the mean
_STALLED_S, _STALLED_GAPS = 60.0, 4.0  # a belt has stalled once it has stood for both


class Pace:
    def __init__(self) -> None:
        self._gap_s: float | None = None  # the mean time that a pickup took, while a parcel was there for it
        self._picked_at = -inf
        self.speed_m_s = USUAL_M_S
        """Of the robot that is about to be loaded, or last was."""

    def on_pickup(self, loading: Loading, now: float) -> None:
        gap_s = now - max(self._picked_at, loading.parcel.arrived_at)
        mean_s = gap_s if self._gap_s is None else self._gap_s
        self._gap_s = mean_s + _WEIGHT * (min(gap_s, _stalled_s(mean_s)) - mean_s)
        self._picked_at = now

    def waits_s(
        self, line: Sequence[str], first_came_at: float, loadings: Mapping[str, Loading], now: float
    ) -> dict[str, float]:
        """Until each parcel's loading starts. Those whose waits are not known are left out."""
        waits_s = {task: 0.0 for task, one in loadings.items() if one.lasted_s < _STALLED_S}
        stood_s = now - max(self._picked_at, first_came_at)
        if self._gap_s is not None and stood_s < _stalled_s(self._gap_s):
            waits_s |= {task: place * max(self._gap_s, stood_s) for place, task in enumerate(line, 1)}
        return waits_s


def _stalled_s(gap_s: float) -> float:
    return max(_STALLED_S, _STALLED_GAPS * gap_s)
