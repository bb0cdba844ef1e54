"""The physics of a floor whose robots are solid. It needs all of them on one machine.

`Holds` moves the vehicles, in place of trips. Berths and chargers are cells, so holding the cell is all that
there is to having one. A robot that can't drive rolls to its last held cell, and `Towing` takes it away.
Parcels, lifts, faults and batteries are as in `Physics`.
"""

import math
from collections.abc import Callable, Container
from itertools import pairwise

from skerry.floors.floor import Cell
from skerry.floors.routes import cells_of, moves_near_the_line, moves_with_fewest_turns
from skerry.model.node_names import Kind, NodeId, name_of
from skerry.model.ports import Docking, Route, VehicleState
from skerry.transfer.hardware import Lift
from skerry_testbed.history import events
from skerry_testbed.world import physical_events as facts
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.holds import Holds
from skerry_testbed.world.leg import Leg
from skerry_testbed.world.physical_events import Fact
from skerry_testbed.world.physics import REPORT_S, Physics
from skerry_testbed.world.towing import Towing

_ROUNDING_STEPS = 1e-9


def physics_of(
    fleet_setup: FleetSetup, tell: Callable[[Fact], None], mine: Container[NodeId] | None = None
) -> Physics:
    """The kind that the scenario asks for."""
    return (
        SolidPhysics(fleet_setup, tell) if fleet_setup.scenario.traffic else Physics(fleet_setup, tell, mine)
    )


