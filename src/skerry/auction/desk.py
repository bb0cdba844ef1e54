"""An induct station's part in the auction: it lists its parcels, says what it expects, and relays.

A parcel that finds a robot ready at a free dock is never listed: it is gone before the hall could hear of
it. Every other gets the lowest free place, until it leaves. Only the station raises a place's turn. If it
hears of a turn that it didn't make, that is from before a restart, and it lists everything in a new epoch.

A new epoch sweeps away the hall's claims on the old one, and the views of a fleet that has long stood still
must not change. So a station that recovers late, in an emergency stop, opens when a robot can drive again or
a parcel comes or goes. Nothing could be fetched before that anyway. A new rank waits for the robots likewise.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

from skerry.auction.book import NEVER
from skerry.auction.demand import Demand
from skerry.auction.entry import LAST_COUNT, PLACES, TENTHS, UNBEATABLE, Entry
from skerry.auction.gossip import Gossip
from skerry.auction.note import read_note, write_note
from skerry.auction.notices import RENEW_S, Notice, expecting
from skerry.auction.trips import nearest
from skerry.auction.tuning import Tuning
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Radio, Setting

_UNLISTED = 1 << 56
"""Marks the lot of a parcel that is awarded before it is listed: only the station ever names it."""
_QUIET_AWARD_S = 0.05
_AWARD_LEASE_S = 3.0
_COUNT_EVERY_S = 0.5
_WAITING_NEWS_GAP_S = 2.0
_LATE_NOTE_S = 4.0
_MOST_LATE = 64
_FRESH_BID_S = 7.0
"""What is left of an older bid's lease is too short to renew it in."""
_LIVES_APART = 8
"""A life keeps to epochs that leave the same remainder as its ledger's. Else the next life, which knows
nothing of them, could begin in one of them and give its lots to other parcels."""
_LOOK_EVERY_S = 0.25
_JUST_STARTED_S = 5.0
"""The station's return is itself news for this long, so it may open even if the fleet stands still."""


@dataclass(slots=True)
class _Parcel:
    eject: NodeId
    rank_s: float
    listed: Entry | None = None
    awarded: NodeId | None = None
    quiet_lot: int | None = None
    reranked: bool = False  # since it was listed


