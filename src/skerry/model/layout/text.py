"""A layout as a letter for each cell, for `skerry layout` and the live floor."""

import numpy as np
from numpy.typing import NDArray

from skerry.model.floor import Floor
from skerry.model.grid import ARROWS, EAST, MOVES, NORTH, SOUTH, STEPS, WEST, ahead, opposite
from skerry.model.layout.records import Role, TrafficLayout
from skerry.model.map_file import EJECT, INDUCT, rows_of

LETTERS = {
    Role.SHELVING: "@",
    Role.ROAD: ".",
    Role.UNUSED: "_",
    Role.BERTH: "B",
    Role.LINE: "=",
    Role.EXIT: "x",
    Role.CHARGER: "C",
    Role.PARKING: "P",
    Role.BLOCK: "#",
    Role.WAITING: "w",
}
_OPEN_FLOOR = 5  # no lane is shown where the road is this wide both ways


def as_text(floor: Floor, layout: TrafficLayout) -> list[str]:
    shape = floor.free.shape
    roles, lanes = layout.roles.reshape(shape), layout.lanes.reshape(len(MOVES), *shape)
    letters = np.array([LETTERS[role] for role in Role], "S1")[roles]
    across, down = (
        _breadth(np.asarray(lanes.any(axis=0)), moves) for moves in ((WEST, EAST), (NORTH, SOUTH))
    )
    for move in MOVES:
        is_along = down < across if STEPS[move][0] else across < down
        letters[(roles == Role.ROAD) & is_along & lanes[move] & ~lanes[opposite(move)]] = ARROWS[move]
    for letter, stations in ((INDUCT, floor.induct_ids), (EJECT, floor.eject_ids)):
        letters.flat[list(map(floor.cell_of, stations))] = letter
    return rows_of(letters)


def _breadth(cells: NDArray[np.bool_], moves: tuple[int, int]) -> NDArray[np.int_]:
    breadth = np.ones(cells.shape, int)
    for move in moves:
        run = cells
        for _ in range(_OPEN_FLOOR):
            run = cells & ahead(run, move)
            breadth += run
    return np.minimum(breadth, _OPEN_FLOOR)
