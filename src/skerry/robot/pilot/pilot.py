"""Decides when to release the next cell of a route, and says what the navigator and other robots are told.

A cell is released just in time to keep the vehicle from braking, unless a beacon shows it held or due
earlier to another. On tracks, `right_of_way` has to allow it as well. Its rules err on the side of waiting,
and can keep a ring of vehicles waiting for good. So one that has waited for long *dares* to go on.
"""

from math import inf

from skerry.floors.floor import Cell
from skerry.grants.beacons import Beacons
from skerry.grants.holder import Holder
from skerry.model.node_names import NodeId
from skerry.model.orders import Order, Progress
from skerry.model.ports import NodeContext, VehicleRoute
from skerry.robot.pilot.alarm import Alarm
from skerry.robot.pilot.base import Base
from skerry.robot.pilot.clearance import clearance_of
from skerry.robot.pilot.intents import MOST_DUE, MOST_NEXT, Intent, Neighbours, packed
from skerry.robot.pilot.limits import Limits, limits_of
from skerry.robot.pilot.passages import Passages
from skerry.robot.pilot.right_of_way import RightOfWay
from skerry.robot.pilot.standstills import Standstills

_WAITING_S, _DRIVING_S, _RESTING_S = 0.25, 0.5, 1.0  # at most, between two steps
_REPORT_S = 1.0  # at most, between two reports of a vehicle that drives
_SAME_S = 0.2  # for so long it neither looks nor speaks again, unless its base has changed
_EARLY_S = 0.15  # a step that comes so early for a release makes it, and spares another step
_ASKS_S = 0.9  # before a release is due, it asks for the grant
_DEFERS_S = 2.0  # at most, to one that is due earlier at a free cell, and doesn't take it
_DEFERS_ON_TRACKS_S = 4.0  # the other may still wait for the vehicle ahead, which this one may follow
_KEPT_WAITING_S = 2.5  # by vehicles that move, until the navigator is told
_DARES_AFTER_S = 15.0, 30.0  # of waiting on tracks. It then leaves those that stay to its scanner
_DARES_FOR_S = 8.0  # after that wait has ended
_STAYS_S = 10.0  # a vehicle that has stood for so long stays
_SIGHT_STEPS = 3  # along the route, beyond the base
_LEAST_REACH_CELLS = 3  # no robot gets nearer to a station without joining its line


