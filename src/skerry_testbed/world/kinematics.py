"""A trip as a list of phases, in each of which the vehicle's acceleration is constant.

A vehicle with a body stops at every corner. So each straight leg is a turn on the spot, speeding up, cruising
and braking, of which any may take no time. Distances are in steps, which are the floor's cells.
"""

import math
from itertools import groupby
from typing import NamedTuple

from skerry_testbed.world.physical_events import Trip
from skerry_testbed.world.routes import quarter_turns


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
