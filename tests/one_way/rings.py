"""One-way rings, on which a drive and the drive back are as different as they can be."""

from skerry.floors.floor import Floor, map_text, parse_floor
from skerry.model.node_names import Kind

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0


def ring_rows(top: str, around: int = 100) -> list[str]:
    """Clockwise, and so many steps round. The top row begins with these letters, so a cell there is its x."""
    width = around // 2 - 1
    return [top.ljust(width - 1, ">") + "v", "^" + "@" * (width - 2) + "v", "^" + "<" * (width - 1)]


def ring(top: str, around: int = 100) -> Floor:
    return parse_floor(map_text(ring_rows(top, around)))
