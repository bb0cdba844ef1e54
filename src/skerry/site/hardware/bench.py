"""A chassis with no wheels, for trying a site out on a bench: it dead-reckons, and nothing ever blocks it."""

from collections import deque

from skerry.hub.floor import Cell, Floor
from skerry.site.hardware.chassis import Aim, Lift, Pose, route

_LONGEST_TICK_S = 0.5  # a longer gap was a pause, and a paused robot stands still


class BenchChassis:
    def __init__(self, floor: Floor, cell: Cell, speed_m_s: float, handling_s: float) -> None:
        self.speed_m_s = speed_m_s
        self._floor = floor
        self._handling_s = handling_s
        self._cell = cell
        self._aim: Aim = None
        self._ahead: deque[Cell] = deque()
        self._spent_s = 0.0  # on the lift, or on the way to the next cell
        self._then: float | None = None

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
        done = self._spent_s >= self._handling_s if isinstance(aim, Lift) else not self._ahead
        return Pose(self._cell, done)
