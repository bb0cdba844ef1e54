"""The *ground*: where a floor's cells lie, and how they are joined. It is a `Grid` or a `Graph`.

A *move* is one of the numbered ways out of a cell, and a *step* is the drive that it makes to the next cell.
Every cell has the same count of moves, and some of them lead `NOWHERE`. The first and the last move point in
opposite directions, and so do the second and the last but one. A vehicle's *heading* is the move that would
take it straight on. On a grid a move means the same everywhere, but on a graph it belongs to its cell.

Lengths are counted in cells, of `Floor.cell_m` each. A *field* holds one number for each cell: the length of
the drive from there to one goal, or its *legs*, which are the stretches between the stops for turning.
"""

from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from math import dist
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from skerry.model.cell import Cell as Cell

Move = int
Field = NDArray[np.uint16]
At = tuple[int, int] | str
"""A place as people write it: x and y on a map, or the id of a node of a graph."""

Value = TypeVar("Value", bound=np.generic)

NOWHERE: Cell = -1
ANY_HEADING: Move = -1
UNREACHABLE = 0xFFFF
FORBIDDEN_TURN = 255


class Steps(NamedTuple):
    """All steps as tables, for code that is compiled or uses NumPy. The first four are by cell and move."""

    onward: NDArray[np.int32]
    heading_after: NDArray[np.uint8]
    length: NDArray[np.float64]
    limit: NDArray[np.float64]  # in cells a second, or infinite
    turns: NDArray[np.uint8]  # by kind, heading and move: in degrees, and 0 if a vehicle needn't stop
    kind: NDArray[np.int32]  # of each cell


class Ground(ABC):
    size: int
    moves: range
    extent: tuple[int, int]
    """The columns and rows of a drawing that holds every cell."""
    has_one_way_steps: bool
    only_for_empty: frozenset[Cell] = frozenset()
    """The cells that a loaded vehicle may not enter. No shortest way between two others has any."""

    @property
    @abstractmethod
    def points(self) -> NDArray[np.float64]:
        """Two rows, with each cell's `point`."""

    @property
    @abstractmethod
    def steps(self) -> Steps: ...

    @property
    @abstractmethod
    def open(self) -> NDArray[np.bool_]:
        """By move and cell: whether it leads from a free cell to a free cell, and may be driven."""

    @property
    @abstractmethod
    def touching(self) -> Mapping[Cell, tuple[Cell, ...]]:
        """For each cell that has any, the others that can't have a vehicle while this one has."""

    @abstractmethod
    def point(self, cell: Cell) -> tuple[float, float]:
        """Where a drawing has it: in cells, rightwards and downwards from the top left one."""

    @abstractmethod
    def xy(self, cell: Cell) -> tuple[float, float]:
        """As the floor's file has it: a map's column and row, or a graph's metres."""

    @abstractmethod
    def at(self, cell: Cell) -> At: ...

    @abstractmethod
    def cell_at(self, at: At) -> Cell:
        """Raises `BadInput` if there is no such place."""

    @abstractmethod
    def place(self, cell: Cell) -> str:
        """For a message."""

    @abstractmethod
    def onward(self, cell: Cell, move: Move) -> Cell: ...

    @abstractmethod
    def move(self, origin: Cell, goal: Cell) -> Move:
        """The two must be neighbours, here and in the next two."""

    @abstractmethod
    def heading_after(self, origin: Cell, goal: Cell) -> Move: ...

    @abstractmethod
    def straight_on(self, origin: Cell, goal: Cell) -> Cell:
        """The cell after these two. It may be closed, or no cell at all."""

    @abstractmethod
    def neighbours(self, cell: Cell) -> list[Cell]:
        """The cells that a step joins to this one, in either direction, whether they are free or not."""

    @abstractmethod
    def around(self, cell: Cell) -> list[Cell]:
        """The cells on which a vehicle may be held up by one on this cell, or may hold it up."""

    @abstractmethod
    def within(self, cell: Cell, radius: float) -> list[Cell]:
        """The other cells that are so near in a straight line."""

    @abstractmethod
    def ways_out(self, cell: Cell) -> list[Cell]:
        """The free cells to which one move leads from this one."""

    @abstractmethod
    def quarter_turns(self, cell: Cell, heading: Move, move: Move) -> float:
        """0 if a vehicle makes this move without a stop."""

    @abstractmethod
    def cells_of(self, origin: Cell, moves: bytes) -> list[Cell]: ...

    @abstractmethod
    def corners(self, route: Sequence[Cell]) -> list[int]:
        """The places in it at which a vehicle stops to turn."""

    @abstractmethod
    def along(self, route: Sequence[Cell], top_speed: float = 0.0) -> Sequence[float]:
        """How far it is to each of its cells. For a vehicle with a `top_speed`, in cells a second, a step
        with a lower limit counts as the length that the vehicle could have driven in its time."""

    @abstractmethod
    def ahead(self, values: NDArray[Value], move: Move) -> NDArray[Value]:
        """For each cell, the value of the one to which this move leads. It is zero for `NOWHERE`."""

    @abstractmethod
    def on_arrival(self, values: NDArray[Value]) -> NDArray[Value]:
        """From values by heading and cell, those by move and cell that a vehicle finds after that step."""

    @abstractmethod
    def count_steps(self, goals: Sequence[Cell]) -> Field:
        """A row for each goal. Speed limits count as in `along`."""

    @abstractmethod
    def count_legs(self, goal: Cell, steps: Field) -> Field:
        """`steps` is the goal's row of `count_steps`."""

    @abstractmethod
    def may_be_slower_than(self, earlier: "Ground") -> bool:
        """Whether some drive may have become longer."""

    def in_sight(self, cell: Cell, radius: float) -> list[Cell]:
        return self.within(cell, radius)

    def apart(self, one: Cell, other: Cell) -> float:
        """In a straight line."""
        return dist(self.point(one), self.point(other))

    def opposite(self, move: Move) -> Move:
        return len(self.moves) - 1 - move

    def backwards(self, values: NDArray[Value]) -> NDArray[Value]:
        """From values by move and cell, that of the step back for each."""
        return self.on_arrival(values[::-1])
