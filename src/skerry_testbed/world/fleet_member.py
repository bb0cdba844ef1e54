"""A vehicle with a scanner as a member of a fleet: how it takes orders, and what is recorded of its cells.

For promise 7, the log has it hold the cell that it is nearest to, and be bound for the end of its way.
"""

from random import Random

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.orders import ON_A_POINT_M, Order, Point
from skerry_testbed.history.hold_rows import Change, HoldLog
from skerry_testbed.history.pose_rows import PoseLog
from skerry_testbed.world.cell_middles import CellMiddles
from skerry_testbed.world.pose_writer import PoseWriter
from skerry_testbed.world.scanner_vehicle import Build, ScannerVehicle
from skerry_testbed.world.squares import Square

_NONE = -1
_HOLD, _FREE = int(Change.HOLD), int(Change.FREE)


class Member(ScannerVehicle):
    def __init__(
        self,
        robot: NodeId,
        top: float,
        build: Build,
        rng: Random,
        middles: CellMiddles,
        log: HoldLog,
        poses: PoseLog,
    ) -> None:
        super().__init__(robot, top, build, rng)
        self.writer = PoseWriter(self, poses)
        self.cell: Cell = _NONE
        self.also_held: list[Cell] = []
        """The cells that it bars as it stands between them with its robot down."""
        self.goal: Cell = _NONE
        """The end of its way, until it stands there."""
        self.awake = False
        self.watched: Square | None = None
        """The body whose next move will wake it."""
        self.orders_under_way = self.last_order_tick = 0
        self._middles = middles
        self._log = log
        self._waiting: Order | None = None  # an order that it will take once it has cancelled the last

    def is_busy(self) -> bool:
        return bool(self.base or self.orders_under_way or self.cancelling)

    def has_somewhere_to_go(self) -> bool:
        return self.goal != _NONE or self.is_busy()

    def last_cell(self) -> Cell:
        """Where its base ends."""
        return self.base[-1].to.cell if self.base else self.cell

    # Orders.

    def take(self, order: Order, now: float) -> None:
        if self.cancelling or (order.id != self.order and self.base):
            self.cancel_for(order)
            return
        points = order.points
        if order.id != self.order:
            if points and (order.first or not self.is_on(points[0])):
                self.refused = order.id
                return
            self.order, self.passed, self.released = order.id, 0, 0
        known = self.released + 1 - order.first
        if known < len(points) and not (known > 0 and self._ends_on(points[known - 1])):
            self.refused = order.id
            return
        for point in points[max(known, 0) :]:
            self.extend(point)
        self.head_for(order.goal, now)

    def cancel_for(self, order: Order) -> None:
        self._waiting, self.cancelling = order, True

    def end_the_cancel(self, now: float) -> Order | None:
        """Call it once the vehicle stands. Gives the order that has waited for this, if that has points."""
        order, self._waiting = self._waiting, None
        assert order is not None
        self.forget_base()
        self.passed_cell = self.cell
        if order.points:
            return order
        self.take(order, now)
        return None

    def head_for(self, goal: Cell | None, now: float) -> None:
        """With None, its way ends where its base does."""
        goal = self.last_cell() if goal is None else goal
        goal = goal if self.base or goal != self.cell else _NONE
        if goal != self.goal:
            self.goal = goal
            change, cell = (Change.UNBOUND, self.cell) if goal == _NONE else (Change.BOUND, goal)
            self._log.add(now, change, self.number, cell)

    def is_on(self, point: Point) -> bool:
        return self._square_of_distance(point) <= ON_A_POINT_M**2

    def _ends_on(self, point: Point) -> bool:
        return self.base[-1].to == point if self.base else self.is_on(point)

    # Cells.

    def follow_its_cell(self, now: float) -> None:
        """Call it whenever the vehicle has moved."""
        cell = self.passed_cell
        if self.base:
            edge = self.base[0]
            if edge.length and edge.to.cell != cell and self._is_nearer(edge.to.cell, cell):
                cell = edge.to.cell
        if cell != self.cell or self.also_held:
            self.free_its_cells(now)
            self.hold(cell, now)

    def hold(self, cell: Cell, now: float) -> None:
        self.cell, self.level = cell, self._middles.level(cell)
        self._log.add(now, _HOLD, self.number, cell)

    def hold_too(self, cell: Cell, now: float) -> None:
        self.also_held.append(cell)
        self._log.add(now, _HOLD, self.number, cell)

    def free_its_cells(self, now: float) -> None:
        for cell in (self.cell, *self.also_held):
            self._log.add(now, _FREE, self.number, cell)
        self.also_held = []

    def _is_nearer(self, onward: Cell, behind: Cell) -> bool:
        if self.cell == onward:
            return True
        middles = self._middles
        return self._square_of_distance(middles.point(onward)) <= self._square_of_distance(
            middles.point(behind)
        )

    def _square_of_distance(self, point: Point) -> float:
        x, y = point.x_m - self.believed_x, point.y_m - self.believed_y
        return x * x + y * y
