"""How fast a vehicle may drive each part of a step. `model/safe_speeds.py` derives the speeds.

A step is the straight drive between the middles of two cells, and its *rivals* are the steps nearby. Of two
steps that cross or merge, the one with the lower *rank* creeps, and both do if their ranks are equal. A lane
ranks above any other step, and a lane along the main axis of its nearest junction ranks highest. Two lanes
that belong to one crossing with an owner both creep, unless that has granted the passage. So of any two
rivals at least one creeps, and of two vehicles at least one creeps on every step.

Steps that point at each other have a limit instead, and so has a step before a bend that hides the track.
Places are complex numbers of metres. A rival is turned and shifted so that the step runs from 0 along x.
"""

from cmath import phase, rect
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from math import ceil, cos, inf, pi, sin
from typing import NamedTuple

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import layout_of
from skerry.floors.layout.crossings import Crossings, through_lanes
from skerry.floors.waypoints import node_at
from skerry.model.equipment import Equipment
from skerry.model.orders import ON_A_POINT_M, SLIGHT_BEND_RAD
from skerry.model.safe_speeds import SafeSpeeds

LEAST_M = 0.002
"""A shorter step, such as an elevator's, has no direction."""

_LONGEST_STEP = 1.5  # in cells
_PARALLEL_RAD = 0.01
_KNOT_MM = 3300  # a crossing's grant reaches so far along tracks. All robots must agree, so it is an integer
_JUNCTION_STEPS = 8  # a step that is further from a junction takes no rank from it

Profile = tuple[tuple[float, float], ...]
"""The parts of a step, in order. Each ends so many metres from the step's start, and has a speed limit."""


class Step(NamedTuple):
    granted: Profile
    """With a passage: the crossing's grant if `needs_a_grant`, and otherwise a confirmed plan."""
    creeping: Profile
    """With a confirmed plan, and no grant."""
    wary: Profile
    """While robots may have different plans. Any rival may then be a lane, and have the main axis.
    Another may even come out of an aisle that this plan lacks, so the whole step is a creep."""
    is_crossed: bool
    """It is a track, and another crosses or joins it within sight of its start."""
    crossing: Cell | None = None
    """On tracks, the one whose grant is valid for it."""

    @property
    def needs_a_grant(self) -> bool:
        return self.granted != self.creeping


class _Rank(NamedTuple):
    is_a_lane: bool = False
    is_main: bool = False
    # On tracks, several lanes that are not the main one may meet. These two spare one of them its creep.
    runs_through: bool = False
    axis: int = 0


class _Zone(NamedTuple):
    from_m: float
    to_m: float
    limit_m_s: float


