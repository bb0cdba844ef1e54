"""Fields over a grid: for every cell, the steps and the straight legs of the best way to one goal."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

Field = NDArray[np.uint16]

UNREACHABLE = 0xFFFF


def count_steps(free: NDArray[np.bool_], goals: Sequence[tuple[int, int]]) -> Field:
    """One field for each goal (x, y). Breadth first, a whole frontier at a time, on a copy of the grid for
    each goal, with a rim of shelving. Many goals together cost a fraction of what they do one by one."""
    rimmed = np.pad(free, 1)
    stride = rimmed.shape[1]
    unseen = np.tile(rimmed.ravel(), len(goals))
    steps = np.full(unseen.size, UNREACHABLE, np.uint16)
    frontier = np.array(
        [n * rimmed.size + (y + 1) * stride + x + 1 for n, (x, y) in enumerate(goals)], np.intp
    )
    unseen[frontier] = False
    distance = 0
    while frontier.size:
        steps[frontier] = distance
        distance += 1
        reached = []
        for move in (-stride, -1, 1, stride):
            cells = frontier + move
            cells = cells[unseen[cells]]
            unseen[cells] = False
            reached.append(cells)
        frontier = np.concatenate(reached)
    return steps.reshape(len(goals), *rimmed.shape)[:, 1:-1, 1:-1]


def count_legs(steps: Field) -> Field:
    """The fewest straight legs that a shortest way can have, from the rows and columns of `count_steps`.

    A cell needs one leg more than the best cell that a straight run towards the goal reaches from it. That is
    a running minimum along each row and column, which starts anew wherever a step doesn't lead towards the
    goal. Lowering each run below all earlier ones lets one `accumulate` do a whole direction.
    """
    signed = steps.astype(np.int32)
    legs = np.where(steps == 0, 0, UNREACHABLE).astype(np.int32)
    directions = []
    for turns in range(4):
        new_run = np.diff(np.rot90(signed, turns), axis=0, prepend=UNREACHABLE) != 1
        directions.append((np.rot90(legs, turns), new_run.cumsum(axis=0, dtype=np.int32) << 16))
    total = None
    while total != (total := int(legs.sum())):
        for view, lowered_by in directions:
            np.minimum(view, np.minimum.accumulate(view - lowered_by, axis=0) + lowered_by + 1, out=view)
    return legs.astype(np.uint16)
