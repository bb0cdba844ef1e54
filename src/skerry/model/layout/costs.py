"""What a route pays for each move.

Driving against a lane is dear but allowed, so that a robot can back out of a blocked aisle. Smaller tolls
keep through traffic away from the cells on which robots stop, queue or set off.
"""

import numpy as np
from numpy.typing import NDArray

from skerry.model.grid import MOVES
from skerry.model.layout.records import BARRED, STEP_COST, Role
from skerry.model.layout.road import Mask, Road, mask

_AGAINST_A_LANE = 15 * STEP_COST
_TOLLS = {
    Role.PARKING: STEP_COST // 2,
    Role.BLOCK: 2 * STEP_COST,
    Role.BERTH: 3 * STEP_COST,
}
_OFF_THE_ROAD = 9 * STEP_COST
_BESIDE_A_BERTH = STEP_COST


def price_moves(road: Road, lanes: Mask, roles: NDArray[np.uint8]) -> NDArray[np.uint16]:
    on_road = mask(road.has)
    tolls = np.array([_TOLLS.get(role, 0) for role in Role], np.int32)[roles]
    berths_off_the_road = (roles == Role.BERTH) & ~on_road
    for move in MOVES:
        tolls += _BESIDE_A_BERTH * road.ahead(berths_off_the_road, move)
    costs = np.empty(lanes.shape, np.uint16)
    for move in MOVES:
        onto_road = road.ahead(on_road, move)
        # A robot may join a line at its side, and get back onto the road from anywhere.
        joins = on_road & ~onto_road & road.ahead(roles == Role.LINE, move)
        is_right = lanes[move] | joins | (~on_road & onto_road)
        cost = STEP_COST + road.ahead(tolls, move) + _AGAINST_A_LANE * ~is_right
        cost += _OFF_THE_ROAD * (on_road & ~onto_road)
        costs[move] = np.where(mask(road.allowed[move]), cost, BARRED)
    return costs
