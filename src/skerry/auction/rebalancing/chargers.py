"""Where a robot can wait besides a dock: on a charger, or *standing by* anywhere near a station.

Each such place has an id in adverts, and belongs to the induct station that it is nearest. Adverts are still
travelling when a plan changes, so no plan moves an id from one kind of place to the other.
"""

from functools import lru_cache

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import CAPACITY, NOBODY, Kind, NodeId, number_of

FIRST_CHARGER = Kind.EJECT + CAPACITY[Kind.EJECT]
"""Chargers are not nodes. They take the ids that no node has, in the order of the floor's list."""
STANDBY_S = 5.0
"""A robot that stands by stops this far from the dock."""


class Chargers:
    def __init__(self, floor: Floor) -> None:
        self.first_standby = NOBODY - len(floor.inducts)
        ids = range(FIRST_CHARGER, self.first_standby)
        self.cells: dict[int, Cell] = dict(zip(ids, floor.chargers, strict=False))
        places = {NOBODY - 1 - number_of(induct): induct for induct in floor.induct_ids}
        self.standby: dict[NodeId, int] = {induct: place for place, induct in places.items()}
        """The id of standing by each station. These count down from the last id."""
        self.station_of: dict[int, NodeId] = {induct: induct for induct in floor.induct_ids} | places
        """For each place its station, and for each station itself."""
        self.beside: dict[NodeId, list[int]] = {}
        for charger, cell in self.cells.items():
            induct = Kind.INDUCT + int(floor.to_inducts[cell].argmin())
            self.station_of[charger] = induct
            self.beside.setdefault(induct, []).append(charger)


@lru_cache(maxsize=2)
def chargers_of(floor: Floor) -> Chargers:
    return Chargers(floor)
