"""Where a drained robot parks. Only an induct station can tell it that it is wanted again.

It asks at the nearest. If that one is not open for a while, it may be gone for good, so the robot tries the
nearest of the others, and so on round them all.

Once it has had an answer, it rests nearby for as long as stations go on saying by radio that it is still
drained. When that word stops, the robot may be wanted or only out of range, so it asks at a dock again.
"""

from math import inf

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import NodeId
from skerry.model.strategy import Bidder
from skerry.robot.berth_yielding import DRAINED_AWAY_S

_PATIENCE_S = 45.0
"""Longer than a station takes to restart, and than the robot stays away between two turns in a berth."""


class Parking:
    def __init__(self, bidder: Bidder) -> None:
        self._bidder = bidder
        self._answered_at = -inf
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

    def rests_until(self, now: float) -> float:
        """Word that comes when the robot has already set out to ask doesn't stop it, or else it could come to
        rest at the edge of the radio's range, and never for long."""
        until = self._bidder.told_to_rest_at(now) + DRAINED_AWAY_S
        if now >= max(until, self._answered_at + DRAINED_AWAY_S):
            self._answered_at = -inf
        return until if self._answered_at > -inf else -inf

    def choose_anew(self) -> None:
        self._chosen, self._answered_at = None, -inf

    def on_asked(self, induct: NodeId, now: float) -> None:
        self._unanswered_since = min(self._unanswered_since, now)
        if now >= self._unanswered_since + _PATIENCE_S:
            self._given_up.add(induct)
            self._unanswered_since = inf

    def on_answered(self, now: float) -> None:
        self._answered_at = now
        self._given_up.clear()
        self._unanswered_since = inf
