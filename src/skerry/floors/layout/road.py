"""The grid on which a layout is worked out, and the *road*: the cells that are left for driving through.

The grid is the floor with a rim of shelving, so that every free cell has neighbours. A *spot* is a cell's
number in it. A spot is *wide* if it is part of a square of two by two road spots, where robots can pass.
A graph needs no rim, so its spots are its cells. The methods about squares are only for grids.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.grid import STEPS, Grid
from skerry.floors.ground import Ground, Move
from skerry.floors.routes import route
from skerry.model.errors import BadInput

Spot = int
Mask = NDArray[np.bool_]

_RIM = 2
_TILE = 16


class Road:
    """It begins as all that robots can reach and leave without driving over a charger or a parking cell.
    Its tables are bytes, which are quick to read one at a time. `mask` gives NumPy a view of one."""

    def __init__(self, floor: Floor) -> None:
        self.floor = floor
        self.is_grid = floor.tracks is None
        self._rim = _RIM * self.is_grid
        self.width = floor.width + 2 * self._rim
        self.strides = tuple(dx + dy * self.width for dx, dy in STEPS)
        self.free = self._table(floor.reachable)
        self.ground: Ground = Grid(mask(self.free).reshape(-1, self.width)) if self.is_grid else floor.ground
        self.moves, self.move = self.ground.moves, self.ground.move
        self.around, self.straight_on = self.ground.neighbours, self.ground.straight_on
        self.parking = floor.parking or _spare_dead_ends(floor)
        self.has = self._table(_through_cells(floor, self.parking))
        """For each spot, whether it is road."""
        self.allowed = list(map(self._allowed, self.moves, floor.ground.open))
        """By move and spot: whether the map allows it."""
        self.stations = {self.spot(floor.cell_of(node)) for node in (*floor.induct_ids, *floor.eject_ids)}
        self.stands = {spot for spot in map(self.spot, (*floor.chargers, *self.parking)) if self.serves(spot)}
        """The chargers and marked parking cells. Each lies beside the road."""
        for cell in floor.chargers:
            if self.spot(cell) not in self.stands:
                raise _in_the_way(floor, cell, self.unrimmed(mask(self.has)))
            if self.is_in_the_way(self.spot(cell)):
                raise BadInput(
                    f"{floor.places()[cell]} at {floor.place(cell)} is so close to another track that a "
                    "robot on it would block that. Move it away, or lower cell_m if the vehicles are smaller"
                )
        self._drop_empty_dead_ends()

    def spot(self, cell: Cell) -> Spot:
        y, x = divmod(cell, self.floor.width)
        return (y + self._rim) * self.width + x + self._rim

    def cell(self, spot: Spot) -> Cell:
        y, x = divmod(spot, self.width)
        return (y - self._rim) * self.floor.width + x - self._rim

    def cells(self, spots: Iterable[Spot]) -> tuple[Cell, ...]:
        return tuple(map(self.cell, spots))

    def unrimmed(self, values: NDArray[Any]) -> NDArray[Any]:
        """By cell, in place of by spot."""
        if not self.is_grid:
            return values
        rows = values.reshape(*values.shape[:-1], -1, self.width)
        return rows[..., _RIM:-_RIM, _RIM:-_RIM].reshape(*values.shape[:-1], -1)

    def may_move(self, origin: Spot, goal: Spot) -> bool:
        return bool(self.allowed[self.move(origin, goal)][origin])

    def serves(self, spot: Spot) -> bool:
        """Whether a robot can drive from the road straight onto this spot, and straight back onto it."""
        near = [other for other in self.around(spot) if self.has[other]]
        return any(self.may_move(other, spot) for other in near) and any(self.may_move(spot, o) for o in near)

    def is_by_a_wall(self, spot: Spot) -> bool:
        free, width = self.free, self.width
        if not self.is_grid:
            return sum(free[other] for other in self.around(spot)) < len(STEPS)
        return not (free[spot - 1] and free[spot + 1] and free[spot - width] and free[spot + width])

    def is_crossed(self, spot: Spot) -> bool:
        """Whether a robot on it blocks another track of a graph, and not just the next spots of its own."""
        others = {other for other in self.ground.touching.get(spot, ()) if self.has[other]}
        in_file = [spot]
        for one in in_file:
            if len(around := self.around(one)) <= 2:
                in_file += others.intersection(around)
                others.difference_update(around)
        return bool(others)

    def is_in_the_way(self, stand: Spot) -> bool:
        """Whether a robot on it is too close to a junction of a graph, or to another track."""
        touched = self.ground.touching.get(stand, ())
        return any(len(self.around(other)) > 2 for other in touched) or self.is_crossed(stand)

    def has_a_bypass(self, way: Sequence[Spot], slack: int, leads: Callable[[Spot, Spot], bool]) -> bool:
        """Whether other road leads from its start to its end, in at most `slack` more steps."""
        seen, ring = set(way[1:-1]), {way[0]}
        for _ in range(len(way) + slack):
            ring = {
                to for spot in ring for to in self.around(spot) if self.has[to] and leads(spot, to)
            } - seen
            seen |= ring
            if way[-1] in ring or (ring and way[0] == way[-1]):
                return True
        return False

    def is_square(self, corner: Spot) -> bool:
        """Whether the square that has this top left corner is all road."""
        has, below = self.has, corner + self.width
        return bool(has[corner] and has[corner + 1] and has[below] and has[below + 1])

    def corners_round(self, spot: Spot) -> tuple[Spot, ...]:
        """The top left corners of the four squares of which this spot is a part."""
        return spot, spot - 1, spot - self.width, spot - self.width - 1

    def spots_of_square(self, corner: Spot) -> tuple[Spot, ...]:
        return corner, corner + 1, corner + self.width, corner + self.width + 1

    def is_wide(self, spot: Spot) -> bool:
        return any(map(self.is_square, self.corners_round(spot)))

    def ahead(self, values: NDArray[Any], move: Move, steps: int = 1) -> NDArray[Any]:
        """For each spot, the value of the one that lies so many moves on."""
        if not self.is_grid:
            assert steps == 1
            return self.ground.ahead(values, move)
        return np.roll(values, -steps * self.strides[move])

    def grown(self, spots: Mask) -> Mask:
        """These spots, and the eight round each."""
        for move in self.moves[len(self.moves) // 2 :]:
            spots = spots | self.ahead(spots, move) | self.ahead(spots, self.ground.opposite(move))
        return spots

    def turn(self, spot: Spot) -> tuple[int, int, Spot]:
        """The order in which rivals for the same spots choose. Tiles take turns like the four colours of a
        chequered pattern. In reading order, one changed choice could displace every later one in its row."""
        y, x = divmod(spot, self.width)
        return y // _TILE % 2, x // _TILE % 2, spot

    def _drop_empty_dead_ends(self) -> None:
        """Those that are one cell wide, and lead to no station, charger or marked parking cell."""
        has = mask(self.has)
        neighbours = np.sum([self.ahead(has, move) for move in self.moves], axis=0)
        tips = spots_in(has & (neighbours == 1))
        for tip in tips:
            around = self.around(tip)
            others = [spot for spot in around if self.has[spot]]
            if (
                self.has[tip]
                and len(others) == 1
                and tip not in self.stations
                and self.stands.isdisjoint(around)
            ):
                self.has[tip] = False
                tips += others

    def _table(self, cells: Mask) -> bytearray:
        return bytearray(np.pad(cells.reshape(self.floor.free.shape), self._rim).tobytes())

    def _allowed(self, move: Move, is_open: Mask) -> bytes:
        allowed = mask(self._table(is_open)) & mask(self.free) & self.ahead(mask(self.free), move)
        return bytes(allowed.tobytes())

    def edges(self) -> Mask:
        """By move and spot: whether it joins road to road, in a direction that the map allows."""
        has = mask(self.has)
        steps = np.stack([mask(self.allowed[move]) & has & self.ahead(has, move) for move in self.moves])
        edges: Mask = steps | self.ground.backwards(steps)
        return edges


def mask(table: bytes | bytearray) -> Mask:
    return np.frombuffer(table, np.bool_)


def spots_in(values: Mask) -> list[Spot]:
    spots: list[Spot] = np.flatnonzero(values).tolist()
    return spots


def _spare_dead_ends(floor: Floor) -> tuple[Cell, ...]:
    """The nodes of a graph at which a track ends, and which have no purpose of their own."""
    nodes, places = floor.tracks.nodes if floor.tracks else (), floor.places()
    plain = (node.cell for node in nodes if not (node.station or node.actions or node.cell in places))
    return tuple(cell for cell in plain if floor.reachable[cell] and len(floor.ground.neighbours(cell)) == 1)


def _through_cells(floor: Floor, parking: tuple[Cell, ...]) -> Mask:
    free = floor.free.copy()
    free.flat[[*floor.chargers, *parking]] = False
    through = floor.with_free(free).reachable
    for station in (*floor.induct_ids, *floor.eject_ids):
        if not through[floor.cell_of(station)]:
            raise _in_the_way(floor, floor.cell_of(station), through)
    return through


def _in_the_way(floor: Floor, place: Cell, through: Mask) -> BadInput:
    """Names the charger or parking cell at which the way to this place and back leaves the road for good."""
    home, names = floor.cell_of(floor.induct_ids[0]), floor.places()
    if trouble := floor.cut_off_place():
        return BadInput(trouble)
    stands = {*floor.chargers, *floor.parking} - {place}
    ways = route(floor, home, place)[::-1], route(floor, place, home)
    # From the place outwards, a way that never meets the road before a stand is one that the stand cuts.
    firsts = (next(cell for cell in way if cell in stands or through[cell]) for way in ways)
    if (culprit := next((cell for cell in firsts if cell in stands), None)) is None:
        return BadInput(
            f"{names[place]} at {floor.place(place)} stands in a one-way lane. Move it to one side"
        )
    return BadInput(
        f"{names.get(culprit, 'the parking cell')} at {floor.place(culprit)} stands in the only way between "
        f"{names[home]} and {names[place]} at {floor.place(place)}. Move it, or open a way round it"
        + ", or give it the role none"
        * bool(floor.tracks)
    )
