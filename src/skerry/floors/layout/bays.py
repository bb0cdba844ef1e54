"""Takes a bay for each induct station out of the road, where there is room for one.

Every shape that fits round the station is scored: first by its berths, then by the length of its line, which
had best run along a wall. The station gets the best one that does no harm. That means that each berth has a
way out which avoids the line, and that robots can still pass each other wherever they could before.
"""

from collections import deque
from collections.abc import Collection, Iterator
from functools import cache
from itertools import combinations, pairwise, product
from typing import NamedTuple

from skerry.floors.grid import ARROWS
from skerry.floors.layout.passages import Way
from skerry.floors.layout.road import Road, Spot

_MOST_BERTHS = 4  # round the head of a line
_LINE_SCORE, _WALL_SCORE, _ARROW_SCORE, _BEND_SCORE = 10, 10, 30, -3
_STRAIGHT_IN_SCORE = 2  # for a berth that is entered without a turn
_OWN_ROOM = 2  # so near to a station, no other's bay takes cells, whichever of them chooses first
_WAY_ROUND = 4  # traffic has to get past a bay within so many cells of it
_EXIT_SLACK = 4  # by which an exit may be longer than the line that it runs beside


class Siding(NamedTuple):
    """A bay that is no part of the road."""

    berths: tuple[Spot, ...]
    line: tuple[Spot, ...]
    exits: tuple[tuple[Spot, ...], ...]  # each ends on the road
    entry: Spot  # on the road, behind the line's tail

    @property
    def doorsteps(self) -> list[Spot]:
        return [self.entry, *(way[-1] for way in self.exits)]

    def ways(self) -> Iterator[tuple[Spot, ...]]:
        for berth, way_out in zip(self.berths, self.exits, strict=True):
            yield self.entry, *reversed(self.line), berth, *way_out


class _Shape(NamedTuple):
    berths: tuple[Spot, ...]
    line: tuple[Spot, ...]


def take_sidings(road: Road, berths: int, line: int) -> dict[Spot, Siding]:
    """By their stations' spots. The road loses their spots, and those that they leave too narrow to use."""
    inducts = sorted((road.spot(road.floor.cell_of(node)) for node in road.floor.induct_ids), key=road.turn)
    surveyor = _Surveyor(road, inducts, berths, line)
    return {station: siding for station in inducts if line and (siding := surveyor.take(station))}


