"""A trip as a list of *phases*, in each of which the acceleration is constant.

A vehicle with a body stops at every corner. So each *leg* begins with a turn on the spot. It then has one
*stretch* for each speed limit, and a stretch is speeding up, cruising and braking. Any of these may take no
time. Distances are in cells.
"""

import math
from collections.abc import Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

from skerry.floors.grid import quarter_turns
from skerry.floors.ground import Cell, Ground, Move
from skerry_testbed.world.physical_events import Trip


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


class TripLeg(NamedTuple):
    quarter_turns: float
    first_move: Move
    stretches: list[tuple[float, float]]  # how far along the trip each ends, and its top speed


def phases_of(trip: Trip, accel: float, turn_s: float, legs: list[TripLeg] | None = None) -> list[Phase]:
    """The first is the wait until the trip starts, and the last the stand at its end. An `accel` of 0 means
    that the vehicle starts and stops at once. A trip on a grid needs no `legs`."""
    phases = [Phase(min(trip.t, 0.0), trip.done, 0.0, 0.0, trip.heading)]
    if not trip.steps_s:
        return [*phases, phases[0]._replace(start_s=trip.t)]
    at_s, done, speed, heading = trip.t, trip.done, trip.rolling_steps_s, trip.heading
    for turns, heading, stretches in _legs_on_a_grid(trip, bool(accel or turn_s)) if legs is None else legs:
        if turns:
            phases.append(Phase(at_s, done, 0.0, 0.0, heading))
            at_s += turn_s * turns
        for (end, top), leaving in zip(stretches, _speeds_at_the_ends(stretches, accel), strict=True):
            if accel:
                peak = max(speed, min(top, math.sqrt(accel * (end - done) + (speed**2 + leaving**2) / 2)))
                if leaving > peak:  # it can't get so fast by then
                    leaving = peak = math.sqrt(speed**2 + 2 * accel * (end - done))
                cruise_from = done + (peak**2 - speed**2) / (2 * accel)
                brake_from = max(cruise_from, end - (peak**2 - leaving**2) / (2 * accel))
                phases.append(Phase(at_s, done, speed, accel, heading))
                at_s += (peak - speed) / accel
                phases.append(Phase(at_s, cruise_from, peak, 0.0, heading))
                at_s += (brake_from - cruise_from) / peak
                phases.append(Phase(at_s, brake_from, peak, -accel, heading))
                at_s += (peak - leaving) / accel
            else:
                phases.append(Phase(at_s, done, top, 0.0, heading))
                at_s += (end - done) / top
            done, speed = end, leaving
    return [*phases, Phase(at_s, done, 0.0, 0.0, heading)]


def legs_on_a_graph(ground: Ground, trip: Trip, way: Sequence[Cell]) -> list[TripLeg]:
    legs: list[TripLeg] = []
    steps, heading = ground.steps, trip.heading
    for cell, move, end in zip(way, trip.moves, ground.along(way)[1:], strict=False):
        if (turns := ground.quarter_turns(cell, heading, move)) or not legs:
            legs.append(TripLeg(turns, move, []))
        stretches, top = legs[-1].stretches, min(trip.steps_s, steps.limit.item(cell, move))
        if stretches and stretches[-1][1] == top:
            stretches.pop()
        stretches.append((end, top))
        heading = steps.heading_after.item(cell, move)
    return legs


def _legs_on_a_grid(trip: Trip, has_body: bool) -> list[TripLeg]:
    if not has_body:
        return [TripLeg(0, trip.heading, [(len(trip.moves), trip.steps_s)])]
    legs, heading, end = [], trip.heading, 0
    for move, steps in groupby(trip.moves):
        end += len(list(steps))
        legs.append(TripLeg(quarter_turns(heading, move), move, [(end, trip.steps_s)]))
        heading = move
    return legs


def _speeds_at_the_ends(stretches: list[tuple[float, float]], accel: float) -> list[float]:
    """The highest from which it can still keep every later limit, and stop at the end of the last."""
    speeds = [0.0]
    for (later_end, later_top), (end, top) in pairwise(reversed(stretches)):
        speeds.append(min(top, later_top, math.sqrt(speeds[-1] ** 2 + 2 * accel * (later_end - end))))
    return speeds[::-1]
