"""When a fault blocked a solid robot's only way.

A robot that has crashed, paused or run flat keeps its cells until it recovers or is towed. Those cells are
*dead*, like a blocked berth.
 Another robot is *cut off* while every way from its cell to its goal leads through a dead one. Robots
that run are no obstacle here, since they could make way. On a graph, the cells that touch a dead one
can't be entered either.
"""

import math
from collections.abc import Iterator
from heapq import heappop, heappush
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import NodeId
from skerry_testbed.checker.evidence.errands import Errands
from skerry_testbed.checker.evidence.floor_use import FloorUse
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.outages import STOPS
from skerry_testbed.checker.intervals import Span, union
from skerry_testbed.history.events import Layout


class _Proof(NamedTuple):
    """What a search found. It holds for as long as none of an open way's cells is closed, or all those that
    barred the way are. Few of the changes of the dead cells touch it."""

    is_open: bool
    cells: frozenset[Cell]

    def holds(self, closed: frozenset[Cell]) -> bool:
        return self.cells.isdisjoint(closed) if self.is_open else self.cells <= closed


def immobile(evidence: Evidence, robot: NodeId) -> list[Span]:
    return union(outage.span for outage in evidence.outages.of(robot) if outage.kind in (*STOPS, "flat"))


class Blockades:
    def __init__(
        self, evidence: Evidence, floor: Floor, layout: Layout, floor_use: FloorUse, errands: Errands
    ) -> None:
        self._floor = floor
        self._bays = layout.bays
        self._bay_at = {cell: bay for bay in layout.bays.values() for cell in (*bay.berths, *bay.line)}
        self._floor_use = floor_use
        self._errands = errands
        self._dead_cell, self._dead_from, self._dead_until = np.array(
            [*_dead_cells(evidence, floor, floor_use), (-1, math.inf, math.inf)]
        ).T
        self._proofs: dict[tuple[Cell, frozenset[Cell]], list[_Proof]] = {}

    def dead(self, cell: Cell) -> list[Span]:
        chosen = self._dead_cell == cell
        return list(zip(self._dead_from[chosen].tolist(), self._dead_until[chosen].tolist(), strict=True))

    def cut_off(self, robot: NodeId, start: float, end: float) -> list[Span]:
        """Judged anew whenever the dead cells, or the robot's errand or route, change."""
        routes, errands = self._floor_use.routes(robot), self._errands.of(robot)
        edges = [*self._dead_from.tolist(), *self._dead_until.tolist()]
        edges += [t for stretch in (*routes, *errands) for t in stretch[:2]]
        spans = []
        for since, until in pairwise(sorted({start, end, *(t for t in edges if start < t < end)})):
            t = (since + until) / 2
            dead = self._dead_cell[(self._dead_from <= t) & (t < self._dead_until)].astype(int).tolist()
            if dead and (goals := self._goals(robot, t)):
                here = self._floor_use.trails[robot].cell_at(t)
                if not self._has_way(here, goals, frozenset(dead)) or self._is_shut_in(here, goals, dead):
                    spans.append((since, until))
        return union(spans)

    def _goals(self, robot: NodeId, t: float) -> frozenset[Cell]:
        """Any berth of a station will do. A route that ends outside the bays is taken at its word only from a
        robot that has no errand, or else it could excuse itself by heading for a dead cell."""
        routed = [route.goal for route in self._floor_use.routes(robot) if route.start <= t < route.end]
        if routed and (bay := self._bay_at.get(routed[0])):
            return frozenset(bay.berths)
        for errand in self._errands.of(robot):
            if errand.start <= t < errand.end and (stations := self._bays.keys() & errand.stations):
                return frozenset(berth for station in stations for berth in self._bays[station].berths)
        return frozenset(routed)

    def _is_shut_in(self, here: Cell, goals: frozenset[Cell], dead: list[Cell]) -> bool:
        """Nobody leaves a berth through its line."""
        if (bay := self._bay_at.get(here)) is None or here not in bay.berths:
            return False
        behind = frozenset((*bay.line, *bay.berths)) - {here}
        return self._has_way(here, goals, behind) and not self._has_way(here, goals, behind.union(dead))

    def _has_way(self, here: Cell, goals: frozenset[Cell], closed: frozenset[Cell]) -> bool:
        proofs = self._proofs.setdefault((here, goals), [])
        proof = next((proof for proof in proofs if proof.holds(closed)), None)
        if proof is None:
            proofs.append(proof := _search(self._floor, here, goals, closed))
        return proof.is_open


def _dead_cells(evidence: Evidence, floor: Floor, floor_use: FloorUse) -> Iterator[tuple[Cell, float, float]]:
    for cell, start, end in floor_use.blocked:
        yield from ((dead, start, end) for dead in (cell, *floor.ground.touching.get(cell, ())))
    for robot, trail in floor_use.trails.items():
        for start, end in immobile(evidence, robot):
            held = trail.between(start, end)
            for cell, taken_s, freed_s in zip(held.cell.tolist(), held.taken_s, held.freed_s, strict=True):
                if max(start, taken_s) < min(end, freed_s):
                    for dead in (cell, *floor.ground.touching.get(cell, ())):
                        yield dead, max(start, taken_s), min(end, freed_s)


def _search(floor: Floor, here: Cell, goals: frozenset[Cell], closed: frozenset[Cell]) -> _Proof:
    """Best first, since a way is nearly always open, and then few cells are looked at."""
    if goals <= closed:
        return _Proof(False, goals)
    goal_x, goal_y = floor.ground.point(min(goals))
    came_from, frontier, barring = {here: here}, [(0.0, here)], set()
    while frontier:
        cell = heappop(frontier)[1]
        if cell in goals:
            way = [cell]
            while way[-1] != here:
                way.append(came_from[way[-1]])
            return _Proof(True, frozenset(way))
        for near in floor.ways_out(cell):
            if near in closed:
                barring.add(near)
            elif near not in came_from:
                came_from[near] = cell
                x, y = floor.ground.point(near)
                heappush(frontier, (abs(x - goal_x) + abs(y - goal_y), near))
    return _Proof(False, frozenset(barring))