class _Surveyor:
    def __init__(self, road: Road, inducts: list[Spot], berths: int, line: int) -> None:
        self._road = road
        self._berths = berths
        self._line = line
        self._kept = set(road.stations)
        """The spots that have to stay road: stations, and the doorsteps of the sidings so far."""
        self._steps_to: dict[Spot, dict[Spot, int]] = {}
        """For the spots round each induct station, the steps to each such station."""
        for station in inducts:
            for dx, dy in product(range(-_OWN_ROOM, _OWN_ROOM + 1), repeat=2):
                self._steps_to.setdefault(station + dx + dy * road.width, {})[station] = abs(dx) + abs(dy)

    def take(self, station: Spot) -> Siding | None:
        road = self._road
        if not road.is_wide(station):
            return None
        for berths in range(min(self._berths, _MOST_BERTHS), 0, -1):
            scores = dict(self._shapes(station, berths))
            for shape in sorted(scores, key=scores.__getitem__, reverse=True):
                if siding := self._try(_Shape(*shape)):
                    self._kept.update(siding.doorsteps)
                    return siding
        return None

    def _shapes(self, station: Spot, count: int) -> Iterator[tuple[tuple[Way, Way], int]]:
        """The berths and the line of each that has so many berths, and its score."""
        road = self._road

        @cache
        def ways_into(goal: Spot) -> dict[Spot, int]:
            """The vacant spots from which a robot can drive onto this one, and the worth of each."""
            spots = (spot for spot in road.around(goal) if self._is_vacant(station, spot))
            return {spot: self._worth(spot, goal) for spot in spots if road.may_move(spot, goal)}

        for head, worth in ways_into(station).items():
            more = [s for s in road.around(head) if self._is_vacant(station, s) and road.may_move(head, s)]
            for extra in combinations(more, count - 1):
                berths = (station, *extra)
                yield (berths, (head,)), worth
                for second in (spot for spot in ways_into(head) if spot not in berths):
                    line: Way = (head, second)
                    score = (
                        worth + ways_into(head)[second] + _STRAIGHT_IN_SCORE * (2 * head - second in berths)
                    )
                    while len(line) <= self._line:
                        yield (berths, line), score
                        worths, straight = ways_into(line[-1]), 2 * line[-1] - line[-2]
                        options = [
                            s
                            for s in (straight, *worths)
                            if s in worths and s not in line and s not in berths
                        ]
                        if not options:
                            break
                        line += (max(options, key=worths.__getitem__),)  # straight on wins a tie
                        score += worths[line[-1]] + _BEND_SCORE * (line[-1] != straight)

    def _is_vacant(self, station: Spot, spot: Spot) -> bool:
        return spot not in self._kept and self._may_use(station, spot)

    def _worth(self, spot: Spot, towards: Spot) -> int:
        """Of a spot of the line. An arrow that points along the line says that it was meant to be there."""
        road = self._road
        score = _LINE_SCORE + _WALL_SCORE * road.is_by_a_wall(spot)
        if road.floor.bars is not None:
            arrow = ARROWS[road.move(spot, towards)].encode()
            score += _ARROW_SCORE * (road.floor.marks.item(road.cell(spot)) == arrow)
        return score

    def _try(self, shape: _Shape) -> Siding | None:
        """Leaves the road as it was, unless the shape is taken."""
        road, own = self._road, {*shape.berths, *shape.line}
        broken = {corner for spot in own for corner in road.corners_round(spot) if road.is_square(corner)}
        for spot in own:
            road.has[spot] = False
        touched = {spot for corner in broken for spot in road.spots_of_square(corner)} - own
        narrowed = {spot for spot in touched if not road.is_wide(spot)}
        for spot in narrowed:
            road.has[spot] = False
        siding = None if narrowed & self._kept else self._with_ways(shape, narrowed)
        if siding and self._does_no_harm(own | narrowed):
            return siding
        for spot in own | narrowed:
            road.has[spot] = True
        return None

    def _with_ways(self, shape: _Shape, narrowed: set[Spot]) -> Siding | None:
        road, tail = self._road, shape.line[-1]
        behind = 2 * tail - (shape.berths[0], *shape.line)[-2]
        entries = (spot for spot in (behind, *road.around(tail)) if self._is_doorstep(shape, spot))
        if (entry := next((spot for spot in entries if road.may_move(spot, tail)), None)) is None:
            return None
        exits = []
        for berth in shape.berths:
            if (way := self._way_out(berth, shape, narrowed, entry)) is None:
                return None
            exits.append(way)
        steps = {step for way in exits for step in pairwise(way)}
        if any((goal, origin) in steps for origin, goal in steps):
            return None
        return Siding(shape.berths, shape.line, tuple(exits), entry)

    def _is_doorstep(self, shape: _Shape, spot: Spot) -> bool:
        return self._may_use(shape.berths[0], spot) and self._road.is_wide(spot)

    def _may_use(self, station: Spot, spot: Spot) -> bool:
        """Whether this is road that is no station, and not in the room of a nearer one."""
        road, steps = self._road, self._steps_to.get(spot)
        is_anothers = steps and steps.get(station) != min(steps.values())
        return bool(road.has[spot]) and not is_anothers and spot not in road.stations

    def _way_out(
        self, berth: Spot, shape: _Shape, narrowed: set[Spot], entry: Spot
    ) -> tuple[Spot, ...] | None:
        """The shortest, and straight on if it can be."""
        road, seen = self._road, {entry}
        ways: deque[tuple[Spot, ...]] = deque([(shape.line[0], berth)])
        while ways and len(way := ways.popleft()) <= len(shape.line) + _EXIT_SLACK:
            for spot in (2 * way[-1] - way[-2], *road.around(way[-1])):
                if spot not in seen and road.may_move(way[-1], spot):
                    seen.add(spot)
                    if self._is_doorstep(shape, spot):
                        return (*way[2:], spot)
                    if spot in narrowed:
                        ways.append((*way, spot))
        return None

    def _does_no_harm(self, taken: set[Spot]) -> bool:
        """Whether all the road that touches these spots is still joined nearby, by ways two cells wide."""
        road = self._road
        beside = {other for spot in taken for other in road.around(spot)} - taken
        if not all(map(road.serves, beside & road.stands)):
            return False
        rim = sorted(spot for spot in beside if road.has[spot])
        ys, xs = zip(*(divmod(spot, road.width) for spot in taken), strict=True)
        rows = range(min(ys) - _WAY_ROUND, max(ys) + _WAY_ROUND + 1)
        columns = range(max(min(xs) - _WAY_ROUND, 0), min(max(xs) + _WAY_ROUND + 1, road.width))
        near = {y * road.width + x for y in rows for x in columns}
        first = next((corner for corner in road.corners_round(rim[0]) if road.is_square(corner)), None)
        if first is None:
            return False
        squares, unvisited = [first], near - {first}
        for corner in squares:
            for other in road.around(corner):
                if other in unvisited and road.is_square(other):
                    unvisited.remove(other)
                    squares.append(other)
        joined = {spot for corner in squares for spot in road.spots_of_square(corner)}
        return joined.issuperset(rim) and (road.floor.bars is None or self._arrows_join(rim, joined))

    def _arrows_join(self, rim: list[Spot], within: Collection[Spot]) -> bool:
        """Whether a robot can get from each of these spots to each other, without leaving `within`."""
        road = self._road
        for forwards in (True, False):
            reached, unvisited = rim[:1], set(within) - {rim[0]}
            for spot in reached:
                for other in road.around(spot):
                    if other in unvisited and road.may_move(*((spot, other) if forwards else (other, spot))):
                        unvisited.remove(other)
                        reached.append(other)
            if not unvisited.isdisjoint(rim):
                return False
        return True
