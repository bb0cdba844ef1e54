"""An induct station's part in the auction: it lists its parcels, awards them at the dock, and relays.

To *list* a parcel is to put it into one of the station's `slots` in the claim table, mostly tied to one of
the `bids_ahead`. To *award* it is to name the robot in a berth that will be loaded with it. The fleet is told
of an award only if the parcel is still there a moment later. So a parcel that finds a robot ready costs no
record, and most others two: one names its claimant, and one says that its slot is empty.

A new epoch removes the fleet's claims on the old one, and the views of a fleet that has long stood still must
not change. So a station that recovers late, in an emergency stop, opens when a robot can drive again or a
parcel comes or goes. Nothing could be fetched before that anyway. A new rank waits for the robots likewise,
and so does a parcel that is offered in a halt. That counts as demand meanwhile: the stop may be only one
vehicle's, and then another will come.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from math import inf

from skerry.auction.bidding.admission import Admission
from skerry.auction.bidding.bids_ahead import BidsAhead
from skerry.auction.bidding.lateness import Lateness
from skerry.auction.bidding.pickup_order import Waiting, next_pickup
from skerry.auction.bidding.selection import PASSED_OVER_S
from skerry.auction.config import AuctionConfig
from skerry.auction.consensus.claim import LAST_COUNT, TENTHS, UNBEATABLE, Claim
from skerry.auction.consensus.claim_table import JUMPED, ClaimTable
from skerry.auction.consensus.leases import interval_at
from skerry.auction.gossip.broadcast import Gossip
from skerry.auction.gossip.dock_sync import read_dock_sync, write_dock_sync
from skerry.auction.rebalancing.advert_kinds import MOST_MOVES
from skerry.auction.rebalancing.adverts import Adverts
from skerry.auction.rebalancing.adviser import Adviser
from skerry.auction.rebalancing.blockage import Blockage
from skerry.auction.rebalancing.demand import DemandAdvertiser
from skerry.auction.rebalancing.special_demand import OnBelt
from skerry.auction.slots import Slots
from skerry.auction.trip_times import basis_of_bids
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext, Radio
from skerry.net.radio.logical_clock import FIRST_TIME_S, LAST_TIME_S

_UNLISTED = 1 << 56
"""Marks the task key of a parcel that is awarded before it is listed: only the station ever names it."""
_LISTED_WAIT_MAX_S = 1800.0
"""No priority counts for more against another belt, which would give its parcels up after an hour."""
_UNTOLD_AWARD_S = 0.4
"""Loading mostly begins within this time, even while the station is saving a burst."""
_TICK_S = 0.001
_READMIT_EVERY_S = 0.05
_REORDER_EVERY_S = 0.2
_LATE_DOCK_SYNC_S = 4.0
_LAST_SECONDS = 5.0
"""The fleet never forgets a station's epoch, except when it starts afresh at the end of logical time. So a
station that is about to run out of epochs moves the clock to this long before that end."""
_JUST_STARTED_S = 5.0
"""The station's return is itself news for this long, so it may open even if the fleet stands still."""
_LISTEN_S = 0.4
"""After a start nothing is listed for this long, in case the fleet still holds records of the same epoch."""
_ROBOTS_MEETING_A_SECOND, _HALL_MEETING_S, _CLOCKS_M_S = 100.0, 6.0, 80.0
_OPENINGS_A_SECOND = 80.0
_GOLDEN_RATIO = (5**0.5 - 1) / 2


@dataclass(slots=True)
class _Parcel:
    eject: NodeId
    rank_s: float
    requires: int
    awarded: NodeId | None = None
    untold_until: float = inf  # the fleet hears nothing of its first award before this
    unlisted_key: int | None = None
    reranked: bool = False  # since it was listed


