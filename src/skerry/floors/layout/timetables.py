"""The passages that are one cell wide and used both ways, and the timetables of their *lights*.

A light is no device. It is a rule that every robot works out from the plan and the clock: the mouths of a
passage have green in turn, and each green is followed by the time in which the passage clears. A passage with
a station in it admits one robot in each green. One that only leads to chargers or parking has no light.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import pairwise
from math import ceil
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import Block, Mouth, Rule, TrafficLayout, layout_of
from skerry.floors.layout.capacity import Pace, usual_pace
from skerry.model.equipment import Equipment
from skerry.model.safe_speeds import SafeSpeeds

_LEAST_GREEN_S = 15.0
_ALL_GREENS_S = 40.0  # of a period, at least. A red with longer ones would outlast a robot's patience
_KEPT_CLEAR = 3  # steps
_CREEP_S = 1.5  # is added to each drive of a vehicle with a scanner
_SLACK_S = 0.5  # by which clocks may differ
_LARGEST_POCKET = 30  # cells


class Light(NamedTuple):
    """Times are on the clock that robots share, and count from the start of a period."""

    period_s: float
    opens_s: float
    green_s: float
    gap_s: float  # between two robots that start from its line
    admits_one: bool

    def into_green_s(self, clock_s: float) -> float:
        """How long ago its last green began."""
        return (clock_s - self.opens_s) % self.period_s

    def wait_s(self, clock_s: float, ahead: int) -> float:
        """Until a robot may go that has so many others before it in the line."""
        into_s, each = self.into_green_s(clock_s), ceil(self.green_s / self.gap_s)
        now_s = ahead * self.gap_s
        if into_s + now_s < self.green_s:
            return now_s
        ahead -= max(0, ceil((self.green_s - into_s) / self.gap_s))
        return self.period_s - into_s + max(ahead, 0) // each * self.period_s + ahead % each * self.gap_s


class Entry(NamedTuple):
    """Where a route goes into a passage that has a light."""

    halt: int  # the last place in the route at which a robot leaves the passage's exit free
    mouth: Cell
    last: Cell  # of the passage, on this route


class TwoWayPassages:
    def __init__(self, floor: Floor, layout: TrafficLayout, pace: Pace) -> None:
        self._floor, self._layout, self.pace = floor, layout, pace
        blocks = [block for block in layout.blocks if block.rule is not Rule.ONE_WAY]
        self.mouths = {mouth.cell: mouth for block in blocks for mouth in block.mouths}
        self.block_at = {cell: block for block in blocks for cell in block.cells}
        """The cells of two-way blocks, and the niches that open only into those."""
        for cell in (*layout.chargers, *floor.parking):
            ways = floor.ways_out(cell)
            if ways and all(way in self.block_at and way not in self.mouths for way in ways):
                self.block_at[cell] = self.block_at[ways[0]]
        self.inside = {cell: block for cell, block in self.block_at.items() if cell not in self.mouths}
        self.depths = self._find_depths()
        """The steps from each cell of a passage to open floor. A small room behind one is not open floor."""
        self._stations = layout.station_at.keys()
        self._lit = {cell for block in blocks if self._has_lights(block) for cell in self._gates(block)}
        self.entrances = [
            cell for gate in self._lit for cell in floor.ways_out(gate) if self.is_two_way(gate, cell)
        ]
        """The cells just behind the lights."""
        self.lines = {cell for gate in self._lit for cell in self.mouths[gate].waiting}
        self.kept_clear = {
            cell for mouth in self.mouths.values() for cell in self._way_on(mouth)
        } - self.lines
        """Nobody waits for a light on these, since robots come out of a passage over them."""
        self._lights: dict[tuple[Cell, Cell, float], Light] = {}

    def is_two_way(self, one: Cell, other: Cell) -> bool:
        """Whether the step between these cells is part of a two-way block."""
        if one not in self.block_at or other not in self.block_at:
            return False
        if one in self.inside or other in self.inside:
            return True
        move, lanes = self._floor.ground.move, self._layout.lanes
        return bool(lanes[move(one, other), one] and lanes[move(other, one), other])

    def entries(self, route: Sequence[Cell]) -> list[Entry]:
        entries: list[Entry] = []
        for at in range(1, len(route) - 1) if not self._lit.isdisjoint(route) else ():
            mouth = route[at]
            if mouth in self._lit and self.is_two_way(mouth, route[at + 1]):
                halt = at - 1
                while halt >= 0 and route[halt] not in self.inside and self._bars_an_exit(route[halt]):
                    halt -= 1
                if halt >= 0 and route[halt] not in self.inside:
                    end = at + 1
                    while end + 1 < len(route) and self.is_two_way(route[end], route[end + 1]):
                        end += 1
                    entries.append(Entry(halt, mouth, route[end]))
        return entries

    def light(self, entry: Entry, handling_s: float) -> Light:
        key = entry.mouth, entry.last, handling_s
        if key not in self._lights:
            self._lights[key] = self._time(entry, handling_s)
        return self._lights[key]

    def longest_period_s(self, handling_s: float) -> float:
        lights = (self.light(Entry(0, gate, gate), handling_s) for gate in self._lit)
        return max((light.period_s for light in lights), default=0.0)

    def _bars_an_exit(self, cell: Cell) -> bool:
        cells = cell, *self._floor.ground.touching.get(cell, ())
        return cell in self.kept_clear or any(one in self.block_at for one in cells)

    def _way_on(self, mouth: Mouth) -> set[Cell]:
        floor, ring, cells = self._floor, {mouth.exit}, {mouth.exit}
        for _ in range(_KEPT_CLEAR - 1):
            steps = ((cell, onward) for cell in ring for onward in floor.ways_out(cell))
            ring = {to for cell, to in steps if self._layout.lanes[floor.ground.move(cell, to), cell]}
            ring = {cell for cell in ring if cell not in self.block_at and cell not in mouth.waiting}
            cells |= ring
        return cells

    def steps_out_of_line(self) -> Iterator[tuple[Cell, Cell]]:
        """Those that lead into a light's line at its side, or round it."""
        for gate in self._lit:
            for cell, behind in pairwise((gate, *self.mouths[gate].waiting)):
                if behind in self._floor.ground.neighbours(cell):
                    sides = self._floor.reversed.ways_out(cell)
                    yield from (
                        (side, cell) for side in sides if side != behind and side not in self.block_at
                    )

    def _gates(self, block: Block) -> list[Cell]:
        """Its mouths, without those that open into a small room. Robots come out of that at any time."""
        least = min(self.depths.get(mouth.cell, 0) for mouth in block.mouths)
        return [mouth.cell for mouth in block.mouths if self.depths.get(mouth.cell, 0) == least]

    def _stops(self, block: Block) -> list[Cell]:
        """The cells of it at or beyond which a robot is served."""
        stations = [cell for cell in block.cells if cell in self._stations and cell in self.inside]
        return stations or [mouth.cell for mouth in block.mouths if mouth.cell not in self._gates(block)]

    def _has_lights(self, block: Block) -> bool:
        return len(block.mouths) > 1 or bool(self._stops(block))

    def is_a_door(self, block: Block) -> bool:
        return len(self._gates(block)) > 1 and not self._stops(block)

    def _time(self, entry: Entry, handling_s: float) -> Light:
        block, pace = self.block_at[entry.mouth], self.pace
        gates = self._gates(block)
        phases, turn = [self._phase(gate, block, handling_s) for gate in gates], gates.index(entry.mouth)
        lengths_s = [green_s + clear_s + pace.leg_s + _SLACK_S for green_s, clear_s in phases]
        green_s, clear_s = phases[turn]
        if self.is_a_door(block):  # one that turns off at a junction only has to be there before the next
            way = self._ways_from(entry.mouth, block).get(entry.last, (entry.mouth,))
            next_ways = self._ways_from(gates[(turn + 1) % len(gates)], block)
            if (junction := min(way, key=lambda cell: len(next_ways.get(cell, block.cells)))) in next_ways:
                there_s = self._drive_s(way[: way.index(junction) + 1]) - self._drive_s(next_ways[junction])
                green_s += clear_s - max(there_s, 0.0)
        gap_s = 2 * pace.drive_s(1)
        return Light(sum(lengths_s), sum(lengths_s[:turn]), green_s, gap_s, not self.is_a_door(block))

    def _phase(self, gate: Cell, block: Block, handling_s: float) -> tuple[float, float]:
        """For how long it is green, and how long the passage then takes to clear."""
        pace, ways = self.pace, self._ways_from(gate, block)
        clear_s = max(self._drive_s(ways[cell]) for cell in self._gates(block) if cell in ways)
        if self.is_a_door(block):
            return max(_LEAST_GREEN_S, _ALL_GREENS_S / len(self._gates(block)), clear_s), clear_s
        stops = [cell for cell in self._stops(block) if cell in ways]
        there_s = max(
            (self._drive_s(ways[cell]) + pace.leg_s * (cell in self.mouths) for cell in stops), default=0.0
        )
        return pace.drive_s(1), max(clear_s, 2 * there_s) + handling_s + 2 * pace.equipment.turn_s

    def _drive_s(self, way: Sequence[Cell]) -> float:
        ground, pace = self._floor.ground, self.pace
        drive_s = pace.drive_s(ground.along(way, pace.speed_m_s / pace.cell_m)[-1])
        return drive_s + len(ground.corners(way)) * pace.equipment.leg_overhead_s(pace.speed_m_s)

    def _ways_from(self, mouth: Cell, block: Block) -> dict[Cell, tuple[Cell, ...]]:
        ways: dict[Cell, tuple[Cell, ...]] = {mouth: (mouth,)}
        reached = [mouth]
        for cell in reached:
            for onward in self._floor.ways_out(cell):
                if onward not in ways and self.block_at.get(onward) is block:
                    ways[onward] = (*ways[cell], onward)
                    reached.append(onward)
        return ways

    def _find_depths(self) -> dict[Cell, int]:
        floor, rooms = self._floor, list(map(self._room_behind, self.mouths))
        largest = min(max(map(len, rooms), default=0) - 1, _LARGEST_POCKET)
        cramped = {*self.block_at, *(cell for room in rooms if len(room) <= largest for cell in room)}
        reached = [cell for cell in self.mouths if not cramped.issuperset(floor.ways_out(cell))]
        reached = reached or list(self.mouths)
        depths = dict.fromkeys(reached, 0)
        for cell in reached:
            for before in floor.reversed.ways_out(cell):
                if before not in depths and before in cramped:
                    depths[before] = depths[cell] + 1
                    reached.append(before)
        return depths

    def _room_behind(self, mouth: Cell) -> list[Cell]:
        """What a robot can reach without entering a block, until that is too much for a small room."""
        reached = [mouth]
        for cell in reached:
            ways = self._floor.ways_out(cell)
            reached += [one for one in ways if one not in self.block_at and one not in reached]
            if len(reached) > _LARGEST_POCKET + 1:
                break
        return reached[1:]


@lru_cache(maxsize=4)
def passages_of(floor: Floor, equipment: Equipment) -> TwoWayPassages:
    """Those of a site with solid robots. All parts of a process share them."""
    pace = _in_passages(usual_pace(equipment, floor.cell_m, 0.0))
    return TwoWayPassages(floor, layout_of(floor, equipment), pace)


def _in_passages(pace: Pace) -> Pace:
    """That of the slowest vehicle, where two may meet head on. All robots time the lights by it."""
    equipment = pace.equipment
    assert equipment.traffic is not UNSET
    if equipment.traffic.slowest_m_s is not UNSET:
        pace = replace(pace, speed_m_s=equipment.traffic.slowest_m_s)
    if equipment.scanner is UNSET:
        return pace
    speed_m_s = min(pace.speed_m_s, SafeSpeeds.of(equipment).head_on_m_s)
    return replace(pace, speed_m_s=speed_m_s, sense_s=_CREEP_S)
