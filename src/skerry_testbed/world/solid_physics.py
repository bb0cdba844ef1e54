"""The physics of a floor whose solid robots have holds.

`Holds` moves the vehicles, in place of trips. A robot that can't drive rolls to its last held cell.
"""

import math
from collections.abc import Callable, Container
from itertools import pairwise

from skerry.floors.floor import Cell
from skerry.floors.routes import cells_of, moves_near_the_line, moves_with_fewest_turns
from skerry.model.node_names import NodeId, name_of
from skerry.model.ports import VehicleRoute, VehicleState
from skerry_testbed.world.bay_physics import BayPhysics
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.holds import Holds
from skerry_testbed.world.leg import Leg
from skerry_testbed.world.physical_events import Fact
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.scanner_physics import ScannerPhysics

_ROUNDING_STEPS = 1e-9


def physics_of(
    fleet_setup: FleetSetup, tell: Callable[[Fact], None], mine: Container[NodeId] | None = None
) -> Physics:
    """The kind that the scenario asks for."""
    if fleet_setup.scenario.scanner:
        return ScannerPhysics(fleet_setup, tell)
    return (
        SolidPhysics(fleet_setup, tell) if fleet_setup.scenario.traffic else Physics(fleet_setup, tell, mine)
    )


class SolidPhysics(BayPhysics):
    def __init__(self, fleet_setup: FleetSetup, tell: Callable[[Fact], None]) -> None:
        floor, equipment, scenario = fleet_setup.floor, fleet_setup.equipment, fleet_setup.scenario
        assert scenario.traffic
        accel = equipment.accel_m_s2 / floor.cell_m
        self.holds = Holds(
            floor.ground,
            fleet_setup.start_cells,
            [Leg(speed_m_s / floor.cell_m, accel) for speed_m_s in fleet_setup.speeds_m_s],
            turn_s=equipment.turn_s,
            sense_s=scenario.traffic.sense_s,
            sight_steps=scenario.traffic.sight_m / floor.cell_m + _ROUNDING_STEPS,
            rng=scenario.rng("ties"),
        )
        super().__init__(fleet_setup, tell, self.holds)
        self._routes: dict[NodeId, VehicleRoute] = {}  # the last that each robot gave, until a goal or a stop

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

    def follow(self, robot: NodeId, route: VehicleRoute, now: float) -> None:
        """It joins the route at its last held cell, and stops on that if the route doesn't have it."""
        known = self._routes.get(robot)
        if route is known or route == known or not self._can_drive(robot):
            return
        last = self.holds.vehicle(robot, now).last
        cells = route[route.index(last) :] if last in route else (last,)
        for cell, onward in pairwise(cells):
            if not self._floor.may_move(cell, onward):
                raise ValueError(f"{name_of(robot)} was sent from cell {cell} to {onward}, which is no move")
        self._routes[robot] = route
        self.holds.follow(robot, cells[1:], now)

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

    def _has_route(self, robot: NodeId, now: float) -> bool:
        return self.holds.vehicle(robot, now).has_route

    def _works_until_s(self, robot: NodeId, now: float) -> float:
        vehicle = self.holds.vehicle(robot, now)
        return vehicle.free_s if vehicle.standing or self.active_faults.frozen else math.inf

    def _resting_cell(self, robot: NodeId) -> Cell | None:
        held = self.holds.vehicles[robot].held
        return held[0] if len(held) == 1 else None

    def _stop(self, robot: NodeId, now: float) -> None:
        self._routes.pop(robot, None)
        self.holds.follow(robot, (), now)
        super()._stop(robot, now)
