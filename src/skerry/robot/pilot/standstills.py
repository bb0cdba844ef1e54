"""What a pilot does when its vehicle stands where it wasn't told to: barred, or after a cancel or a restart.

A vehicle can change its route only on a cell's middle. So one that is barred between two cells backs up,
which also takes its nose out of a lane that it was crossing. Its waits are drawn at random, so that two
vehicles don't mirror each other for ever.

A vehicle that can't turn *shuffles*: it creeps a few centimetres ahead, and then back. That parts two which
have turned a corner into each other's circle. If it still can't turn, it backs up by a cell. Half way
through a turn it has no cell behind it, and goes on shuffling.

On tracks, two that hear nothing of each other may back onto cells on which they still bar each other. So one
that has to back up *again* goes on while it bars another track, further each time, and waits for longer.
"""

from math import inf, remainder, tau

from skerry.floors.floor import Cell
from skerry.model.orders import Progress
from skerry.model.ports import NodeContext
from skerry.robot.pilot.alarm import Alarm
from skerry.robot.pilot.base import Base
from skerry.robot.pilot.clearance import clearance_of
from skerry.robot.pilot.passages import Passages

_RETRY_S = 1.0  # for an order that the vehicle has lost
_BARRED_S = 0.8  # on a middle, until the navigator is told
_BACKS_AFTER_S, _GIVES_WAY_AFTER_S = 2.5, 0.6  # barred between two cells
_BACKS_FOR_S = 6.0  # barred in reverse, until it tries forwards again
_BACKS_ON_TRACKS_S = 20.0  # in its place, since the queue behind it has to back up first
_YIELDS_S = 2.0  # after it has backed up
_PATIENCE = 0.8, 1.3  # a factor of those five
_AGAIN_WITHIN_S = 75.0
_A_REPEAT_S, _LONGEST_YIELD_S = 8.0, 30.0  # at most so much is added to its wait
_MAKES_ROOM_AFTER_S = 2.0, 10.0
_SHUFFLES_AFTER_S = 1.5, 4.0
_SHUFFLES = 1, -1  # forwards, and then in reverse, so that backing up is no further change of direction
_TURNED_RAD = 0.015
_NEARLY_THERE_M = 0.25  # on a grid, short of a middle
_REMEMBERED_S = 5.0  # a cell before which it was barred


