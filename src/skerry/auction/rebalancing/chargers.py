"""Where a floor's chargers are: the id of each in adverts, and the induct station that it stands nearest."""

from functools import lru_cache

from skerry.model.floor import Cell, Floor
from skerry.model.node_names import CAPACITY, NOBODY, Kind, NodeId

FIRST_CHARGER = Kind.EJECT + CAPACITY[Kind.EJECT]
"""Chargers are not nodes. They take the ids that no node has, in the order of the floor's list."""


class Chargers:
    def __init__(self, floor: Floor) -> None:
        self.cells: dict[int, Cell] = dict(zip(range(FIRST_CHARGER, NOBODY), floor.chargers, strict=False))
        self.station_of: dict[int, NodeId] = {induct: induct for induct in floor.induct_ids}
        """For each charger its nearest station, and for each station itself."""
        self.beside: dict[NodeId, list[int]] = {}
        for charger, cell in self.cells.items():
            induct = Kind.INDUCT + int(floor.to_inducts[cell].argmin())
            self.station_of[charger] = induct
            self.beside.setdefault(induct, []).append(charger)


@lru_cache(maxsize=2)
def chargers_of(floor: Floor) -> Chargers:
    return Chargers(floor)
