"""An *area* is a named part of the floor, such as a workshop, to which an operator can drain robots.

Its *spaces* are those of its cells on which a robot may stand for hours. Each drained robot is given one.
"""

import re

from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput
from skerry.model.floor import Cell, Floor
from skerry.model.layout import Role, layout_of
from skerry.model.node_labels import LABEL_PATTERN

AREA_CELLS_MAX = 2000


def check_area_name(name: str) -> str:
    if not re.fullmatch(LABEL_PATTERN, name):
        form = "up to 32 letters A to Z, digits, dots, - and _ that begins with a letter or a digit"
        raise BadInput(f"{name[:80]!r}: expected a name of {form}, such as workshop")
    return name


def area_named(floor: Floor, text: str) -> str:
    """A name counts in any case."""
    for name in floor.areas:
        if name.lower() == text.lower():
            return name
    known = f"It has {', '.join(floor.areas)}" if floor.areas else "`skerry plan area` names one"
    raise BadInput(f"the site's plan has no area {text!r}. {known}")


def is_a_space(floor: Floor, equipment: Equipment, cell: Cell) -> bool:
    if cell not in floor.area_at or not (floor.free.flat[cell] and floor.reachable[cell]):
        return False
    if equipment.is_solid:  # anywhere else it would stand in a lane, a line or a berth
        return bool(layout_of(floor, equipment).roles[cell] == Role.PARKING)
    return floor.station_at(cell) is None and cell not in floor.chargers


def spaces_in(floor: Floor, equipment: Equipment, area: str) -> list[Cell]:
    return [cell for cell in floor.areas[area] if is_a_space(floor, equipment, cell)]


def check_areas(floor: Floor, equipment: Equipment) -> None:
    for name, cells in floor.areas.items():
        others = {area_named(floor, name), *(floor.area_at[cell] for cell in cells)} - {name}
        if others:
            raise BadInput(f"floor.areas.{name}: it shares its name or a cell with {min(others)}")
        if not spaces_in(floor, equipment, name):
            needed = "open floor that robots can reach, with no station or charger"
            if equipment.is_solid:
                needed = "a parking cell, which `skerry layout` shows as P"
            raise BadInput(f"floor.areas.{name}: no robot could park there. It needs {needed}")
