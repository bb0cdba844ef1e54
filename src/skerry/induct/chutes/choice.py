"""Chooses among the chutes that can take a parcel, by the time that its robot needs for the whole cycle.

That is the drive to the chute, the line there, and the way on to the next parcel. A parcel that would be
urgent or too late at that chute (`induct/slack.py`) goes to the one that it reaches soonest, if it can still
make its cutoff there. No promise depends on the choice, since each candidate is one of the task's chutes.
"""

from collections.abc import Callable, Iterable, Sequence
from math import inf

from skerry.floors.layout.capacity import chute_turn_s
from skerry.floors.tours import Drop, Stop, Tours
from skerry.induct.slack import USUAL_M_S, trip
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_TURNS_AT_CAPACITY = 27.0
"""What one more parcel costs at a chute with a load of 1, in turns of its berth. That is far over its own
wait, since it delays all that follow, and a long line of solid robots closes the aisle."""
_OWN_TURNS_AT_CAPACITY = 5.0
_WORTH_A_NEW_LABEL_S = 5.0


def choose_chute(
    context: NodeContext, origin: NodeId, candidates: Sequence[NodeId], load_of: Callable[[NodeId], float]
) -> NodeId:
    """`origin` is the station at which the parcel is: its induct station, or a chute that can't take it.

    `load_of` gives the rate of a chute's parcels over what its berth can take, or 0 if that is low.
    """

    def cycle_s(chute: NodeId) -> float:
        onward_s = float(context.travel.to_inducts_s(context.floor.cell_of(chute), USUAL_M_S).min())
        drive_s = trip(context, origin, chute, USUAL_M_S).expected_s
        return drive_s + line_cost_s(context, load_of(chute)) + onward_s

    return candidates[0] if len(candidates) == 1 else min(candidates, key=cycle_s)


def chute_in_a_hurry(
    context: NodeContext,
    origin: NodeId,
    candidates: Sequence[NodeId],
    load_of: Callable[[NodeId], float],
    *,
    usual: NodeId,
    cutoff: float,
    urgent_s: float,
) -> NodeId:
    """The `usual` candidate, unless the parcel has little slack there, and another is clearly sooner."""

    def delivery_s(chute: NodeId) -> float:
        line_s = _OWN_TURNS_AT_CAPACITY * _turn_s(context) * load_of(chute) ** 2
        return trip(context, origin, chute, USUAL_M_S).expected_s + line_s

    wall, usual_s = context.wall(), delivery_s(usual)
    if cutoff - wall - usual_s >= urgent_s:
        return usual
    soonest = min(candidates, key=delivery_s)
    can_make_it = trip(context, origin, soonest, USUAL_M_S).slack_s(cutoff, wall) < inf
    return soonest if can_make_it and delivery_s(soonest) + _WORTH_A_NEW_LABEL_S < usual_s else usual


def tour_from(
    tours: Tours,
    induct: NodeId,
    choices: Iterable[tuple[Row, Sequence[NodeId]]],
    start: float,
    urgent_s: float,
    line_s: Callable[[NodeId], float] = lambda _: 0.0,
) -> tuple[Stop, ...]:
    """For parcels that leave a belt together at the wall time `start`, each with its candidate chutes."""
    floor, drops = tours.floor, []
    for row, candidates in choices:
        if chutes := list(filter(floor.has, candidates)):
            left_s = inf if row.terms.cutoff is None else row.terms.cutoff - start
            least_s = min(floor.from_induct_m(induct, floor.cell_of(one)) for one in chutes) / tours.speed_m_s
            left_s = inf if left_s < least_s else left_s  # one that is too late gains nothing by going first
            drops.append(Drop(row.task, chutes, 0.0 if row.level else left_s - urgent_s, left_s))
    return tours.best(floor.cell_of(induct), drops, line_s)


def line_cost_s(context: NodeContext, load: float) -> float:
    return _TURNS_AT_CAPACITY * _turn_s(context) * load**2


def _turn_s(context: NodeContext) -> float:
    return chute_turn_s(context.equipment, context.floor.cell_m, context.handling_s)
