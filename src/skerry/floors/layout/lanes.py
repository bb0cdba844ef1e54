"""Gives each edge of the road a direction, from nothing but its surroundings.

1. An arrow decides its own edges, and all of its passage.
2. On wide road, even rows run east and odd rows west, and columns alternate likewise.
3. Parallel passages alternate too. Where they are `pitch` cells apart, `coordinate // pitch` takes the
   coordinate's place. Counting them off from one side would turn all round whenever one was closed.
4. Every lane needs a short *way back*: other lanes that lead from its end to its start. Where the first
   three rules leave none, as in half of all corners, as few lanes as possible are turned round.
5. What has no way back in either direction is two-way.

So whatever the map allows can be replaced by a drive along lanes.

On a graph, `strokes` takes the place of rules 2 and 3. A way back may have any length there, since most of a
graph is passages, and two-way ones that touch would make a single block.
"""

import heapq
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from skerry.floors.grid import EAST, MOVES, NORTH, SOUTH, WEST, opposite
from skerry.floors.layout.passages import Passages, Way, joined_by
from skerry.floors.layout.road import Mask, Road, Spot, mask, spots_in
from skerry.floors.layout.strokes import components, directed

_LONGEST_WAY_BACK = 128
"""In steps, beyond the passage's own length. A longer detour takes more time than waiting for one's turn."""
_LARGEST_PITCH = 64
_TURNING_ROUND = 8
"""What it costs, in steps of a way back, to turn a lane round."""
_SMALL_LOOPS = [
    [EAST] * across + [first] * down + [WEST] * across + [opposite(first)] * down
    for across, down in ((1, 1), (1, 3), (3, 1))
    for first in (NORTH, SOUTH)
]

Edge = tuple[Spot, Spot]


class _Unsure(NamedTuple):
    way: Way
    longest_back: int


