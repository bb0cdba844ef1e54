"""Chooses among the chutes that can take a parcel, by the time that its robot needs for the whole cycle.

That is the drive to the chute, the line there, and the way on to the next parcel. No promise depends on the
choice, since every candidate is one of the task's own chutes.
"""

from collections.abc import Callable, Sequence

from skerry.floors.layout.capacity import chute_turn_s
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import NodeContext

_USUAL_M_S = 1.5  # the robot is not known yet, and a speed only weighs the drives against the line
_TURNS_AT_CAPACITY = 27.0
"""What one more parcel costs at a chute with a load of 1, in turns of its berth. That is far over its own
wait, since it delays all that follow, and a long line of solid robots closes the aisle."""


def choose_chute(
    context: NodeContext, origin: NodeId, candidates: Sequence[NodeId], load_of: Callable[[NodeId], float]
) -> NodeId:
    """`origin` is the station at which the parcel is: its induct station, or a chute that can't take it.

    `load_of` gives the rate of a chute's parcels over what its berth can take, or 0 if that is low.
    """
    floor, travel = context.floor, context.travel
    turn_s = chute_turn_s(context.equipment, floor.cell_m, context.handling_s)

    def cycle_s(chute: NodeId) -> float:
        cell, load = floor.cell_of(chute), load_of(chute)
        if kind_of(origin) is Kind.INDUCT:
            drive_s = travel.from_induct_s(origin, cell, _USUAL_M_S)
        else:
            drive_m = floor.drive_m(origin=floor.cell_of(origin), goal=cell)
            drive_s = drive_m / _USUAL_M_S * context.equipment.traffic_factor
        line_s = _TURNS_AT_CAPACITY * turn_s * load**2
        return drive_s + line_s + float(travel.to_inducts_s(cell, _USUAL_M_S).min())

    return candidates[0] if len(candidates) == 1 else min(candidates, key=cycle_s)
