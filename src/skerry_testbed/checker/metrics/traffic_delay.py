"""Where solid robots lost time: on each cell, how long they stood although they had a route.

The time of a quarter turn is taken off each stand. Lifts, faults of the robot itself and emergency stops
don't count. A robot that has parked to wait for a place in a line has no route, so that doesn't either.
"""

import math
from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from skerry.floors.floor import Cell
from skerry.model.node_names import Kind, kind_of
from skerry_testbed.checker.evidence.blockades import immobile
from skerry_testbed.checker.evidence.floor_use import Times
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.checker.intervals import Span, gaps


class TrafficDelay(Struct, frozen=True):
    """In seconds, summed over the robots."""

    by_cell_s: dict[Cell, float]
    at_inducts_s: float  # in their bays, where robots also wait for parcels to come
    at_ejects_s: float
    elsewhere_s: float


def traffic_delay(evidence: Evidence, start: float, end: float) -> TrafficDelay | None:
    if (traffic := traffic_of(evidence)) is None:
        return None
    allowed_s = evidence.start.turn_s
    if not traffic.floor_use.are_exclusive:  # such a vehicle seems to stand on a cell as it drives over it
        allowed_s += traffic.floor.cell_m / min(evidence.speeds_m_s)
    lost_s = np.zeros(traffic.floor.free.size)
    for robot, trail in traffic.floor_use.trails.items():
        idle = [*traffic.errands.at_ease(robot), *traffic.errands.handling[robot]]
        driving = gaps([*idle, *immobile(evidence, robot), *evidence.freezes], start, end)
        left_s = np.minimum(trail.freed_s, np.append(trail.taken_s[1:], math.inf))
        stood_s = _elapsed_s(driving, left_s) - _elapsed_s(driving, trail.reached_s)
        np.add.at(lost_s, trail.cell, np.maximum(stood_s - allowed_s, 0.0))
    in_bays_s = {Kind.INDUCT: 0.0, Kind.EJECT: 0.0}
    for station, bay in traffic.layout.bays.items():
        in_bays_s[kind_of(station)] += float(lost_s[[*bay.berths, *bay.line]].sum())
    cells = np.flatnonzero(lost_s >= 0.05)
    by_cell_s = dict(zip(cells.tolist(), lost_s[cells].round(1).tolist(), strict=True))
    elsewhere_s = max(float(lost_s.sum()) - sum(in_bays_s.values()), 0.0)
    return TrafficDelay(by_cell_s, in_bays_s[Kind.INDUCT], in_bays_s[Kind.EJECT], elsewhere_s)


def _elapsed_s(spans: Iterable[Span], times: Times) -> Times:
    """How much of the spans had passed by each of the times."""
    edges = np.array([(0.0, 0.0), *spans])
    totals = np.cumsum(np.diff(edges, prepend=edges[:, :1]))
    elapsed_s: Times = np.interp(times, edges.ravel(), totals)
    return elapsed_s
