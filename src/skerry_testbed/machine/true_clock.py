"""A run's true clock, which every recorded view and every sent frame reads."""

import math

from skerry_testbed.machine.system_calls import monotonic


class TrueClock:
    def __init__(self, origin: "memoryview[float]") -> None:
        self._origin = origin
        self._latest = -math.inf

    def now(self) -> float:
        """Seconds since the run's start. It never goes back, though the origin is nudged to follow others."""
        now = monotonic() - self._origin[0]
        if now > self._latest:
            self._latest = now
        return self._latest


class DriftingClock:
    """A node's own monotonic clock."""

    def __init__(self, uptime_s: float, rate: float) -> None:
        self._zero, self._rate = monotonic() - uptime_s, rate

    def now(self) -> float:
        return (monotonic() - self._zero) * self._rate
