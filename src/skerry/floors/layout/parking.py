"""Where robots that have nothing to do can stand without being in the way."""

import numpy as np

from skerry.floors.grid import EAST, MOVES, SOUTH, STEPS, opposite
from skerry.floors.ground import NOWHERE
from skerry.floors.layout.road import Mask, Road, Spot, mask, spots_in
from skerry.floors.map_file import PLAIN

_NARROWEST_AISLE = 4  # robots that park on both sides leave a lane in each direction


def find_parking(road: Road, busy: Mask) -> list[Spot]:
    """The cells that the map marks, if it marks any. Otherwise those along a straight wall or shelf of a wide
    aisle, that have no arrow and are not next to a `busy` spot, and the spare dead ends of a graph."""
    floor = road.floor
    stands = [spot for spot in map(road.spot, road.parking) if spot in road.stands]
    if floor.parking:
        return _out_of_the_way(road, stands)
    spots = spots_in(by_a_wide_aisle(road) & ~road.grown(busy))
    plain = [spot for spot in spots if floor.marks.item(road.cell(spot)) == PLAIN]
    return _out_of_the_way(road, stands + [spot for spot in plain if not _is_an_only_way_out(road, spot)])


def by_a_wide_aisle(road: Road) -> Mask:
    """The spots along a straight wall or shelf on which a robot leaves a lane in each direction."""
    has, shelving = mask(road.has), ~mask(road.free)
    suits = np.zeros_like(has)
    if not road.is_grid:
        suits[[spot for spot in spots_in(has) if _is_at_the_side_of_a_mesh(road, spot)]] = True
        return suits
    for outwards in MOVES:
        deep = np.logical_and.reduce([road.ahead(has, outwards, steps) for steps in range(_NARROWEST_AISLE)])
        at_wall = deep & road.ahead(shelving, opposite(outwards))
        along = SOUTH if STEPS[outwards][0] else EAST
        suits |= at_wall & road.ahead(at_wall, along) & road.ahead(at_wall, opposite(along))
    return suits


def _out_of_the_way(road: Road, spots: list[Spot]) -> list[Spot]:
    return [spot for spot in spots if not road.is_in_the_way(spot)] if road.ground.touching else spots


def _is_an_only_way_out(road: Road, spot: Spot) -> bool:
    """A robot that parked there would shut in the one on a neighbouring spot."""
    return any(
        [goal for goal in road.around(other) if road.has[goal] and road.may_move(other, goal)] == [spot]
        for other in road.around(spot)
        if road.has[other]
    )


def _is_at_the_side_of_a_mesh(road: Road, spot: Spot) -> bool:
    """A track runs straight through it, and a third edge leads across enough parallel ones."""
    around = road.around(spot)
    if len(around) != 3:
        return False
    across = [spot, *(other for other in around if road.straight_on(other, spot) == NOWHERE)]
    if len(across) != 2:
        return False
    while len(across) < _NARROWEST_AISLE and across[-1] != NOWHERE:
        across.append(road.straight_on(*across[-2:]))
    return all(one != NOWHERE and road.has[one] and len(road.around(one)) > 2 for one in across)
