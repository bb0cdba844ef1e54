"""Bounds on a parcel's *slack*: the time to its cutoff, less the trip from its belt.

They rest on the floor's distances and the scenario's speeds, and not on any station's estimate.
"""

import math
from functools import cache

from skerry.floors.floor import Floor
from skerry.model.node_names import Kind, NodeId
from skerry.model.tasks import State
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.parcels import Parcel

URGENT_S = 240.0
"""A parcel with less slack is about to miss its cutoff."""

_TRAFFIC_FACTOR = 1.5  # no estimate allows more for solid robots


def slack_at_delivery_s(parcel: Parcel, end: float) -> float | None:
    """It is -inf for a saved parcel that has missed its cutoff and was never delivered. It is None for one
    that has no cutoff, was cancelled, or could still make it at the `end` of the run."""
    submit, last = parcel.submit, parcel.outcomes[-1].state if parcel.outcomes else None
    if not (submit and parcel.ack) or submit.cutoff_s is None or last == State.CANCELLED:
        return None
    cutoff = submit.t + submit.cutoff_s
    if parcel.delivery:
        return cutoff - parcel.delivery.t
    return -math.inf if last == State.UNDELIVERABLE or end > cutoff else None


class Slack:
    """A bound is infinite for a parcel with no cutoff, and NaN if the history doesn't tell."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._trips_s = cache(self._find_trips_s)
        scenario = evidence.setup.scenario if evidence.setup else {}
        self._skew_s: float = scenario.get("clocks", {}).get("skew_s", 0.0) + evidence.clock_error_s
        self._factor = 1.0 if scenario.get("traffic") is None else _TRAFFIC_FACTOR

    def at_most_s(self, parcel: Parcel, t: float) -> float:
        """With the fastest robot and the nearest chute, and with no turns or traffic."""
        return self._left_s(parcel, t) + self._skew_s - self._of(parcel)[0]

    def in_a_dash_s(self, parcel: Parcel, t: float) -> float:
        """With the slowest robot and the farthest chute, and with no turns or traffic."""
        return self._left_s(parcel, t) - self._skew_s - self._of(parcel)[1]

    def at_least_s(self, parcel: Parcel, t: float) -> float:
        """With the slowest robot and the farthest chute, and with turns and traffic."""
        return self._left_s(parcel, t) - self._skew_s - self._of(parcel)[2]

    @staticmethod
    def _left_s(parcel: Parcel, t: float) -> float:
        if not (submit := parcel.submit) or submit.outside:
            return math.nan
        return math.inf if submit.cutoff_s is None else submit.t + submit.cutoff_s - t

    def _of(self, parcel: Parcel) -> tuple[float, float, float]:
        floor, stations = self._evidence.floor, (parcel.induct, *parcel.destinations)
        is_known = floor and all(one is not None and floor.has(one) for one in stations)
        if not (floor and is_known and parcel.destinations and self._evidence.speeds_m_s):
            return math.nan, math.nan, math.nan
        trips_s = (self._trips_s(floor, parcel.induct, eject) for eject in parcel.destinations)
        fast_s, slow_s, longest_s = zip(*trips_s, strict=True)
        return min(fast_s), max(slow_s), max(longest_s)

    def _find_trips_s(self, floor: Floor, induct: NodeId, eject: NodeId) -> tuple[float, float, float]:
        start, (slowest, fastest) = self._evidence.start, self._evidence.speeds_m_s
        way = floor.cell_of(eject), induct - Kind.INDUCT
        drive_m, handling_s = floor.cell_m * int(floor.from_inducts[way]), 2 * start.handling_s
        leg_s = start.turn_s + (fastest / start.accel_m_s2 if start.accel_m_s2 else 0.0)
        legs_s = leg_s * int(floor.legs_from_inducts[way]) if leg_s else 0.0
        longest_s = (drive_m / slowest + legs_s) * self._factor
        return drive_m / fastest + handling_s, drive_m / slowest + handling_s, longest_s + handling_s
