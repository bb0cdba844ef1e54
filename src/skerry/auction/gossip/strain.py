# cython: infer_types=True
"""How short of processor time a node is. Its *strain* is how late its own alarms have lately rung.

On a strained fleet, news takes longer from hop to hop than the repairs allow for. They would then send again
what is still on its way, and use up the processors for as long as the load lasts. So a node's waits between
frames and before repairs grow with its strain. One late alarm, as after a pause, causes no strain.
"""

from math import inf

_AVERAGE_S, _LATELY_S = 3.0, 0.4
_LASTING_S = 2.0
"""Lateness counts once it has lasted for so long. A burst or a merge is over sooner, and is not slowed."""
_TOLERANCE_S = 0.004
_MOST_S = 0.2
_RECENT_S = 2.0


class Strain:
    def __init__(self) -> None:
        self.late_s = 0.0
        self.lately_s = 0.0
        """How late its last few alarms were."""
        self.alarm_at = inf
        """When the node last asked to be stepped, on its own clock."""
        self._mean_s = self._worst_s = 0.0
        self._rang_at = self._worst_at = self._prompt_at = -inf

    def on_step(self, now: float) -> None:
        """An alarm counts for the time since the last, and as no later than the worst recent one."""
        if now < self.alarm_at:
            return
        late_s = min(now - self.alarm_at, _MOST_S)
        if self._worst_at < self.alarm_at - _RECENT_S:
            self._worst_s = 0.0
        weight = min(now - self._rang_at, 1.0) / _AVERAGE_S
        self._mean_s += (min(late_s, self._worst_s) - self._mean_s) * weight
        weight = min((now - self._rang_at) / _LATELY_S, 1.0)
        self.lately_s += (min(late_s, self._worst_s) - self.lately_s) * weight
        if late_s >= self._worst_s:
            self._worst_s, self._worst_at = late_s, now
        if self._mean_s <= _TOLERANCE_S:
            self._prompt_at = now
        self.late_s = self._mean_s - _TOLERANCE_S if now >= self._prompt_at + _LASTING_S else 0.0
        self._rang_at, self.alarm_at = now, inf
