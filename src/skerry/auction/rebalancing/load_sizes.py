"""How many robots a station's parcels call for, where a robot may take several.

Rebalancing counts in robots. Parcels that are waiting fill a robot up, so they need one for each full load.
Those that have yet to come need more, since a robot leaves when none has come for a while. The station learns
both sizes from the robots that it has lately loaded. With one position, both are exactly 1.
"""

from math import ceil
from typing import NamedTuple

from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.net.dock import LONGEST_DWELL_S

_WEIGHT = 0.05  # of the latest loading in each mean
_NEXT_PICK_S = 1.0  # after the end of the last, if a parcel is waiting
_ROUNDING = 1e-6


class _Load(NamedTuple):
    room: int
    picked_s: float  # when its last pick began


class LoadSizes:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        further = sum(context.load_positions.values()) - len(context.load_positions)
        self.full = 1 + further / max(1, len(context.robots))
        """The parcels that a robot could take."""
        self._firsts = 1 / self.full  # the share of parcels that go onto an empty robot
        self._loads: dict[NodeId, _Load] = {}  # of the robots that may still be in a berth, and have room

    @property
    def usual(self) -> float:
        """The parcels that a robot takes."""
        return 1 / self._firsts

    def on_loaded(self, robot: NodeId, now_s: float) -> None:
        before, positions = self._loads.pop(robot, None), self._context.positions_of(robot)
        if before is None or now_s > before.picked_s + LONGEST_DWELL_S:
            before = _Load(positions, now_s)
            self.full += _WEIGHT * (positions - self.full)
        self._firsts += _WEIGHT * ((before.room == positions) - self._firsts)
        if before.room > 1:
            self._loads[robot] = _Load(before.room - 1, now_s)
            self._loads = dict(list(self._loads.items())[-self._context.equipment.berths :])

    def rooms(self, now_s: float) -> dict[NodeId, int]:
        """The robots that are being loaded, and how many more each could take."""
        since_s = now_s - self._context.handling_s - _NEXT_PICK_S
        return {robot: load.room for robot, load in self._loads.items() if load.picked_s > since_s}

    def robots_for(self, parcels: int, now_s: float) -> int:
        """For so many waiting parcels, besides those robots."""
        return ceil(max(0, parcels - sum(self.rooms(now_s).values())) / self.full - _ROUNDING)
