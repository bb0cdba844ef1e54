"""What a route pays for each move.

Driving against a lane is dear, for the robot that has to get past a dead one (`one_way`). It is cheap
only for the few cells straight into a berth and out of it, where it saves a loop. Smaller tolls
keep through traffic away from the cells on which robots stop, queue or set off.
"""

import numpy as np
from numpy.typing import NDArray

from skerry.floors.graph import Graph
from skerry.floors.grid import MOVES, STEPS, opposite
from skerry.floors.ground import Move
from skerry.floors.layout.records import BARRED, STEP_COST, Role
from skerry.floors.layout.road import Mask, Road, Spot, mask

AGAINST_A_LANE = 15 * STEP_COST
ON_ANOTHER_TRACK = 30 * STEP_COST
_AGAINST_A_LANE_AT_A_BERTH = 2 * STEP_COST
_STRAIGHT_TO_A_BERTH = 3  # cells
_TOLLS = {
    Role.PARKING: STEP_COST // 2,
    Role.BLOCK: 2 * STEP_COST,
    Role.BERTH: STEP_COST,
}
_OFF_THE_ROAD = 9 * STEP_COST
_BESIDE_A_BERTH = STEP_COST


def usual_steps(road: Road, lanes: Mask, roles: NDArray[np.uint8]) -> Mask:
    """By move and spot: the lanes, and the steps into a bay at its side and back onto the road."""
    on_road = mask(road.has)
    onto_road = np.stack([road.ahead(on_road, move) for move in road.moves])
    into_a_bay = road.ground.backwards(np.isin(roles, (Role.LINE, Role.BERTH)) & ~lanes)  # not by an exit
    usual: Mask = lanes | (on_road & ~onto_road & into_a_bay) | (~on_road & onto_road)
    return usual & np.stack(list(map(mask, road.allowed)))


def short_cuts(road: Road, roles: NDArray[np.uint8]) -> Mask:
    return np.stack([_serves_a_berth(road, roles, move) for move in road.moves])


def price_moves(road: Road, usual: Mask, roles: NDArray[np.uint8], shunned: list[Spot]) -> NDArray[np.uint16]:
    on_road = mask(road.has)
    tolls = np.array([_TOLLS.get(role, 0) for role in Role], np.int32)[roles]
    tolls[shunned] += ON_ANOTHER_TRACK
    berths_off_the_road = (roles == Role.BERTH) & ~on_road
    for move in road.moves:
        tolls += _BESIDE_A_BERTH * road.ahead(berths_off_the_road, move)
    costs, driving = np.empty(usual.shape, np.uint16), _driving(road)
    for move in road.moves:
        against = np.where(_serves_a_berth(road, roles, move), _AGAINST_A_LANE_AT_A_BERTH, AGAINST_A_LANE)
        cost = driving[move] + road.ahead(tolls, move) + against * ~usual[move]
        cost += _OFF_THE_ROAD * (on_road & ~road.ahead(on_road, move))
        costs[move] = np.where(mask(road.allowed[move]), cost, BARRED)
    return costs


def _driving(road: Road) -> NDArray[np.int32]:
    """By move and spot: the cost of the step itself, by its length and its speed limit."""
    lengths = road.ground.slowed_lengths.T if isinstance(road.ground, Graph) else np.ones((len(MOVES), 1))
    return np.asarray(np.clip(np.rint(STEP_COST * lengths), 1, BARRED // 2), np.int32)


def _serves_a_berth(road: Road, roles: NDArray[np.uint8], move: Move) -> Mask:
    """The spots from which this move leads straight to a berth nearby, or straight away from one, and has
    road on both sides. Two robots that meet there can pass."""
    if not road.is_grid:
        return np.zeros(len(roles), np.bool_)
    is_open = mask(road.has).copy()
    for side in (side for side in MOVES if abs(STEPS[side][0]) != abs(STEPS[move][0])):
        is_open &= road.ahead(mask(road.has), side)
    into = away = serves = roles == Role.BERTH
    serves = serves & is_open
    for _ in range(_STRAIGHT_TO_A_BERTH):
        into, away = road.ahead(into & is_open, move), road.ahead(away, opposite(move)) & is_open
        serves = serves | (into & is_open) | away
    return np.asarray(serves & road.ahead(is_open, move))
