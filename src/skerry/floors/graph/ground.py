"""The ground of a floor that is a graph."""

import math
from collections.abc import Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.floors.graph.network import network_of
from skerry.floors.graph.search import FAR, FORBIDDEN_COST, search
from skerry.floors.graph.touching import BODY, find_touching
from skerry.floors.graph.tracks import Node, Tracks
from skerry.floors.ground import ANY_HEADING, UNREACHABLE, At, Cell, Field, Ground, Move, Steps, Value
from skerry.model.errors import BadInput

_PARTS = 1024  # of a cell, in which a search counts. A stop costs it a whole cell
_STOP_BITS = 16  # the lowest of a cost, which count the stops
_WAYS_CACHE_BYTES = 64 << 20


class _Ways(NamedTuple):
    """The quickest to one goal."""

    steps: Field
    legs: Field
    moves: NDArray[np.uint8]  # by cell and heading. The last heading is any


class Graph(Ground):
    def __init__(self, tracks: Tracks, free: NDArray[np.bool_], *, is_reversed: bool = False) -> None:
        self.network = network = network_of(tracks)
        self.only_for_empty = network.only_for_empty
        self._tracks = tracks
        self._free = free
        self._steps = steps = network.steps
        self._onward = steps.onward.ravel().data
        self._drivable = network.drivable
        self.size, self.moves = tracks.cells, range(steps.onward.shape[1])
        back = self.backwards(network.drivable.T).T
        self.has_one_way_steps = bool((back != network.drivable).any())
        if is_reversed:
            turns = steps.turns[:, ::-1, ::-1].transpose(0, 2, 1).copy()
            self._drivable, self._steps = (
                back,
                steps._replace(limit=self.backwards(steps.limit.T).T, turns=turns),
            )
        x, y = network.positions_m.real, network.positions_m.imag
        self._points: NDArray[np.float64] = np.array([x - x.min(), y.max() - y]) / tracks.cell_m
        self.extent = math.ceil(self._points[0].max()) + 1, math.ceil(self._points[1].max()) + 1
        kept = _WAYS_CACHE_BYTES // (self.size * (len(self.moves) + 5))
        self._ways_to = lru_cache(maxsize=max(kept, 2))(self._find_ways)

    @property
    def points(self) -> NDArray[np.float64]:
        return self._points

    @property
    def steps(self) -> Steps:
        return self._steps

    @cached_property
    def open(self) -> NDArray[np.bool_]:
        return np.asarray(self._drivable & self._free[self._steps.onward] & self._free[:, None]).T

    @cached_property
    def touching(self) -> Mapping[Cell, tuple[Cell, ...]]:
        return self.touching_within(BODY)

    def touching_within(self, apart: float) -> Mapping[Cell, tuple[Cell, ...]]:
        """For vehicles whose middles have to stay so many cells apart."""
        points = (self._points[0] + 1j * self._points[1]) * (BODY / apart)
        onward = np.where((self.open | self.backwards(self.open)).T, self._steps.onward, -1)
        return find_touching(
            points, np.where(self._free, self._levels, -1), onward, self.ways_out, self.place
        )

    def node_of(self, cell: Cell) -> Node:
        """The node that is this cell, or else the nearer end of its edge."""
        if (edge := self.network.edge_at.get(cell)) is not None:
            cell = edge.start if 2 * abs(cell - edge.inner[0]) < len(edge.inner) else edge.end
        return self.network.nodes[cell]

    def point(self, cell: Cell) -> tuple[float, float]:
        return self._points.item(0, cell), self._points.item(1, cell)

    def xy(self, cell: Cell) -> tuple[float, float]:
        position = complex(self.network.positions_m[cell])
        return round(position.real, 3) + 0.0, round(position.imag, 3) + 0.0

    def at(self, cell: Cell) -> At:
        return self.node_of(cell).id

    def cell_at(self, at: At) -> Cell:
        if not isinstance(at, str) or at not in self._cell_of:
            raise BadInput(
                f"{at if isinstance(at, str) else list(at)!r}: expected the id of a node of the layout"
            )
        return self._cell_of[at]

    def place(self, cell: Cell) -> str:
        if (edge := self.network.edge_at.get(cell)) is None:
            return f"node {self.network.nodes[cell].id!r}"
        x, y = self.xy(cell)
        return f"x={x:.1f}, y={y:.1f} on edge {edge.id!r}"

    def neighbours(self, cell: Cell) -> list[Cell]:
        return [other for other in self._steps.onward[cell].tolist() if other >= 0]

    def onward(self, cell: Cell, move: Move) -> Cell:
        return self._steps.onward.item(cell, move)

    def move(self, origin: Cell, goal: Cell) -> Move:
        count = len(self.moves)
        return self._onward[count * origin : count * (origin + 1)].tolist().index(goal)

    def heading_after(self, origin: Cell, goal: Cell) -> Move:
        return self.opposite(self.move(goal, origin))

    def straight_on(self, origin: Cell, goal: Cell) -> Cell:
        return self.onward(goal, self.heading_after(origin, goal))

    def around(self, cell: Cell) -> list[Cell]:
        touching = self.touching
        near = {other for one in (cell, *touching.get(cell, ())) for other in (one, *self.neighbours(one))}
        near.update(*(touching.get(other, ()) for other in self.neighbours(cell)))
        return sorted(near - {cell})

    def in_sight(self, cell: Cell, radius: float) -> list[Cell]:
        """A radius of one cell takes in all that are `around` it, since a step may be somewhat longer."""
        return sorted({*self.within(cell, radius), *(self.around(cell) if radius >= 1 else ())})

    def within(self, cell: Cell, radius: float) -> list[Cell]:
        (x, y), (order, xs) = self.point(cell), self._from_the_west
        strip = order[xs.searchsorted(x - radius) : xs.searchsorted(x + radius, "right")]
        is_near = np.hypot(self._points[0, strip] - x, self._points[1, strip] - y) <= radius
        near = strip[is_near & (self._levels[strip] == self._levels[cell])].tolist()
        return sorted({*near} - {cell})

    def ways_out(self, cell: Cell) -> list[Cell]:
        ways = zip(self._steps.onward[cell].tolist(), self._drivable[cell].tolist(), strict=True)
        return [onward for onward, is_drivable in ways if is_drivable and self._free[onward]]

    def quarter_turns(self, cell: Cell, heading: Move, move: Move) -> float:
        return min(self._steps.turns.item(self._steps.kind.item(cell), heading, move), 180) / 90

    def cells_of(self, origin: Cell, moves: bytes) -> list[Cell]:
        return list(accumulate(moves, self.onward, initial=origin))

    def corners(self, route: Sequence[Cell]) -> list[int]:
        (cells, moves), steps = self._steps_of(route), self._steps
        turns = steps.turns[steps.kind[cells[1:]], steps.heading_after[cells, moves][:-1], moves[1:]]
        return [at + 1 for at in np.flatnonzero(turns).tolist()]

    def along(self, route: Sequence[Cell], top_speed: float = 0.0) -> Sequence[float]:
        steps = self._steps_of(route)
        lengths = self._steps.length[steps] * np.maximum(top_speed / self._steps.limit[steps], 1)
        return [0.0, *lengths.cumsum().tolist()]

    def ahead(self, values: NDArray[Value], move: Move) -> NDArray[Value]:
        return np.append(values, np.zeros(1, values.dtype))[self._steps.onward[:, move]]

    def on_arrival(self, values: NDArray[Value]) -> NDArray[Value]:
        return np.pad(values, ((0, 0), (0, 1)))[self._steps.heading_after.T, self._steps.onward.T]

    def count_steps(self, goals: Sequence[Cell]) -> Field:
        return np.stack([self._ways_to(goal).steps for goal in goals])

    def count_legs(self, goal: Cell, steps: Field) -> Field:
        return self._ways_to(goal).legs

    def may_be_slower_than(self, earlier: Ground) -> bool:
        if not isinstance(earlier, Graph) or self._tracks != earlier._tracks:
            return True
        return bool((earlier._free & ~self._free).any())

    def quickest_moves(self, origin: Cell, goal: Cell, heading: Move = ANY_HEADING) -> bytes:
        """There are none if there is no way."""
        ways, steps, cell, moves = self._ways_to(goal), self._steps, origin, bytearray()
        while cell != goal and ways.steps[origin] != UNREACHABLE:
            moves.append(move := ways.moves.item(cell, heading))
            cell, heading = steps.onward.item(cell, move), steps.heading_after.item(cell, move)
        return bytes(moves)

    @cached_property
    def slowed_lengths(self) -> NDArray[np.float64]:
        """By cell and move, as `along` counts them at the tracks' top speed."""
        top_speed = self._tracks.speed_m_s / self._tracks.cell_m
        limit = np.where(self._drivable, self._steps.limit, np.inf)
        return np.asarray(self._steps.length * np.maximum(top_speed / limit, 1))

    @cached_property
    def _cell_of(self) -> dict[str, Cell]:
        stations = {node.station: node.cell for node in reversed(self._tracks.nodes) if node.station}
        return stations | {node.id: node.cell for node in self._tracks.nodes}

    @cached_property
    def _levels(self) -> NDArray[np.intp]:
        """Vehicles on different levels or maps neither meet nor see each other."""
        numbers: dict[tuple[str, str], int] = {}
        nodes = map(self.node_of, range(self.size))
        return np.array([numbers.setdefault((node.level, node.map_id), len(numbers)) for node in nodes])

    @cached_property
    def _from_the_west(self) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
        order = self._points[0].argsort()
        return order, self._points[0, order]

    @cached_property
    def _step_costs(self) -> NDArray[np.int64]:
        parts = np.maximum(np.rint(self.slowed_lengths * _PARTS), 1).astype(np.int64)
        # A side track is not even used to get round a forbidden turn, since the vehicle may be loaded.
        is_aside = np.isin(np.arange(self.size), list(self.only_for_empty))
        enters = is_aside[self._steps.onward] & ~is_aside[:, None]
        return np.where(self.open.T, (parts << _STOP_BITS) + FORBIDDEN_COST * enters, -1)

    def _steps_of(self, route: Sequence[Cell]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        cells = np.array(route, np.intp)
        return cells[:-1], (self._steps.onward[cells[:-1]] == cells[1:, None]).argmax(axis=1)

    def _find_ways(self, goal: Cell) -> _Ways:
        stop_costs = np.full(self.size, (_PARTS << _STOP_BITS) + 1)
        to_go, moves = search(self._steps, self._step_costs, stop_costs, [goal])
        best = np.arange(self.size), to_go.argmin(axis=1)
        parts, stops = np.divmod(to_go[best] % FORBIDDEN_COST, 1 << _STOP_BITS)
        fields = np.clip([(parts + _PARTS // 2) // _PARTS - stops, stops + 1], 1, UNREACHABLE - 1)
        fields[:, to_go[best] == FAR], fields[:, goal] = UNREACHABLE, 0
        steps, legs = fields.astype(np.uint16)
        return _Ways(steps, legs, np.column_stack([moves, moves[best]]))
