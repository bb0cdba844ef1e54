"""Gives each node a cell, and each edge its inner cells.

Disks and messages name places by their cells, so a cell means one place for ever. A node keeps its cell for
as long as it keeps its id, and an edge for as long as it runs between the same nodes along the same line.
What an edit has taken away stays in the tracks as *gone*, and what it has added gets new cells.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from skerry.floors.graph.curves import Line
from skerry.floors.graph.tracks import Edge, Node, Tracks
from skerry.floors.ground import Cell
from skerry.model.errors import BadInput

_MOST_CELLS = 1_000_000
_SAME_LINE = 0.25  # of a cell, by which two edges may lie apart and still share their inner cells


def numbered(
    nodes: Sequence[Node],
    edges: Sequence[Edge],
    cell_m: float,
    speed_m_s: float,
    earlier: Tracks | None = None,
) -> Tracks:
    """The `start` and `end` of these edges are places in `nodes`."""
    earlier = earlier or Tracks((), (), 0, cell_m, speed_m_s)
    cells = _Cells(earlier, cell_m)
    nodes = [cells.add_node(node) for node in nodes]
    edges = [cells.add_edge(replace(e, start=nodes[e.start].cell, end=nodes[e.end].cell)) for e in edges]
    used = {node.cell for node in nodes}.union(*(edge.inner for edge in edges))
    edges += [replace(edge, is_gone=True) for edge in earlier.edges if not used.issuperset(edge.cells)]
    return Tracks(tuple(cells.nodes.values()), tuple(edges), cells.count, cell_m, speed_m_s)


class _Cells:
    def __init__(self, earlier: Tracks, cell_m: float) -> None:
        self.count = earlier.cells
        self.nodes = {node.cell: replace(node, is_gone=True) for node in earlier.nodes}
        self._cell_m = cell_m
        self._cell_of = {node.id: node.cell for node in earlier.nodes}
        self._between: dict[frozenset[Cell], list[Edge]] = {}
        for edge in earlier.edges:
            if edge.inner:
                self._parallel_to(edge).append(edge)

    def add_node(self, node: Node) -> Node:
        cell = self._cell_of[node.id] if node.id in self._cell_of else self._take(1, f"node {node.id!r}")[0]
        self.nodes[cell] = replace(node, cell=cell)
        return self.nodes[cell]

    def add_edge(self, edge: Edge) -> Edge:
        line = self._line(edge)
        if (steps := int(line.length_m / self._cell_m + 0.5)) < 2:
            return edge
        for other in self._parallel_to(edge):
            if len(other.inner) == steps - 1:
                order = 1 if other.start == edge.start else -1
                pairs = zip(line.divided(steps), self._line(other).divided(steps)[::order], strict=True)
                if all(abs(mine - its) <= _SAME_LINE * self._cell_m for mine, its in pairs):
                    return replace(edge, inner=other.inner[::order])
        edge = replace(edge, inner=self._take(steps - 1, f"edge {edge.id!r}, of {line.length_m:,.0f} m,"))
        self._parallel_to(edge).append(edge)
        return edge

    def _parallel_to(self, edge: Edge) -> list[Edge]:
        return self._between.setdefault(frozenset((edge.start, edge.end)), [])

    def _line(self, edge: Edge) -> Line:
        return Line(self.nodes[edge.start], self.nodes[edge.end], edge.trajectory)

    def _take(self, count: int, what: str) -> tuple[Cell, ...]:
        self.count += count
        if self.count > _MOST_CELLS:
            raise BadInput(
                f"{what} takes the layout beyond {_MOST_CELLS:,} cells of {self._cell_m:g} m: "
                "expected positions in metres"
            )
        return tuple(range(self.count - count, self.count))
