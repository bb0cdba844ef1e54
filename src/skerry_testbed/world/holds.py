"""Solid vehicles, and the rule that keeps them apart: a vehicle enters only cells that it *holds*.

A cell has at most one holder. A vehicle always drives so as to stop on the middle of the last cell that it
holds, and it frees a cell on reaching the middle of the next. So two bodies never meet, whatever the routes.

To go on, a vehicle *asks* for the next cell of its route, `sense_s` before it would have to brake or could
start, and has its answer `sense_s` later. It asks for one cell at a time.

    the cell is held when it would ask     it waits until the cell is freed, and asks then
    another asks within sense_s / 2        both fail, and each asks again after a random wait
    another has got the cell meanwhile     it waits, as above
    otherwise                              it holds the cell

A cell round a corner is needed only once the vehicle has stopped and turned, so what a vehicle holds is
always one straight run. Nothing here chooses a route, forms a line or breaks a deadlock.
On a graph, a cell also counts as held while another vehicle holds one that touches it (`graph/touching.py`).
A vehicle keeps to the lowest speed limit of the steps that it holds.

Nothing ticks. Each vehicle has one timer, and every call first does what has fallen due, at its exact time.
The outcome therefore depends on the orders and their times, and not on how often anyone looks.
"""

from collections.abc import Sequence
from math import inf
from random import Random
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell
from skerry.floors.grid import Grid
from skerry.floors.ground import Ground, Move
from skerry.model.node_names import NodeId
from skerry_testbed.history.hold_rows import Change, HoldLog
from skerry_testbed.world.leg import Leg
from skerry_testbed.world.positions import Positions
from skerry_testbed.world.timer_heap import TimerHeap

_NONE = -1
_ROUNDING_S = 1e-9
_BACK_OFF = 3  # the longest wait after a tie, in `sense_s`
_HOLD, _FREE, _BOUND, _UNBOUND, _TOW = map(
    int, (Change.HOLD, Change.FREE, Change.BOUND, Change.UNBOUND, Change.TOW)
)


class Vehicle:
    """Only `Holds` changes it. Its heading is the one that it will have on its last cell."""

    def __init__(self, robot: NodeId, cell: Cell, leg: Leg) -> None:
        self.robot = robot
        self.leg = leg
        self.top = leg.top
        self.heading: Move = 0
        self.held = [cell]
        """From the one that it has last been on the middle of. Empty while it is off the floor."""
        self.marks = [0.0]
        """For each of those, how far it will have driven in all when it is there."""
        self.limits = [inf]
        """Likewise, the speed limit of the step that leads there."""
        self.along: Sequence[float] = (0.0,)
        """See `Ground.along`. It is that of the last route that it was given."""
        self.last = cell
        """The last cell that it holds, or held before it was towed."""
        self.ahead: list[Cell] = []
        """The cells of its route that it doesn't hold yet, the nearest last."""
        self.goal = _NONE
        """The end of its route, until it stands there."""
        self.free_s = -inf
        """It neither turns nor starts before this, because it is turning, loading or unloading."""
        self.stopping = self.standing = True
        self.asked = self.awaited = _NONE
        self.asked_s = self.answer_s = self.retry_s = -inf
        self.tied = False
        self.due_s = inf

    @property
    def has_route(self) -> bool:
        return self.goal != _NONE

    @property
    def unheld(self) -> float:
        """How long the part of its route is that it doesn't hold yet."""
        return self.along[-1] - self.along[-1 - len(self.ahead)]


