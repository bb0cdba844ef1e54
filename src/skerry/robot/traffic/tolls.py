"""What a robot's router adds to the costs of the layout and its guidance."""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skerry.model.floor import Floor
from skerry.model.layout import BARRED, STEP_COST, Role, TrafficLayout

_BY_ROLE = {Role.PARKING: 2 * STEP_COST, Role.WAITING: STEP_COST}
"""For cells on which others may stand for long, which a robot sees only when it has had to stop."""
_OUT_OF_FILE = 12 * STEP_COST
"""Robots come to a two-way block in single file, along its places to wait, and so leave its exit free. They
leave a door by that exit, which mostly takes a turn, and so show themselves to the first that waits."""


def with_tolls(floor: Floor, layout: TrafficLayout, costs: NDArray[np.uint16]) -> NDArray[np.uint16]:
    by_role = np.array([_BY_ROLE.get(role, 0) for role in Role], np.int32)
    ground, by_cell = floor.ground, by_role[layout.roles]
    tolls = np.stack([ground.ahead(by_cell, move) for move in ground.moves])
    for block in layout.blocks:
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
                tolls[ground.move(origin, goal), origin] += _OUT_OF_FILE
    total: NDArray[np.uint16] = np.minimum(costs + tolls, BARRED).astype(np.uint16)
    return total
