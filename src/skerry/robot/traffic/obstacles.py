"""Which cells a robot has found taken again and again on one trip, and has never seen free since.

A robot that gets nowhere drives off and comes back, so it seldom watches a dead one for long at a time. Its
waits before one cell therefore add up. Once they are long enough, it takes the robot there to stay.
"""

from collections.abc import Iterable

from msgspec import Struct

from skerry.floors.floor import Cell

_STAYS_AFTER_S = 20.0
_A_RETURN_S = 7.0  # coming back after so long counts as a wait of that length
_REMEMBERED_S = 300.0


class _Obstacle(Struct):
    met_at: float  # the last time
    watched_s: float = 0.0
    returns: int = 0


class Obstacles:
    def __init__(self) -> None:
        self._met: dict[Cell, _Obstacle] = {}
        self._blocker: Cell | None = None

    def __bool__(self) -> bool:
        return bool(self._met)

    @property
    def staying(self) -> set[Cell]:
        met = self._met.items()
        return {cell for cell, one in met if one.watched_s + one.returns * _A_RETURN_S >= _STAYS_AFTER_S}

    def is_met_again(self, cell: Cell | None) -> bool:
        return cell in self._met and self._met[cell].returns > 0

    def observe(self, blocker: Cell | None, now: float) -> None:
        before, self._blocker = self._blocker, blocker
        self.forget([cell for cell, one in self._met.items() if now > one.met_at + _REMEMBERED_S])
        if blocker is None:
            return
        one = self._met.setdefault(blocker, _Obstacle(now))
        if blocker == before:
            one.watched_s += now - one.met_at
        elif now >= one.met_at + _A_RETURN_S:
            one.returns += 1
        one.met_at = now

    def take_to_stay(self, cell: Cell, now: float) -> None:
        self._met[cell] = _Obstacle(now, _STAYS_AFTER_S)

    def forget(self, cells: Iterable[Cell]) -> None:
        for cell in cells:
            self._met.pop(cell, None)

    def begin_a_trip(self) -> None:
        self.forget(self._met.keys() - {self._blocker})
