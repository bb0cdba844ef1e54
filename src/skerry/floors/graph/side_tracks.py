"""Finds the *side tracks* that are only for empty vehicles, such as the way to a charger often is.

A side track leaves the rest of the graph at one node and comes back to the same. So no way between two other
places leads through it, and a loaded robot keeps out simply by having no goal there. Any other edge that is
only for empty or only for loaded vehicles would need a second set of distances, and is not used.
"""

from collections.abc import Iterable, Iterator, Sequence

from skerry.floors.graph.tracks import Edge
from skerry.floors.ground import Cell


def side_tracks(for_both: Sequence[Edge], for_empty: Sequence[Edge]) -> frozenset[Cell]:
    """Their cells, without the nodes at which they branch off."""
    if not for_empty:
        return frozenset()
    main = max(_parts((edge.start, edge.end) for edge in for_both), key=len, default=set())
    aside = [edge for edge in (*for_both, *for_empty) if not main.issuperset((edge.start, edge.end))]
    cells: set[Cell] = set()
    for part in _parts([cell for cell in edge.cells if cell not in main] for edge in aside):
        ends = {end for edge in aside if not part.isdisjoint(edge.cells) for end in (edge.start, edge.end)}
        if len(ends & main) == 1:
            cells |= part
    return frozenset(cells)


def _parts(groups: Iterable[Sequence[Cell]]) -> Iterator[set[Cell]]:
    """Joins the groups that share a cell."""
    joined: dict[Cell, list[Sequence[Cell]]] = {}
    for group in groups:
        for cell in group:
            joined.setdefault(cell, []).append(group if cell == group[0] else group[:1])
    while joined:
        reached, part = [next(reversed(joined))], set()
        for cell in reached:
            part.add(cell)
            reached += [other for group in joined.pop(cell, ()) for other in group]
        yield part
