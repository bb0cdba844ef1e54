# cython: boundscheck=False, wraparound=False, initializedcheck=False
"""How much shelving lies on the straight line between two cells' centres.

The cells that a line crosses, and its length in each, depend only on the offset between its ends. They are
worked out once for every offset in range; a link's shelving is then a walk along that list.
A LIF layout tells of no shelving, so it has none.
"""

import math
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor

_LEAST_CELLS = 1e-9  # a line that only touches a cell's corner doesn't cross it


class Shelving:
    def __init__(self, floor: Floor, range_m: float, shelf_cost_m: float) -> None:
        # Robots between cells are up to half a cell from the centre, each.
        reach = 0 if floor.tracks else math.ceil(range_m / floor.cell_m) + 1
        across, down = min(reach, floor.width - 1), min(reach, floor.height - 1)
        ys, xs, lengths = _lines(across, down)
        crossed = lengths > _LEAST_CELLS
        self._starts = np.append(0, crossed.sum(axis=1).cumsum()).data
        self._crossed = (ys * floor.width + xs)[crossed].data
        # Sums of such short numbers are exact, so equal lines get equal results.
        self._lengths_m = (lengths[crossed] * floor.cell_m).astype(np.float32).data
        self._steel = (~floor.free).ravel().data
        # With these, a difference of two cells' keys is the row of their offset.
        y, x = np.divmod(np.arange(floor.free.size), floor.width)
        self._keys = ((y * (2 * across + 1) + x) * bool(reach)).data
        self._centre = len(lengths) // 2
        self._cost = shelf_cost_m

    def used_m(self, a: Cell, b: Cell, line_m: float, most_m: float) -> float:
        """The range that a line of that length between two cells uses up. It stops counting at `most_m`."""
        row, steel_m = self._keys[b] - self._keys[a] + self._centre, 0.0
        for at in range(self._starts[row], self._starts[row + 1]):
            if self._steel[a + self._crossed[at]]:
                steel_m += self._lengths_m[at]
                if line_m + self._cost * steel_m > most_m:
                    break
        return line_m + self._cost * steel_m


@lru_cache(maxsize=4)
def _lines(across: int, down: int) -> tuple[NDArray[np.intp], NDArray[np.intp], NDArray[np.float64]]:
    """For each offset, in reading order: the y and x of the cells crossed, and the length in each."""
    dy, dx = (axis.reshape(-1, 1) for axis in np.mgrid[-down : down + 1, -across : across + 1])
    # The shares of the way at which the line leaves a column or a row; 1 where there are no more.
    borders = [np.zeros(dx.shape), np.ones(dx.shape)] + [
        np.minimum((np.arange(most) + 0.5) / np.maximum(abs(offset), 0.5), 1)
        for offset, most in ((dx, across), (dy, down))
    ]
    cuts = np.sort(np.hstack(borders), axis=1)
    middles = (cuts[:, 1:] + cuts[:, :-1]) / 2
    ys, xs = (np.rint(middles * offset).astype(np.intp) for offset in (dy, dx))
    return ys, xs, np.diff(cuts, axis=1) * np.hypot(dx, dy)
