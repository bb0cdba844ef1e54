"""The robots that have room in an induct station's berths, and which of them is tried next.

An *award* pairs a parcel on offer with one of them. It lasts until the belt accepts the order to load.
A belt that refuses doesn't say whether it is the robot that is gone or the dock that is blocked. So every
robot gets a brief try, and once all have failed, one at a time gets a long one. No try ends while the belt
still counts on the vehicle's answer, however late that is.

A robot that goes on speaking while it is refused is there, so the dock is blocked. It then keeps its award
for longer still: each new award is news that a large floor takes two seconds to agree on.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from skerry.model.node_names import NodeId
from skerry.model.ports import Belt, NodeContext
from skerry.net.dock import PRESENT_S, Ready

_TRY_BRIEFLY_S = 0.05  # while another robot is waiting
_TRY_LONG_S = 0.9
_TRY_BLOCKED_S = 5.0


@dataclass(slots=True)
class Waiter:
    speed_m_s: float
    heard_at: float
    identifies: Callable[[str], bool]  # whether its vehicle can tell that task's parcel from any other
    aboard: int = 0  # parcels
    failed_at: float = -inf

    @property
    def is_untried(self) -> bool:
        return self.failed_at == -inf


class Award(NamedTuple):
    task: str
    robot: NodeId
    speed_m_s: float
    at: float
    aboard: int = 0  # before this parcel


class Berths:
    def __init__(self, context: NodeContext, belt: Belt) -> None:
        self._context = context
        self._belt = belt
        self._free_at = [-inf] * context.equipment.berths  # the soonest first
        self._silent_at: dict[NodeId, float] = {}  # robots that have failed to confirm, since one last did
        self.robots: dict[NodeId, Waiter] = {}  # the one that has waited longest comes first
        self.award: Award | None = None

    @property
    def next_free_at(self) -> float:
        """Loadings overlap, but start one at a time, each with its own award."""
        return self._free_at[0]

    @property
    def all_free_at(self) -> float:
        return self._free_at[-1]

    def on_plan(self) -> None:
        berths = self._context.equipment.berths
        self._free_at = ([-inf] * berths + self._free_at)[-berths:]

    def on_ready(self, robot: NodeId, ready: Ready, now: float) -> None:
        if waiter := self.robots.get(robot):
            waiter.heard_at, waiter.identifies, waiter.aboard = now, ready.identifies, ready.aboard
        else:
            self.forget_absent(now)
            self.robots[robot] = Waiter(ready.speed_m_s, now, ready.identifies, ready.aboard)

    def on_leaving(self, robot: NodeId) -> None:
        self.robots.pop(robot, None)

    def forget_absent(self, now: float) -> None:
        for robot in [robot for robot in self.robots if not self._is_present(robot, now)]:
            del self.robots[robot]

    def _is_present(self, robot: NodeId, now: float) -> bool:
        """A robot that is late with its answers is as late with its `Ready`."""
        silent_s = now - self.robots[robot].heard_at - PRESENT_S
        return silent_s <= 0 or silent_s <= self._belt.lateness_s() or self._belt.awaits_answer(robot)

    def on_silent(self, robot: NodeId, now: float) -> None:
        """It has not confirmed a loading. It gives way to others, or it would get every award."""
        self._silent_at[robot] = now

    def forgive_silence(self) -> None:
        self._silent_at.clear()

    def candidates(self, now: float, is_of_use: Callable[[NodeId], bool] = lambda _: True) -> list[NodeId]:
        """The robots that may get the next award."""
        self.forget_absent(now)
        waiters = {robot: waiter for robot, waiter in self.robots.items() if is_of_use(robot)}
        if untried := [robot for robot, waiter in waiters.items() if waiter.is_untried]:
            earliest = min(self._silent_at.get(robot, -inf) for robot in untried)
            return [robot for robot in untried if self._silent_at.get(robot, -inf) == earliest]
        # A robot that has spoken within the last try is still there. One that hasn't gets no other.
        return [robot for robot, w in waiters.items() if w.heard_at > w.failed_at - _TRY_LONG_S / 2]

    def make_award(self, task: str, robot: NodeId, now: float) -> Award:
        assert self.award is None, "there is one award at a time"
        waiter = self.robots[robot]
        self.award = Award(task, robot, waiter.speed_m_s, now, waiter.aboard)
        return self.award

    def is_still_tried(self, award: Award, now: float, is_of_use: Callable[[NodeId], bool]) -> bool:
        if (waiter := self.robots.get(award.robot)) is None:
            return False
        if self._belt.awaits_answer(award.robot):
            return True
        others = (robot for robot in self.robots if robot not in (award.robot, *self._silent_at))
        untried = any(self.robots[other].is_untried and is_of_use(other) for other in others)
        in_time = now < award.at + (_TRY_BRIEFLY_S if untried else _TRY_LONG_S)
        if not waiter.is_untried and now < award.at + _TRY_BLOCKED_S and self._is_present(award.robot, now):
            in_time |= not untried or waiter.heard_at > award.at
        return in_time

    def on_offered(self, task: str) -> None:
        """A new offer voids a parcel's claim, and so its award."""
        if self.award and self.award.task == task:
            self.award = None

    def on_award_failed(self, award: Award, now: float) -> None:
        self.award = None
        if waiter := self.robots.get(award.robot):
            waiter.failed_at = now

    def on_ordered(self, award: Award, now: float) -> None:
        self.award = None
        self._free_at = [*self._free_at[1:], now + self._context.handling_s]
        del self.robots[award.robot]
        for waiter in self.robots.values():  # earlier refusals were the dock's fault, not theirs
            waiter.failed_at = -inf
