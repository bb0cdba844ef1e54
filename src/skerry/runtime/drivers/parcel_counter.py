"""Tells which parcel has gone down a chute whose sensor only counts parcels, such as a light barrier.

A parcel is *awaited* from `open` until `close`. Its vehicle may drop it at any time in between, even after it
has left and others have unloaded. So a count is credited to a parcel only if no other could have caused it.
"""

from skerry.model.ports import LIFT_PATIENCE_S
from skerry.runtime.drivers.interfaces import Clock, node_clock
from skerry.runtime.drivers.plugins import Place
from skerry.transfer.interlock import HOLD_S

_SLIDE_S = 10.0  # from the end of a drop to the sensor, at most


class ParcelCounter:
    def __init__(self, place: Place, clock: Clock = node_clock) -> None:
        self._clock = clock
        self._awaited: dict[str, bool | None] = {}
        self._unsure: set[str] = set()  # the sensor was blind, and has counted nothing since
        self._last: tuple[int, object] | None = None
        # A drop that was ordered before this start may still be under way.
        self._others_until = clock() + HOLD_S + place.context.handling_s + LIFT_PATIENCE_S

    def read(self, count: int, run: object = None) -> None:
        """Takes a reading. `run` has to change whenever the count is reset or may have missed a parcel."""
        last, self._last = self._last, (count, run)
        if last is None or last == self._last:
            return
        was_blind = last[1] != run
        is_certain = not was_blind and len(self._awaited) == 1 and self._clock() >= self._others_until
        self._unsure = set(self._awaited) if was_blind else set()
        for task, has_passed in self._awaited.items():
            self._awaited[task] = has_passed or is_certain or None

    def open(self, task: str) -> None:
        """Call it just after a reading."""
        self._awaited.setdefault(task, False)

    def has_passed(self, task: str) -> bool | None:
        return self._awaited.get(task)

    def close(self, task: str) -> None:
        if self._awaited.pop(task, None) is False or task in self._unsure:
            self._others_until = max(self._others_until, self._clock() + _SLIDE_S)
