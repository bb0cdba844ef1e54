"""A robot's step. Most are *routine*: they bring nothing but the bidder's frames or its timer, or a report
that the vehicle has driven on.

Those bypass the rest of the robot, which would cost it more than they do themselves.
"""

from collections.abc import Sequence
from math import inf

from skerry.model.ports import PlanPort, Vehicle
from skerry.model.strategy import Bidder
from skerry.robot.jobs import Wishes
from skerry.site_plan.same_stamps import without_same_stamps


class RoutineSteps:
    def __init__(self, bidder: Bidder, vehicle: Vehicle, plan_port: PlanPort) -> None:
        self._bidder, self._vehicle, self._plan_port = bidder, vehicle, plan_port
        self._step_bidder = bidder.step
        self._due = inf
        self._report_at = -inf
        self._read_at = inf  # a report of the vehicle that has been put aside, unless a later one replaces it
        self._wishes = Wishes(None, None)  # the bidder's, when last looked at

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        if now >= min(self._due, self._report_at):
            self._step_orders(now)
        if now >= (vehicle_due := self._vehicle.due_at):
            if not self._step_vehicle(now):
                return self._step_in_full(now, frames)
            vehicle_due = self._vehicle.due_at
        due = min(self._due, self._report_at, self._read_at)
        if now >= min(due, float(self._plan_port.idle_until)):
            return self._step_in_full(now, frames)
        if (others := without_same_stamps(frames, self._plan_port.binding)) is None:
            return self._step_in_full(now, frames)
        wake = self._step_bidder(now, others)
        if (self._bidder.goal, self._bidder.charger) != self._wishes:
            return self._step_in_full(now, ())
        return min(wake, due, vehicle_due)

    def _step_orders(self, now: float) -> None:
        raise NotImplementedError

    def _step_vehicle(self, now: float) -> bool:
        """True if all that came of it is a report that has been put aside."""
        raise NotImplementedError

    def _step_in_full(self, now: float, frames: Sequence[bytes]) -> float:
        """Of all but the orders and the vehicle."""
        raise NotImplementedError
