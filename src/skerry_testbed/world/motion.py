"""Where the robots are: a function of each one's last trip and the time, so nothing has to tick.

Between two cells a robot counts as being on the nearer one. To ask about all robots at once, each one's
current phase is also kept in a flat array, which is brought up to date when it is read.
Distances are in cells, of which a step of a grid has one.
"""

import math
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell
from skerry.floors.ground import Move
from skerry.floors.routes import cells_of, moves_near_the_line, moves_with_fewest_turns, reverse
from skerry.model.node_names import NodeId
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.phases import Phase, legs_on_a_graph, phases_of
from skerry_testbed.world.physical_events import Trip
from skerry_testbed.world.positions import Positions

_ROUNDING_STEPS = 1e-6
_TERMS = 5  # of a phase: its start, done, speed, accel and end


class Bodies(Protocol):
    """Where the robots are, whether `Motion` moves them or they are solid."""

    def done(self, robot: NodeId, now: float) -> float: ...

    def cell(self, robot: NodeId, now: float) -> Cell: ...

    def stands_on(self, robot: NodeId, now: float) -> Cell | None: ...

    def positions(self, now: float) -> tuple[NDArray[np.float64], NDArray[np.int32]]: ...


class Motion:
    def __init__(self, fleet_setup: FleetSetup) -> None:
        self._fleet_setup = fleet_setup
        self._ground = fleet_setup.floor.ground
        self._is_grid = fleet_setup.floor.tracks is None
        self._accel = fleet_setup.equipment.accel_m_s2 / fleet_setup.floor.cell_m
        self._turn_s = fleet_setup.equipment.turn_s
        self.trips = [Trip(0.0, robot, cell) for robot, cell in enumerate(fleet_setup.start_cells)]
        self.ways = [[cell] for cell in fleet_setup.start_cells]
        self.marks: list[Sequence[float]] = [(0.0,)] * len(self.trips)
        """How far along its way each of those cells is."""
        self.ends_s = [0.0] * len(self.trips)
        """When each robot comes to a stop."""
        self._phases = [phases_of(trip, 0.0, 0.0) for trip in self.trips]
        self._changes_s = [[0.0]] * len(self.trips)  # when each phase but the first starts
        self._last_cells = np.array(fleet_setup.start_cells, np.int32)
        self._starts_s = np.zeros(len(self.trips))  # infinite for a trip that is halted
        self._terms = array("d", [0.0]) * (_TERMS * len(self.trips))

    def apply(self, trip: Trip) -> None:
        robot, steps = trip.robot, len(trip.moves)
        way = cells_of(self._fleet_setup.floor, trip.origin, trip.moves)
        self.trips[robot] = trip
        self.ways[robot] = way
        self.marks[robot] = self._ground.along(way)
        legs = None if self._is_grid else legs_on_a_graph(self._ground, trip, way)
        self._phases[robot] = phases = phases_of(trip, self._accel, self._turn_s, legs)
        self._changes_s[robot] = [phase.start_s for phase in phases[1:]]
        self.ends_s[robot] = phases[-1].start_s
        self._last_cells[robot] = way[-1]
        self._starts_s[robot] = trip.t if trip.steps_s or not steps else math.inf
        self._note_phase(robot, trip.t)

    def done(self, robot: NodeId, now: float) -> float:
        """How far along its way it is."""
        return self._phase(robot, now).done_at(now)

    def cell(self, robot: NodeId, now: float) -> Cell:
        return self.cell_at(robot, self.done(robot, now))

    def cell_at(self, robot: NodeId, done: float) -> Cell:
        return self.ways[robot][math.floor(self._steps(robot, done) + 0.5)]

    def moving(self, robot: NodeId, now: float) -> bool:
        return self.trips[robot].t <= now < self.ends_s[robot]

    def stands_on(self, robot: NodeId, now: float) -> Cell | None:
        """None while it drives, and if an emergency stop caught it between two cells."""
        done = self._steps(robot, self.done(robot, now))
        return None if self.moving(robot, now) or done % 1 else self.ways[robot][int(done)]

    def standing_on(self, cell: Cell, now: float) -> list[NodeId]:
        """In the order of their numbers."""
        # Only a robot at the end of its way, or one that is yet to set out, can be standing.
        maybe = np.flatnonzero((self._last_cells == cell) | (self._starts_s > now)).tolist()
        return [robot for robot in maybe if self.stands_on(robot, now) == cell]

    def positions(self, now: float) -> tuple[NDArray[np.float64], NDArray[np.int32]]:
        """Every robot's x and y, in cells (two rows), and its cell."""
        terms, positions = self._terms, Positions(len(self.trips), self._ground.points)
        for robot in range(len(self.trips)):
            at, way = _TERMS * robot, self.ways[robot]
            if not terms[at] <= now < terms[at + 4]:
                self._note_phase(robot, now)
            since_s = now - terms[at]
            done = terms[at + 1] + since_s * (terms[at + 2] + terms[at + 3] * since_s / 2)
            done = self._steps(robot, done)
            behind = int(done)
            positions.put(robot, way[behind], way[min(behind + 1, len(way) - 1)], done - behind)
        return positions.xy, positions.cells

    def _steps(self, robot: NodeId, done: float) -> float:
        """How many steps of its way make this distance."""
        if self._is_grid:
            return done
        marks = self.marks[robot]
        if done >= marks[-1]:
            return len(marks) - 1
        behind = max(bisect_right(marks, done), 1) - 1
        return behind + (done - marks[behind]) / (marks[behind + 1] - marks[behind])

    def _heading(self, robot: NodeId, at: int, now: float) -> Move:
        """On this cell of its way, which it has just left, or will reach without a turn."""
        trip, way = self.trips[robot], self.ways[robot]
        if self._is_grid:
            return self._phase(robot, now).heading
        if at < len(trip.moves) and now >= trip.t and self.done(robot, now) >= self.marks[robot][at]:
            return trip.moves[at]
        return self._ground.heading_after(way[at - 1], way[at]) if at else trip.heading

    def _note_phase(self, robot: NodeId, now: float) -> None:
        changes_s = self._changes_s[robot]
        index = bisect_right(changes_s, now)
        until_s = changes_s[index] if index < len(changes_s) else math.inf
        for at, term in enumerate((*self._phases[robot][index][:4], until_s), _TERMS * robot):
            self._terms[at] = term

    def stop_on(self, robot: NodeId, cell: Cell, now: float) -> Trip:
        """The trip of a robot that is stopped at once, or pushed aside."""
        at = math.floor(self._steps(robot, self.done(robot, now)) + 0.5)
        return Trip(now, robot, cell, heading=self._heading(robot, at, now))

    def set_out(self, robot: NodeId, goal: Cell, now: float, free_s: float, *, frozen: bool) -> Trip:
        """The trip from where it is to the goal. It starts at `free_s`, if that is later than now."""
        floor, way = self._fleet_setup.floor, self.ways[robot]
        steps_s = 0.0 if frozen else self._fleet_setup.speeds_m_s[robot] / floor.cell_m
        if self._fleet_setup.equipment.has_body or not self._is_grid:
            return self._set_out_with_body(robot, goal, now, free_s, steps_s)
        whole, done = divmod(self.done(robot, now), 1)
        behind = int(whole)
        if way[-1] == goal:  # it keeps its way, as below
            return Trip(max(now, free_s), robot, way[behind], self.trips[robot].moves[behind:], done, steps_s)
        origin, moves = way[behind], moves_near_the_line(floor, way[behind], goal)
        if done:  # between two cells it can turn round, unless an arrow forbids that
            step, onward = (
                self.trips[robot].moves[behind : behind + 1],
                moves_near_the_line(floor, way[behind + 1], goal),
            )
            if len(onward) < len(moves) or not floor.may_move(way[behind + 1], way[behind]):
                moves = step + onward
            else:
                origin, moves, done = way[behind + 1], reverse(step) + moves, 1 - done
        return Trip(max(now, free_s), robot, origin, moves, done, steps_s)

    def _set_out_with_body(
        self, robot: NodeId, goal: Cell, now: float, free_s: float, steps_s: float
    ) -> Trip:
        """It keeps its heading as far as the first cell at which it can stop, and finishes a turn that it
        has begun. If the way from that cell goes straight on, the two make one leg."""
        changes_s = self._changes_s[robot]
        index = bisect_right(changes_s, now)
        phase = self._phases[robot][index]
        if steps_s and index < len(changes_s) and not (phase.speed or phase.accel):
            free_s = max(free_s, changes_s[index])
        done = phase.done_at(now)
        rolling = phase.speed_at(now) if steps_s and free_s <= now and self._accel else 0.0
        braking = rolling**2 / (2 * self._accel) if rolling else 0.0
        way, marks = self.ways[robot], self.marks[robot]
        behind = bisect_right(marks, done + _ROUNDING_STEPS) - 1
        stop = bisect_left(marks, done + braking - _ROUNDING_STEPS)
        if stop <= behind:
            done, rolling, stop = marks[behind], 0.0, behind
        heading = self._heading(robot, stop, now)
        if way[-1] == goal:  # a freeze has begun or ended, and new routes for a whole fleet take too long
            onward = self.trips[robot].moves[stop:]
        else:
            onward = moves_with_fewest_turns(self._fleet_setup.floor, way[stop], goal, heading)
        moves = self.trips[robot].moves[behind:stop] + onward
        done = max(done - marks[behind], 0.0)
        heading = heading if self._is_grid or stop == behind else moves[0]
        return Trip(max(now, free_s), robot, way[behind], moves, done, steps_s, heading, rolling)

    def _phase(self, robot: NodeId, now: float) -> Phase:
        return self._phases[robot][bisect_right(self._changes_s[robot], now)]
