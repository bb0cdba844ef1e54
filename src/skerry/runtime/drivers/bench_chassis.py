"""A chassis with no wheels, for trying a site out on a bench: it dead-reckons, and nothing ever blocks it."""

import math
from collections import deque
from itertools import pairwise

import numpy as np

from skerry.floors.floor import Cell, Floor
from skerry.floors.routes import route
from skerry.model.ports import NodeContext
from skerry.transfer.hardware import Aim, Lift, Pose

_LONGEST_TICK_S = 0.5  # a longer gap was a pause, and a paused robot stands still


def pushed_clear(floor: Floor, cell: Cell) -> Cell:
    """A bench vehicle in an aisle that has been closed is pushed out of it, to the nearest open cell."""
    if floor.reachable[cell]:
        return cell
    cells: list[Cell] = np.flatnonzero(floor.reachable).tolist()
    return min(cells, key=lambda other: math.dist(floor.xy(other), floor.xy(cell)))


class BenchChassis:
    """A `Chassis` that moves along its route at a constant speed."""

    def __init__(self, floor: Floor, cell: Cell, speed_m_s: float, handling_s: float) -> None:
        self.speed_m_s = speed_m_s
        self._floor = floor
        self._handling_s = handling_s
        self._cell = cell
        self._aim: Aim = None
        self._ahead: deque[Cell] = deque()
        self._spent_s = 0.0  # on the lift, or on the way to the next cell
        self._then: float | None = None
        self._last_lift = ""

    def on_plan(self, context: NodeContext) -> None:
        self._floor, self._handling_s = context.floor, context.handling_s
        floor, way = self._floor, (self._cell, *self._ahead)
        if not (floor.reachable[list(way)].all() and all(floor.may_move(*step) for step in pairwise(way))):
            self._cell, self._aim, self._ahead = pushed_clear(self._floor, self._cell), None, deque()

    def pursue(self, aim: Aim, now: float) -> Pose:
        if self._then is not None:
            self._spent_s += min(now - self._then, _LONGEST_TICK_S)
        self._then = now
        cell_s = self._floor.cell_m / self.speed_m_s
        while self._ahead and self._spent_s >= cell_s:
            self._cell = self._ahead.popleft()
            self._spent_s -= cell_s
        if aim != self._aim:
            self._aim, self._spent_s = aim, 0.0
            self._ahead = deque(route(self._floor, self._cell, aim)[1:] if isinstance(aim, Cell) else ())
        if isinstance(aim, Lift):
            self._last_lift = aim.id
        done = self._spent_s >= self._handling_s if isinstance(aim, Lift) else not self._ahead
        return Pose(self._cell, done, last_lift=self._last_lift)
