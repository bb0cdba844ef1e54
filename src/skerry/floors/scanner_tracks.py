"""Which of a layout's edges vehicles with scanners can't drive as the layout asks (docs/scanners.md).

Traffic control leads them straight from each cell to the next. They face along that step, and may be told to
turn on the spot wherever two steps meet at an angle.
"""

from cmath import phase
from collections.abc import Iterator
from itertools import pairwise

from skerry.floors.graph import Tracks
from skerry.floors.graph.curves import Line

_STRAIGHT_RAD = 0.02  # files round their control points
_NAMED = 5


def objections_to(tracks: Tracks | None) -> Iterator[str]:
    """Each has its remedy. A grid has no tracks."""
    if tracks is None:
        return
    nodes = {node.cell: node for node in tracks.nodes}
    edges = [edge for edge in tracks.edges if not edge.is_gone]
    if turned := [edge.id for edge in edges if edge.orientation or edge.orientation_type == "GLOBAL"]:
        yield (
            f"the layout asks for an orientation on {_listed(turned)}, and vehicles with scanners face "
            "along each track. Take that out of the layout"
        )
    strict = (edge for edge in edges if edge.trajectory and edge.rotation_allowed is False)
    lines = ((edge, Line(nodes[edge.start], nodes[edge.end], edge.trajectory)) for edge in strict)
    if curves := [edge.id for edge, line in lines if _bends(line.divided(len(edge.cells) - 1))]:
        yield (
            f"the layout forbids rotation on the curve {_listed(curves)}, and vehicles with scanners turn on "
            "the spot along a curve. Set rotationAllowed there if they may, or else draw straight edges"
        )


def _bends(middles: list[complex]) -> bool:
    steps = [end - start for start, end in pairwise(middles)]
    return any(abs(phase(later * earlier.conjugate())) > _STRAIGHT_RAD for earlier, later in pairwise(steps))


def _listed(ids: list[str]) -> str:
    return ", ".join(ids[:_NAMED]) + f" and {len(ids) - _NAMED} more" * (len(ids) > _NAMED)
