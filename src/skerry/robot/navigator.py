"""Turns the place of a robot's job into drive orders. Nothing else in a robot's node gives one.

It sends the vehicle straight there, and leaves the route to the vehicle. It sends it elsewhere only to give
way at a berth or a charger (`berth_yielding.py`), or to leave an aisle that a new plan closes.
"""

from math import inf
from typing import NamedTuple

from skerry.model.floor import Cell, Floor
from skerry.model.ports import Vehicle, VehicleState
from skerry.robot.berth_yielding import BerthYielding, Turns

_REORDER_S = 0.5


class _Order(NamedTuple):
    cell: Cell
    at: float


class Navigator:
    def __init__(self, floor: Floor, vehicle: Vehicle) -> None:
        self._vehicle = vehicle
        self._yielding = BerthYielding(floor)
        self._order: _Order | None = None  # the last one
        self.way_out: Cell | None = None
        """From an aisle that is closed in a plan which the robot has yet to adopt."""
        self.due = inf
        """When `steer` is to be called again, if no vehicle report comes first."""

    def on_floor(self, floor: Floor) -> None:
        self._yielding = BerthYielding(floor)

    def steer(self, state: VehicleState, target: Cell | None, turns: Turns, now: float) -> bool:
        """Gives the vehicle its order. True if the robot means to stay on the cell where it is."""
        self.due = inf
        if state.charge <= 0:
            return False
        if self.way_out is not None:
            self._drive(state, self.way_out, now)
            return False
        aside = self._yielding.steer(state, target, turns, now)
        self.due = self._yielding.due
        if (cell := target if aside is None else aside) is not None:
            self._drive(state, cell, now)
        elif self._order is not None:
            self._order = None
            self._vehicle.drive(state.cell)
        return aside is None and target in (state.cell, None)

    def _drive(self, state: VehicleState, cell: Cell, now: float) -> None:
        """Orders until the vehicle's reports agree, since a pause clears its goal."""
        order = self._order or _Order(cell, -inf)
        if order.cell == cell and (state.cell if state.goal is None else state.goal) == cell:
            return
        if order.cell != cell or now >= order.at + _REORDER_S:
            self._order = order = _Order(cell, now)
            self._vehicle.drive(cell)
        self.due = min(self.due, order.at + _REORDER_S)
