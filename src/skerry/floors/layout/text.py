"""A layout as a letter for each cell, for `skerry layout` and the live floor."""

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.grid import ARROWS, EAST, MOVES, NORTH, SOUTH, STEPS, WEST, Letters, ahead, opposite
from skerry.floors.layout.records import Role, TrafficLayout
from skerry.floors.map_file import EJECT, INDUCT, rows_of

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
    """A graph gives one row, with no arrows."""
    roles = layout.roles.reshape(floor.free.shape)
    letters = np.array([LETTERS[role] for role in Role], "S1")[roles]
    if not floor.tracks:
        _draw_lanes(letters, roles == Role.ROAD, layout.lanes.reshape(len(MOVES), *roles.shape))
    for letter, stations in ((INDUCT, floor.induct_ids), (EJECT, floor.eject_ids)):
        letters.flat[list(map(floor.cell_of, stations))] = letter
    return rows_of(letters)


def lanes_of(floor: Floor, lanes: NDArray[np.bool_]) -> list[tuple[Cell, Cell]]:
    """For a drawing of a graph: from which cell to which these lead. `lanes` is by move and cell."""
    steps = np.argwhere(lanes).tolist() if floor.tracks else []
    return [(cell, floor.ground.onward(cell, move)) for move, cell in steps]


def _draw_lanes(letters: Letters, is_road: NDArray[np.bool_], lanes: NDArray[np.bool_]) -> None:
    across, down = (
        _breadth(np.asarray(lanes.any(axis=0)), moves) for moves in ((WEST, EAST), (NORTH, SOUTH))
    )
    for move in MOVES:
        is_along = down < across if STEPS[move][0] else across < down
        letters[is_road & is_along & lanes[move] & ~lanes[opposite(move)]] = ARROWS[move]


def _breadth(cells: NDArray[np.bool_], moves: tuple[int, int]) -> NDArray[np.int_]:
    breadth = np.ones(cells.shape, int)
    for move in moves:
        run = cells
        for _ in range(_OPEN_FLOOR):
            run = cells & ahead(run, move)
            breadth += run
    return np.minimum(breadth, _OPEN_FLOOR)
