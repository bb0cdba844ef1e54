"""Which of a layout's edges vehicles with scanners can't drive as the layout asks (docs/scanners.md).

Traffic control leads them straight from each cell to the next. They face along that step, and may be told to
turn on the spot wherever two steps meet at an angle.
"""

from cmath import phase
from collections.abc import Iterator
from itertools import pairwise

from skerry.floors.floor import Floor
from skerry.floors.graph import Edge, Graph

_STRAIGHT_RAD = 0.02  # files round their control points
_NAMED = 5


def objections_to(floor: Floor) -> Iterator[str]:
    """Each has its remedy."""
    if not isinstance(graph := floor.ground, Graph):
        return
    edges = [edge for edge in (floor.tracks.edges if floor.tracks else ()) if not edge.is_gone]
    if turned := [edge.id for edge in edges if edge.orientation or edge.orientation_type == "GLOBAL"]:
        yield (
            f"the layout asks for an orientation on {_listed(turned)}, and vehicles with scanners face "
            "along each track. Take that out of the layout"
        )
    if curves := [edge.id for edge in edges if edge.rotation_allowed is False and _bends(graph, edge)]:
        yield (
            f"the layout forbids rotation on the curve {_listed(curves)}, and vehicles with scanners turn on "
            "the spot along a curve. Set rotationAllowed there if they may, or else draw straight edges"
        )


def _bends(graph: Graph, edge: Edge) -> bool:
    if not edge.trajectory:
        return False
    steps = [end - start for start, end in pairwise(complex(*graph.xy(cell)) for cell in edge.cells)]
    return any(abs(phase(later * earlier.conjugate())) > _STRAIGHT_RAD for earlier, later in pairwise(steps))


def _listed(ids: list[str]) -> str:
    return ", ".join(ids[:_NAMED]) + f" and {len(ids) - _NAMED} more" * (len(ids) > _NAMED)
