"""Which parcel may go to which robot in a berth. The auctioneer chooses, but only among these pairs.

A robot must have all that the parcel's task requires, and on a first-in, first-out belt the parcel must be
the head. At a blind stand the robot must be able to identify it (`blind_stand.py`).
A strategy that names any other pair is overruled, and is asked again a moment later.
While a parcel is urgent (`ranking.py`), each robot is proposed only for the first that it can take.
A robot that has a parcel already is filled before any emptier one is given another (`filling.py`).
"""

from collections.abc import Mapping, Sequence
from math import inf

from skerry.induct.loading.belt_head import BeltHead
from skerry.induct.loading.belt_queue import BeltQueue
from skerry.induct.loading.berths import Berths
from skerry.induct.loading.filling import Filling
from skerry.induct.loading.loading import Loading
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.strategy import Auctioneer

_AFTER_OVERRULING_S = 0.5  # each award, and each end of one, is news for the whole fleet


class Pairing:
    def __init__(
        self,
        context: NodeContext,
        auctioneer: Auctioneer,
        queue: BeltQueue,
        head: BeltHead,
        berths: Berths,
        filling: Filling,
        in_doubt: Mapping[str, Loading],
    ) -> None:
        self._context = context
        self._auctioneer = auctioneer
        self._queue = queue
        self._head = head
        self._berths = berths
        self._filling = filling
        self._in_doubt = in_doubt
        self.rests_until = -inf
        """The auctioneer has been overruled, and is not asked again before this."""

    def allows(self, task: str, robot: NodeId) -> bool:
        if not self._can_leave(task) or self.lacks_a_reader(robot, task):
            return False
        parcel = self._queue.parcels[task]
        return self._context.capabilities.meets(robot, parcel.requires) and not parcel.is_kept_from(robot)

    def lacks_a_reader(self, robot: NodeId, task: str) -> bool:
        """Whether nothing would show that this robot in a berth has got this very parcel."""
        waiter = self._berths.robots.get(robot)
        return waiter is not None and not waiter.identifies(task) and self._queue.stand.needs_a_reader

    def has_a_parcel_for(self, robot: NodeId) -> bool:
        return any(self.allows(task, robot) for task in self._queue.parcels)

    def may_load(self, now: float, robot: NodeId) -> bool:
        """A robot has at most one loading in doubt at a belt. A belt knows which vehicle picks, but not which
        order that vehicle is carrying out, so with two it could hand out the wrong parcel."""
        is_free = self._loading_of(robot) is None
        return is_free and self.has_a_parcel_for(robot) and self._filling.may_load(robot, now)

    def _loading_of(self, robot: NodeId) -> Loading | None:
        return next((loading for loading in self._in_doubt.values() if loading.robot == robot), None)

    def needs_another_robot(self, robot: NodeId) -> bool:
        """A parcel could leave, but this robot can take none, so one that can may be waiting behind it.

        A head whose loading is in doubt can leave only with the robot of that loading.
        """
        if loading := self._in_doubt.get(self._head.task or ""):
            return loading.robot != robot and loading.lasted_s > self._context.handling_s
        is_stuck = (own := self._loading_of(robot)) is not None and own.is_stuck(self._context.handling_s)
        can_take_none = is_stuck or not self.has_a_parcel_for(robot)
        return can_take_none and any(map(self._can_leave, self._queue.parcels))

    def choose(self, robots: Sequence[NodeId], now: float, *, halted: bool) -> tuple[str, NodeId] | None:
        most = max(self._berths.robots[robot].aboard for robot in robots)
        robots = [robot for robot in robots if self._berths.robots[robot].aboard == most]
        first = {
            robot: self._queue.next_for(robot, now, halted=halted) or self._best_for(robot)
            for robot in robots
        }
        able = {
            task: [one for one in robots if first[one] in (None, task) and self.allows(task, one)]
            for task in self._queue.on_offer()
        }
        allowed = {task: some for task, some in able.items() if some}
        is_free = all(len(some) == len(robots) for some in able.values())
        pair = self._auctioneer.award(robots, now) if is_free else self._auctioneer.award_among(allowed, now)
        if pair is None or (pair[1] in robots and self.allows(*pair)):
            return pair
        self._context.recorder.count("award_overruled")
        self.rests_until = now + _AFTER_OVERRULING_S
        if self._queue.is_on_offer(pair[0]):
            self._queue.offer(pair[0], now)
        return None

    def _best_for(self, robot: NodeId) -> str | None:
        if not self._berths.robots[robot].aboard:
            return None
        its_own = (task for task in self._queue.on_offer() if self.allows(task, robot))
        return self._filling.best_for(robot, {task: self._queue.parcels[task] for task in its_own})

    def _can_leave(self, task: str) -> bool:
        return self._queue.is_on_offer(task) and (
            task == self._head.task or not self._context.equipment.is_fifo
        )
