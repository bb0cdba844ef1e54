"""What a place on a charger is worth, in the same unit as a turn at a dock: seconds of belt wait prevented.

Chargers then compete with docks for robots in one assignment. So a robot charges when and where it is least
missed, no two are sent to one charger, and a charging robot remains a reserve for the station beside it.

The price of a second of charging is low while the fleet is as full as it has ever been, so that only robots
that nobody needs top up. It grows exponentially as the fleet's mean charge falls below that level, until the
chargers put back what the work takes out. Charge above `RESERVE` is there to be spent on a rush.

A robot takes a turn at a dock only if it will pass the auction's `guard` there. One that would pass nowhere
is *too low*, and is left out of the assignment. It queues for the charger on which it can begin soonest, and
makes way for the next once it is a margin above the guard.
"""

from collections.abc import Iterable
from math import exp, inf, sqrt

import numpy as np

from skerry.floors import guard
from skerry.floors.floor import Floor
from skerry.model.equipment import Equipment
from skerry_testbed.baselines.central.demand import Floats
from skerry_testbed.baselines.central.matching import Charge, ChargerOptions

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
_SWITCH_GAIN_S = 10.0
_OUT_OF_RANGE_S = 1e5


class ChargingPolicy:
    def __init__(self, floor: Floor, equipment: Equipment, handling_s: float) -> None:
        assert equipment.battery is not None
        self._floor = floor
        self._equipment = equipment
        self._battery = equipment.battery
        self._handling_s = handling_s
        self._defended = 0.0
        self._errands_s: dict[float, Floats] = {}  # by speed
        self.price = LEAST_PRICE

    def observe(self, charges: Floats) -> None:
        mean = float(charges.mean())
        self._defended = min(max(self._defended, mean), RESERVE)
        missing = max(self._defended - mean, 0.0) * sqrt(len(charges)) / SLACK
        self.price = min(LEAST_PRICE * exp(min(missing, 100.0)), _MOST_PRICE)

    def needed(self, drive_s: Floats, speeds_m_s: Floats) -> Floats:
        """The charge with which each robot (rows) may set out for each station (columns)."""
        errands_s = np.array([self._longest_errands_s(speed_m_s) for speed_m_s in speeds_m_s.tolist()])
        needed = self._battery.used(1.0) * (drive_s + errands_s) + self._battery.allowance
        return np.minimum(needed, _MOST_NEEDED)

    def worth_a_second(self, charges: Floats) -> Floats:
        return self.price * np.where(charges < FULL, 1 - charges, 0.0) ** PREFERENCE

    def queue(
        self,
        low: Iterable[int],
        free_in_s: Floats,
        charges: Floats,
        enough: Floats,
        chargers: ChargerOptions,
    ) -> tuple[dict[int, Charge], Floats]:
        """A charger for each robot that is too low, and when the first of them is due at each charger."""
        battery, plan = self._battery, {}
        arrival_s = free_in_s[:, None] + chargers.drive_s
        columns = np.arange(arrival_s.shape[1])
        due_s, vacant_s = np.full(len(columns), inf), np.zeros(len(columns))
        for robot in sorted(
            low if len(columns) else (), key=lambda r: (chargers.held[r] < 0, arrival_s[r].min())
        ):
            begin_s, drive_s = np.maximum(arrival_s[robot], vacant_s), chargers.drive_s[robot]
            cost_s = begin_s + drive_s - _SWITCH_GAIN_S * (columns == chargers.goals[robot])
            cost_s += _OUT_OF_RANGE_S * drive_s * (battery.used(1.0) * drive_s > charges[robot] / 2)
            column = int(cost_s.argmin() if chargers.held[robot] < 0 else chargers.held[robot])
            stay_s = chargers.plug_s[robot, column] + (enough[robot] - charges[robot]) * battery.charge_s
            vacant_s[column] = begin_s[column] + stay_s
            due_s[column] = min(due_s[column], begin_s[column])
            plan[robot] = Charge(column)
        return plan, due_s

    def _longest_errands_s(self, speed_m_s: float) -> Floats:
        if speed_m_s not in self._errands_s:
            self._errands_s[speed_m_s] = np.array(
                [
                    guard.longest_errand_s(self._floor, self._equipment, self._handling_s, induct, speed_m_s)
                    for induct in self._floor.induct_ids
                ]
            )
        return self._errands_s[speed_m_s]
