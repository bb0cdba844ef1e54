"""Turns the place of a robot's job into drive orders. Nothing else in a robot's node gives one.

Solid robots have the navigator in `traffic/`. The one here is for vehicles that find their own way. It sends
the vehicle straight there, and leaves the route to the vehicle. It sends it elsewhere only to give
way at a berth or a charger (`berth_yielding.py`), or to leave an aisle that a new plan closes.
"""

from collections.abc import Collection
from math import inf
from typing import NamedTuple, Protocol

from skerry.floors.floor import Cell
from skerry.model.ports import NodeContext, Vehicle, VehicleState
from skerry.net.radio.logical_clock import LogicalClock
from skerry.robot.berth_yielding import BerthYielding, Turns
from skerry.robot.traffic import TrafficNavigator

_REORDER_S = 0.5


class Navigator(Protocol):
    """How long a drive will take is for `NodeContext.travel` to say, which allows for traffic."""

    way_out: Cell | None
    """From an aisle that is closed in a plan which the robot has yet to adopt."""
    crowded: Collection[Cell]
    """Cells that routes are to go round, where that is not much longer."""
    due: float
    """When `steer` is to be called again, if no vehicle report comes first."""
    held_up_until: float
    """Until then, the robot's reports say that another has stood in its way."""
    clock: LogicalClock
    """Lights run by it. The robot's node keeps it in step with the others'."""

    @property
    def waits_at(self) -> Cell | None:
        """For the robot's reports: the cell that is taken, while the robot is held up."""

    def on_plan(self) -> None: ...

    def locate(self, state: VehicleState) -> VehicleState:
        """Is shown each report of the vehicle, and gives it in the robot's terms: one that has a berth or
        waits for one is on the station's cell, and the goal is the place of its job."""

    def drives_on(self, state: VehicleState, now: float) -> bool:
        """Is shown a report in which only the vehicle's place and sight have changed. True if that needs no
        steering."""

    def steer(self, state: VehicleState, target: Cell | None, turns: Turns, now: float) -> bool:
        """Gives the vehicle its order. True if the robot means to stay on the cell where it is.

        The target is a station's cell for any of its berths, a charger's cell to charge there, or None to
        wait out of the way nearby. `state` is what `locate` last gave.
        """


def navigator_for(context: NodeContext, vehicle: Vehicle) -> Navigator:
    return (TrafficNavigator if context.equipment.is_solid else DirectNavigator)(context, vehicle)


class _Order(NamedTuple):
    cell: Cell
    at: float


class DirectNavigator:
    waits_at: Cell | None = None

    def __init__(self, context: NodeContext, vehicle: Vehicle) -> None:
        self._context = context
        self._floor = floor = context.floor
        self._vehicle = vehicle
        self._yielding = BerthYielding(floor)
        self._order: _Order | None = None  # the last one
        self.way_out: Cell | None = None
        self.crowded: Collection[Cell] = ()
        self.due, self.held_up_until = inf, -inf
        self.clock = LogicalClock()

    def on_plan(self) -> None:
        if self._floor is not self._context.floor:
            self._floor = self._context.floor
            self._yielding = BerthYielding(self._floor)

    def locate(self, state: VehicleState) -> VehicleState:
        return state

    def drives_on(self, state: VehicleState, now: float) -> bool:
        return False

    def steer(self, state: VehicleState, target: Cell | None, turns: Turns, now: float) -> bool:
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
