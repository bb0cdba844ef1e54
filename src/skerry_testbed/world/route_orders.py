"""Drives a vehicle that has only a scanner along its robot's routes, as the VDA 5050 driver does.

It releases some metres of the route at a time, at full speed, and cancels the order if the route changes
within the base. Once the vehicle has stood for a while, it tells the robot that the next cell is taken.
Nothing in this keeps vehicles apart (bug 2021).
"""

import cmath
from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from skerry.floors.floor import Cell, Floor
from skerry.floors.routes import route as shortest_route
from skerry.model.node_names import NodeId
from skerry.model.orders import ON_A_POINT_M, Order, Point, Progress
from skerry.model.ports import Route
from skerry.transfer.hardware import Aim, Lift, Pose
from skerry_testbed.world.cell_middles import CellMiddles
from skerry_testbed.world.emulated_hardware import EmulatedChassis, OrderedChassis
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.hardware import Pursue

_LEAD_M, _BASE_M = 4.0, 6.0  # a base that is down to the first is extended to the second
_BLOCKED_S = 4.0
_STOPPED_S = 1.0  # by something in its protective field
_REMEMBERED_S = 8.0


def chassis_of(fleet_setup: FleetSetup, robot: NodeId, tell: Callable[[Pursue], None]) -> EmulatedChassis:
    """The kind that the scenario asks for."""
    speed_m_s = fleet_setup.speeds_m_s[robot]
    if fleet_setup.scenario.scanner:
        return RoutedChassis(speed_m_s, tell, fleet_setup.floor)
    return EmulatedChassis(speed_m_s, tell)


class RoutedChassis(OrderedChassis):
    def __init__(self, speed_m_s: float, tell: Callable[[Pursue], None], floor: Floor) -> None:
        super().__init__(speed_m_s, tell)
        self._floor, self._middles = floor, CellMiddles(floor)
        self._wanted: tuple[Cell | None, Route] = None, ()
        self._cells: list[Cell] = []  # one for each point of the order, released or not
        self._released = 0
        self._stood_at, self._stands_since = (-1, 0), inf
        self._seen_at: dict[Cell, float] = {}

    def follow(self, route: Route, now: float) -> Pose | None:
        return self._steer(route[-1], route, now)

    def pursue(self, aim: Aim | Route, now: float) -> Pose | None:
        assert not isinstance(aim, tuple)
        return self._steer(aim, (), now)

    def _steer(self, aim: Aim, route: Route, now: float) -> Pose | None:
        if self.latest is None or (progress := self.latest.pose.progress) is None:
            return None
        cell, goal = self.latest.pose.cell, aim.cell if isinstance(aim, Lift) else aim
        order = self.order or Order(progress.order)
        if progress.order != order.id and self.is_at_rest:  # it was towed, or has refused the order
            self._cells = []
        is_idle = progress.is_idle and (progress.order == order.id or self.is_at_rest)
        if (goal, route) != self._wanted:
            self._wanted = goal, route
            if progress.order == order.id and self._goes_on_along(route, cell, progress):
                order = replace(order, goal=goal)
            elif self._cells or (self.order is None and not is_idle):
                self._cells, order, is_idle = [], Order(order.id + 1, goal=goal), False
        elif self.order is None and not is_idle:  # the base of an earlier incarnation
            order = Order(order.id + 1, goal=goal)
        is_there = goal == cell and abs(self._off_m(cell, progress)) <= ON_A_POINT_M
        if is_idle and (goal is None or is_there) and progress.passed >= len(self._cells) - 1:
            self._cells = []
            return super().pursue(aim if isinstance(aim, Lift) else None, now)
        if self._cells:
            order = self._extended(order, progress.passed if progress.order == order.id else 0)
        elif is_idle and goal is not None:
            order = self._extended(self._begun(order.id + 1, cell, goal, route, progress), 0)
        pose = self.release(order, now)
        sight = self._sight(cell, progress, now) if route else ()
        return pose and replace(pose, done=False, sight=sight)

    def _goes_on_along(self, route: Route, cell: Cell, progress: Progress) -> bool:
        """Takes the route beyond the base, if the two agree until there."""
        base = self._cells[progress.passed : self._released + 1]
        if cell not in base or cell not in route:
            return False
        base, onward = base[base.index(cell) :], list(route[route.index(cell) :])
        if onward[: len(base)] != base:
            return False
        self._cells[self._released :] = onward[len(base) - 1 :]
        return True

    def _begun(self, order_id: int, cell: Cell, goal: Cell, route: Route, progress: Progress) -> Order:
        """A vehicle that is not in line with the first step goes to the middle of its cell first."""
        if cell in route:
            cells = list(route[route.index(cell) :])
        else:
            cells = [*shortest_route(self._floor, cell, route[0] if route else goal), *route[1:]]
        off_m = self._off_m(cell, progress)
        step_m = off_m - self._off_m(cells[1], progress) if cells[1:] else 0j
        aside_m = (off_m * cmath.rect(1, -cmath.phase(step_m))).imag if step_m else abs(off_m)
        self._cells, self._released = cells if abs(aside_m) <= ON_A_POINT_M else [cell, *cells], 0
        return Order(order_id, (Point(progress.x_m, progress.y_m, cell),), goal=goal)

    def _extended(self, order: Order, passed: int) -> Order:
        cell_m, released = self._floor.cell_m, self._released
        last = min(passed + max(round(_BASE_M / cell_m), 2), len(self._cells) - 1)
        if released - passed > max(_LEAD_M / cell_m, 1) or last <= released:
            return order
        self._released = last
        points = (self._point(*self._cells[at - 1 : at + 1]) for at in range(released + 1, last + 1))
        return replace(order, points=(order.points[-1], *points), first=released)

    def _point(self, before: Cell, cell: Cell) -> Point:
        """With the layout's speed limit."""
        floor, point = self._floor, self._middles.point(cell)
        if not floor.tracks or before == cell:
            return point
        limit = floor.ground.steps.limit.item(before, floor.ground.move(before, cell))
        return replace(point, limit_m_s=limit * floor.cell_m)

    def _off_m(self, cell: Cell, progress: Progress) -> complex:
        middle = self._middles.point(cell)
        return complex(progress.x_m - middle.x_m, progress.y_m - middle.y_m)

    def _sight(self, cell: Cell, progress: Progress, now: float) -> tuple[Cell, ...]:
        if cell != self._stood_at[0]:
            self._seen_at = {}
        if not progress.is_barred or (cell, progress.order) != self._stood_at:
            self._stood_at, self._stands_since = (cell, progress.order), now
        elif now >= self._stands_since + (_STOPPED_S if progress.field_violated else _BLOCKED_S):
            ahead = [one for one in self._cells[progress.passed + 1 : progress.passed + 3] if one != cell]
            self._seen_at |= dict.fromkeys(ahead[:1], now)
        self._seen_at = {one: at for one, at in self._seen_at.items() if now < at + _REMEMBERED_S}
        return tuple(self._seen_at)
