"""The floor in the vehicle's terms: which cell it is on, which way it is to take, and that way's nodes.

A vehicle that is in an aisle as that is closed has to be led out by the floor as it was. So the aisles that
were open when it was last routed, or before the last change of the floor, are kept on the disk.
"""

import cmath
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import count, takewhile
from math import inf

import numpy as np
from msgspec.structs import replace

from skerry.fleet_orders.barred_ways import without
from skerry.floors.floor import UNREACHABLE, Cell, Floor
from skerry.floors.graph import Edge, Graph, Node
from skerry.floors.routes import route
from skerry.floors.waypoints import Waypoint, cell_near, node_at, waypoints
from skerry.model.orders import Point
from skerry.model.ports import Disk, DiskError
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050.ids import FEWEST_DIGITS, Ids, Kind
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.writer import ON_A_NODE_M

_AISLES_KEY = "aisles"
_STOPS_SHORT_M = 1.0  # a vehicle decides for itself when it has reached a node
_INTO_A_STATION_M = 3.0  # as far as a fork may take it in a lift
_ON_A_TRACK_M = 0.3
_AVOIDED_S = 300.0
_MOST_AVOIDED = 32
_FIRST_MADE_UP = 8 * 10 ** (FEWEST_DIGITS - 1)  # no node id from `Ids.new` begins with an 8
_MOST_CELLS = 10**7


