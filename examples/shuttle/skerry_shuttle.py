"""The simplest strategy that delivers every parcel: each robot serves one induct station, and nobody bids."""

from collections.abc import Sequence
from math import inf

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext, Radio
from skerry.model.strategy import Auctioneer, Bidder, Strategy


class ShuttleBidder(Bidder):
    """The robot's side. Whenever its deck is empty, the robot drives to `goal`."""

    def __init__(self, context: NodeContext, radio: Radio) -> None:
        inducts = context.floor.induct_ids
        self._home = inducts[context.me % len(inducts)]

    @property
    def goal(self) -> NodeId:
        return self._home

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        return inf  # it ignores the radio, and needs no timer


class ShuttleAuctioneer(Auctioneer):
    """The station's side. It gives the most urgent parcel to the robot that has waited longest."""

    def __init__(self, context: NodeContext, radio: Radio) -> None:
        self._context = context
        self._rank_s: dict[str, float] = {}
        self._awarded: dict[str, tuple[NodeId, int]] = {}

    def offer(self, task: str, eject: NodeId, rank_s: float, now: float, *, fresh: bool) -> None:
        self.close(task, now)
        self._rank_s[task] = rank_s

    def close(self, task: str, now: float) -> None:
        self._rank_s.pop(task, None)
        if task in self._awarded:
            _, task_key = self._awarded.pop(task)
            self._context.recorder.view(task_key, NOBODY)

    def claimant(self, task: str) -> NodeId | None:
        return self._awarded[task][0] if task in self._awarded else None

    def award(self, ready: Sequence[NodeId], now: float) -> tuple[str, NodeId] | None:
        if not ready or not self._rank_s:
            return None
        task = min(self._rank_s, key=self._rank_s.__getitem__)
        del self._rank_s[task]
        # The checker must see that the station named the robot. The key is its 64-bit name.
        task_key = self._context.random.getrandbits(63)
        self._context.recorder.task_key(task_key, task)
        self._context.recorder.view(task_key, ready[0])
        self._awarded[task] = ready[0], task_key
        return task, ready[0]

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        return inf


STRATEGY = Strategy("shuttle", ShuttleBidder, ShuttleAuctioneer)