class SolidPhysics(Physics):
    def __init__(self, fleet_setup: FleetSetup, tell: Callable[[Fact], None]) -> None:
        super().__init__(fleet_setup, tell)
        floor, equipment, scenario = fleet_setup.floor, fleet_setup.equipment, fleet_setup.scenario
        assert scenario.traffic and fleet_setup.layout
        accel, bays = equipment.accel_m_s2 / floor.cell_m, fleet_setup.layout.bays
        self.bodies = self.holds = Holds(
            floor.ground,
            fleet_setup.start_cells,
            [Leg(speed_m_s / floor.cell_m, accel) for speed_m_s in fleet_setup.speeds_m_s],
            turn_s=equipment.turn_s,
            sense_s=scenario.traffic.sense_s,
            sight_steps=scenario.traffic.sight_m / floor.cell_m + _ROUNDING_STEPS,
            rng=scenario.rng("ties"),
        )
        bay_cells = {cell for bay in bays.values() for cell in (*bay.berths, *bay.line)}
        self._towing = Towing(floor, self.holds, bay_cells, scenario.traffic.tow_s)
        self._berth_of = {cell: station for station, bay in bays.items() for cell in bay.berths}
        self._routes: dict[
            NodeId, Route
        ] = {}  # the last that each robot gave, until it gives a goal or stops
        self._plugged: dict[NodeId, tuple[Cell, float]] = {}  # by robot: its charger, and since when

    # Vehicles.

    def drive(self, robot: NodeId, goal: Cell, now: float) -> None:
        floor, vehicle = self._floor, self.holds.vehicle(robot, now)
        if not (floor.has_cell(goal) and floor.free.flat[goal]):
            raise ValueError(f"{name_of(robot)} was sent to cell {goal}, which is not on the floor")
        if not self._can_drive(robot) or goal == vehicle.goal:
            return
        if self.fleet_setup.equipment.has_body:
            moves = moves_with_fewest_turns(floor, vehicle.last, goal, vehicle.heading)
        else:
            moves = moves_near_the_line(floor, vehicle.last, goal)
        self._routes.pop(robot, None)
        self.holds.follow(robot, cells_of(floor, vehicle.last, moves)[1:], now)

    def follow(self, robot: NodeId, route: Route, now: float) -> None:
        """It joins the route at its last held cell, and stops on that if the route doesn't have it."""
        if not self._can_drive(robot) or route == self._routes.get(robot):
            return
        last = self.holds.vehicle(robot, now).last
        cells = route[route.index(last) :] if last in route else (last,)
        for cell, onward in pairwise(cells):
            if not self._floor.may_move(cell, onward):
                raise ValueError(f"{name_of(robot)} was sent from cell {cell} to {onward}, which is no move")
        self._routes[robot] = route
        self.holds.follow(robot, cells[1:], now)

    def begin_lift(self, robot: NodeId, lift: Lift, now: float) -> None:
        station = self._berth_of.get(lift.cell)
        if station is None or (lift.station == "reject" and station < Kind.EJECT):
            return
        is_free = self._can_drive(robot) and not self.handling(robot, now)
        if is_free and self.holds.stands_on(robot, now) == lift.cell:
            self._decide(facts.LiftBegan(now, robot, lift))
            self.holds.stay(robot, now + self._handling_s, now)

    def state(self, robot: NodeId, now: float) -> VehicleState:
        vehicle = self.holds.vehicle(robot, now)
        steps = vehicle.leg.end - self.holds.done(robot, now) + vehicle.unheld
        return VehicleState(
            self.holds.cell(robot, now),
            vehicle.goal if vehicle.has_route else None,
            steps * self._floor.cell_m,
            self.fleet_setup.speeds_m_s[robot],
            self.parcels.deck(robot),
            self.handling(robot, now),
            self.active_faults.frozen,
            charge=self._batteries.charge(robot, now) if self._batteries else 1.0,
            docking=self.docking(robot),
            stop_cell=vehicle.last,
            sight=self.holds.sight(robot, now),
        )

    @property
    def next_s(self) -> float:
        return 0.0 if self.holds.changed else min(super().next_s, self.holds.next_s)

    def reports(self, now: float) -> list[tuple[NodeId, VehicleState]]:
        self.holds.advance(now)
        for robot in sorted(self.holds.changed):
            self.wake(robot, 0.0)
        self.holds.changed.clear()
        return super().reports(now)

    def take_holds(self, now: float) -> events.Holds:
        return self.holds.log.take(self.holds.advance(now))

    # Docks.

    def is_clear(self, station: NodeId, now: float) -> bool:
        """Only a vehicle that has a berth can be asked to lift."""
        return True

    def docked(self, robot: NodeId, station: NodeId, now: float) -> bool:
        cell = self.holds.stands_on(robot, now) if robot in self.fleet_setup.robots else None
        return cell is not None and self._berth_of.get(cell) == station

    def docking(self, robot: NodeId) -> Docking:
        held = self.holds.vehicles[robot].held
        if len(held) == 1 and held[0] in self._berth_of:
            return Docking.IN_BERTH
        return Docking.ON_CHARGER if robot in self._plugged else Docking.NONE

    def _station_at(self, cell: Cell) -> NodeId | None:
        return self._berth_of.get(cell)

    # Faults and batteries.

    def _attend(self, robot: NodeId, now: float) -> None:
        self._notice_flat(robot, now)
        if self._towing.attend(robot, now):
            self._tell(facts.Towed(now, robot))
        self.wake(robot, self._towing.due_s(robot))
        vehicle = self.holds.vehicle(robot, now)
        if vehicle.has_route and self._can_drive(robot):
            self.wake(robot, now + REPORT_S)
        if not self._batteries:
            return
        cell = self.holds.stands_on(robot, now)
        if robot in self._plugged and self._plugged[robot][0] != cell:
            del self._plugged[robot]
        if cell in self._chargers and not vehicle.has_route and self._can_drive(robot):
            self._plugged.setdefault(robot, (vehicle.last, now))
        drives = not (vehicle.standing or self.active_faults.frozen)
        on_charger_since_s = self._plugged[robot][1] if robot in self._plugged else math.inf
        self._update_battery(robot, now, math.inf if drives else vehicle.free_s, on_charger_since_s)

    def _stop(self, robot: NodeId, now: float) -> None:
        self.stops[robot] += 1
        self._routes.pop(robot, None)
        self.holds.follow(robot, (), now)
        self._towing.on_stopped(robot, now)
        self.wake(robot, 0.0)

    def _come_up(self, robot: NodeId, now: float) -> None:
        if robot not in self.flat:
            self._towing.on_recovered(robot, now)
        self.wake(robot, 0.0)

    def _on_freeze(self, now: float) -> None:
        self.holds.freeze(self.active_faults.frozen, now)
        for robot in self.fleet_setup.robots:
            self.wake(robot, 0.0)

    def _can_drive(self, robot: NodeId) -> bool:
        return super()._can_drive(robot) and robot not in self._towing.towed
