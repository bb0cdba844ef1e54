"""What a robot's router adds to the costs of the layout and its guidance."""

from collections.abc import Mapping
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import BARRED, STEP_COST, Role, Rule, TrafficLayout

_A_PLACE_TO_WAIT = STEP_COST
_IN_BY_THE_EXIT = 30 * STEP_COST  # of a one-way passage
_OUT_OF_FILE, _OUT_OF_FILE_AT_A_DEAD_END = 12 * STEP_COST, 19 * STEP_COST
"""Robots come to a two-way block in single file, along its places to wait, and so leave its exit free. They
leave a door by that exit, which mostly takes a turn, and so show themselves to the first that waits."""
_DEEPER = 100 * STEP_COST
_ACROSS_OPEN_FLOOR = 6 * STEP_COST  # at most, for a robot that leaves a jam


def with_tolls(floor: Floor, layout: TrafficLayout, costs: NDArray[np.uint16]) -> NDArray[np.uint16]:
    ground, by_cell = floor.ground, _A_PLACE_TO_WAIT * (layout.roles == Role.WAITING)
    tolls = np.stack([ground.ahead(by_cell, move) for move in ground.moves])
    for block in layout.blocks:
        if block.rule is Rule.ONE_WAY:
            before, last = block.cells[-2:]
            tolls[ground.move(last, before), last] += _IN_BY_THE_EXIT
        out_of_file = _OUT_OF_FILE if len(block.mouths) > 1 else _OUT_OF_FILE_AT_A_DEAD_END
        for mouth in block.mouths:
            steps = [
                (side, cell)
                for cell, behind in pairwise((mouth.cell, *mouth.waiting))
                if behind in ground.neighbours(cell)
                for side in floor.ways_out(cell)
                if side != behind and layout.roles[side] != Role.BLOCK
            ]
            if len(block.mouths) > 1:
                sides = set(floor.ways_out(mouth.cell)) - {mouth.exit, *block.cells}
                steps += [(mouth.cell, side) for side in sides]
            for origin, goal in steps:
                tolls[ground.move(origin, goal), origin] += out_of_file
    total: NDArray[np.uint16] = np.minimum(costs + tolls, BARRED).astype(np.uint16)
    return total


def for_escapes(floor: Floor, layout: TrafficLayout, depths: Mapping[Cell, int]) -> NDArray[np.uint16]:
    """Robots that leave a jam or go to rest all drive towards open floor, so they don't meet in a block.
    Where robots can pass each other, they hardly mind the lanes."""
    ground, costs = floor.ground, with_tolls(floor, layout, layout.costs)
    is_open = costs != BARRED
    for block in layout.blocks:
        for cell, onward in pairwise(block.cells) if block.rule is Rule.ONE_WAY else ():
            is_open[ground.move(onward, cell), onward] = False
    costs[is_open] = np.minimum(costs[is_open], _ACROSS_OPEN_FLOOR)
    for cell, depth in depths.items():
        for onward in floor.ways_out(cell):
            if depths.get(onward, 0) > depth:
                move = ground.move(cell, onward)
                costs[move, cell] = min(costs.item(move, cell) + _DEEPER, BARRED)
    return costs
