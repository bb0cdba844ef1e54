"""Where all robots are at one instant, as arrays."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId


class Positions:
    def __init__(self, robots: int, points: NDArray[np.float64]) -> None:
        self.xy = np.empty((2, robots))
        """In cells."""
        self.cells = np.empty(robots, np.int32)
        """The nearer one, for a robot that is between two."""
        self._xy: Any = self.xy.data
        self._cells = self.cells.data
        self._points: Any = points.data

    def put(self, robot: NodeId, behind: Cell, coming: Cell, part: float) -> None:
        """It has come that part of the way from one cell to the next."""
        x, y = self._points[0, behind], self._points[1, behind]
        self._xy[0, robot] = x + (self._points[0, coming] - x) * part
        self._xy[1, robot] = y + (self._points[1, coming] - y) * part
        self._cells[robot] = behind if part < 0.5 else coming
