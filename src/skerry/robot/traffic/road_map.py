"""What all robots of a process derive from one floor: its layout, arranged for looking up, and a router.

Guidance takes seconds on a large floor, and robots needn't agree on it. So they begin with the layout's own
costs, and work it out a round at a time, between other things.
"""

from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import STEP_COST, Role, Rule, layout_of
from skerry.floors.layout.capacity import usual_pace
from skerry.floors.layout.guidance import Guidance, guidance_rounds
from skerry.model.equipment import Equipment
from skerry.robot.traffic.depths import find_depths
from skerry.robot.traffic.router import Router
from skerry.robot.traffic.tolls import for_escapes, with_tolls

_BOTTLENECK_SHARE = 0.12
"""A cell is a bottleneck if robots pass it so often for each parcel, for then they have few other ways."""
_NEAR_CELLS = 5
_TURN_WEIGHT = 2  # a turn costs those behind a robot about as much as it costs that robot
_TURN_WEIGHT_IN_A_JAM = 3
_LEAST_TURN_STEPS, _MOST_TURN_STEPS = 0.25, 5


class RoadMap:
    def __init__(self, floor: Floor, equipment: Equipment) -> None:
        self.floor = floor
        self.ground = ground = floor.ground
        self.equipment = equipment
        self.layout = layout = layout_of(floor, equipment)
        self.roles = layout.roles.tobytes()
        self.bay_at = {floor.cell_of(station): bay for station, bay in layout.bays.items()}
        """By its station's cell."""
        two_way = [block for block in layout.blocks if block.rule is not Rule.ONE_WAY]
        self.mouths = {mouth.cell: mouth for block in two_way for mouth in block.mouths}
        self.block_at = {cell: block for block in two_way for cell in block.cells}
        """The cells of two-way blocks, and the niches that open only into those."""
        for cell in (*layout.chargers, *floor.parking):
            ways = floor.ways_out(cell)
            if ways and all(way in self.block_at and way not in self.mouths for way in ways):
                self.block_at[cell] = self.block_at[ways[0]]
        self.inside = {cell: block for cell, block in self.block_at.items() if cell not in self.mouths}
        self.depths = find_depths(floor, self.block_at, self.mouths)
        self.narrow = {cell for block in layout.blocks for cell in block.cells}
        """Where a robot that stands can't be passed, or those behind it can't back out."""
        self.narrow.update(cell for bay in layout.bays.values() if bay.is_a_loop for cell in bay.cells)
        if floor.bars is not None:
            self.narrow.update(np.flatnonzero(floor.bars.any(axis=0)).tolist())
        elif ground.has_one_way_steps:
            self.narrow.update(
                np.flatnonzero((ground.open < ground.backwards(ground.open)).any(axis=0)).tolist()
            )
        self.gate_at = {cell: mouth for mouth in self.mouths.values() for cell in mouth.waiting}
        self.pace = usual_pace(equipment, floor.cell_m, 0.0)
        speed_m_s = self.pace.speed_m_s
        turn_steps = equipment.leg_overhead_s(speed_m_s) * speed_m_s / floor.cell_m
        turn_cost = round(STEP_COST * min(max(turn_steps, _LEAST_TURN_STEPS), _MOST_TURN_STEPS))
        self.router = Router(with_tolls(floor, layout, layout.costs), ground, _TURN_WEIGHT * turn_cost)
        self.router.set_parking(layout.parking)
        self.escape_router = Router(
            for_escapes(floor, layout, self.depths), ground, _TURN_WEIGHT_IN_A_JAM * turn_cost
        )
        """For a robot that only wants to get away from where it is."""
        self.is_near_a_bottleneck = self._near(layout.roles == Role.BLOCK)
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
            floor, layout = self.floor, self.layout
            self.router.set_costs(with_tolls(floor, layout, last.costs), last.turn_tolls)
            is_busy = last.passes >= _BOTTLENECK_SHARE * last.parcels
            self.is_near_a_bottleneck = self._near(is_busy | (layout.roles == Role.BLOCK))
            self._rounds = self._guidance = None

    def complete(self) -> None:
        """For a process that is about to fork many robots."""
        while not self.is_complete:
            self.work_on_guidance()

    def is_two_way(self, one: Cell, other: Cell) -> bool:
        """Whether the step between these cells is part of a two-way block."""
        if one not in self.block_at or other not in self.block_at:
            return False
        if one in self.inside or other in self.inside:
            return True
        move, lanes = self.ground.move, self.layout.lanes
        return bool(lanes[move(one, other), one] and lanes[move(other, one), other])

    def _near(self, cells: NDArray[np.bool_]) -> bytes:
        for move in _NEAR_CELLS * [*self.ground.moves]:
            cells = cells | self.ground.ahead(cells, move)
        return cells.tobytes()


@lru_cache(maxsize=4)
def road_map_of(floor: Floor, equipment: Equipment) -> RoadMap:
    return RoadMap(floor, equipment)
