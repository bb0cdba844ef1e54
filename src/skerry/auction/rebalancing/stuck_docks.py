"""Docks at which a robot has long waited in vain for a parcel that it has claimed. Those are *stuck* for it.

It can't tell why. The parcel may lie behind one that needs another robot, the belt may be jammed, or the
claim may be out of date, because the robot has a dead radio and no berth. Whatever the cause, it must not
cost the other stations a robot. So the robot avoids a stuck dock for a time, while another has work for it.
"""

from collections.abc import Callable, Iterable

from skerry.auction.rebalancing.adverts import Adverts
from skerry.model.capabilities import covers
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_IN_VAIN_S = 120.0
"""Longer than the line of a full belt takes."""
_AVOIDED_S = 300.0
"""After the last that was stuck, so that a robot can't go round several for ever."""
_LONGEST_GAP_S = 5.0
"""Between two reviews. The rest of a longer one was a pause, or a jump of the clock."""


class StuckDocks:
    def __init__(self, context: NodeContext, adverts: Adverts) -> None:
        self._context = context
        self._adverts = adverts
        self._stuck: list[NodeId] = []
        self._waiting_at: NodeId | None = None
        self._waited_s = self._observed_s = self._until_s = 0.0

    def __contains__(self, induct: NodeId) -> bool:
        return induct in self._stuck

    def observe(self, waiting_at: NodeId | None, logical_now_s: float) -> None:
        """`waiting_at` is the dock at which the robot stands with a claim, if it does."""
        gap_s = min(logical_now_s - self._observed_s, _LONGEST_GAP_S)
        self._waited_s = self._waited_s + gap_s if waiting_at == self._waiting_at else 0.0
        self._waiting_at, self._observed_s = waiting_at, logical_now_s
        if waiting_at is not None and self._waited_s >= _IN_VAIN_S:
            self._stuck += [] if waiting_at in self._stuck else [waiting_at]
            self._until_s = logical_now_s + _AVOIDED_S
        elif logical_now_s >= self._until_s:
            self._stuck.clear()

    def on_loaded(self) -> None:
        self._stuck = [induct for induct in self._stuck if induct != self._waiting_at]

    def avoided(self, stations_with_parcels: Callable[[], Iterable[NodeId]]) -> list[NodeId]:
        if not self._stuck:
            return []
        # A robot that can't send can't ask for a listing that it has missed, but it still hears adverts.
        mask = self._context.capabilities.of(self._context.me)
        calling = [
            demand.induct
            for demand in self._adverts.demands.values()
            if demand.surplus + demand.special.waiting < 0
            or (demand.special.waiting and covers(mask, demand.special.requires))
        ]
        has_work = any(induct not in self._stuck for induct in (*stations_with_parcels(), *calling))
        return self._stuck if has_work else []
