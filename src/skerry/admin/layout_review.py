"""Says what a layout can do: each station's capacity, and the narrow places that limit the whole floor.

To find those, it counts how often the guidance's made-up load passes through each block, and through each
stretch of road that is only two cells wide.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from skerry.floors.floor import Cell, Floor
from skerry.floors.grid import EAST, SOUTH, ahead, opposite
from skerry.floors.layout import Rule, TrafficLayout
from skerry.floors.layout.capacity import Pace, bay_per_hour, block_per_hour, lane_per_hour
from skerry.floors.layout.guidance import derive_guidance
from skerry.model.node_names import NodeId, name_of

_NAMED = 8


class Bottleneck(NamedTuple):
    parcels_per_hour: float  # of the whole floor, at which it is full
    what: str
    cell: Cell
    passes: float  # for each parcel


class _Neck(NamedTuple):
    what: str
    cross_sections: list[list[Cell]]
    per_hour: float


def review(floor: Floor, layout: TrafficLayout, pace: Pace, berths: int, line: int) -> Iterator[str]:
    wide = max(16, *(len(floor.place(bay.berths[0])) for bay in layout.bays.values()))
    yield f"{'station':<12}{'at':<{wide}}{'berths':>6}{'line':>6}{'parcels/h':>11}"
    rates = {station: bay_per_hour(layout, bay, pace) for station, bay in layout.bays.items()}
    usual = max(rates[chute] for chute in floor.eject_ids)
    odd = [chute for chute in floor.eject_ids if rates[chute] != usual]
    for station in (*floor.induct_ids, *odd):
        bay = layout.bays[station]
        figures = f"{len(bay.berths):>6}{len(bay.line):>6}{round(rates[station], -1):>11,.0f}"
        remark = _remark(floor, layout, station, berths, line)
        yield f"{name_of(station):<12}{floor.place(bay.berths[0]):<{wide}}{figures}  {remark}".rstrip()
    others = f"each {'other ' * bool(odd)}eject station"
    yield f"{others:<{wide + 24}}{round(usual, -1):>11,.0f}"
    loading, unloading = (sum(map(rates.__getitem__, kind)) for kind in (floor.induct_ids, floor.eject_ids))
    yield ""
    yield f"Chargers: {len(layout.chargers):,}. Parking cells: {len(layout.parking):,}."
    yield (
        f"Together, the stations can load {round(loading, -1):,.0f} parcels an hour and unload "
        f"{round(unloading, -1):,.0f}."
    )
    necks = [
        neck for neck in bottlenecks(floor, layout, pace) if neck.parcels_per_hour < min(loading, unloading)
    ]
    if not necks:
        yield "No narrow place is full before the stations are."
        return
    yield "These narrow places are full before that:"
    for neck in necks[:_NAMED]:
        yield (
            f"  at {round(neck.parcels_per_hour, -1):>6,.0f} parcels an hour: {neck.what} at "
            f"{floor.place(neck.cell)}, passed {neck.passes:.2f} times a parcel"
        )
    if len(necks) > _NAMED:
        yield f"  and {len(necks) - _NAMED:,} more"


def _remark(floor: Floor, layout: TrafficLayout, station: NodeId, berths: int, line: int) -> str:
    bay = layout.bays[station]
    if not bay.exits[0]:
        return "in a passage that is used both ways: robots wait outside"
    if station in floor.eject_ids:
        return "" if bay.line else "no room for a line"
    if bay.is_a_loop:
        return "on a loop of its own"
    if not bay.is_off_the_road:
        return "no room for a bay: robots queue in a lane"
    return "no room for more" if len(bay.berths) < berths or len(bay.line) < line else ""


def bottlenecks(floor: Floor, layout: TrafficLayout, pace: Pace) -> list[Bottleneck]:
    """The tightest first."""
    guidance, found = derive_guidance(floor, layout), []
    for what, cross_sections, per_hour in _necks(floor, layout, pace):
        if passes := int(guidance.passes[cross_sections].sum(axis=1).max()) / guidance.parcels:
            middle = cross_sections[len(cross_sections) // 2][0]
            found.append(Bottleneck(per_hour / passes, what, middle, passes))
    return sorted(found)


def _necks(floor: Floor, layout: TrafficLayout, pace: Pace) -> Iterator[_Neck]:
    for block in layout.blocks:
        mouths = [mouth.cell for mouth in block.mouths] or [block.cells[0], block.cells[-1]]
        inside = [[cell] for cell in block.cells if cell not in mouths] or [mouths[:1]]
        per_hour = block_per_hour(block, pace)
        if block.rule is Rule.ONE_WAY:
            yield _Neck("the one-way passage", inside, per_hour)
        elif len(mouths) == 1:  # each robot passes twice
            yield _Neck("the dead end", inside, 2 * per_hour)
        else:
            yield _Neck(f"the passage for {block.rule}", inside, per_hour)
    for cross_sections in () if floor.tracks else _two_cells_wide(floor):
        yield _Neck("the passage two cells wide", cross_sections, 2 * lane_per_hour(pace))


def _two_cells_wide(floor: Floor) -> Iterator[list[list[Cell]]]:
    """The cross-sections of each straight stretch that has shelving on both sides, and two cells between."""
    free = floor.free
    for across, along in ((SOUTH, EAST), (EAST, SOUTH)):
        first_side = free & ~ahead(free, opposite(across)) & ahead(free & ~ahead(free, across), across)
        goes_on = ahead(first_side, along)
        for start in np.flatnonzero(first_side & ~ahead(first_side, opposite(along))).tolist():
            side = [start]
            while goes_on.item(side[-1]):
                side.append(side[-1] + floor.strides[along])
            yield [[cell, cell + floor.strides[across]] for cell in side]
