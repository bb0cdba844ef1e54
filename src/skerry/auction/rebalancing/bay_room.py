"""Whether a station's bay will have room for one more solid robot, and when it could load that one.

A bay loads one robot at a time, and holds only so many. A robot that finds it full is in everybody's way, so
rebalancing sends none that would. One for which no bay has room parks.
"""

from skerry.auction.rebalancing.adverts import Adverts, StationDemand
from skerry.model.layout import layout_of
from skerry.model.layout.capacity import bay_per_hour, usual_pace
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_STAYING_ROOM = 2
"""A robot that has chosen a station turns away only if the bay will be overfull by more than this."""


class BayRoom:
    def __init__(self, context: NodeContext, adverts: Adverts) -> None:
        self._me = context.me
        self._adverts = adverts
        self._layout = layout_of(context.floor, context.equipment)
        self._pace = usual_pace(context.equipment, context.floor.cell_m, context.handling_s)
        self._cycles_s: dict[NodeId, float] = {}

    def served_in_s(
        self, demand: StationDemand, arrival_s: float, logical_now_s: float, *, chosen: bool
    ) -> float | None:
        """The soonest that a robot which arrives in so long can have a berth. None if it finds no room."""
        bay = self._layout.bays[demand.induct]
        if (cycle_s := self._cycles_s.get(bay.station)) is None:
            cycle_s = self._cycles_s[bay.station] = 3600 / bay_per_hour(self._layout, bay, self._pace)
        line = self._adverts.line(bay.station, logical_now_s)
        parcels = max(0, sum(to_go_s <= 0 for to_go_s, _ in line) - demand.surplus)
        ahead, free_s = 0, 0.0
        for to_go_s, robot in line:
            if to_go_s > arrival_s or (robot == self._me and to_go_s <= 0):
                break
            if robot != self._me:
                ahead, free_s = ahead + 1, max(free_s, to_go_s) + cycle_s
        without_a_parcel = ahead - parcels - demand.rate * arrival_s
        still_there = max(without_a_parcel, (free_s - arrival_s) / cycle_s)
        return None if still_there >= len(bay.cells) + _STAYING_ROOM * chosen else max(arrival_s, free_s)
