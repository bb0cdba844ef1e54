"""Decides when to release the next cell of a route, and says what the navigator and other robots are told.

A cell is released just in time to keep the vehicle from braking, unless a beacon shows it held or due
earlier to another. On tracks, the cells that touch it count as well.
"""

from collections import deque
from math import inf

from skerry.floors.floor import Cell
from skerry.grants.beacons import Beacons
from skerry.grants.holder import Holder
from skerry.model.orders import Order, Progress
from skerry.model.ports import NodeContext, Route
from skerry.robot.pilot.alarm import Alarm
from skerry.robot.pilot.base import Base
from skerry.robot.pilot.intents import MOST_NEXT, Intent, Neighbours, packed
from skerry.robot.pilot.limits import Limits, limits_of
from skerry.robot.pilot.passages import Passages
from skerry.robot.pilot.standstills import Standstills

_WAITING_S, _DRIVING_S, _RESTING_S = 0.25, 0.5, 1.0  # at most, between two steps
_REPORT_S = 1.0  # at most, between two reports of a vehicle that drives
_SAME_S = 0.2  # for so long it neither looks nor speaks again, unless its base has changed
_EARLY_S = 0.15  # a step that comes so early for a release makes it, and spares another step
_ASKS_S = 0.9  # before a release is due, it asks for the grant
_DEFERS_S = 2.0  # at most, to one that is due earlier at a free cell, and doesn't take it
_KEPT_WAITING_S = 2.5  # by vehicles that move, until the navigator is told
_STAYS_BACK_S = 30.0  # after it has made room
_SIGHT_STEPS = 3  # along the route, beyond the base
_JUST = 2  # cells
_TRAIL = 8  # cells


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
        self._trail: deque[Cell] = deque(maxlen=_TRAIL)  # the cells that it has last left
        self._wanted: tuple[Cell, Cell] | None = None  # the step that is due, and not yet released
        self._needs_since = self._free_since = inf  # that step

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
    def is_placed(self) -> bool:
        return bool(self._base.way)

    @property
    def goal(self) -> Cell:
        """Where its way ends."""
        return self._base.way[-1]

    @property
    def is_at_rest(self) -> bool:
        """The vehicle has carried out `order`, and stands on the middle of `stop_cell`."""
        return self._base.is_over

    @property
    def stop_cell(self) -> Cell:
        """As in `VehicleState`."""
        return self._base.way[0 if self._standstills.is_held_up else self._base.steps]

    def place(self, cell: Cell) -> None:
        """Call it first, with the cell of the vehicle's first report."""
        self._base.way = [cell]

    def on_plan(self) -> None:
        """A base that has been released stays as it is."""
        self._base.limits, self._base.turn_s = self._limits(), self._context.equipment.turn_s
        self._passages.on_plan()

    def follow(self, route: Route) -> None:
        """The vehicle joins the route at `stop_cell`, and stops there if that is not on it."""
        base, cell, is_held_up = self._base, self.stop_cell, self._standstills.is_held_up
        before, onward = base.way, route[route.index(cell) :] if cell in route else (cell,)
        base.route, base.way = route, [*before[: 0 if is_held_up else base.steps], *onward]
        if is_held_up and base.way[:2] != before[:2]:
            self._standstills.cancel()

    def step(self, progress: Progress, cell: Cell, now: float, *, is_done: bool, is_kept: bool) -> None:
        """`cell` is the one that the vehicle is nearest to. It `is_done` if the chassis has nothing left of
        `order` to carry out, and `is_kept` by an emergency stop, a door or an elevator."""
        base, alarm, standstills = self._base, self._alarm, self._standstills
        alarm.now, alarm.due = now, now + _RESTING_S
        self._passages.listen()
        if progress != self._progress:
            self._observe(progress)
        standstills.step(cell, progress, is_done=is_done, is_kept=is_kept)
        if base.limits.touching and (self._wanted or standstills.is_held_up) and not is_kept:
            standstills.make_room(cell, progress, is_in_the_way=self._is_in_the_way(cell, progress))
        is_ready = (base.is_over or base.order.points) and not standstills.backs
        spare_s = self._release(cell, progress) if is_ready else inf
        if spare_s > _EARLY_S:
            self._wanted, self._needs_since = None, inf
        if spare_s < _ASKS_S and not standstills.barred_before:
            self._passages.ask()
        else:
            self._passages.withdraw()
        base.send()
        if not base.is_over:
            alarm.is_past(now + _DRIVING_S)
        news = base.way[0], self.stop_cell, base.is_over, len(standstills.barred_before)
        if now >= self._spoke_at + _SAME_S or news != self._spoke_of or self._passages.has_news:
            self._spoke_at, self._spoke_of, self.sight = now, news, self._look(cell)
            self._beacons.send(
                packed(self._intent(cell, progress, spare_s), now), self._passages.report(), now
            )

    def _limits(self) -> Limits:
        return limits_of(self._context.floor, self._context.equipment, self._beacons.terms.crossings)

    def _observe(self, progress: Progress) -> None:
        base, before, cell = self._base, self._progress, self._base.way[0]
        self._progress, self._reported_at = progress, self._alarm.now
        if not base.is_over:
            self._rests_since = self._alarm.now
        if base.on_progress(progress):
            self._trail.append(cell)
            self._standstills.barred_before.clear()
        self._standstills.on_progress(before, progress)

    def _release(self, cell: Cell, progress: Progress) -> float:
        """Releases the cells that are due and free. Gives the time until the next is due."""
        base, alarm = self._base, self._alarm
        while len(base.way) > base.steps + 1:
            if not base.is_over and self._standstills.barred_before and not progress.speed_m_s:
                return inf  # one step is enough to find out whether the way has cleared
            if base.pauses_to_turn and base.has_to_turn:
                speeds = base.limits.speeds
                if base.is_over and alarm.is_past(
                    self._rests_since + speeds.stop_s - speeds.scanner.order_s[0]
                ):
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
        return inf

    def _may_enter(self, origin: Cell, cell: Cell) -> bool:
        base, now, neighbours = self._base, self._alarm.now, self._neighbours
        if self._wanted != (origin, cell):
            self._wanted, self._needs_since, self._free_since = (origin, cell), now, inf
        if self._standstills.yields(cell):
            return False
        follows = base.limits.speeds.scanner.warning_field  # or else a slow one ahead would stop it hard
        is_held = neighbours.hold(
            cell, origin, now, base.limits.turns, stands=not base.steps, follows=follows
        )
        near = list[Cell]()
        if not is_held and cell in base.limits.touching and not self._is_plain_track(cell):
            own = self._own_cells()
            near = [one for one in base.limits.touching[cell] if one not in own]
            is_held = neighbours.crowd(near, own, now)
        self._free_since = inf if is_held else min(self._free_since, now)
        if is_held or self._passages.is_granted():
            return not is_held
        for one in (cell, *near) if now < self._free_since + _DEFERS_S else ():
            if neighbours.come_sooner(one, origin, self._needs_since, now):
                return False
        if not self._standstills.barred_before:
            self._passages.ask()
        return self._alarm.is_past(self._passages.waits_until(self._free_since))

    def _is_plain_track(self, cell: Cell) -> bool:
        """Whether the next cell touches only those just before and after it, where vehicles may follow."""
        base = self._base
        along = [*self._trail, *base.way[: base.steps + 2 + _JUST]][-2 * _JUST - 1 :]
        return all(one in along for one in base.limits.touching[cell])

    def _own_cells(self) -> set[Cell]:
        """It doesn't wait for a vehicle on one of these. That one follows it, or is beside it and so near
        already that to wait could be to wait for ever. After making room, it waits for the latter too."""
        base, touching = self._base, self._base.limits.touching
        held, ahead = base.way[: base.steps + 1], base.way[base.steps + 1 : base.steps + 1 + _TRAIL]
        if self._alarm.now < self._standstills.made_room_at + _STAYS_BACK_S:
            return {*held, *self._trail}
        return {one for cell in held for one in (cell, *touching.get(cell, ()))}.difference(ahead).union(
            self._trail
        )

    def _is_in_the_way(self, cell: Cell, progress: Progress) -> bool:
        base = self._base
        touching = base.limits.touching.get(cell, ())
        if self._standstills.is_held_up:
            return bool(touching) or progress.field_violated
        beside = [one for one in touching if one not in self._trail and one not in base.way[: 1 + _JUST]]
        return base.is_over and bool(self._neighbours.standing_on(beside, self._alarm.now))

    def _look(self, cell: Cell) -> tuple[Cell, ...]:
        base, now = self._base, self._alarm.now
        near = [
            *base.limits.floor.ground.around(self.stop_cell),
            *base.way[1 : base.steps + 1 + _SIGHT_STEPS],
        ]
        seen = self._neighbours.standing_on([one for one in near if 0 <= one != cell], now)
        if not base.steps and now > self._needs_since + _KEPT_WAITING_S:
            seen += base.way[1:2]
        seen += self._standstills.barred_before
        return tuple(sorted(set(seen))) if seen else ()

    def _intent(self, cell: Cell, progress: Progress, spare_s: float) -> Intent:
        base, now, standstills = self._base, self._alarm.now, self._standstills
        is_barred = standstills.barred_since < now - _WAITING_S
        if is_barred or standstills.backs or not (base.order.points or base.is_over):
            return Intent(sorted({*base.ends_of_its_step(cell, progress)}), standstills.moved_at)
        coming = base.way[base.steps + 1 : base.steps + 1 + (1 if self._wanted else MOST_NEXT)]
        first = self._needs_since if self._wanted else now + min(spare_s, _RESTING_S)
        step_s = base.limits.floor.cell_m / base.limits.speeds.top_m_s
        due = [first + place * step_s for place in range(len(coming))]
        return Intent(base.way[: base.steps + 1], None if base.steps else standstills.moved_at, coming, due)
