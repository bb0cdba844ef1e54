"""A way is *barred* if a robot that took it would have to stop for a paused place.

A solid robot can go round a place, and so does a vehicle whose way Skerry's driver writes. One that finds its
own way can't be told to. Stations can't tell the last two apart, so the way of either is taken to be the
shortest. A wrong guess only costs time, since `transfer/paused_chassis.py` does the stopping.
"""

from functools import lru_cache

from skerry.floors.floor import UNREACHABLE, Cell, Field, Floor
from skerry.floors.routes import cells_of, moves_near_the_line
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext


def is_barred(context: NodeContext, origin: Cell, goal: Cell) -> bool:
    floor, paused = context.floor, frozenset(context.orders.paused_cells)
    if origin in paused or goal in paused:
        return True
    if context.equipment.is_solid:
        return bool(_steps_round(floor, paused, origin)[goal] == UNREACHABLE)
    return not paused.isdisjoint(cells_of(floor, origin, moves_near_the_line(floor, origin, goal)))


@lru_cache(maxsize=1)
def _steps_round(floor: Floor, paused: frozenset[Cell], origin: Cell) -> Field:
    return without(floor, paused).steps_from(origin)


@lru_cache(maxsize=1)
def without(floor: Floor, paused: frozenset[Cell]) -> Floor:
    free = floor.free.copy()
    free.flat[list(paused)] = False
    return floor.with_free(free)


class BarredChutes:
    """The eject stations to which the way from this induct station is barred."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._floor, self._paused = context.floor, context.orders.paused_cells
        self._barred: frozenset[NodeId] | None = None

    def now(self) -> frozenset[NodeId]:
        context, floor, paused = self._context, self._context.floor, self._context.orders.paused_cells
        if not paused or not floor.has(context.me):
            return frozenset()
        if self._barred is None or floor is not self._floor or paused is not self._paused:
            self._floor, self._paused, belt = floor, paused, floor.cell_of(context.me)
            self._barred = frozenset(
                eject for eject in floor.eject_ids if is_barred(context, belt, floor.cell_of(eject))
            )
        return self._barred
