"""The floor: which cells are free, where the stations stand, and how far it is to drive.

A cell is one integer, `y * width + x`. A *field* holds every cell's distance, in steps, to one goal.
The induct stations' fields are made once and kept, since every bid reads them; others are made on demand.
A field of *legs* holds, for every cell, the fewest straight legs that a shortest way to the goal can have.

A station's number lasts for ever. `inducts` and `ejects` are indexed by it, so they also hold the last cell
of every station that has been removed, and an old task can still be described. `induct_ids` and `eject_ids`
list the stations that exist. A floor never changes: a new site plan gives a node a new floor.
"""

from collections.abc import Collection, Sequence
from functools import cached_property, lru_cache
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import CAPACITY, Kind, NodeId, kind_of, number_of

Cell = int
Field = NDArray[np.uint16]

UNREACHABLE = 0xFFFF

_FIELD_CACHE_BYTES = 1 << 30
_HEADER_LINES = 4
_FLOODS_AT_ONCE = 64  # bounds the memory


class Floor:
    """The grid and its stations, with their distance fields."""

    def __init__(
        self,
        free: NDArray[np.bool_],
        inducts: Sequence[Cell],
        ejects: Sequence[Cell],
        cell_m: float = 1.0,
        *,
        chargers: Sequence[Cell] = (),
        removed: Collection[NodeId] = (),
        closed: Collection[NodeId] = (),
    ) -> None:
        self.free = free
        self.height: int = free.shape[0]
        self.width: int = free.shape[1]
        self.inducts = tuple(inducts)
        self.ejects = tuple(ejects)
        self.chargers = tuple(chargers)
        self.cell_m = cell_m
        self.removed = frozenset(removed)
        self.closed = frozenset(closed)
        """Eject stations that exist and unload what is on its way, but for which no new task is taken."""
        self.induct_ids = self._existing(Kind.INDUCT, self.inducts)
        self.eject_ids = self._existing(Kind.EJECT, self.ejects)
        self._stations = frozenset((*self.induct_ids, *self.eject_ids))
        self._station_at = {self.cell_of(station): station for station in self._stations}
        self._steps_to: dict[Cell, Field] = {}  # the columns of the tables, by their goals
        self._legs_to: dict[Cell, Field] = {}
        self.keep_fields(max(1, _FIELD_CACHE_BYTES // (2 * free.size)))

    def _existing(self, kind: Kind, cells: Sequence[Cell]) -> tuple[NodeId, ...]:
        return tuple(node for node in range(kind, kind + len(cells)) if node not in self.removed)

    def keep_fields(self, most: int) -> None:
        """The test world wants every goal's field at hand. A lone node needs only its last few."""
        self.field = lru_cache(maxsize=most)(self._flood)

    def take_tables_of(self, other: "Floor") -> None:
        """If an earlier plan's floor has the same aisles, only the columns of new goals have to be made."""
        if np.array_equal(self.free, other.free):
            self._steps_to, self._legs_to = dict(other._steps_to), dict(other._legs_to)

    @cached_property
    def reachable(self) -> NDArray[np.bool_]:
        """For each cell, whether a robot can drive from it to the stations."""
        return np.not_equal(self._flood(self.cell_of(self.induct_ids[0])), UNREACHABLE)

    @cached_property
    def to_inducts(self) -> Field:
        """One row a cell, so that a bidder reads its distance to every station from one cache line or two.
        A column is a station's number. A removed station is UNREACHABLE from everywhere."""
        table = self._steps_table(self.inducts)
        removed = [number_of(node) for node in self.removed if kind_of(node) is Kind.INDUCT]
        if removed:  # in a copy, since a new station may stand on the same cell
            table = table.copy()
            table[:, removed] = UNREACHABLE
        return table

    @cached_property
    def to_chargers(self) -> Field:
        """Like `to_inducts`. The floor must have a charger."""
        return self._steps_table(self.chargers)

    @cached_property
    def legs_to_inducts(self) -> Field:
        return self._legs_table(self.inducts)

    @cached_property
    def legs_to_chargers(self) -> Field:
        return self._legs_table(self.chargers)

    def has(self, station: NodeId) -> bool:
        """Whether this station exists: it has been added, and has not been removed."""
        return station in self._stations

    def knows(self, station: NodeId) -> bool:
        """Whether `cell_of` can answer. False for a station that only a later plan has."""
        return station in self._stations or station in self.removed

    def station_at(self, cell: Cell) -> NodeId | None:
        return self._station_at.get(cell)

    def cell_of(self, station: NodeId) -> Cell:
        cells = self.inducts if kind_of(station) is Kind.INDUCT else self.ejects
        return cells[number_of(station)]

    def xy(self, cell: Cell) -> tuple[int, int]:
        return cell % self.width, cell // self.width

    def cell_at(self, x: int, y: int) -> Cell:
        if not (0 <= x < self.width and 0 <= y < self.height):
            most_x, most_y = self.width - 1, self.height - 1
            raise BadInput(f"[{x}, {y}]: expected x from 0 to {most_x} and y from 0 to {most_y}")
        return y * self.width + x

    def induct_m(self, cell: Cell, induct: NodeId) -> float:
        """The driving distance between a cell and an induct station."""
        return self.cell_m * int(self.to_inducts[cell, induct - Kind.INDUCT])

    def farthest_from(self, induct: NodeId) -> Cell:
        """The cell that has the longest drive to this induct station."""
        return int(np.where(self.reachable, self.to_inducts[:, induct - Kind.INDUCT], 0).argmax())

    def rows(self) -> list[str]:
        """As the rows of a map: tiled, and with only the stations that were kept."""
        grid = np.where(self.free, ".", "@")
        for letter, cells in (("E", self.inducts), ("S", self.ejects), ("C", self.chargers)):
            grid.flat[list(cells)] = letter
        return ["".join(row) for row in grid.tolist()]

    def beside(self, cell: Cell) -> Cell:
        """A free cell next to this one, if possible one that has no station or charger."""
        x, y = self.xy(cell)
        cells = [
            y * self.width + x
            for x, y in ((x, y - 1), (x - 1, y), (x + 1, y), (x, y + 1))
            if 0 <= x < self.width and 0 <= y < self.height and self.free[y, x]
        ]
        return min(cells, key=lambda other: other in self._station_at or other in self.chargers)

    def off_the_stations(self, cell: Cell) -> Cell:
        """The nearest cell that has no station, or this one if there is none."""
        others = (int(one) for one in np.flatnonzero(self.reachable) if one not in self._station_at)
        return min(others, key=self.field(cell).__getitem__, default=cell)

    def nearest_plain_cell(self, cell: Cell, among: NDArray[np.bool_]) -> Cell | None:
        """The nearest of these cells that has no station or charger, if a robot can drive to any."""
        steps = np.where(among, self.field(cell), UNREACHABLE)
        steps[[*self._station_at, *self.chargers]] = UNREACHABLE
        nearest = int(steps.argmin())
        return None if steps[nearest] == UNREACHABLE else nearest

    def _flood(self, goal: Cell) -> Field:
        return count_steps(self.free, [self.xy(goal)]).ravel()

    def _find_steps_to(self, goals: Sequence[Cell]) -> None:
        new = [goal for goal in goals if goal not in self._steps_to]
        for first in range(0, len(new), _FLOODS_AT_ONCE):
            some = new[first : first + _FLOODS_AT_ONCE]
            fields = count_steps(self.free, [self.xy(goal) for goal in some])
            self._steps_to.update(zip(some, fields.reshape(len(some), -1), strict=True))

    def _steps_table(self, goals: Sequence[Cell]) -> Field:
        self._find_steps_to(goals)
        return _table_of(self._steps_to, goals)

    def _legs_table(self, goals: Sequence[Cell]) -> Field:
        self._find_steps_to(goals)
        for goal in set(goals) - self._legs_to.keys():
            self._legs_to[goal] = count_legs(self._steps_to[goal].reshape(self.free.shape)).ravel()
        return _table_of(self._legs_to, goals)


def count_steps(free: NDArray[np.bool_], goals: Sequence[tuple[int, int]]) -> Field:
    """One field for each goal (x, y). Breadth first, a whole frontier at a time, on a copy of the grid for
    each goal, with a rim of shelving. Many goals together cost a fraction of what they do one by one."""
    rimmed = np.pad(free, 1)
    stride = rimmed.shape[1]
    unseen = np.tile(rimmed.ravel(), len(goals))
    steps = np.full(unseen.size, UNREACHABLE, np.uint16)
    starts = [n * rimmed.size + (y + 1) * stride + x + 1 for n, (x, y) in enumerate(goals)]
    frontier = np.array(starts, np.intp)
    unseen[frontier] = False
    distance = 0
    while frontier.size:
        steps[frontier] = distance
        distance += 1
        reached = []
        for move in (-stride, -1, 1, stride):
            cells = frontier + move
            cells = cells[unseen[cells]]
            unseen[cells] = False
            reached.append(cells)
        frontier = np.concatenate(reached)
    return steps.reshape(len(goals), *rimmed.shape)[:, 1:-1, 1:-1]


def count_legs(steps: Field) -> Field:
    """The fewest straight legs that a shortest way can have, from the rows and columns of `count_steps`.

    A cell needs one leg more than the best cell that a straight run towards the goal reaches from it. That is
    a running minimum along each row and column, which starts anew wherever a step doesn't lead towards the
    goal. Lowering each run below all earlier ones lets one `accumulate` do a whole direction.
    """
    signed = steps.astype(np.int32)
    legs = np.where(steps == 0, 0, UNREACHABLE).astype(np.int32)
    directions = []
    for turns in range(4):
        new_run = np.diff(np.rot90(signed, turns), axis=0, prepend=UNREACHABLE) != 1
        directions.append((np.rot90(legs, turns), new_run.cumsum(axis=0, dtype=np.int32) << 16))
    total = None
    while total != (total := int(legs.sum())):
        for view, lowered_by in directions:
            np.minimum(view, np.minimum.accumulate(view - lowered_by, axis=0) + lowered_by + 1, out=view)
    return legs.astype(np.uint16)


def _table_of(columns: dict[Cell, Field], goals: Sequence[Cell]) -> Field:
    """The columns become views of the table, so that nothing is held twice."""
    table = np.stack([columns[goal] for goal in goals], axis=1)
    columns.update(zip(goals, table.T, strict=True))
    return table


def map_text(rows: Sequence[str]) -> str:
    return "\n".join(["type octile", f"height {len(rows)}", f"width {len(rows[0])}", "map", *rows, ""])


def read_floor(
    path: Path, cell_m: float = 1.0, tile: tuple[int, int] = (1, 1), inducts: int = 0, ejects: int = 0
) -> Floor:
    with as_bad_input(f"{path}: can't read the map", OSError, UnicodeDecodeError):
        text = path.read_text(encoding="ascii")
    return parse_floor(text, str(path), cell_m, tile, inducts, ejects)


def parse_floor(
    text: str,
    source: str = "map",
    cell_m: float = 1.0,
    tile: tuple[int, int] = (1, 1),
    inducts: int = 0,
    ejects: int = 0,
) -> Floor:
    """Reads a MovingAI grid. `inducts` and `ejects` keep that many of the map's stations; 0 keeps all."""
    grid = _grid(text, source)
    for letter, keep, key in ((b"E", inducts, "inducts"), (b"S", ejects, "ejects")):
        cells = np.flatnonzero(grid == letter)
        if not cells.size:
            raise BadInput(
                f"{source}: has no {key}: expected at least one {letter.decode()!r}. "
                "Write E on the free cell of each induct station, and S on that of each eject station"
            )
        if keep > cells.size:
            raise BadInput(f"{source}: {key} = {keep}, but the map has only {cells.size}")
        if keep:
            grid.flat[cells] = b"."
            grid.flat[cells[np.arange(keep) * cells.size // keep]] = letter
    grid = np.tile(grid, (tile[1], tile[0]))
    _check_station_counts(grid, source)
    induct_cells, eject_cells, chargers = (np.flatnonzero(grid == key).tolist() for key in (b"E", b"S", b"C"))
    floor = Floor((grid != b"@") & (grid != b"T"), induct_cells, eject_cells, cell_m, chargers=chargers)
    for kind, stations in (("induct", floor.inducts), ("eject", floor.ejects), ("charger", floor.chargers)):
        for number, cell in enumerate(stations):
            if not floor.reachable[cell]:
                x, y = floor.xy(cell)
                raise BadInput(
                    f"{source}: {kind}-{number} at x={x}, y={y} can't be reached from induct-0. "
                    "Open a way to it, or write . in its place"
                )
    return floor


def _check_station_counts(grid: NDArray[np.bytes_], source: str) -> None:
    """League of Robot Runners maps mark every cell beside a shelf as a service point: tens of thousands."""
    for letter, kind, key in ((b"E", Kind.INDUCT, "inducts"), (b"S", Kind.EJECT, "ejects")):
        if (count := int((grid == letter).sum())) > CAPACITY[kind]:
            raise BadInput(
                f"{source}: has {count:,} {key}, and each is a process: expected at most {CAPACITY[kind]:,}. "
                "Keep some of them, evenly spread: for example `inducts = 40` and `ejects = 300` under a "
                "scenario's [floor], or `skerry init --inducts 40 --ejects 300`"
            )


def _grid(text: str, source: str) -> NDArray[np.bytes_]:
    lines = text.rstrip().splitlines()
    header = {words[0]: words[1:] for words in map(str.split, lines[:_HEADER_LINES]) if words}
    try:
        height, width = int(header["height"][0]), int(header["width"][0])
    except (KeyError, IndexError, ValueError):
        raise BadInput(f"{source}:1: expected the lines 'type', 'height N', 'width N' and 'map'") from None
    rows = lines[_HEADER_LINES:]
    if len(rows) != height or not rows:
        raise BadInput(f"{source}: has {len(rows)} rows, expected {height} and at least one")
    for line, row in enumerate(rows, _HEADER_LINES + 1):
        if len(row) != width:
            raise BadInput(f"{source}:{line}: has {len(row)} cells, expected {width}")
        if odd := set(row) - set(".@TESC"):
            column = min(map(row.index, odd))
            raise BadInput(f"{source}:{line}:{column + 1}: {row[column]!r}: expected one of . @ T E S C")
    return np.array([list(row) for row in rows], dtype="S1")
