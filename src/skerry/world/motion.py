"""Where the robots are: a function of each one's last trip and the time, so nothing has to tick.

Between two cells a robot counts as being on the nearer one. It is kept twice: as lists, to ask about one
robot, and as arrays, to ask about all.
"""

import math
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from skerry.hub.floor import Cell
from skerry.hub.names import NodeId
from skerry.world.cast import Cast
from skerry.world.facts import Trip
from skerry.world.routes import strides


class Motion:
    def __init__(self, cast: Cast) -> None:
        self._strides = strides(cast.floor)
        self._width = cast.floor.width
        self.trips = [Trip(0.0, robot, cell) for robot, cell in enumerate(cast.start_cells)]
        self.ways = [[cell] for cell in cast.start_cells]
        self.ends_s = [0.0] * len(self.trips)
        """When each robot comes to a stand."""
        self._rows = np.arange(len(self.trips))
        # Each way ends with its last cell twice, so that there is always a next cell.
        self._ways = np.repeat(np.array(cast.start_cells, np.int32)[:, None], 2, axis=1)
        self._terms = np.zeros((4, len(self.trips)))

    def apply(self, trip: Trip) -> None:
        robot, steps = trip.robot, len(trip.moves)
        way = list(accumulate(map(self._strides.__getitem__, trip.moves), initial=trip.origin))
        self.trips[robot] = trip
        self.ways[robot] = way
        self.ends_s[robot] = trip.t + ((steps - trip.done) / trip.steps_s if trip.steps_s else 0.0)
        if steps + 2 > self._ways.shape[1]:
            self._ways = np.pad(self._ways, ((0, 0), (0, steps)))
        self._ways[robot, : steps + 2] = [*way, way[-1]]
        self._terms[:, robot] = trip.t, trip.done, trip.steps_s, steps

    def done(self, robot: NodeId, now: float) -> float:
        """How many steps along its way it is."""
        trip = self.trips[robot]
        if now <= trip.t or not trip.steps_s:
            return trip.done
        if now >= self.ends_s[robot]:
            return len(trip.moves)
        return trip.done + (now - trip.t) * trip.steps_s

    def cell(self, robot: NodeId, now: float) -> Cell:
        return self.ways[robot][math.floor(self.done(robot, now) + 0.5)]

    def moving(self, robot: NodeId, now: float) -> bool:
        return self.trips[robot].t <= now < self.ends_s[robot]

    def stands_on(self, robot: NodeId, now: float) -> Cell | None:
        """None while it drives, and if an emergency stop caught it between two cells."""
        done = self.done(robot, now)
        return None if self.moving(robot, now) or done % 1 else self.ways[robot][int(done)]

    def positions(self, now: float) -> tuple[NDArray[np.float64], NDArray[np.int32]]:
        """Every robot's x and y, in cells (two rows), and its cell."""
        start_s, done, steps_s, steps = self._terms
        done = np.minimum(done + np.maximum(now - start_s, 0.0) * steps_s, steps)
        behind = done.astype(np.intp)
        part = done - behind
        last, coming = self._ways[self._rows, behind], self._ways[self._rows, behind + 1]
        start = np.array(np.divmod(last, self._width)[::-1])
        end = np.array(np.divmod(coming, self._width)[::-1])
        return start + (end - start) * part, np.where(part < 0.5, last, coming)
