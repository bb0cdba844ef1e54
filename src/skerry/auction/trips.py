"""How long a robot needs to reach each induct station, from where and when it is next free."""

from skerry.auction.consensus.claim import Claim
from skerry.hub.floor import Cell, Floor
from skerry.hub.names import Kind, NodeId

_FIRST_INDUCT = int(Kind.INDUCT)


class Trips:
    __slots__ = ("_floor", "_handling_s", "_speed_m_s", "_step_s", "_steps", "free_in_s")

    def __init__(
        self, floor: Floor, cell: Cell, free_in_s: float, speed_m_s: float, handling_s: float
    ) -> None:
        self.free_in_s = free_in_s
        self._floor = floor
        self._speed_m_s = speed_m_s
        self._handling_s = handling_s
        self._step_s = floor.cell_m / speed_m_s
        self._steps: list[int] = floor.to_inducts[cell].tolist()

    def cost_s(self, induct: NodeId) -> float:
        return self.free_in_s + self._steps[induct - _FIRST_INDUCT] * self._step_s

    def after(self, parcel: Claim) -> "Trips":
        """The same, once this parcel too has been fetched and delivered."""
        eject = self._floor.cell_of(parcel.eject)
        carry_s = self._floor.induct_m(eject, parcel.induct) / self._speed_m_s
        free_in_s = self.cost_s(parcel.induct) + carry_s + 2 * self._handling_s
        return Trips(self._floor, eject, free_in_s, self._speed_m_s, self._handling_s)


def nearest(floor: Floor, cell: Cell, count: int) -> list[NodeId]:
    """The induct stations nearest to a cell, nearest first."""
    count = min(count, len(floor.induct_ids))  # removed stations sort last
    order: list[int] = floor.to_inducts[cell].argsort(kind="stable")[:count].tolist()
    return [_FIRST_INDUCT + number for number in order]
