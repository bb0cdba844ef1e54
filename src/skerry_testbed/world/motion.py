"""Where the robots are: a function of each one's last trip and the time, so nothing has to tick.

Between two cells a robot counts as being on the nearer one. To ask about all robots at once, each one's
current phase is also kept in a flat array, which is brought up to date when it is read.

A trip is a list of *phases*, in each of which the acceleration is constant. A vehicle with a body stops at
every corner. So each straight leg is a turn on the spot, speeding up, cruising and braking, of which any may
take no time. Distances are in steps, which are the floor's cells.
"""

import math
from array import array
from bisect import bisect_right
from itertools import groupby
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from skerry.model.floor import Cell
from skerry.model.grid import quarter_turns
from skerry.model.node_names import NodeId
from skerry.model.routes import cells_of, moves_near_the_line, moves_with_fewest_turns, reverse
from skerry_testbed.world.fleet_setup import FleetSetup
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


class Phase(NamedTuple):
    start_s: float
    done: float  # steps along the way, at the start
    speed: float  # steps a second, at the start
    accel: float
    heading: int  # in a turn, the one that it turns to

    def done_at(self, now: float) -> float:
        since_s = now - self.start_s
        return self.done + since_s * (self.speed + self.accel * since_s / 2)

    def speed_at(self, now: float) -> float:
        return self.speed + self.accel * (now - self.start_s)


def phases_of(trip: Trip, accel: float, turn_s: float) -> list[Phase]:
    """The first is the wait until the trip starts, and the last the stand at its end. An `accel` of 0 means
    that the vehicle starts and stops at once."""
    phases = [Phase(min(trip.t, 0.0), trip.done, 0.0, 0.0, trip.heading)]
    if not trip.steps_s:
        return [*phases, phases[0]._replace(start_s=trip.t)]
    at_s, done, speed, heading = trip.t, trip.done, trip.rolling_steps_s, trip.heading
    if accel or turn_s:
        legs = [(move, len(list(steps))) for move, steps in groupby(trip.moves)]
    else:
        legs = [(heading, len(trip.moves))]
    corner = 0
    for move, length in legs:
        if move != heading:
            phases.append(Phase(at_s, done, 0.0, 0.0, move))
            at_s, heading = at_s + turn_s * quarter_turns(heading, move), move
        corner += length
        if accel:
            peak = max(speed, min(trip.steps_s, math.sqrt(accel * (corner - done) + speed**2 / 2)))
            cruise_from = done + (peak**2 - speed**2) / (2 * accel)
            brake_from = max(cruise_from, corner - peak**2 / (2 * accel))
            phases.append(Phase(at_s, done, speed, accel, move))
            at_s += (peak - speed) / accel
            phases.append(Phase(at_s, cruise_from, peak, 0.0, move))
            at_s += (brake_from - cruise_from) / peak
            phases.append(Phase(at_s, brake_from, peak, -accel, move))
            at_s += peak / accel
        else:
            phases.append(Phase(at_s, done, trip.steps_s, 0.0, move))
            at_s += (corner - done) / trip.steps_s
        done, speed = corner, 0.0
    return [*phases, Phase(at_s, len(trip.moves), 0.0, 0.0, heading)]


