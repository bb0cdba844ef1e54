"""What a place on a charger is worth, in the same unit as a turn at a dock: seconds of belt wait prevented.

Chargers then compete with docks for robots in one assignment. So a robot charges when and where it is least
missed, no two are sent to one charger, and a charging robot remains a reserve for the station beside it.

The price of a second of charging is low while the fleet is as full as it has ever been, so that only robots
that nobody needs top up. It grows exponentially as the fleet's mean charge falls below that level, until the
chargers put back what the work takes out. Charge above `RESERVE` is there to be spent on a rush.
"""

from math import exp, sqrt

import numpy as np
from numpy.typing import NDArray

from skerry.model.equipment import BatteryModel
from skerry.model.floor import Floor
from skerry.model.travel_times import TravelTimes
from skerry_testbed.baselines.central.demand import Floats

LEAST_PRICE = 0.05
"""Of a second of charging, where a second of a new parcel's wait costs 1."""

RESERVE = 0.75
"""The mean charge that is defended, once the fleet has reached it."""

SLACK = 0.1
"""The price grows by a factor of e for this many batteries missing, times the root of the fleet's size."""

PREFERENCE = 0.5
"""A charger's worth to a robot goes with the room in its battery, to this power."""

FULL = 0.995

_MOST_PRICE = 100.0
_MOST_NEEDED = 0.45  # a battery that is too small for the floor's worst case must still do some work
_URGENT_PRICE = 1e4
_LONGEST_STAND_S = 400.0  # at an eject station that doesn't answer


class ChargingPolicy:
    def __init__(self, floor: Floor, travel: TravelTimes, battery: BatteryModel, handling_s: float) -> None:
        self._floor = floor
        self._travel = travel
        self._battery = battery
        self._handling_s = handling_s
        self._defended = 0.0
        self._job_s: dict[float, float] = {}  # by speed
        self.price = LEAST_PRICE

    def observe(self, charges: Floats) -> None:
        mean = float(charges.mean())
        self._defended = min(max(self._defended, mean), RESERVE)
        missing = max(self._defended - mean, 0.0) * sqrt(len(charges)) / SLACK
        self.price = min(LEAST_PRICE * exp(min(missing, 100.0)), _MOST_PRICE)

    def too_low(
        self, charges: Floats, speeds_m_s: Floats, on_charger: NDArray[np.bool_]
    ) -> NDArray[np.bool_]:
        """Which robots might not finish another parcel and still reach a charger. One that is charging needs
        twice as much, or it would be too low again as soon as it had left."""
        job_s = np.array([self._longest_job_s(speed_m_s) for speed_m_s in speeds_m_s.tolist()])
        needed = self._battery.used(1.0) * job_s + self._battery.used(0.0, _LONGEST_STAND_S)
        return np.asarray(charges < np.minimum(needed, _MOST_NEEDED) * (1 + on_charger))

    def worth_a_second(
        self, charges: Floats, too_low: NDArray[np.bool_], on_charger: NDArray[np.bool_]
    ) -> Floats:
        """A robot that is too low keeps its charger against any other, or they would do nothing but swap."""
        room = np.where(charges < FULL, 1 - charges, 0.0)
        room[too_low & on_charger] = 1.0
        return np.where(too_low, _URGENT_PRICE, self.price) * room**PREFERENCE

    def _longest_job_s(self, speed_m_s: float) -> float:
        """Across the floor to a parcel, across it again with the parcel, and on to the nearest charger."""
        if speed_m_s not in self._job_s:
            ejects = [self._floor.cell_of(eject) for eject in self._floor.eject_ids]
            across_s = self._travel.to_inducts_s(ejects, speed_m_s).max()
            home_s = self._travel.to_chargers_s(ejects, speed_m_s).min(axis=1).max()
            self._job_s[speed_m_s] = float(2 * across_s + home_s + 2 * self._handling_s)
        return self._job_s[speed_m_s]
