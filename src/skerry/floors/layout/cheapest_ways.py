"""The cheapest ways, turns included, from many starts to the nearest of a few goals, all at once in NumPy.

A graph has a search of its own, and the rest of this is about grids.
A straight leg costs the difference of two running sums along its row or column. So one running minimum finds,
for every cell, the best cell at which a leg in one direction can end. A *sweep* does so in each direction,
and finds ways with at least one more leg than the sweep before.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.graph.search import FAR, search
from skerry.floors.grid import EAST, NORTH, SOUTH, STEPS, WEST
from skerry.floors.ground import Ground, Move, Steps
from skerry.floors.layout.records import BARRED

Numbers = NDArray[np.int32]

_MOST_SWEEPS = 12  # bounds the time in a maze. A start that needs more is left out.
_FAR = 1 << 29


class Visits(NamedTuple):
    """One entry each time that a way passes through a cell. A way's two ends have none."""

    cells: NDArray[np.intp]
    moves_in: NDArray[np.intp]
    moves_out: NDArray[np.intp]

    def reversed(self, ground: Ground) -> "Visits":
        """Of the same ways, driven from their ends."""
        opposites = np.array([ground.opposite(move) for move in ground.moves])
        return Visits(self.cells, opposites[self.moves_out], opposites[self.moves_in])


def cheapest_ways_on(
    floor: Floor, costs: Numbers, turn_costs: Numbers, starts: Sequence[Cell], goals: Sequence[Cell]
) -> Visits:
    """`costs` is by move and cell, and `turn_costs` by cell."""
    if floor.tracks:
        return _on_a_graph(floor.ground.steps, costs, turn_costs, starts, goals)
    return cheapest_ways(
        costs.reshape(-1, *floor.free.shape), turn_costs.reshape(floor.free.shape), starts, goals
    )


def _on_a_graph(
    steps: Steps, costs: Numbers, turn_costs: Numbers, starts: Sequence[Cell], goals: Sequence[Cell]
) -> Visits:
    to_go, best = search(steps, np.where(costs == BARRED, -1, costs).T, turn_costs, goals)
    cells = np.array([cell for cell in starts if 0 < to_go[cell].min() < FAR], np.intp)
    moves, visits = best[cells, to_go[cells].argmin(axis=1)], [np.empty((3, 0), np.intp)]
    while cells.size:
        cells, headings = steps.onward[cells, moves].astype(np.intp), steps.heading_after[cells, moves]
        on_the_way = to_go[cells, headings] > 0
        cells, headings = cells[on_the_way], headings[on_the_way]
        moves = best[cells, headings]
        visits.append(np.array([cells, headings, moves]))
    return Visits(*np.concatenate(visits, axis=1))


def cheapest_ways(
    costs: Numbers, turn_costs: Numbers, starts: Sequence[Cell], goals: Sequence[Cell]
) -> Visits:
    """`costs` is by move, row and column, and `turn_costs` by row and column."""
    by_move, after_a_turn = costs_to_go(costs, turn_costs, goals)
    by_move, after_a_turn = by_move.reshape(len(STEPS), -1), after_a_turn.ravel()
    strides = np.array([dx + dy * costs.shape[2] for dx, dy in STEPS])
    cells = np.array([cell for cell in starts if 0 < after_a_turn[cell] < BARRED], np.intp)
    moves = by_move[:, cells].argmin(axis=0)
    steps = [np.empty((3, 0), np.intp)]
    while cells.size:
        cells = cells + strides[moves]
        on_the_way = after_a_turn[cells] > 0
        cells, moves_in = cells[on_the_way], moves[on_the_way]
        goes_straight = by_move[moves_in, cells] <= after_a_turn[cells]
        moves = np.where(goes_straight, moves_in, by_move[:, cells].argmin(axis=0))
        steps.append(np.array([cells, moves_in, moves]))
    return Visits(*np.concatenate(steps, axis=1))


def costs_to_go(costs: Numbers, turn_costs: Numbers, goals: Sequence[Cell]) -> tuple[Numbers, Numbers]:
    """To the nearest goal from each cell: by the first move, and after a turn to whichever move is best."""
    by_move, after_a_turn = np.full_like(costs, _FAR), np.full_like(costs[0], _FAR)
    after_a_turn.flat[list(goals)] = 0
    sums = {
        move: _upwards(costs[move], move).cumsum(axis=0, dtype=np.int32)
        for move in (NORTH, WEST, SOUTH, EAST)
    }
    for _ in range(_MOST_SWEEPS):
        before = after_a_turn.copy()
        for move, so_far in sums.items():
            best, leg = _upwards(after_a_turn, move), _upwards(by_move[move], move)
            leg[1:] = np.minimum.accumulate(best - so_far, axis=0)[:-1] + so_far[1:]
            np.minimum(best, leg + _upwards(turn_costs, move), out=best)
        if np.array_equal(before, after_a_turn):
            break
    return by_move, after_a_turn


def _upwards(cells: Numbers, move: Move) -> Numbers:
    """A view in which this move leads to the row above."""
    dx, dy = STEPS[move]
    return (cells.T if dx else cells)[:: -(dx + dy)]
