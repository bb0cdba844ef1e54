"""Where solid robots were, and where their vehicles were bound, by the world's record of holds.

A *hold* is one robot's having one cell, from taking it until freeing it. A robot is *on* the oldest cell that
it holds, since it frees a cell on reaching the middle of the next. It *stands* while it holds no other.
"""

import math
from collections.abc import Collection, Iterator, Mapping
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry_testbed.checker.intervals import Span
from skerry_testbed.history import History
from skerry_testbed.history.events import Holds, Poses
from skerry_testbed.history.hold_rows import Change, Rows, rows_of

Times = NDArray[np.float64]


class Trail(NamedTuple):
    """One robot's holds, in the order in which it took them."""

    cell: NDArray[np.int64]
    taken_s: Times
    reached_s: Times
    freed_s: Times

    def between(self, start: float, end: float) -> "Trail":
        first, last = self.freed_s.searchsorted(start, "right"), self.taken_s.searchsorted(end, "right")
        return Trail(*(column[first:last] for column in self))  # type: ignore[arg-type]

    def cell_at(self, t: float) -> Cell:
        return int(self.cell[max(int(self.reached_s.searchsorted(t, "right")) - 1, 0)])

    def stands_on(self, cells: Collection[Cell]) -> list[Span]:
        left_s = np.minimum(self.freed_s, np.append(self.taken_s[1:], math.inf))
        chosen = np.isin(self.cell, list(cells)) & (self.reached_s < left_s)
        return list(zip(self.reached_s[chosen].tolist(), left_s[chosen].tolist(), strict=True))


class Drive(NamedTuple):
    """A stretch in which a vehicle had a route that ended on one cell."""

    start: float
    end: float
    goal: Cell


class Overlap(NamedTuple):
    t: float
    cell: Cell
    holder: NodeId
    intruder: NodeId


class FloorUse:
    """The holds of a run, sorted by robot and by cell."""

    def __init__(self, history: History, end: float) -> None:
        blocks = history.of(Holds)
        self.end = min(end, max((block.t + block.for_s for block in blocks), default=0.0))
        """Nothing is known of the time after this."""
        rows = rows_of(blocks)
        self._routes = _routes_of(rows[np.isin(rows["change"], (Change.BOUND, Change.UNBOUND))])
        self.blocked = list(_blocked(rows[rows["change"] >= Change.BLOCK]))
        """Each cell that had a body which was no robot, with from and until when."""
        self.are_exclusive = not history.of(Poses)
        """A vehicle with a scanner has no holds. It counts as holding the cell that it is nearest to."""
        rows = rows[rows["change"] <= Change.FREE]
        times, robots, cells = np.append(rows["t"], math.inf), rows["robot"], rows["cell"].astype(np.int64)
        # Rows are compared by their numbers, which are exact, and not by their rounded times.
        taken, freed = _pair_up(rows["change"] == Change.HOLD, cells << 16 | robots)
        self._taken, self._freed = taken, freed
        self._robot, self._cell = robots[taken], cells[taken]
        self._taken_s, self._freed_s = times[taken], times[freed]

    def __len__(self) -> int:
        return len(self._taken)

    @cached_property
    def trails(self) -> dict[NodeId, Trail]:
        order = self._robot.argsort(kind="stable")
        robots, firsts = np.unique(self._robot[order], return_index=True)
        trails = {}
        for robot, own in zip(robots.tolist(), np.split(order, firsts[1:]), strict=False):
            taken_s, freed_s = self._taken_s[own], self._freed_s[own]
            reached_s = np.maximum(taken_s, np.append(-math.inf, freed_s[:-1]))
            trails[robot] = Trail(self._cell[own], taken_s, reached_s, freed_s)
        return trails

    def routes(self, robot: NodeId) -> list[Drive]:
        return self._routes.get(robot, [])

    def holders(self, cells: Collection[Cell]) -> list[NodeId]:
        """Whoever held one of these cells at any time."""
        order, sorted_cells = self._by_cell
        bounds = (sorted_cells.searchsorted((cell, cell + 1)) for cell in cells)
        return sorted({robot for first, last in bounds for robot in self._robot[order[first:last]].tolist()})

    def overlaps(self) -> Iterator[Overlap]:
        """Each time that a robot took a cell before an earlier holder had freed it."""
        order, cells = self._by_cell
        offsets = cells * (int(self._freed.max(initial=0)) + 1)  # so that one running maximum does all cells
        freed = offsets + self._freed[order]
        latest = np.maximum.accumulate(freed)
        for before in np.flatnonzero(latest[:-1] > (offsets + self._taken[order])[1:]).tolist():
            holder, intruder = order[latest.searchsorted(latest[before])], order[before + 1]
            robots = int(self._robot[holder]), int(self._robot[intruder])
            yield Overlap(float(self._taken_s[intruder]), int(cells[before]), *robots)

    def brushes(self, touching: Mapping[Cell, Collection[Cell]]) -> Iterator[Overlap]:
        """Each time that a robot took a cell of a graph while another held one that touches it."""
        order, cells = self._by_cell
        holds = {cell: order[slice(*cells.searchsorted((cell, cell + 1)))] for cell in touching}
        for cell, own in holds.items():
            for others in (holds[other] for other in touching[cell] if holds[other].size):
                earlier = self._taken[others].searchsorted(self._taken[own])
                last = others[earlier - 1]
                clash = (
                    (earlier > 0)
                    & (self._freed[last] > self._taken[own])
                    & (self._robot[last] != self._robot[own])
                )
                for holder, intruder in zip(last[clash], own[clash], strict=True):
                    robots = int(self._robot[holder]), int(self._robot[intruder])
                    yield Overlap(float(self._taken_s[intruder]), cell, *robots)

    @cached_property
    def _by_cell(self) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
        order = self._cell.argsort(kind="stable")
        return order, self._cell[order]


def _pair_up(takes: NDArray[np.bool_], keys: NDArray[np.int64]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """The row at which each hold begins, and that at which it ends: one past the last, if it never does."""
    order = keys.argsort(kind="stable")
    ends = np.full(len(keys), len(keys), np.intp)
    followed = keys[order[:-1]] == keys[order[1:]]
    ends[order[:-1][followed]] = order[1:][followed]
    return np.flatnonzero(takes), ends[takes]


def _blocked(rows: Rows) -> Iterator[tuple[Cell, float, float]]:
    since: dict[Cell, float] = {}
    for t, change, _, cell in rows.tolist():
        if change == Change.BLOCK:
            since[cell] = t
        else:
            yield cell, since.pop(cell), t
    yield from ((cell, t, math.inf) for cell, t in since.items())


def _routes_of(rows: Rows) -> dict[NodeId, list[Drive]]:
    routes: dict[NodeId, list[Drive]] = {}
    for t, change, robot, cell in rows.tolist():
        own = routes.setdefault(robot, [])
        if own and own[-1].end == math.inf:
            own[-1] = own[-1]._replace(end=t)
        if change == Change.BOUND:
            own.append(Drive(t, math.inf, cell))
    return routes
