"""When a solid robot had a reason to wait where it stood: it was parked, was served, or waited in a line.

A station's *bay* is its berths and its line of cells. A robot waits in that line only while it stands on one
of those cells, and its route, if it has one, ends in the bay. The line of a charger is whoever stands near it
and is bound for it. Each cell of a bay has a *rank*: 0 for a berth, 1 for the head of the line, and so on.

    parked               it stands on a parking cell or a charger, and has no route
    served               it stands in a berth with no route, and waits for a parcel or for the chute
    the line moves up    it, or one ahead of it, gets to a better rank than it has had since it came
    the head has reason  one in a berth is served, the station is out of action, or a fault blocks the way up
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache

import numpy as np

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry_testbed.checker.evidence.blockades import Blockades, immobile
from skerry_testbed.checker.evidence.errands import Errands
from skerry_testbed.checker.evidence.floor_use import FloorUse
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.intervals import Span, common, gaps, union
from skerry_testbed.history.events import BayCells, Layout

_LEAST_STAY_S = 5.0
"""A robot that stops on a parking cell or in a berth for less than this has only passed through."""
_CHARGER_LINE_M = 3.0


class Lines:
    def __init__(
        self,
        evidence: Evidence,
        floor: Floor,
        layout: Layout,
        floor_use: FloorUse,
        errands: Errands,
        blockades: Blockades,
    ) -> None:
        self._evidence = evidence
        self._floor = floor
        self._bays = layout.bays
        self._ranks = {station: _ranks_of(bay) for station, bay in layout.bays.items()}
        self._station_at = {cell: station for station, ranks in self._ranks.items() for cell in ranks}
        self._places_to_park = [*layout.parking, *floor.chargers]
        self._floor_use = floor_use
        self._errands = errands
        self._blockades = blockades
        self._moves = cache(self._find_moves)
        self._head_waits = cache(self._find_head_waits)

    def parked(self, robot: NodeId) -> list[Span]:
        return self._rests_on(robot, self._places_to_park)

    def waits(self, robot: NodeId, start: float, end: float) -> list[Span]:
        """What excuses it in a bay or at a charger. A moment at which its line moved up has no length."""
        trail = self._floor_use.trails[robot].between(start, end)
        cells, spans = set(trail.cell.tolist()), self.behind_faults(robot, start, end)
        for station in {self._station_at[cell] for cell in cells & self._station_at.keys()}:
            spans += self._served(robot, station)
        for station, rank, in_line in self._places_in_lines(robot, start, end):
            spans += common(in_line, self._head_waits(station))
            moves = [t for t, reached in self._moves(station) if reached <= rank and start <= t <= end]
            spans += [(t, t) for t in moves if any(since <= t <= until for since, until in in_line)]
        for route in self._floor_use.routes(robot):
            if route.start < end and route.end > start and route.goal in self._floor.chargers:
                near = [cell for cell in cells if self._is_near(cell, route.goal)]
                spans += common([route[:2]], trail.stands_on(near), self._charging(route.goal))
        return spans

    def behind_faults(self, robot: NodeId, start: float, end: float) -> list[Span]:
        """When it waited in a line behind a robot that couldn't drive."""
        return [
            span
            for station, rank, in_line in self._places_in_lines(robot, start, end)
            for ahead in self._bays[station].line[: rank - 1]
            for span in common(in_line, self._blockades.dead(ahead))
        ]

    def _places_in_lines(
        self, robot: NodeId, start: float, end: float
    ) -> Iterator[tuple[NodeId, int, list[Span]]]:
        """Each station and rank at which it waited in a line, and when."""
        trail, routes = self._floor_use.trails[robot].between(start, end), self._floor_use.routes(robot)
        for cell in sorted(set(trail.cell.tolist()) & self._station_at.keys()):
            station, here = self._station_at[cell], trail.cell == cell
            if rank := self._ranks[station][cell]:
                elsewhere = [route[:2] for route in routes if route.goal not in self._ranks[station]]
                on_it = zip(trail.reached_s[here].tolist(), trail.freed_s[here].tolist(), strict=True)
                yield station, rank, common(on_it, gaps(elsewhere))

    def _served(self, robot: NodeId, station: NodeId) -> list[Span]:
        """A carrier in an induct station's berth has its parcel, and an empty robot at a chute needs none."""
        errands, berths = self._errands, self._bays[station].berths
        carrying = [errand.span for errand in errands.carrying[robot]]
        has_business = gaps(carrying) if kind_of(station) is Kind.INDUCT else carrying
        in_berth = self._floor_use.trails[robot].stands_on(berths)
        waits = common(self._rests_on(robot, berths), has_business)
        return [*waits, *common(in_berth, errands.handling[robot])]

    def _find_head_waits(self, station: NodeId) -> list[Span]:
        evidence, floor_use, berths = self._evidence, self._floor_use, self._bays[station].berths
        spans = evidence.outages.away(station)
        blocked = {berth: self._blockades.dead(berth) for berth in berths}
        for robot in floor_use.holders(berths):
            spans += common(self._served(robot, station), gaps(immobile(evidence, robot)))
            for berth in berths:
                for since, until in _long(floor_use.trails[robot].stands_on([berth])):
                    blocked[berth] += self._blockades.cut_off(robot, since, min(until, floor_use.end))
        return union([*spans, *common(*blocked.values())])

    def _find_moves(self, station: NodeId) -> list[tuple[float, int]]:
        """When a robot in the bay moved up, and to which rank."""
        ranks, moves = self._ranks[station], []
        for robot in self._floor_use.holders(ranks):
            trail, best, last = self._floor_use.trails[robot], math.inf, -2
            for index in np.flatnonzero(np.isin(trail.cell, list(ranks))).tolist():
                rank, came = ranks[int(trail.cell[index])], index != last + 1
                if not came and rank < best:
                    moves.append((float(trail.reached_s[index]), rank))
                best, last = rank if came else min(best, rank), index
        return moves

    def _charging(self, charger: Cell) -> list[Span]:
        holders = self._floor_use.holders([charger])
        return [span for robot in holders for span in self._rests_on(robot, [charger])]

    def _rests_on(self, robot: NodeId, cells: Sequence[Cell]) -> list[Span]:
        return _long(common(self._floor_use.trails[robot].stands_on(cells), self._errands.at_ease(robot)))

    def _is_near(self, cell: Cell, charger: Cell) -> bool:
        return self._floor.apart_m(cell, charger) <= _CHARGER_LINE_M or self._floor.may_move(cell, charger)


def _ranks_of(bay: BayCells) -> dict[Cell, int]:
    return dict.fromkeys(bay.berths, 0) | {cell: rank for rank, cell in enumerate(bay.line, 1)}


def _long(spans: list[Span]) -> list[Span]:
    return [(start, end) for start, end in spans if end - start >= _LEAST_STAY_S]
