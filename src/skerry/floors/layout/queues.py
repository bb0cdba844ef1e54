"""Places to queue on the road itself: before a two-way block, and before a station that has no siding.

Such a queue runs up a lane from where it leads, along a wall if it can, and no two share a spot.
"""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import takewhile

from skerry.floors.ground import NOWHERE
from skerry.floors.layout.lanes import Lanes
from skerry.floors.layout.parking import by_a_wide_aisle
from skerry.floors.layout.passages import Way
from skerry.floors.layout.road import Road, Spot

_IN_THE_OPEN = 3  # places of a line. More would be a wall across the lanes
_FARTHEST_WAIT = 12  # steps from a block's mouth


class Queues:
    def __init__(self, road: Road, lanes: Lanes, kept_clear: Iterable[Spot]) -> None:
        self._road = road
        self._lanes = lanes
        ends = (end for way in lanes.one_way_passages for end in (way[0], way[-1]))
        self._aside = by_a_wide_aisle(road)
        self._crossings = set(ends)
        self._two_way = {spot for way in lanes.two_way_passages for spot in way}
        self._taken = {*road.stations, *self._two_way, *kept_clear}

    def at_station(self, station: Spot, length: int, longest: int) -> tuple[Way, Way]:
        """Its line and its exit. The line goes on to the `longest` where that is in nobody's way."""
        if station in self._two_way:
            return (), ()
        exits = self._lanes.after(station)
        heads = [spot for spot in self._lanes.before(station) if exits != [spot] and self._is_vacant(spot)]
        lines = [self._line(head, station, length, exits) for head in heads if length]
        line = max(lines, key=lambda one: sum(1 + self._road.is_by_a_wall(spot) for spot in one), default=())
        line = (*line[:_IN_THE_OPEN], *takewhile(self._road.is_by_a_wall, line[_IN_THE_OPEN:]))
        while 1 < len(line) < longest:
            if (spot := self._road.straight_on(line[-2], line[-1])) == NOWHERE or spot in line:
                break
            if not (self._aside[spot] and self._is_vacant(spot) and self._lanes.leads(spot, line[-1])):
                break
            beyond = self._road.straight_on(line[-1], spot)
            if beyond == NOWHERE or self._road.stations & {beyond, self._road.straight_on(spot, beyond)}:
                break  # that one's robots leave this way
            line += (spot,)
        self._taken.update(line)
        onward = self._road.straight_on(line[0], station) if line else None
        exits = [spot for spot in exits if spot not in line]
        return line, (min(exits, key=lambda spot: (spot in self._taken, spot != onward)),)

    def at_mouths(self, mouths: list[Spot], length: int) -> dict[Spot, tuple[Way, Spot]]:
        """The places to wait and the exit, for each that has room. All get one place before any gets two."""
        exits = {mouth: self._exit(mouth) for mouth in sorted(mouths, key=self._road.turn)}
        self._taken.update(exits.values())
        heads, room = {}, {}
        for mouth in exits:
            if step := self._first_place(mouth, self._is_vacant):
                heads[mouth] = step
                self._taken.add(step[0])
            elif not self._road.is_grid:  # dead ends may branch off a track at every cell, and have to share
                before = [spot for spot in self._lanes.before(mouth) if not self._is_in_a_block(spot, mouth)]
                heads[mouth] = before[0], mouth
            elif self._is_on_a_wide_aisle(mouth) and (
                step := self._first_place(mouth, partial(self._may_be_shared, exits[mouth]))
            ):
                heads[mouth] = step
        for mouth, (head, ahead) in heads.items():
            places = self._line(head, ahead, length, [])
            while len(places) > 1 and not self._leads_away(exits[mouth], {mouth, *places}):
                places = places[:-1]
            room[mouth] = places, exits[mouth]
            self._taken.update(room[mouth][0])
        return room

    def _exit(self, mouth: Spot) -> Spot:
        """A lane that leads away, and if possible to no other block or station."""
        return min(
            self._lanes.after(mouth),
            key=lambda spot: (self._lanes.leads(spot, mouth), spot in self._two_way, spot in self._taken),
        )

    def _leads_away(self, start: Spot, full: set[Spot]) -> bool:
        reached = [start]
        for spot in reached:
            reached += [one for one in self._lanes.after(spot) if one not in full and one not in reached]
            if len(reached) > _FARTHEST_WAIT:
                return True
        return False

    def _first_place(self, mouth: Spot, suits: Callable[[Spot], bool]) -> tuple[Spot, Spot] | None:
        """The nearest spot up the lanes that suits, and the one to which it leads on."""
        lanes, seen, ring = self._lanes, {mouth}, [(mouth, mouth)]
        for _ in range(_FARTHEST_WAIT):
            steps = ((spot, ahead) for ahead, _ in ring for spot in lanes.before(ahead) if spot not in seen)
            ring = list(dict(step for step in steps if not self._is_in_a_block(*step)).items())
            seen.update(spot for spot, _ in ring)
            if vacant := [step for step in ring if suits(step[0])]:
                return max(vacant, key=lambda step: self._road.is_by_a_wall(step[0]))
        return None

    def _is_in_a_block(self, one: Spot, other: Spot) -> bool:
        return (
            {one, other} <= self._two_way and self._lanes.leads(one, other) and self._lanes.leads(other, one)
        )

    def _is_on_a_wide_aisle(self, mouth: Spot) -> bool:
        """The lanes of wide road lead well away from it."""
        reached = [mouth] * self._road.is_wide(mouth)
        for spot in reached:
            reached += [
                one for one in self._lanes.after(spot) if self._road.is_wide(one) and one not in reached
            ]
            if len(reached) > 2 * _FARTHEST_WAIT:
                return True
        return False

    def _may_be_shared(self, own_exit: Spot, spot: Spot) -> bool:
        """With another mouth, whose exit or place to wait it is. Others can pass a robot on it."""
        is_kept_clear = spot == own_exit or spot in self._two_way or spot in self._road.stations
        return self._road.is_wide(spot) and not is_kept_clear

    def _is_vacant(self, spot: Spot) -> bool:
        if spot in self._taken or spot in self._crossings or self._road.is_crossed(spot):
            return False
        return self._two_way.isdisjoint(self._road.ground.touching.get(spot, ()))

    def _line(self, head: Spot, ahead: Spot, length: int, exits: list[Spot]) -> Way:
        """It bends only where its lane does, and never away from a wall."""
        road, way = self._road, [ahead, head]
        while len(way) <= length:
            before, straight = self._lanes.before(way[-1]), road.straight_on(way[-2], way[-1])
            options = [straight] if straight in before else before
            if road.is_by_a_wall(way[-1]) and len(options) > 1:
                options = list(filter(road.is_by_a_wall, options))
            if not (options := [s for s in options if s not in (*way, *exits) and self._is_vacant(s)]):
                break
            way.append(options[0])
        return tuple(way[1:])
