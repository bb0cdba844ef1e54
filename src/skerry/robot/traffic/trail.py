"""Since when a robot has got nowhere: all that it has driven since then lies within `ACROSS_M`."""

from collections.abc import Callable
from itertools import pairwise, starmap

from skerry.floors.floor import Cell

ACROSS_M = 6.0


class Trail:
    def __init__(self, apart_m: Callable[[Cell, Cell], float], cell: Cell, now: float) -> None:
        self.since = now
        self._apart_m = apart_m
        self._cell = cell
        self._left_at: dict[Cell, float] = {}  # the earliest first

    @property
    def driven_m(self) -> float:
        """Since then. A cell counts once, so going round in circles adds nothing."""
        return sum(starmap(self._apart_m, pairwise((*self._left_at, self._cell))))

    def extend(self, cell: Cell, now: float) -> None:
        if cell == self._cell:
            return
        left_at = self._left_at
        left_at.pop(self._cell, None)
        left_at[self._cell], self._cell = now, cell
        self.since = self._last_far_from(cell)
        self._left_at = {one: at for one, at in left_at.items() if at > self.since}

    def since_on(self, cell: Cell, now: float) -> float:
        """What `since` will be once it has driven there."""
        return now if self._apart_m(self._cell, cell) > ACROSS_M else self._last_far_from(cell)

    def _last_far_from(self, cell: Cell) -> float:
        for one, at in reversed(self._left_at.items()):
            if self._apart_m(one, cell) > ACROSS_M:
                return max(self.since, at)
        return self.since
