"""Distances on a grid whose cells may have arrows.

A *move* leads to one of the four neighbouring cells. An arrow *bars* the move against it, both into its cell
and out of it. Moves across an arrow stay open, so a one-way aisle can be entered and left at its sides.
Turning every arrow round gives the grid on which every way runs backwards.

A cell is one integer, `y * width + x`. `ground` defines the other terms.
"""

import math
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from skerry.floors.ground import UNREACHABLE, At, Cell, Field, Ground, Move, Steps, Value
from skerry.model.errors import BadInput

Letters = NDArray[np.bytes_]
"""One letter of a map for each cell, by row and column."""
Bars = NDArray[np.bool_]
"""By move, row and column: whether an arrow bars that move out of that cell."""

MOVES = NORTH, WEST, EAST, SOUTH = range(4)
STEPS = ((0, -1), (-1, 0), (1, 0), (0, 1))
"""What each move adds to x and y."""
ARROWS = "^<>v"


def opposite(move: Move) -> Move:
    return 3 - move


def quarter_turns(heading: Move, move: Move) -> int:
    return 0 if move == heading else 2 if move == opposite(heading) else 1


def ahead(cells: NDArray[Value], move: Move) -> NDArray[Value]:
    """For each cell, the value of the one to which this move leads. It is zero beyond the grid's edge."""
    (dx, dy), (height, width) = STEPS[move], cells.shape
    return np.pad(cells, 1)[1 + dy : 1 + dy + height, 1 + dx : 1 + dx + width]


def bars_of(marks: Letters) -> Bars | None:
    """None if there is no arrow."""
    against = [marks == ARROWS[opposite(move)].encode() for move in MOVES]
    bars = np.stack([cells | ahead(cells, move) for move, cells in enumerate(against)])
    return bars if bars.any() else None


def turned_round(marks: Letters) -> Letters:
    swap = bytes.maketrans(ARROWS.encode(), ARROWS[::-1].encode())
    return np.frombuffer(marks.tobytes().translate(swap), "S1").reshape(marks.shape)


def count_steps(free: NDArray[np.bool_], bars: Bars | None, goals: Sequence[tuple[int, int]]) -> Field:
    """One field for each goal (x, y). Breadth first, a whole frontier at a time, on a copy of the grid for
    each goal, with a rim of shelving. Many goals together cost a fraction of what they do one by one."""
    rimmed = np.pad(free, 1)
    allowed = None if bars is None else np.pad(~bars, ((0, 0), (1, 1), (1, 1))).reshape(len(MOVES), -1)
    stride = rimmed.shape[1]
    unseen = np.tile(rimmed.ravel(), len(goals))
    steps = np.full(unseen.size, UNREACHABLE, np.uint16)
    starts = [n * rimmed.size + (y + 1) * stride + x + 1 for n, (x, y) in enumerate(goals)]
    frontier = np.array(starts, np.intp)
    unseen[frontier] = False
    distance = 0
    while frontier.size:
        if distance >= UNREACHABLE:
            raise BadInput(f"the map has a way of {distance:,} cells or more: expected a smaller map")
        steps[frontier] = distance
        distance += 1
        reached = []
        for move, (dx, dy) in enumerate(STEPS):
            cells = frontier - (dx + dy * stride)  # those from which this move leads to the frontier
            cells = cells[unseen[cells]]
            if allowed is not None:
                cells = cells[allowed[move][cells % rimmed.size]]
            unseen[cells] = False
            reached.append(cells)
        frontier = np.concatenate(reached)
    return steps.reshape(len(goals), *rimmed.shape)[:, 1:-1, 1:-1]


def count_legs(steps: Field, bars: Bars | None) -> Field:
    """The fewest straight legs that a shortest way can have, from the rows and columns of `count_steps`.

    A cell needs one leg more than the best cell that a straight run towards the goal reaches from it. That is
    a running minimum along each row and column, which starts anew wherever a step doesn't lead towards the
    goal. Lowering each run below all earlier ones lets one `accumulate` do a whole direction.
    """
    signed = steps.astype(np.int32)
    legs = np.where(steps == 0, 0, UNREACHABLE).astype(np.int32)
    directions = []
    for turns, move in enumerate((NORTH, EAST, SOUTH, WEST)):  # so many turns make that move lead upwards
        new_run = np.diff(np.rot90(signed, turns), axis=0, prepend=UNREACHABLE) != 1
        if bars is not None:
            new_run |= np.rot90(bars[move], turns)
        directions.append((np.rot90(legs, turns), new_run.cumsum(axis=0, dtype=np.int32) << 16))
    total = None
    while total != (total := int(legs.sum())):
        for view, lowered_by in directions:
            np.minimum(view, np.minimum.accumulate(view - lowered_by, axis=0) + lowered_by + 1, out=view)
    return legs.astype(np.uint16)


