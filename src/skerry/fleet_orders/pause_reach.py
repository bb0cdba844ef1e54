"""Tells which trips a pause may stop, so that a station puts off its timers only for those.

A vehicle may find its own way, so a station can't know the cells of a trip. It takes a paused place to be out
of a trip's reach only if even straight lines by way of that place are far longer than the trip.
"""

import numpy as np

from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_LONGEST_DETOUR = 2.0  # times the trip
_SPARE_M = 20.0  # for a short trip, and for the line that forms behind a robot that has stopped


class PauseReach:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._floor, self._paused = context.floor, context.orders.paused_cells
        self._by_way_of_m: dict[tuple[NodeId, NodeId], float] = {}

    def may_stop(self, start: NodeId, end: NodeId, trip_m: float) -> bool:
        """Whether any paused place may stop a robot on a trip of this length between two stations."""
        floor, paused = self._context.floor, self._context.orders.paused_cells
        if not (paused and floor.has(start) and floor.has(end)):
            return bool(paused)
        if floor is not self._floor or paused is not self._paused:
            self._floor, self._paused, self._by_way_of_m = floor, paused, {}
        if (start, end) not in self._by_way_of_m:
            points = floor.ground.points
            cells = points[:, list(paused)]
            there, on = (np.hypot(*(cells - points[:, [floor.cell_of(one)]])) for one in (start, end))
            self._by_way_of_m[start, end] = float((there + on).min()) * floor.cell_m
        return self._by_way_of_m[start, end] <= _LONGEST_DETOUR * trip_m + _SPARE_M
