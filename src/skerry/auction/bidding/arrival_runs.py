"""Tells a flood on a site that is short of processors from a trailer at one door, by how long saving takes.

A *run* is tasks that reach a station one upon another. Saving a flood fills the processors by itself, and
news is then so late that no station learns in time what the others have listed. So a station lists nothing
while it is saving a long run. A trailer is saved in a moment, and is then listed at once. After a run that
was *slow*, the station lists a few parcels a second, until it has had time to hear from the whole site.
"""

from math import inf

_LONG_RUN = 12
_RUN_GAP_S = 0.5
_PAUSE_SHARE = 0.15
"""Tasks are saved in batches, so listing waits for a pause of this share of the run's length so far."""
_SLOW_S = 1.0
_LONGEST_HOLD_S = 5.0
"""Tasks that keep coming, or can't be saved, hold listings back for no longer."""
_PACED_FOR_S, _PACE_S = 10.0, 0.25


class ArrivalRuns:
    def __init__(self) -> None:
        self._began_s = self._last_s = self._listed_s = -inf
        self._saved = 0
        self._is_long = False

    def observe(self, saved: int, saving: int, logical_now_s: float) -> None:
        """Takes how many parcels have come since the last call, and how many tasks are being saved."""
        if not (saved or saving):
            return
        if logical_now_s > self._last_s + _RUN_GAP_S:
            if self._is_paced(logical_now_s):
                return
            self._began_s, self._saved, self._is_long = logical_now_s, 0, False
        self._last_s, self._saved = logical_now_s, self._saved + saved
        self._is_long |= self._saved + saving > _LONG_RUN

    def on_listed(self, logical_now_s: float) -> None:
        self._listed_s = logical_now_s

    def held_until_s(self, logical_now_s: float, *, is_saving: bool) -> float:
        if not self._is_long:
            return -inf
        paused_s = inf if is_saving else self._last_s + _PAUSE_SHARE * (self._last_s - self._began_s)
        paced_s = self._listed_s + _PACE_S if self._is_paced(logical_now_s) else -inf
        return max(min(paused_s, self._began_s + _LONGEST_HOLD_S), paced_s)

    def _is_paced(self, logical_now_s: float) -> bool:
        was_slow = self._is_long and self._last_s > self._began_s + _SLOW_S
        return was_slow and logical_now_s < self._began_s + _PACED_FOR_S
