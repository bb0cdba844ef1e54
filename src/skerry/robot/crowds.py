"""How solid carriers keep a chute from being crowded.

A chute can send on only the robot in its berth, so a line at a full one takes long to clear, and a crowd
closes the aisle. A carrier whose task has other chutes therefore asks the way elsewhere in three cases:

    it finds no place in the line, or can't get there in time, which it tells the others
    another robot has just said that, and it would soon be there too
    another robot says that the chute is blocked, and it is not at the head of the line

It asks at a chute that is *clear*: so far from its task's chutes, and from any that it found blocked, that
they share no aisle or crossing. Or else the crowd would only move next door. The ledger then sends it to the
best of its task's chutes, which may be the same one again. Its routes go round the others that it has left.
"""

from collections.abc import Callable, Iterable
from itertools import islice
from math import inf

import numpy as np

from skerry.floors.floor import Cell
from skerry.floors.layout import layout_of
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Docking, NodeContext, VehicleState
from skerry.model.strategy import ChuteNews

_NEAR_S = 10.0
_LATE_S = 10.0
_SOON_S = 45.0  # a full line lasts for about so long
_GIVING_WAY_S = 150.0  # to one chute's crowd; well within the time after which a carrier is taken for lost
_STAYING = 2  # places at the head of a line, from which the berth is the quickest place to ask
_CROWD_M = 16.0
_CLEAR_M = 20.0
_FARTHEST_M = 50.0
_CHOICES, _AS_NEAR_M = 4, 10.0  # so that robots from one line don't all make for one chute


class Crowds:
    """For one parcel."""

    def __init__(self, context: NodeContext, chutes: Callable[[], Iterable[NodeId]]) -> None:
        """`chutes` gives those of the task."""
        self._context = context
        self._chutes = chutes
        self._due_at = inf  # in the line, once it has come near
        self._giving_way = NOBODY, inf  # at this chute, until then
        self._left: dict[NodeId, list[Cell]] = {}  # the chutes that were blocked or crowded, and their aisles
        self.heeds_a_block = True
        """Not again until the ledger has borne one out, so that false news costs only one question."""

    def on_plan(self) -> None:
        """The cells may have other numbers now."""
        self._left.clear()

    def set_off(self) -> None:
        self._due_at = inf

    def finds_no_place(self, chute: NodeId, state: VehicleState, exact_cell: Cell, now: float) -> bool:
        """A robot has a place as soon as it holds a cell of the bay, though it may not be there yet."""
        floor = self._context.floor
        places = layout_of(floor, self._context.equipment).bays[chute].cells
        if state.halted or exact_cell in places or state.stop_cell in places:
            self._due_at = inf
        elif state.docking is Docking.WAITING_FOR_BERTH:
            self._due_at = -inf
        elif state.goal == floor.cell_of(chute) and state.to_go_s is not None and state.to_go_s < _NEAR_S:
            self._due_at = min(self._due_at, now + state.to_go_s)
        return now > self._due_at + _LATE_S

    def heeds(self, news: ChuteNews | None, chute: NodeId, state: VehicleState, exact_cell: Cell) -> bool:
        if news is None or state.halted:
            return False
        bay = layout_of(self._context.floor, self._context.equipment).bays[chute]
        if news is ChuteNews.CROWDED:
            return state.to_go_s is not None and _NEAR_S < state.to_go_s < _SOON_S
        if heeds := self.heeds_a_block and exact_cell not in (*bay.berths, *bay.line[:_STAYING]):
            self.heeds_a_block = False
        return heeds

    def gives_way(self, chute: NodeId, now: float) -> bool:
        """To a crowd at its chute. In the end it stays, and it is the others that keep away."""
        if self._giving_way[0] != chute:
            self._giving_way = chute, now + _GIVING_WAY_S
        return self.still_gives_way(chute, now)

    def still_gives_way(self, chute: NodeId, now: float) -> bool:
        return self._giving_way[0] == chute and now < self._giving_way[1]

    def leave(self, chute: NodeId) -> None:
        floor = self._context.floor
        (x, y), (xs, ys) = floor.ground.point(floor.cell_of(chute)), floor.ground.points
        self._left[chute] = np.flatnonzero(np.hypot(xs - x, ys - y) * floor.cell_m < _CROWD_M).tolist()

    def cells_to_avoid(self, goal: NodeId) -> frozenset[Cell]:
        return frozenset(cell for chute, cells in self._left.items() if chute != goal for cell in cells)

    def where_to_ask(self, chute: NodeId, here: Cell) -> NodeId | None:
        """One of the nearest chutes that are clear, or if none is within reach, one of the nearest."""
        floor = self._context.floor
        steps = floor.steps_from(here)

        def away_m(other: NodeId) -> float:
            return int(steps[floor.cell_of(other)]) * floor.cell_m

        others = sorted((one for one in floor.eject_ids if one != chute), key=away_m)
        in_reach = (one for one in others if away_m(one) <= _FARTHEST_M)
        nearest = list(islice(filter(self.is_clear, in_reach), _CHOICES)) or others[:_CHOICES]
        choices = [one for one in nearest if away_m(one) <= away_m(nearest[0]) + _AS_NEAR_M]
        return self._context.random.choice(choices) if choices else None

    def is_clear(self, other: NodeId) -> bool:
        floor = self._context.floor
        bay = layout_of(floor, self._context.equipment).bays[other]
        busy = [floor.cell_of(chute) for chute in {*self._left, *self._chutes()} if floor.has(chute)]
        return all(floor.apart_m(cell, one) >= _CLEAR_M for one in busy for cell in bay.cells)
