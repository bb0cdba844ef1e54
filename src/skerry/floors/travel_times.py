"""How long a vehicle needs to each induct station or charger, and from each induct station to any cell.

A trip from a stand to a stand is a number of steps and a number of straight legs, and the floor has a table
of each. Neither depends on the vehicle, so one copy serves all robots of a process, and forked robots share
its pages:

    steps x cell_m / speed + legs x (speed / accel_m_s2 + turn_s)

It allows one quarter turn for setting off, where the truth is none, one or two.
It overrates a leg that is too short to reach full speed on. With ideal equipment it is distance / speed.
For solid robots it is multiplied by `Equipment.traffic_factor`. If they have batteries, each robot's own
estimates also count the long detours of one-way lanes (`layout/lane_distances.py`).
"""

from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import NDArray

from skerry.floors.drive_table import DriveTable
from skerry.floors.floor import Cell, Field, Floor
from skerry.floors.layout.lane_distances import battery_distances, battery_drive_m
from skerry.model.equipment import Equipment
from skerry.model.node_names import Kind, NodeId

Seconds = NDArray[np.float64]

_USUAL_LEGS = 4


class TravelTimes:
    """Applies that formula to one floor's tables."""

    def __init__(self, floor: Floor, equipment: Equipment, for_a_robot: bool = False) -> None:
        self._floor = floor
        self._equipment = equipment
        self._has_body = equipment.has_body
        self._steps = battery_distances(floor, equipment) if for_a_robot else floor

    def prepare(self) -> None:
        """Builds the tables now, and not at their first use. Call it before forking."""
        _ = self._floor.to_inducts, self._floor.from_inducts
        if self._has_body:
            _ = self._floor.legs_to_inducts, self._floor.legs_from_inducts
        if self._equipment.battery:
            self.to_chargers_s(0, 1.0)

    @cached_property
    def to_inducts(self) -> DriveTable:
        legs = self._floor.legs_to_inducts if self._has_body else None
        return DriveTable(self._steps.to_inducts, legs, self._floor.cell_m, self._equipment)

    @cached_property
    def from_inducts(self) -> DriveTable:
        legs = self._floor.legs_from_inducts if self._has_body else None
        return DriveTable(self._steps.from_inducts, legs, self._floor.cell_m, self._equipment)

    @cached_property
    def to_chargers(self) -> DriveTable:
        legs = self._floor.legs_to_chargers if self._has_body else None
        return DriveTable(self._steps.to_chargers, legs, self._floor.cell_m, self._equipment)

    def to_inducts_s(self, cell: Cell | list[Cell], speed_m_s: float | Seconds) -> Seconds:
        """One time for each of `floor.inducts`. A list of cells and a column of speeds give a row each."""
        legs = self._floor.legs_to_inducts[cell] if self._has_body else None
        return self._times_s(self._steps.to_inducts[cell], legs, speed_m_s)

    def from_inducts_s(self, goal: Cell, speed_m_s: float) -> Seconds:
        """One time for each of `floor.inducts`, for the drive from there to the goal."""
        legs = self._floor.legs_from_inducts[goal] if self._has_body else None
        return self._times_s(self._steps.from_inducts[goal], legs, speed_m_s)

    def to_chargers_s(self, cell: Cell | list[Cell], speed_m_s: float | Seconds) -> Seconds:
        """One time for each of `floor.chargers`, like `to_inducts_s`."""
        legs = self._floor.legs_to_chargers[cell] if self._has_body else None
        return self._times_s(self._steps.to_chargers[cell], legs, speed_m_s)

    def to_induct_s(self, origin: Cell, induct: NodeId, speed_m_s: float) -> float:
        return self.to_inducts.time_s(origin, induct - Kind.INDUCT, speed_m_s)

    def from_induct_s(self, induct: NodeId, goal: Cell, speed_m_s: float) -> float:
        return self.from_inducts.time_s(goal, induct - Kind.INDUCT, speed_m_s)

    def round_trip_s(self, cell: Cell, induct: NodeId, speed_m_s: float) -> float:
        return self.to_induct_s(cell, induct, speed_m_s) + self.from_induct_s(induct, cell, speed_m_s)

    def between_s(self, origin: Cell, goal: Cell, speed_m_s: float) -> float:
        """For any two cells. No table has the legs of such a way, so it allows for a usual number."""
        if self._steps is self._floor:
            drive_s = self._floor.drive_m(origin=origin, goal=goal) / speed_m_s
        else:
            drive_s = battery_drive_m(self._floor, self._equipment, origin, goal) / speed_m_s
        legs_s = _USUAL_LEGS * self._equipment.leg_overhead_s(speed_m_s) if drive_s else 0.0
        return (drive_s + legs_s) * self._equipment.traffic_factor

    def _times_s(self, steps: Field, legs: Field | None, speed_m_s: float | Seconds) -> Seconds:
        times_s: Seconds = steps * (self._floor.cell_m / np.asarray(speed_m_s))
        if legs is not None:
            accel_m_s2 = self._equipment.accel_m_s2 or np.inf
            times_s += legs * (self._equipment.turn_s + speed_m_s / accel_m_s2)
        return times_s * self._equipment.traffic_factor if self._equipment.is_solid else times_s


@lru_cache(maxsize=4)
def travel_times_of(floor: Floor, equipment: Equipment, for_a_robot: bool) -> TravelTimes:
    """All parts of a process share it."""
    return TravelTimes(floor, equipment, for_a_robot)
