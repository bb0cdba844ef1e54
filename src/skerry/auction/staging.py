"""Where a robot without a parcel should head: to the dearest call, or to a station that nobody has heard.

A robot that answers a call says so in a notice, which takes that call off the market. Each move lowers the
expected waiting of the whole hall, so the lines settle without anyone being in charge.
"""

import math
from bisect import bisect_right
from collections.abc import Collection

from skerry.auction.book import Book
from skerry.auction.calls import calls_for
from skerry.auction.demand import USUAL_RATE
from skerry.auction.notices import AT_HAND_S, RENEW_S, UNHEARD_S, Notices
from skerry.auction.trips import Trips, nearest
from skerry.auction.tuning import Tuning
from skerry.hub.floor import Cell
from skerry.hub.names import Kind, NodeId
from skerry.hub.ports import Setting

_OUT_OF_TOUCH_S = 2 * RENEW_S
_USUAL_STOCK = 3


class Staging:
    def __init__(self, setting: Setting, book: Book, notices: Notices, tuning: Tuning) -> None:
        self._setting = setting
        self._book = book
        self._notices = notices
        self._tuning = tuning
        self._calls = calls_for(tuning)

    def best_call(
        self, goal: NodeId | None, free_cell: Cell, trips: Trips, shunned: Collection[NodeId], beat_s: float
    ) -> NodeId | None:
        best, best_s = goal, 0.0
        if goal is not None:
            best_s = self._worth_s(goal, trips, beat_s) * self._tuning.loyalty - self._toll_s(goal, trips)
        for induct in self._choices(free_cell, beat_s):
            # A line looks short until the robot has been near enough, for long enough, to hear all of it.
            known = self._notices.near_since_s.get(induct, beat_s) <= beat_s - RENEW_S
            if induct != goal and induct not in shunned and (known or best is None):
                net_s = self._worth_s(induct, trips, beat_s) - self._toll_s(induct, trips)
                if best is None or net_s > best_s:
                    best, best_s = induct, net_s
        return best

    def forsaken(self, trips: Trips, longer_than_s: float, beat_s: float) -> NodeId | None:
        """A station that has not been heard for too long and that nobody nearer has gone to look at.

        The nearest robot notices first, since each adds its own time to get there to "too long".
        """
        stations = len(self._setting.floor.inducts)
        best, best_s = None, UNHEARD_S + longer_than_s
        for induct in range(Kind.INDUCT, Kind.INDUCT + stations):
            if (unheard_s := self._unheard_s(induct, beat_s)) > best_s:
                cost_s = trips.cost_s(induct)
                if unheard_s - cost_s > best_s and not self.ahead(induct, cost_s, beat_s):
                    best, best_s = induct, unheard_s - cost_s
        return best

    def ahead(self, induct: NodeId, cost_s: float, beat_s: float) -> int:
        """How many other robots will be at the dock within this time."""
        return bisect_right(self._others_s(induct, beat_s), cost_s)

    def is_unheard(self, induct: NodeId, beat_s: float) -> bool:
        return self._unheard_s(induct, beat_s) > UNHEARD_S

    def _choices(self, cell: Cell, beat_s: float) -> list[NodeId]:
        """Where the hall is in pieces, every far line looks short, and robots would never stop driving."""
        # Far news is slow, so if all looked far at every turn, dozens would set out for one gap.
        far = self._setting.random.random() < self._tuning.far_chance
        choices = nearest(
            self._setting.floor, cell, self._tuning.far_choices if far else self._tuning.choices
        )
        whole = self._notices.share_heard(choices, beat_s) >= self._tuning.whole
        return choices if whole else choices[: self._tuning.blind_choices]

    def _unheard_s(self, induct: NodeId, beat_s: float) -> float:
        return beat_s - self._notices.heard_s.get(induct, self._notices.listening_since_s)

    def _others_s(self, induct: NodeId, beat_s: float) -> list[float]:
        return [time_s for time_s, robot in self._notices.line(induct, beat_s) if robot != self._setting.me]

    def _worth_s(self, induct: NodeId, trips: Trips, beat_s: float) -> float:
        line_s = self._others_s(induct, beat_s)
        rate = self._notices.rates.get(induct, USUAL_RATE)
        waiting = len(self._book.parcels.get(induct, ()))
        if (unheard_s := self._unheard_s(induct, beat_s)) > _OUT_OF_TOUCH_S:
            # Its line can't be heard either. Others go on supplying it, so its stock drifts to the usual.
            kept = math.exp(-unheard_s / UNHEARD_S)
            waiting = -round(kept * self._notices.stocks.get(induct, 0) + (1 - kept) * _USUAL_STOCK)
        elif self._tuning.recount:
            # Some of its line's notices were lost on the way here. The station has counted for itself.
            at_hand = bisect_right(line_s, AT_HAND_S) + (self._notices.bound.get(self._setting.me) == induct)
            waiting -= max(0, self._notices.stocks.get(induct, 0) - (at_hand - waiting) - 1)
        trust = self._tuning.hearsay if unheard_s > _OUT_OF_TOUCH_S else 1.0
        return trust * self._calls.worth_s(
            rate, waiting, line_s, trips.cost_s(induct), self._setting.handling_s
        )

    def _toll_s(self, induct: NodeId, trips: Trips) -> float:
        return self._tuning.toll * (trips.cost_s(induct) - trips.free_in_s)
