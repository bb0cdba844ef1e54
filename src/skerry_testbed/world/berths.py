"""Places that hold one robot each, and the line of robots that wait for them: berths, and chargers."""

import math

from skerry.model.node_names import NodeId


class Berths:
    """The berths of one station, or one charger. Robots get a place in the order in which they came."""

    def __init__(self, count: int, swap_s: float) -> None:
        self.holders: dict[NodeId, float] = {}
        """Since when each has had its place."""
        self.waiting: dict[NodeId, float] = {}
        """Since when each has waited, the longest first."""
        self._swap_s = swap_s
        self._vacant_from_s = [-math.inf] * count  # in order

    @property
    def next_s(self) -> float:
        """When the first in line can have a place, unless it has to wait for a holder to leave."""
        return self._vacant_from_s[0] if self._vacant_from_s and self.waiting else math.inf

    def arrive(self, robot: NodeId, now: float) -> None:
        self.waiting[robot] = now

    def leave(self, robot: NodeId, now: float) -> None:
        self.waiting.pop(robot, None)
        if self.holders.pop(robot, None) is not None:
            self._vacant_from_s.append(now + self._swap_s)

    def admit(self, robot: NodeId, now: float) -> None:
        """Gives the robot a place, if it is the first in line and one is vacant."""
        if self.next_s <= now and robot == next(iter(self.waiting)):
            del self.waiting[robot], self._vacant_from_s[0]
            self.holders[robot] = now
