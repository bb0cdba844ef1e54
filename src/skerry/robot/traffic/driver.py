"""Follows one route, notices when another robot blocks it, and finds a way round.

A robot sees only that a cell beside it is taken. It can't tell one that is about to drive on from one that is
dead, except by waiting. So a cell on which it has seen a robot stand for t seconds costs a route 3 + 5t
seconds, which fade once that cell is out of sight. It plans again and again while it is blocked. So it
first waits, then changes lanes, and in the end backs out against a lane. Once `obstacles` says that the
other stays, any way round it is better, whatever that costs.
Random waits keep two robots from mirroring each other for ever.
"""

from bisect import bisect_right
from collections.abc import Callable, Collection, Mapping, Sequence
from math import inf
from random import Random

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.floors.ground import ANY_HEADING
from skerry.floors.layout import BARRED, STEP_COST, Role
from skerry.model.ports import Route, Vehicle, VehicleState
from skerry.robot.traffic.obstacles import Obstacles
from skerry.robot.traffic.road_map import RoadMap
from skerry.robot.traffic.trail import Trail

_PATIENCE = 0.2  # of the time that it takes to move up by one cell
_UNSEEN_S = 1.0  # a vehicle that has turned and can't start for so long is blocked, even if it sees nothing
_STANDING_S, _STANDING_FACTOR = 3.0, 5
_REMEMBERED_S = 30.0
_PARKED_REMEMBERED_S = 200.0
_WRONG_WAY_S = 60.0  # the cost of a robot that it has met while driving against a lane
_DEAREST_S = 180.0
_LEAD = 2  # cells that a vehicle may have taken since its last report
_OPEN_COST = 4 * STEP_COST
_CROWDED_COST = 2 * STEP_COST
_MOST_HELD = 4
_SALTS = 1 << 16


