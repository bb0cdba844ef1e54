"""Finds the bays of a graph, which can't be taken out of open floor: they are there only if they were drawn.

A station has one if it is alone on a one-way passage that other traffic can bypass. All of that passage
before the station is its line, since a robot that has entered it can't leave it again.
"""

from skerry.floors.layout.bays import Siding
from skerry.floors.layout.lanes import Lanes
from skerry.floors.layout.road import Road, Spot

_LONGEST = 40  # cells. A longer passage is a road in its own right
_BYPASS_SLACK = 8  # cells by which the bypass may be longer


def take_loops(road: Road, lanes: Lanes) -> dict[Spot, Siding]:
    """By their stations' spots. The road and the lanes' passages lose them."""
    sidings = {}
    for way in list(lanes.one_way_passages):
        inside = way[1:-1]
        stations = [spot for spot in inside if spot in road.stations]
        has_stands = any(road.stands.intersection(road.around(spot)) for spot in inside)
        if len(stations) != 1 or stations[0] == inside[0] or len(inside) > _LONGEST or has_stands:
            continue
        if road.has_a_bypass(way, _BYPASS_SLACK, lanes.leads):
            at = way.index(stations[0])
            sidings[way[at]] = Siding((way[at],), way[at - 1 : 0 : -1], (way[at + 1 :],), way[0])
            lanes.one_way_passages.remove(way)
            for spot in inside:
                road.has[spot] = False
    return sidings
