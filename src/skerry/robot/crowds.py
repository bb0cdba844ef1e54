"""How solid carriers keep a chute from being crowded.

A chute can send on only the robot in its berth, so a line at a full one takes long to clear, and a crowd
closes the aisle. A carrier whose task has other chutes therefore asks the way elsewhere in two cases:

    another robot says that its chute is blocked    at the nearest other chute, once
    it finds no place in the line                   at a chute that is clear of the crowd, each time

The ledger then sends it to the best of its task's chutes, which may be the same one again.
"""

from math import inf

from skerry.model.floor import Cell
from skerry.model.layout import layout_of
from skerry.model.next_door import next_door
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Docking, NodeContext, VehicleState

_NEAR_S = 10.0
_LATE_S = 10.0
_CLEAR_M = 20.0, 45.0


class Crowds:
    """For one parcel."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._due_at = inf  # in the line, once it has come near
        self._reported = NOBODY  # the last chute about which it has asked on hearsay

    def set_off(self) -> None:
        self._due_at = inf

    def where_to_ask(
        self, chute: NodeId, state: VehicleState, exact_cell: Cell, now: float, *, is_blocked: bool
    ) -> NodeId | None:
        """None if the robot is to drive on."""
        floor = self._context.floor
        if state.halted or exact_cell in layout_of(floor, self._context.equipment).bays[chute].cells:
            self._due_at = inf
        elif is_blocked and chute != self._reported:
            self._reported, steps = chute, floor.steps_from(exact_cell)
            others = (other for other in floor.eject_ids if other != chute)
            return min(others, key=lambda other: int(steps[floor.cell_of(other)]), default=None)
        elif state.docking is Docking.WAITING_FOR_BERTH:
            self._due_at = min(self._due_at, now)
        elif state.goal == floor.cell_of(chute) and state.to_go_s is not None and state.to_go_s < _NEAR_S:
            self._due_at = min(self._due_at, now + state.to_go_s)
        if now <= self._due_at + _LATE_S:
            return None
        self._due_at = inf
        return self._clear_of(chute)

    def _clear_of(self, chute: NodeId) -> NodeId | None:
        """Or one next door, if the floor has none at a fit distance."""
        floor, (least_m, most_m) = self._context.floor, _CLEAR_M
        away_m = floor.steps_from(floor.cell_of(chute)) * floor.cell_m
        clear = [other for other in floor.eject_ids if least_m <= away_m[floor.cell_of(other)] <= most_m]
        others = clear or next_door(floor, chute)
        return self._context.random.choice(others) if others else None
