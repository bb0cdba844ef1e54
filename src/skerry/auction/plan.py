"""A robot's plan: the parcels in its bundle or, while it has none, the call that it answers.

Parcels come first. A robot without one goes where it would save the most waiting, and says so in a notice,
which takes that call off the market. A loaded robot does the same shortly before it is free. Each move
lowers the expected waiting of the whole hall, so the lines settle without anyone being in charge.
"""

from collections.abc import Callable

from skerry.auction.book import Book
from skerry.auction.bundle import Bundle
from skerry.auction.calls import calls_for
from skerry.auction.demand import USUAL_RATE
from skerry.auction.entry import Entry
from skerry.auction.notices import RENEW_S, Notice, Notices, bound_for
from skerry.auction.trips import Trips, nearest
from skerry.auction.tuning import Tuning
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Setting
from skerry.hub.strategy import Outlook

_REVIEW_S = 1.0
_CALL_REVIEW_S = 3.0
_ETA_SLIP_S = 3.0


class Plan:
    def __init__(
        self,
        setting: Setting,
        book: Book,
        notices: Notices,
        publish: Callable[[Entry, float], None],
        post: Callable[[Notice, float], None],
        tuning: Tuning,
    ) -> None:
        self.goal: NodeId | None = None
        self.bundle = Bundle(setting.me, book, notices, publish, tuning, setting.random)
        self._setting = setting
        self._book = book
        self._notices = notices
        self._post = post
        self._tuning = tuning
        self._calls = calls_for(tuning)
        self._shunned: frozenset[NodeId] = frozenset()
        self._free_in_s = 0.0
        self._call_review_s = 0.0
        self._posted_induct = NOBODY
        self._posted_eta_s = 0.0
        self._repost_s = 0.0

    def review(self, outlook: Outlook, beat_s: float) -> float:
        """Decides anew, and says when to be called again."""
        setting = self._setting
        again_s = beat_s + _REVIEW_S * (0.5 + setting.random.random())
        trips = Trips(
            setting.floor, outlook.free_cell, outlook.free_in_s, outlook.speed_m_s, setting.handling_s
        )
        if not outlook.halted:
            self._shunned = frozenset(self._notices.silent)
        if outlook.free_in_s > self._free_in_s + setting.handling_s or self.goal in self._shunned:
            self.goal = None  # it has taken a parcel, so the call is answered; or nobody is there
        self._free_in_s = outlook.free_in_s
        if not outlook.available:
            self.bundle.give_up(beat_s)
            self.goal = None
        else:
            again_s = min(again_s, self.bundle.revise(trips, self._shunned, beat_s, halted=outlook.halted))
            if parcels := self.bundle.entries():
                self.goal = parcels[0].induct
                self._call_review_s = 0.0
            elif not self._tuning.calls or outlook.free_in_s > self._tuning.commit_s:
                self.goal = None
            elif self.goal is None or (beat_s >= self._call_review_s and not outlook.halted):
                self.goal = self._best_call(outlook, trips, beat_s)
                self._call_review_s = beat_s + _CALL_REVIEW_S * (0.5 + setting.random.random())
        self._announce(trips, beat_s, halted=outlook.halted)
        return again_s

    def _best_call(self, outlook: Outlook, trips: Trips, beat_s: float) -> NodeId | None:
        best, best_s = None, 0.0
        if self.goal is not None:
            best = self.goal
            worth_s, toll_s = self._price(self.goal, trips, beat_s)
            best_s = worth_s * self._tuning.loyalty - toll_s
        for induct in nearest(self._setting.floor, outlook.free_cell, self._tuning.choices):
            if induct != self.goal and induct not in self._shunned:
                worth_s, toll_s = self._price(induct, trips, beat_s)
                if best is None or worth_s - toll_s > best_s:
                    best, best_s = induct, worth_s - toll_s
        return best

    def _price(self, induct: NodeId, trips: Trips, beat_s: float) -> tuple[float, float]:
        """The waiting that this robot would save there, and the toll for driving there."""
        me = self._setting.me
        line = self._notices.lines.get(induct, {})
        line_s = sorted([eta_s - beat_s for robot, eta_s in line.items() if robot != me])
        waiting = len(self._book.parcels.get(induct, ()))
        rate = self._notices.rates.get(induct, USUAL_RATE)
        cost_s = trips.cost_s(induct)
        worth_s = self._calls.worth_s(rate, waiting, line_s, cost_s, self._setting.handling_s)
        return worth_s, self._tuning.toll * (cost_s - trips.free_in_s)

    def _announce(self, trips: Trips, beat_s: float, *, halted: bool) -> None:
        induct = NOBODY if self.goal is None else self.goal
        cost_s = 0.0 if self.goal is None else trips.cost_s(self.goal)
        eta_s = beat_s + cost_s
        if induct == self._posted_induct:
            if cost_s == 0:
                eta_s = min(eta_s, self._posted_eta_s)  # it keeps its place among those at the dock
            slipped = abs(eta_s - self._posted_eta_s) > _ETA_SLIP_S and not halted
            if induct == NOBODY or (beat_s < self._repost_s and not slipped):
                return
        me = self._setting.me
        former = NOBODY if induct == self._posted_induct else self._posted_induct
        self._post(bound_for(me, self._notices.next_stamp(me, beat_s), induct, former, eta_s), beat_s)
        self._posted_induct, self._posted_eta_s = induct, eta_s
        self._repost_s = beat_s + RENEW_S * (0.75 + 0.25 * self._setting.random.random())
