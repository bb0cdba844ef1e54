"""On tracks: which vehicles would stand in each other's way, and whether two can both get on.

A vehicle on a cell *bars* a step if it would be in the field of the vehicle that drives the step, or in the
circle of a turn with which the step begins. A *path* is the cells that a vehicle means to drive, from the
one on which it stops if nothing more is released. No safety rests on this module.
"""

from cmath import phase, rect
from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise

from skerry.floors.floor import Cell
from skerry.robot.pilot.limits import LEAST_M, Limits, breadth

Path = Sequence[Cell]

_WAY_OUT = 3  # steps


class Clearance:
    """Its table is filled as steps are asked for, and is bounded by the floor."""

    def __init__(self, limits: Limits) -> None:
        self._limits, self._scanner = limits, limits.speeds.scanner
        self._barring: dict[tuple[Cell, Cell], frozenset[Cell]] = {}

    def knows(self, path: Path) -> bool:
        """A beacon may name cells of another plan."""
        return max(path) < self._limits.floor.ground.size and all(
            step in self._barring or step[1] in self._limits.neighbours(step[0]) for step in pairwise(path)
        )

    def barring(self, origin: Cell, goal: Cell) -> frozenset[Cell]:
        """The cells on which a vehicle bars this step. The goal is one of them."""
        if (cells := self._barring.get((origin, goal))) is None:
            cells = self._barring[origin, goal] = frozenset({goal, *self._derive(origin, goal)} - {origin})
        return cells

    def way_on(self, way: Path, cells: int) -> list[Cell]:
        """So many cells of a way. Beyond its end, the vehicle is taken to leave along the lanes."""
        path = list(way[:cells])
        for _ in range(min(cells - len(path), _WAY_OUT)):
            if not (lanes := [cell for cell in self._limits.lanes_out(path[-1]) if cell not in path[-2:]]):
                break
            path.append(lanes[0])
        return path

    def bars(self, cell: Cell, path: Path) -> bool:
        """Whether a vehicle on the cell bars any step of the path."""
        return any(cell in self.barring(*step) for step in pairwise(path))

    def is_tight(self, cell: Cell) -> bool:
        """Whether a vehicle on the cell bars any step that doesn't lead there."""
        limits = self._limits
        near = limits.floor.ground.within(cell, 2 * self._scanner.clear_m / limits.floor.cell_m)
        return any(
            cell in self.barring(one, other)
            for one in near
            for other in limits.lanes_out(one)
            if other != cell
        )

    def are_locked(self, one: Path, other: Path) -> bool:
        """Whether neither of two vehicles can get to the end of its path, in whatever order they move."""
        if not (self.bars(other[0], one) and self.bars(one[0], other)):
            return False
        mine, its = ([self.barring(*step) for step in pairwise(path)] for path in (one, other))
        places, seen = [(0, 0)], set()
        while places:
            at, its_at = places.pop()
            if at == len(mine) or its_at == len(its):
                return False
            if (at, its_at) not in seen:
                seen.add((at, its_at))
                places += [(at + 1, its_at)] * (other[its_at] not in mine[at])
                places += [(at, its_at + 1)] * (one[at] not in its[its_at])
        return True

    def _derive(self, origin: Cell, goal: Cell) -> list[Cell]:
        limits, scanner, start = self._limits, self._scanner, self._limits.middle(origin)
        if (length_m := abs(run := limits.middle(goal) - start)) < LEAST_M:
            return []
        half_m, error_m = scanner.body_m / 2, 2 * scanner.position_error_m
        size = complex((length_m + scanner.front_m + error_m) / 2, half_m + scanner.side_m + error_m)
        radius_m = half_m + scanner.sweep_m + scanner.turn_margin_m + error_m
        before = [cell for cell in limits.neighbours(origin) if cell != goal]
        turns = not before or any(limits.turns(cell, origin, goal) for cell in before)
        reach_m, cells = length_m + scanner.front_m + 2 * radius_m + scanner.side_m, []
        for cell in limits.floor.ground.within(origin, reach_m / limits.floor.cell_m):
            place = (limits.middle(cell) - start) * length_m / run
            for heading in (
                phase((limits.middle(one) - limits.middle(cell)) / run) for one in limits.neighbours(cell)
            ):
                off = place * rect(1, -heading)
                gap = complex(max(abs(off.real) - half_m, 0), max(abs(off.imag) - half_m, 0))
                if (turns and abs(gap) < radius_m) or _overlaps(
                    size, place - half_m - size.real, heading, half_m
                ):
                    cells.append(cell)
        return cells


def _overlaps(size: complex, place: complex, heading: float, half_m: float) -> bool:
    """Whether a square at this place and heading overlaps the rectangle from `-size` to `size`."""
    reach_m, turned = half_m * breadth(heading), rect(1, -heading)
    off, cosine, sine = place * turned, abs(turned.real), abs(turned.imag)
    return (
        abs(place.real) < size.real + reach_m
        and abs(place.imag) < size.imag + reach_m
        and abs(off.real) < half_m + size.real * cosine + size.imag * sine
        and abs(off.imag) < half_m + size.real * sine + size.imag * cosine
    )


clearance_of = lru_cache(maxsize=4)(Clearance)
"""All robots of a process share it."""
