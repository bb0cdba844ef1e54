# cython: cdivision=True, initializedcheck=False, boundscheck=False, wraparound=False
"""The cheapest route over the layout's costs, by A*. A *state* is a cell and a heading, since turns cost too.

It keeps no table for any goal. One for each station would take hundreds of megabytes in every robot, and a
robot searches only a few times a minute.

Each search adds a small toll of its own to each row and column, which its `salt` decides. Otherwise all
robots would take the same one of several ways that cost nearly the same (journal/127-guidance.md).
"""

from collections.abc import Iterable, Mapping
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell
from skerry.floors.grid import Grid
from skerry.floors.ground import FORBIDDEN_TURN, NOWHERE, Ground, Move
from skerry.floors.layout import BARRED, STEP_COST

UNLAWFUL = 0x8000
"""Is added to the cost of a step that a route may take only while the router `breaks_rules`."""

_TURNING_BACK = 135  # degrees, from which a turn costs half as much again
_PARKING_TOLL = 3 * STEP_COST
_FORBIDDEN_TURN_COST = 1000 * STEP_COST


class Router:
    def __init__(self, costs: NDArray[np.uint16], ground: Ground, turn_cost: int) -> None:
        """`costs` are by move and cell."""
        (moves, cells), steps = costs.shape, ground.steps
        self._moves, self._width = moves, ground.extent[0]
        self._is_grid = isinstance(ground, Grid)
        self._turn_cost = turn_cost
        self._barred, self._unlawful, self._step_cost = BARRED, UNLAWFUL, STEP_COST
        self._onward, self._heading_after = steps.onward.ravel().data, steps.heading_after.ravel().data
        self._xs, self._ys = (row.data for row in ground.points.round().astype(np.intc))
        turn_costs = turn_cost * (steps.turns > 0) + turn_cost // 2 * (steps.turns >= _TURNING_BACK)
        turn_costs += _FORBIDDEN_TURN_COST * (steps.turns == FORBIDDEN_TURN)
        self._turn_costs, self._kinds = turn_costs.astype(np.intc).ravel().data, steps.kind.data
        self._tolls = np.zeros(cells, np.intc).data
        # By state. An entry counts only if its stamp is the present search's, so nothing has to be cleared.
        self._stamps = np.zeros(moves * cells, np.intc).data
        self._paid = np.zeros(moves * cells, np.intc).data
        self._came_by = np.zeros(moves * cells, np.short).data
        self._stamp = 0
        pushes = int(((steps.onward >= 0).sum(axis=1) ** 2).sum()) + moves**2  # each way in, by each way out
        self._heap = np.zeros(pushes + moves + 2, np.longlong).data
        self._heaped = 0
        self._parking_tolls = np.zeros(cells, np.uint16).data
        self.minds_parking = self.breaks_rules = False
        self.set_costs(costs, np.zeros(cells, np.uint16))

    def set_parking(self, cells: Iterable[Cell]) -> None:
        """They cost more while it `minds_parking`, since a robot sees a parked one only by stopping."""
        for cell in cells:
            self._parking_tolls[cell] = _PARKING_TOLL

    def set_costs(self, costs: NDArray[np.uint16], turn_tolls: NDArray[np.uint16]) -> None:
        self._costs = costs.T.flatten().data
        self._turn_tolls = turn_tolls.flatten().data

    def route(
        self, origin: Cell, heading: Move, goal: Cell, tolls: Mapping[Cell, int], salt: int = 0
    ) -> list[Cell]:
        """With both ends, or empty if there is none. `tolls` are for entering cells, and may be `BARRED`."""
        state = self._search_with(tolls, origin, heading, goal, salt, {}, 0)
        if state < 0:
            return []
        cells = [goal]
        while self._came_by[state] >= 0:
            cells.append(cell := self._onward[state + self._moves - 1 - 2 * (state % self._moves)])
            state = self._moves * cell + self._came_by[state]
        cells.reverse()
        return cells

    def nearest(self, origin: Cell, heading: Move, tolls: Mapping[Cell, int], count: int) -> dict[Cell, int]:
        """So many cells, with what it costs to drive to each, the cheapest first."""
        reached: dict[Cell, int] = {}
        self._search_with(tolls, origin, heading, NOWHERE, 0, reached, count)
        return reached

    def _search_with(
        self,
        tolls: Mapping[Cell, int],
        origin: Cell,
        heading: Move,
        goal: Cell,
        salt: int,
        reached: dict[Cell, int],
        most: int,
    ) -> int:
        for cell in chain((origin, max(goal, 0)), tolls):  # the compiled search checks no index itself
            assert 0 <= cell < len(self._tolls)
        for cell, toll in tolls.items():
            self._tolls[cell] = toll
        state = self._search(origin, heading, goal, salt, reached, most)
        for cell in tolls:
            self._tolls[cell] = 0
        return state

    def _search(
        self, origin: Cell, heading: Move, goal: Cell, salt: int, reached: dict[Cell, int], most: int
    ) -> int:
        """The state in which it reaches the goal, or -1. With no goal it fills `reached`, up to `most`."""
        self._stamp += 2  # one more marks a state that is settled
        stamp, moves, self._heaped = self._stamp, self._moves, 0
        goal_x, goal_y = self._xs[max(goal, 0)], self._ys[max(goal, 0)]
        for move in range(moves):
            if heading < 0 or heading == move:
                state = moves * origin + move
                self._stamps[state], self._paid[state], self._came_by[state] = stamp, 0, -1
                self._push(state)
        while self._heaped:
            state = self._pop() & 0x3FFFFFFF
            if self._stamps[state] != stamp:
                continue
            self._stamps[state] = stamp + 1
            cell, heading = state // moves, state % moves
            if cell == goal:
                return state
            if goal < 0:
                reached.setdefault(cell, self._paid[state])
                if len(reached) >= most:
                    break
            if self._is_grid:
                here_x, here_y, kind = cell % self._width, cell // self._width, 0
            else:
                here_x, here_y, kind = self._xs[cell], self._ys[cell], self._kinds[cell]
            for move in range(moves):
                step = state - heading + move
                cost = self._costs[step]
                if cost >= self._unlawful:
                    if cost == self._barred or not self.breaks_rules:
                        continue
                    cost -= self._unlawful
                if self._is_grid:  # this is quicker than the tables, which are seldom in the cache
                    x, y = here_x + (move == 2) - (move == 1), here_y + (move == 3) - (move == 0)
                    onward = x + y * self._width
                    after = moves * onward + move
                else:
                    onward = self._onward[step]
                    x, y = self._xs[onward], self._ys[onward]
                    after = moves * onward + self._heading_after[step]
                if self._tolls[onward] >= self._barred or self._stamps[after] == stamp + 1:
                    continue
                cost += self._paid[state] + self._tolls[onward]
                if self.minds_parking:
                    cost += self._parking_tolls[onward]
                if move != heading:
                    key = self._turn_costs[(kind * moves + heading) * moves + move]
                    cost += key + self._turn_tolls[cell] if key else 0
                if salt:
                    key = 2 * y if y == here_y else 2 * x + 1
                    cost += ((key + salt) * (key + 7919) * 40503 >> 7 & 0xFF) % 3
                if self._stamps[after] != stamp or cost < self._paid[after]:
                    self._stamps[after], self._paid[after], self._came_by[after] = stamp, cost, heading
                    if goal >= 0:
                        cost += self._least_to_go(x - goal_x, y - goal_y, move, salt)
                    key = cost
                    self._push(key << 30 | after)
        return -1

    def _least_to_go(self, x: int, y: int, move: Move, salt: int) -> int:
        """From so far beside and below the goal, after this move."""
        across, down = max(x, -x), max(y, -y)
        # Counting a usual toll makes a route a little dearer at times, and the search short.
        cost = self._step_cost + (3 if salt else 0)
        if not self._is_grid:
            return cost * max(across, down, (across + down) * 7 // 10)
        if (x if move == 0 or move == 3 else y) or (x + y if move > 1 else -x - y) > 0:
            return (across + down) * cost + self._turn_cost  # the goal is not straight ahead
        return (across + down) * cost

    # `heapq` would make a Python object of each entry, which takes most of a compiled search's time.

    def _push(self, key: int) -> None:
        self._heaped += 1
        at = self._heaped
        while at > 1 and self._heap[at >> 1] > key:
            self._heap[at] = self._heap[at >> 1]
            at >>= 1
        self._heap[at] = key

    def _pop(self) -> int:
        least, key = self._heap[1], self._heap[self._heaped]
        self._heaped -= 1
        at = 2
        while at <= self._heaped:
            at += self._heap[at + 1] < self._heap[at]
            if self._heap[at] >= key:
                break
            self._heap[at >> 1] = self._heap[at]
            at += at
        self._heap[at >> 1] = key
        return least
