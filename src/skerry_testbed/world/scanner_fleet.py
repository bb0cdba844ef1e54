"""All vehicles of a floor that have only scanners: their late orders, their ticks, and the record of both.

Only a vehicle that drives, turns or waits for a time takes part in a tick. One that has no base sleeps until
its next order, and one that a body holds up sleeps until that body moves. With no vehicle awake, nothing
ticks. Every call first runs the ticks that have ended, so it makes no difference how often anyone looks.

Nothing here keeps bodies apart, or notices that they touch. The checker finds that in the `poses`.
"""

from collections.abc import Sequence
from heapq import heappop, heappush
from math import ceil, inf
from random import Random

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import NodeId, name_of
from skerry.model.orders import NO_ORDER, Order
from skerry.model.scanner import Scanner
from skerry_testbed.history.hold_rows import Change, HoldLog
from skerry_testbed.history.pose_rows import OFF_THE_FLOOR, PoseLog
from skerry_testbed.world.cell_middles import CellMiddles
from skerry_testbed.world.fleet_member import Member
from skerry_testbed.world.pose_writer import PoseWriter
from skerry_testbed.world.scanner_vehicle import Build
from skerry_testbed.world.squares import Square, Squares

_NONE = -1
_ROUNDING = 1e-6  # of a tick


