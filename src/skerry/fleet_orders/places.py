"""A *place* is a rectangle of the floor that the plan names, such as a workshop or an aisle."""

import re
from collections.abc import Iterable, Mapping
from math import ceil, floor

from skerry.fleet_orders.subjects import FLEET, subject_of
from skerry.floors.floor import Cell, Floor
from skerry.floors.layout import layout_of
from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput
from skerry.model.standing_orders import Area

PLACE_PATTERN = "[A-Za-z0-9][A-Za-z0-9_-]{0,31}"
MOST_PLACES = 256


def cells_in(area: Area, ground: Floor) -> list[Cell]:
    """Those that robots can reach, in rising order."""
    (left, right), (top, bottom) = sorted(area[::2]), sorted(area[1::2])
    cells: Iterable[Cell]
    if ground.tracks:
        places = enumerate(map(ground.xy, range(ground.free.size)))
        cells = (cell for cell, (x, y) in places if left <= x <= right and top <= y <= bottom)
    else:
        columns = range(max(0, ceil(left)), min(ground.width, floor(right) + 1))
        rows = range(max(0, ceil(top)), min(ground.height, floor(bottom) + 1))
        cells = (y * ground.width + x for y in rows for x in columns)
    return [cell for cell in cells if ground.reachable[cell]]


def spots_in(area: Area, ground: Floor, equipment: Equipment) -> list[Cell]:
    """Where robots can stand for hours. A solid robot would block a lane anywhere but on a parking cell."""
    cells = cells_in(area, ground)
    if equipment.is_solid:
        return sorted(set(layout_of(ground, equipment).parking).intersection(cells))
    return [cell for cell in cells if ground.station_at(cell) is None and cell not in ground.chargers]


def place_at(cell: Cell, places: Mapping[str, Area], ground: Floor) -> str | None:
    """The smallest that has this cell."""
    x, y = ground.xy(cell)
    sizes = {
        name: abs((x2 - x1) * (y2 - y1))
        for name, (x1, y1, x2, y2) in places.items()
        if min(x1, x2) <= x <= max(x1, x2) and min(y1, y2) <= y <= max(y1, y2)
    }
    return min(sizes, key=sizes.__getitem__, default=None)


def check_places(places: Mapping[str, Area], ground: Floor) -> None:
    if len(places) > MOST_PLACES:
        raise BadInput(f"expected at most {MOST_PLACES} places")
    subjects = {FLEET}
    for name, area in places.items():
        if not re.fullmatch(PLACE_PATTERN, name):
            raise BadInput(f"{name!r:.80}: expected a name of up to 32 letters, digits, - and _")
        if not (all(abs(one) < 1e9 for one in area) and cells_in(area, ground)):
            raise BadInput(
                f"{name}: expected [x1, y1, x2, y2], with a cell between them that robots can reach"
            )
        if subject_of(name) in subjects:
            raise BadInput(f"{name}: robots could not tell this name from another place's: change it")
        subjects.add(subject_of(name))
