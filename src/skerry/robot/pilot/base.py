"""The part of a vehicle's way that has been released, and the orders that release it.

The *way* begins with the last cell whose middle the vehicle has reached, and runs on along the route.
"""

from cmath import phase, rect
from math import inf, pi, remainder, sqrt, tau

from skerry.floors.floor import Cell
from skerry.grants.holder import Holder
from skerry.model.orders import ON_A_POINT_M, REAR_M, SLIGHT_BEND_RAD, Order, Point, Progress
from skerry.model.ports import VehicleRoute
from skerry.robot.pilot.limits import LEAST_M, Limits, Profile, breadth, rolls
from skerry.robot.pilot.turns import parts_of

_STEP_S = 0.05  # by which its robot may be late
_JUST_ON_M = 0.96 * ON_A_POINT_M
_REAR_USED_M = 0.9 * REAR_M
_LEAST_BEND_RAD = 0.02
_CHECK_RAD = 0.04  # a turn that serves only to have the vehicle check its circle
_TRIAL_RAD = 0.08  # the least part that is halved, to see whether the vehicle stops in between
_LEAST_DRIVE_M = 0.02
_SHORT_M = 0.005
_JUST_OFF_M = sqrt(2) * ON_A_POINT_M
_BEND_M = 0.02  # the part of a step that has the limit of the bend before it


