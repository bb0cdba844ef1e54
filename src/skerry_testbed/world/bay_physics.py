"""What all floors with solid robots have in common. One `Physics` must have all the robots.

Berths and chargers are cells, so standing on the cell is all that there is to having one. `Towing` takes
away a robot that can't drive. Parcels, lifts, faults and batteries are as in `Physics`.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable

from skerry.floors.floor import Cell
from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import Docking, VehicleState
from skerry.transfer.hardware import Lift
from skerry_testbed.history import events
from skerry_testbed.world import physical_events as facts
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.physical_events import Fact, FaultChange
from skerry_testbed.world.physics import REPORT_S, Physics
from skerry_testbed.world.solid_bodies import SolidBodies
from skerry_testbed.world.towing import Towing


class BayPhysics(Physics, ABC):
    def __init__(self, fleet_setup: FleetSetup, tell: Callable[[Fact], None], solids: SolidBodies) -> None:
        super().__init__(fleet_setup, tell)
        assert fleet_setup.scenario.traffic and fleet_setup.layout
        self.bodies = self._solids = solids
        self._bays = bays = fleet_setup.layout.bays
        bay_cells = {cell for bay in bays.values() for cell in (*bay.berths, *bay.line)}
        self._towing = Towing(fleet_setup.floor, solids, bay_cells, fleet_setup.scenario.traffic.tow_s)
        self._berth_of = {cell: station for station, bay in bays.items() for cell in bay.berths}
        self._plugged: dict[NodeId, tuple[Cell, float]] = {}  # by robot: its charger, and since when

    @abstractmethod
    def _has_route(self, robot: NodeId, now: float) -> bool:
        """Whether its vehicle has somewhere to go."""

    @abstractmethod
    def _works_until_s(self, robot: NodeId, now: float) -> float:
        """Infinite while it drives."""

    @abstractmethod
    def _resting_cell(self, robot: NodeId) -> Cell | None:
        """The cell on which it stands, as of the last call that gave the time."""

    # Vehicles.

    def begin_lift(self, robot: NodeId, lift: Lift, now: float) -> None:
        station = self._berth_of.get(lift.cell)
        if station is None or (lift.station == "reject" and station < Kind.EJECT):
            return
        is_free = self._can_drive(robot) and not self.handling(robot, now)
        if is_free and self._solids.stands_on(robot, now) == lift.cell:
            self._decide(facts.LiftBegan(now, robot, lift))
            self._solids.stay(robot, now + self._handling_s, now)

    @property
    def next_s(self) -> float:
        return 0.0 if self._solids.changed else min(super().next_s, self._solids.next_s)

    def reports(self, now: float) -> list[tuple[NodeId, VehicleState]]:
        self._solids.advance(now)
        while self._solids.changed:
            self.wake(self._solids.changed.pop(), 0.0)
        return super().reports(now)

    def take_blocks(self, now: float) -> list[events.Event]:
        return [self._solids.log.take(self._solids.advance(now))]

    # Docks.

    def is_clear(self, station: NodeId, now: float) -> bool:
        """Only a vehicle that has a berth can be asked to lift."""
        return True

    def docked(self, robot: NodeId, station: NodeId, now: float) -> bool:
        cell = self._solids.stands_on(robot, now) if robot in self.fleet_setup.robots else None
        return cell is not None and self._berth_of.get(cell) == station

    def docking(self, robot: NodeId) -> Docking:
        if self._resting_cell(robot) in self._berth_of:
            return Docking.IN_BERTH
        return Docking.ON_CHARGER if robot in self._plugged else Docking.NONE

    def _station_at(self, cell: Cell) -> NodeId | None:
        return self._berth_of.get(cell)

    # Faults and batteries.

    def _apply_fault(self, change: FaultChange) -> None:
        super()._apply_fault(change)
        if change.kind == "blocked":
            stations = sorted(self.active_faults.suffering("blocked") & self._bays.keys())
            self._solids.block([cell for one in stations for cell in self._bays[one].berths], change.t)

    def _attend(self, robot: NodeId, now: float) -> None:
        self._notice_flat(robot, now)
        if self._towing.attend(robot, now):
            self._tell(facts.Towed(now, robot))
        self.wake(robot, self._towing.due_s(robot))
        has_route = self._has_route(robot, now)
        if has_route and self._can_drive(robot):
            self.wake(robot, now + REPORT_S)
        if not self._batteries:
            return
        cell = self._solids.stands_on(robot, now)
        if robot in self._plugged and self._plugged[robot][0] != cell:
            del self._plugged[robot]
        if cell is not None and cell in self._chargers and not has_route and self._can_drive(robot):
            self._plugged.setdefault(robot, (cell, now))
        on_charger_since_s = self._plugged[robot][1] if robot in self._plugged else math.inf
        self._update_battery(robot, now, self._works_until_s(robot, now), on_charger_since_s)

    def _stop(self, robot: NodeId, now: float) -> None:
        self.stops[robot] += 1
        self._towing.on_stopped(robot, now)
        self.wake(robot, 0.0)

    def _come_up(self, robot: NodeId, now: float) -> None:
        if robot not in self.flat:
            self._towing.on_recovered(robot, now)
        self.wake(robot, 0.0)

    def _on_freeze(self, now: float) -> None:
        self._solids.freeze(self.active_faults.frozen, now)
        for robot in self.fleet_setup.robots:
            self.wake(robot, 0.0)

    def _can_drive(self, robot: NodeId) -> bool:
        return super()._can_drive(robot) and robot not in self._towing.towed
