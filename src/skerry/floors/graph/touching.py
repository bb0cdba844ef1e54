"""Finds the cells of a graph that *touch*: while a vehicle holds one, no other may hold the other.

On a grid, vehicles on different cells never meet. On a graph they would, where nodes lie close together,
where edges join at a sharp angle, and where they cross without a node.

Two cells also touch if vehicles on them could each wait for the other, so a vehicle keeps out of a crossing
that it might not get through. Only two that meet head on, on one two-way track, are left to the rules of
traffic: keeping those apart would leave the whole track to one vehicle.
"""

from collections.abc import Callable, Iterator
from functools import cache
from itertools import product

import numpy as np
from numpy.typing import NDArray

from skerry.floors.graph.curves import Points
from skerry.floors.ground import Cell
from skerry.model.errors import BadInput

BODY = 0.7
"""In cells: the middles of two vehicles stay at least so far apart."""

_MOST_TOUCHED = 400
_FURTHEST = 16  # steps between two that meet on one track

_Numbers = NDArray[np.intp]


def find_touching(
    points: Points,
    levels: _Numbers,
    onward: NDArray[np.int32],
    ways_out: Callable[[Cell], list[Cell]],
    place: Callable[[Cell], str],
) -> dict[Cell, tuple[Cell, ...]]:
    cells, moves = np.nonzero(onward > np.arange(len(points))[:, None])
    pairs = sorted(set(_too_close(points, levels, np.stack([cells, onward[cells, moves]]))))
    standoffs = _Standoffs(points, onward, ways_out)
    for pair in pairs:
        standoffs.prevent(*pair)
    for pair in pairs:
        for ahead, other in (pair, pair[::-1]):
            if len(standoffs.touching[other]) > _MOST_TOUCHED:
                raise BadInput(
                    f"tracks lie so close together that a robot at {place(other)} would keep others off more "
                    f"than {_MOST_TOUCHED} cells. Part them, or lower cell_m if the vehicles are smaller"
                )
            for one in standoffs.neighbours(ahead):
                if standoffs.is_possible(one, other):
                    standoffs.prevent(one, other)
                    pairs.append((one, other))
    return {cell: tuple(sorted(others)) for cell, others in standoffs.touching.items()}


class _Standoffs:
    def __init__(
        self, points: Points, onward: NDArray[np.int32], ways_out: Callable[[Cell], list[Cell]]
    ) -> None:
        self.touching: dict[Cell, set[Cell]] = {}
        self.neighbours = cache(lambda cell: [other for other in onward[cell].tolist() if other >= 0])
        self._points: list[complex] = points.tolist()
        self._ways_out = cache(ways_out)

    def prevent(self, one: Cell, other: Cell) -> None:
        self.touching.setdefault(one, set()).add(other)
        self.touching.setdefault(other, set()).add(one)

    def is_possible(self, one: Cell, other: Cell) -> bool:
        if one == other or one in self.touching[other]:
            return False
        if min(len(self._ways_out(one)), len(self._ways_out(other))) > 2:
            return False  # each can go round the other, as on a mesh
        steps = product(self._barred(one, other), self._barred(other, one))
        return not all(self._meet_on_one_track(one, mine, other, its) for mine, its in steps)

    def _barred(self, cell: Cell, by: Cell) -> list[Cell]:
        return [way for way in self._ways_out(cell) if way == by or way in self.touching.get(by, ())]

    def _meet_on_one_track(self, one: Cell, mine: Cell, other: Cell, its: Cell) -> bool:
        """Each wants to make a step that it could take back, towards the other. They are not merging."""
        points = self._points
        if one not in self._ways_out(mine) or other not in self._ways_out(its):
            return False
        if not (self._leads_to(one, mine, other) and self._leads_to(other, its, one)):
            return False
        turn = (points[mine] - points[one]) * (points[its] - points[other]).conjugate()
        return turn.real <= abs(turn) / 2

    def _leads_to(self, behind: Cell, cell: Cell, goal: Cell) -> bool:
        """Whether the track with this step does, before it comes to a junction."""
        for _ in range(_FURTHEST):
            if cell == goal or len(around := self.neighbours(cell)) != 2:
                break
            behind, cell = cell, around[around[0] == behind]
        return cell == goal


def _too_close(points: Points, levels: _Numbers, steps: _Numbers) -> Iterator[tuple[Cell, Cell]]:
    """A vehicle holds both ends of its step. So for each step that passes too near to a cell, or to the
    middle of another step, it is enough that their two nearest ends touch."""
    ends = points[steps]
    yield from map(tuple, steps.T[np.abs(ends[1] - ends[0]) < BODY].tolist())
    probes = np.hstack([np.tile(np.arange(len(points)), (2, 1)), steps])
    spots, reach = points[probes].mean(axis=0), BODY + np.abs(ends[1] - ends[0]).max(initial=0) / 2
    for probe, step in _near_pairs(spots, ends.mean(axis=0), reach):
        offset, run = spots[probe] - ends[0, step], ends[1, step] - ends[0, step]
        share = np.clip((offset * run.conj()).real / np.maximum(np.abs(run) ** 2, 1e-12), 0, 1)
        is_close = np.abs(offset - share * run) < BODY
        mine, its = probes[:, probe[is_close]].repeat(2, axis=0), np.tile(steps[:, step[is_close]], (2, 1))
        apart = np.where(levels[mine] == levels[its], np.abs(points[mine] - points[its]).round(6), np.inf)
        counts = np.flatnonzero((mine != its).all(axis=0) & np.isfinite(apart).any(axis=0))
        nearest = apart[:, counts].argmin(axis=0), counts
        yield from zip(mine[nearest].tolist(), its[nearest].tolist(), strict=True)


def _near_pairs(some: Points, others: Points, reach: float) -> Iterator[tuple[_Numbers, _Numbers]]:
    """In batches, every pair that is within reach, and some that are not."""
    own, keys = (
        ((points.real // reach).astype(np.int64) << 32) + (points.imag // reach).astype(np.int64)
        for points in (some, others)
    )
    order = keys.argsort()
    for across, down in product((-1, 0, 1), repeat=2):
        wanted = own + (across << 32) + down
        firsts = keys[order].searchsorted(wanted)
        counts = keys[order].searchsorted(wanted, "right") - firsts
        places = np.arange(counts.sum()) + (firsts - counts.cumsum() + counts).repeat(counts)
        yield np.arange(len(some)).repeat(counts), order[places]