class Driver:
    def __init__(
        self, road_map: RoadMap, vehicle: Vehicle, random: Random, state: VehicleState, now: float
    ) -> None:
        self.road_map = road_map
        self.random = random
        self.state = state
        self.now = now
        self.here: Cell = state.cell
        """The last cell that the vehicle holds."""
        self.route: Route = ()
        self.blocker: Cell | None = None
        """The next cell of the route, while the vehicle stands and another has that cell."""
        self.moved_at = self.blocked_at = -inf
        self.saw_life_at = -inf
        """When a robot last came or left beside it as it stood."""
        self.trail = Trail(road_map.floor.apart_m, state.cell, now)
        self.obstacles = Obstacles()
        self.crowded: Collection[Cell] = ()
        self.due = inf
        self._vehicle = vehicle
        self._at = 0  # the place of `here` in the route
        self._corners: list[int] = []
        self._along: Sequence[float] = ()
        self._heading = ANY_HEADING
        self._goal: Cell | None = None
        self._line: Sequence[Cell] = ()
        self._barred: Cell | None = None
        self._set_off_at = -inf  # when it last moved, or was given another cell to move to
        self.pace = replace(road_map.pace, speed_m_s=min(road_map.pace.speed_m_s, state.speed_m_s))
        """Its own, if that is slower than the usual one. It takes the others to be as slow."""
        self._unseen_s = _UNSEEN_S + self.pace.drive_s(1) + 2 * road_map.equipment.turn_s
        self._patience_s = _PATIENCE * self.pace.drive_s(1)
        self._shunned: dict[Cell, tuple[float, float]] = {}  # at a cost of so many seconds, and until when
        self._hurries_from: Cell | None = None
        self._salt = 0
        self._minds_parking_until = -inf
        self._router = road_map.router
        self._plan_at = inf
        self._stopped_at: dict[Cell, float] = {}  # by the cell of the robot that was in its way
        self._seen: dict[Cell, tuple[float, float]] = {}  # when a robot was first and last seen there

    @property
    def stands(self) -> bool:
        return self.state.cell == self.here

    @property
    def has_arrived(self) -> bool:
        return self.stands and self.route[-1:] == (self.here,) and self.state.goal is None

    @property
    def can_drive(self) -> bool:
        state = self.state
        holds_still = state.held and state.recalled_to is None
        is_kept = (state.halted or state.is_at_a_door) and not state.stalled
        return not (state.handling or holds_still or is_kept)

    @property
    def has_a_neighbour(self) -> bool:
        return any(cell in self.road_map.ground.around(self.here) for cell in self.state.sight)

    @property
    def hold_ups(self) -> int:
        """On how many cells robots have been in its way, since it last got anywhere."""
        return sum(at >= self.trail.since for at in self._stopped_at.values())

    def ahead(self, steps: int) -> Cell | None:
        return self.route[self._at + steps] if self._at + steps < len(self.route) else None

    def to_go_s(self, state: VehicleState) -> float | None:
        """To the end of the route if nobody is in the way, by a report that it has yet to observe."""
        route = self.route
        try:
            at = route.index(state.cell, max(0, self._at - _MOST_HELD))
        except ValueError:
            return None
        turns = len(self._corners) - bisect_right(self._corners, at)
        drive_s = (self._along[-1] - self._along[at]) * self.road_map.floor.cell_m / state.speed_m_s
        return drive_s + (turns + 0.5) * self.road_map.equipment.leg_overhead_s(state.speed_m_s)

    def clears_at(self) -> float:
        """When its route will have ended, or led clear of where it has lingered, if nobody blocks it."""
        trail, pace, at, began = self.trail, self.road_map.pace, self.now, self._at
        for place in range(self._at, len(self.route)):
            is_clear = trail.since_on(self.route[place], self.now) > (2 * trail.since + self.now) / 3
            if is_clear or place in self._corners or place == len(self.route) - 1:
                at += pace.equipment.turn_s + pace.drive_s(self._along[place] - self._along[began])
                began = place
            if is_clear:
                break
        return at

    def will_pass(self, cell: Cell) -> bool:
        return cell in self.route[self._at :]

    def first_saw(self, cell: Cell) -> float:
        return self._seen[cell][0]

    def has_seen(self, cell: Cell) -> bool:
        return cell in self._seen

    def is_past(self, at: float) -> bool:
        """If not, it asks to be woken then."""
        if self.now < at:
            self.due = min(self.due, at)
        return self.now >= at

    def observe(self, state: VehicleState, now: float) -> None:
        if state.cell == self.state.cell == self.here and state.sight != self.state.sight:
            self.saw_life_at = now
        before, self.state, self.now, self.due = self.here, state, now, inf
        self.here = state.cell if state.stop_cell is None else state.stop_cell
        if self.here != before or not (self.stands and self.can_drive) or self.moved_at == -inf:
            self.moved_at = self._set_off_at = now
        if self.here != before:
            self._hurries_from = None
        self.trail.extend(self.here, now)
        self._keep_to_the_route()
        blocker = self.ahead(1) if self.stands and self.can_drive else None
        if blocker is not None and blocker not in state.sight:
            sees = state.stop_cell is not None  # any other vehicle finds its own way
            blocker = (
                blocker if sees and self.is_past(self._set_off_at + self._unseen_s + self._creep_s) else None
            )
        if blocker != self.blocker:
            self.blocker, self.blocked_at = blocker, now
            if blocker is not None:
                self._stopped_at = {
                    cell: at for cell, at in self._stopped_at.items() if at >= self.trail.since
                }
                self._stopped_at[blocker] = now
            self._plan_at = now + self._patience_s * self.random.uniform(0.5, 1.5)
        self.obstacles.observe(blocker, now)
        self._remember(state.sight if blocker is None else (*state.sight, blocker))

    def head_for(self, goal: Cell, line: Sequence[Cell] = (), barred: Cell | None = None) -> None:
        """Where the route first meets the `line`, it goes on along that. It avoids `barred` if it can."""
        self._goal, self._line, self._barred = goal, line, barred
        self._router, self._salt = self.road_map.router, self.random.randrange(1, _SALTS)
        self._plan(self._committed())

    def escape_to(self, goal: Cell) -> None:
        self._goal, self._line, self._barred = goal, (), None
        self._router, self._salt = self.road_map.escape_router, 0
        self._plan(self._committed())

    def move_up(self, cells: Sequence[Cell]) -> None:
        """Along these cells, of which the vehicle holds the first."""
        self._goal, self._line, self._barred = cells[-1], cells, None
        self._follow(tuple(cells))

    def hurry_off(self) -> None:
        """A route from here begins with two cells straight on, if it can. That frees this cell soonest."""
        self._hurries_from = self.here

    def shun(self, cell: Cell, cost_s: float) -> None:
        """For a while, routes avoid this cell if that costs them less than so much."""
        self._shunned = {one: shunned for one, shunned in self._shunned.items() if self.now < shunned[1]}
        self._shunned[cell] = cost_s, self.now + _REMEMBERED_S

    def get_round(self, choose_goal: Callable[[], Cell] | None = None) -> None:
        """Plans again, if it has been blocked for long enough."""
        if self.blocker is None or not self.is_past(self._plan_at):
            return
        if not self.road_map.layout.lanes[self._heading, self.here]:  # whoever keeps to the lane goes first
            self.shun(self.blocker, _WRONG_WAY_S)
        if self.road_map.roles[self.blocker] == Role.PARKING:
            self._minds_parking_until = self.now + _PARKED_REMEMBERED_S
        if choose_goal:
            self._goal = choose_goal()
        self._plan_at = self.now + self._patience_s * self.random.uniform(0.7, 1.7)
        self.is_past(self._plan_at)
        self._plan([self.here])

    def ways_out(self, count: int) -> dict[Cell, float]:
        """So many cells, with the seconds that it would cost to escape to each, the cheapest first."""
        costs = self.road_map.escape_router.nearest(self.here, self._heading, self._tolls(), count)
        per_s = self._cost_per_s
        return {cell: cost / per_s for cell, cost in costs.items()}

    @property
    def _cost_per_s(self) -> float:
        return STEP_COST * self.state.speed_m_s / self.road_map.floor.cell_m

    @property
    def _creep_s(self) -> float:
        """By how much its last step takes longer than one of a grid. It may seem to stand for that long."""
        length = self._along[self._at] - self._along[self._at - 1] if self._at else 1
        return max(length - 1, 0) * self.road_map.floor.cell_m / self.state.speed_m_s

    def _keep_to_the_route(self) -> None:
        """The vehicle may have been towed or pushed, or have passed the cell at which a new route began."""
        if not self.route:
            return
        try:
            self._at = self.route.index(self.here, self._at)
        except ValueError:
            if self.state.stop_cell is not None or self.state.goal is None:
                self._plan([self.here])
            return
        if self.stands and (onward := self.ahead(1)) is not None:
            self._heading = self.road_map.ground.move(self.here, onward)
            if self.state.goal is None:  # a new plan, or the end of a hold, has cleared it
                self._vehicle.follow(self.route[self._at :])
        elif self._at:
            self._heading = self.road_map.ground.heading_after(self.route[self._at - 1], self.here)

    def _remember(self, taken: Sequence[Cell]) -> None:
        now, seen, cell = self.now, self._seen, self.state.cell
        if seen or self.obstacles:
            beside = [cell, *self.road_map.ground.neighbours(cell)]
            self.obstacles.forget(one for one in beside if one not in taken)
            for gone in [
                one
                for one, (_, last_at) in seen.items()
                if one not in taken and (one in beside or now > last_at + _REMEMBERED_S)
            ]:
                del seen[gone]
        for one in taken:
            seen[one] = seen[one][0] if one in seen else now, now

    def _tolls(self) -> dict[Cell, int]:
        per_s = self._cost_per_s
        costs_s = {cell: cost_s for cell, (cost_s, until) in self._shunned.items() if self.now < until}
        for cell, (first_at, last_at) in self._seen.items():
            cost_s = _STANDING_S + _STANDING_FACTOR * (last_at - first_at)
            costs_s[cell] = costs_s.get(cell, 0.0) + cost_s * cost_s / (cost_s + self.now - last_at)
        tolls = dict.fromkeys(self.crowded, _CROWDED_COST) | {
            cell: min(BARRED - 1, int(per_s * min(_DEAREST_S, cost_s))) for cell, cost_s in costs_s.items()
        }
        tolls |= {cell: BARRED - 1 for cell in self.obstacles.staying if cell != self._goal}
        return tolls | dict.fromkeys(self._forbidden, BARRED) if self._forbidden else tolls

    @property
    def _forbidden(self) -> Collection[Cell]:
        cells = self.road_map.ground.only_for_empty
        return cells if self.state.deck is not None and self.here not in cells else ()

    def _committed(self) -> list[Cell]:
        """The cells with which a new route has to begin."""
        if self.stands and self.here == self._hurries_from and self._heading != ANY_HEADING:
            ground, costs = self.road_map.ground, self.road_map.layout.costs
            onward = ground.onward(self.here, self._heading)
            if (
                costs[self._heading, self.here] <= _OPEN_COST
                and costs[ground.heading_after(self.here, onward), onward] <= _OPEN_COST
                and onward not in self._seen
            ):
                return [self.here, onward, ground.straight_on(self.here, onward)]
        if self.stands or self.ahead(0) != self.here:
            return [self.here]
        return list(self.route[self._at : self._at + 1 + _LEAD])

    def _plan(self, first: list[Cell]) -> None:
        assert self._goal is not None
        ground, tolls = self.road_map.ground, self._tolls()
        heading = ground.heading_after(first[-2], first[-1]) if len(first) > 1 else self._heading
        cells = [] if self._barred is None else self._search(first, heading, tolls | {self._barred: BARRED})
        cells = cells or self._search(first, heading, tolls) or first
        for place in range(max(1, len(first) - 1) if len(cells) > 1 else 0, len(cells)):
            if cells[place] in self._line:
                along = self._line[self._line.index(cells[place]) :]
                if place == len(cells) - 1 or self.obstacles.staying.isdisjoint(along[:-1]):
                    cells[place:] = along
                    break
        self._follow(tuple(cells))

    def _search(self, first: list[Cell], heading: int, tolls: Mapping[Cell, int]) -> list[Cell]:
        assert self._goal is not None
        self._router.minds_parking = self.now < self._minds_parking_until
        cells = self._router.route(first[-1], heading, self._goal, tolls, self._salt)
        return cells and first[:-1] + cells

    def _follow(self, route: Route) -> None:
        if route != self.route[self._at :]:
            if route[1:2] != (self.ahead(1),):
                self.blocker, self._set_off_at = None, self.now
            self.route, self._at = route, 0
            self._corners = self.road_map.ground.corners(route)
            self._along = self.road_map.ground.along(route, self.state.speed_m_s / self.road_map.floor.cell_m)
            self._vehicle.follow(route)
