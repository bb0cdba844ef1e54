"""The floor: which cells are free, where the stations stand, and how far it is to drive.

A cell is one integer. The floor's `ground` says where it lies: on a map's grid, or on a graph of `tracks`. A
graph's `free` and `marks` have all cells in one row. Aisles may be one-way, so the drive from A to B need
not be as long as the drive back. Every name says which of the two it means: `to_inducts`, `from_inducts`.
The induct stations' fields are made once and kept, since every bid reads them; others are made on demand.

A station's number lasts for ever. `inducts` and `ejects` are indexed by it, so they also hold the last cell
of every station that has been removed, and an old task can still be described. `induct_ids` and `eject_ids`
list the stations that exist. A floor never changes: a new site plan gives a node a new floor.
"""

from collections.abc import Collection, Sequence
from functools import cached_property, lru_cache
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skerry.floors import map_file
from skerry.floors.graph import Graph, Tracks
from skerry.floors.grid import STEPS, Grid, Letters, bars_of, turned_round
from skerry.floors.ground import UNREACHABLE, Cell, Field, Ground
from skerry.floors.map_file import CHARGER, EJECT, INDUCT, MARKS, PARKING, PLAIN, SHELVING, map_text
from skerry.model.errors import BadInput
from skerry.model.node_names import CAPACITY, Kind, NodeId, kind_of, name_of, number_of

__all__ = ["UNREACHABLE", "Cell", "Field", "Floor", "floor_of", "map_text", "parse_floor", "read_floor"]

_FIELD_CACHE_BYTES = 1 << 30
_FLOODS_AT_ONCE = 64  # bounds the memory


