"""Finds the *passages*: the stretches of road that are one cell wide, each from one junction to the next.

An *edge* joins two neighbouring road spots. It is *narrow* unless it is the side of a square of road.
On a graph, any ring of three or four spots counts as a square.
"""

from itertools import pairwise

import numpy as np

from skerry.floors.grid import EAST, NORTH, SOUTH, WEST
from skerry.floors.layout.road import Mask, Road, Spot, mask, spots_in

Way = tuple[Spot, ...]


class Passages:
    def __init__(self, road: Road) -> None:
        self.edges = edges = road.edges()
        self.narrow = (_narrow_on_a_grid if road.is_grid else _narrow_on_a_graph)(road, edges)
        """Like `edges`, by move and spot."""
        self._next = joined_by(road, self.narrow)
        self._on_wide = set(
            spots_in(np.asarray(self.narrow.any(axis=0) & (edges & ~self.narrow).any(axis=0)))
        )
        ways = self._trace()
        dead = self._dead_spots()
        self.dead_ends = [way for way in ways if way[0] in dead or way[-1] in dead]
        """Those that lead only into dead ends that are one cell wide."""
        self.through = [way for way in ways if not (way[0] in dead or way[-1] in dead)]

    def _is_junction(self, spot: Spot) -> bool:
        return spot in self._on_wide or len(self._next[spot]) != 2

    def _trace(self) -> list[Way]:
        """A ring that has no junction begins and ends at its first spot."""
        ways: list[Way] = []
        done: set[tuple[Spot, Spot]] = set()
        for start in sorted(self._next, key=lambda spot: (not self._is_junction(spot), spot)):
            for second in self._next[start]:
                if (start, second) in done:
                    continue
                way = [start, second]
                while way[-1] != start and not self._is_junction(way[-1]):
                    way.append(sum(self._next[way[-1]]) - way[-2])
                done.update(pairwise(way), pairwise(reversed(way)))
                ways.append(tuple(way))
        return ways

    def _dead_spots(self) -> set[Spot]:
        """What goes if the tips of dead ends are cut off, again and again."""
        left = {spot: len(others) for spot, others in self._next.items() if spot not in self._on_wide}
        dead = [spot for spot, count in left.items() if count == 1]
        for spot in dead:
            for other in self._next[spot]:
                if other in left:
                    left[other] -= 1
                    if left[other] == 1:
                        dead.append(other)
        return set(dead)


def joined_by(road: Road, edges: Mask) -> dict[Spot, list[Spot]]:
    joined: dict[Spot, list[Spot]] = {}
    for move in road.moves:
        for spot in spots_in(edges[move]):
            joined.setdefault(spot, []).append(road.ground.onward(spot, move))
    return joined


def _narrow_on_a_grid(road: Road, edges: Mask) -> Mask:
    squares = mask(road.has) & road.ahead(mask(road.has), EAST)
    squares &= road.ahead(squares, SOUTH)
    east = edges[EAST] & ~(squares | road.ahead(squares, NORTH))
    south = edges[SOUTH] & ~(squares | road.ahead(squares, WEST))
    return np.stack([road.ahead(south, NORTH), road.ahead(east, WEST), east, south])


def _narrow_on_a_graph(road: Road, edges: Mask) -> Mask:
    narrow, joined = edges.copy(), joined_by(road, edges)
    for spot, others in joined.items():
        for other in others:
            round_it = {one for side in others if side != other for one in (side, *joined[side])} - {spot}
            narrow[road.move(spot, other), spot] = round_it.isdisjoint(joined[other])
    return narrow
