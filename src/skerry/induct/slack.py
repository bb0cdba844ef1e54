"""A parcel's *slack* is the time to its shipping cutoff, less the trip that is still to come.

A parcel is *urgent* while its slack is under `InductConfig.urgent_s`, unless it is *too late*: even a drive
with no turns and no traffic would end after the cutoff. Cutoffs are read by the station's wall clock.
"""

from math import inf
from typing import NamedTuple

from skerry.model.ledger_rows import Row
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import NodeContext

USUAL_M_S = 1.5
"""The speed that is assumed while no robot's is known."""


class Trip(NamedTuple):
    """From the start of a loading to the end of the unloading."""

    expected_s: float
    least_s: float

    def slack_s(self, cutoff: float | None, wall: float) -> float:
        """Infinite for a parcel that has no cutoff or is too late, since neither gains by going first."""
        return inf if cutoff is None or cutoff - wall < self.least_s else cutoff - wall - self.expected_s


def slack_s(context: NodeContext, row: Row, speed_m_s: float, wall: float) -> float:
    """Of a parcel that is at this station's belt."""
    if row.terms.cutoff is None or not (context.floor.has(row.eject) and context.floor.has(context.me)):
        return inf
    return trip(context, context.me, row.eject, speed_m_s).slack_s(row.terms.cutoff, wall)


def trip(context: NodeContext, origin: NodeId, chute: NodeId, speed_m_s: float) -> Trip:
    """`origin` is the station at which the parcel is: its induct station, or a chute that can't take it."""
    floor, goal = context.floor, context.floor.cell_of(chute)
    if kind_of(origin) is not Kind.INDUCT:
        drive_s = floor.drive_m(origin=floor.cell_of(origin), goal=goal) / speed_m_s
        expected_s = drive_s * context.equipment.traffic_factor
        return Trip(expected_s + context.handling_s, drive_s + context.handling_s)
    expected_s = context.travel.from_induct_s(origin, goal, speed_m_s)
    least_s = floor.cell_m * int(floor.from_inducts[goal, origin - Kind.INDUCT]) / speed_m_s
    return Trip(expected_s + 2 * context.handling_s, least_s + 2 * context.handling_s)
