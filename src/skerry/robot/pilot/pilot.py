"""Decides when to release the next cell of a route, and what to do when the scanner bars the vehicle.

A cell is released just in time to keep the vehicle from braking, unless a beacon shows it held or due
earlier to another. A vehicle can change its route only on a cell's middle. So one that is barred between two
cells backs up, which also takes its nose out of a lane that it was crossing.
"""

from collections import deque
from collections.abc import Sequence
from math import inf

from skerry.floors.floor import Cell
from skerry.grants.beacons import Beacons
from skerry.grants.holder import Holder
from skerry.grants.messages import Call, Grant, ThisPlan
from skerry.model.orders import Order, Progress
from skerry.model.ports import NodeContext, Route
from skerry.robot.pilot.base import Base
from skerry.robot.pilot.intents import MOST_NEXT, Intent, Neighbours, packed
from skerry.robot.pilot.limits import Limits, limits_of
from skerry.robot.pilot.passages import Passages

_LOOK_S, _LOOK_AT_REST_S = 0.25, 1.0  # between two looks at the beacons
_EARLY_S = 0.15  # a step that comes so early for a release makes it, and spares another step
_ASKS_AHEAD = 1  # steps beyond the base
_ASKS_S = 0.9
_DEFERS_S = 2.0  # at most, to one that is due earlier at a free cell, and doesn't take it
_RETRY_S = 1.0  # for an order that the vehicle has lost
_BARRED_S = 0.8  # on a middle, until the navigator is told
_BACKS_AFTER_S, _GIVES_WAY_AFTER_S = 2.5, 0.6  # barred between two cells
_YIELDS_S = 2.0  # after it has backed up
_MAKES_ROOM_AFTER_S = (2.0, 10.0)
_STAYS_BACK_S = 30.0
_TRAIL = 8
_BACKS_FOR_S = 6.0  # barred in reverse, until it tries forwards again
_REMEMBERED_S = 5.0  # a cell before which it was barred
_KEPT_WAITING_S = 2.5  # by vehicles that move, until the navigator is told
_SIGHT_STEPS = 3  # along the route, beyond the base


