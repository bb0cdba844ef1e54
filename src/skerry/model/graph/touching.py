"""Finds the cells of a graph that *touch*: while a vehicle holds one, no other may hold the other.

On a grid, vehicles on different cells never meet. On a graph they would, where nodes lie close together,
where edges join at a sharp angle, and where they cross without a node. Two cells also touch if vehicles on
them would each wait for the other: on a one-way step, or with no other way out.
"""

from collections.abc import Callable, Iterator
from itertools import product

import numpy as np
from numpy.typing import NDArray

from skerry.model.graph.curves import Points
from skerry.model.ground import Cell

BODY = 0.7
"""In cells: the middles of two vehicles stay at least so far apart."""

_Numbers = NDArray[np.intp]


def find_touching(
    points: Points, levels: _Numbers, onward: NDArray[np.int32], ways_out: Callable[[Cell], list[Cell]]
) -> dict[Cell, tuple[Cell, ...]]:
    cells, moves = np.nonzero(onward > np.arange(len(points))[:, None])
    touching: dict[Cell, set[Cell]] = {}
    pairs = sorted(set(_too_close(points, levels, np.stack([cells, onward[cells, moves]]))))

    def is_held_up(cell: Cell, by: Cell) -> bool:
        ways = ways_out(cell)
        barred = [way for way in ways if way == by or way in touching.get(by, ())]
        return bool(barred) and (barred == ways or any(cell not in ways_out(way) for way in barred))

    def add(one: Cell, other: Cell) -> None:
        touching.setdefault(one, set()).add(other)
        touching.setdefault(other, set()).add(one)

    for pair in pairs:
        add(*pair)
    for pair in pairs:
        for ahead, other in (pair, pair[::-1]):
            for one in onward[ahead].tolist():
                is_new = 0 <= one != other and one not in touching[other]
                if is_new and is_held_up(one, other) and is_held_up(other, one):
                    add(one, other)
                    pairs.append((one, other))
    return {cell: tuple(sorted(others)) for cell, others in touching.items()}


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
