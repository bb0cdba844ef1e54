"""What a history shows of solid robots, and their *long stands*.

A long stand is a minute or more in which a running robot had somewhere to go, stayed within 3 m of one spot,
and had no excuse at any moment. `lines` and `blockades` have the excuses. They cost time to work out, so they
are looked for only where a robot has stayed that long.
"""

import math
from functools import cached_property
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import NodeId
from skerry_testbed.checker.evidence.blockades import Blockades, immobile
from skerry_testbed.checker.evidence.errands import Errands
from skerry_testbed.checker.evidence.floor_use import FloorUse, Trail
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.lines import Lines
from skerry_testbed.checker.intervals import Span, common, gaps, union
from skerry_testbed.history.events import Layout

STAND_S = 60.0
RADIUS_M = 3.0

_SPOTS_M = 0.25  # the spots that are tried are about this far apart
_ROUNDING = 1e-9


class LongStand(NamedTuple):
    robot: NodeId
    start: float
    end: float
    cell: Cell  # where it was when the minute was up


class Traffic:
    def __init__(self, evidence: Evidence, floor: Floor, layout: Layout) -> None:
        self.floor = floor
        self.layout = layout
        self.floor_use = FloorUse(evidence.history, evidence.end)
        self.errands = Errands(evidence, self.floor_use)
        self.blockades = Blockades(evidence, floor, layout, self.floor_use, self.errands)
        self._lines = Lines(evidence, floor, layout, self.floor_use, self.errands, self.blockades)
        self._evidence = evidence
        self._radius = RADIUS_M / floor.cell_m + _ROUNDING
        # Every cell's middle is among the spots.
        spots_a_cell = math.ceil(floor.cell_m / _SPOTS_M)
        most = math.ceil(self._radius * spots_a_cell)
        self._spots = np.mgrid[-most : most + 1, -most : most + 1].reshape(2, -1) / spots_a_cell

    @cached_property
    def long_stands(self) -> list[LongStand]:
        return [stand for robot in self.floor_use.trails for stand in self._long_stands(robot)]

    def held_up_by_faults(self, robot: NodeId, start: float, end: float) -> list[Span]:
        """When a fault blocked its way, or the line in which it waited."""
        end = min(end, self.floor_use.end)
        if robot not in self.floor_use.trails or start >= end:
            return []
        return self.blockades.cut_off(robot, start, end) + self._lines.behind_faults(robot, start, end)

    def is_blocked(self, station: NodeId, start: float, end: float) -> bool:
        """Whether a body that is no robot stood on each of its berths for all this time."""
        blocked = {cell for cell, since, until in self.floor_use.blocked if since <= start and end <= until}
        return station in self.layout.bays and blocked.issuperset(self.layout.bays[station].berths)

    def _long_stands(self, robot: NodeId) -> list[LongStand]:
        evidence, errands, trail = self._evidence, self.errands, self.floor_use.trails[robot]
        excused = [*immobile(evidence, robot), *evidence.freezes, *errands.handling[robot]]
        excused += [*self._lines.parked(robot), *self._has_nowhere_to_unload(robot)]
        spans = gaps([*excused, *gaps(errands.somewhere_to_go(robot))], 0.0, self.floor_use.end)
        stays = [stay for span in spans for stay in self._stays(trail, *span)]
        for excuses in (self._lines.waits, self.blockades.cut_off):
            spans = [span for stay in stays for span in gaps(excuses(robot, *stay), *stay)]
            stays = [stay for span in spans for stay in self._stays(trail, *span)]
        return [LongStand(robot, start, end, trail.cell_at(start + STAND_S)) for start, end in stays]

    def _has_nowhere_to_unload(self, robot: NodeId) -> list[Span]:
        """A carrier may wait, with no route, while each of its chutes is closed or out of action."""
        chutes = self._evidence.chutes
        faults = [
            span
            for errand in self.errands.carrying[robot]
            for span in common([errand.span], chutes.none_usable(errand.stations))
        ]
        return common(faults, self.errands.at_ease(robot)) if faults else []

    def _stays(self, trail: Trail, start: float, end: float) -> list[Span]:
        """Within these times: the stretches of a minute or more near one spot, joined where they overlap."""
        if end - start < STAND_S:
            return []
        trail = trail.between(start, end)
        since = np.maximum(trail.reached_s[trail.reached_s < end], start)
        until, cells = np.append(since[1:], end), trail.cell[: len(since)]
        xy = self.floor.ground.points[:, cells]
        maybe = since + STAND_S <= end
        for later_s in (STAND_S / 2, STAND_S):  # nearly always it has got well away by then
            maybe &= np.hypot(*(xy[:, since.searchsorted(since + later_s) - 1] - xy)) <= 2 * self._radius
        stays, next_first = [], 0
        for first in np.flatnonzero(maybe).tolist():
            if first >= next_first:
                last = first + self._count_near_one_spot(cells[first:]) - 1
                if until[last] - since[first] >= STAND_S:
                    stays.append((float(since[first]), float(until[last])))
                if last + 1 == len(cells):
                    break
                next_first = last + 2 - self._count_near_one_spot(cells[last + 1 :: -1])
        return union(stays)

    def _count_near_one_spot(self, cells: NDArray[np.int64]) -> int:
        """How many of them, from the first on."""
        spots, seen = self._spots + np.array(self.floor.ground.point(int(cells[0])))[:, None], set()
        for count, cell in enumerate(map(int, cells)):
            if cell not in seen:
                seen.add(cell)
                x, y = self.floor.ground.point(cell)
                spots = spots[:, np.hypot(spots[0] - x, spots[1] - y) <= self._radius]
                if not spots.size:
                    return count
        return len(cells)


def traffic_of(evidence: Evidence) -> Traffic | None:
    """None if the robots passed through each other. Each history's is worked out once."""
    if Traffic not in evidence.derived:
        layouts = evidence.history.of(Layout)
        floor = evidence.floor if layouts else None
        evidence.derived[Traffic] = Traffic(evidence, floor, layouts[0]) if floor else None
    return cast(Traffic | None, evidence.derived[Traffic])