class ScannerFleet:
    """Times must not go back; an earlier one counts as the latest so far."""

    def __init__(
        self,
        floor: Floor,
        cells: Sequence[Cell],
        speeds_m_s: Sequence[float],
        scanner: Scanner,
        *,
        accel_m_s2: float,
        turn_s: float,
        rng: Random,
    ) -> None:
        self.log, self.poses = HoldLog(), PoseLog(scanner.body_m)
        self.changed: set[NodeId] = set()
        """Those that have something new to report. The caller empties it."""
        self.middles = CellMiddles(floor)
        self._floor, self._scanner, self._rng = floor, scanner, rng
        self._build = build = Build(scanner, accel_m_s2, turn_s)
        self._tick_s = build.tick_s
        self._longest_stop_m = build.stopping_m(max(speeds_m_s))
        self._squares = Squares(scanner.body_m, len(cells), scanner.turn_margin_m)
        self._tick = 0  # the next to run
        self._frozen = False
        self._awake: list[Member] = []
        self._orders: list[tuple[int, int, NodeId, Order]] = []  # by the tick in which each takes effect
        self._orders_given = 0
        self._obstacles: dict[Cell, Square] = {}
        self._to_block: list[Cell] = []
        self.vehicles = [
            Member(robot, top, build, rng, self.middles, self.log, self.poses)
            for robot, top in enumerate(speeds_m_s)
        ]
        if scanner.smallest_m < scanner.body_m:
            self.poses.sizes_m = [(2 * one.half_length, 2 * one.half_width) for one in self.vehicles]
        for robot, cell in enumerate(cells):
            self.put_back(robot, cell, 0.0)

    @property
    def next_s(self) -> float:
        if self._frozen or not (self._awake or self._orders):
            return inf
        return ((self._tick if self._awake else max(self._tick, self._orders[0][0])) + 1) * self._tick_s

    def advance(self, now: float) -> float:
        """Runs the ticks that have ended. Gives the end of the last, which counts as now."""
        last = int(now / self._tick_s + _ROUNDING)
        while self._tick < last:
            if not self._frozen and (self._awake or (self._orders and self._orders[0][0] <= self._tick)):
                self._run_tick()
            else:
                self._tick = last if self._frozen or not self._orders else min(last, self._orders[0][0])
        return self._tick * self._tick_s

    # Orders.

    def release(self, robot: NodeId, order: Order, now: float) -> None:
        """The vehicle gets the order a while later, and never before one that was given earlier."""
        self.advance(now)
        self._check(robot, order)
        vehicle, (soonest_s, latest_s) = self.vehicles[robot], self._scanner.order_s
        soonest = ceil((now + soonest_s) / self._tick_s - _ROUNDING)
        drawn = round((now + self._rng.uniform(soonest_s, latest_s)) / self._tick_s)
        latest = int((now + latest_s) / self._tick_s + _ROUNDING)
        vehicle.last_order_tick = max(vehicle.last_order_tick, soonest, min(drawn, latest))
        vehicle.orders_under_way += 1
        self._orders_given += 1
        heappush(self._orders, (vehicle.last_order_tick, self._orders_given, robot, order))

    def stay(self, robot: NodeId, until_s: float, now: float) -> None:
        """Keeps a vehicle that stands from turning and starting, while it is loaded or unloaded."""
        self.vehicle(robot, now).free_tick = ceil(until_s / self._tick_s)

    def freeze(self, on: bool, now: float) -> None:
        """An emergency stop halts all vehicles at once. They keep their bases."""
        now, self._frozen = self.advance(now), on
        for vehicle in self._awake if on else ():
            vehicle.halt()
            vehicle.writer.stands(now)

    def cancel(self, robot: NodeId, now: float) -> None:
        """The vehicle brakes to a stop, and forgets its orders."""
        vehicle = self.vehicle(robot, now)
        self._orders = sorted(order for order in self._orders if order[2] != robot)
        vehicle.orders_under_way = 0
        vehicle.cancel_for(Order(NO_ORDER))
        self._wake(vehicle)

    def hold(self, robot: NodeId, on: bool, now: float) -> None:
        """A person presses or releases its emergency stop."""
        vehicle = self.vehicle(robot, now)
        vehicle.is_held = on
        self.changed.add(robot)
        self._wake(vehicle)

    def push(self, robot: NodeId, cell: Cell, off: complex, heading: float, now: float) -> bool:
        """A person moves a vehicle that stands to so far off a cell's middle, if others can stop for it."""
        now, vehicle, square = self.advance(now), self.vehicles[robot], self._square_on(cell, _NONE)
        square.x, square.y = square.x + off.real, square.y + off.imag
        self._squares.remove(vehicle)
        if is_moved := not (vehicle.speed or vehicle.turning) and self._has_room(square):
            self._take_away(vehicle, vehicle.writer, now)
            vehicle.free_its_cells(now)
            vehicle.face(heading)
            vehicle.push_to(square.x, square.y, cell)
            vehicle.hold(cell, now)
            vehicle.writer.stands(now)
            self.changed.add(robot)
            self._wake(vehicle)
        self._squares.put(vehicle)
        return is_moved

    def tow(self, robot: NodeId, now: float) -> None:
        """Takes a vehicle off the floor."""
        self.cancel(robot, now)
        now, vehicle = self.advance(now), self.vehicles[robot]
        vehicle.halt()
        self._end_the_cancel(vehicle, now)
        vehicle.tripped = False
        vehicle.free_its_cells(now)
        self.log.add(now, Change.TOW, robot, vehicle.cell)
        self._take_away(vehicle, vehicle.writer, now)
        self._place_obstacles(now)

    def put_back(self, robot: NodeId, cell: Cell, now: float) -> None:
        now, vehicle, middle = self.advance(now), self.vehicles[robot], self.middles.point(cell)
        vehicle.place(middle.x_m, middle.y_m, cell)
        vehicle.face(self.middles.heading(cell))
        vehicle.hold(cell, now)
        self._squares.put(vehicle)
        vehicle.writer.stands(now)

    def block(self, cells: Sequence[Cell], now: float) -> None:
        """From now on, just these cells have a body that is no robot, each as soon as it is free."""
        now = self.advance(now)
        for cell, square in self._obstacles.items():
            if cell not in cells and square.level != OFF_THE_FLOOR:
                self._take_away(square, PoseWriter(square, self.poses), now)
                self.log.add(now, Change.UNBLOCK, 0, cell)
        placed = {cell for cell, square in self._obstacles.items() if square.level != OFF_THE_FLOOR}
        self._to_block = [cell for cell in cells if cell not in placed]
        self._place_obstacles(now)

    def note_what_it_bars(self, robot: NodeId, now: float) -> None:
        """For a vehicle whose robot is down. If it has stopped between cells, nobody can pass on either."""
        now, vehicle = self.advance(now), self.vehicles[robot]
        if not (vehicle.also_held or vehicle.driving or vehicle.level == OFF_THE_FLOOR):
            reach_m = self._scanner.body_m + self._scanner.side_m
            for cell in self._floor.ground.neighbours(vehicle.cell):
                if self.middles.distance_m(cell, vehicle.x, vehicle.y) < reach_m:
                    vehicle.hold_too(cell, now)

    # Questions.

    def vehicle(self, robot: NodeId, now: float) -> Member:
        self.advance(now)
        return self.vehicles[robot]

    def done(self, robot: NodeId, now: float) -> float:
        """How many cells it has driven in all."""
        return self.vehicle(robot, now).driven_m / self._floor.cell_m

    def cell(self, robot: NodeId, now: float) -> Cell:
        return self.vehicle(robot, now).cell

    def stands_on(self, robot: NodeId, now: float) -> Cell | None:
        """None while it drives or is off the floor, and if it has stopped between two cells."""
        vehicle = self.vehicle(robot, now)
        if vehicle.speed or vehicle.level == OFF_THE_FLOOR:
            return None
        return vehicle.cell if vehicle.is_on(self.middles.point(vehicle.cell)) else None

    def is_free(self, cell: Cell, now: float) -> bool:
        """Whether a body can be put there: none is in the way, and all that come can stop for it."""
        self.advance(now)
        return self._has_room(self._square_on(cell, _NONE))

    def positions(self, now: float) -> tuple[NDArray[np.float64], NDArray[np.int32]]:
        """Every robot's x and y, in cells (two rows), and its cell. A towed one stays where it last stood."""
        self.advance(now)
        xy_m, cells = np.empty((2, len(self.vehicles))), np.empty(len(self.vehicles), np.int32)
        xs, ys, of_robot = xy_m[0].data, xy_m[1].data, cells.data
        for vehicle in self.vehicles:
            xs[vehicle.number], ys[vehicle.number] = vehicle.x, vehicle.y
            of_robot[vehicle.number] = vehicle.cell
        return self.middles.as_drawn(xy_m), cells

    # A tick.

    def _run_tick(self) -> None:
        tick, start = self._tick, self._tick * self._tick_s
        while self._orders and self._orders[0][0] <= tick:
            _, _, robot, order = heappop(self._orders)
            vehicle = self.vehicles[robot]
            vehicle.orders_under_way -= 1
            vehicle.take(order, start)
            self.changed.add(robot)
            self._wake(vehicle)
        awake, self._awake = self._awake, []
        for vehicle in awake:
            violated, tripped = vehicle.violated, vehicle.tripped
            vehicle.decide(self._squares, tick)
            if vehicle.tripped and not tripped:
                self.poses.protective_stops.append(vehicle.number)
            if vehicle.violated != violated:
                self.changed.add(vehicle.number)
            # A blocker that moves in this very tick must find its watcher, and wake it again.
            vehicle.awake = False
            if vehicle.blocker is not None and vehicle.watched is not vehicle.blocker:
                vehicle.watched = vehicle.blocker
                vehicle.blocker.watchers.append(vehicle)
        self._tick += 1
        for vehicle in awake:
            if vehicle.base:
                self._move(vehicle, tick)
            if not (vehicle.speed or vehicle.turning):
                self._rest(vehicle, self._tick * self._tick_s)
            if vehicle.base and vehicle.blocker is None and (vehicle.speed or not vehicle.is_held):
                self._wake(vehicle)
        if self._to_block:
            self._place_obstacles(self._tick * self._tick_s)

    def _move(self, vehicle: Member, tick: int) -> None:
        x, y, heading = vehicle.x, vehicle.y, vehicle.heading
        passed, driving = vehicle.passed, vehicle.driving
        gain = vehicle.move(tick)
        if vehicle.passed != passed or vehicle.driving != driving:
            self.changed.add(vehicle.number)
        if vehicle.x != x or vehicle.y != y or vehicle.heading != heading or vehicle.passed != passed:
            vehicle.follow_its_cell((tick + 1) * self._tick_s)
            self._squares.put(vehicle)
            vehicle.writer.moved(tick * self._tick_s, self._tick_s, x, y, heading, gain)
            if vehicle.watchers:
                self._wake_watchers(vehicle)

    def _rest(self, vehicle: Member, now: float) -> None:
        vehicle.writer.stands(now)
        if vehicle.cancelling:
            self._end_the_cancel(vehicle, now)
        elif not vehicle.base and vehicle.goal == vehicle.passed_cell:
            vehicle.head_for(None, now)

    def _wake(self, vehicle: Member) -> None:
        if not vehicle.awake:
            vehicle.awake = True
            self._awake.append(vehicle)

    def _wake_watchers(self, square: Square) -> None:
        watchers, square.watchers = square.watchers, []
        for watcher in watchers:
            vehicle = self.vehicles[watcher.number]
            if vehicle.watched is square:
                vehicle.watched = None
                self._wake(vehicle)

    # Taking orders.

    def _check(self, robot: NodeId, order: Order) -> None:
        """The world has no walls, so it is a bug of the robot if an order leaves the tracks."""
        floor, before = self._floor, None
        for point in order.points:
            cell = point.cell
            is_joined = before in (None, cell) or before in floor.ground.neighbours(cell)
            is_near = self.middles.distance_m(cell, point.x_m, point.y_m) <= floor.cell_m
            if not (floor.free.flat[cell] and is_joined and is_near and point.limit_m_s > 0):
                raise ValueError(f"{name_of(robot)} was sent to {point}, which is not on the way")
            before = cell

    def _end_the_cancel(self, vehicle: Member, now: float) -> None:
        """An order that has waited for this has to be sent again, as a driver would, and so is late again."""
        order = vehicle.end_the_cancel(now)
        self.changed.add(vehicle.number)
        if order and not vehicle.orders_under_way:
            self.release(vehicle.number, order, now)

    # Bodies that come and go.

    def _square_on(self, cell: Cell, number: int) -> Square:
        square, middle = Square(number, self._scanner.body_m, self._scanner.body_m), self.middles.point(cell)
        square.x, square.y, square.level = middle.x_m, middle.y_m, self.middles.level(cell)
        square.face(self.middles.heading(cell))
        return square

    def _has_room(self, square: Square) -> bool:
        return self._squares.in_the_circle(square, self._longest_stop_m) is None

    def _place_obstacles(self, now: float) -> None:
        for cell in self._to_block.copy():
            earlier = self._obstacles.get(cell)
            number = earlier.number if earlier else len(self.vehicles) + len(self._obstacles)
            square = self._square_on(cell, number)
            if self._has_room(square):
                self._to_block.remove(cell)
                self._obstacles[cell] = square
                self._squares.put(square)
                PoseWriter(square, self.poses).stands(now)
                self.log.add(now, Change.BLOCK, 0, cell)

    def _take_away(self, square: Square, writer: PoseWriter, now: float) -> None:
        square.level = OFF_THE_FLOOR
        self._squares.remove(square)
        writer.stands(now)
        self._wake_watchers(square)
