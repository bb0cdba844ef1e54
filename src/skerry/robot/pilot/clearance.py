"""On tracks: which vehicles would stand in each other's way, and whether they can all get on.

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
_State = tuple[tuple[int, int], ...]  # each vehicle, with its place on its path

_WAY_OUT = 3  # steps
_MOST_STATES = 200


class Clearance:
    """Its table is filled as steps are asked for, and is bounded by the floor."""

    def __init__(self, limits: Limits) -> None:
        self._limits, self._scanner = limits, limits.speeds.scanner
        self._barring: dict[tuple[Cell, Cell, bool], frozenset[Cell]] = {}

    def knows(self, path: Path) -> bool:
        """A beacon may name cells of another plan."""
        return max(path) < self._limits.floor.ground.size and all(
            (*step, False) in self._barring or step[1] in self._limits.neighbours(step[0])
            for step in pairwise(path)
        )

    def barring(self, origin: Cell, goal: Cell, *, turns: bool = False) -> frozenset[Cell]:
        """The cells on which a vehicle bars this step, which may begin with a turn. The goal is one."""
        if (cells := self._barring.get(key := (origin, goal, turns))) is None:
            cells = self._barring[key] = frozenset({goal, *self._derive(*key)} - {origin})
        return cells

    def along(self, path: Path) -> list[frozenset[Cell]]:
        """The cells that bar each step of a path. A vehicle turns for its first step while it waits."""
        turns = [False, *map(self._limits.turns, path, path[1:], path[2:])]
        return [self.barring(*step, turns=turn) for step, turn in zip(pairwise(path), turns, strict=False)]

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
        return any(cell in cells for cells in self.along(path))

    def is_tight(self, cell: Cell) -> bool:
        """Whether a vehicle on the cell bars any step but those of its own followers."""
        limits = self._limits
        near = limits.floor.ground.within(cell, 2 * self._scanner.clear_m / limits.floor.cell_m)
        return any(
            cell in self.barring(one, other)
            for one in near
            for other in limits.lanes_out(one)
            if other != cell and limits.lanes_out(other) != [cell]
        )

    def are_locked(self, *paths: Path) -> bool:
        """Whether some of these vehicles can't get to the ends of their paths, in whatever order they move.
        One that gets there is taken to be gone. A search that grows too long finds no lock."""
        steps = [self.along(path) for path in paths]
        states, seen = [tuple((one, 0) for one in range(len(paths)))], set[_State]()
        while states:
            if not (state := _without_the_free(states.pop(), paths, steps)) or len(seen) > _MOST_STATES:
                return False
            if state not in seen:
                seen.add(state)
                taken = [paths[one][at] for one, at in state]
                for place, (one, at) in enumerate(state):
                    if steps[one][at].isdisjoint(taken):
                        states.append((*state[:place], (one, at + 1), *state[place + 1 :]))
        return True

    def _derive(self, origin: Cell, goal: Cell, turns: bool) -> list[Cell]:
        limits, scanner, start = self._limits, self._scanner, self._limits.middle(origin)
        if (length_m := abs(run := limits.middle(goal) - start)) < LEAST_M:
            return []
        half_m, error_m = scanner.body_m / 2, 2 * scanner.position_error_m
        size = complex((length_m + scanner.front_m + error_m) / 2, half_m + scanner.side_m + error_m)
        radius_m = half_m + scanner.sweep_m + scanner.turn_margin_m + error_m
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


def _without_the_free(state: _State, paths: Sequence[Path], steps: list[list[frozenset[Cell]]]) -> _State:
    """Leaves out each vehicle that can drive to the end of its path, once others of that kind have."""
    for place, (one, at) in enumerate(state):
        rest = (*state[:place], *state[place + 1 :])
        taken = [paths[other][its_at] for other, its_at in rest]
        if all(cells.isdisjoint(taken) for cells in steps[one][at:]):
            return _without_the_free(rest, paths, steps)
    return state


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
