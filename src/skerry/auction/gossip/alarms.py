# cython: infer_types=True
"""How late a node's alarms have lately rung, which shows that it is short of processor time.

One late alarm, as after a pause, counts for nothing.
"""

from math import inf

_AVERAGE_S = 0.4
_MOST_S = 0.3
_RECENT_S = 2.0


class Alarms:
    def __init__(self) -> None:
        self.late_s = 0.0
        self.due_at = inf
        """When the node last asked to be stepped, on its own clock."""
        self._worst_s = 0.0
        self._rang_at = self._worst_at = -inf

    def on_step(self, now: float) -> None:
        """An alarm counts for the time since the last, and as no later than the worst recent one."""
        if now < self.due_at:
            return
        late_s = min(now - self.due_at, _MOST_S)
        if self._worst_at < self.due_at - _RECENT_S:
            self._worst_s = 0.0
        weight = min((now - self._rang_at) / _AVERAGE_S, 1.0)
        self.late_s += (min(late_s, self._worst_s) - self.late_s) * weight
        if late_s >= self._worst_s:
            self._worst_s, self._worst_at = late_s, now
        self._rang_at, self.due_at = now, inf
