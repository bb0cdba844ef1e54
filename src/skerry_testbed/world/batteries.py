"""Every robot's charge: a function of what it was last seen to be doing and the time, so nothing ticks."""

from math import inf

from skerry.model.equipment import BatteryModel
from skerry.model.node_names import NodeId

_EMPTY = 1e-12  # what rounding leaves at the moment that `empty_s` gave


class _Terms:
    def __init__(self, charge: float) -> None:
        self.since_s = 0.0
        self.charge = charge  # at `since_s`
        self.working_until_s = 0.0  # after which it stands
        self.charging_from_s = inf
        self.crashed = False


class Batteries:
    """The charge of every robot, at any time."""

    def __init__(self, battery: BatteryModel, first_charges: list[float]) -> None:
        self._run_s, self._idle_share = battery.run_s, battery.idle_share
        self._charge_s, self._plug_s = battery.charge_s, battery.plug_s
        self._terms = [_Terms(charge) for charge in first_charges]

    def charge(self, robot: NodeId, now: float) -> float:
        terms = self._terms[robot]
        charge = terms.charge
        if not terms.crashed:
            draining_s = max(min(now, terms.charging_from_s) - terms.since_s, 0.0)
            working_s = min(max(terms.working_until_s - terms.since_s, 0.0), draining_s)
            charge -= (working_s + self._idle_share * (draining_s - working_s)) / self._run_s
        if charge <= _EMPTY:
            return 0.0
        return min(charge + max(now - max(terms.charging_from_s, terms.since_s), 0.0) / self._charge_s, 1.0)

    def update(
        self, robot: NodeId, now: float, working_until_s: float, on_charger_since_s: float, *, crashed: bool
    ) -> None:
        """Call it whenever the robot starts to do something else."""
        terms = self._terms[robot]
        terms.charge = self.charge(robot, now)
        terms.since_s, terms.working_until_s, terms.crashed = now, working_until_s, crashed
        terms.charging_from_s = on_charger_since_s + self._plug_s

    def empty_s(self, robot: NodeId) -> float:
        """When it will run flat, if it goes on as it is."""
        terms = self._terms[robot]
        run_s, working_s = terms.charge * self._run_s, max(terms.working_until_s - terms.since_s, 0.0)
        if terms.crashed or not terms.charge or (run_s > working_s and not self._idle_share):
            return inf
        if run_s > working_s:
            run_s = working_s + (run_s - working_s) / self._idle_share
        return terms.since_s + run_s if terms.since_s + run_s <= terms.charging_from_s else inf