class Lanes:
    def __init__(self, road: Road) -> None:
        self._road = road
        self.lead = [bytearray(len(road.has)) for _ in road.moves]
        """By move and spot: whether a lane leads that way."""
        self._loose: dict[Edge, int] = {}
        """The lanes that may yet be turned round, by the edge that each would then be, with the cost."""
        passages = Passages(road)
        on_wide_road = self._direct_wide_road(passages) if road.is_grid else []
        for way in passages.dead_ends:
            self._open_both_ways(way)
        self._give_ways_back(on_wide_road + self._direct_passages(passages))
        ways = [way if self.leads(*way[:2]) else way[::-1] for way in passages.through + passages.dead_ends]
        self.one_way_passages = [way for way in ways if not self.leads(way[1], way[0])]
        self.two_way_passages = [way for way in ways if self.leads(way[1], way[0])]
        self.two_way_passages += [
            way for way, _ in on_wide_road if self.leads(*way) and self.leads(*way[::-1])
        ]

    def leads(self, origin: Spot, goal: Spot) -> bool:
        return bool(self.lead[self._road.move(origin, goal)][origin])

    def after(self, spot: Spot) -> list[Spot]:
        return [other for other in self._road.around(spot) if self.leads(spot, other)]

    def before(self, spot: Spot) -> list[Spot]:
        return [other for other in self._road.around(spot) if self.leads(other, spot)]

    def add(self, way: Way) -> None:
        for origin, goal in pairwise(way):
            self.lead[self._road.move(origin, goal)][origin] = True

    def _direct(self, way: Way) -> None:
        self.add(way)
        for origin, goal in pairwise(way):
            self.lead[self._road.move(goal, origin)][goal] = False

    def _open_both_ways(self, way: Way) -> None:
        self.add(way)
        self.add(way[::-1])

    def _direct_wide_road(self, passages: Passages) -> list[_Unsure]:
        """Returns the lanes that are on no small loop. All others plainly have a way back."""
        road = self._road
        y, x = np.divmod(np.arange(len(road.has)), road.width)
        by_parity = {EAST: y % 2 == 0, WEST: y % 2 == 1, SOUTH: x % 2 == 1, NORTH: x % 2 == 0}
        unsure: list[Mask] = []
        for move in MOVES:
            may_go_back = road.ahead(mask(road.allowed[opposite(move)]), move)
            wide = passages.edges[move] & ~passages.narrow[move] & mask(road.allowed[move])
            mask(self.lead[move])[:] = wide & (by_parity[move] | ~may_go_back)
            unsure.append(mask(self.lead[move]) & may_go_back)
        for loop in _SMALL_LOOPS:
            steps = list(zip(loop, accumulate(map(road.strides.__getitem__, loop), initial=0), strict=False))
            starts = np.logical_and.reduce([np.roll(mask(self.lead[move]), -at) for move, at in steps])
            for move, at in steps:
                unsure[move] &= ~np.roll(starts, at)
        return [
            _Unsure((spot, spot + road.strides[move]), _LONGEST_WAY_BACK)
            for move in MOVES
            for spot in spots_in(unsure[move])
        ]

    def _direct_passages(self, passages: Passages) -> list[_Unsure]:
        """Returns those that may have no way back."""
        road, ways, undecided = self._road, passages.through, []
        if not road.is_grid:
            wide = joined_by(road, passages.edges & ~passages.narrow)
            ways = ways + [(spot, other) for spot in wide for other in wide[spot] if spot < other]
        for way in ways:
            possible = [one for one in (way, way[::-1]) if all(road.may_move(*e) for e in pairwise(one))]
            if len(possible) == 2:
                undecided.append(way)
            else:
                self.add(possible[0])
        return (self._alternate if road.is_grid else self._direct_strokes)(undecided, passages)

    def _alternate(self, ways: list[Way], passages: Passages) -> list[_Unsure]:
        edges = {(min(edge), max(edge)) for way in passages.through for edge in pairwise(way)}
        ways = [way if self._suits_its_neighbours(way, edges) else way[::-1] for way in ways]
        for way in ways:
            self.add(way)
        return [_Unsure(way, _LONGEST_WAY_BACK + len(way)) for way in ways]

    def _direct_strokes(self, ways: list[Way], passages: Passages) -> list[_Unsure]:
        road, ways = self._road, directed(self._road, ways)
        for way in ways:
            self.add(way)
        part = components(spots_in(mask(road.has)), self.after, self.before) if ways else {}
        unbounded = (1 + _TURNING_ROUND) * road.ground.size
        return [_Unsure(way, unbounded) for way in ways if part[way[0]] != part[way[-1]]]

    def _suits_its_neighbours(self, way: Way, narrow: set[Edge]) -> bool:
        """Judged at its middle, by the distance to the nearest passage that is parallel there."""
        middle = (len(way) - 1) // 2
        move, (first, second) = self._road.move(*way[middle : middle + 2]), sorted(way[middle : middle + 2])
        y, x = divmod(first, self._road.width)
        is_a_row = move in (EAST, WEST)
        across, coordinate = (self._road.width, y) if is_a_row else (1, x)
        pitches = (
            abs(cells)
            for distance in range(2, _LARGEST_PITCH + 1)
            for cells in (-distance, distance)
            if (is_a_row or 0 <= x + cells < self._road.width)
            and (first + cells * across, second + cells * across) in narrow
        )
        return (coordinate // next(pitches, 1) % 2 == 0) == (move in (EAST, NORTH))

    def _give_ways_back(self, unsure: list[_Unsure]) -> None:
        """A lane that has no way back is part of no other's, so turning it round can do no harm."""
        lacking = [lane for lane in unsure if self._way_back(*lane) is None]
        for way, _ in lacking:
            self._loose |= dict.fromkeys(pairwise(way[::-1]), 0) | {(way[1], way[0]): _TURNING_ROUND}
        for way, longest in sorted(lacking, key=lambda lane: (self._road.turn(lane.way[0]), lane.way)):
            if (way[1], way[0]) not in self._loose:
                continue  # it has become part of another's way back
            loops = [
                (cost + back[0], one + back[1][1:])
                for cost, one in ((0, way), (_TURNING_ROUND, way[::-1]))
                if (back := self._way_back(one, longest))
            ]
            for origin, goal in pairwise(min(loops)[1] if loops else way):
                if (origin, goal) in self._loose or (goal, origin) in self._loose:
                    (self._direct if loops else self._open_both_ways)((origin, goal))
                    self._loose.pop((origin, goal), None)
                    self._loose.pop((goal, origin), None)

    def _way_back(self, way: Way, longest: int) -> tuple[int, Way] | None:
        """The cheapest from its end to its start, and the cost of that, by A*."""
        ground, loose, start, goal = self._road.ground, self._loose, way[-1], way[0]
        goal_x, goal_y = ground.point(goal)
        came_from: dict[Spot, Spot] = {}
        frontier = [(0, 0, start, start)]  # the least total, minus the cost so far, the spot and the last one
        while frontier:
            _, gained, spot, last = heapq.heappop(frontier)
            if spot in came_from:
                continue
            came_from[spot] = last
            if spot == goal:
                back = [goal]
                while back[-1] != start:
                    back.append(came_from[back[-1]])
                return -gained, tuple(reversed(back))
            for move, leads in enumerate(self.lead):
                other = ground.onward(spot, move)
                extra = 0 if leads[spot] else loose.get((spot, other))
                if extra is None or other in came_from or (spot, other) == (start, way[-2]):
                    continue
                cost = 1 + extra - gained
                x, y = ground.point(other)
                total = cost + int(abs(y - goal_y) + abs(x - goal_x))
                if total <= longest:
                    heapq.heappush(frontier, (total, -cost, other, spot))
        return None
