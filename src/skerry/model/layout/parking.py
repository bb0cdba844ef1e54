"""Where robots that have nothing to do can stand without being in the way."""

import numpy as np

from skerry.model.grid import EAST, MOVES, SOUTH, STEPS, opposite
from skerry.model.layout.road import Mask, Road, Spot, mask, spots_in
from skerry.model.map_file import PLAIN

_NARROWEST_AISLE = 4  # robots that park on both sides leave a lane in each direction


def find_parking(road: Road, busy: Mask) -> list[Spot]:
    """The cells that the map marks, if it marks any. Otherwise those along a straight wall or shelf of a wide
    aisle, that have no arrow and are not next to a `busy` spot."""
    floor = road.floor
    if floor.parking:
        return [spot for spot in map(road.spot, floor.parking) if spot in road.stands]
    spots = spots_in(by_a_wide_aisle(road) & ~road.grown(busy))
    return [spot for spot in spots if floor.marks.item(road.cell(spot)) == PLAIN]


def by_a_wide_aisle(road: Road) -> Mask:
    """The spots along a straight wall or shelf on which a robot leaves a lane in each direction."""
    has, shelving = mask(road.has), ~mask(road.free)
    suits = np.zeros_like(has)
    for outwards in MOVES:
        deep = np.logical_and.reduce([road.ahead(has, outwards, steps) for steps in range(_NARROWEST_AISLE)])
        at_wall = deep & road.ahead(shelving, opposite(outwards))
        along = SOUTH if STEPS[outwards][0] else EAST
        suits |= at_wall & road.ahead(at_wall, along) & road.ahead(at_wall, opposite(along))
    return suits
