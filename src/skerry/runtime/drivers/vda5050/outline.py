"""How large a factsheet says that its vehicle is, as the side of a square round the point that it reports.

The factsheet's envelopes may be outlines of the vehicle, or of its scanner's fields, which are rightly
larger. The standard has no mark for that, so an envelope is the vehicle's unless its words name a field.
"""

import cmath
import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import product

from skerry.runtime.drivers.vda5050.factsheet import Envelope, Factsheet, LoadSet

_A_FIELD = re.compile("field|feld", re.IGNORECASE)
_OF_A_FIELD = re.compile("field|feld|zone|protective|warning", re.IGNORECASE)
_OF_A_BODY = re.compile("body|load|mechanic|outline|contour|footprint", re.IGNORECASE)


def sizes_m(sheet: Factsheet, loads: Sequence[LoadSet]) -> Iterator[tuple[float, str]]:
    """Each size, and the words for what has it."""
    yield max(sheet.physical_parameters.width, sheet.physical_parameters.length), "it"
    for envelope in sheet.agv_geometry.envelopes_2d:
        if not _is_a_field(envelope):
            corners = (complex(point.x, point.y) for point in envelope.polygon_points)
            yield _side_m(corners), f"round the point that it reports, its envelope {envelope.set!r}"
    for load in loads:
        middle, size = load.bounding_box_reference, load.load_dimensions
        halves = (complex(x * size.length, y * size.width) for x, y in product((-0.5, 0.5), repeat=2))
        corners = (complex(middle.x, middle.y) + half * cmath.rect(1, middle.theta) for half in halves)
        yield _side_m(corners), f"round the point that it reports, its load set {load.set_name!r}"


def _is_a_field(envelope: Envelope) -> bool:
    """In doubt it is an outline, since that costs only work until somebody renames it."""
    words = f"{envelope.set} {envelope.description}"
    return bool(_A_FIELD.search(envelope.set) or (_OF_A_FIELD.search(words) and not _OF_A_BODY.search(words)))


def _side_m(corners: Iterable[complex]) -> float:
    return 2 * max((max(abs(corner.real), abs(corner.imag)) for corner in corners), default=0.0)
