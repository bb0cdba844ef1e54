"""A run's true clock, which every recorded view and every sent frame reads."""

import math
import time


class TrueClock:
    def __init__(self, origin: "memoryview[float]") -> None:
        self._origin = origin
        self._monotonic = time.monotonic
        self._latest = -math.inf

    def now(self) -> float:
        """Seconds since the run's start. It never goes back, though the origin is nudged to follow others."""
        now = self._monotonic()
        now -= self._origin[0]
        if now > self._latest:
            self._latest = now
        return self._latest