class Standstills:
    def __init__(self, context: NodeContext, base: Base, passages: Passages, alarm: Alarm) -> None:
        self.is_held_up = False
        """It has been barred on a middle for a while, with one step released."""
        self.is_between = False
        """It has no order left, and is on no middle, because it has to stand."""
        self.backs = False
        """It is backing up, or will once the vehicle has cancelled its order."""
        self.barred_before: dict[Cell, float] = {}
        """Each cell with when that was last so. It is emptied once the vehicle gets to another cell."""
        self.barred_since = inf
        self.moved_at = -inf
        self._context, self._base, self._passages, self._alarm = context, base, passages, alarm
        self._cancelled_at = self._yields_until = -inf
        self._restarts_at = -inf  # after a protective stop
        self._makes_room_at = inf
        self._closes_up = False  # once the vehicle has cancelled its order
        self._patience = 1.0
        self._repeats, self._backed_at = 0, -inf  # of backing up, on tracks
        self._cells_back = 0  # at most, that it has yet to back up by
        self._shuffles: tuple[int, ...] = _SHUFFLES  # that it may yet try, at this heading
        self._backs_to: Cell | None = None  # from a middle, once the vehicle has cancelled its order
        self._shuffle = 0  # that it makes once the vehicle has cancelled its order
        self._heading, self._turned_at, self._shuffles_at = 0.0, -inf, inf

    def on_progress(self, before: Progress | None, progress: Progress) -> None:
        now = self._alarm.now
        if before is None:  # its first order is a cancel
            self._cancelled_at = now
        if before is None or before.speed_m_s or progress.speed_m_s:
            self.moved_at, self.is_held_up, self._makes_room_at = now, False, inf
        if abs(remainder(progress.heading_rad - self._heading, tau)) > _TURNED_RAD:
            self._heading, self._shuffles, self._shuffles_at = progress.heading_rad, _SHUFFLES, inf
            self._turned_at = now
        if before and before.field_violated and not progress.field_violated:
            self._restarts_at = now + self._base.limits.speeds.scanner.restart_s
        if not progress.is_barred or progress.order != self._base.order.id:
            self.barred_since, self.is_held_up = inf, False
        elif self.barred_since == inf or self.moved_at == now:
            self.barred_since, self._patience = now, self._context.random.uniform(*_PATIENCE)

    def stand(self, cell: Cell, progress: Progress, *, is_done: bool, is_held: bool) -> None:
        """In place of `step`, while no order may start the vehicle. One that is not held may drive out its
        base. But if it is barred it loses that, or it would start when its way is cleared."""
        base = self._base
        if base.is_over:
            behind, ahead = base.ends_of_its_step(cell, progress)
            self.is_between, self.backs, self._shuffle = behind != ahead, False, 0
            base.way = base.onward_from(cell)
            return
        has_to_end = base.order.points and (is_held or self._alarm.is_past(self.barred_since + _BARRED_S))
        if has_to_end or (is_done and self._alarm.is_past(self._cancelled_at + _RETRY_S)):
            self.cancel()

    def step(self, cell: Cell, progress: Progress, *, is_done: bool, is_kept: bool) -> None:
        alarm, self.is_between = self._alarm, False
        if self._base.is_over:
            self._find_the_way(cell, progress)
        elif is_done:
            if alarm.is_past(self._cancelled_at + _RETRY_S):
                self.cancel()
        elif is_kept:
            self.barred_since = max(self.barred_since, alarm.now)
        elif self._passages.crawls_needlessly and not self.backs:
            self.cancel()
        elif alarm.now >= self.barred_since:
            self._on_barred(cell, progress)
        if self.barred_before and not (self.backs or self.is_held_up):
            seen = self.barred_before.items()
            self.barred_before = {one: at for one, at in seen if not alarm.is_past(at + _REMEMBERED_S)}

    def cancel(self) -> None:
        self._base.cancel()
        self._cancelled_at, self.barred_since, self._makes_room_at = self._alarm.now, inf, inf
        self.is_held_up = self.backs = self._closes_up = False
        self._shuffle, self._backs_to = 0, None

    def on_another_cell(self) -> None:
        self.barred_before.clear()
        self._shuffles, self._shuffles_at = _SHUFFLES, inf

    def yields(self, cell: Cell) -> bool:
        """Whether it has just backed away from this cell, and lets the other go first."""
        return cell in self.barred_before and not self._alarm.is_past(self._yields_until)

    def make_room(self, cell: Cell, progress: Progress, *, is_in_the_way: bool) -> None:
        """On tracks, a vehicle that waits on a middle may itself bar the one that it waits for."""
        now = self._alarm.now
        if not is_in_the_way:
            self._makes_room_at = inf
        elif self._makes_room_at == inf:
            self._makes_room_at = now + self._context.random.uniform(*_MAKES_ROOM_AFTER_S)
        elif self._alarm.is_past(self._makes_room_at):
            self._back_off(cell, progress)

    def _back_off(self, cell: Cell, progress: Progress) -> None:
        if (behind := self._cell_behind(cell, progress)) is not None:
            self._back_away_from(cell)
            self._base.way, self._backs_to = [behind, *self._base.onward_from(cell)], behind

    def _find_the_way(self, cell: Cell, progress: Progress) -> None:
        """For a vehicle that has no order left. It may be anywhere."""
        base, shuffle, backs_to = self._base, self._shuffle, self._backs_to
        self._shuffle, self._backs_to = 0, None
        behind, ahead = base.ends_of_its_step(cell, progress)
        if behind == ahead and self.backs and backs_to is not None:  # it is to make room
            behind = backs_to
        elif behind == ahead and (further := self._further_back(cell, progress)) is not None:
            base.way, behind = [further, *base.onward_from(cell)], further
        if behind == ahead:
            if self.backs:
                self._let_the_other_go(cell)
            if base.way[0] != cell:
                base.way = base.onward_from(cell)
            if shuffle:
                base.add_shuffle(shuffle)
            return
        is_passed = base.limits.passing_by(cell, inf)
        if is_passed and not self._alarm.is_past(self._turned_at + base.limits.speeds.stop_s):
            self.is_between = True  # its turn may have to go on, once others have had the time to stop
            return
        is_too_near = base.has_stopped_just_off(cell)
        base.begin(cell)
        is_sent_back = behind in base.route and ahead not in base.route and behind not in self.barred_before
        # A drive that is within the vehicle's tolerance doesn't move it, so it takes the step's other end.
        self.backs = cell == ahead if is_too_near else self.backs or is_sent_back
        if self.backs:
            base.way = base.onward_from(behind)
            base.add_reverse(cell)
        elif self._closes_up:
            base.way, self._closes_up = base.onward_from(ahead), False
            base.add_closing_up()
        else:
            base.way = base.onward_from(ahead)
            if not base.add_straight_on():
                base.way = [behind, *base.way]
                if base.has_to_turn:
                    base.add_turn()
                if not base.has_to_turn:
                    self._passages.release()

    def _further_back(self, cell: Cell, progress: Progress) -> Cell | None:
        """For a vehicle that has backed onto this cell, and is to go on."""
        goes_on = self.backs and self._cells_back > 0 and clearance_of(self._base.limits).is_tight(cell)
        self._cells_back -= 1
        return self._cell_behind(cell, progress) if goes_on else None

    def _cell_behind(self, cell: Cell, progress: Progress) -> Cell | None:
        behind = self._base.cell_behind(cell, progress)
        return None if behind in self._context.orders.paused_cells else behind

    def _let_the_other_go(self, cell: Cell) -> None:
        now = self._alarm.now
        self.backs, self._yields_until = False, now + _YIELDS_S * self._patience
        if self._repeats:
            longer_s = self._context.random.uniform(0, min(_LONGEST_YIELD_S, _A_REPEAT_S * self._repeats))
            self._yields_until += longer_s
            self.barred_before = dict.fromkeys(self._base.onward_from(cell)[1:2], now + longer_s)

    def _on_barred(self, cell: Cell, progress: Progress) -> None:
        base, alarm = self._base, self._alarm
        since = self.barred_since if progress.field_violated else max(self.barred_since, self._restarts_at)
        behind, ahead = base.ends_of_its_step(cell, progress)
        if behind == ahead:
            if alarm.is_past(since + _BARRED_S):
                self._on_held_up(cell, progress)
            if base.is_next_a_turn(progress) and not self.backs:
                self._on_no_room_to_turn(cell, progress)
        elif self.backs:
            backs_for_s = _BACKS_ON_TRACKS_S if base.limits.floor.tracks else _BACKS_FOR_S
            if alarm.is_past(since + backs_for_s * self._patience):
                self.cancel()
                self.barred_before[behind] = alarm.now
        elif not self._is_nearly_on(ahead, progress):
            after_s = _GIVES_WAY_AFTER_S if base.limits.gives_way(behind, ahead) else _BACKS_AFTER_S
            if alarm.is_past(since + after_s * self._patience):
                self._back_away_from(ahead)
        elif not base.steps and alarm.is_past(since + _BACKS_FOR_S * self._patience):
            self._back_away_from(ahead)  # it can't close up, so the other may stand between two cells
        elif alarm.is_past(since + _BARRED_S):
            self._on_nearly_there(ahead)

    def _is_nearly_on(self, cell: Cell, progress: Progress) -> bool:
        limits = self._base.limits
        left_m = abs(limits.middle(cell) - complex(progress.x_m, progress.y_m))
        return not limits.floor.tracks and left_m < min(_NEARLY_THERE_M, limits.floor.cell_m / 4)

    def _on_no_room_to_turn(self, cell: Cell, progress: Progress) -> None:
        if self._shuffles_at == inf:
            self._shuffles_at = self._alarm.now + self._context.random.uniform(*_SHUFFLES_AFTER_S)
        if not self._alarm.is_past(self._shuffles_at):
            return
        self._shuffles_at = inf
        if self._shuffles:
            self.cancel()
            self._shuffle, self._shuffles = self._shuffles[0], self._shuffles[1:]
        elif self._cell_behind(cell, progress) is None:
            self._shuffles = _SHUFFLES  # the other may have shuffled in step with it
        else:
            self._back_off(cell, progress)

    def _on_held_up(self, cell: Cell, progress: Progress) -> None:
        """It keeps one step released, so that it goes on as soon as the way is clear."""
        base = self._base
        if not self.backs:
            self.barred_before |= dict.fromkeys(base.onward_from(cell)[1:2], self._alarm.now)
        is_one_step = base.steps <= 1 and base.way[0] == cell and not self.backs
        if not is_one_step or base.holder.delays_a_call or base.would_swing_out(progress):
            self.cancel()
        elif not self.is_held_up:
            self.is_held_up = True
            self._context.recorder.count("robot_barred")

    def _on_nearly_there(self, ahead: Cell) -> None:
        """Backing up is slow. A vehicle goes closer to a body if its base ends there, so it may get on."""
        base, now = self._base, self._alarm.now
        self.barred_before |= dict.fromkeys(base.onward_from(ahead)[1:2] or [ahead], now)
        self._yields_until = now + _YIELDS_S
        if base.steps:
            self.cancel()
            self._closes_up = True

    def _back_away_from(self, cell: Cell) -> None:
        self.cancel()
        self.backs, self.barred_before = True, {cell: self._alarm.now}
        is_again = self._base.limits.floor.tracks and self._alarm.now < self._backed_at + _AGAIN_WITHIN_S
        self._repeats, self._backed_at = self._repeats + 1 if is_again else 0, self._alarm.now
        self._cells_back = self._repeats
        self._context.recorder.count("robot_backed_up")