class Pilot:
    def __init__(self, context: NodeContext, beacons: Beacons) -> None:
        self.sight: tuple[Cell, ...] = ()
        """As in `VehicleState`."""
        self._context, self._beacons, self._alarm = context, beacons, Alarm()
        holder = Holder(context.me, beacons.terms.plan, context.random)
        self._base = Base(self._limits(), holder, context.equipment.turn_s)
        self._passages = Passages(self._base, beacons, self._alarm)
        self._standstills = Standstills(context, self._base, self._passages, self._alarm)
        self._neighbours = Neighbours(context.me, beacons.heard)
        self._progress: Progress | None = None
        self._reported_at = self._rests_since = self._spoke_at = -inf
        self._spoke_of: tuple[object, ...] = ()
        self._wanted: tuple[Cell, Cell] | None = None  # the step that is due, and not yet released
        self._needs_since = self._free_since = inf  # that step
        self._dares_after_s, self._dares_until = inf, -inf
        self._is_free = False  # it waits for nothing but a grant
        self._was_in_reach = False  # of a station's radio

    @property
    def due(self) -> float:
        """When to call `step`, if the vehicle reports nothing before."""
        return self._alarm.due

    @property
    def order(self) -> Order:
        return self._base.order

    @property
    def top_m_s(self) -> float:
        return self._base.limits.speeds.top_m_s

    @property
    def awaits_an_answer(self) -> bool:
        """Otherwise a station's answer can wait for the next step."""
        return self._wanted is not None or not self._base.holder.is_ready

    @property
    def is_confirmed(self) -> bool:
        """Until a station has confirmed its plan, the vehicle only crawls."""
        return self._base.holder.is_ready

    @property
    def is_marked_off(self) -> bool:
        """No station then confirms its plan, so the vehicle can only crawl."""
        return self._context.me in self._beacons.terms.switched_off

    @property
    def is_placed(self) -> bool:
        return bool(self._base.way)

    @property
    def goal(self) -> Cell:
        """Where its way ends."""
        return self._base.way[-1]

    @property
    def is_at_rest(self) -> bool:
        """The vehicle has carried out `order`, and stands on the middle of `stop_cell`."""
        return self._base.is_over and not self._standstills.is_between

    @property
    def stop_cell(self) -> Cell:
        """As in `VehicleState`."""
        return self._base.way[0 if self._standstills.is_held_up else self._base.steps]

    def crawls_until_near(self, cell: Cell) -> NodeId | None:
        """As in `VehicleState`. If no answer comes within a station's reach, distance is not the cause."""
        if self._was_in_reach or self.is_confirmed or self.is_marked_off:
            return None
        floor, terms = self._context.floor, self._beacons.terms
        stations = filter(floor.has, terms.radios)
        away_m, nearest = min((floor.apart_m(cell, floor.cell_of(one)), one) for one in stations)
        self._was_in_reach = away_m <= max(terms.reach_m, _LEAST_REACH_CELLS * floor.cell_m)
        return None if self._was_in_reach else nearest

    def place(self, cell: Cell) -> None:
        """Call it first, with the cell of the vehicle's first report."""
        self._base.way = [cell]

    def on_plan(self) -> None:
        """A base that has been released stays as it is."""
        self._base.limits, self._base.turn_s = self._limits(), self._context.equipment.turn_s
        self._passages.on_plan()

    def follow(self, route: VehicleRoute) -> None:
        """The vehicle joins the route at `stop_cell`, and stops there if that is not on it."""
        base, cell, is_held_up = self._base, self.stop_cell, self._standstills.is_held_up
        before, onward = base.way, route[route.index(cell) :] if cell in route else (cell,)
        base.route, base.way = route, [*before[: 0 if is_held_up else base.steps], *onward]
        if is_held_up and base.way[:2] != before[:2]:
            self._standstills.cancel()

    def step(self, progress: Progress, cell: Cell, now: float, *, is_done: bool, is_kept: bool) -> None:
        """`cell` is the one that the vehicle is nearest to. It `is_done` if the chassis has nothing left of
        `order` to carry out, and `is_kept` by a door, an elevator or a fault."""
        base, alarm, standstills = self._base, self._alarm, self._standstills
        alarm.now, alarm.due = now, now + _RESTING_S
        self._passages.listen()
        if progress != self._progress:
            self._observe(progress)
        if must_stand := progress.is_held or self._is_paused(cell, progress):
            standstills.stand(cell, progress, is_done=is_done, is_held=progress.is_held)
        else:
            standstills.step(cell, progress, is_done=is_done, is_kept=is_kept)
            if base.limits.floor.tracks and (self._wanted or standstills.is_held_up) and not is_kept:
                standstills.make_room(cell, progress, is_in_the_way=self._is_in_the_way(cell, progress))
        is_ready = (base.is_over or base.order.points) and not (standstills.backs or standstills.is_between)
        is_ready = is_ready and not must_stand
        spare_s = self._release(cell, progress) if is_ready else inf
        if spare_s > _EARLY_S:
            self._wanted, self._needs_since = None, inf
        is_free = self._is_free if self._wanted else not standstills.barred_before
        if spare_s < _ASKS_S and (is_free or not (base.limits.floor.tracks or standstills.barred_before)):
            self._passages.ask()
        elif must_stand:
            self._passages.withdraw()
        else:
            self._passages.do_without()
        base.send()
        if not base.is_over:
            alarm.is_past(now + _DRIVING_S)
        news = base.way[0], self.stop_cell, base.is_over, len(standstills.barred_before)
        if now >= self._spoke_at + _SAME_S or news != self._spoke_of or self._passages.has_news:
            self._spoke_at, self._spoke_of, self.sight = now, news, self._look(cell)
            self._beacons.send(
                packed(self._intent(cell, progress, spare_s), now), self._passages.report(), now
            )

    def _is_paused(self, cell: Cell, progress: Progress) -> bool:
        """By an operator. A vehicle that stands between two cells is paused if either of them is."""
        orders, base = self._context.orders, self._base
        if not orders.has_a_pause:
            return False
        cells = base.ends_of_its_step(cell, progress) if not progress.driving else (cell,)
        return orders.fleet_is_paused or any(one in orders.paused_cells for one in cells)

    def _limits(self) -> Limits:
        return limits_of(self._context.floor, self._context.equipment, self._beacons.terms.crossings)

    def _observe(self, progress: Progress) -> None:
        base, before = self._base, self._progress
        self._progress, self._reported_at = progress, self._alarm.now
        if not base.is_over:
            self._rests_since = self._alarm.now
        if base.on_progress(progress):
            self._standstills.on_another_cell()
        self._standstills.on_progress(before, progress)

    def _release(self, cell: Cell, progress: Progress) -> float:
        """Releases the cells that are due and free. Gives the time until the next is due."""
        base, alarm = self._base, self._alarm
        while len(base.way) > base.steps + 1:
            if not base.is_over and self._standstills.barred_before and not progress.speed_m_s:
                return inf  # one step is enough to find out whether the way has cleared
            if base.pauses_to_turn and base.has_to_turn:
                if self._has_rested():
                    base.begin(cell)
                    base.add_turn()
                if base.has_to_turn:
                    return inf
            driven_s = min(alarm.now - self._reported_at, _REPORT_S) if progress.driving else 0.0
            if (spare_s := base.spare_s(progress) - driven_s) > _EARLY_S:
                alarm.is_past(alarm.now + (spare_s if spare_s < _ASKS_S else spare_s - _ASKS_S / 2))
            elif self._may_enter(base.end_cell, base.way[base.steps + 1]):
                base.begin(cell)
                self._passages.release()
                self._wanted = None
                continue
            else:
                alarm.is_past(alarm.now + _WAITING_S)
            if base.has_to_turn:
                base.begin(cell)
                base.add_turn()
            return spare_s
        if progress.must_face_rad is not None and self._has_rested():
            base.begin(cell)
            base.add_turn_to(progress.must_face_rad)
        return inf

    def _has_rested(self) -> bool:
        """For so long that any other vehicle will have stopped when the next order arrives."""
        speeds = self._base.limits.speeds
        rest_s = speeds.stop_s - speeds.scanner.order_s[0]
        return self._base.is_over and self._alarm.is_past(self._rests_since + rest_s)

    def _may_enter(self, origin: Cell, cell: Cell) -> bool:
        base, now, neighbours, passages = self._base, self._alarm.now, self._neighbours, self._passages
        if self._wanted != (origin, cell):
            self._wanted, self._needs_since, self._free_since = (origin, cell), now, inf
            if base.limits.floor.tracks:
                self._dares_after_s = self._context.random.uniform(*_DARES_AFTER_S)
        self._is_free = False
        if now > self._needs_since + self._dares_after_s:
            self._dares_until = now + _DARES_FOR_S
        if self._standstills.yields(cell):
            return False
        follows = base.limits.speeds.scanner.warning_field  # or else a slow one ahead would stop it hard
        is_held = neighbours.hold(
            cell, origin, now, base.limits.turns, stands=not base.steps, follows=follows
        )
        if not (is_held or base.limits.floor.tracks) and len(base.way) > base.steps + 2:
            is_held = neighbours.come_towards(cell, base.way[base.steps + 2], now)
        if is_held or ((on_tracks := self._right_of_way()) and on_tracks.must_wait(follows=follows)):
            self._free_since = inf
            return False
        self._free_since = min(self._free_since, now)
        if on_tracks:
            if now < self._free_since + _DEFERS_ON_TRACKS_S and on_tracks.must_defer(self._needs_since):
                return False
        elif (
            not passages.is_granted()
            and now < self._free_since + _DEFERS_S
            and neighbours.come_sooner(cell, origin, self._needs_since, now)
        ):
            return False
        self._is_free = True
        passages.ask()
        return passages.is_granted() or self._alarm.is_past(passages.waits_until(self._free_since))

    def _right_of_way(self) -> RightOfWay | None:
        """None on a grid, and if no other vehicle is heard to be near the way."""
        base = self._base
        if not base.limits.floor.tracks:
            return None
        clearance = clearance_of(base.limits)
        path = clearance.way_on(base.way[base.steps :], 1 + MOST_NEXT)
        near = {cell for cells in clearance.along(path) for cell in cells}
        others = self._neighbours.around(near, now := self._alarm.now)
        if now < self._dares_until:
            others = [one for one in others if not one[1].has_stood_since(now - _STAYS_S)]
        return RightOfWay(clearance, self._context.me, path, others) if others else None

    def _is_in_the_way(self, cell: Cell, progress: Progress) -> bool:
        base = self._base
        if self._standstills.is_held_up:
            return progress.field_violated or clearance_of(base.limits).is_tight(cell)
        return (
            base.is_over and (right_of_way := self._right_of_way()) is not None and right_of_way.is_locked()
        )

    def _look(self, cell: Cell) -> tuple[Cell, ...]:
        base, now = self._base, self._alarm.now
        near = [
            *base.limits.floor.ground.around(self.stop_cell),
            *base.way[1 : base.steps + 1 + _SIGHT_STEPS],
        ]
        seen = self._neighbours.standing_on([one for one in near if 0 <= one != cell], now)
        if not base.steps and now > self._needs_since + _KEPT_WAITING_S and self._free_since == inf:
            seen += base.way[1:2]
        seen += self._standstills.barred_before
        return tuple(sorted(set(seen))) if seen else ()

    def _beyond(self, way: list[Cell], on_a_grid: int) -> list[Cell]:
        """The cells after the way's first that a beacon names."""
        limits = self._base.limits
        return (
            clearance_of(limits).way_on(way, 1 + MOST_NEXT)[1:]
            if limits.floor.tracks
            else way[1 : 1 + on_a_grid]
        )

    def _intent(self, cell: Cell, progress: Progress, spare_s: float) -> Intent:
        base, now, standstills = self._base, self._alarm.now, self._standstills
        is_barred = standstills.barred_since < now - _WAITING_S
        on_tracks = base.limits.floor.tracks
        if is_barred or standstills.backs or not (base.order.points or base.is_over):
            ends = [*dict.fromkeys(base.ends_of_its_step(cell, progress))]
            if standstills.backs and on_tracks:
                return Intent(ends[::-1], standstills.moved_at, base.way[:1] * (base.way[0] not in ends))
            return Intent(ends, standstills.moved_at, self._beyond(base.onward_from(ends[-1]), 0))
        count = min(1 if self._wanted else MOST_DUE, len(base.way) - base.steps - 1)
        coming = self._beyond(base.way[base.steps : base.steps + 1 + MOST_NEXT], count)
        first = self._needs_since if self._wanted else now + min(spare_s, _RESTING_S)
        step_s = base.limits.floor.cell_m / base.limits.speeds.top_m_s
        due = [first + place * step_s for place in range(count)]
        return Intent(base.way[: base.steps + 1], None if base.steps else standstills.moved_at, coming, due)