class Motion:
    def __init__(self, fleet_setup: FleetSetup) -> None:
        self._fleet_setup = fleet_setup
        self._width = fleet_setup.floor.width
        self._accel = fleet_setup.equipment.accel_m_s2 / fleet_setup.floor.cell_m
        self._turn_s = fleet_setup.equipment.turn_s
        self.trips = [Trip(0.0, robot, cell) for robot, cell in enumerate(fleet_setup.start_cells)]
        self.ways = [[cell] for cell in fleet_setup.start_cells]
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
        self._phases[robot] = phases = phases_of(trip, self._accel, self._turn_s)
        self._changes_s[robot] = [phase.start_s for phase in phases[1:]]
        self.ends_s[robot] = phases[-1].start_s
        self._last_cells[robot] = way[-1]
        self._starts_s[robot] = trip.t if trip.steps_s or not steps else math.inf
        self._note_phase(robot, trip.t)

    def done(self, robot: NodeId, now: float) -> float:
        """How many steps along its way it is."""
        return self._phase(robot, now).done_at(now)

    def cell(self, robot: NodeId, now: float) -> Cell:
        return self.ways[robot][math.floor(self.done(robot, now) + 0.5)]

    def moving(self, robot: NodeId, now: float) -> bool:
        return self.trips[robot].t <= now < self.ends_s[robot]

    def stands_on(self, robot: NodeId, now: float) -> Cell | None:
        """None while it drives, and if an emergency stop caught it between two cells."""
        done = self.done(robot, now)
        return None if self.moving(robot, now) or done % 1 else self.ways[robot][int(done)]

    def standing_on(self, cell: Cell, now: float) -> list[NodeId]:
        """In the order of their numbers."""
        # Only a robot at the end of its way, or one that is yet to set out, can be standing.
        maybe = np.flatnonzero((self._last_cells == cell) | (self._starts_s > now)).tolist()
        return [robot for robot in maybe if self.stands_on(robot, now) == cell]

    def positions(self, now: float) -> tuple[NDArray[np.float64], NDArray[np.int32]]:
        """Every robot's x and y, in cells (two rows), and its cell."""
        terms, positions = self._terms, Positions(len(self.trips), self._width)
        for robot in range(len(self.trips)):
            at, way = _TERMS * robot, self.ways[robot]
            if not terms[at] <= now < terms[at + 4]:
                self._note_phase(robot, now)
            since_s = now - terms[at]
            done = terms[at + 1] + since_s * (terms[at + 2] + terms[at + 3] * since_s / 2)
            behind = int(done)
            positions.put(robot, way[behind], way[min(behind + 1, len(way) - 1)], done - behind)
        return positions.xy, positions.cells

    def _note_phase(self, robot: NodeId, now: float) -> None:
        changes_s = self._changes_s[robot]
        index = bisect_right(changes_s, now)
        until_s = changes_s[index] if index < len(changes_s) else math.inf
        for at, term in enumerate((*self._phases[robot][index][:4], until_s), _TERMS * robot):
            self._terms[at] = term

    def stop_on(self, robot: NodeId, cell: Cell, now: float) -> Trip:
        """The trip of a robot that is stopped at once, or pushed aside."""
        return Trip(now, robot, cell, heading=self._phase(robot, now).heading)

    def set_out(self, robot: NodeId, goal: Cell, now: float, free_s: float, *, frozen: bool) -> Trip:
        """The trip from where it is to the goal. It starts at `free_s`, if that is later than now."""
        floor, way = self._fleet_setup.floor, self.ways[robot]
        steps_s = 0.0 if frozen else self._fleet_setup.speeds_m_s[robot] / floor.cell_m
        if self._fleet_setup.equipment.has_body:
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
        behind, stop = math.floor(done + _ROUNDING_STEPS), math.ceil(done + braking - _ROUNDING_STEPS)
        if stop <= behind:
            done, rolling, stop = behind, 0.0, behind
        way = self.ways[robot]
        if way[-1] == goal:  # a freeze has begun or ended, and new routes for a whole fleet take too long
            onward = self.trips[robot].moves[stop:]
        else:
            onward = moves_with_fewest_turns(self._fleet_setup.floor, way[stop], goal, phase.heading)
        moves = self.trips[robot].moves[behind:stop] + onward
        done = max(done - behind, 0.0)
        return Trip(max(now, free_s), robot, way[behind], moves, done, steps_s, phase.heading, rolling)

    def _phase(self, robot: NodeId, now: float) -> Phase:
        return self._phases[robot][bisect_right(self._changes_s[robot], now)]
