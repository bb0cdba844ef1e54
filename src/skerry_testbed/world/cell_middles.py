"""Where a floor's cells lie in the metres of an order, and on which level."""

from functools import lru_cache
from math import atan2, dist, pi

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.graph import Graph
from skerry.floors.waypoints import node_at
from skerry.model.orders import Point


@lru_cache(maxsize=2)
def _points_of(floor: Floor) -> dict[Cell, Point]:
    """Those that have been asked for. All robots of a simulation share them."""
    return {}


class CellMiddles:
    def __init__(self, floor: Floor) -> None:
        self._floor = floor
        self._points = _points_of(floor)
        self._levels: dict[tuple[str, str], int] = {}

    def point(self, cell: Cell) -> Point:
        if (point := self._points.get(cell)) is None:
            node = node_at(self._floor, cell)
            point = self._points[cell] = Point(node.x, node.y, cell)
        return point

    def distance_m(self, cell: Cell, x_m: float, y_m: float) -> float:
        point = self.point(cell)
        return dist((point.x_m, point.y_m), (x_m, y_m))

    def level(self, cell: Cell) -> int:
        if not isinstance(graph := self._floor.ground, Graph):
            return 0
        node = graph.node_of(cell)
        return self._levels.setdefault((node.level, node.map_id), len(self._levels))

    def heading(self, cell: Cell) -> float:
        """Of a body that is put there: north on a grid, and along a track on a graph."""
        onward = self._floor.ways_out(cell) if self._floor.tracks else []
        if not onward:
            return pi / 2
        here, there = self.point(cell), self.point(onward[0])
        return atan2(there.y_m - here.y_m, there.x_m - here.x_m)

    def as_drawn(self, xy_m: NDArray[np.float64]) -> NDArray[np.float64]:
        """Two rows of metres, as `Ground.points` has them."""
        first, cell_m = self.point(0), self._floor.cell_m
        offsets = (xy_m - [[first.x_m], [first.y_m]]) / [[cell_m], [-cell_m]]
        return np.asarray(self._floor.ground.points[:, :1] + offsets)