def _first_listing_s(context: NodeContext) -> float:
    """The logical time from which a station lists parcels. One that restarts alone is long past it.

    When a whole fleet starts, no listing can reach everyone until the clocks have met. That takes longer the
    more robots start, and the latest time crosses the floor far more slowly than news does. By then every
    station has parcels waiting, so they take turns to begin.
    """
    crossing_s = max(_HALL_MEETING_S, context.floor.across_m / _CLOCKS_M_S)
    meeting_s = min(crossing_s, len(context.robots) / _ROBOTS_MEETING_A_SECOND)
    turn = (0.5 + context.me * _GOLDEN_RATIO % 1) * len(context.floor.induct_ids)
    return FIRST_TIME_S + meeting_s + turn / _OPENINGS_A_SECOND


class DefaultAuctioneer:
    def __init__(self, context: NodeContext, radio: Radio, config: AuctionConfig) -> None:
        self._context = context
        self._radio = radio
        self._config = config
        self._me = context.me
        self._recorder = context.recorder
        self._slots = Slots(context.me, context.recorder)
        self._parcels: dict[str, _Parcel] = {}
        self._requires: dict[str, int] = {}
        """Of the parcel that is about to be offered."""
        self._saving = 0
        self._started, self._afresh_at = inf, -inf
        self._first_listing_s = _first_listing_s(context)
        self._ledger_epoch = 0
        self._opened = False
        self._opening = False
        """The ledger is ready, and its epoch is to begin once the fleet moves again."""
        self._deferring = False
        """An opening or a new rank waits for the fleet to move again."""
        self._calling = False
        """A parcel is not listed until there is word of a robot that can drive."""
        self._list_at = inf
        self._held_back: set[int] = set()
        """The requirements of the parcels that wait to be admitted to the auction."""
        self._readmit_at = self._reorder_at = -inf
        self._late: set[NodeId] = set()
        """Robots whose last word was long on its way: they may have crashed a lease ago."""
        self._blockage = Blockage(context)
        self._lateness = Lateness()
        self._awards = context.random.getrandbits(32)
        self._start()

    def _start(self) -> None:
        """Makes everything that holds a logical time."""
        context = self._context
        self._table = ClaimTable(context.floor, context.recorder.view, context.me)
        self._adverts = Adverts(context.floor, context.random)
        self._gossip = Gossip(context, self._radio, self._config.gossip, self._table, self._adverts)
        starting_s = 2 * self._first_listing_s - FIRST_TIME_S
        self._admission = Admission(
            context, self._table, self._gossip, self._config.bidding, self._lateness, starting_s
        )
        self._take_plan()

    def _take_plan(self) -> None:
        """Makes everything else that is derived from the plan."""
        context = self._context
        self._basis = basis_of_bids(context, self._radio)
        self._demand = DemandAdvertiser(context, self._adverts, self._gossip, self._config.rebalancing)
        self._adviser = Adviser(context, self._table, self._adverts, self._gossip, self._config.rebalancing)
        self._bids = BidsAhead(context, self._table, self._adverts, self._gossip, self._config.bidding)

    def on_plan(self, now: float) -> None:
        """On another floor its parcels stay listed, and their claimants correct their bids."""
        if self._basis != basis_of_bids(self._context, self._radio):
            self._adverts = Adverts(self._context.floor, self._context.random)
            self._gossip.on_plan(self._adverts)
            self._take_plan()

    def open(self, epoch: int, now: float) -> None:
        self._ledger_epoch, self._opening = epoch, True
        late = not self._opened and now >= self._started + _JUST_STARTED_S
        if late and self.fleet_halted(now):
            self._recorder.count("auction_opening_put_off")
            self._deferring = True
        else:
            self._open_if_put_off(now)

    def expect(self, saving: int) -> None:
        self._saving = saving

    def require(self, task: str, requires: int) -> None:
        self._requires = {task: requires}

    def offer(self, task: str, eject: NodeId, rank_s: float, now: float, *, fresh: bool) -> None:
        parcel = self._parcels.get(task)
        if fresh:
            self._open_if_put_off(now)
            self._demand.on_arrival(self._requires.get(task, 0))
        if parcel is None:
            if self._slots.any_emptied and not fresh:
                # An island may still have it in its old slot, and no view may hold a parcel twice.
                self._begin_epoch(now)
            self._parcels[task] = _Parcel(eject, rank_s, self._requires.pop(task, 0))
        elif parcel.awarded is None and parcel.rank_s != rank_s and self.fleet_halted(now):
            parcel.rank_s, parcel.reranked, self._deferring = rank_s, True, True
        elif parcel.awarded is not None or parcel.rank_s != rank_s:
            self._end_unlisted_award(parcel)
            parcel.awarded, parcel.rank_s = None, rank_s
            if listed := self._slots.listed.get(task):
                self._relist(task, listed, now)
        self._list_at = min(self._list_at, now)

    def offer_in_halt(self, task: str, eject: NodeId, rank_s: float, now: float) -> None:
        self._parcels.setdefault(task, _Parcel(eject, rank_s, self._requires.pop(task, 0)))
        self._opening = self._calling = True

    def close(self, task: str, now: float) -> None:
        if (parcel := self._parcels.pop(task, None)) is None:
            return
        self._open_if_put_off(now)
        self._end_unlisted_award(parcel)
        if parcel.awarded is not None:
            self._bids.on_loaded()
            self._demand.loads.on_loaded(parcel.awarded, self._gossip.clock.at(now))
        if parcel.awarded is not None or not self._parcels:
            self._blockage.end()
        if task in self._slots.listed:
            self._gossip.publish(self._slots.empty(task), self._gossip.clock.at(now))
            self._list_at = min(self._list_at, now)

    def claimant(self, task: str) -> NodeId | None:
        if (parcel := self._parcels.get(task)) is None:
            return None
        if task not in self._slots.listed:
            return parcel.awarded
        claim = self._claim_on(task)
        return claim.robot if claim and claim.robot != NOBODY else None

    def waiting_in_vain(self) -> NodeId | None:
        return self._blockage.robot if self._blockage.is_blocked else None

    def take_reports(self) -> list[bytes]:
        return self._gossip.reports.collect()

    def tell_to_rest(self, robots: Sequence[NodeId], now: float) -> None:
        self._adviser.publish(dict.fromkeys(robots[:MOST_MOVES], NOBODY), self._gossip.clock.at(now))

    def award(self, ready: Sequence[NodeId], now: float) -> tuple[str, NodeId] | None:
        return self.award_among(dict.fromkeys(self._parcels, ready), now)

    def award_among(self, allowed: Mapping[str, Sequence[NodeId]], now: float) -> tuple[str, NodeId] | None:
        if all(robot in self._late for task in self._parcels for robot in allowed.get(task, ())):
            return None
        self._open_if_put_off(now)
        logical_now_s = self._gossip.clock.at(now)
        belt = [self._waiting(task, allowed.get(task, ())) for task in self._in_order()]
        task, robot = next_pickup(
            belt,
            self._context.capabilities,
            len(self._context.robots),
            lambda robot: self._bids.has_stopped(robot, logical_now_s),
        )
        self._recorder.count("awards")
        moved = [] if self.claimant(task) == robot else self._bids.first_claim(robot)
        parcel = self._parcels[task]
        untold_s = _UNTOLD_AWARD_S + 2 * self._lateness.mean_s
        parcel.awarded, parcel.untold_until = robot, min(parcel.untold_until, now + untold_s)
        self._list_at = min(self._list_at, parcel.untold_until)
        self._demand.on_served(robot, logical_now_s)
        if listed := self._slots.listed.get(task):
            self._name_winner(listed, robot, logical_now_s)
            if self._table.epochs.get(self._me) != self._slots.epoch:  # overtaken since the last step
                self._slots.on_overtaken(now)
        if task not in self._slots.listed:
            self._name_unlisted_winner(task, parcel, robot)
        if moved:
            self._bids.pass_on(moved, self._demand.bidders(logical_now_s), logical_now_s)
        return task, robot

    def dock_sync(self, now: float) -> bytes:
        records = self._table.heartbeats.blocks_of(JUMPED)
        records += [
            held for record in self._slots.records if (held := self._table.store.shown_for(record.key))
        ]
        records = [record for record in records if record not in self._table.unproven]
        return write_dock_sync(self._me, records, self._adverts.own(self._me), self._gossip.clock.at(now))

    def on_dock_sync(self, dock_sync: bytes, now: float) -> None:
        if written := read_dock_sync(self._gossip, dock_sync, now, self._afresh_at):
            robot, written_s = written
            if written_s < self._gossip.clock.at(now) - _LATE_DOCK_SYNC_S:
                self._late.add(robot)
            else:
                self._late.discard(robot)

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        logical_now_s = self._gossip.receive(frames, now)
        if logical_now_s >= LAST_TIME_S:
            self._start_again(now)
            return now
        if self._deferring and not self.fleet_halted(now):
            self._resume(now)
        if self._calling and not all(self._word_of_halts(now)):
            self._open_if_put_off(now)
        changes = self._table.take_changes()
        self._started = min(self._started, now)
        self._watch_the_lateness(now)
        if self._opened:
            self._check_epoch(changes, now)
            self._hold_auction(now, logical_now_s)
        else:
            self._list_at = inf
        # What is not urgent waits for the step that the next beacon brings.
        wake = min(self._list_at, self._gossip.send(now, logical_now_s))
        self._lateness.alarm_at = max(now, wake)
        return wake

    # Epochs

    def _start_again(self, now: float) -> None:
        self._table.clear()
        self._start()
        self._slots.give_up(until=now)
        self._started = self._afresh_at = now

    def _open_if_put_off(self, now: float) -> None:
        if self._opening:
            self._opened, self._opening, self._calling = True, False, False
            self._begin_epoch(now)

    def _check_epoch(self, changes: list[Claim], now: float) -> None:
        """Moves to a new epoch if the fleet holds records in this station's name that it did not write."""
        slots = self._slots
        if slots.next_epoch_at == inf and any(map(slots.is_foreign, changes)):
            slots.on_overtaken(now)
        if slots.next_epoch_at != inf:
            if now >= slots.next_epoch_at:
                self._begin_epoch(now)
            else:
                self._keep_awards()
        if slots.is_short_of_epochs:
            self._gossip.clock.catch_up(LAST_TIME_S - _LAST_SECONDS, now)

    def _begin_epoch(self, now: float) -> None:
        if first := self._slots.begin_epoch(self._ledger_epoch, self._table.epochs.get(self._me, 0)):
            self._gossip.publish(first, self._gossip.clock.at(now))
            self._list_at = -inf
        self._keep_awards()

    # Listing

    def _hold_auction(self, now: float, logical_now_s: float) -> None:
        self._admission.observe(len(self._parcels), self._saving, logical_now_s)
        self._list_at = max(self._list_at, self._started + _LISTEN_S)
        if FIRST_TIME_S + _LISTEN_S < self._first_listing_s > logical_now_s:
            self._list_at = max(self._list_at, now + _LISTEN_S / 4)  # the clock may jump at any time
        if now >= self._list_at or self._has_room_again(now, logical_now_s):
            self._list(now, logical_now_s)
        if self._demand.is_due(logical_now_s):
            self._watch_for_a_blockage(now, logical_now_s)
            self._advertise(now, logical_now_s)
        elif logical_now_s >= self._adviser.due_s:
            self._adviser.advise(logical_now_s)
        may_reorder = self._parcels and now >= self._reorder_at and not self._lateness.is_busy
        if may_reorder and self._bids.may_reorder(logical_now_s):
            self._reorder_at = now + _REORDER_EVERY_S
            self._bids.reorder(self._demand.bidders(logical_now_s), logical_now_s)

    def _has_room_again(self, now: float, logical_now_s: float) -> bool:
        if not self._held_back or now < self._readmit_at:
            return False
        self._readmit_at = now + _READMIT_EVERY_S
        kinds = (one for one in self._held_back if self._may_list(one, now))
        return any(self._admission.allows(one, logical_now_s) for one in kinds)

    def _may_list(self, requires: int, now: float) -> bool:
        """However late the fleet is, a parcel that has long been passed over may call a robot."""
        is_late = self._lateness.is_late
        alike = (one for one in self._parcels.values() if one.requires == requires)
        if is_late and all(now < one.rank_s + PASSED_OVER_S for one in alike):
            return False
        if self._admission.would_be_overdue(self._gossip.clock.at(now)) and self.fleet_halted(now):
            return False
        listed = self._slots.listed.values() if is_late or self._blockage.is_blocked else ()
        return not (self._calling or any(one.requires == requires for one in listed))

    def _watch_the_lateness(self, now: float) -> None:
        lateness, was_overloaded = self._lateness, self._lateness.is_overloaded
        lateness.observe(self._gossip.lateness_s, now)
        if lateness.is_overloaded and not was_overloaded:
            self._recorder.count("auction_overloaded")
            if self._slots.listed and not self.fleet_halted(now):
                self._begin_epoch(now)

    def _watch_for_a_blockage(self, now: float, logical_now_s: float) -> None:
        """A new epoch takes all the belt's parcels out of the auction with one record."""
        was_blocked, requires = (
            self._blockage.is_blocked,
            [self._parcels[t].requires for t in self._in_order()],
        )
        self._blockage.observe(
            requires, self._demand.inbound(logical_now_s) if requires else (), logical_now_s
        )
        if self._blockage.is_blocked and not was_blocked:
            self._recorder.count("auction_belt_blocked")
            if len(self._slots.listed) > 1:
                self._begin_epoch(now)

    def _list(self, now: float, logical_now_s: float) -> None:
        if self._slots.is_short_of_versions:
            self._begin_epoch(now)
        self._list_at, self._held_back = inf, set()
        unlisted = []
        for task in self._in_order():
            parcel, listed = self._parcels[task], self._slots.listed.get(task)
            if parcel.awarded is not None and now < parcel.untold_until:
                self._list_at = min(self._list_at, parcel.untold_until)
            elif parcel.awarded is not None and listed is None and self._lateness.is_overloaded:
                self._list_at = min(self._list_at, now + _UNTOLD_AWARD_S)
            elif listed is not None:
                self._gossip.resend([] if parcel.awarded is None else [listed.key])
            else:
                unlisted.append((task, parcel))
        if unlisted:
            self._bids.collect(self._demand.bidders(logical_now_s), logical_now_s)
        free = self._slots.free()
        for task, parcel in unlisted:
            if parcel.awarded is None and not self._admits(parcel.requires, now, logical_now_s):
                self._held_back.add(parcel.requires)
            elif (slot := next(free, None)) is not None:
                listed = self._put_up(task, slot, now)
                if parcel.awarded is None:
                    self._bids.tie(listed, logical_now_s)
                else:
                    self._name_winner(listed, parcel.awarded, logical_now_s)
                self._admission.on_listed(logical_now_s, is_tied=self.claimant(task) is not None)
        if self._held_back and (wait_s := self._admission.waits_until_s() - logical_now_s) > 0:
            self._list_at = min(self._list_at, now + wait_s + _TICK_S)

    def _admits(self, requires: int, now: float, logical_now_s: float) -> bool:
        if requires in self._held_back or not self._may_list(requires, now):
            return False
        return self._admission.allows(requires, logical_now_s, has_bid=self._bids.best(requires) is not None)

    def _relist(self, task: str, listed: Claim, now: float) -> None:
        listed, logical_now_s = self._put_up(task, listed, now), self._gossip.clock.at(now)
        self._bids.collect(self._demand.bidders(logical_now_s), logical_now_s)
        self._bids.tie(listed, logical_now_s)

    def _put_up(self, task: str, slot: Claim, now: float) -> Claim:
        parcel, logical_now_s = self._parcels[task], self._gossip.clock.at(now)
        self._end_unlisted_award(parcel)
        parcel.reranked = False
        rank = max(0, int((logical_now_s - min(now - parcel.rank_s, _LISTED_WAIT_MAX_S)) * TENTHS))
        listed = self._slots.fill(slot, task, parcel.eject, rank, parcel.requires)
        self._gossip.publish(listed, logical_now_s)
        return listed

    def _advertise(self, now: float, logical_now_s: float) -> None:
        parcels = [OnBelt(now - parcel.rank_s, parcel.requires) for parcel in self._parcels.values()]
        advertised = self._demand.update(parcels, logical_now_s, is_blocked=self._blockage.is_blocked)
        if advertised and not self._gossip.neighbours.count:
            # If it is deaf, it is heard, so nobody comes to look, but it can't hear what they lack.
            self._gossip.resend(listed.key for listed in self._slots.listed.values())

    def _in_order(self) -> list[str]:
        return sorted(self._parcels, key=lambda task: self._parcels[task].rank_s)

    def _claim_on(self, task: str) -> Claim | None:
        listed = self._slots.listed.get(task)
        return self._table.parcel(listed.key) if listed else None

    # Awards

    def _waiting(self, task: str, allowed: Sequence[NodeId]) -> Waiting:
        parcel, claim = self._parcels[task], self._claim_on(task)
        bid_key, allowed = claim.bid_key if claim else 0, [one for one in allowed if one not in self._late]
        return Waiting(task, parcel.rank_s, parcel.requires, self.claimant(task), bid_key, allowed)

    def _name_winner(self, listed: Claim, robot: NodeId, logical_now_s: float) -> None:
        """Enters the bid that a robot makes by standing at the dock, in a round that none can follow."""
        claim = listed.claimed(robot, UNBEATABLE, interval_at(logical_now_s) + 2)._replace(round=LAST_COUNT)
        self._gossip.keep_untold(claim, logical_now_s)

    def _keep_awards(self) -> None:
        """The slots are gone, and an earlier incarnation's record of a parcel may just have come or gone."""
        for task, parcel in self._parcels.items():
            if parcel.awarded is not None:
                self._name_unlisted_winner(task, parcel, parcel.awarded)

    def _name_unlisted_winner(self, task: str, parcel: _Parcel, robot: NodeId) -> None:
        self._end_unlisted_award(parcel)
        self._awards += 1
        parcel.unlisted_key = _UNLISTED | self._me << 40 | self._awards
        self._recorder.task_key(parcel.unlisted_key, task)
        self._recorder.view(parcel.unlisted_key, robot)

    def _end_unlisted_award(self, parcel: _Parcel) -> None:
        if parcel.unlisted_key is not None:
            self._recorder.view(parcel.unlisted_key, NOBODY)
            parcel.unlisted_key = None

    # Waiting out an emergency stop

    def fleet_halted(self, now: float) -> bool:
        halted = self._word_of_halts(now)
        return next(halted, False) and all(halted)

    def _word_of_halts(self, now: float) -> Iterator[bool]:
        """Whether its robot is halted, for each claim and each recent intent."""
        claims = (claim for listing in self._table.listings.values() for claim in listing.in_order())
        yield from (claim.halted for claim in claims if claim.robot != NOBODY)
        yield from (intent.halted for intent in self._adverts.recent_intents(self._gossip.clock.at(now)))

    def _resume(self, now: float) -> None:
        self._deferring = False
        self._open_if_put_off(now)
        for task, listed in list(self._slots.listed.items()):
            if self._parcels[task].reranked and self._parcels[task].awarded is None:
                self._relist(task, listed, now)