class Holds:
    """All vehicles of a floor. Times must not go back; an earlier one counts as the latest so far."""

    def __init__(
        self,
        ground: Ground,
        cells: Sequence[Cell],
        legs: Sequence[Leg],
        *,
        turn_s: float,
        sense_s: float,
        sight_steps: float,
        rng: Random,
    ) -> None:
        """Each robot has a cell of its own to start on."""
        assert len(set(cells)) == len(cells)
        self._ground, steps = ground, ground.steps
        self._onward: Any = steps.onward.data
        self._heading_after: Any = steps.heading_after.data
        self._lengths: Any = steps.length.data
        self._limits: Any = steps.limit.data
        self._turns: Any = steps.turns.data
        self._kinds = steps.kind.data
        self._touching = dict(ground.touching)
        self._turn_s = turn_s
        self._sense_s = sense_s
        self._rng = rng
        self._sight_steps = sight_steps
        self._is_inland, self._sight_offsets = _usual_sight(ground, sight_steps)
        self._in_sight: list[tuple[Cell, ...] | None] = [None] * ground.size
        self.vehicles = [Vehicle(robot, cell, legs[robot]) for robot, cell in enumerate(cells)]
        self.log = HoldLog()
        self.changed: set[NodeId] = set()
        """Those that have stopped, started, turned or seen a change while standing. The caller empties it."""
        self._holders: list[Vehicle | None] = [None] * ground.size
        self._asking: dict[Cell, list[Vehicle]] = {}
        self._waiting: dict[Cell, list[Vehicle]] = {}
        self._timers = TimerHeap()
        self._now = 0.0
        self._frozen = False
        self._obstacles: dict[Cell, Vehicle] = {}
        self._to_block: list[Cell] = []
        for vehicle in self.vehicles:
            self._holders[vehicle.last] = vehicle
            self.log.add(0.0, _HOLD, vehicle.robot, vehicle.last)

    @property
    def next_s(self) -> float:
        return self._timers.first_at

    def advance(self, now: float) -> float:
        """Does what is due. Gives the time that counts as now."""
        timers = self._timers
        while timers.count and (due_s := timers.first_at) <= now:
            vehicle = self.vehicles[timers.pop()]
            if due_s == vehicle.due_s:
                vehicle.due_s = inf
                self._step(vehicle, due_s)
        self._now = max(self._now, now)
        return self._now

    # Orders.

    def follow(self, robot: NodeId, cells: Sequence[Cell], now: float) -> None:
        """Replaces the part of its route that it doesn't hold. `cells` go on from its last held cell, as of
        now, each beside the one before. With none, it rolls to that cell and stays."""
        now, vehicle = self.advance(now), self.vehicles[robot]
        assert vehicle.held or not cells
        if not (cells and vehicle.ahead and cells[0] == vehicle.ahead[-1]):
            self._withdraw(vehicle)
            vehicle.retry_s = -inf
        vehicle.ahead = list(reversed(cells))
        vehicle.along = self._ground.along((vehicle.last, *cells), vehicle.top)
        goal = cells[-1] if cells else vehicle.last
        if goal != vehicle.goal and (cells or vehicle.goal != _NONE):
            vehicle.goal = goal
            self.log.add(now, _BOUND, robot, goal)
        self._step(vehicle, now)

    def stay(self, robot: NodeId, until_s: float, now: float) -> None:
        """Keeps a vehicle that stands from turning and starting, while it is loaded or unloaded."""
        now, vehicle = self.advance(now), self.vehicles[robot]
        vehicle.free_s = max(vehicle.free_s, until_s)
        self._withdraw(vehicle)
        self._step(vehicle, now)

    def freeze(self, on: bool, now: float) -> None:
        """An emergency stop halts all vehicles at once. They keep their cells and their routes."""
        now, self._frozen = self.advance(now), on
        for vehicle in self.vehicles:
            if on:
                self._withdraw(vehicle)
                vehicle.leg.halt(now)
            elif vehicle.leg.end_s == inf:
                vehicle.leg.drive_to(vehicle.leg.end, now)
            self._step(vehicle, now)

    def tow(self, robot: NodeId, now: float) -> None:
        """Takes a vehicle off the floor."""
        self.follow(robot, (), now)
        now, vehicle = self._now, self.vehicles[robot]
        leg = Leg(vehicle.top, vehicle.leg.accel)
        leg.end, vehicle.leg = vehicle.leg.end, leg
        while vehicle.held:
            self._free(vehicle, now)
        self._step(vehicle, now)
        self.log.add(now, _TOW, robot, vehicle.last)
        self._show_change(vehicle.last)

    def put_back(self, robot: NodeId, cell: Cell, now: float) -> None:
        now, vehicle = self.advance(now), self.vehicles[robot]
        assert not vehicle.held
        self._hold(vehicle, cell, inf, now)
        self._show_change(cell)

    def block(self, cells: Sequence[Cell], now: float) -> None:
        """From now on, just these cells have a body that is no robot, each as soon as it is free."""
        now = self.advance(now)
        for cell in sorted(self._obstacles.keys() - set(cells)):
            del self._obstacles[cell]
            self.log.add(now, Change.UNBLOCK, 0, cell)
            self._vacate(cell, now)
            self._show_change(cell)
        self._to_block = [cell for cell in cells if cell not in self._obstacles]
        self._place_obstacles(now)

    def _place_obstacles(self, now: float) -> None:
        for cell in self._to_block.copy():
            holders = [self._holders[one] for one in (cell, *self._touching.get(cell, ()))]
            if not [holder for holder in holders if holder and holder.robot != _NONE]:
                self._to_block.remove(cell)
                obstacle = self._holders[cell] = self._obstacles[cell] = Vehicle(_NONE, cell, Leg(0.0, 0.0))
                obstacle.standing = False  # so that it is shown no change
                self.log.add(now, Change.BLOCK, 0, cell)
                self._show_change(cell)

    # Questions.

    def vehicle(self, robot: NodeId, now: float) -> Vehicle:
        self.advance(now)
        return self.vehicles[robot]

    def done(self, robot: NodeId, now: float) -> float:
        """How many steps it has driven in all."""
        return self.vehicles[robot].leg.done_at(self.advance(now))

    def is_free(self, cell: Cell, now: float) -> bool:
        self.advance(now)
        return self._in_the_way(cell, None) == _NONE

    def cell(self, robot: NodeId, now: float) -> Cell:
        """The nearer one, if it is between two."""
        now, vehicle = self.advance(now), self.vehicles[robot]
        if len(vehicle.held) <= 1:
            return vehicle.last
        return vehicle.held[0] if self._part(vehicle, now) < 0.5 else vehicle.held[1]

    def stands_on(self, robot: NodeId, now: float) -> Cell | None:
        """None while it drives or is off the floor, and if an emergency stop caught it between two cells."""
        vehicle = self.vehicle(robot, now)
        return vehicle.last if len(vehicle.held) == 1 else None

    def sight(self, robot: NodeId, now: float) -> tuple[Cell, ...]:
        """The cells near it that are held by another vehicle, which stands or is stopping there."""
        around, vehicle, seen = self._around(self.cell(robot, now)), self.vehicles[robot], []
        for cell in around if vehicle.held else ():
            if self._is_stood_on(cell, vehicle):
                seen.append(cell)
            elif self._touching:
                for touched in self._touching.get(cell, ()):
                    if self._is_stood_on(touched, vehicle):
                        seen.append(cell)
                        break
        return tuple(seen)

    def positions(self, now: float) -> tuple[NDArray[np.float64], NDArray[np.int32]]:
        """Every robot's x and y, in cells (two rows), and its cell. A towed one stays where it last stood."""
        now, positions = self.advance(now), Positions(len(self.vehicles), self._ground.points)
        for vehicle in self.vehicles:
            if len(vehicle.held) > 1:
                positions.put(vehicle.robot, vehicle.held[0], vehicle.held[1], self._part(vehicle, now))
            else:
                positions.put(vehicle.robot, vehicle.last, vehicle.last, 0.0)
        return positions.xy, positions.cells

    # One vehicle's timer.

    def _step(self, vehicle: Vehicle, now: float) -> None:
        """Does all that is due for one vehicle, and sets its timer."""
        leg, held = vehicle.leg, vehicle.held
        while len(held) > 1 and leg.reaches_s(vehicle.marks[1]) <= now:
            self._free(vehicle, now)
        due_s = self._go_on(vehicle, now) if vehicle.ahead and not self._frozen else inf
        if len(held) > 1:
            due_s = min(due_s, leg.reaches_s(vehicle.marks[1]))
        elif not vehicle.ahead and vehicle.goal != _NONE:
            vehicle.goal = _NONE
            self.log.add(now, _UNBOUND, vehicle.robot, vehicle.last)
            self.changed.add(vehicle.robot)
        if now < leg.brake_s:
            due_s = min(due_s, leg.brake_s)
        elif not vehicle.stopping:
            vehicle.stopping = True
            self._show_change(vehicle.last)
        if vehicle.standing != (len(held) <= 1):
            vehicle.standing = not vehicle.standing
            self.changed.add(vehicle.robot)
        self._wake(vehicle, due_s)

    def _go_on(self, vehicle: Vehicle, now: float) -> float:
        """Turns, takes an answer and asks, as far as each is due. Says when the next of them is."""
        while vehicle.ahead:
            cell, leg = vehicle.ahead[-1], vehicle.leg
            heading, turn_due_s = self._move(vehicle.last, cell), inf
            degrees = min(self._turns[self._kinds[vehicle.last], vehicle.heading, heading], 180)
            if not degrees:
                needed_s = max(leg.brake_s, vehicle.free_s)
            else:
                turn_due_s = max(leg.end_s, vehicle.free_s, now)
                needed_s = turn_due_s + self._turn_s * (degrees / 90)
                if turn_due_s == now:
                    vehicle.heading, vehicle.free_s, turn_due_s = heading, needed_s, inf
                    if self._turn_s:
                        self.changed.add(vehicle.robot)
            if vehicle.asked != _NONE:
                if now < vehicle.answer_s:
                    return min(turn_due_s, vehicle.answer_s)
                self._answer(vehicle, now)
            elif vehicle.awaited != _NONE:
                return turn_due_s
            elif now < max(needed_s - self._sense_s, vehicle.retry_s):
                return min(turn_due_s, max(needed_s - self._sense_s, vehicle.retry_s))
            else:
                vehicle.awaited = self._in_the_way(cell, vehicle)
                if vehicle.awaited == _NONE:
                    self._ask(vehicle, cell, needed_s, now)
                else:
                    self._waiting.setdefault(vehicle.awaited, []).append(vehicle)
        return inf

    def _ask(self, vehicle: Vehicle, cell: Cell, needed_s: float, now: float) -> None:
        rivals = self._asking.setdefault(cell, [])
        vehicle.asked, vehicle.asked_s, vehicle.tied = cell, now, False
        # Rounding must not make a vehicle that asked in time brake for an instant.
        in_time = now + self._sense_s <= needed_s + _ROUNDING_S
        vehicle.answer_s = needed_s if in_time else now + self._sense_s
        for rival in rivals:
            if self._sense_s and now - rival.asked_s <= self._sense_s / 2:
                rival.tied = vehicle.tied = True
        rivals.append(vehicle)

    def _answer(self, vehicle: Vehicle, now: float) -> None:
        cell = vehicle.asked
        self._withdraw(vehicle)
        if vehicle.tied:
            vehicle.retry_s = now + _BACK_OFF * self._sense_s * self._rng.random()
        elif self._in_the_way(cell, vehicle) == _NONE:
            last, leg = vehicle.last, vehicle.leg
            move = self._move(last, cell)
            assert not self._turns[self._kinds[last], vehicle.heading, move]
            if vehicle.stopping:
                vehicle.stopping = False
                self._show_change(vehicle.last)
            vehicle.ahead.pop()
            vehicle.heading, leg.top = self._heading_after[last, move], min(leg.top, self._limits[last, move])
            leg.drive_to(leg.end + self._lengths[last, move], now)
            self._hold(vehicle, cell, self._limits[last, move], now)

    def _withdraw(self, vehicle: Vehicle) -> None:
        """Ends its request, or its wait for a cell."""
        if vehicle.asked != _NONE:
            _leave(self._asking, vehicle.asked, vehicle)
        if vehicle.awaited != _NONE:
            _leave(self._waiting, vehicle.awaited, vehicle)
        vehicle.asked = vehicle.awaited = _NONE

    def _hold(self, vehicle: Vehicle, cell: Cell, limit: float, now: float) -> None:
        assert self._holders[cell] is None
        self._holders[cell], vehicle.last = vehicle, cell
        vehicle.held.append(cell)
        vehicle.marks.append(vehicle.leg.end)
        vehicle.limits.append(limit)
        self.log.add(now, _HOLD, vehicle.robot, cell)

    def _free(self, vehicle: Vehicle, now: float) -> None:
        cell, leg = vehicle.held.pop(0), vehicle.leg
        del vehicle.marks[0], vehicle.limits[0]
        if leg.top < vehicle.top and leg.top not in vehicle.limits[1:]:
            leg.top = min(vehicle.top, min(vehicle.limits[1:], default=inf))
            if now < leg.brake_s:
                leg.drive_to(leg.end, now)
        self.log.add(now, _FREE, vehicle.robot, cell)
        self._vacate(cell, now)
        if self._to_block:
            self._place_obstacles(now)

    def _vacate(self, cell: Cell, now: float) -> None:
        self._holders[cell] = None
        for waiter in self._waiting.pop(cell, ()):
            waiter.awaited = _NONE
            self._wake(waiter, now)

    def _wake(self, vehicle: Vehicle, at_s: float) -> None:
        if at_s < vehicle.due_s:
            vehicle.due_s = at_s
            self._timers.push(at_s, vehicle.robot)

    def _part(self, vehicle: Vehicle, now: float) -> float:
        """How far it has come from the first cell that it holds towards the second."""
        behind, coming = vehicle.marks[0], vehicle.marks[1]
        return (vehicle.leg.done_at(now) - behind) / (coming - behind)

    def _show_change(self, cell: Cell) -> None:
        """To the vehicles that stand within sight of the cell."""
        for near in self._around(cell):
            other = self._holders[near]
            if other is not None and other.standing:
                self.changed.add(other.robot)

    def _around(self, cell: Cell) -> tuple[Cell, ...]:
        if self._is_inland[cell]:  # quicker than a look-up, which is seldom in the cache
            return tuple([cell + offset for offset in self._sight_offsets])
        if (cells := self._in_sight[cell]) is None:
            cells = self._in_sight[cell] = tuple(self._ground.in_sight(cell, self._sight_steps))
        return cells

    def _move(self, origin: Cell, goal: Cell) -> Move:
        move = 0
        while self._onward[origin, move] != goal:
            move += 1
        return move

    def _in_the_way(self, cell: Cell, vehicle: Vehicle | None) -> Cell:
        """The cell whose holder keeps this vehicle from this cell, if there is one."""
        if self._holders[cell] is not None:
            return cell
        if self._touching:
            for touched in self._touching.get(cell, ()):
                if self._holders[touched] is not None and self._holders[touched] is not vehicle:
                    return touched
        return _NONE

    def _is_stood_on(self, cell: Cell, onlooker: Vehicle) -> bool:
        other = self._holders[cell]
        if other is None or other is onlooker:
            return False
        return self._frozen or (other.stopping and other.last == cell)


def _usual_sight(ground: Ground, radius: float) -> tuple[bytes, list[int]]:
    """Which cells of a grid have none of its edges in sight, and what to add to one for those that it has."""
    (x, y), (width, height), rim = ground.points, ground.extent, int(radius)
    inland = (rim <= x) & (x < width - rim) & (rim <= y) & (y < height - rim) & isinstance(ground, Grid)
    first = int(inland.argmax())
    return inland.tobytes(), [cell - first for cell in ground.within(first, radius)]


def _leave(lists: dict[Cell, list[Vehicle]], cell: Cell, vehicle: Vehicle) -> None:
    others = lists[cell]
    others.remove(vehicle)
    if not others:
        del lists[cell]
