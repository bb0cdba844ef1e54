"""One vehicle that has only a scanner: how it drives its base, tick by tick. Journal 3107 has the rules.

It drives by where it *believes* that it is. Its body is off that by its *error*, which drifts as it drives.
In each tick every vehicle first looks and decides, and then all move, so none sees what another is about to
do. Within a tick its acceleration is constant.
"""

from math import atan2, cos, hypot, inf, pi, remainder, sin, sqrt, tau
from random import Random

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.orders import NO_ORDER, REAR_M, REVERSE_M_S, SLIGHT_BEND_RAD, Point, Progress
from skerry.model.scanner import DRIFT, Scanner
from skerry_testbed.world.squares import Square, Squares

_LONGEST_TICK_S, _SHORTEST_TICK_S = 0.05, 0.01
_REAR_M = REAR_M  # as a C number
_WARNING_M = 0.05  # the warning field stops it this far before a body would be in the protective field
_SPARE_M = 0.002  # what it keeps between a body and the protective field as it closes up
_LEAST_M = 0.001  # a shorter edge has no direction
_LEAST_M_S = 1e-4  # rounding must not leave a vehicle rolling
_DRIFT = DRIFT  # as a C number
_ROUNDING = 1e-9
_INFINITY = inf  # as a C number
_SLIGHT_BEND_RAD = SLIGHT_BEND_RAD + _ROUNDING


