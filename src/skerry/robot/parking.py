"""Where a drained robot parks. Only an induct station can tell it that it is wanted again.

It takes the nearest. If that one is not open for a while, it may be gone for good, so the robot tries the
nearest of the others, and so on round them all.
"""

from math import inf

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import NodeId

_PATIENCE_S = 45.0
"""Longer than a station takes to restart, and than the robot stays away between two turns in a berth."""


class Parking:
    def __init__(self) -> None:
        self._given_up: set[NodeId] = set()
        self._unanswered_since = inf
        self._chosen: NodeId | None = None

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

    def on_asked(self, induct: NodeId, now: float) -> None:
        self._unanswered_since = min(self._unanswered_since, now)
        if now >= self._unanswered_since + _PATIENCE_S:
            self._given_up.add(induct)
            self._unanswered_since = inf

    def on_answered(self) -> None:
        self._given_up.clear()
        self._unanswered_since = inf
