"""Tracks of a graph may lie on top of each other, as when a long edge passes over a row of nodes.

Robots can't pass each other there, so two such tracks must not become the two lanes of a road.
"""

from itertools import pairwise

from skerry.floors.layout.passages import Passages, Way
from skerry.floors.layout.road import Road, Spot, mask

_LEAST_OVERLAP = 2  # cells. Tracks that only cross share less
_DETOUR = 4  # cells by which the track that stays may be longer
_LONGEST_DETOUR = 128


def drop_overlaps(road: Road) -> list[Spot]:
    """Takes each passage out of the road that mostly lies on others, if those serve as well.

    Gives the spots of those that stay since the other way is much longer. Routes avoid them all the same,
    because robots on two such tracks take turns cell by cell, and that is slower than a long way round.
    """
    if not road.ground.touching:
        return []
    _drop(road, _DETOUR)
    shunned = _drop(road, _LONGEST_DETOUR)
    mask(road.has)[shunned] = True
    return shunned


def _drop(road: Road, detour: int) -> list[Spot]:
    dropped: list[Spot] = []
    for way in sorted(Passages(road).through, key=len, reverse=True):
        inside = way[1:-1]
        if sum(map(road.is_crossed, inside)) < max(_LEAST_OVERLAP, len(inside) / 2):
            continue
        if any(spot in road.stations or road.stands.intersection(road.around(spot)) for spot in inside):
            continue
        drives: list[Way] = [one for one in (way, way[::-1]) if all(road.may_move(*s) for s in pairwise(one))]
        if all(road.has_a_bypass(drive, detour, road.may_move) for drive in drives):
            for spot in inside:
                road.has[spot] = False
            dropped += inside
    return dropped
