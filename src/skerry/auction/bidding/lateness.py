"""A station's judgement of whether the fleet could still agree in time on what the station writes.

A group must agree on each parcel within 2 s. Once news takes nearly that long to cross the floor, a further
name only adds work and disagreement. So the station writes less as the fleet gets later, in three steps:

    busy        it takes turns with the other stations to list, and corrects no order of arrival
    late        it lists nothing
    overloaded  it has also taken its listed parcels out of the auction, which ends their heartbeats and bids

Lateness is averaged over a few seconds, so that a burst or a merge is over before it counts.
"""

from math import exp, inf

_AVERAGE_S = 1.5
_LONGEST_SAMPLE_S = 1.0
_BUSY_S, LATE_S, _OVERLOADED_S = 0.7, 1.5, 3.0
_MOST_S = 2 * _OVERLOADED_S
"""However late the fleet has been, the station knows within seconds that it has caught up."""
_SLOW_STEP_S = 0.05
_RELIEF = 0.7
"""The fleet stays late until the average has fallen to this share of what made it so."""


class Lateness:
    def __init__(self) -> None:
        self.is_late = self.is_overloaded = False
        self.mean_s = 0.0
        self.is_faltering = False
        """Whether a shortage may just have begun. It is too unsure to hold back anything but a backlog."""
        self.alarm_at = inf
        """When the station last asked to be stepped."""
        self._observed_at = inf
        self._own_s = self._last_own_s = 0.0

    @property
    def is_busy(self) -> bool:
        return self.mean_s >= _BUSY_S

    def observe(self, fleet_s: float, now: float) -> None:
        """The station's own wait for a processor counts too, unless it waited only once, as in a pause."""
        if now >= self.alarm_at:
            own_s, self.alarm_at = now - self.alarm_at, inf
            self._own_s, self._last_own_s = min(own_s, self._last_own_s), own_s
        elapsed_s, self._observed_at = min(max(0.0, now - self._observed_at), _LONGEST_SAMPLE_S), now
        late_s = min(fleet_s + 2 * self._own_s, _MOST_S)
        self.mean_s = late_s + (self.mean_s - late_s) * exp(-elapsed_s / _AVERAGE_S)
        self.is_faltering = fleet_s >= _BUSY_S or self._last_own_s >= _SLOW_STEP_S
        self.is_late = self.mean_s >= LATE_S * (_RELIEF if self.is_late else 1.0)
        self.is_overloaded = self.is_late and (self.is_overloaded or self.mean_s >= _OVERLOADED_S)
