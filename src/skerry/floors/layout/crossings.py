"""Who has to creep where, among vehicles that have only a scanner (journal/2240-grants-at-crossings.md).

An *axis* of a cell is a move and its opposite, and has the number of the lower. A vehicle that enters a cell
along its *main axis* needn't creep, and any other does. That axis is one by which a lane comes in. Of several
it is the one along which the floor is most open, so traffic along an aisle goes before traffic across it.
On tracks, a one-way track that runs straight through comes first.

A *crossing* is a cell into which lanes come along several axes, on open floor or at a junction of tracks. Its
*owner* is the nearest station that has a radio and a clear line to it. A crossing with an owner has no use
for its main axis: everybody creeps there who has no grant. The second nearest such station is the crossing's
*relay*, which passes on what it hears.

Two robots that disagreed on any of this could touch. So it follows from each cell's surroundings, in
integers, and not from the guidance, which a change anywhere on the floor can shift.
"""

from collections.abc import Collection, Mapping

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout.records import TrafficLayout
from skerry.model.node_names import NOBODY, NodeId

_WIDEST_AISLE = 4  # cells
_THROUGH = 2 * _WIDEST_AISLE + 2  # more than any breadth
_NO_AXIS = 255
_PARTS = 1000  # of a cell, to which a graph's positions are rounded


class Crossings(Struct, frozen=True, eq=False):
    main_axes: NDArray[np.uint8]
    """By cell."""
    cells: tuple[Cell, ...]
    owners: Mapping[Cell, NodeId]
    """Of the crossings that have one."""
    relays: Mapping[Cell, NodeId]

    def without_rights(self) -> "Crossings":
        """With these, everybody creeps into every cell."""
        return Crossings(np.full_like(self.main_axes, _NO_AXIS), self.cells, {}, {})

    def has_right_of_way(self, floor: Floor, origin: Cell, goal: Cell) -> bool:
        """Whether this step needs neither a creep nor a grant."""
        ground = floor.ground
        heading = ground.heading_after(origin, goal)
        return goal not in self.owners and self.main_axes.item(goal) in (heading, ground.opposite(heading))


def derive_crossings(
    floor: Floor, layout: TrafficLayout, radios: Collection[NodeId], reach_m: float
) -> Crossings:
    """`radios` are the stations that can own a crossing, within `reach_m` of them."""
    ground = floor.ground
    is_joined = ground.open | ground.backwards(ground.open)
    runs = np.zeros(is_joined.shape, np.uint8)  # by move and cell: the steps straight on, up to a limit
    for _ in range(_WIDEST_AISLE):
        runs = is_joined * (1 + ground.on_arrival(runs))
    half, comes_in = len(ground.moves) // 2, ground.backwards(layout.lanes)
    breadths, has_a_lane = 1 + (runs + runs[::-1])[:half], (comes_in | comes_in[::-1])[:half]
    merits = breadths * has_a_lane + (_THROUGH * through_lanes(floor, layout) if floor.tracks else 0)
    main_axes = np.where(has_a_lane.any(axis=0), merits, breadths).argmax(axis=0)
    is_open = is_joined.sum(axis=0) > 2 if floor.tracks else (breadths > _WIDEST_AISLE).all(axis=0)
    cells = np.flatnonzero(is_open & (has_a_lane.sum(axis=0) > 1))
    owners, relays = (
        {cell: station for cell, station in zip(cells.tolist(), stations, strict=True) if station != NOBODY}
        for stations in _two_nearest(floor, cells, radios, reach_m).tolist()
    )
    return Crossings(main_axes.astype(np.uint8), tuple(cells.tolist()), owners, relays)


def through_lanes(floor: Floor, layout: TrafficLayout) -> NDArray[np.bool_]:
    """By axis and cell: whether a one-way track comes in along that axis, and goes straight on. A layout's
    two-way tracks mostly lead to parking and chargers, so they count for less."""
    ground = floor.ground
    goes_on = ground.backwards(layout.lanes) & layout.lanes[::-1] & ~ground.open
    return np.asarray(goes_on | goes_on[::-1])[: len(ground.moves) // 2]


def _two_nearest(
    floor: Floor, crossings: NDArray[np.intp], radios: Collection[NodeId], reach_m: float
) -> NDArray[np.int64]:
    """Two rows of stations, by crossing. Of two that are equally near, the one with the lower id is first."""
    points = np.rint(floor.ground.points * _PARTS).astype(np.int64)
    xs, ys = points[:, crossings]
    beyond = round(reach_m / floor.cell_m * _PARTS) ** 2 + 1
    nearest = np.full((2, len(crossings)), beyond << 16 | NOBODY)  # a squared distance, and then a station
    for station in radios:
        x, y = points[:, floor.cell_of(station)]
        squares = (xs - x) ** 2 + (ys - y) ** 2
        near = np.flatnonzero(squares < beyond)
        if not floor.tracks:
            near = near[_has_a_clear_line(floor, floor.cell_of(station), crossings[near])]
        nearest[:, near] = np.sort([*nearest[:, near], squares[near] << 16 | station], axis=0)[:2]
    return np.asarray(nearest & NOBODY)


def _has_a_clear_line(floor: Floor, origin: Cell, cells: NDArray[np.intp]) -> NDArray[np.bool_]:
    """Whether no shelving lies on the straight line to each of these cells of a grid."""
    start = np.array(divmod(origin, floor.width))[:, None, None]
    offsets = np.stack(np.divmod(cells, floor.width))[:, :, None] - start
    lengths = np.maximum(np.abs(offsets).max(axis=0), 1)
    steps = np.minimum(np.arange(lengths.max(initial=0)), lengths)
    rows, columns = start + (2 * offsets * steps + lengths) // (2 * lengths)
    return np.asarray(floor.free[rows, columns].all(axis=1))
