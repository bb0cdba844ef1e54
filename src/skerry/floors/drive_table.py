"""Reads single drives from a floor's tables. A call of NumPy takes longer than hundreds of these do, when
caches are cold, and would work out the drive to every station of the site."""

from bisect import insort

from skerry.floors.floor import Cell, Field
from skerry.model.equipment import Equipment

_COLUMNS = 1 << 16


class DriveTable:
    """One row for each cell, and one column for each station or charger. `travel_times` has the formula."""

    def __init__(self, steps: Field, legs: Field | None, cell_m: float, equipment: Equipment) -> None:
        self._columns = steps.shape[1]
        self._steps, self._legs = steps.ravel().data, (steps if legs is None else legs).ravel().data
        self._has_legs, self._cell_m, self._traffic_factor = (
            legs is not None,
            cell_m,
            equipment.traffic_factor,
        )
        self._turn_s, self._accel_m_s2 = equipment.turn_s, equipment.accel_m_s2 or float("inf")

    def time_s(self, cell: Cell, column: int, speed_m_s: float) -> float:
        if not 0 <= column < self._columns:
            raise IndexError(column)
        at = cell * self._columns + column
        time_s: float = self._steps[at] * (self._cell_m / speed_m_s)
        if self._has_legs:
            time_s += self._legs[at] * (self._turn_s + speed_m_s / self._accel_m_s2)
        return time_s * self._traffic_factor

    def nearest(self, cell: Cell, count: int, first: int) -> list[int]:
        """The columns with the fewest steps, in order. They are numbered from `first`."""
        keys: list[int] = []
        row, farthest = cell * self._columns, _COLUMNS * _COLUMNS
        for column in range(self._columns if count else 0):
            key = self._steps[row + column] * _COLUMNS + column
            if key < farthest:
                insort(keys, key)
                if len(keys) >= count:
                    del keys[count:]
                    farthest = keys[-1]
        return [first + key % _COLUMNS for key in keys]
