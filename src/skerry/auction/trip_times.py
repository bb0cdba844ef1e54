"""How long a robot needs to reach each induct station, from where and when it is next free."""

from functools import lru_cache

from skerry.auction.consensus.claim import Claim
from skerry.floors.drive_table import DriveTable
from skerry.floors.floor import Cell, Floor
from skerry.floors.travel_times import TravelTimes
from skerry.model.equipment import Equipment
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry.model.ports import NodeContext, Radio
from skerry.model.strategy import Stay

_FIRST_INDUCT = int(Kind.INDUCT)
_TURNING_ROUND_S = 5.0
_FURTHER_SHARE = 0.5
"""A further parcel lengthens a tour by about this share of the drive that it would need by itself."""


class Trips:
    def __init__(
        self, context: NodeContext, cell: Cell, free_in_s: float, speed_m_s: float, positions: int = 1
    ) -> None:
        self.stay: Stay | None = None
        """At that belt it can take a further parcel before its tour."""
        self._positions = positions
        self.cell = cell
        self.free_in_s = free_in_s
        self.speed_m_s = speed_m_s
        self._context = context
        self._table = context.travel.to_inducts
        self._corrected, self._corrected_s, self._excess_s = NOBODY, 0.0, 0.0  # see `correct`

    def drive_s(self, induct: NodeId) -> float:
        if induct == self._corrected:
            return self._corrected_s
        return self._table.time_s(self.cell, induct - _FIRST_INDUCT, self.speed_m_s) + self._excess_s

    def cost_s(self, induct: NodeId) -> float:
        if (stay := self.stay) is not None and stay.induct == induct:
            return stay.ready_in_s
        return self.free_in_s + self.drive_s(induct)

    def correct(self, induct: NodeId, drive_s: float) -> None:
        """Replaces the estimate of one drive, which is for a start from rest, by a better one.

        What lanes and lines add to a solid robot's drive, they would probably add to any other. It would also
        have to turn round in traffic.
        """
        is_solid = self._context.equipment.is_solid
        self._excess_s += is_solid * (_TURNING_ROUND_S + max(0.0, drive_s - self.drive_s(induct)))
        self._corrected, self._corrected_s = induct, drive_s

    def delayed(self, free_in_s: float) -> "Trips":
        """The same drives, from another time."""
        trips = Trips(self._context, self.cell, free_in_s, self.speed_m_s, self._positions)
        trips._corrected, trips._corrected_s, trips._excess_s = (
            self._corrected,
            self._corrected_s,
            self._excess_s,
        )
        return trips

    def after(self, parcel: Claim) -> "Trips":
        """The same, once this parcel too has been fetched and delivered."""
        context = self._context
        # Its eject station may be one that only a later plan has.
        end = parcel.eject if context.floor.knows(parcel.eject) else parcel.induct
        cell, speed_m_s = context.floor.cell_of(end), self.speed_m_s
        loaded_s = context.travel.from_induct_s(parcel.induct, cell, speed_m_s)
        loaded_in_s, stay = self.cost_s(parcel.induct), self.stay
        if stay is not None and stay.induct == parcel.induct:
            room, free_in_s = stay.room - 1, self.free_in_s + _FURTHER_SHARE * loaded_s
        else:
            room, free_in_s = self._positions - 1, loaded_in_s + loaded_s
        trips = Trips(context, cell, free_in_s + 2 * context.handling_s, speed_m_s, self._positions)
        trips.stay = Stay(parcel.induct, loaded_in_s + context.handling_s, room) if room else None
        return trips


def basis_of_bids(context: NodeContext, radio: Radio) -> tuple[object, ...]:
    """What a plan can change under the auction. While this stays the same, a robot's plans stand."""
    return context.floor, context.equipment, context.handling_s, radio.kbit_s


def nearest(floor: Floor, cell: Cell, count: int) -> list[NodeId]:
    """The induct stations to which the drive from a cell is shortest, nearest first."""
    count = min(count, len(floor.induct_ids))  # removed stations sort last
    return _shortest_ways(floor).nearest(cell, count, _FIRST_INDUCT)


@lru_cache(maxsize=2)
def _shortest_ways(floor: Floor) -> DriveTable:
    return TravelTimes(floor, Equipment()).to_inducts
