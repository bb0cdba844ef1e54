"""Distances on a grid whose cells may have arrows.

A *move* leads to one of the four neighbouring cells. An arrow *bars* the move against it, both into its cell
and out of it. Moves across an arrow stay open, so a one-way aisle can be entered and left at its sides.
Turning every arrow round gives the grid on which every way runs backwards.

A *field* holds one number for each cell: its steps to one goal, or the fewest straight *legs* that a shortest
way to the goal can have.
"""

from collections.abc import Sequence
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Field = NDArray[np.uint16]
Letters = NDArray[np.bytes_]
"""One letter of a map for each cell, by row and column."""
Bars = NDArray[np.bool_]
"""By move, row and column: whether an arrow bars that move out of that cell."""

_Value = TypeVar("_Value", bound=np.generic)

UNREACHABLE = 0xFFFF

Move = int
MOVES = NORTH, WEST, EAST, SOUTH = range(4)
STEPS = ((0, -1), (-1, 0), (1, 0), (0, 1))
"""What each move adds to x and y."""
ARROWS = "^<>v"


def opposite(move: Move) -> Move:
    return 3 - move


def quarter_turns(heading: Move, move: Move) -> int:
    return 0 if move == heading else 2 if move == opposite(heading) else 1


def ahead(cells: NDArray[_Value], move: Move) -> NDArray[_Value]:
    """For each cell, the value of the one to which this move leads. It is zero beyond the grid's edge."""
    (dx, dy), (height, width) = STEPS[move], cells.shape
    return np.pad(cells, 1)[1 + dy : 1 + dy + height, 1 + dx : 1 + dx + width]


def bars_of(marks: Letters) -> Bars | None:
    """None if there is no arrow."""
    against = [marks == ARROWS[opposite(move)].encode() for move in MOVES]
    bars = np.stack([cells | ahead(cells, move) for move, cells in enumerate(against)])
    return bars if bars.any() else None


def turned_round(marks: Letters) -> Letters:
    swap = bytes.maketrans(ARROWS.encode(), ARROWS[::-1].encode())
    return np.frombuffer(marks.tobytes().translate(swap), "S1").reshape(marks.shape)


def count_steps(free: NDArray[np.bool_], bars: Bars | None, goals: Sequence[tuple[int, int]]) -> Field:
    """One field for each goal (x, y). Breadth first, a whole frontier at a time, on a copy of the grid for
    each goal, with a rim of shelving. Many goals together cost a fraction of what they do one by one."""
    rimmed = np.pad(free, 1)
    allowed = None if bars is None else np.pad(~bars, ((0, 0), (1, 1), (1, 1))).reshape(len(MOVES), -1)
    stride = rimmed.shape[1]
    unseen = np.tile(rimmed.ravel(), len(goals))
    steps = np.full(unseen.size, UNREACHABLE, np.uint16)
    starts = [n * rimmed.size + (y + 1) * stride + x + 1 for n, (x, y) in enumerate(goals)]
    frontier = np.array(starts, np.intp)
    unseen[frontier] = False
    distance = 0
    while frontier.size:
        steps[frontier] = distance
        distance += 1
        reached = []
        for move, (dx, dy) in enumerate(STEPS):
            cells = frontier - (dx + dy * stride)  # those from which this move leads to the frontier
            cells = cells[unseen[cells]]
            if allowed is not None:
                cells = cells[allowed[move][cells % rimmed.size]]
            unseen[cells] = False
            reached.append(cells)
        frontier = np.concatenate(reached)
    return steps.reshape(len(goals), *rimmed.shape)[:, 1:-1, 1:-1]


def count_legs(steps: Field, bars: Bars | None) -> Field:
    """The fewest straight legs that a shortest way can have, from the rows and columns of `count_steps`.

    A cell needs one leg more than the best cell that a straight run towards the goal reaches from it. That is
    a running minimum along each row and column, which starts anew wherever a step doesn't lead towards the
    goal. Lowering each run below all earlier ones lets one `accumulate` do a whole direction.
    """
    signed = steps.astype(np.int32)
    legs = np.where(steps == 0, 0, UNREACHABLE).astype(np.int32)
    directions = []
    for turns, move in enumerate((NORTH, EAST, SOUTH, WEST)):  # so many turns make that move lead upwards
        new_run = np.diff(np.rot90(signed, turns), axis=0, prepend=UNREACHABLE) != 1
        if bars is not None:
            new_run |= np.rot90(bars[move], turns)
        directions.append((np.rot90(legs, turns), new_run.cumsum(axis=0, dtype=np.int32) << 16))
    total = None
    while total != (total := int(legs.sum())):
        for view, lowered_by in directions:
            np.minimum(view, np.minimum.accumulate(view - lowered_by, axis=0) + lowered_by + 1, out=view)
    return legs.astype(np.uint16)