class Build:
    """What all vehicles of a fleet share. Times are in ticks."""

    def __init__(self, scanner: Scanner, accel_m_s2: float, turn_s: float) -> None:
        ticks = max(-int(-scanner.response_s / _LONGEST_TICK_S // 1), 1)
        self.tick_s = max(scanner.response_s / ticks, _SHORTEST_TICK_S)
        self.response_s = ticks * self.tick_s
        self.reaction_ticks = ticks - 1
        """From the tick in which it sees a body. The body may have been there for a tick already."""
        self.restart_ticks = round(scanner.restart_s / self.tick_s)
        self.brake = scanner.brake_m_s2
        self.accel = min(accel_m_s2 or inf, self.brake)
        self.turn_rad = pi / 2 * self.tick_s / turn_s if turn_s else pi
        """In a tick."""
        self.side_m, self.front_m, self.warns = scanner.side_m, scanner.front_m, scanner.warning_field
        self.error_m = scanner.position_error_m
        self.least_m, self.body_m = scanner.smallest_m, scanner.body_m

    def draw_side_m(self, rng: Random) -> float:
        """A body's length or width. The ends of their range do the most harm."""
        if self.least_m >= self.body_m:
            return self.body_m
        return rng.choice((self.least_m, self.body_m, self.body_m, rng.uniform(self.least_m, self.body_m)))

    def stopping_m(self, speed: float) -> float:
        return speed * (self.response_s + speed / (2 * self.brake))


class Edge:
    """A straight part of a base. One with no length may be a turn on the spot."""

    def __init__(self, x: float, y: float, heading: float, to: Point, number: int) -> None:
        """It begins at x and y, where the vehicle will have this heading."""
        self.to, self.number = to, number
        self.x, self.y = x, y
        self.length = hypot(to.x_m - x, to.y_m - y)
        self.limit = min(to.limit_m_s, REVERSE_M_S) if to.in_reverse else to.limit_m_s
        self.in_reverse = to.in_reverse
        if self.length < _LEAST_M:
            self.length = self.dx = self.dy = 0.0
            self.heading = heading if to.facing_rad is None else to.facing_rad
        else:
            self.dx, self.dy = (to.x_m - x) / self.length, (to.y_m - y) / self.length
            self.heading = atan2(-self.dy, -self.dx) if to.in_reverse else atan2(self.dy, self.dx)
        self.begins_at_rest = True


class ScannerVehicle(Square):
    def __init__(self, robot: NodeId, top: float, build: Build, rng: Random) -> None:
        super().__init__(robot, build.draw_side_m(rng), build.draw_side_m(rng))
        self.top = top
        self.build = build
        self.believed_x = self.believed_y = self.speed = self.driven_m = 0.0
        self.base: list[Edge] = []
        self.order = self.refused = NO_ORDER
        self.passed = self.released = 0
        self.passed_cell: Cell = 0
        """That of the last point that it has reached."""
        self.cancelling = self.driving = self.violated = self.tripped = False
        self.is_held = False
        """By its emergency stop. It brakes, keeps its base, and may be moved by hand."""
        self.free_tick = 0
        """It neither turns nor starts before this, because it is loading or unloading."""
        self.blocker: Square | None = None
        """It will stand until that body moves, or it gets an order."""
        self._rng = rng
        self._along = 0.0  # on the first edge
        self._next_speed = self._step = self._spin = 0.0  # as decided for this tick
        self._tripped_in_reverse = False
        self._brake_tick = self._restart_tick = 0
        self._error_x = self._error_y = self._drift_x = self._drift_y = self._drift_left_m = 0.0
        self._choose_drift()
        self._drift(self._drift_left_m)

    def progress(self) -> Progress:
        speed = -self.speed if self.base and self.base[0].in_reverse else self.speed
        pose = self.believed_x, self.believed_y, remainder(self.heading, tau), speed
        flags = self.driving, self.violated, self.refused, self.is_held
        return Progress(self.order, self.passed, self.released, *pose, *flags)

    def place(self, x: float, y: float, cell: Cell) -> None:
        self.believed_x, self.believed_y, self.passed_cell = x, y, cell
        self.x, self.y = x + self._error_x, y + self._error_y

    def err_by(self, x_m: float, y_m: float) -> None:
        """Puts its body so far from where it believes that it is. The error drifts on from there."""
        self._error_x, self._error_y = x_m, y_m
        self.place(self.believed_x, self.believed_y, self.passed_cell)
        self._choose_drift()

    def push_to(self, x: float, y: float, cell: Cell) -> None:
        """It knows where it is, and would drive from there straight to the next point of its base."""
        self.place(x, y, cell)
        edges, self.base, self._along = self.base, [], 0.0
        for edge in edges:
            self._add_edge(edge.to, edge.number - self.released)

    def extend(self, point: Point) -> None:
        """Adds the next point to its base."""
        self.released += 1
        x, y = (
            (self.base[-1].to.x_m, self.base[-1].to.y_m) if self.base else (self.believed_x, self.believed_y)
        )
        if point.facing_rad is not None and hypot(point.x_m - x, point.y_m - y) >= _LEAST_M:
            self._add_edge(Point(point.x_m, point.y_m, point.cell, point.limit_m_s, point.in_reverse), -1)
        self._add_edge(point, 0)

    def halt(self) -> None:
        """Stops it at once. It keeps its base."""
        self.speed = self.stop_x = self.stop_y = 0.0
        self.driving = False

    def forget_base(self) -> None:
        self.base, self._along, self.released = [], 0.0, self.passed
        self.cancelling = self.violated = self.turning = self.driving = False

    def decide(self, squares: Squares, tick: int) -> None:
        """Looks, and chooses this tick's move."""
        self._step = self._spin = self._next_speed = 0.0
        self.blocker = None
        self.turning &= not (self.cancelling or self.is_held)
        if not self.base or ((self.cancelling or self.is_held) and not self.speed):
            return
        edge = self.base[0]
        if not self.speed and tick < self.free_tick:
            return
        off = 0.0 if edge.heading == self.heading else remainder(edge.heading - self.heading, tau)
        self._spin = max(-self.build.turn_rad, min(off, self.build.turn_rad))
        if edge.length and not self.turning and (self.speed or abs(off) <= _SLIGHT_BEND_RAD):
            self._drive(edge, squares, tick)
            if not self._step:
                self._spin = 0.0
        elif not self.turning and abs(off) > _ROUNDING:
            self.blocker = squares.in_the_circle(self, 0.0)
            self.turning, self.violated = self.blocker is None, self.blocker is not None
            self.tripped = False  # its field is about to point elsewhere
            if self.violated:
                self._spin = 0.0

    def move(self, tick: int) -> float:
        """Carries the decision out. Gives its acceleration, divided by the distance that it drove."""
        edge, was, self.speed = self.base[0], self.speed, self._next_speed
        if self._spin or self.turning:
            self.heading += self._spin
            if abs(remainder(edge.heading - self.heading, tau)) <= _ROUNDING:
                edge.heading, self.turning = self.heading, False
            self.face(self.heading)
        self._along += self._step
        self.driven_m += self._step
        self._drift(self._step)
        is_at_the_end = self._along >= edge.length - _ROUNDING if edge.length else False
        is_kept = self.cancelling or self.is_held or tick < self.free_tick
        if not (edge.length or self.turning or self.blocker or is_kept):
            is_at_the_end = True
        while is_at_the_end:
            del self.base[0]
            self._along = max(self._along - edge.length, 0.0)
            self.passed, self.passed_cell = edge.number, edge.to.cell
            self.believed_x, self.believed_y = edge.to.x_m, edge.to.y_m
            if self.base:
                edge = self.base[0]
            if not self.base or edge.begins_at_rest:
                self._along = self.speed = 0.0
                break
            is_at_the_end = self._along >= edge.length - _ROUNDING
        if self._along:
            self.believed_x, self.believed_y = edge.x + edge.dx * self._along, edge.y + edge.dy * self._along
        self.x, self.y = self.believed_x + self._error_x, self.believed_y + self._error_y
        stopping_m = self.build.stopping_m(self.speed)
        self.stop_x, self.stop_y = edge.dx * stopping_m, edge.dy * stopping_m
        self.driving = bool(self.base) and (
            bool(self._step or self._spin) or not (self.blocker or self.tripped or self.is_held)
        )
        if not self.base:
            self.violated = False
        return (self.speed - was) / self.build.tick_s / self._step if self._step else 0.0

    def _add_edge(self, to: Point, number_offset: int) -> None:
        number, before = self.released + number_offset, self.base[-1] if self.base else None
        if before is None:
            edge = Edge(self.believed_x, self.believed_y, self.heading, to, number)
        else:
            edge = Edge(before.to.x_m, before.to.y_m, before.heading, to, number)
            rolls = before.length and edge.length and before.in_reverse == edge.in_reverse
            is_slight = abs(remainder(edge.heading - before.heading, tau)) <= _SLIGHT_BEND_RAD
            edge.begins_at_rest = not (rolls and is_slight)
        self.base.append(edge)

    def _drive(self, edge: Edge, squares: Squares, tick: int) -> None:
        build, speed, tick_s = self.build, self.speed, self.build.tick_s
        wanted = min(self.top, edge.limit, speed + build.accel * tick_s)
        fastest = max(wanted, speed)
        horizon_m = fastest * (fastest / (2 * build.accel) + build.response_s + 2 * tick_s) + _WARNING_M
        to_stop_m = edge.length - self._along
        for index in range(1, len(self.base)):
            later = self.base[index]
            if later.begins_at_rest or to_stop_m > horizon_m:
                break
            if later.limit < wanted:  # it is down to the limit a tick early, since it can brake only by ticks
                wanted = self._before(to_stop_m - later.limit * tick_s, later.limit, wanted)
            to_stop_m += later.length
        wanted = 0.0 if self.cancelling or self.is_held else self._before(to_stop_m, 0.0, wanted)

        front_m = _REAR_M if edge.in_reverse else build.front_m
        gap = squares.gap(self, edge.dx, edge.dy, build.side_m, front_m + horizon_m)
        room_m, rate = gap - front_m, build.accel
        self._watch_the_field(room_m < build.stopping_m(speed), edge.in_reverse, tick)
        if build.warns and room_m < _INFINITY and to_stop_m > room_m - 2 * _SPARE_M:
            is_there = not speed and room_m < _WARNING_M + _SPARE_M
            wanted = 0.0 if is_there else self._before(room_m - _WARNING_M, 0.0, wanted)
        wanted = max(wanted, speed - rate * tick_s)
        if self.tripped:
            rate = build.brake if tick >= self._brake_tick else rate
            wanted = min(wanted, speed - build.brake * tick_s if tick >= self._brake_tick else speed)
        elif self.violated:
            wanted = 0.0
        elif build.warns and room_m < _INFINITY:
            safe = self._outside_the_field(room_m - _SPARE_M)
            if safe < wanted:
                wanted, rate = max(safe, speed - build.brake * tick_s), build.brake
        self._next_speed = wanted = wanted if wanted > _LEAST_M_S else 0.0
        self._step = (speed + wanted) / 2 * tick_s if wanted > 0 else speed * speed / (2 * rate)
        if self._step > to_stop_m - _ROUNDING or (
            speed and wanted <= 0 and to_stop_m < self._step + _LEAST_M
        ):
            self._step, self._next_speed = to_stop_m, 0.0
        if not self._step and (self.violated or not self.tripped):
            self.blocker = squares.seen

    def _watch_the_field(self, violated: bool, in_reverse: bool, tick: int) -> None:
        """A body in the field of a vehicle that moves trips it. It then stops, and waits for its restart."""
        if in_reverse != self._tripped_in_reverse:
            self.tripped, self._tripped_in_reverse = False, in_reverse
        if violated and self.speed and not self.tripped:
            self.tripped, self._brake_tick = True, tick + self.build.reaction_ticks
        if violated or self.violated:
            self._restart_tick = tick + self.build.restart_ticks
        if not (self.speed or violated) and tick >= self._restart_tick:
            self.tripped = False
        self.violated = violated

    def _before(self, metres: float, final: float, wanted: float) -> float:
        """The speed for the end of this tick, up to `wanted`, from which it can slow to `final` in time."""
        accel, tick_s = self.build.accel, self.build.tick_s
        half = accel * tick_s / 2
        square = half * half + final * final + 2 * accel * (metres - self.speed * tick_s / 2)
        if square >= (wanted + half) * (wanted + half):
            return wanted
        speed = sqrt(square) - half if square > 0 else 0.0
        return max(speed, final)

    def _outside_the_field(self, room_m: float) -> float:
        """The highest speed for the end of this tick at which a body that stands stays out of its field."""
        build = self.build
        lag_s, room_m = build.response_s + build.tick_s / 2, room_m - self.speed * build.tick_s / 2
        root = sqrt(lag_s * lag_s + 2 * max(room_m, 0.0) / build.brake)
        return build.brake * (root - lag_s)

    def _drift(self, driven_m: float) -> None:
        driven_m = min(driven_m, self._drift_left_m)
        self._error_x += self._drift_x * driven_m
        self._error_y += self._drift_y * driven_m
        self._drift_left_m -= driven_m
        if self._drift_left_m <= 0 < self.build.error_m:
            self._choose_drift()

    def _choose_drift(self) -> None:
        """The error heads for a random point on the rim of its circle, where it does the most harm."""
        angle, error_m = self._rng.uniform(0, tau), self.build.error_m
        x, y = error_m * cos(angle) - self._error_x, error_m * sin(angle) - self._error_y
        self._drift_left_m = hypot(x, y) / _DRIFT
        if self._drift_left_m:
            self._drift_x, self._drift_y = x / self._drift_left_m, y / self._drift_left_m
