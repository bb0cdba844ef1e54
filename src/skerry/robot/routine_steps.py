"""A robot's step. Most are *routine*: they bring nothing but the bidder's frames, or its timer.

Those bypass the rest of the robot, which would cost it more than the frames do.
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
        self._wishes = Wishes(None, None)  # the bidder's, when last looked at

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        due = min(self._due, self._report_at, float(self._vehicle.due_at))
        if float(now) >= min(due, float(self._plan_port.idle_until)):
            return self._step_in_full(now, frames)
        if (others := without_same_stamps(frames, self._plan_port.binding)) is None:
            return self._step_in_full(now, frames)
        wake = self._step_bidder(now, others)
        if (self._bidder.goal, self._bidder.charger) != self._wishes:
            return self._step_in_full(now, ())
        return wake if float(wake) < due else due

    def _step_in_full(self, now: float, frames: Sequence[bytes]) -> float:
        raise NotImplementedError