class Limits:
    """Its tables are filled as steps are asked for, and are bounded by the floor."""

    def __init__(self, floor: Floor, equipment: Equipment, crossings: Crossings) -> None:
        self.floor = floor
        self.speeds = speeds = SafeSpeeds.of(equipment)
        self._ground, self._crossings = floor.ground, crossings
        self._lanes = layout_of(floor, equipment).lanes
        self._runs_through = through_lanes(floor, layout_of(floor, equipment))
        self._body_m = speeds.scanner.body_m
        self._error_m = 2 * speeds.scanner.position_error_m
        self._seen_m = speeds.scanner.smallest_m + speeds.scanner.side_m - self._error_m
        """A body whose middle is nearer than this to a vehicle's line is in its field, at any size."""
        self._middles: dict[Cell, complex] = {}
        self._unseen: dict[Cell, tuple[tuple[float, float], ...]] = {}
        self._places: dict[Cell, list[Cell]] = {}
        self._nearest: dict[Cell, Cell | None] = {}
        self._steps: dict[int, Step] = {}
        self._kinds: dict[Step, Step] = {}

    def middle(self, cell: Cell) -> complex:
        if (middle := self._middles.get(cell)) is None:
            node = node_at(self.floor, cell)
            middle = self._middles[cell] = complex(node.x, node.y)
        return middle

    def step(self, origin: Cell, goal: Cell) -> Step:
        if (step := self._steps.get(key := origin * self._ground.size + goal)) is None:
            step = self._derive(origin, goal)
            step = self._steps[key] = self._kinds.setdefault(step, step)
        return step

    def turns(self, before: Cell, cell: Cell, after: Cell) -> bool:
        """Whether a vehicle stops on the cell to turn. A beacon may name cells of another plan."""
        if not self.floor.tracks:
            return cell - before != after - cell
        if max(before, cell, after) >= self._ground.size:
            return False
        middle = self.middle(cell)
        return not rolls(phase(middle - self.middle(before)), phase(self.middle(after) - middle))

    def passing_by(self, cell: Cell, off_m: float) -> list[float]:
        """The headings of the paths that lead through the circle of a vehicle which turns so far off this
        cell's middle, and from which its body may not be seen."""
        if (paths := self._unseen.get(cell)) is None:
            paths = self._unseen[cell] = self._unseen_paths(cell)
        return [heading for room_m, heading in paths if room_m < off_m]

    def turning_places(self, cell: Cell) -> list[Cell]:
        """The other cells on which a vehicle could turn into one whose nearest cell is this one.

        Any cell that is not free may be in an aisle that has been closed with a vehicle in it."""
        if (cells := self._places.get(cell)) is None:
            reach_m = 2 * self.speeds.scanner.turn_radius_m + self._error_m + ON_A_POINT_M
            near = self._ground.within(cell, reach_m / self.floor.cell_m + _LONGEST_STEP / 2)
            cells = self._places[cell] = [one for one in near if one != cell]
        return cells

    def may_have_a_corner_beside(self, cell: Cell, place: complex, heading: float) -> bool:
        """Whether another may have turned a corner up to the side of a vehicle that stands here."""
        needed_m = self._body_m + self.speeds.scanner.sweep_m + self._error_m + ON_A_POINT_M
        others = (other for other in self.turning_places(cell) if self.floor.free.flat[other])
        runs = ((self.middle(other) - place) * rect(1, -heading) for other in others)
        least_m = self._seen_m - ON_A_POINT_M
        return any(abs(run.real) < self._body_m and least_m < abs(run.imag) < needed_m for run in runs)

    def gives_way(self, origin: Cell, goal: Cell) -> bool:
        """Whether a vehicle on this step creeps across a main axis, or drives against a lane."""
        rank = self._rank(origin, goal)
        return not rank.is_a_lane or (not rank.is_main and len(self.step(origin, goal).creeping) > 1)

    def neighbours(self, cell: Cell) -> list[Cell]:
        """The free cells that a step joins to this one, in either direction."""
        near = self._ground.neighbours(cell) if self.floor.tracks else self._ground.within(cell, 1)
        return [other for other in near if self.floor.free.flat[other]]

    def lanes_out(self, cell: Cell) -> list[Cell]:
        return [one for one in self.neighbours(cell) if self._lanes.item(self._ground.move(cell, one), cell)]

    def _derive(self, origin: Cell, goal: Cell) -> Step:
        start, speeds = self.middle(origin), self.speeds
        length_m = round(abs(run := self.middle(goal) - start), 9)
        top_m_s = speeds.top_m_s
        if self.floor.tracks:
            limit = self._ground.steps.limit.item(origin, self._ground.move(origin, goal))
            top_m_s = min(top_m_s, limit * self.floor.cell_m, self._round_a_bend_m_s(origin, goal))
        always, ungranted = [_Zone(0, length_m, top_m_s)], list[_Zone]()
        unconfirmed = [_Zone(0, length_m, speeds.crawl_m_s)]
        rank, in_line = self._rank(origin, goal), self._in_line(origin, goal)
        crossing = self._crossing_for(origin, goal)
        for rival in self._rivals(origin, goal) if length_m >= LEAST_M else ():
            first, last = ((self.middle(cell) - start) * length_m / run for cell in rival)
            if abs(last - first) < LEAST_M:
                continue
            its_rank, angle = self._rank(*rival), abs(phase(last - first))
            if rival[::-1] in in_line or angle >= pi - SLIGHT_BEND_RAD:
                if its_rank.is_a_lane or not rank.is_a_lane:
                    is_against = its_rank.is_a_lane and not rank.is_a_lane
                    limit_m_s = speeds.against_a_lane_m_s if is_against else speeds.head_on_m_s
                    always += self._facing(first, last, limit_m_s, is_in_line=rival[::-1] in in_line)
            elif rival not in in_line and angle > _PARALLEL_RAD:
                is_owned = crossing is not None and crossing == self._crossing_for(*rival)
                if rank.is_a_lane and its_rank.is_a_lane and is_owned:
                    zones = ungranted
                else:
                    zones = always if rank <= its_rank else unconfirmed
                zones += self._creep(length_m, first, last, (origin, goal), rival)
        wanted = always, always + ungranted, always + ungranted + unconfirmed
        granted, creeping, wary = (_profile(zones, length_m) for zones in wanted)
        near = self._steps_near(origin, speeds.sight_m) if self.floor.tracks else ()
        is_crossed = any(step not in in_line and step[::-1] not in in_line for step in near)
        return Step(granted, creeping, wary, is_crossed, crossing if self.floor.tracks else None)

    def _crossing_for(self, origin: Cell, goal: Cell) -> Cell | None:
        """The crossing with an owner to which a step belongs. On tracks, that is the nearest."""
        owners = self._crossings.owners
        if goal in owners or not self.floor.tracks:
            return goal if goal in owners else None
        if origin in owners:
            return origin
        if goal not in self._nearest:
            near = self._ground.within(goal, 2 * _KNOT_MM / 1000 / self.floor.cell_m)
            runs = ((1000 * (self.middle(one) - self.middle(goal)), one) for one in near if one in owners)
            squares = sorted((round(run.real) ** 2 + round(run.imag) ** 2, one) for run, one in runs)
            self._nearest[goal] = squares[0][1] if squares and squares[0][0] <= _KNOT_MM**2 else None
        return self._nearest[goal]

    def _rank(self, origin: Cell, goal: Cell) -> _Rank:
        ground = self._ground
        if not self._lanes.item(ground.move(origin, goal), origin):
            return _Rank()
        junction, towards = self._nearest_junction(origin, goal)
        move = ground.move(junction, towards)
        axis = min(move, ground.opposite(move))
        is_main = self._crossings.main_axes.item(junction) == axis
        if not self.floor.tracks:
            return _Rank(is_a_lane=True, is_main=is_main)
        return _Rank(True, is_main, bool(self._runs_through.item(axis, junction)), axis)

    def _nearest_junction(self, origin: Cell, goal: Cell) -> tuple[Cell, Cell]:
        """With its neighbour on the way to this step. It is the step's own end if no junction is near."""
        ends = [(goal, origin), (origin, goal)]
        for _ in range(_JUNCTION_STEPS + 1 if self.floor.tracks else 0):
            for side, (cell, before) in enumerate(ends):
                if len(around := self.neighbours(cell)) > 2:
                    return cell, before
                if len(around) == 2:
                    ends[side] = sum(around) - before, cell
        return goal, origin

    def _rivals(self, origin: Cell, goal: Cell) -> Iterator[tuple[Cell, Cell]]:
        """They include steps against an arrow, since a vehicle may back up or be found anywhere."""
        floor, ground = self.floor, self._ground
        if floor.tracks:
            reach_m = self.speeds.sight_m + self._body_m + _LONGEST_STEP * floor.cell_m
            yield from {*self._steps_near(origin, reach_m), *self._steps_near(goal, reach_m)} - {
                (origin, goal)
            }
            return
        yield from ((cell, goal) for cell in self.neighbours(goal) if cell not in (origin, 2 * goal - origin))
        for _ in range(1 + ceil(self.speeds.sight_m / floor.cell_m)):
            yield goal, origin
            origin, goal = goal, ground.straight_on(origin, goal)
            if goal not in self.neighbours(origin):
                return

    def _steps_near(self, cell: Cell, reach_m: float) -> list[tuple[Cell, Cell]]:
        floor, radius = self.floor, reach_m / self.floor.cell_m
        near = (one for one in (cell, *self._ground.within(cell, radius)) if floor.free.flat[one])
        return [(one, other) for one in near for other in self.neighbours(one)]

    def _unseen_paths(self, cell: Cell) -> tuple[tuple[float, float], ...]:
        """Each with the room between it and the circle, if that is little, and with its heading."""
        scanner, middle = self.speeds.scanner, self.middle(cell)
        seen_m = self._seen_m - ON_A_POINT_M
        lines = [] if self.floor.tracks else [(self.floor.cell_m, 0.0)]
        reach_m = 2 * self._body_m + _LONGEST_STEP * self.floor.cell_m
        for one, other in self._steps_near(cell, reach_m) if self.floor.tracks else ():
            if (length_m := abs(run := self.middle(other) - self.middle(one))) >= LEAST_M:
                place = (middle - self.middle(one)) * length_m / run
                if abs(place.imag) > seen_m and max(-place.real, place.real - length_m) < 1.5 * self._body_m:
                    lines.append((abs(place.imag), phase(run)))
        needed_m = self._body_m + scanner.sweep_m + self._error_m
        return tuple(
            (far_m - needed_m, heading) for far_m, heading in lines if far_m < needed_m + ON_A_POINT_M
        )

    def _rolls_on(self, origin: Cell, goal: Cell) -> Iterator[tuple[Cell, Cell, float]]:
        """The steps within sight that a vehicle can take next without a stop, and how far each begins."""
        stack = [(origin, goal, 0.0)]
        while stack:
            before, cell, far_m = stack.pop()
            run = self.middle(cell) - self.middle(before)
            for onward in self.neighbours(cell) if far_m < 2 * self.speeds.sight_m else ():
                next_run = self.middle(onward) - self.middle(cell)
                if min(abs(run), abs(next_run)) >= LEAST_M and rolls(phase(run), phase(next_run)):
                    yield cell, onward, far_m
                    stack.append((cell, onward, far_m + abs(next_run)))

    def _in_line(self, origin: Cell, goal: Cell) -> set[tuple[Cell, Cell]]:
        """The steps on which vehicles follow one another. A grid's need no list, since they are parallel."""
        if not self.floor.tracks:
            return set()
        ahead = {(one, other) for one, other, _ in self._rolls_on(origin, goal)}
        return {(origin, goal), *ahead, *((other, one) for one, other, _ in self._rolls_on(goal, origin))}

    def _round_a_bend_m_s(self, origin: Cell, goal: Cell) -> float:
        """The vehicle must be able to stop for the nearest body on its track that its field can miss."""
        end = self.middle(goal)
        run, seen_m, hidden_m = end - self.middle(origin), self._seen_m, inf
        for one, other, far_m in self._rolls_on(origin, goal):
            first, last = (abs(((self.middle(cell) - end) * abs(run) / run).imag) for cell in (one, other))
            if first < seen_m <= last:
                share = (seen_m - first) / (last - first)
                hidden_m = min(hidden_m, far_m + share * abs(self.middle(other) - self.middle(one)))
        return self.speeds.before_a_body_m_s(hidden_m)

    def _facing(self, first: complex, last: complex, limit_m_s: float, *, is_in_line: bool) -> list[_Zone]:
        """The part from which a vehicle on the rival could be in sight."""
        width_m = inf if is_in_line else self._body_m * breadth(phase(first - last)) + self._error_m
        if min(abs(first.imag), abs(last.imag)) >= width_m and first.imag * last.imag > 0:
            return []
        return [_Zone(last.real - self.speeds.sight_m, first.real, limit_m_s)]

    def _creep(
        self, length_m: float, first: complex, last: complex, own: tuple[Cell, Cell], rival: tuple[Cell, Cell]
    ) -> list[_Zone]:
        """There is none unless a creep would fall on both steps, and one of them leads towards the other."""
        its_length_m, angle = abs(last - first), abs(phase(last - first))
        its_crossing_m = its_length_m * first.imag / (first.imag - last.imag)
        crossing_m = (first + (last - first) * its_crossing_m / its_length_m).real
        creep = self.speeds.creep(angle)
        if max(crossing_m, its_crossing_m) < LEAST_M:
            return []
        if its_crossing_m - creep.to_m <= 0 or its_crossing_m - creep.from_m >= its_length_m:
            return []
        return [_Zone(crossing_m - creep.from_m, crossing_m - creep.to_m, creep.limit_m_s)]


