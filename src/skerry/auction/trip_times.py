"""How long a robot needs to reach each induct station, from where and when it is next free."""

from skerry.auction.consensus.claim import Claim
from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import NodeContext, Radio
from skerry.model.strategy import Stay

_FIRST_INDUCT = int(Kind.INDUCT)
_TURNING_ROUND_S = 5.0
_FURTHER_SHARE = 0.5
"""A further parcel lengthens a tour by about this share of the drive that it would need by itself."""


class Trips:
    __slots__ = ("_context", "_drives_s", "_positions", "cell", "free_in_s", "speed_m_s", "stay")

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
        self._drives_s: list[float] = []

    def drive_s(self, induct: NodeId) -> float:
        if not self._drives_s:
            self._drives_s = self._context.travel.to_inducts_s(self.cell, self.speed_m_s).tolist()
        return self._drives_s[induct - _FIRST_INDUCT]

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
        excess_s = is_solid * (_TURNING_ROUND_S + max(0.0, drive_s - self.drive_s(induct)))
        self._drives_s = [other_s + excess_s for other_s in self._drives_s]
        self._drives_s[induct - _FIRST_INDUCT] = drive_s

    def delayed(self, free_in_s: float) -> "Trips":
        """The same drives, from another time."""
        trips = Trips(self._context, self.cell, free_in_s, self.speed_m_s, self._positions)
        trips._drives_s = self._drives_s
        return trips

    def after(self, parcel: Claim) -> "Trips":
        """The same, once this parcel too has been fetched and delivered."""
        context = self._context
        # Its eject station may be one that only a later plan has.
        end = parcel.eject if context.floor.knows(parcel.eject) else parcel.induct
        cell, speed_m_s = context.floor.cell_of(end), self.speed_m_s
        loaded_s = context.travel.from_inducts_s(cell, speed_m_s).item(parcel.induct - _FIRST_INDUCT)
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
    order: list[int] = (floor.to_inducts[cell].argsort(kind="stable")[:count] + _FIRST_INDUCT).tolist()
    return order