class Pilot:
    def __init__(self, context: NodeContext, beacons: Beacons) -> None:
        self.due = inf
        """When to call `step`, if the vehicle reports nothing before."""
        self.sight: tuple[Cell, ...] = ()
        """As in `VehicleState`."""
        self._context, self._beacons = context, beacons
        self._holder = holder = Holder(context.me, beacons.terms.plan, context.random)
        self._base = Base(self._limits(), holder, context.equipment.turn_s)
        self._passages = Passages(holder, crawls=beacons.terms.crawls)
        self._neighbours = Neighbours(context.me)
        self._route: Route = ()
        self._progress: Progress | None = None
        self._now = self._reported_at = self._moved_at = self._cancelled_at = self._rests_since = -inf
        self._barred_since = self._makes_room_at = inf
        self._patience = 1.0  # drawn for each bar, so that two vehicles don't mirror each other for ever
        self._restarts_at = -inf  # after a protective stop
        self._is_held_up = False  # it has been barred on a middle for a while
        self._backs = False  # it is backing up, or will once the vehicle has cancelled its order
        self._yields_until = -inf
        self._made_room_at = -inf
        self._trail: deque[Cell] = deque(maxlen=_TRAIL)  # the cells that it has last left
        self._barred_before: dict[Cell, float] = {}  # and when last
        self._needs_since = self._free_since = inf  # the next cell

    @property
    def order(self) -> Order:
        return self._base.order

    @property
    def top_m_s(self) -> float:
        return self._base.limits.speeds.top_m_s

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
        return self._base.way[0 if self._is_held_up else self._base.steps]

    def place(self, cell: Cell, now: float) -> None:
        """Call it first, with the cell of the vehicle's first report."""
        self._base.way, self._cancelled_at, self._moved_at = [cell], now, now

    def on_plan(self) -> None:
        """A base that has been released stays as it is."""
        self._holder.on_plan(self._beacons.terms.plan)
        self._base.limits, self._base.turn_s = self._limits(), self._context.equipment.turn_s
        self._passages = Passages(self._holder, crawls=self._beacons.terms.crawls)

    def follow(self, route: Route) -> None:
        """The vehicle joins the route at `stop_cell`, and stops there if that is not on it."""
        self._route, base = route, self._base
        fixed, cell = 0 if self._is_held_up else base.steps, self.stop_cell
        before, base.way = (
            base.way,
            [*base.way[:fixed], *(route[route.index(cell) :] if cell in route else (cell,))],
        )
        if base.way[fixed + 1 : fixed + 2] != before[fixed + 1 : fixed + 2]:
            self._needs_since = self._free_since = inf
            if self._is_held_up:
                self._cancel()

    def step(self, progress: Progress, cell: Cell, now: float, *, is_done: bool, is_kept: bool) -> None:
        """`cell` is the one that the vehicle is nearest to. It `is_done` if the chassis has nothing left of
        `order` to carry out, and `is_kept` by an emergency stop, a door or an elevator."""
        base, self._now, self.due = self._base, now, now + _LOOK_AT_REST_S
        self._listen()
        if progress != self._progress:
            self._observe(progress)
        if base.is_over:
            self._find_the_way(cell, progress)
        elif is_done:
            if self._is_past(self._cancelled_at + _RETRY_S):
                self._cancel()
        elif is_kept:
            self._barred_since = max(self._barred_since, now)
        elif now >= self._barred_since:
            self._on_barred(cell, progress)
        if base.limits.touching and (self._is_held_up or self._needs_since < inf):
            self._make_room(cell, progress)
        spare_s = inf
        if len(base.way) > base.steps + 1 and (base.is_over or base.order.points) and not self._backs:
            spare_s = self._release(cell, progress)
        asks = spare_s < _ASKS_S and not self._barred_before
        self._passages.ask_for(base, base.way[base.steps :][: 1 + _ASKS_AHEAD] if asks else (), now)
        base.send(base.way[-1])
        if not base.is_over:
            self._is_past(now + 2 * _LOOK_S)
        self._look(cell)
        self._beacons.send(packed(self._intent(cell, spare_s), now), self._holder.take_report(), now)

    def _limits(self) -> Limits:
        return limits_of(self._context.floor, self._context.equipment, self._beacons.terms.crossings)

    def _is_past(self, at: float) -> bool:
        """If not, it asks to be stepped then."""
        if self._now < at:
            self.due = min(self.due, at)
        return self._now >= at

    def _listen(self) -> None:
        self._neighbours.heard = self._beacons.heard(self._now)
        for answer in self._beacons.take_answers():
            if isinstance(answer, Call):
                self._holder.on_call(answer)
            elif isinstance(answer, ThisPlan):
                self._holder.on_this_plan(answer)
            elif isinstance(answer, Grant):
                self._holder.on_grant(answer)
                self._passages.on_answer(None)
            else:
                self._passages.on_answer(answer.number)

    def _observe(self, progress: Progress) -> None:
        now, before, base = self._now, self._progress, self._base
        self._progress, self._reported_at = progress, now
        self._holder.on_progress(progress.order, progress.passed)
        if not base.is_over:
            self._rests_since = now
        cell = base.way[0]
        if base.on_progress(progress):
            self._trail.append(cell)
            self._barred_before.clear()
        if progress.speed_m_s or (before and before.speed_m_s):
            self._moved_at, self._is_held_up, self._makes_room_at = now, False, inf
        if before and before.field_violated and not progress.field_violated:
            self._restarts_at = now + base.limits.speeds.scanner.restart_s
        if not progress.is_barred or progress.order != base.order.id:
            self._barred_since, self._is_held_up = inf, False
        elif self._barred_since == inf or self._moved_at == now:
            self._barred_since, self._patience = now, self._context.random.uniform(0.8, 1.3)

    def _cancel(self) -> None:
        self._base.cancel()
        self._cancelled_at, self._barred_since, self._makes_room_at = self._now, inf, inf
        self._needs_since = self._free_since = inf
        self._is_held_up = self._backs = False

    def _find_the_way(self, cell: Cell, progress: Progress) -> None:
        """For a vehicle that has no order left. It may be anywhere after a cancel, a restart or a tow."""
        base = self._base
        behind, ahead = base.ends_of_its_step(cell, progress)
        if behind == ahead and self._backs and base.way[1:2] == [cell]:
            behind = base.way[0]
        if behind == ahead:
            if self._backs:
                self._backs, self._yields_until = False, self._now + _YIELDS_S * self._patience
            if base.way[0] != cell:
                base.way = self._onward_from(cell)
            return
        base.begin(cell)
        self._backs |= (
            behind in self._route and ahead not in self._route and not self._barred_before.get(behind)
        )
        self._backs &= base.can_back_up(behind, progress)
        if self._backs:
            base.way = self._onward_from(behind)
            base.add_reverse()
        else:
            base.way = [behind, *self._onward_from(ahead)]
            self._passages.release(base)

    def _onward_from(self, cell: Cell) -> list[Cell]:
        for cells in (self._base.way, self._route):
            if cell in cells:
                return list(cells[cells.index(cell) :])
        return [cell]

    def _on_barred(self, cell: Cell, progress: Progress) -> None:
        base, recorder = self._base, self._context.recorder
        since = self._barred_since if progress.field_violated else max(self._barred_since, self._restarts_at)
        behind, ahead = base.ends_of_its_step(cell, progress)
        if behind == ahead:
            if not self._is_past(since + _BARRED_S):
                return
            if not self._backs:
                self._barred_before |= dict.fromkeys(self._onward_from(cell)[1:2], self._now)
            if base.steps > 1 or base.way[0] != cell or self._backs or self._holder.delays_a_call:
                self._cancel()
            elif not self._is_held_up:
                self._is_held_up = True
                recorder.count("robot_barred")
        elif self._backs:
            if self._is_past(since + _BACKS_FOR_S * self._patience):
                self._cancel()
                self._barred_before[behind] = self._now
        elif base.can_back_up(behind, progress):
            after_s = _GIVES_WAY_AFTER_S if base.limits.gives_way(behind, ahead) else _BACKS_AFTER_S
            if self._is_past(since + after_s * self._patience):
                self._cancel()
                self._backs, self._barred_before = True, {ahead: self._now}
                recorder.count("robot_backed_up")

    def _make_room(self, cell: Cell, progress: Progress) -> None:
        """On tracks, a vehicle that waits on a middle may itself bar the one that it waits for."""
        base, now = self._base, self._now
        touching = base.limits.touching.get(cell, ())
        if self._is_held_up:
            is_tangled = bool(touching) or progress.field_violated
        else:
            is_tangled = base.is_over and bool(self._neighbours.standing_on((one for one in touching if one not in self._trail and one not in base.way[:_TRAIL]), now))
        if not is_tangled:
            self._makes_room_at = inf
        elif self._makes_room_at == inf:
            self._makes_room_at = now + self._context.random.uniform(*_MAKES_ROOM_AFTER_S)
        elif self._is_past(self._makes_room_at) and (behind := base.cell_behind(cell, progress)) is not None:
            self._cancel()
            self._backs, self._barred_before = True, {cell: now}
            base.way, self._made_room_at = [behind, *base.way], now
            self._context.recorder.count("robot_made_room")

    def _release(self, cell: Cell, progress: Progress) -> float:
        """Releases the cells that are due and free. Gives the time until the next is due."""
        base, now = self._base, self._now
        while len(base.way) > base.steps + 1:
            if base.steps and self._barred_before and not progress.speed_m_s:
                return inf  # one step is enough to find out whether the way has cleared
            if base.has_to_turn and base.pauses_to_turn:
                speeds = base.limits.speeds
                if not (
                    base.is_over
                    and self._is_past(self._rests_since + speeds.stop_s - speeds.scanner.order_s[0])
                ):
                    return _LOOK_AT_REST_S
                base.begin(cell)
                base.add_turn()
                continue
            if (spare_s := base.spare_s(progress) - (now - self._reported_at)) > _EARLY_S:
                self._is_past(now + (spare_s if spare_s < _ASKS_S else spare_s - _ASKS_S / 2))
                break
            self._needs_since = min(self._needs_since, now)
            if not self._may_enter(base.end_cell, base.way[base.steps + 1]):
                self._is_past(now + _LOOK_S)
                break
            base.begin(cell)
            self._passages.release(base)
            self._needs_since = self._free_since = inf
        else:
            return inf
        if base.has_to_turn:
            base.begin(cell)
            base.add_turn()
        return min(spare_s, _LOOK_AT_REST_S)

    def _may_enter(self, origin: Cell, cell: Cell) -> bool:
        now, neighbours, passages = self._now, self._neighbours, self._passages
        if cell in self._barred_before and not self._is_past(self._yields_until):
            return False
        base, near = self._base, list[Cell]()
        is_held = neighbours.hold(cell, origin, now, base.limits.turns, stands=not base.steps)
        if not is_held and (touching := base.limits.touching) and cell in touching:
            own = {one for mine in base.way[: base.steps + 1] for one in (mine, *touching.get(mine, ()))}
            if now < self._made_room_at + _STAYS_BACK_S:  # only for its followers it doesn't wait
                own = {*base.way[: base.steps + 1], *self._trail}
            near = [one for one in touching[cell] if one not in own]
            is_held = neighbours.crowd(near, own, base.way[: base.steps + 1 + _SIGHT_STEPS], now)
        if is_held:
            self._free_since = inf
            return False
        self._free_since = min(self._free_since, now)
        if passages.is_granted(origin, cell):
            return True
        if now < self._free_since + _DEFERS_S and any(
            neighbours.come_sooner(one, origin, self._needs_since, now) for one in (cell, *near)
        ):
            return False
        if not self._barred_before:
            passages.ask_for(self._base, self._base.way[self._base.steps :][: 1 + _ASKS_AHEAD], now)
        return self._is_past(passages.waits_until(origin, cell, self._free_since))

    def _look(self, cell: Cell) -> None:
        base, now, barred = self._base, self._now, self._barred_before
        if barred and not (self._backs or self._is_held_up):
            barred = {one: at for one, at in barred.items() if not self._is_past(at + _REMEMBERED_S)}
            self._barred_before = barred
        around = base.limits.floor.ground.around(self.stop_cell)
        near = {*around, *base.way[1 : base.steps + 1 + _SIGHT_STEPS]} - {cell}
        waits_for = base.way[1:2] if not base.steps and now > self._needs_since + _KEPT_WAITING_S else ()
        seen = {*waits_for, *self._neighbours.standing_on((one for one in near if one >= 0), now), *barred}
        self.sight = tuple(sorted(seen))

    def _intent(self, cell: Cell, spare_s: float) -> Intent:
        base, now = self._base, self._now
        if self._backs or self._barred_since < now - _LOOK_S or not (base.order.points or base.is_over):
            assert self._progress
            return Intent(sorted({*base.ends_of_its_step(cell, self._progress)}), self._moved_at)
        coming: Sequence[Cell] = base.way[base.steps + 1 : base.steps + 1 + MOST_NEXT]
        if self._needs_since <= now:
            coming, due = coming[:1], [self._needs_since] * len(coming[:1])
        else:
            step_s = base.limits.floor.cell_m / base.limits.speeds.top_m_s
            due = [now + min(spare_s, _LOOK_AT_REST_S) + place * step_s for place in range(len(coming))]
        return Intent(base.way[: base.steps + 1], None if base.steps else self._moved_at, coming, due)
