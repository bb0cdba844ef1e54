"""Where a robot without a parcel should head: to the dearest call, or to a station that nobody has heard.

A robot that answers a call says so in a notice, which takes that call off the market. Each move lowers the
expected waiting of the whole hall, so the lines settle without anyone being in charge.

A call is priced as of its station's last count, however old: the robots that stood there then, those that
were still to come, and the parcels that may have come since. So old news needs no rule of its own.
"""

import math
from bisect import bisect_right
from collections.abc import Collection

from skerry.auction.calls import calls_for
from skerry.auction.demand import USUAL_RATE
from skerry.auction.notices import UNHEARD_S, Notices
from skerry.auction.trips import Trips, nearest
from skerry.auction.tuning import Tuning
from skerry.hub.floor import Cell
from skerry.hub.names import NodeId
from skerry.hub.ports import Setting

_MOST_FORGIVEN_S = 10.0
"""Foresight starts half way from a station's count to now, but at most this long after the count. With less,
a station that is out of earshot is neglected; with more, every piece of the hall runs to its aid."""


class Staging:
    def __init__(self, setting: Setting, notices: Notices, tuning: Tuning) -> None:
        self._setting = setting
        self._notices = notices
        self._tuning = tuning
        self._calls = calls_for(tuning)

    def best_call(
        self, goal: NodeId | None, free_cell: Cell, trips: Trips, shunned: Collection[NodeId], beat_s: float
    ) -> NodeId | None:
        best, best_s = goal, 0.0
        if goal is not None:
            best_s = self._worth_s(goal, trips, beat_s) * self._tuning.loyalty - self._toll_s(goal, trips)
        for induct in self._choices(free_cell):
            if induct != goal and induct not in shunned:
                net_s = self._worth_s(induct, trips, beat_s) - self._toll_s(induct, trips)
                if best is None or net_s > best_s:
                    best, best_s = induct, net_s
        return best

    def forsaken(self, trips: Trips, longer_than_s: float, beat_s: float) -> NodeId | None:
        """A station that has not been heard for too long and that nobody nearer has gone to look at.

        The nearest robot notices first, since each adds its own time to get there to "too long".
        """
        best, best_s = None, UNHEARD_S + longer_than_s
        for induct in self._setting.floor.induct_ids:
            if (unheard_s := self._notices.age_s(induct, beat_s)) > best_s:
                cost_s = trips.cost_s(induct)
                if unheard_s - cost_s > best_s and not self.ahead(induct, cost_s, beat_s):
                    best, best_s = induct, unheard_s - cost_s
        return best

    def ahead(self, induct: NodeId, cost_s: float, beat_s: float) -> int:
        """How many other robots will be at the dock within this time."""
        return bisect_right(self._others_s(induct, beat_s), cost_s)

    def is_unheard(self, induct: NodeId, beat_s: float) -> bool:
        return self._notices.age_s(induct, beat_s) > UNHEARD_S

    def _choices(self, cell: Cell) -> list[NodeId]:
        """Far news is slow, so if all looked far at every turn, dozens would set out for one gap."""
        far = self._setting.random.random() < self._tuning.far_chance
        return nearest(self._setting.floor, cell, self._tuning.far_choices if far else self._tuning.choices)

    def _others_s(self, induct: NodeId, beat_s: float) -> list[float]:
        return [time_s for time_s, robot in self._notices.line(induct, beat_s) if robot != self._setting.me]

    def _worth_s(self, induct: NodeId, trips: Trips, beat_s: float) -> float:
        notices = self._notices
        age_s = notices.age_s(induct, beat_s)
        stock = notices.stocks.get(induct, 0)
        coming_s = []
        for time_s, robot in notices.line(induct, beat_s):
            counted = time_s + age_s <= 0
            if robot == self._setting.me:
                stock -= counted
            elif not counted:
                coming_s.append(time_s + age_s)
        rate = notices.rates.get(induct, USUAL_RATE)
        line_s, eta_s = [0.0] * stock + coming_s, trips.cost_s(induct) + age_s
        worth_s = self._calls.worth_s(rate, max(0, -stock), line_s, eta_s, self._setting.handling_s)
        return worth_s * math.exp(min(age_s / 2, _MOST_FORGIVEN_S) / self._tuning.foresight_s)

    def _toll_s(self, induct: NodeId, trips: Trips) -> float:
        return self._tuning.toll * (trips.cost_s(induct) - trips.free_in_s)
