"""Whether a station's bay will have room for one more solid robot, and when it could load that one.

A bay loads one robot at a time, and holds only so many. A robot that finds it full is in everybody's way, so
rebalancing sends none that would. One for which no bay has room parks.
"""

from skerry.auction.rebalancing.supply import Outlook
from skerry.floors.layout import layout_of
from skerry.floors.layout.capacity import bay_per_hour, usual_pace
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_STAYING_ROOM = 2
"""A robot that has chosen a station turns away only if the bay will be overfull by more than this."""


class BayRoom:
    def __init__(self, context: NodeContext) -> None:
        self._layout = layout_of(context.floor, context.equipment)
        self._pace = usual_pace(context.equipment, context.floor.cell_m, context.handling_s)
        self._bays: dict[NodeId, tuple[float, int]] = {}  # the time between two loadings, and the places

    def served_s(self, induct: NodeId, outlook: Outlook, arrival_s: float, chosen: bool) -> float | None:
        """The soonest that a robot which arrives then can have a berth. None if it finds no room."""
        if arrival_s <= outlook.lag_s:  # it has its place already
            return arrival_s
        if induct not in self._bays:
            bay = self._layout.bays[induct]
            self._bays[induct] = 3600 / bay_per_hour(self._layout, bay, self._pace), len(bay.cells)
        cycle_s, places = self._bays[induct]
        ahead, free_s = 0, outlook.docked * cycle_s
        for other_s in outlook.bound_s:
            if other_s > arrival_s:
                break
            ahead, free_s = ahead + 1, max(free_s, other_s) + cycle_s
        without_a_parcel = outlook.supply.surplus + ahead - outlook.supply.rate * arrival_s
        still_there = max(without_a_parcel, (free_s - arrival_s) / cycle_s)
        return None if still_there >= places + _STAYING_ROOM * chosen else max(arrival_s, free_s)
