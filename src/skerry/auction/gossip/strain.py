# cython: infer_types=True
"""How short of processor time a node is. Its *strain* is how late its own alarms have lately rung.

On a strained fleet, news takes longer from hop to hop than the repairs allow for. They would then send again
what is still on its way, and use up the processors for as long as the load lasts. So the waits before each
kind of repair grow with the strain. A node whose alarms ring on time has none, and one pause causes none.
"""

from math import inf

_GAIN = 0.15
_TOLERANCE_S = 0.002
"""A driver may round an alarm up to a whole millisecond."""
_LEAST_RISE_S = 0.02
_MOST_S = 0.15


class Strain:
    def __init__(self) -> None:
        self.late_s = 0.0
        self.alarm_at = inf
        """When the node last asked to be stepped, on its own clock."""
        self._last_s = self._mean_s = 0.0

    def on_step(self, now: float) -> None:
        """It takes seconds to rise far, since a burst or a merge is soon over and should not be slowed."""
        if now < self.alarm_at:
            return
        sample_s, self._last_s = min(self._last_s, now - self.alarm_at), now - self.alarm_at
        self._mean_s += (min(sample_s, 2 * self._mean_s + _LEAST_RISE_S, _MOST_S) - self._mean_s) * _GAIN
        self.late_s, self.alarm_at = max(0.0, self._mean_s - _TOLERANCE_S), inf
