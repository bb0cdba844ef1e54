"""Tells which parcel has gone down a chute whose sensor only counts parcels, such as a light barrier.

A parcel is *awaited* from `open` until `close`. Its vehicle may drop it at any time in between, even after it
has left and others have unloaded. So a count is credited to a parcel only if no other could have caused it,
and only while its drop is due: a later one may be of a parcel that a person has put down the chute.
"""

from math import inf

from skerry.model.ports import LIFT_PATIENCE_S
from skerry.runtime.drivers.interfaces import Clock, node_clock
from skerry.runtime.drivers.plugins import Place
from skerry.transfer.hardware import SLIDE_S
from skerry.transfer.interlock import HOLD_S

_WRAPS_AT = 65_536  # or at a multiple of that


class ParcelCounter:
    def __init__(self, place: Place, clock: Clock = node_clock) -> None:
        self._context = place.context
        self._clock = clock
        self._awaited: dict[str, bool | None] = {}
        self._due_by: dict[str, float] = {}
        self._last: tuple[int, object] | None = None
        self._read_at = -inf
        self._others_until = self._end_of_a_drop()  # one may have been ordered just before this start

    def read(self, count: int, run: object = None) -> None:
        """Takes a reading. `run` has to change whenever the count is reset or may have missed a parcel."""
        last, self._last = self._last, (count, run)
        since, self._read_at = self._read_at, self._clock()
        if last is None or last == self._last:
            return
        is_one = run == last[1] and (count - last[0]) % _WRAPS_AT == 1
        is_certain = is_one and len(self._awaited) == 1 and since >= self._others_until
        for task, has_passed in self._awaited.items():
            self._awaited[task] = has_passed or (is_certain and self._read_at < self._due_by[task]) or None

    def open(self, task: str) -> None:
        """Call it just after a reading. A repeat says that the drop is still due."""
        self._awaited.setdefault(task, False)
        self._due_by[task] = self._end_of_a_drop()

    def has_passed(self, task: str) -> bool | None:
        return self._awaited.get(task)

    def can_tell(self) -> bool:
        """False while waiting would help: another parcel may still come."""
        due = [self._due_by[task] for task, has_passed in self._awaited.items() if not has_passed]
        return self._clock() >= max([self._others_until, *due])

    def close(self, task: str) -> None:
        self._due_by.pop(task, None)
        if not self._awaited.pop(task, True):  # it may still be on its way to the sensor
            self._others_until = max(self._others_until, self._clock() + SLIDE_S)

    def _end_of_a_drop(self) -> float:
        return self._clock() + HOLD_S + self._context.handling_s + LIFT_PATIENCE_S
