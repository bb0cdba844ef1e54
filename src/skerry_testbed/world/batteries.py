"""Every robot's charge: a function of what it was last seen to be doing and the time, so nothing ticks."""

import math
from typing import NamedTuple

from skerry.model.equipment import BatteryModel
from skerry.model.node_names import NodeId

_EMPTY = 1e-12  # what rounding leaves at the moment that `empty_s` gave


class _Terms(NamedTuple):
    since_s: float
    charge: float  # at `since_s`
    working_until_s: float = 0.0  # after which it stands
    charging_from_s: float = math.inf
    crashed: bool = False


class Batteries:
    """The charge of every robot, at any time."""

    def __init__(self, battery: BatteryModel, first_charges: list[float]) -> None:
        self._battery = battery
        self._terms = [_Terms(0.0, charge) for charge in first_charges]

    def charge(self, robot: NodeId, now: float) -> float:
        since_s, charge, working_until_s, charging_from_s, crashed = self._terms[robot]
        if not crashed:
            draining_s = max(min(now, charging_from_s) - since_s, 0.0)
            working_s = min(max(working_until_s - since_s, 0.0), draining_s)
            charge -= self._battery.used(working_s, draining_s - working_s)
        if charge <= _EMPTY:
            return 0.0
        return min(charge + max(now - max(charging_from_s, since_s), 0.0) / self._battery.charge_s, 1.0)

    def update(
        self, robot: NodeId, now: float, working_until_s: float, on_charger_since_s: float, *, crashed: bool
    ) -> None:
        """Call it whenever the robot starts to do something else."""
        charging_from_s = on_charger_since_s + self._battery.plug_s
        self._terms[robot] = _Terms(now, self.charge(robot, now), working_until_s, charging_from_s, crashed)

    def empty_s(self, robot: NodeId) -> float:
        """When it will run flat, if it goes on as it is."""
        since_s, charge, working_until_s, charging_from_s, crashed = self._terms[robot]
        run_s, working_s = charge * self._battery.run_s, max(working_until_s - since_s, 0.0)
        if crashed or not charge or (run_s > working_s and not self._battery.idle_share):
            return math.inf
        if run_s > working_s:
            run_s = working_s + (run_s - working_s) / self._battery.idle_share
        return since_s + run_s if since_s + run_s <= charging_from_s else math.inf
