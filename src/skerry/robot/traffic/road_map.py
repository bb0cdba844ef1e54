"""What all robots of a process derive from one floor: its layout, arranged for looking up, and a router.

Guidance takes seconds on a large floor, and robots needn't agree on it. So they begin with the layout's own
costs, and work it out a round at a time, between other things.
"""

from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import BARRED, STEP_COST, Role, layout_of
from skerry.floors.layout.capacity import usual_pace
from skerry.floors.layout.guidance import Guidance, guidance_rounds
from skerry.floors.layout.timetables import passages_of
from skerry.model.equipment import Equipment
from skerry.robot.traffic.router import UNLAWFUL, Router

LEAST_QUIET = 300
"""Cells. Robots that rest on fewer are a crowd themselves."""

_OUT_OF_LINE = 30 * STEP_COST
_BOTTLENECK_SHARE = 0.12
"""A cell is a bottleneck if robots pass it so often for each parcel, for then they have few other ways."""
_NEAR_CELLS = 5
_QUIET_SHARE = 0.3
"""Road is *quiet* if this share of it at most has less traffic on or beside it."""
_VISITED = (Role.BERTH, Role.LINE, Role.CHARGER)
_TURN_WEIGHT = 2  # a turn costs those behind a robot about as much as it costs that robot
_LEAST_TURN_STEPS, _MOST_TURN_STEPS = 0.25, 5


class RoadMap:
    def __init__(self, floor: Floor, equipment: Equipment) -> None:
        self.floor = floor
        self.ground = ground = floor.ground
        self.equipment = equipment
        self.layout = layout = layout_of(floor, equipment)
        self.is_blind = equipment.scanner is not UNSET
        """The vehicles see only what is in front of them."""
        self.lawful = layout.lawful if self.is_blind else layout.lawful | layout.short_cuts
        """By move and cell. A vehicle with a scanner takes no short cut, since it would have to crawl."""
        self.roles = layout.roles.tobytes()
        self.bay_at = {floor.cell_of(station): bay for station, bay in layout.bays.items()}
        """By its station's cell."""
        self.pace = usual_pace(equipment, floor.cell_m, 0.0)
        self.passages = passages_of(floor, equipment)
        self.narrow = {cell for block in layout.blocks for cell in block.cells}
        """Where a robot that stands can't be passed, or those behind it can't back out."""
        self.narrow.update(cell for bay in layout.bays.values() if bay.is_a_loop for cell in bay.cells)
        if floor.bars is not None:
            self.narrow.update(np.flatnonzero(floor.bars.any(axis=0)).tolist())
        elif ground.has_one_way_steps:
            self.narrow.update(
                np.flatnonzero((ground.open < ground.backwards(ground.open)).any(axis=0)).tolist()
            )
        speed_m_s = self.pace.speed_m_s
        turn_steps = equipment.leg_overhead_s(speed_m_s) * speed_m_s / floor.cell_m
        turn_cost = round(STEP_COST * min(max(turn_steps, _LEAST_TURN_STEPS), _MOST_TURN_STEPS))
        self.router = Router(self._marked(layout.costs), ground, _TURN_WEIGHT * turn_cost)
        self.router.set_parking(layout.parking)
        self.is_near_a_bottleneck = self._near(layout.roles == Role.BLOCK)
        self.quiet: frozenset[Cell] = frozenset()
        """Where robots that stand on the road hold up the fewest. A small floor has no such part."""
        self._rounds: Iterator[Guidance] | None = guidance_rounds(floor, layout)
        self._guidance: Guidance | None = None

    @property
    def is_complete(self) -> bool:
        return self._rounds is None

    def work_on_guidance(self) -> None:
        """One round of it."""
        if self._rounds is None:
            return
        if (guidance := next(self._rounds, None)) is not None:
            self._guidance = guidance
        elif (last := self._guidance) is not None:
            self.router.set_costs(self._marked(last.costs), last.turn_tolls)
            is_busy = last.passes >= _BOTTLENECK_SHARE * last.parcels
            self.is_near_a_bottleneck = self._near(is_busy | (self.layout.roles == Role.BLOCK))
            self.quiet = self._quiet(last.passes)
            self._rounds = self._guidance = None

    def complete(self) -> None:
        """For a process that is about to fork many robots."""
        while not self.is_complete:
            self.work_on_guidance()

    def _near(self, cells: NDArray[np.bool_]) -> bytes:
        for move in _NEAR_CELLS * [*self.ground.moves]:
            cells = cells | self.ground.ahead(cells, move)
        return cells.tobytes()

    def _quiet(self, passes: NDArray[np.int32]) -> frozenset[Cell]:
        is_road = self.layout.roles == Role.ROAD
        if is_road.sum() < LEAST_QUIET:
            return frozenset()
        passes = np.where(np.isin(self.layout.roles, _VISITED), passes.max(), passes)
        passes = np.max([passes, *(self.ground.ahead(passes, move) for move in self.ground.moves)], axis=0)
        cells = np.flatnonzero(is_road & (passes <= np.quantile(passes[is_road], _QUIET_SHARE)))
        quiet = frozenset(cells.tolist()) - self.narrow
        return quiet if len(quiet) >= LEAST_QUIET else frozenset()

    def _marked(self, costs: NDArray[np.uint16]) -> NDArray[np.uint16]:
        costs = costs.astype(np.int32)
        for origin, goal in self.passages.steps_out_of_line():
            costs[self.ground.move(origin, goal), origin] += _OUT_OF_LINE
        marked = np.minimum(costs, UNLAWFUL - 2) + UNLAWFUL * ~self.lawful
        return np.where(costs >= BARRED, BARRED, marked).astype(np.uint16)


@lru_cache(maxsize=4)
def road_map_of(floor: Floor, equipment: Equipment) -> RoadMap:
    return RoadMap(floor, equipment)
