"""How far a solid robot has to drive if it keeps to the lanes. Its battery has to last for that.

The floor's own tables have the shortest ways. `Equipment.traffic_factor` and the battery's allowance cover
what lanes add on open floor, but an aisle that the layout makes one-way can add a whole round of the hall.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Field, Floor
from skerry.floors.ground import UNREACHABLE
from skerry.floors.layout import layout_of
from skerry.floors.layout.costs import AGAINST_A_LANE, ON_ANOTHER_TRACK
from skerry.model.equipment import Equipment

_COVERED_STEPS = 20
_GOALS_AT_ONCE = 32  # bounds the memory


class Distances(NamedTuple):
    """In steps, like the floor's tables of the same names."""

    to_inducts: Field
    from_inducts: Field
    to_chargers: Field


def battery_distances(floor: Floor, equipment: Equipment) -> Distances | Floor:
    return _by_the_lanes(floor, equipment) if equipment.is_solid and equipment.battery else floor


def battery_drive_m(floor: Floor, equipment: Equipment, origin: Cell, goal: Cell) -> float:
    """For any two cells. It searches the lanes only on a floor on which they make some long detour."""
    drive_m, tables = floor.drive_m(origin=origin, goal=goal), battery_distances(floor, equipment)
    if tables is floor or (tables.to_inducts is floor.to_inducts and tables.to_chargers is floor.to_chargers):
        return drive_m
    steps = float(_steps_to(floor, equipment, goal)[origin])
    return max(drive_m, steps * floor.cell_m) if steps < UNREACHABLE else drive_m


@lru_cache(maxsize=8)
def _steps_to(floor: Floor, equipment: Equipment, goal: Cell) -> NDArray[np.float32]:
    backwards = floor.ground.backwards(_usual_moves(floor, equipment))
    return _uncovered(_steps_from(floor, backwards, [goal]), equipment).ravel()


def _usual_moves(floor: Floor, equipment: Equipment) -> NDArray[np.bool_]:
    layout = layout_of(floor, equipment)
    return layout.lawful & (layout.costs < np.where(layout.lanes, ON_ANOTHER_TRACK, AGAINST_A_LANE))


def _uncovered(steps: NDArray[np.float32], equipment: Equipment) -> NDArray[np.float32]:
    return (steps - np.float32(_COVERED_STEPS)) / np.float32(equipment.traffic_factor)


@lru_cache(maxsize=2)
def _by_the_lanes(floor: Floor, equipment: Equipment) -> Distances:
    is_usual = _usual_moves(floor, equipment)

    def lengthened(shortest: Field, allowed: NDArray[np.bool_], ends: Sequence[Cell]) -> Field:
        table = shortest.copy()
        for first in range(0, len(ends), _GOALS_AT_ONCE):
            some = slice(first, first + _GOALS_AT_ONCE)
            steps = _uncovered(_steps_from(floor, allowed, ends[some]), equipment)
            np.copyto(table[:, some], steps, "unsafe", (table[:, some] < steps) & (steps < UNREACHABLE))
        return shortest if np.array_equal(table, shortest) else table

    backwards = floor.ground.backwards(is_usual)
    return Distances(
        lengthened(floor.to_inducts, backwards, floor.inducts),
        lengthened(floor.from_inducts, is_usual, floor.inducts),
        lengthened(floor.to_chargers, backwards, floor.chargers),
    )


def _steps_from(floor: Floor, allowed: NDArray[np.bool_], starts: Sequence[Cell]) -> NDArray[np.float32]:
    """By cell and start, and infinite if there is no way. `allowed` is by move and cell."""
    size, onward, lengths = floor.ground.size, floor.ground.steps.onward, floor.ground.steps.length
    steps = np.full(len(starts) * size, np.inf, np.float32)
    frontier = np.arange(len(starts)) * size + starts
    steps[frontier] = 0
    while frontier.size:
        cells, reached = frontier % size, []
        for move in floor.ground.moves:
            is_open = allowed[move, cells]
            origins, from_cells = frontier[is_open], cells[is_open]
            ends = origins - from_cells + onward[from_cells, move]
            sums = steps[origins] + lengths[from_cells, move].astype(np.float32)
            is_shorter = sums < steps[ends]
            np.minimum.at(steps, ends[is_shorter], sums[is_shorter])
            reached.append(ends[is_shorter])
        frontier = np.concatenate(reached)
    return steps.reshape(len(starts), size).T