class AuctionDesk:
    def __init__(self, setting: Setting, radio: Radio, tuning: Tuning) -> None:
        self._me = setting.me
        self._recorder = setting.recorder
        self._tuning = tuning
        self._gossip = Gossip(setting, radio, tuning, setting.recorder.view)
        self._near = nearest(setting.floor, setting.floor.cell_of(setting.me), tuning.reach)
        self._gossip.neighbours.move_to(setting.floor, setting.floor.cell_of(setting.me))
        self._demand: Demand | None = None
        self._started = NEVER
        self._opening = False
        """The ledger is ready, and its epoch is to begin once the fleet stirs."""
        self._look_at = NEVER
        """When to see again whether the fleet stands, while something is put off."""
        self._ledger_epoch = 0
        self._epoch = 0
        self._places: list[Entry] = []
        """What this station last wrote in each place."""
        self._parcels: dict[str, _Parcel] = {}
        self._list_at = NEVER
        self._quiet_until = 0.0
        self._loaded: deque[NodeId] = deque(maxlen=2)
        """The last robots served, whose notices may not say so yet."""
        self._late: deque[NodeId] = deque(maxlen=_MOST_LATE)
        """Robots whose last word was long on its way: they may have crashed a lease ago."""
        self._any_closed = False
        self._awards = setting.random.getrandbits(32)
        self._posted = -NEVER
        self._post_at = NEVER

    def open(self, epoch: int, now: float) -> None:
        self._ledger_epoch, self._opening = epoch, True
        late = self._demand is None and now >= self._started + _JUST_STARTED_S
        if late and self._fleet_stands(self._gossip.beat.at(now)):
            self._recorder.count("auction_opening_put_off")
            self._look_at = now
        else:
            self._open_if_put_off(now)

    def offer(self, task: str, eject: NodeId, rank_s: float, now: float, *, fresh: bool) -> None:
        beat_s = self._gossip.beat.at(now)
        parcel = self._parcels.get(task)
        if fresh:
            self._open_if_put_off(now)
        if parcel is None:
            if self._any_closed and not fresh:
                # An island may still have it in its old place, and no view may hold a parcel twice.
                self._begin_epoch(beat_s)
            self._parcels[task] = _Parcel(eject, rank_s)
        elif parcel.awarded is None and parcel.rank_s != rank_s and self._fleet_stands(beat_s):
            parcel.rank_s, parcel.reranked, self._look_at = rank_s, True, now
        elif parcel.awarded is not None or parcel.rank_s != rank_s:
            self._end_quiet_award(parcel)
            parcel.awarded, parcel.rank_s = None, rank_s
            if parcel.listed is not None:
                self._put_up(task, parcel.listed, now)
        self._list_at = min(self._list_at, now)
        if fresh and self._demand is not None:
            self._demand.arrive(now)

    def close(self, task: str, now: float) -> None:
        if (parcel := self._parcels.pop(task, None)) is None:
            return
        self._open_if_put_off(now)
        self._end_quiet_award(parcel)
        if parcel.listed is not None:
            self._write(Entry(*parcel.listed[:3], parcel.listed.turn + 1), self._gossip.beat.at(now))
            self._any_closed = True
            self._list_at = min(self._list_at, now)

    def claimant(self, task: str) -> NodeId | None:
        if (parcel := self._parcels.get(task)) is None:
            return None
        if parcel.listed is None:
            return parcel.awarded
        entry = self._gossip.book.parcel(parcel.listed.key)
        return entry.robot if entry and entry.robot != NOBODY else None

    def take_reports(self) -> list[bytes]:
        return []

    def award(self, ready: Sequence[NodeId], now: float) -> tuple[str, NodeId] | None:
        """The first parcel in order goes: to its claimant if that is here, else to the robot here that has
        the least to lose. So a claimant that has stopped, or is late, holds up nothing."""
        ready = [robot for robot in ready if robot not in self._late]
        if not ready or not self._parcels:
            return None
        self._open_if_put_off(now)
        tasks = sorted(self._parcels, key=lambda task: self._parcels[task].rank_s)
        claimants = [self.claimant(task) for task in tasks]
        if (robot := claimants[0]) is None or robot not in ready:
            robot = max(ready, key=lambda robot: claimants.index(robot) if robot in claimants else len(tasks))
        task = tasks[0]
        parcel = self._parcels[task]
        self._end_quiet_award(parcel)
        parcel.awarded = robot
        self._loaded.append(robot)
        if parcel.listed is not None:
            self._name_winner(parcel.listed, robot, self._gossip.beat.at(now))
        else:
            self._awards += 1
            parcel.quiet_lot = _UNLISTED | self._me << 40 | self._awards
            self._recorder.lot(parcel.quiet_lot, task)
            self._recorder.view(parcel.quiet_lot, robot)
            self._quiet_until = now + _QUIET_AWARD_S
        return task, robot

    def note(self, now: float) -> bytes:
        book = self._gossip.book
        entries = [book.packed[entry.key] for entry in self._places if entry.key in book.packed]
        return write_note(self._gossip, self._me, entries, now)

    def on_note(self, note: bytes, now: float) -> None:
        if written := read_note(self._gossip, note, now):
            robot, written_s = written
            if written_s < self._gossip.beat.at(now) - _LATE_NOTE_S:
                self._late.append(robot)
            else:
                self._late = deque([other for other in self._late if other != robot], _MOST_LATE)

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        gossip = self._gossip
        beat_s = gossip.hear(frames, now)
        if now >= self._look_at:
            self._look(now, beat_s)
        if self._demand is None:
            self._started = min(self._started, now)
            self._list_at = NEVER
        else:
            if any(entry.induct == self._me and self._is_foreign(entry) for entry in gossip.book.news):
                self._recorder.count("auction_epoch_overtaken")
                self._begin_epoch(beat_s)
            if now >= self._list_at:
                self._list(now, beat_s)
            if now >= self._post_at:
                self._post(self._demand.rate(now), now, beat_s)
        gossip.book.news.clear()
        due = min(self._post_at, self._list_at, self._look_at)
        return min(due, now + gossip.speak(now, beat_s) - beat_s + 1e-6)

    def _look(self, now: float, beat_s: float) -> None:
        if self._fleet_stands(beat_s):
            self._look_at = now + _LOOK_EVERY_S
            return
        self._look_at = NEVER
        self._open_if_put_off(now)
        for task, parcel in self._parcels.items():
            if parcel.reranked and parcel.listed is not None and parcel.awarded is None:
                self._put_up(task, parcel.listed, now)

    def _open_if_put_off(self, now: float) -> None:
        if self._opening:
            self._demand = self._demand or Demand(self._tuning, now)
            self._post_at = now
            self._begin_epoch(self._gossip.beat.at(now))
            self._opening = False

    def _fleet_stands(self, beat_s: float) -> bool:
        """Whether there is word of robots, and all of it says that they are halted."""
        claims = (entry for parcels in self._gossip.book.parcels.values() for entry in parcels.values())
        halted = [entry.halted for entry in claims if entry.robot != NOBODY]
        halted += [notice.halted for notice in self._gossip.notices.of_robots(beat_s)]
        return bool(halted) and all(halted)

    def _post(self, rate: float, now: float, beat_s: float) -> None:
        """Counts the stock, and says so if it has changed or has not been said for a while."""
        gossip, notices = self._gossip, self._gossip.notices
        self._post_at = now + _COUNT_EVERY_S
        stock = notices.at_dock(self._me, beat_s) - len(self._parcels)
        gap_s = _WAITING_NEWS_GAP_S if self._parcels else RENEW_S
        if stock == notices.stocks.get(self._me) and now < self._posted + gap_s:
            return
        self._posted = now
        notices.move_near(self._near, beat_s)
        gossip.post(expecting(self._me, notices.next_stamp(self._me, beat_s), rate, stock), beat_s)
        if not gossip.neighbours.degree:
            # If it is deaf, it is heard, so nobody comes to look, but it can't hear what they lack.
            gossip.repeat(entry.key for entry in self._places if entry.eject != NOBODY)

    def _is_foreign(self, entry: Entry) -> bool:
        if entry.epoch != self._epoch or entry.place >= len(self._places):
            return entry.epoch >= self._epoch
        mine = self._places[entry.place]
        return entry.turn >= mine.turn and entry.unclaimed() != mine

    def _begin_epoch(self, beat_s: float) -> None:
        least = max(min(self._ledger_epoch, LAST_COUNT // 2), self._gossip.book.epochs.get(self._me, 0) + 1)
        self._epoch = min(LAST_COUNT, least + (self._ledger_epoch - least) % _LIVES_APART)
        self._places, self._any_closed, self._list_at = [], False, -NEVER
        for parcel in self._parcels.values():
            parcel.listed = None
        # Even with nothing to list, the hall has to hear that the last epoch is over.
        self._write(Entry(self._me, 0, self._epoch, 0), beat_s)

    def _list(self, now: float, beat_s: float) -> None:
        if any(entry.turn >= LAST_COUNT - PLACES for entry in self._places):
            self._begin_epoch(beat_s)
        self._list_at = NEVER
        unused = (Entry(self._me, place, self._epoch, 0) for place in range(len(self._places), PLACES))
        free = chain([entry for entry in self._places if entry.eject == NOBODY], unused)
        for task, parcel in sorted(self._parcels.items(), key=lambda item: item[1].rank_s):
            if parcel.quiet_lot is not None and now < self._quiet_until:
                self._list_at = self._quiet_until
            elif parcel.listed is None and (place := next(free, None)) is not None:
                self._put_up(task, place, now)

    def _put_up(self, task: str, place: Entry, now: float) -> None:
        parcel, beat_s = self._parcels[task], self._gossip.beat.at(now)
        self._end_quiet_award(parcel)
        rank = max(0, int((beat_s + parcel.rank_s - now) * TENTHS))
        parcel.reranked = False
        parcel.listed = place._replace(turn=place.turn + 1, eject=parcel.eject, rank=rank)
        self._recorder.lot(parcel.listed.lot, task)
        self._write(parcel.listed, beat_s)
        if parcel.awarded is not None:
            self._name_winner(parcel.listed, parcel.awarded, beat_s)
        elif self._tuning.inherit and (bid := self._next_in_line(beat_s)) is not None:
            self._gossip.publish(bid.as_claim(parcel.listed), beat_s)

    def _next_in_line(self, beat_s: float) -> Notice | None:
        """The first robot that has answered a call here and has no parcel yet. Its bid goes out with the
        parcel, so the hall hears one piece of news instead of an offer and a scramble."""
        notices = self._gossip.notices
        taken = {entry.robot for entry in self._gossip.book.parcels[self._me].values()}
        for _, robot in notices.line(self._me, beat_s):
            bid = notices.of(robot)
            if (
                robot not in taken
                and robot not in self._loaded
                and bid.stamp / TENTHS > beat_s - _FRESH_BID_S
            ):
                return bid
        return None

    def _name_winner(self, listed: Entry, robot: NodeId, beat_s: float) -> None:
        """Enters the bid that a robot makes by standing at the dock, in a round that none can follow."""
        claim = listed.claimed(robot, UNBEATABLE, int((beat_s + _AWARD_LEASE_S) * TENTHS))
        self._gossip.publish(claim._replace(round=LAST_COUNT), beat_s)

    def _end_quiet_award(self, parcel: _Parcel) -> None:
        if parcel.quiet_lot is not None:
            self._recorder.view(parcel.quiet_lot, NOBODY)
            parcel.quiet_lot = None

    def _write(self, entry: Entry, beat_s: float) -> None:
        self._places[entry.place : entry.place + 1] = [entry]
        self._gossip.publish(entry, beat_s)