def rolls(heading_rad: float, next_rad: float) -> bool:
    """Whether a vehicle changes from one heading to the other without a stop."""
    return cos(next_rad - heading_rad) >= cos(SLIGHT_BEND_RAD)


def breadth(angle_rad: float) -> float:
    """Of a square that is turned so far, in sides."""
    return abs(sin(angle_rad)) + abs(cos(angle_rad))


def _profile(zones: list[_Zone], length_m: float) -> Profile:
    """Wherever zones overlap, the lowest limit holds. A part that would be tiny joins the slower side."""
    inside = {round(at_m, 4) for zone in zones for at_m in zone[:2] if LEAST_M < at_m < length_m - LEAST_M}
    parts: list[tuple[float, float]] = []
    begins_m = 0.0
    for from_m, to_m in pairwise([0.0, *sorted(inside), length_m]):
        at_m = (from_m + to_m) / 2
        limit_m_s = min(zone.limit_m_s for zone in zones if zone.from_m <= at_m <= zone.to_m)
        if parts and (limit_m_s == parts[-1][1] or min(to_m - from_m, from_m - begins_m) < 2 * LEAST_M):
            parts[-1] = to_m, min(limit_m_s, parts[-1][1])
        else:
            parts.append((to_m, limit_m_s))
            begins_m = from_m
    return tuple(parts)


limits_of = lru_cache(maxsize=4)(Limits)
"""All robots of a process share them."""