class Grid(Ground):
    def __init__(self, free: NDArray[np.bool_], bars: Bars | None = None) -> None:
        self._free = free
        self._bars = bars
        self._height, self._width = height, width = int(free.shape[0]), int(free.shape[1])
        self._strides = tuple(dx + dy * width for dx, dy in STEPS)
        self.size, self.moves, self.extent = free.size, MOVES, (width, height)
        self.has_one_way_steps = bars is not None

    @cached_property
    def points(self) -> NDArray[np.float64]:
        return np.array(np.divmod(np.arange(self.size), self._width)[::-1], np.float64)

    @cached_property
    def steps(self) -> Steps:
        counted, shape = np.arange(1, self.size + 1, dtype=np.int32), (self.size, len(MOVES))
        turns = [[90 * quarter_turns(heading, move) for move in MOVES] for heading in MOVES]
        return Steps(
            onward=np.stack([self.ahead(counted, move) - 1 for move in MOVES], axis=1),
            heading_after=np.tile(np.array(MOVES, np.uint8), (self.size, 1)),
            length=np.broadcast_to(1.0, shape),
            limit=np.broadcast_to(np.inf, shape),
            turns=np.array([turns], np.uint8),
            kind=np.zeros(self.size, np.int32),
        )

    @property
    def open(self) -> NDArray[np.bool_]:
        joined = np.stack([self._free & ahead(self._free, move) for move in MOVES])
        return (joined if self._bars is None else joined & ~self._bars).reshape(len(MOVES), -1)

    @property
    def touching(self) -> Mapping[Cell, tuple[Cell, ...]]:
        return {}

    def point(self, cell: Cell) -> tuple[int, int]:
        return cell % self._width, cell // self._width

    xy = at = point

    def apart(self, one: Cell, other: Cell) -> float:
        width = self._width
        return math.hypot(one % width - other % width, one // width - other // width)

    def cell_at(self, at: At) -> Cell:
        if isinstance(at, str) or not (0 <= at[0] < self._width and 0 <= at[1] < self._height):
            given = repr(at) if isinstance(at, str) else list(at)
            raise BadInput(
                f"{given}: expected x from 0 to {self._width - 1} and y from 0 to {self._height - 1}"
            )
        return at[1] * self._width + at[0]

    def place(self, cell: Cell) -> str:
        return "x={}, y={}".format(*self.point(cell))

    def onward(self, cell: Cell, move: Move) -> Cell:
        return cell + self._strides[move]

    def move(self, origin: Cell, goal: Cell) -> Move:
        return self._strides.index(goal - origin)

    heading_after = move

    def straight_on(self, origin: Cell, goal: Cell) -> Cell:
        return 2 * goal - origin

    def neighbours(self, cell: Cell) -> list[Cell]:
        return [cell - self._width, cell - 1, cell + 1, cell + self._width]

    around = neighbours

    def within(self, cell: Cell, radius: float) -> list[Cell]:
        (x, y), near = self.point(cell), range(-math.floor(radius), math.floor(radius) + 1)
        return [
            cell + dx + dy * self._width
            for dy in near
            for dx in near
            if 0 < dx * dx + dy * dy <= radius**2 and 0 <= x + dx < self._width and 0 <= y + dy < self._height
        ]

    def ways_out(self, cell: Cell) -> list[Cell]:
        (x, y), free, bars = self.point(cell), self._free, self._bars
        return [
            cell + self._strides[move]
            for move, (dx, dy) in enumerate(STEPS)
            if 0 <= x + dx < self._width and 0 <= y + dy < self._height and free[y + dy, x + dx]
            if bars is None or not bars[move, y, x]
        ]

    def quarter_turns(self, cell: Cell, heading: Move, move: Move) -> float:
        return quarter_turns(heading, move)

    def cells_of(self, origin: Cell, moves: bytes) -> list[Cell]:
        return list(accumulate(map(self._strides.__getitem__, moves), initial=origin))

    def corners(self, route: Sequence[Cell]) -> list[int]:
        return [at for at in range(1, len(route) - 1) if 2 * route[at] != route[at - 1] + route[at + 1]]

    def along(self, route: Sequence[Cell], top_speed: float = 0.0) -> Sequence[float]:
        return range(len(route))

    def ahead(self, values: NDArray[Value], move: Move) -> NDArray[Value]:
        return ahead(values.reshape(self._free.shape), move).ravel()

    def on_arrival(self, values: NDArray[Value]) -> NDArray[Value]:
        return np.stack([self.ahead(values[move], move) for move in MOVES])

    def count_steps(self, goals: Sequence[Cell]) -> Field:
        return count_steps(self._free, self._bars, list(map(self.point, goals))).reshape(len(goals), -1)

    def count_legs(self, goal: Cell, steps: Field) -> Field:
        return count_legs(steps.reshape(self._free.shape), self._bars).ravel()

    def may_be_slower_than(self, earlier: Ground) -> bool:
        if (
            not isinstance(earlier, Grid)
            or self.extent != earlier.extent
            or (earlier._free & ~self._free).any()
        ):
            return True
        if self._bars is None:
            return False
        return bool((self._bars if earlier._bars is None else self._bars & ~earlier._bars).any())
