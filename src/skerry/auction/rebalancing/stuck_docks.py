"""Docks at which a robot has long waited in vain. Those are *stuck* for it.

It waits in vain if it has claimed a parcel there, or if it has no word of the station, which a berth would
give it even with no radio. It can't tell why. The parcel may lie behind one that needs another robot, the
belt may be jammed, or something may stand on the berths. Whatever the cause, it must not cost the other
stations a robot. So the robot avoids a stuck dock for a time, while another may have work for it.
"""

from collections.abc import Callable, Iterable

from skerry.auction.rebalancing.advert_kinds import RENEWED_WITHIN_S, UNHEARD_PERIODS
from skerry.auction.rebalancing.adverts import Adverts
from skerry.model.capabilities import covers
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_IN_VAIN_S = 120.0
"""Longer than the line of a full belt takes."""
_AVOIDED_S = 300.0
"""After the last that was stuck, so that a robot can't go round several for ever."""
_OTHERS_TURN_S = 15.0
"""A blocked belt asks for only one robot, and the fault may be that robot's. So it leaves for this long even
if it has no other work, provided that it hears of another robot, which can then claim the parcel."""
_LONGEST_GAP_S = 5.0
"""Between two reviews. The rest of a longer one was a pause, or a jump of the clock."""


class StuckDocks:
    def __init__(self, context: NodeContext, adverts: Adverts) -> None:
        self._context = context
        self._adverts = adverts
        self._stuck: list[NodeId] = []
        self._blocked: list[NodeId] = []
        """Those of them whose stations say that they load nobody."""
        self._waiting_at: NodeId | None = None
        self._waited_s = self._observed_s = self._stuck_s = 0.0

    def __contains__(self, induct: NodeId) -> bool:
        return induct in self._stuck

    def observe(self, dock: NodeId | None, logical_now_s: float, *, has_claim: bool) -> None:
        """`dock` is the one at which the robot stands, if it does."""
        is_heard = dock is None or self._adverts.heard_s(dock) > logical_now_s - RENEWED_WITHIN_S
        waiting_at = dock if has_claim or not is_heard else None
        gap_s = min(logical_now_s - self._observed_s, _LONGEST_GAP_S)
        self._waited_s = self._waited_s + gap_s if waiting_at == self._waiting_at else 0.0
        self._waiting_at, self._observed_s = waiting_at, logical_now_s
        if waiting_at is not None and self._waited_s >= _IN_VAIN_S:
            self._stuck += [] if waiting_at in self._stuck else [waiting_at]
            self._stuck_s = logical_now_s
        elif logical_now_s >= self._stuck_s + _AVOIDED_S:
            self._stuck.clear()
        if self._stuck or self._blocked:
            self._forget_cleared()

    def on_loaded(self) -> None:
        self._stuck = [induct for induct in self._stuck if induct != self._waiting_at]

    def avoided(self, stations_with_parcels: Callable[[], Iterable[NodeId]]) -> list[NodeId]:
        if not self._stuck:
            return []
        # A robot that can't send can't ask for a listing that it has missed, but it still hears adverts.
        adverts, mask = self._adverts, self._context.capabilities.of(self._context.me)
        calling = [
            demand.induct
            for demand in adverts.demands.values()
            if demand.surplus + demand.special.waiting < 0
            or (demand.special.waiting and covers(mask, demand.special.requires))
        ]
        unheard = adverts.unheard_since(self._observed_s - UNHEARD_PERIODS * adverts.site_wide_s)
        if any(induct not in self._stuck for induct in (*stations_with_parcels(), *calling, *unheard)):
            return self._stuck
        bidders = (robot for robot in self._context.robots if adverts.leases.renewed_s(robot))
        is_over = self._observed_s >= self._stuck_s + _OTHERS_TURN_S
        return [] if is_over or all(robot == self._context.me for robot in bidders) else self._blocked

    def _forget_cleared(self) -> None:
        """A station that was blocked and says so no longer has loaded a robot."""
        demands = self._adverts.demands
        blocked = [induct for induct in self._stuck if induct in demands and demands[induct].is_blocked]
        self._stuck = [induct for induct in self._stuck if induct in blocked or induct not in self._blocked]
        self._blocked = blocked
