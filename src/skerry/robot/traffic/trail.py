"""Since when a robot has got nowhere: all that it has driven since then lies within `ACROSS_M`."""

from skerry.model.floor import Cell, Floor

ACROSS_M = 6.0


class Trail:
    def __init__(self, floor: Floor, cell: Cell, now: float) -> None:
        self.since = now
        self._point = floor.ground.point
        self._across_squared = (ACROSS_M / floor.cell_m) ** 2
        self._cell = cell
        self._left_at: dict[tuple[float, float], float] = {}  # by point, the earliest first

    def extend(self, cell: Cell, now: float) -> None:
        if cell == self._cell:
            return
        left_at, last = self._left_at, self._point(self._cell)
        left_at.pop(last, None)
        left_at[last], self._cell = now, cell
        column, row = self._point(cell)
        for (x, y), at in list(left_at.items()):
            if at <= self.since or (y - row) ** 2 + (x - column) ** 2 > self._across_squared:
                self.since = max(self.since, left_at.pop((x, y)))
