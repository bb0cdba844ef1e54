"""An induct station's part: list the waiting parcels, relay like any neighbour, and never bid.

A message has room for about thirty tasks. If more parcels wait, the most urgent are listed. The list is
renewed every few seconds even if it is the same, which tells robots that the station can be heard.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from math import inf

from msgspec import Raw

from skerry.model.node_names import NOBODY, NodeId, number_of
from skerry.model.ports import NodeContext, Radio
from skerry.model.strategy import DOCK_SYNC_BYTES
from skerry_testbed.baselines.cbba.belief_message import UNCLAIMED, ListedTask, encode, most_tasks
from skerry_testbed.baselines.cbba.beliefs import Beliefs, task_key
from skerry_testbed.baselines.cbba.consensus import Peer

_RELIST_S = 5.0
_REST_S = 0.1  # between tries at a blocked dock, in which the station too names nobody
_LONGEST_WAIT_S = 0xFFFF


@dataclass(slots=True)
class _Parcel:
    serial: int
    eject: NodeId
    rank_s: float
    rests_until: float
    awarded_to: NodeId | None = None


class CbbaAuctioneer:
    def __init__(self, context: NodeContext, radio: Radio) -> None:
        self._context = context
        self.peer = Peer(context, radio)
        self._message_bytes = min(self.peer.message_bytes, DOCK_SYNC_BYTES - 1)
        self._beliefs: Beliefs | None = None
        self._parcels: dict[str, _Parcel] = {}
        self._serial = 0
        self._relist_at = inf

    def on_plan(self, now: float) -> None:
        """It derives nothing from the floor."""

    def open(self, epoch: int, now: float) -> None:
        for task in list(self._parcels):
            self.close(task, now)
        self._beliefs = self.peer.beliefs(number_of(self._context.me), now)
        self._beliefs.relist(epoch, 1, (), now)
        self._relist_at = now

    def expect(self, saving: int) -> None:
        pass

    def require(self, task: str, requires: int) -> None:
        """Textbook bids know nothing of requirements. Only `award_among` heeds them."""

    def offer(self, task: str, eject: NodeId, rank_s: float, now: float, *, fresh: bool) -> None:
        parcel = self._parcels.get(task)
        if parcel is not None and parcel.awarded_to is None:
            parcel.rank_s = rank_s
        else:
            rests_until = now if parcel is None else now + _REST_S
            self.close(task, now)
            self._serial += 1
            parcel = self._parcels[task] = _Parcel(self._serial, eject, rank_s, rests_until)
            self._context.recorder.task_key(self._task_key(parcel), task)
        self._relist_at = now

    def close(self, task: str, now: float) -> None:
        parcel = self._parcels.pop(task, None)
        if parcel is None:
            return
        if parcel.awarded_to is None:
            self._relist_at = now
        else:
            self._context.recorder.view(self._task_key(parcel), NOBODY)

    def claimant(self, task: str) -> NodeId | None:
        parcel = self._parcels.get(task)
        if parcel is None or self._beliefs is None:
            return None
        if parcel.awarded_to is not None:
            return parcel.awarded_to
        robot = self._beliefs.claims.get(parcel.serial, UNCLAIMED).robot
        return None if robot == NOBODY else robot

    def offer_in_halt(self, task: str, eject: NodeId, rank_s: float, now: float) -> None:
        self.offer(task, eject, rank_s, now, fresh=False)

    def fleet_halted(self, now: float) -> bool:
        return False

    def waiting_in_vain(self) -> NodeId | None:
        return None

    def tell_to_rest(self, robots: Sequence[NodeId], now: float) -> None:
        """No status report comes by radio, so none is answered."""

    def take_reports(self) -> list[bytes]:
        return []

    def award(self, ready: Sequence[NodeId], now: float) -> tuple[str, NodeId] | None:
        return self.award_among(dict.fromkeys(self._parcels, ready), now)

    def award_among(self, allowed: Mapping[str, Sequence[NodeId]], now: float) -> tuple[str, NodeId] | None:
        """A robot gets the parcel that it won. If no winner has come, the most urgent parcel goes."""
        waiting = [task for task in self._waiting(now) if allowed.get(task)]
        if not waiting:
            return None
        won = ((task, robot) for task in waiting if (robot := self.claimant(task)) in allowed[task])
        task, robot = next(won, (waiting[0], allowed[waiting[0]][0]))
        assert robot is not None
        parcel = self._parcels[task]
        parcel.awarded_to = robot
        if self._beliefs is not None and parcel.serial in self._beliefs.claims:
            self._relist(self._beliefs, now)  # off the list first, so that no late bid changes the view
        self._context.recorder.view(self._task_key(parcel), robot)
        return task, robot

    def dock_sync(self, now: float) -> bytes:
        """This station's beliefs, so that a robot with a dead radio doesn't wait for a departed parcel."""
        return (
            b"" if self._beliefs is None else encode([Raw(self._beliefs.message(self._message_bytes, now))])
        )

    def on_dock_sync(self, dock_sync: bytes, now: float) -> None:
        """A robot that stands at the dock needs no other bid."""

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        self.peer.hear(frames, now)
        if self._beliefs is not None and now >= self._relist_at:
            self._relist(self._beliefs, now)
        return self.peer.speak(now)

    def _waiting(self, now: float) -> list[str]:
        tasks = (task for task, p in self._parcels.items() if p.awarded_to is None and p.rests_until <= now)
        return sorted(tasks, key=lambda task: self._parcels[task].rank_s)

    def _relist(self, beliefs: Beliefs, now: float) -> None:
        parcels = (self._parcels[task] for task in self._waiting(now)[: most_tasks(self._message_bytes)])
        listed_tasks = tuple(
            ListedTask(p.serial, number_of(p.eject), int(min(max(now - p.rank_s, 0), _LONGEST_WAIT_S)))
            for p in parcels
        )
        beliefs.relist(beliefs.epoch, beliefs.version + 1, listed_tasks, now)
        rests_until = [p.rests_until for p in self._parcels.values() if p.rests_until > now]
        self._relist_at = min(rests_until, default=now + _RELIST_S)

    def _task_key(self, parcel: _Parcel) -> int:
        assert self._beliefs is not None, "an auctioneer is opened before it is offered parcels"
        return task_key(self._beliefs.induct, self._beliefs.epoch, parcel.serial)
