"""Where all robots are at one instant, as arrays."""

from typing import Any

import numpy as np

from skerry.model.floor import Cell
from skerry.model.node_names import NodeId


class Positions:
    def __init__(self, robots: int, width: int) -> None:
        self.xy = np.empty((2, robots))
        """In cells."""
        self.cells = np.empty(robots, np.int32)
        """The nearer one, for a robot that is between two."""
        self._xy: Any = self.xy.data
        self._cells = self.cells.data
        self._width = width

    def put(self, robot: NodeId, behind: Cell, coming: Cell, part: float) -> None:
        """It has come that part of the way from one cell to the next."""
        x, y = behind % self._width, behind // self._width
        self._xy[0, robot] = x + (coming % self._width - x) * part
        self._xy[1, robot] = y + (coming // self._width - y) * part
        self._cells[robot] = behind if part < 0.5 else coming