class Floor:
    """The ground and its stations, with their distance fields."""

    def __init__(
        self,
        free: NDArray[np.bool_],
        inducts: Sequence[Cell],
        ejects: Sequence[Cell],
        cell_m: float = 1.0,
        *,
        chargers: Sequence[Cell] = (),
        marks: Letters | None = None,
        removed: Collection[NodeId] = (),
        closed: Collection[NodeId] = (),
        tracks: Tracks | None = None,
    ) -> None:
        self.free = free
        self.height: int = free.shape[0]
        self.width: int = free.shape[1]
        self.marks: Letters = np.full(free.shape, PLAIN) if marks is None else np.where(free, marks, PLAIN)
        """The arrows and parking cells that are painted on the free cells."""
        self.bars = bars_of(self.marks)
        """None if there is no arrow."""
        self.strides = tuple(dx + dy * self.width for dx, dy in STEPS)
        """What each move adds to a cell of a grid."""
        self.tracks = tracks
        self.ground: Ground = Graph(tracks, free.ravel()) if tracks else Grid(free, self.bars)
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
        self._station_columns = {cell: column for column, cell in enumerate(self._station_at)}
        self._between_stations: dict[Cell, Field] = {}  # by goal; tours would flood the floor for each leg
        self._reversed: Floor | None = None
        self.keep_fields(max(1, _FIELD_CACHE_BYTES // (2 * free.size)))

    def _existing(self, kind: Kind, cells: Sequence[Cell]) -> tuple[NodeId, ...]:
        return tuple(node for node in range(kind, kind + len(cells)) if node not in self.removed)

    def keep_fields(self, most: int) -> None:
        """The test world wants every goal's field at hand. A lone node needs only its last few."""
        self.steps_to = lru_cache(maxsize=most)(self._flood)
        """For each cell, the steps from it to a goal."""

    def take_tables_of(self, other: "Floor") -> None:
        """If an earlier plan's floor has the same aisles, only the columns of new goals have to be made."""
        if self.has_aisles_of(other):
            for mine, its in ((self, other), (self.reversed, other.reversed)):
                mine._steps_to, mine._legs_to = dict(its._steps_to), dict(its._legs_to)

    def has_aisles_of(self, other: "Floor") -> bool:
        """Whether the same ways are open on both, in the same directions."""
        return not (self.closes_a_way_of(other) or other.closes_a_way_of(self))

    def closes_a_way_of(self, earlier: "Floor") -> bool:
        """Whether some drive may have become longer, since a cell has been closed or made one-way."""
        return self.ground.may_be_slower_than(earlier.ground)

    def with_free(self, free: NDArray[np.bool_], marks: Letters | None = None) -> "Floor":
        """The floor with other cells free, or other marks, and without its chargers."""
        marks, stations = self.marks if marks is None else marks, (self.inducts, self.ejects)
        return Floor(free, *stations, self.cell_m, marks=marks, removed=self.removed, tracks=self.tracks)

    @property
    def reversed(self) -> "Floor":
        """The floor with every step turned round. Its way from A to B is this one's from B to A."""
        if self._reversed is None and (self.bars is not None or self.tracks):
            self._reversed = self.with_free(self.free, turned_round(self.marks))
            if self.tracks:
                self._reversed.ground = Graph(self.tracks, self.free.ravel(), is_reversed=True)
        return self._reversed or self

    @cached_property
    def reachable(self) -> NDArray[np.bool_]:
        """For each cell, whether a robot can drive from it to the stations, and from the stations to it."""
        return self._joined_with(self.cell_of(self.induct_ids[0]))

    @cached_property
    def parking(self) -> tuple[Cell, ...]:
        """The cells that the map marks for parking, and that a robot can reach and leave."""
        return tuple(np.flatnonzero((self.marks == PARKING).ravel() & self.reachable).tolist())

    @cached_property
    def carriers_may_charge(self) -> bool:
        return self.ground.only_for_empty.isdisjoint(self.chargers)

    @property
    def across_m(self) -> float:
        """From one corner to the opposite one, along the walls."""
        return sum(self.ground.extent) * self.cell_m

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

    @property
    def from_inducts(self) -> Field:
        """Like `to_inducts`, for the drive from each station to the cell."""
        return self.reversed.to_inducts

    @cached_property
    def to_chargers(self) -> Field:
        """Like `to_inducts`. The floor must have a charger."""
        return self._steps_table(self.chargers)

    @cached_property
    def legs_to_inducts(self) -> Field:
        return self._legs_table(self.inducts)

    @property
    def legs_from_inducts(self) -> Field:
        return self.reversed.legs_to_inducts

    @cached_property
    def legs_to_chargers(self) -> Field:
        return self._legs_table(self.chargers)

    def has(self, station: NodeId) -> bool:
        """Whether this station exists: it has been added, and has not been removed."""
        return station in self._stations

    def knows(self, station: NodeId) -> bool:
        """Whether `cell_of` can answer. False for a station that only a later plan has."""
        return station in self._stations or station in self.removed

    def has_cell(self, cell: Cell) -> bool:
        return 0 <= cell < self.free.size

    def station_at(self, cell: Cell) -> NodeId | None:
        return self._station_at.get(cell)

    def cell_of(self, station: NodeId) -> Cell:
        cells = self.inducts if kind_of(station) is Kind.INDUCT else self.ejects
        return cells[number_of(station)]

    def xy(self, cell: Cell) -> tuple[float, float]:
        """As people know it: a map's column and row, or a graph's metres. To measure, use `apart_m`."""
        return self.ground.xy(cell)

    def cell_at(self, x: int, y: int) -> Cell:
        return self.ground.cell_at((x, y))

    def place(self, cell: Cell) -> str:
        """For a message."""
        return self.ground.place(cell)

    def apart_m(self, one: Cell, other: Cell) -> float:
        """In a straight line."""
        return self.ground.apart(one, other) * self.cell_m

    def steps_from(self, origin: Cell) -> Field:
        """For each cell, the steps from this origin to it."""
        return self.reversed._flood(origin)

    def legs_to(self, goal: Cell) -> Field:
        """For each cell, the fewest legs of a shortest way from it to this goal."""
        if (legs := self._legs_to.get(goal)) is None:
            steps = self._steps_to[goal] if goal in self._steps_to else self._flood(goal)
            legs = self.ground.count_legs(goal, steps)
        return legs

    def drive_m(self, *, origin: Cell, goal: Cell) -> float:
        """It floods the floor once for each new goal. The two that follow only read a table."""
        if origin not in self._station_at or goal not in self._station_at:
            return int(self.steps_to(goal)[origin]) * self.cell_m
        if goal not in self._between_stations:
            self._between_stations[goal] = self.steps_to(goal)[list(self._station_columns)]
        return int(self._between_stations[goal][self._station_columns[origin]]) * self.cell_m

    def to_induct_m(self, origin: Cell, induct: NodeId) -> float:
        return self.cell_m * int(self.to_inducts[origin, induct - Kind.INDUCT])

    def from_induct_m(self, induct: NodeId, goal: Cell) -> float:
        return self.reversed.to_induct_m(goal, induct)

    def worst_start_for(self, induct: NodeId) -> Cell:
        """The cell that has the longest drive to this induct station."""
        return int(np.where(self.reachable, self.to_inducts[:, induct - Kind.INDUCT], 0).argmax())

    def ground_rows(self) -> list[str]:
        """As the rows of a map without stations and chargers."""
        return map_file.rows_of(np.where(self.free, self.marks, SHELVING))

    def rows(self) -> list[str]:
        """As the rows of a map: tiled, and with only the stations that were kept."""
        letters = np.where(self.free, self.marks, SHELVING)
        for letter, cells in ((INDUCT, self.inducts), (EJECT, self.ejects), (CHARGER, self.chargers)):
            letters.flat[list(cells)] = letter
        return map_file.rows_of(letters)

    def ways_out(self, cell: Cell) -> list[Cell]:
        """The free cells to which one move leads from this one."""
        return self.ground.ways_out(cell)

    def may_move(self, origin: Cell, goal: Cell) -> bool:
        """Whether the goal is free and next to the origin, and no arrow bars the move."""
        return goal in self.ground.ways_out(origin)

    def beside(self, cell: Cell) -> Cell:
        """A cell next to this one that a robot can leave again. If possible it has no station or charger,
        and a way straight back. It is this cell if there is no other."""
        cells = [other for other in self.ways_out(cell) if self.reachable[other] or not self.reachable[cell]]
        cells = [other for other in cells if other not in self.ground.only_for_empty] or cells

        def drawbacks(other: Cell) -> tuple[bool, bool]:
            has_no_way_back = self.ground.has_one_way_steps and not self.may_move(other, cell)
            return other in self._station_at or other in self.chargers, has_no_way_back

        return min(cells, key=drawbacks, default=cell)

    def has_room_beside(self, cell: Cell) -> bool:
        """Whether a robot can step aside from this cell and come straight back."""
        return not self.ground.has_one_way_steps or self.may_move(self.beside(cell), cell)

    def off_the_stations(self, origin: Cell) -> Cell:
        """The cell without a station to which the drive is shortest, or this one if there is none."""
        others = (int(one) for one in np.flatnonzero(self.reachable) if one not in self._station_at)
        return min(others, key=self.steps_from(origin).__getitem__, default=origin)

    def nearest_plain_cell(self, origin: Cell, among: NDArray[np.bool_]) -> Cell | None:
        """The nearest of these cells that has no station or charger, if a robot can drive to any."""
        steps = np.where(among[: self.free.size], self.steps_from(origin), UNREACHABLE)
        steps[[*self._station_at, *self.chargers]] = UNREACHABLE
        nearest = int(steps.argmin())
        return None if steps[nearest] == UNREACHABLE else nearest

    def places(self) -> dict[Cell, str]:
        """The name of every station and charger, by its cell."""
        stations = {self.cell_of(node): name_of(node) for node in (*self.induct_ids, *self.eject_ids)}
        return stations | {cell: f"charger-{number}" for number, cell in enumerate(self.chargers)}

    def cut_off_place(self) -> str | None:
        """Says which station or charger robots can't reach or can't leave, if there is one."""
        places = self.places()
        stray = next((cell for cell in places if not (self.free.flat[cell] and self.reachable[cell])), None)
        if stray is None:
            return None
        home = next(iter(places))
        joined = self._joined_with(stray)[list(places)].sum() if self.free.flat[stray] else 0
        if joined > self.reachable[list(places)].sum():
            home, stray = stray, home  # the first station is itself the odd one out
        if self.free.flat[stray] and self._flood(stray)[home] != UNREACHABLE:
            return f"{places[stray]} at {self.place(stray)} can't be left: no way leads to {places[home]}"
        return f"{places[stray]} at {self.place(stray)} can't be reached from {places[home]}"

    def _joined_with(self, cell: Cell) -> NDArray[np.bool_]:
        there = self._flood(cell)
        back = self.steps_from(cell) if self.ground.has_one_way_steps else there
        return np.not_equal(np.maximum(there, back), UNREACHABLE)

    def _flood(self, goal: Cell) -> Field:
        return self.ground.count_steps([goal]).ravel()

    def _find_steps_to(self, goals: Sequence[Cell]) -> None:
        new = [goal for goal in goals if goal not in self._steps_to]
        for first in range(0, len(new), _FLOODS_AT_ONCE):
            some = new[first : first + _FLOODS_AT_ONCE]
            self._steps_to.update(zip(some, self.ground.count_steps(some), strict=True))

    def _steps_table(self, goals: Sequence[Cell]) -> Field:
        self._find_steps_to(goals)
        return _table_of(self._steps_to, goals)

    def _legs_table(self, goals: Sequence[Cell]) -> Field:
        self._find_steps_to(goals)
        self._legs_to.update({goal: self.legs_to(goal) for goal in goals})
        return _table_of(self._legs_to, goals)


def _table_of(columns: dict[Cell, Field], goals: Sequence[Cell]) -> Field:
    """The columns become views of the table, so that nothing is held twice."""
    table = np.stack([columns[goal] for goal in goals], axis=1)
    columns.update(zip(goals, table.T, strict=True))
    return table


def floor_of(letters: Letters, cell_m: float = 1.0, tracks: Tracks | None = None) -> Floor:
    """Stations and chargers are numbered in reading order."""
    inducts, ejects, chargers = (np.flatnonzero(letters == key).tolist() for key in (INDUCT, EJECT, CHARGER))
    marks = np.where(np.isin(letters, MARKS), letters, PLAIN)
    return Floor(letters != SHELVING, inducts, ejects, cell_m, chargers=chargers, marks=marks, tracks=tracks)


def read_floor(
    path: Path, cell_m: float = 1.0, tile: tuple[int, int] = (1, 1), inducts: int = 0, ejects: int = 0
) -> Floor:
    return parse_floor(map_file.read_map(path), str(path), cell_m, tile, inducts, ejects)


def parse_floor(
    text: str,
    source: str = "map",
    cell_m: float = 1.0,
    tile: tuple[int, int] = (1, 1),
    inducts: int = 0,
    ejects: int = 0,
) -> Floor:
    """Reads a MovingAI grid. `inducts` and `ejects` keep that many of the map's stations; 0 keeps all."""
    letters = map_file.letters_of(map_file.map_rows(text, source))
    floor = floor_of(keep_stations(letters, source, inducts, ejects, tile), cell_m)
    if trouble := floor.cut_off_place():
        raise BadInput(f"{source}: {trouble}. Open a way, or write . in its place")
    return floor


def keep_stations(
    grid: Letters, source: str, inducts: int, ejects: int, tile: tuple[int, int] = (1, 1)
) -> Letters:
    for letter, keep, key in ((INDUCT, inducts, "inducts"), (EJECT, ejects, "ejects")):
        cells = np.flatnonzero(grid == letter)
        if not cells.size:
            raise BadInput(
                f"{source}: has no {key}: expected at least one {letter.decode()!r}. "
                "Write E on the free cell of each induct station, and S on that of each eject station"
                + ". MovingAI's S for swamp has to become ."
                * bool((grid == EJECT).any())
            )
        if keep > cells.size:
            raise BadInput(f"{source}: {key} = {keep}, but the map has only {cells.size}")
        if keep:
            grid.flat[cells] = PLAIN
            grid.flat[cells[np.arange(keep) * cells.size // keep]] = letter
    grid = np.tile(grid, (tile[1], tile[0]))
    _check_station_counts(grid, source)
    return grid


def _check_station_counts(grid: Letters, source: str) -> None:
    """League of Robot Runners maps mark every cell beside a shelf as a service point: tens of thousands."""
    for letter, kind, key in ((INDUCT, Kind.INDUCT, "inducts"), (EJECT, Kind.EJECT, "ejects")):
        if (count := int((grid == letter).sum())) > CAPACITY[kind]:
            raise BadInput(
                f"{source}: has {count:,} {key}, and each is a process: expected at most {CAPACITY[kind]:,}. "
                "Keep some of them, evenly spread: for example `inducts = 40` and `ejects = 300` under a "
                "scenario's [floor], or `skerry init --inducts 40 --ejects 300`"
            )