class Chart:
    def __init__(self, floor: Floor, config: Vda5050, ids: Ids, memory: Disk) -> None:
        self.floor = floor
        self.headings_rad: Mapping[Cell, float] = {}
        self.most_m_s = inf
        """In an order that the driver makes itself."""
        self.paused: frozenset[Cell] = frozenset()
        """The cells of the places that an operator has paused. No way leads into them."""
        self._origin_m = complex(*config.origin_m)
        self._map_id = config.map_id
        self._ids = ids
        self._memory = memory
        self._stored = memory.load().get(_AISLES_KEY, b"")
        self._stored_floor: Floor | None = None
        self._routed_on = _with_aisles(floor, self._stored)
        self._added = floor  # the last floor whose aisles were added to that
        self._avoided: list[tuple[float, Sequence[Cell]]] = []  # until when, and a stretch from its near end

    def locate(
        self, state: State, ahead: Sequence[Cell], lifted_at: Cell | None, *, has_worked: bool
    ) -> Cell | None:
        """`ahead` are the cells that have been released to it, and `lifted_at` that of a lift that it has not
        left since. One that `has_worked` for this robot is known to have the right origin."""
        if (at_m := state.at_m) is None or not self.has_the_map_of(state):
            return None
        own = at_m - self._origin_m
        expected = ahead or ([] if lifted_at is None else [lifted_at])  # nodes may share a position
        cell = cell_near(self.floor, own.real, own.imag, state.map_id, state.last_node_id, expected)
        if self._added is not self.floor:
            self._add_aisles(cell)
        self._store_aisles()
        beside = (
            [] if cell is None else self.floor.ground.within(cell, 1.5 + _STOPS_SHORT_M / self.floor.cell_m)
        )
        if not state.driving and state.last_node_id:
            named = [one for one in (*ahead, *beside) if self.node(one).id == state.last_node_id]
            if (reached := self._nearest(state, named, _STOPS_SHORT_M)) is not None:
                return reached
        if cell is not None and (self.floor.reachable[cell] or self._routed_on.reachable[cell]):
            return cell
        # A lift may move it off the floor, into the belt or the chute, and a drive may cut a corner.
        stations = [self.floor.cell_of(one) for one in (*self.floor.induct_ids, *self.floor.eject_ids)]
        found = (
            self._nearest(state, [] if lifted_at is None else [lifted_at], _INTO_A_STATION_M),
            self._nearest(state, stations, self.floor.cell_m),
            self._nearest(state, [*ahead, *beside] if has_worked else [], self.floor.cell_m),
            self._nearest(state, stations if has_worked else [], _INTO_A_STATION_M),
        )
        return next((one for one in found if one is not None), None)

    def has_the_map_of(self, state: State) -> bool:
        """A vehicle may leave its map's id out only if the floor has no other map."""
        map_ids = (node.map_id for node in (self.floor.tracks.nodes if self.floor.tracks else ()))
        if not state.map_id:
            return len({map_id or self._map_id for map_id in map_ids}) <= 1
        return state.map_id == self._map_id or state.map_id in map_ids

    def way_out(self, closed: Cell) -> Cell:
        """The nearest open cell that is not to be avoided, or else the nearest of all."""
        open_cells = np.flatnonzero(self.floor.reachable)
        steps = self._routed_on.steps_from(closed)[open_cells]
        is_avoided = np.isin(open_cells, [cells[0] for _, cells in self._avoided if cells])
        return int(open_cells[np.where(is_avoided, UNREACHABLE - 1, steps).argmin()])

    def avoid(self, stretch: Sequence[Cell], now: float) -> None:
        """The vehicle has got nowhere along these cells. It doesn't say which of them is blocked."""
        self._avoided = [*self._avoided[1 - _MOST_AVOIDED :], (now + _AVOIDED_S, stretch)]

    def way(self, cell: Cell, goal: Cell, now: float) -> list[Cell]:
        """The shortest that avoids what is to be avoided, or as much of that as it can.

        It leads round the paused places. If no way does, it ends before the first that it meets."""
        if self.floor.reachable[cell]:
            self._routed_on = self.floor
            self._store_aisles()
        floor = self._routed_on
        shortest = route(floor, cell, goal)
        if paused := self.paused - {cell}:
            floor = without(floor, paused)
        if not paused.isdisjoint(shortest):
            if goal in paused or floor.steps_from(cell)[goal] == UNREACHABLE:
                return self.short_of_a_pause(shortest)
            shortest = route(floor, cell, goal)
        self._avoided = [(until, cells) for until, cells in self._avoided if now < until]
        stretches = [cells for _, cells in self._avoided]
        whole, near_ends = {one for cells in stretches for one in cells}, {cells[0] for cells in stretches}
        for closed in (whole - {cell, goal}, near_ends - {cell, goal}):
            if closed.isdisjoint(shortest):
                return shortest
            free = floor.free.copy()
            free.flat[list(closed)] = False
            if (narrowed := floor.with_free(free)).steps_to(goal)[cell] != UNREACHABLE:
                return route(narrowed, cell, goal)
        self._avoided = []  # every way has failed, so each is tried again
        return shortest

    def short_of_a_pause(self, cells: Sequence[Cell]) -> list[Cell]:
        return [cells[0], *takewhile(lambda one: one not in self.paused, cells[1:])]

    def joining(self, cell: Cell, chosen: Sequence[Cell], now: float) -> list[Cell]:
        """A way that the robot has chosen, from where the vehicle can best join it."""
        nearest = min(chosen, key=lambda one: (one != cell, self.floor.apart_m(cell, one)))
        way = self.way(cell, nearest, now)
        return [*way, *chosen[chosen.index(nearest) + 1 :]] if way[-1] == nearest else way

    def towards(self, cell: Cell, at_m: complex) -> Cell | None:
        """If the vehicle stands on a layout's track between this cell and another, that other cell."""
        middle = at_m_of(self.node(cell))
        beside_m = {}
        for other in self.floor.ground.neighbours(cell) if self.floor.tracks else ():
            if not (line := at_m_of(self.node(other)) - middle):  # an elevator leads there
                continue
            along_m = (at_m - middle) * cmath.rect(1, -cmath.phase(line))
            if (
                along_m.real > ON_A_NODE_M
                and abs(along_m.imag) < _ON_A_TRACK_M
                and self._routed_on.reachable[other]
            ):
                beside_m[other] = abs(along_m.imag)
        return min(beside_m, key=beside_m.__getitem__, default=None)

    def node(self, cell: Cell) -> Node:
        return self._placed(node_at(self.floor, cell))

    def stop_at(self, cell: Cell) -> Node:
        """With the heading that its station asks for."""
        node = self.node(cell)
        return replace(node, theta=self.headings_rad.get(cell, node.theta))

    def stop_on_the_way(self, cell: Cell) -> Node:
        """With the actions that an order needs there, and no heading."""
        stop = waypoints(self._floor_with(cell), [cell], loaded=False)[0]
        return replace(self._placed(stop.node), theta=None)

    def track(self, origin: Cell, goal: Cell, *, loaded: bool) -> Edge | None:
        """The layout's edge that has this step. There is none against a one-way track."""
        floor = self._floor_with(origin)
        if goal not in floor.ground.neighbours(origin) or not floor.may_move(origin, goal):
            return None
        return waypoints(floor, [origin, goal], loaded=loaded)[1].edge

    def _floor_with(self, cell: Cell) -> Floor:
        is_closed = not self.floor.reachable[cell] and self._routed_on.reachable[cell]
        return self._routed_on if is_closed else self.floor

    def place_of(self, point: Point) -> complex:
        return complex(point.x_m, point.y_m) + self._origin_m

    def on_the_floor(self, at_m: complex) -> complex:
        return at_m - self._origin_m

    def waypoints(self, cells: Sequence[Cell], every_m: float, *, loaded: bool) -> list[Waypoint]:
        """The last has the heading that its station asks for."""
        found = waypoints(self._routed_on, cells, loaded=loaded, every_m=every_m)
        found = [Waypoint(self._placed(one.node), one.edge and self._laid(one.edge)) for one in found]
        if (theta := self.headings_rad.get(cells[-1])) is not None:
            found[-1] = Waypoint(replace(found[-1].node, theta=theta), found[-1].edge)
        return found

    def _placed(self, node: Node) -> Node:
        at_m = at_m_of(node) + self._origin_m
        name, map_id = self._id_of(node), node.map_id or self._map_id
        return replace(node, id=name, x=at_m.real, y=at_m.imag, map_id=map_id)

    def _id_of(self, node: Node) -> str:
        """An id that Skerry has made up gives way to a number if the vehicle doesn't take it.

        The number depends only on the cell, since the vehicle reports it back, even after a restart."""
        if not isinstance(graph := self.floor.ground, Graph):
            return str(node.cell) if self._ids.digits else node.id
        if self._ids.allows(node.id) or node.cell in graph.network.nodes:
            return node.id
        taken = {one.id for one in graph.network.nodes.values()}
        numbers = map(str, count(_FIRST_MADE_UP + node.cell, _MOST_CELLS))
        return next(number for number in numbers if number not in taken)

    def _laid(self, edge: Edge) -> Edge:
        if curve := edge.trajectory:
            dx, dy = self._origin_m.real, self._origin_m.imag
            points = tuple((x + dx, y + dy, weight) for x, y, weight in curve.points)
            return replace(edge, trajectory=replace(curve, points=points))
        return (
            replace(edge, id=self._ids.new(Kind.EDGE)) if self._ids.digits and not self.floor.tracks else edge
        )

    def _nearest(self, state: State, cells: Sequence[Cell], within_m: float) -> Cell | None:
        """Only cells on the vehicle's own map count, since all levels of a building have the same origin."""
        nodes = (node_at(self.floor, cell) for cell in cells if self.floor.reachable[cell])
        own_m = (state.at_m or 0j) - self._origin_m
        on_its_map = (node for node in nodes if not state.map_id or node.map_id in ("", state.map_id))
        apart = [(abs(at_m_of(node) - own_m), node.cell) for node in on_its_map]
        return min(apart)[1] if apart and min(apart)[0] < within_m else None

    def _add_aisles(self, cell: Cell | None) -> None:
        """For a new floor. Aisles that were closed earlier count only if the vehicle is in one."""
        before = self._added
        was_open = cell is not None and cell < len(before.reachable) and before.reachable[cell]
        aisles = _aisles_of(before if was_open else self._routed_on)
        self._added, self._routed_on = self.floor, _with_aisles(self.floor, aisles)

    def _store_aisles(self) -> None:
        """If the disk is full, the next call tries again."""
        if self._stored_floor is not self._routed_on:
            with suppress(DiskError):
                if (aisles := _aisles_of(self._routed_on)) != self._stored:
                    self._memory.commit({_AISLES_KEY: aisles})
                self._stored, self._stored_floor = aisles, self._routed_on


def at_m_of(node: Node) -> complex:
    return complex(node.x, node.y)


def _aisles_of(floor: Floor) -> bytes:
    """One bit for each cell that says whether it is free. If there are arrows, each cell's letter follows."""
    return np.packbits(floor.free).tobytes() + (b"" if floor.bars is None else floor.marks.tobytes())


def _with_aisles(floor: Floor, aisles: bytes) -> Floor:
    """The floor with the ways open that were open when these aisles were stored."""
    bits = np.packbits(floor.free).size
    if floor.tracks and aisles:  # a graph gains cells when it is edited
        aisles = aisles.ljust(bits, b"\0")
    if aisles == _aisles_of(floor) or len(aisles) not in (bits, bits + floor.free.size):
        return floor
    marks = np.frombuffer(aisles[bits:] or b"." * floor.free.size, "S1").reshape(floor.free.shape)
    was_free = np.unpackbits(np.frombuffer(aisles, np.uint8), count=floor.free.size).reshape(floor.free.shape)
    earlier = floor.with_free(floor.free | (was_free > 0), marks)
    earlier.keep_fields(2)
    return earlier
