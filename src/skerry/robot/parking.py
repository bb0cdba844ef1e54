"""Where a drained robot parks, and when it goes to ask whether it is wanted again.

A call by radio may tell it that (`net/radio/calls.py`), but only an induct station's dock is sure to. It asks
at the nearest. If that one is not open for a while, it may be gone for good, so the robot tries the nearest
of the others, and so on round them all. Between two questions it waits out of the way (`berth_yielding.py`).

A robot that has been given a space in an area stays there instead. It goes to ask only if no call has reached
it for minutes.
"""

from math import inf

from skerry.model.floor import Cell, Floor
from skerry.model.node_names import NodeId
from skerry.model.parking_areas import is_a_space
from skerry.model.ports import NodeContext, VehicleState
from skerry.robot.store import RobotStore

_PATIENCE_S = 45.0
"""Longer than a station takes to restart, and than the robot stays away between two turns in a berth."""

UNCALLED_S = 300.0
_WAY_THERE_S = 600.0


class Parking:
    def __init__(self, context: NodeContext, store: RobotStore) -> None:
        self._context = context
        self._store = store
        self._given_up: set[NodeId] = set()
        self._unanswered_since = inf
        self._chosen: NodeId | None = None
        self._ask_at = inf  # so a robot that restarts on its space stays there

    def space(self, state: VehicleState, now: float) -> tuple[Cell, float] | None:
        """Where a drained robot is to stand, and until when. None if it is to go and ask."""
        space, context = self._store.space, self._context
        if space is None or not is_a_space(context.floor, context.equipment, space):
            return None
        if not state.can_lift:  # it could take no work, whatever the answer
            return space, inf
        self._ask_at = min(self._ask_at, now + UNCALLED_S + _WAY_THERE_S * (state.cell != space))
        return (space, self._ask_at) if now < self._ask_at else None

    def station(self, floor: Floor, cell: Cell) -> NodeId:
        """It keeps to its choice on the way, since lanes may lead it nearer to another station first."""
        if self._given_up.issuperset(floor.induct_ids):
            self._given_up.clear()
        left = [induct for induct in floor.induct_ids if induct not in self._given_up]
        if self._chosen is None or self._chosen not in left:
            self._chosen = min(left, key=lambda induct: floor.to_induct_m(cell, induct))
        return self._chosen

    def choose_anew(self) -> None:
        self._chosen = None

    def on_called(self, now: float) -> None:
        """A station has said that nothing has changed."""
        self._ask_at = max(self._ask_at, now + UNCALLED_S)

    def on_asked(self, induct: NodeId, now: float) -> None:
        self._unanswered_since = min(self._unanswered_since, now)
        if now >= self._unanswered_since + _PATIENCE_S:
            self._given_up.add(induct)
            self._unanswered_since = inf

    def on_answered(self) -> None:
        self._given_up.clear()
        self._unanswered_since = self._ask_at = inf
