"""What all robots of a process derive from one floor: its layout, arranged for looking up, and a router.

Guidance takes seconds on a large floor, and robots needn't agree on it. So they begin with the layout's own
costs, and work it out a round at a time, between other things.
"""

from collections.abc import Iterator
from functools import lru_cache
from math import hypot

import numpy as np
from numpy.typing import NDArray

from skerry.model.equipment import Equipment
from skerry.model.floor import Cell, Floor
from skerry.model.grid import MOVES, ahead
from skerry.model.layout import BARRED, STEP_COST, TURN_COST, Block, Role, Rule, layout_of
from skerry.model.layout.guidance import Guidance, guidance_rounds
from skerry.robot.traffic.router import Router

_TOLLS = {Role.PARKING: 2 * STEP_COST, Role.WAITING: STEP_COST}
"""For cells on which others may stand for long, which a robot sees only when it has had to stop."""


class RoadMap:
    def __init__(self, floor: Floor, equipment: Equipment) -> None:
        self.floor = floor
        self.equipment = equipment
        self.layout = layout = layout_of(floor, equipment)
        self.roles = layout.roles.tobytes()
        self.bay_at = {floor.cell_of(station): bay for station, bay in layout.bays.items()}
        """By its station's cell."""
        two_way = [block for block in layout.blocks if block.rule is not Rule.ONE_WAY]
        self.mouths = {mouth.cell: (block, mouth) for block in two_way for mouth in block.mouths}
        self.inside: dict[Cell, Block] = {
            cell: block for block in two_way for cell in block.cells if cell not in self.mouths
        }
        """The cells of two-way blocks without their mouths, and the niches that open only into those."""
        for cell in (*layout.chargers, *layout.parking):
            ways = floor.ways_out(cell)
            if ways and all(way in self.inside for way in ways):
                self.inside[cell] = self.inside[ways[0]]
        turn_cost = TURN_COST if equipment.has_body else STEP_COST // 4
        self.router = Router(self._with_tolls(layout.costs), floor.width, turn_cost)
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
        elif self._guidance is not None:
            self.router.set_costs(self._with_tolls(self._guidance.costs))
            self._rounds = self._guidance = None

    def complete(self) -> None:
        """For a process that is about to fork many robots."""
        while not self.is_complete:
            self.work_on_guidance()

    def apart_m(self, one: Cell, other: Cell) -> float:
        """In a straight line."""
        (x, y), (other_x, other_y) = self.floor.xy(one), self.floor.xy(other)
        return hypot(x - other_x, y - other_y) * self.floor.cell_m

    def _with_tolls(self, costs: NDArray[np.uint16]) -> NDArray[np.uint16]:
        by_role = np.array([_TOLLS.get(role, 0) for role in Role], np.int32)
        tolls = by_role[self.layout.roles].reshape(self.floor.free.shape)
        by_move = np.stack([ahead(tolls, move).ravel() for move in MOVES])
        with_tolls: NDArray[np.uint16] = np.minimum(costs + by_move, BARRED).astype(np.uint16)
        return with_tolls


@lru_cache(maxsize=4)
def road_map_of(floor: Floor, equipment: Equipment) -> RoadMap:
    return RoadMap(floor, equipment)
