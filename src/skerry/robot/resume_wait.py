"""Where a robot waits while a paused place bars its way (`fleet_orders/barred_ways.py`).

The place may be out of the stations' radio range. If every robot waited there, none would be left to bring
them the resume. So a robot first stands for a moment, in case the pause is short, and then waits near a belt.
It drives up to the place only if the way to every belt is barred too.
"""

from math import inf

from skerry.fleet_orders.barred_ways import is_barred
from skerry.floors.floor import Cell
from skerry.model.ports import NodeContext, VehicleState

_STAND_S = 15.0
_NEAR_M = 6.0  # of driving, which is well within the range of a radio
_REST_S = 60.0  # it then looks at its way again, and comes back if it has had to make room far away


class ResumeWait:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._asked: object = None  # the question that `_belt` answers
        self._belt: Cell | None = None  # None unless the robot waits
        self._sets_out_at = self._rests_until = inf
        self._was_at_the_edge = False
        self.due = inf
        self.target: Cell | None = None
        """Where a robot that waits is to drive now. None if it is to stand out of the way."""

    def keeps_from(self, goal: Cell | None, state: VehicleState, now: float) -> bool:
        context, paused = self._context, self._context.orders.paused_cells
        self.due = inf
        if goal is None or not paused or state.cell in paused:
            self._asked, self._sets_out_at, self._rests_until = None, inf, inf
            return False
        # A solid robot stops at the edge if the way round is much longer.
        is_at_the_edge = state.halted and any(one in paused for one in context.floor.ways_out(state.cell))
        is_at_the_edge &= context.equipment.is_solid and not context.orders.fleet_is_paused
        is_news, self._was_at_the_edge = is_at_the_edge and not self._was_at_the_edge, is_at_the_edge
        asked = goal, paused, context.floor
        if asked != self._asked or is_news or now >= self._rests_until:
            must_wait = goal != state.cell and (is_at_the_edge or is_barred(context, state.cell, goal))
            self._asked, self._rests_until = asked, inf
            self._belt = self._nearest_belt(state.cell) if must_wait else None
        if self._belt is None:
            self._sets_out_at = inf
            return False
        self._sets_out_at = min(self._sets_out_at, now + _STAND_S)
        if context.floor.drive_m(origin=state.cell, goal=self._belt) <= _NEAR_M:
            self._rests_until = min(self._rests_until, now + _REST_S)
        self.due = min(self._rests_until, self._sets_out_at if now < self._sets_out_at else inf)
        self.target = self._belt if self.due == inf else None
        return True

    def _nearest_belt(self, cell: Cell) -> Cell | None:
        floor = self._context.floor
        belts = map(floor.cell_of, sorted(floor.induct_ids, key=lambda one: floor.to_induct_m(cell, one)))
        return next((belt for belt in belts if not is_barred(self._context, cell, belt)), None)
