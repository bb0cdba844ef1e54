"""How long a vehicle needs between any cell and each induct station or charger, from a stand to a stand.

A trip is a number of steps and a number of straight legs, and the floor has a table of each. Neither
depends on the vehicle, so one copy serves all robots of a process, and forked robots share its pages:

    steps x cell_m / speed + legs x (speed / accel_m_s2 + turn_s)

in either direction. It allows one quarter turn for setting off, where the truth is none, one or two.
It overrates a leg that is too short to reach full speed on. With ideal equipment it is distance / speed.
"""

import numpy as np
from numpy.typing import NDArray

from skerry.model.equipment import Equipment
from skerry.model.floor import Cell, Field, Floor
from skerry.model.node_names import Kind, NodeId

Seconds = NDArray[np.float64]


class TravelTimes:
    """Applies that formula to one floor's tables."""

    __slots__ = ("_equipment", "_floor", "_has_body")

    def __init__(self, floor: Floor, equipment: Equipment) -> None:
        self._floor = floor
        self._equipment = equipment
        self._has_body = equipment.has_body

    def prepare(self) -> None:
        """Builds the tables now, and not at their first use. Call it before forking."""
        _ = self._floor.to_inducts
        if self._has_body:
            _ = self._floor.legs_to_inducts
        if self._equipment.battery:
            self.to_chargers_s(0, 1.0)

    def to_inducts_s(self, cell: Cell | list[Cell], speed_m_s: float | Seconds) -> Seconds:
        """One time for each of `floor.inducts`. A list of cells and a column of speeds give a row each."""
        legs = self._floor.legs_to_inducts[cell] if self._has_body else None
        return self._times_s(self._floor.to_inducts[cell], legs, speed_m_s)

    def to_chargers_s(self, cell: Cell | list[Cell], speed_m_s: float | Seconds) -> Seconds:
        """One time for each of `floor.chargers`, likewise."""
        legs = self._floor.legs_to_chargers[cell] if self._has_body else None
        return self._times_s(self._floor.to_chargers[cell], legs, speed_m_s)

    def induct_s(self, cell: Cell, induct: NodeId, speed_m_s: float) -> float:
        time_s = self._floor.induct_m(cell, induct) / speed_m_s
        if self._has_body:
            legs = int(self._floor.legs_to_inducts[cell, induct - Kind.INDUCT])
            time_s += legs * self._equipment.leg_overhead_s(speed_m_s)
        return time_s

    def _times_s(self, steps: Field, legs: Field | None, speed_m_s: float | Seconds) -> Seconds:
        times_s: Seconds = steps * (self._floor.cell_m / np.asarray(speed_m_s))
        if legs is not None:
            accel_m_s2 = self._equipment.accel_m_s2 or np.inf
            times_s += legs * (self._equipment.turn_s + speed_m_s / accel_m_s2)
        return times_s