class Base:
    def __init__(self, limits: Limits, holder: Holder, turn_s: float) -> None:
        self.limits, self.holder, self.turn_s = limits, holder, turn_s
        self.route: VehicleRoute = ()
        self.way: list[Cell] = []
        self.order = Order(holder.order_id)
        self.steps = 0
        """Of the way, that have been released."""
        self.last_point = 0
        """The number of the last that has been released."""
        self.is_over = False
        """The vehicle has carried out the whole order, so the next points begin a new one."""
        self._middles: list[int] = []  # for each released step, the number of its last point
        self._new_points: list[Point] = []
        self._end = 0j  # where the base ends
        self._heading = 0.0  # there
        self._may_be_met = True  # head on, as it comes to the end of its base
        self._run_up_m = 0.0  # that it will have driven forwards by then, since it last stood
        self._creep_end = Point(0.0, 0.0, 0)
        self._creep_ends = 0  # the number of that point, if a creep of the last step ends there
        self._turn_points: list[int] = []  # the numbers of those that it has yet to pass
        self._shuffle_ends = 0  # the number of that point, if the order has one
        self._stood_at = 0j  # when it last had no order left
        self._may_rotate_on = False  # as it has last reported
        self._sense = 1  # of the last drive that has been added: 1 forwards, and -1 in reverse
        self._drove = 0  # likewise of the last that it has made, or 0 if it has checked its circle since

    @property
    def end_cell(self) -> Cell:
        return self.way[self.steps]

    @property
    def next_step(self) -> tuple[Cell, Cell]:
        return self.way[self.steps], self.way[self.steps + 1]

    def onward_from(self, cell: Cell) -> list[Cell]:
        """The way for a vehicle that is on this cell."""
        for cells in (self.way, self.route):
            if cell in cells:
                return list(cells[cells.index(cell) :])
        return [cell]

    def on_progress(self, progress: Progress) -> bool:
        """True if the vehicle has reached another cell's middle."""
        middles, before = self._middles, self.steps
        self.holder.on_progress(progress.order, progress.passed)
        self._may_rotate_on = progress.may_rotate_on
        if progress.order == self.order.id:
            while middles and middles[0] <= progress.passed:
                del middles[0], self.way[0]
            while self._turn_points and self._turn_points[0] <= progress.passed:
                del self._turn_points[0]
                self._drove = 0
            self.is_over = progress.passed == self.last_point and not progress.driving
        if self.is_over:
            self._end, self._heading = complex(progress.x_m, progress.y_m), progress.heading_rad
            if abs(self._end - self._stood_at) > _LEAST_DRIVE_M / 2:
                self._drove, self._stood_at = self._sense, self._end
            self._run_up_m = 0.0
        self.steps = len(middles)
        return self.steps < before

    def cancel(self) -> None:
        self.order, self.last_point, self.is_over = Order(self.holder.new_order()), 0, False
        self._middles.clear()
        self._turn_points.clear()
        self._may_be_met, self.steps, self._creep_ends = True, 0, 0

    def begin(self, cell: Cell) -> None:
        """Call it before adding points. `cell` is the one that the vehicle reports."""
        if self.is_over:
            start = Point(self._end.real, self._end.imag, cell)
            self.order, self.is_over = Order(self.holder.new_order(), (start,)), False
            self.last_point = self._creep_ends = self._shuffle_ends = 0

    def add_step(self, profile: Profile, *, is_crossed: bool) -> None:
        """Releases the way's next cell. The vehicle may stand part of the way there, or a little aside."""
        origin, goal = self.next_step
        if self.has_to_turn:
            self.add_turn()
        if not self.steps:
            self._set_off(1, self._nearest(origin, goal))
        bend_rad = abs(self._turn_rad()) if is_crossed else 0.0
        if _LEAST_BEND_RAD < bend_rad <= SLIGHT_BEND_RAD and profile[0][0] > 2 * _BEND_M:
            profile = (_BEND_M, min(profile[0][1], self.limits.speeds.into_a_bend_m_s(bend_rad))), *profile
        middle, length_m = self.limits.middle(goal), profile[-1][0]
        left_m, self._creep_ends = abs(run := middle - self._end), 0
        for part, (ends_m, limit_m_s) in enumerate(profile[:-1]):
            if (before_m := length_m - ends_m) < left_m - LEAST_M:
                place = middle - run * before_m / left_m
                self._add(
                    Point(place.real, place.imag, origin if 2 * before_m > length_m else goal, limit_m_s)
                )
                if limit_m_s < profile[part + 1][1]:
                    self._creep_ends, self._creep_end = self.last_point, self._new_points[-1]
        self._add(Point(middle.real, middle.imag, goal, profile[-1][1]))
        self._middles.append(self.last_point)
        self.steps += 1
        self._run_up_m += left_m
        self._may_be_met = profile[-1][1] < self.limits.speeds.top_m_s
        self._end, self._heading = middle, phase(run) if left_m >= LEAST_M else self._heading

    def add_turn(self) -> None:
        """Has the vehicle turn towards the way's next cell at the end of its base, as far as is safe."""
        self._add_turn_by(self._turn_rad(), self._nearest(*self.next_step))

    def add_turn_to(self, heading_rad: float) -> None:
        """Has the vehicle turn at the end of its base, as far as is safe."""
        self._add_turn_by(remainder(heading_rad - self._heading, tau), self.end_cell)

    def _add_turn_by(self, turn_rad: float, cell: Cell) -> bool:
        """False if the vehicle has to pause before it makes the rest."""
        self._run_up_m, goal, is_on_trial = 0.0, self._heading + turn_rad, self._may_rotate_on
        for heading in parts_of(self.limits, cell, self._end, self._heading, turn_rad):
            if is_on_trial and abs(heading - self._heading) >= _TRIAL_RAD:
                self._add_part(cell, (self._heading + heading) / 2, is_halfway=True)
                is_on_trial = False
            self._add_part(cell, heading)
        return self._heading == goal

    def _add_part(self, cell: Cell, heading: float, *, is_halfway: bool = False) -> None:
        self._add(Point(self._end.real, self._end.imag, cell, facing_rad=heading, is_halfway=is_halfway))
        self._heading = heading
        self._turn_points.append(self.last_point)

    def _set_off(self, sense: int, cell: Cell) -> None:
        """Call it before a drive is added, with -1 for one in reverse.

        No field covers a vehicle's sides, and a corner beside it has only the margin of a circle between
        them. The vehicle's drift would use that up if it drove to and fro. So before it changes direction it
        makes a tiny turn, which it begins only if no body is so near."""
        shunts = sense == -self._drove and not self._turn_points
        if shunts and self.limits.may_have_a_corner_beside(cell, self._end, self._heading):
            self._add_turn_by(_CHECK_RAD, cell)
            self._add_turn_by(-_CHECK_RAD, cell)
        self._sense = sense

    def cell_behind(self, cell: Cell, progress: Progress) -> Cell | None:
        """To which a vehicle on this cell's middle can back after a slight turn at most, if it may."""
        limits, facing, middle = self.limits, rect(1, progress.heading_rad), self.limits.middle(cell)
        is_passed = limits.passing_by(cell, ON_A_POINT_M)
        most_rad, behind = limits.speeds.turn_step_rad if is_passed else SLIGHT_BEND_RAD, None
        for other in limits.neighbours(cell):
            run = (middle - limits.middle(other)) / facing
            if run.real > ON_A_POINT_M and abs(phase(run)) < most_rad:
                most_rad, behind = abs(phase(run)), other
        return behind

    def has_stopped_just_off(self, cell: Cell) -> bool:
        """Whether the vehicle has ended its order short of the last point, and very near to this middle."""
        is_short = any(abs(complex(p.x_m, p.y_m) - self._end) > _SHORT_M for p in self.order.points[-1:])
        return is_short and abs(self.limits.middle(cell) - self._end) < _JUST_OFF_M

    def is_next_a_turn(self, progress: Progress) -> bool:
        """Or a shuffle, which makes room for one."""
        is_next = progress.passed + 1 in (*self._turn_points[:1], self._shuffle_ends)
        return is_next and progress.order == self.order.id

    def add_shuffle(self, sense: int) -> None:
        """Has the vehicle creep straight back or ahead, as far as it stays on its way's first cell."""
        facing, middle = rect(1, self._heading), self.limits.middle(self.way[0])
        aside_m = ((self._end - middle) / facing).imag
        end = middle + complex(sense * sqrt(max(_JUST_ON_M**2 - aside_m**2, 0.0)), aside_m) * facing
        if sense * ((end - self._end) / facing).real < _LEAST_DRIVE_M:
            return
        self.begin(self.way[0])
        self._add(
            Point(end.real, end.imag, self.way[0], self.limits.speeds.reverse_m_s, in_reverse=sense < 0)
        )
        self._end, self._sense, self._shuffle_ends = end, sense, self.last_point
        self._may_be_met, self._run_up_m = True, 0.0

    def add_reverse(self, cell: Cell) -> None:
        """Backs the vehicle from this cell onto the first of its way. It backs straight if that ends near
        enough, and otherwise turns first."""
        middle, facing = self.limits.middle(self.way[0]), rect(1, self._heading)
        aside_m = ((self._end - middle) / facing).imag
        if abs(aside_m) > ON_A_POINT_M and not self._add_turn_by(phase((self._end - middle) / facing), cell):
            return
        self._set_off(-1, cell)
        self._end = end = middle + 1j * aside_m * facing if abs(aside_m) <= ON_A_POINT_M else middle
        self._add(Point(end.real, end.imag, self.way[0], self.limits.speeds.reverse_m_s, in_reverse=True))
        self._may_be_met, self._run_up_m = True, 0.0

    def add_closing_up(self) -> None:
        """Has the vehicle creep on until it only just counts as being on the first cell of its way."""
        middle = self.limits.middle(self.way[0])
        bend_rad = remainder(phase(middle - self._end) - self._heading, tau)
        if self._swings_too_far(bend_rad, 0.0) and not self._add_turn_by(bend_rad, self.way[0]):
            return
        self._set_off(1, self.way[0])
        self._end = end = middle + rect(_JUST_ON_M, phase(self._end - middle))
        self._add(Point(end.real, end.imag, self.way[0], self.limits.speeds.reverse_m_s))

    def add_straight_on(self) -> bool:
        """Has the vehicle creep onto the first cell of its way, if aiming at the middle would take a turn and
        driving straight on ends near enough. Another may stand so close behind it that it can't turn."""
        facing = rect(1, self._heading)
        run = (self.limits.middle(self.way[0]) - self._end) / facing
        if run.real < LEAST_M or abs(run.imag) > _JUST_ON_M or not self._swings_too_far(phase(run), 0.0):
            return False
        self._set_off(1, self.way[0])
        self._end = end = self._end + run.real * facing
        self._add(Point(end.real, end.imag, self.way[0], self.limits.speeds.reverse_m_s))
        return True

    def send(self) -> None:
        """Makes `order` of the points that have been added."""
        order, goal = self.order, self.way[-1] if len(self.way) > self.steps + 1 else None
        if self._new_points:
            first = self.last_point - len(self._new_points)
            self.order = Order(order.id, (order.points[-1], *self._new_points), first, goal)
            self._new_points.clear()
        elif goal != order.goal and (goal is None or order.goal is None):
            self.order = Order(order.id, order.points[-1:], self.last_point, goal)

    @property
    def has_to_turn(self) -> bool:
        """On the spot at the end of its base, for the next step."""
        turn_rad = abs(self._turn_rad())
        return (
            turn_rad > SLIGHT_BEND_RAD
            or self._swings_too_far(turn_rad, self._run_up_m)
            # Where another track is near, a vehicle may back up to this one's side as it comes.
            or (self._swings_too_far(turn_rad, 0.0) and self.limits.step(*self.next_step).is_crossed)
            or (turn_rad > self.limits.speeds.turn_step_rad and bool(self._passing_by))
        )

    def would_swing_out(self, progress: Progress) -> bool:
        """Whether a vehicle that stands on a middle has a step released that begins with too wide a roll."""
        run = self.limits.middle(self.way[min(self.steps, 1)]) - complex(progress.x_m, progress.y_m)
        turn_rad = abs(remainder(phase(run) - progress.heading_rad, tau))
        may_roll = not self._turn_points and abs(run) > 2 * ON_A_POINT_M and turn_rad <= SLIGHT_BEND_RAD
        return may_roll and self._swings_too_far(turn_rad, 0.0)

    def _swings_too_far(self, bend_rad: float, run_up_m: float) -> bool:
        """A roll checks no circle, and swings a rear corner out. While a vehicle stands, another may be as
        close behind it as a rear field allows, since either of them may have backed up."""
        return (breadth(bend_rad) - 1) * self.limits.speeds.scanner.body_m / 2 > _REAR_USED_M + run_up_m

    @property
    def pauses_to_turn(self) -> bool:
        """A vehicle checks its circle only as it begins a turn. So it first has to stand until any other has
        stopped, if that may be coming head on, or may pass through the circle without seeing its body."""
        return self._may_be_met or bool(self._passing_by)

    def spare_s(self, progress: Progress) -> float:
        """For how long after this report the next cell can be held back, without slowing the vehicle."""
        if self.is_over:
            return 0.0
        is_taken, speeds = progress.order == self.order.id, self.limits.speeds
        left_m, place = 0.0, complex(progress.x_m, progress.y_m)
        if (points := self._creep_ends - (progress.passed if is_taken else 0)) > 0:
            end = self._creep_end
            return inf if points > 1 else abs(complex(end.x_m, end.y_m) - place) / end.limit_m_s
        for cell in self.way[1 : self.steps + 1]:
            left_m += abs((middle := self.limits.middle(cell)) - place)
            place = middle
        lag_s, accel = speeds.scanner.order_s[1] + _STEP_S, speeds.accel_m_s2
        heading = self._heading if self.steps else progress.heading_rad
        if not rolls(heading, next_heading := self._next_heading()):
            turn_s = self.turn_s * abs(remainder(next_heading - heading, tau)) / (pi / 2)
            return max(left_m / speeds.top_m_s, sqrt(2 * left_m / accel)) + turn_s - lag_s
        speed = progress.speed_m_s
        peak = min(speeds.top_m_s, sqrt(speed * speed / 2 + accel * left_m))  # at which it begins to brake
        level_m = left_m - (2 * peak * peak - speed * speed) / (2 * accel)
        return (peak - speed) / accel + level_m / peak - lag_s if peak else 0.0

    def ends_of_its_step(self, cell: Cell, progress: Progress) -> tuple[Cell, Cell]:
        """The cells behind and ahead of a vehicle that is nearest to this one. They are the same if it
        stands on the middle."""
        middle = self.limits.middle(cell)
        off = complex(progress.x_m, progress.y_m) - middle
        if abs(off) <= ON_A_POINT_M or not (around := self.limits.neighbours(cell)):
            return cell, cell
        runs = {other: self.limits.middle(other) - middle for other in around}
        other = min(runs, key=lambda one: abs(phase(runs[one] / off)) if runs[one] else inf)
        faces_it = (runs[other] * rect(1, -progress.heading_rad)).real > 0
        return (cell, other) if faces_it else (other, cell)

    @property
    def _passing_by(self) -> list[float]:
        cell = self._nearest(*self.next_step)
        return self.limits.passing_by(cell, abs(self._end - self.limits.middle(cell)))

    def _nearest(self, *cells: Cell) -> Cell:
        return min(cells, key=lambda cell: abs(self.limits.middle(cell) - self._end))

    def _turn_rad(self) -> float:
        return remainder(self._next_heading() - self._heading, tau)

    def _next_heading(self) -> float:
        """An elevator's step has no length, and so keeps the heading."""
        start, goal = map(self.limits.middle, self.next_step)
        return (
            phase(goal - self._end)
            if min(abs(goal - start), abs(goal - self._end)) >= LEAST_M
            else self._heading
        )

    def _add(self, point: Point) -> None:
        self._new_points.append(point)
        self.last_point += 1
