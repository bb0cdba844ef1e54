"""A route in a vehicle's terms: the nodes and edges of an order, with their ids, in metres.

On a graph they are the layout's own. A grid has none, so they are made up: the middle of its top left cell is
the origin, and y runs up the page. A driver adds its vehicle's own origin to every position.
"""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from skerry.floors.floor import Cell, Floor
from skerry.floors.graph import Action, Edge, Graph, Node

OWN_ACTIONS = ("pick", "drop", "startCharging", "stopCharging")
"""A robot orders these when they are due, and never because its route passes their node."""

_NEAR = 1.0  # in cells: a vehicle that is further from every cell of a graph is off the tracks


class Waypoint(Struct, frozen=True):
    node: Node
    """Its `map_id` is empty if the floor names none."""
    edge: Edge | None
    """That leads to it from the waypoint before. The first has none."""


def waypoints(
    floor: Floor, route: Sequence[Cell], *, loaded: bool, every_m: float = math.inf
) -> list[Waypoint]:
    """Both ends of the route, and between them each node of a graph, or each corner of a grid and a cell
    `every_m`. A stop in the middle of an edge gets a made-up node. The `actions` are those to send."""
    if isinstance(graph := floor.ground, Graph):
        between = [at for at, cell in enumerate(route) if cell in graph.network.nodes]
        between += [at for at in range(1, len(route) - 1) if route[at - 1] == route[at + 1]]
    else:
        apart = max(1, int(min(every_m / floor.cell_m, len(route))))
        legs = pairwise([0, *floor.ground.corners(route), len(route) - 1])
        between = [at for first, last in legs for at in range(first, last, apart)]
    places = sorted({0, *between, len(route) - 1})
    nodes = [node_at(floor, route[at]) for at in places]
    edges: list[Edge | None] = [None]
    for (first, last), (start, end) in zip(pairwise(places), pairwise(nodes), strict=True):
        if isinstance(graph, Graph):
            edges.append(_edge_along(graph, route[first : last + 1], loaded))
        else:
            edges.append(Edge(f"{start.id}_{end.id}", start.cell, end.cell))
    return [
        Waypoint(replace(node, actions=_required(node.actions)), edge)
        for node, edge in zip(nodes, edges, strict=True)
    ]


def node_at(floor: Floor, cell: Cell) -> Node:
    """With the heading, the station's id and all actions that the layout has there."""
    if not isinstance(graph := floor.ground, Graph):
        x, y = floor.xy(cell)
        return Node(f"cell-{x}-{y}", x * floor.cell_m, -y * floor.cell_m, cell)
    if (node := graph.node_of(cell)).cell == cell:
        return node
    edge = graph.network.edge_at[cell]
    return Node(f"{edge.id}.{edge.cells.index(cell)}", *graph.xy(cell), cell, node.map_id)


def action_at(floor: Floor, cell: Cell, action_type: str) -> Action | None:
    """What the layout says about one of `OWN_ACTIONS` there. Its parameters have to be sent with it."""
    return next((action for action in node_at(floor, cell).actions if action.type == action_type), None)


def cell_near(
    floor: Floor, x: float, y: float, map_id: str = "", last_node_id: str = "", route: Sequence[Cell] = ()
) -> Cell | None:
    """The cell of a vehicle, free or not. None if it is off the floor, or on a map that a graph hasn't there.

    Tracks may cross, and nodes may share a spot. So its last node and its route's cells are tried first.
    """
    if not isinstance(graph := floor.ground, Graph):
        column, row = x / floor.cell_m + 0.5, 0.5 - y / floor.cell_m
        is_inside = 0 <= column < floor.width and 0 <= row < floor.height
        return int(row) * floor.width + int(column) if is_inside else None
    apart = np.abs(graph.network.positions_m - complex(x, y)) / floor.cell_m

    def doubt(cell: Cell) -> float:
        node = graph.node_of(cell)
        is_last = node.cell == cell and node.id == last_node_id
        return float(apart[cell]) - 0.1 * is_last - 0.3 * (cell in route) - 0.05 * bool(floor.reachable[cell])

    near = np.flatnonzero(apart <= _NEAR).tolist()
    on_map = (cell for cell in near if not map_id or graph.node_of(cell).map_id in ("", map_id))
    return min(on_map, key=doubt, default=None)


def _required(actions: tuple[Action, ...]) -> tuple[Action, ...]:
    return tuple(action for action in actions if action.is_required and action.type not in OWN_ACTIONS)


def _edge_along(graph: Graph, cells: Sequence[Cell], loaded: bool) -> Edge:
    """The edge that has these cells. If they are only a part of a curve, so is its trajectory."""
    network, start, second = graph.network, cells[0], cells[1]
    while start not in network.nodes:
        start, second = next(cell for cell in graph.neighbours(start) if cell != second), start
    # A vehicle that turns out to be loaded on a side track for empty ones still has to leave it.
    edge = network.edge_from(start, second, loaded=loaded) or network.edge_from(start, second, loaded=False)
    assert edge is not None
    if edge.trajectory and len(cells) < len(edge.cells):
        first, steps = edge.cells.index(cells[0]), len(edge.cells) - 1
        part = network.line_of(edge).part(first / steps, (first + len(cells) - 1) / steps)
        edge = replace(edge, trajectory=part)
    return replace(edge, actions=_required(edge.actions))
