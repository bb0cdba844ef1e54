# cython: cdivision=True, initializedcheck=False
"""The cheapest ways from everywhere on a graph to the nearest of a few goals, with a price for each stop.

A *state* is a cell and a heading. The search goes backwards from the goals, and looks at a state again
whenever it has become cheaper. Steps are all about one cell long, so that is seldom, and it needs no heap.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.floors.ground import FORBIDDEN_TURN, Cell, Steps

FAR = 1 << 62
FORBIDDEN_COST = 1 << 50
"""Of a turn that the layout forbids. It is more than any way costs, so a way has one only if all have."""


def search(
    steps: Steps, step_costs: NDArray[Any], stop_costs: NDArray[Any], goals: Sequence[Cell]
) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """By cell and heading: the cost to go, or `FAR`, and the move to make.

    `step_costs` is by cell and move, and negative where the move is barred. `stop_costs` is by cell.
    """
    cells, moves = steps.onward.shape
    to_go, best_moves = np.full((cells, moves), FAR, np.longlong), np.zeros((cells, moves), np.uint8)
    to_go[list(goals)] = 0
    firsts, room = np.flatnonzero(to_go == 0), cells * moves + 1
    paid: Any = to_go.ravel().data
    best: Any = best_moves.ravel().data
    queue: Any = np.resize(firsts, room).astype(np.intc).data
    is_queued: Any = (to_go == 0).ravel().astype(np.uint8).data
    costs: Any = step_costs.astype(np.longlong).ravel().data
    stops: Any = stop_costs.astype(np.longlong).data
    onward, after = steps.onward.ravel().data, steps.heading_after.ravel().data
    turns, kinds = steps.turns.ravel().data, steps.kind.data
    forbidden, forbidden_cost = FORBIDDEN_TURN, FORBIDDEN_COST
    head, tail = 0, len(firsts)
    while head != tail:
        state, head = queue[head], head + 1 if head + 1 < room else 0
        is_queued[state] = 0
        back = state + moves - 1 - 2 * (state % moves)  # the step to the cell from which it came
        cell, move = onward[back], moves - 1 - after[back]
        if cell < 0 or costs[cell * moves + move] < 0:
            continue
        for heading in range(moves):
            cost, earlier = paid[state] + costs[cell * moves + move], cell * moves + heading
            turn = turns[(kinds[cell] * moves + heading) * moves + move]
            if turn:
                cost += stops[cell] + (forbidden_cost if turn == forbidden else 0)
            if cost < paid[earlier]:
                paid[earlier], best[earlier] = cost, move
                if not is_queued[earlier] and onward[cell * moves + moves - 1 - heading] >= 0:
                    is_queued[earlier], queue[tail] = 1, earlier
                    tail = tail + 1 if tail + 1 < room else 0
    return to_go, best_moves
