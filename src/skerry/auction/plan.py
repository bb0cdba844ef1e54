"""A robot's plan: what it will do next, and the notice that says so.

In order of precedence: go and look at a station that has been out of touch for longer than the robot's own
parcel has waited; fetch the parcels in the bundle; answer a call, as the last lot of a bundle that has room
and will be worked off soon. A call is always last, since nobody knows yet where its parcel will go.
"""

from math import inf

from skerry.auction.bidding.bundle import Bundle
from skerry.auction.config import AuctionConfig
from skerry.auction.consensus.claim import TENTHS
from skerry.auction.gossip import Publisher
from skerry.auction.notices import RENEW_S, Notices, bound_for
from skerry.auction.staging import Staging
from skerry.auction.trips import Trips, nearest
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Setting
from skerry.hub.strategy import Outlook

_CALL_REVIEW_S = 4.0
_ETA_SLIP_S = 3.0
_BUSY_PATIENCE_S = 240.0


class Plan:
    def __init__(
        self, setting: Setting, bundle: Bundle, notices: Notices, voice: Publisher, config: AuctionConfig
    ) -> None:
        tuning = config.rebalancing
        self._approach_s = config.bidding.approach_s
        self.goal: NodeId | None = None
        self.bundle = bundle
        self._staging = Staging(setting, notices, tuning)
        self._setting = setting
        self._notices = notices
        self._voice = voice
        self._tuning = tuning
        self._shunned: frozenset[NodeId] = frozenset()
        self._searching: NodeId | None = None
        self._free_in_s = 0.0
        self._busy_s = 0.0
        self._call_review_s = 0.0
        self._posted_induct = NOBODY
        self._posted_eta_s = 0.0
        self._posted_standing = False
        self._repost_s = 0.0

    def review(self, outlook: Outlook, beat_s: float) -> float:
        """Decides anew, and returns the time of a bid that is not due yet."""
        setting = self._setting
        floor = setting.floor
        trips = Trips(floor, outlook.free_cell, outlook.free_in_s, outlook.speed_m_s, setting.handling_s)
        if not outlook.halted:
            self._shunned = frozenset(self._notices.silent)
        if outlook.free_in_s > self._free_in_s + setting.handling_s or self.goal in self._shunned:
            self.goal = self._searching = None  # it has taken a parcel; or nobody is there
        self._free_in_s = outlook.free_in_s
        if outlook.free_in_s or not self._busy_s:
            self._busy_s = beat_s

        looking_round = beat_s >= self._call_review_s and not outlook.halted
        if looking_round:
            self._call_review_s = beat_s + self._about(_CALL_REVIEW_S)
            self._notices.move_near(nearest(floor, outlook.cell, self._tuning.reach), beat_s)
            self._searching = self._search(trips, beat_s)

        again_s = inf
        if not outlook.available or self._searching is not None:
            self.bundle.withdraw_all(beat_s)
            self.goal = self._searching if outlook.available else None
        else:
            again_s = min(again_s, self.bundle.revise(trips, self._shunned, beat_s, halted=outlook.halted))
            if parcels := self.bundle.claims():
                self.goal = parcels[0].induct
            elif not self._tuning.calls or outlook.free_in_s > self._tuning.commit_s:
                self.goal = None
            elif self.goal is None or looking_round:
                self.goal = self._staging.best_call(
                    self.goal, outlook.free_cell, trips, self._shunned, beat_s
                )
        self._announce(trips, beat_s, standing=outlook.halted)
        return again_s

    def _search(self, trips: Trips, beat_s: float) -> NodeId | None:
        if (sought := self._searching) is not None and self._staging.is_unheard(sought, beat_s):
            overtaken = self._staging.ahead(sought, trips.cost_s(sought) - _ETA_SLIP_S, beat_s)
            return None if overtaken else sought
        if trips.free_in_s > self._setting.handling_s:
            return None
        parcels = self.bundle.claims()
        if parcels and trips.cost_s(parcels[0].induct) <= self._approach_s:
            return None
        # Where the hall is in pieces most stations are unheard and well served, so robots in work stay at it.
        patience_s = max(0.0, _BUSY_PATIENCE_S - 2 * (beat_s - self._busy_s))
        return self._staging.forsaken(
            trips, patience_s + (beat_s - parcels[0].rank / TENTHS if parcels else 0.0), beat_s
        )

    def _about(self, seconds: float) -> float:
        """Robots that looked round in step would all answer the same call."""
        return seconds * (0.5 + self._setting.random.random())

    def _announce(self, trips: Trips, beat_s: float, *, standing: bool) -> None:
        induct = NOBODY if self.goal is None else self.goal
        cost_s = 0.0 if self.goal is None else trips.cost_s(self.goal)
        eta_s = beat_s + cost_s
        standing = standing and induct == self._posted_induct
        if induct == self._posted_induct:
            if cost_s == 0:
                eta_s = min(eta_s, self._posted_eta_s)  # it keeps its place among those at the dock
            slipped = abs(eta_s - self._posted_eta_s) > _ETA_SLIP_S and not standing
            if induct == NOBODY or (
                beat_s < self._repost_s and not slipped and standing == self._posted_standing
            ):
                return
        me = self._setting.me
        former = self._posted_induct if standing or induct != self._posted_induct else NOBODY
        notice = bound_for(me, self._notices.next_stamp(me, beat_s), induct, former, eta_s)
        self._voice.advertise(notice.pack(), beat_s)
        self._posted_induct, self._posted_eta_s, self._posted_standing = induct, eta_s, standing
        self._repost_s = beat_s + RENEW_S * (0.75 + 0.25 * self._setting.random.random())
