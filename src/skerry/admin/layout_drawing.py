"""Draws a layout, as text and as SVG."""

from collections.abc import Iterator
from html import escape
from itertools import pairwise
from math import hypot

import numpy as np

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import Role, Rule, TrafficLayout
from skerry.floors.layout.text import LETTERS, lanes_of
from skerry.model.node_names import number_of

_LOOKS = {  # a colour and what it stands for
    Role.SHELVING: ("#4a5468", "shelving"),
    Role.ROAD: ("#f7f8fa", "road"),
    Role.UNUSED: ("#d5d9e0", "unused"),
    Role.BERTH: ("#f08a24", "berth"),
    Role.LINE: ("#ffdf94", "line"),
    Role.EXIT: ("#fbc9a5", "exit"),
    Role.CHARGER: ("#9ad04a", "charger"),
    Role.PARKING: ("#cfe3fa", "parking"),
    Role.BLOCK: ("#f2707f", "two-way block"),
    Role.WAITING: ("#e3b8f0", "waiting for a block"),
}
_CHUTE_COLOUR, _LANE_COLOUR, _PATH_COLOUR = "#2f9e82", "#a3adbf", "#22304a"
_TRACK_COLOUR = "#e6e9ef"
_PX = 12
_LEGEND_CELLS = 76

LEGEND = (
    "E induct, S eject, "
    + ", ".join(f"{LETTERS[role]} {name}" for role, (_, name) in _LOOKS.items() if role is not Role.ROAD)
    + ".\n< > ^ v the lane along an aisle. On open floor (.), rows and columns alternate in direction."
)


def as_svg(floor: Floor, layout: TrafficLayout) -> str:
    columns, rows = floor.ground.extent
    width, height = max(columns, _LEGEND_CELLS) + 2, rows + 5
    return "\n".join(
        [
            f'<svg xmlns="http://www.w3.org/2000/svg" width="{_PX * width}" height="{_PX * height}" '
            f'viewBox="-1 -1 {width} {height}" font-family="sans-serif">',
            f'<rect x="-1" y="-1" width="{width}" height="{height}" fill="white"/>',
            *(_tracks if floor.tracks else _cells)(floor, layout),
            *_lanes(floor, layout),
            *_stations(floor),
            *_legend(rows + 1),
            "</svg>\n",
        ]
    )


def _cells(floor: Floor, layout: TrafficLayout) -> Iterator[str]:
    yield f'<rect width="{floor.width}" height="{floor.height}" fill="{_LOOKS[Role.ROAD][0]}"/>'
    for role in (role for role in Role if role is not Role.ROAD):
        edges = np.diff(layout.roles.reshape(floor.free.shape) == role, axis=1, prepend=False, append=False)
        runs = np.argwhere(edges).reshape(-1, 4).tolist()
        path = "".join(f"M{x} {y}H{end}v1H{x}z" for y, x, _, end in runs)
        yield f'<path d="{path}" fill="{_LOOKS[role][0]}" shape-rendering="crispEdges"/>'


def _tracks(floor: Floor, layout: TrafficLayout) -> Iterator[str]:
    """A graph's steps, a dot for each cell that has a purpose, and a smaller one for each node."""
    middles = [f"{x + 0.5:.2f} {y + 0.5:.2f}" for x, y in floor.ground.points.T.tolist()]
    path = "".join(f"M{middles[one]}L{middles[other]}" for one, other in lanes_of(floor, floor.ground.open))
    yield f'<path d="{path}" stroke="{_TRACK_COLOUR}" stroke-width="0.5" stroke-linecap="round"/>'
    for role in (role for role in Role if role > Role.ROAD):
        path = "".join(f"M{middles[cell]}h0" for cell in np.flatnonzero(layout.roles == role))
        yield f'<path d="{path}" stroke="{_LOOKS[role][0]}" stroke-width="0.9" stroke-linecap="round"/>'
    for node in (node for node in floor.tracks.nodes if not node.is_gone) if floor.tracks else ():
        (x, y), title = middles[node.cell].split(), f"<title>{escape(node.id)}</title>"
        yield f'<circle cx="{x}" cy="{y}" r="0.14" fill="{_LANE_COLOUR}">{title}</circle>'


def _lanes(floor: Floor, layout: TrafficLayout) -> Iterator[str]:
    """An arrowhead between each two cells. Those of bays and one-way passages are bold."""
    ways = [block.cells for block in layout.blocks if block.rule is Rule.ONE_WAY]
    for bay in layout.bays.values():
        for berth, way_out in zip(bay.berths, bay.exits, strict=True):
            ways.append((*reversed(bay.line), berth, *way_out))
    bold = {step for way in ways for step in pairwise(way)}
    one_way = np.argwhere(layout.lanes & ~floor.ground.backwards(layout.lanes)).tolist()
    plain = [(cell, floor.ground.onward(cell, move)) for move, cell in one_way]
    for steps, colour, stroke in ((plain, _LANE_COLOUR, 0.05), (sorted(bold), _PATH_COLOUR, 0.1)):
        path = "".join(_arrowhead(floor, *step) for step in steps)
        yield f'<path d="{path}" fill="none" stroke="{colour}" stroke-width="{stroke}"/>'


def _arrowhead(floor: Floor, origin: Cell, goal: Cell) -> str:
    (x, y), (to_x, to_y) = floor.ground.point(origin), floor.ground.point(goal)
    fifths = 5 * hypot(to_x - x, to_y - y) or 1
    dx, dy = (to_x - x) / fifths, (to_y - y) / fifths
    start_x, start_y = (x + to_x + 1 - dx) / 2 + dy, (y + to_y + 1 - dy) / 2 - dx
    return f"M{start_x:g} {start_y:g}l{dx - dy:g} {dy + dx:g}l{-dx - dy:g} {dx - dy:g}"


def _stations(floor: Floor) -> Iterator[str]:
    names = floor.places()
    for station in (*floor.eject_ids, *floor.induct_ids):
        cell = floor.cell_of(station)
        (x, y), colour = (
            floor.ground.point(cell),
            _CHUTE_COLOUR if station in floor.eject_ids else _PATH_COLOUR,
        )
        yield (
            f"<g><title>{names[cell]} at {escape(floor.place(cell))}</title>"
            f'<circle cx="{x + 0.5}" cy="{y + 0.5}" '
            f'r="0.45" fill="{colour}"/><text x="{x + 0.5}" y="{y + 0.66}" font-size="0.45" fill="white" '
            f'text-anchor="middle">{number_of(station)}</text></g>'
        )


def _legend(y: int) -> Iterator[str]:
    x, border = 0.0, 'stroke="#ccc" stroke-width="0.05"'
    keys = [(_PATH_COLOUR, "induct"), (_CHUTE_COLOUR, "eject"), *_LOOKS.values()]
    for colour, name in keys:
        yield f'<rect x="{x:g}" y="{y}" width="1" height="1" fill="{colour}" {border}/>'
        yield f'<text x="{x + 1.3:g}" y="{y + 0.85}" font-size="0.9">{name}</text>'
        x += 2.4 + 0.48 * len(name)
