"""How much shelving lies on the straight line between two cells' centres.

The cells that a line crosses, and its length in each, depend only on the offset between its ends. They are
worked out once for every offset in range; a link's shelving is then a gather and a dot product.
"""

import math
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skerry.model.floor import Floor


class Shelving:
    def __init__(self, floor: Floor, range_m: float) -> None:
        # Robots between cells are up to half a cell from the centre, each.
        reach = math.ceil(range_m / floor.cell_m) + 1
        across, down = min(reach, floor.width - 1), min(reach, floor.height - 1)
        ys, xs, lengths = _lines(across, down)
        self._crossed = (ys * floor.width + xs).astype(np.int32)
        self._lengths_m = (lengths * floor.cell_m).astype(np.float32)
        self._steel = (~floor.free).ravel()
        # With these, a difference of two cells' keys is the row of their offset.
        y, x = np.divmod(np.arange(floor.free.size), floor.width)
        self._keys = y * (2 * across + 1) + x
        self._centre = len(lengths) // 2

    def between_m(self, a: NDArray[np.int32], b: NDArray[np.int32]) -> NDArray[np.float32]:
        rows = self._keys[b] - self._keys[a] + self._centre
        steel = self._steel.take(self._crossed.take(rows, axis=0) + a[:, None])
        metres: NDArray[np.float32] = np.einsum("ij,ij->i", self._lengths_m.take(rows, axis=0), steel)
        return metres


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
