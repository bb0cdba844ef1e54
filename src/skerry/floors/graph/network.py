"""Turns tracks into the tables of `Steps`.

Each neighbour of a cell gets a move. Two neighbours that lie in line get opposite moves, so that "straight
on" means what it does on a grid. A vehicle rolls through a slight bend, and stops to turn at any other.
"""

import cmath
import math
from functools import lru_cache
from itertools import combinations, pairwise

import numpy as np
from numpy.typing import NDArray

from skerry.floors.graph.curves import Line
from skerry.floors.graph.side_tracks import side_tracks
from skerry.floors.graph.tracks import Edge, Tracks
from skerry.floors.ground import FORBIDDEN_TURN, NOWHERE, Cell, Steps
from skerry.model.errors import BadInput

_SLIGHT_BEND = 25  # degrees
_ROUNDED_TO = 5  # degrees, so that most cells share their table of turns
_MOST_NEIGHBOURS = 127  # a move is one byte
_MOST_TABLE = 20_000_000

_Axis = tuple[Cell, Cell]
"""The neighbours to which two opposite moves lead. The second may be `NOWHERE`."""


class Network:
    def __init__(self, tracks: Tracks) -> None:
        self.nodes = {node.cell: node for node in tracks.nodes}
        self.edge_at: dict[Cell, Edge] = {}
        """For each inner cell, one of the edges that have it."""
        self.positions_m = np.zeros(tracks.cells, complex)
        self.positions_m[list(self.nodes)] = [complex(node.x, node.y) for node in tracks.nodes]
        self.edges_from: dict[tuple[Cell, Cell], list[Edge]] = {}
        """By their first two cells. One that is gone counts only as a way out of cells that are gone too."""
        for edge in tracks.edges:
            self.edges_from.setdefault((edge.start, edge.cells[1]), []).append(edge)
        bearings: list[dict[Cell, int]] = [{} for _ in range(tracks.cells)]  # to each neighbour
        lengths = [self._survey(edge, bearings) / tracks.cell_m for edge in tracks.edges]
        self._check_size(bearings)
        axes = list(map(_axes_of, bearings))
        moves = 2 * max(1, *map(len, axes))
        rows = [_row_of(pairs, moves) for pairs in axes]

        usable = [edge for edge in tracks.edges if edge.takes_empty]
        self.only_for_empty = side_tracks(
            [edge for edge in usable if self.edge_from(*edge.cells[:2], loaded=True)],
            [
                edge
                for edge in usable
                if not (edge.takes_loaded or self.edge_from(*edge.cells[:2], loaded=True))
            ],
        )
        shape = tracks.cells, moves
        after = [
            [moves - 1 - rows[to].index(cell) if to >= 0 else 0 for to in row]
            for cell, row in enumerate(rows)
        ]
        length, limit = np.ones(shape), np.full(shape, np.inf)
        self.drivable = np.zeros(shape, np.bool_)
        """By cell and move. A robot may be sent anywhere, empty or loaded, so a step counts only
        if it has an edge for each, or leads along a side track."""
        for edge, edge_length in zip(tracks.edges, lengths, strict=True):
            cells = edge.cells
            empty, loaded = (self.edge_from(*cells[:2], loaded=loaded) for loaded in (False, True))
            if not (loaded or self.only_for_empty.isdisjoint(cells)):
                loaded = empty
            for cell, onward in pairwise(cells):
                step = cell, rows[cell].index(onward)
                length[step] = length[onward, rows[onward].index(cell)] = edge_length / (len(cells) - 1)
                if empty and loaded:
                    self.drivable[step] = True
                    limit[step] = min(_limit_m_s(empty), _limit_m_s(loaded)) / tracks.cell_m
        turns = _turn_tables(rows, bearings, self._forbidden_turns(tracks, bearings))
        self.steps = Steps(
            np.array(rows, np.int32), np.array(after, np.uint8), length.round(6), limit, *turns
        )

    def edge_from(self, start: Cell, second: Cell, *, loaded: bool) -> Edge | None:
        """The fastest that begins with this step."""
        edges = [edge for edge in self.edges_from.get((start, second), ()) if edge.takes(loaded=loaded)]
        return edges[0] if len(edges) == 1 else max(edges, key=_limit_m_s, default=None)

    def line_of(self, edge: Edge) -> Line:
        return Line(self.nodes[edge.start], self.nodes[edge.end], edge.trajectory)

    def _survey(self, edge: Edge, bearings: list[dict[Cell, int]]) -> float:
        """Notes where its cells lie, and gives its length. Two nodes at one spot are a centimetre apart."""
        line, cells = self.line_of(edge), edge.cells
        if edge.inner and edge.inner[0] not in self.edge_at:
            self.edge_at |= dict.fromkeys(edge.inner, edge)
            self.positions_m[list(edge.inner)] = line.divided(len(cells) - 1)[1:-1]
        if cells[1] not in bearings[cells[0]]:
            degrees = [round(math.degrees(cmath.phase(one))) for one in line.directions(len(cells) - 1)]
            for at, (cell, onward) in enumerate(pairwise(cells)):
                bearings[cell][onward], bearings[onward][cell] = degrees[at], degrees[at + 1] + 180
        return max(line.length_m, 0.01)

    def _check_size(self, bearings: list[dict[Cell, int]]) -> None:
        busiest = max(self.nodes.values(), key=lambda node: len(bearings[node.cell]))
        count, most = len(bearings[busiest.cell]), min(_MOST_NEIGHBOURS, _MOST_TABLE // (2 * len(bearings)))
        if count > most:
            raise BadInput(f"node {busiest.id!r}: {count} ways meet there: expected at most {most}")

    def _forbidden_turns(self, tracks: Tracks, bearings: list[dict[Cell, int]]) -> dict[Cell, set[_Axis]]:
        """For each node, from which neighbour to which a vehicle would have to rotate where it may not."""
        strict = {edge.start for edge in tracks.edges if edge.rotation_at_start != "BOTH"}
        strict |= {edge.end for edge in tracks.edges if edge.rotation_at_end != "BOTH"}
        leaving: dict[Cell, list[Edge]] = {cell: [] for cell in strict}
        for edge in tracks.edges:
            if edge.start in strict and not (edge.is_gone or edge.rotation_allowed):
                leaving[edge.start].append(edge)
        forbidden: dict[Cell, set[_Axis]] = {}
        for into in (edge for edge in tracks.edges if not (edge.is_gone or edge.rotation_allowed)):
            for out in leaving.get(into.end, ()):
                senses = {into.rotation_at_end, out.rotation_at_start}
                before, after, around = into.cells[-2], out.cells[1], bearings[into.end]
                rotation = _angle(_facing(into, around[before] + 180), _facing(out, around[after]))
                if rotation > _SLIGHT_BEND and ("NONE" in senses or senses == {"CW", "CCW"}):
                    forbidden.setdefault(into.end, set()).add((before, after))
        return forbidden


@lru_cache(maxsize=2)
def network_of(tracks: Tracks) -> Network:
    return Network(tracks)


def _limit_m_s(edge: Edge) -> float:
    return edge.max_speed_m_s or math.inf


def _facing(edge: Edge, direction: float) -> float:
    if edge.orientation is None:
        return direction
    return math.degrees(edge.orientation) + (0 if edge.orientation_type == "GLOBAL" else direction)


def _angle(one: float, other: float) -> float:
    return abs((one - other + 180) % 360 - 180)


def _axes_of(bearings: dict[Cell, int]) -> list[_Axis]:
    """The straightest pairs are made first."""
    bends = sorted((_angle(bearings[a] + 180, bearings[b]), a, b) for a, b in combinations(bearings, 2))
    axes, left = [], dict(bearings)
    for bend, one, other in bends:
        if bend <= _SLIGHT_BEND and one in left and other in left:
            axes.append((one, other))
            del left[one], left[other]
    return axes + [(one, NOWHERE) for one in left]


def _row_of(axes: list[_Axis], moves: int) -> list[Cell]:
    row = [NOWHERE] * moves
    for move, axis in enumerate(axes):
        row[move], row[-1 - move] = axis
    return row


def _turn_tables(
    rows: list[list[Cell]], bearings: list[dict[Cell, int]], forbidden: dict[Cell, set[_Axis]]
) -> tuple[NDArray[np.uint8], NDArray[np.int32]]:
    """`Steps.turns` and `Steps.kind`."""
    tables: dict[bytes, int] = {}
    known: dict[object, int] = {}
    kinds, moves = [], len(rows[0])
    for cell, (row, around) in enumerate(zip(rows, bearings, strict=True)):
        first = around.get(row[0], 0)
        shape = tuple([(around[to] - first) % 360 if to >= 0 else -1 for to in row])
        banned = tuple((moves - 1 - row.index(a), row.index(b)) for a, b in sorted(forbidden.get(cell, ())))
        if (shape, banned) not in known:
            known[shape, banned] = tables.setdefault(_turns(shape, banned).tobytes(), len(tables))
        kinds.append(known[shape, banned])
    turns = np.frombuffer(bytearray().join(tables), np.uint8).reshape(-1, moves, moves)
    return turns, np.array(kinds, np.int32)


def _turns(bearings: tuple[int, ...], forbidden: tuple[tuple[int, int], ...]) -> NDArray[np.uint8]:
    """By heading and move. A move to nowhere has the bearing -1, and points away from its opposite."""
    given = np.array(bearings)
    leaving = np.where(given < 0, given[::-1] + 180, given)
    degrees = np.abs((leaving[::-1, None] - leaving) % 360 - 180)
    is_unused = (given < 0) & (given[::-1] < 0)
    turns = np.where(degrees > _SLIGHT_BEND, (degrees + _ROUNDED_TO // 2) // _ROUNDED_TO * _ROUNDED_TO, 0)
    turns[is_unused] = turns[:, is_unused] = 90
    np.fill_diagonal(turns, 0)
    for turn in forbidden:
        turns[turn] = FORBIDDEN_TURN
    return turns.astype(np.uint8)
