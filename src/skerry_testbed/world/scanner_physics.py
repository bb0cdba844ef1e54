"""The physics of a floor whose vehicles have only scanners. `ScannerFleet` moves them.

A vehicle finds no way by itself, and drives only what its robot has released. If its robot pauses, it drives
out its base. If its robot crashes, it does that or brakes to a stop where it is, as a last will or a power
cut has it. One that runs flat always stops where it is.
"""

import math
from collections.abc import Callable

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.orders import Order, Progress
from skerry.model.ports import VehicleState
from skerry.transfer.hardware import Lift
from skerry_testbed.history import events
from skerry_testbed.world.bay_physics import BayPhysics
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.physical_events import Fact
from skerry_testbed.world.scanner_fleet import ScannerFleet


class ScannerPhysics(BayPhysics):
    def __init__(self, fleet_setup: FleetSetup, tell: Callable[[Fact], None]) -> None:
        scenario, equipment = fleet_setup.scenario, fleet_setup.equipment
        assert scenario.scanner and equipment.scanner
        self.fleet = ScannerFleet(
            fleet_setup.floor,
            fleet_setup.start_cells,
            fleet_setup.speeds_m_s,
            equipment.scanner,
            accel_m_s2=equipment.accel_m_s2,
            turn_s=equipment.turn_s,
            rng=scenario.rng("vehicles"),
        )
        super().__init__(fleet_setup, tell, self.fleet)
        self._order_s, self._rng = scenario.scanner.order_s, scenario.rng("lifts")
        self.stopping_share = 0.5
        """Of the crashes of a robot, at which its vehicle stops where it is."""
        self._crashes = scenario.rng("crashes")
        self._lifts_ordered: dict[NodeId, tuple[str, float]] = {}  # by robot: the id, and when it can begin

    def drive(self, robot: NodeId, goal: Cell, now: float) -> None:
        """A goal is no order, so the vehicle goes on with its base."""

    def release(self, robot: NodeId, order: Order, now: float) -> None:
        """An order that a robot gave just before it stopped still arrives."""
        if robot not in self.flat and robot not in self._towing.towed:
            self.fleet.release(robot, order, now)

    def begin_lift(self, robot: NodeId, lift: Lift, now: float) -> None:
        """A lift is as late as any other order."""
        if self._lifts_ordered.get(robot, ("",))[0] != lift.id:
            self._lifts_ordered[robot] = lift.id, now + self._rng.uniform(*self._order_s)
        if now < (begins_s := max(self._lifts_ordered[robot][1], self._retry_s.get(robot, now))):
            self.wake(robot, begins_s)
        else:
            super().begin_lift(robot, lift, now)

    def state(self, robot: NodeId, now: float) -> VehicleState:
        """It has a goal until it has done all that it was told."""
        vehicle = self.fleet.vehicle(robot, now)
        return VehicleState(
            vehicle.cell,
            vehicle.last_cell() if vehicle.is_busy() else None,
            0.0,
            vehicle.top,
            self.parcels.deck(robot),
            self.handling(robot, now),
            self.active_faults.frozen,
            charge=self._batteries.charge(robot, now) if self._batteries else 1.0,
            docking=self.docking(robot),
        )

    def progress(self, robot: NodeId) -> Progress:
        return self.fleet.vehicles[robot].progress()

    def take_blocks(self, now: float) -> list[events.Event]:
        return [*super().take_blocks(now), self.fleet.poses.take(self.fleet.advance(now))]

    def _has_route(self, robot: NodeId, now: float) -> bool:
        return self.fleet.vehicle(robot, now).has_somewhere_to_go()

    def _works_until_s(self, robot: NodeId, now: float) -> float:
        return math.inf if self.fleet.vehicle(robot, now).driving else self._handled_s[robot]

    def _resting_cell(self, robot: NodeId) -> Cell | None:
        return self.fleet.stands_on(robot, 0.0)

    def _attend(self, robot: NodeId, now: float) -> None:
        super()._attend(robot, now)
        if not self._can_drive(robot):
            self.fleet.note_what_it_bars(robot, now)

    def _come_up(self, robot: NodeId, now: float) -> None:
        """The robot may have forgotten the goal that its last order named."""
        self.fleet.vehicle(robot, now).head_for(None, self.fleet.advance(now))
        super()._come_up(robot, now)

    def _stop(self, robot: NodeId, now: float) -> None:
        has_crashed = robot in self.active_faults.suffering("crash")
        if robot in self.flat or (has_crashed and self._crashes.random() < self.stopping_share):
            self.fleet.cancel(robot, now)
        super()._stop(robot, now)
