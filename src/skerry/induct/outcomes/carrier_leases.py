"""For how long a sequencer believes in each carrier. `overdue.py` voids a token only after that time.

A carrier's *lease* lasts for the drive to its chute, for a trip from there to ask the way, and for a grace.
The sequencer does not work out why a robot is late. It goes by what it hears, and what it could have heard:

    any station hears the carrier with its parcel, which is a *sighting*    the lease begins anew from there
    the carrier reports by radio that it is on its way, or is paused        it lasts for `give_up_s` more
    a chute at which the carrier may be waiting is silent                   the lease does not run out
    the sequencer may have missed a sighting, or a way has been closed      it lasts for a trip from anywhere
    an operator has paused the fleet, or a place that may stop the carrier  at least as long, once that ends
    a pause has ended that the sequencer did not see in force               likewise, wherever that was
    a *companion*, which is another parcel aboard, is seen or delivered     the lease begins anew from there
    the carrier may still be busy with a companion                          the lease does not run out

A robot does its part by asking the way whenever it is held up (`robot/course.py`). It may be in false
hands, and a station may fail again and again, so each of these has a limit that nothing renews.
"""

from math import inf

from skerry.fleet_orders.pause_reach import PauseReach
from skerry.floors.next_door import NEXT_DOOR_STAY_S
from skerry.induct.companions import Companions, is_aboard
from skerry.induct.config import InductConfig
from skerry.induct.outcomes.carrier_search import CarrierSearch, is_on_its_way
from skerry.induct.outcomes.carrier_timer import ASK_AHEAD_S, CarrierTimer
from skerry.induct.outcomes.dead_ends import DeadEnds
from skerry.induct.outcomes.eject_monitor import EjectMonitor
from skerry.induct.outcomes.missed_pauses import MissedPauses
from skerry.induct.outcomes.trip_allowances import TripAllowances
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext
from skerry.model.telemetry import Activity, Sighting

_LOOK_AHEAD_S = 60.0
SUMMED_PATIENCES = 2
"""Once a carrier has been missed for so many times `give_up_s`, no silence or split extends its lease."""


class CarrierLeases:
    """Those of one ledger. `timers` also has one for each parcel on the belt of a retired station."""

    def __init__(
        self,
        context: NodeContext,
        ledger: Replica,
        config: InductConfig,
        monitor: EjectMonitor,
        dead_ends: DeadEnds,
        companions: Companions,
    ) -> None:
        self._companions = companions
        self._context = context
        self._ledger = ledger
        self._config = config
        self._monitor = monitor
        self._dead_ends = dead_ends
        self._last_floor = context.floor
        self._pauses = PauseReach(context)
        self._missed_pauses = MissedPauses()
        self.trips = TripAllowances(context, ledger, config)
        self.timers: dict[str, CarrierTimer] = {}

    @property
    def renewable_s(self) -> float:
        """From a carrier's first sighting: for a chute that is full, a charger's queue and a jammed gate."""
        return self._config.chute_full_s + 2 * self._config.standstill_max_s

    @property
    def any_is_waiting(self) -> bool:
        return any((timer.waited_s or 0.0) >= ASK_AHEAD_S for timer in self.timers.values())

    def count_held_up(self) -> int:
        """Carriers that are not overdue, since they are heard, but have long been kept from unloading."""
        rows, long_s = self._ledger.rows, self._config.withhold_s
        held = (rows[task] for task, timer in self.timers.items() if timer.held_s >= long_s and task in rows)
        return sum(not row.carrier_status.overdue for row in held)

    def places(self, row: Row) -> set[NodeId]:
        """The chutes at which its carrier may be waiting: it may not have heard that it was sent on."""
        if not row.picked or row.carrier_status.at_eject or row.eject in row.holders:
            return {row.eject}
        return {row.eject, *filter(self._context.floor.has, (row.origin, row.told_chute))}

    def on_change(self, row: Row, now: float, *, is_inherited: bool) -> None:
        way, timer = (row.route.version, row.heading), self.timers.get(row.task)
        if timer is None and (row.picked or self._ledger.owner != self._context.me):
            self.timers[row.task] = timer = self._first_timer(row, now)
            timer.way = way
            if row.picked and is_inherited:
                timer.extend(now + self._away_s(row))
            elif row.picked:
                self.renew_companions(row, self._ledger.owner, now, is_on_time=True)
        elif timer and timer.way != way and not row.void:
            if timer.way[0] != way[0] or timer.way[1].eject != row.eject:
                timer.on_another_chute()
            timer.way, timer.reach_s = way, None
            self._renew(timer, self._first_timer(row, now), is_on_time=True)
            if row.origin != NOBODY:
                self.renew_companions(row, row.origin, now, is_on_time=True)
        if timer and row.rejected:
            timer.renewed_until = timer.reported_until = timer.paused_until = -inf

    def _first_timer(self, row: Row, now: float) -> CarrierTimer:
        """The carrier may be anywhere on its tour, so this allows for the whole of that."""
        return self.trips.first_timer(row, self._companions.of(row), now)

    def _timer_from(self, station: NodeId, row: Row, now: float) -> CarrierTimer:
        return self.trips.timer_from(station, row, self._companions.of(row), now)

    def _away_s(self, row: Row) -> float:
        return self.trips.away_s(row) + self.rest_of_tour_s(row)

    def rest_of_tour_s(self, row: Row) -> float:
        """The most that the other parcels aboard may add to its trip, wherever its carrier is."""
        return self.trips.rest_of_tour_s(row, self._companions.of(row), row.eject)

    def renew_companions(self, row: Row, station: NodeId, now: float, *, is_on_time: bool) -> list[Row]:
        """Its carrier has been at this station. Returns the parcels whose leases that has renewed.

        The news may be old, so it shortens no lease.
        """
        renewed = []
        for other, timer in self._leased_companions(row):
            fresh = self._timer_from(station, other, now)
            fresh.overdue_at = max(fresh.overdue_at, timer.overdue_at)
            fresh.late_at = max(fresh.late_at, timer.late_at + timer.halted_s)
            if self._renew(timer, fresh, is_on_time=is_on_time):
                timer.ignores_reports = False
                renewed.append(other)
        return renewed

    def _leased_companions(self, row: Row) -> list[tuple[Row, CarrierTimer]]:
        aboard = (
            other for other in self._companions.of(row) if is_aboard(other) and other.open and not other.void
        )
        return [(other, timer) for other in aboard if (timer := self.timers.get(other.task))]

    def on_sighting(self, row: Row, station: NodeId, now: float, *, is_on_time: bool) -> bool:
        """True if that has renewed the lease. `is_on_time`: the carrier waits where it should.

        One that asks elsewhere again and again, and is only sent back, is getting no nearer to an unloading.
        """
        timer = self.timers[row.task]
        timer.on_sighting(now)
        is_sent_back = not is_on_time and station not in self.places(row) and row.told_chute == row.eject
        if is_sent_back and timer.held_s >= NEXT_DOOR_STAY_S:
            timer.ignore_reports()
            return False
        return self._renew(timer, self._timer_from(station, row, now), is_on_time=is_on_time)

    def on_return(self, row: Row, silent_s: float, now: float) -> None:
        """Of one of its places from a silence. A short one is within the grace of any lease."""
        timer, config = self.timers[row.task], self._config
        if silent_s >= min(config.overdue_s, config.grace_s / 4) and timer.missed_s < self._summed_patience_s:
            timer.extend(now + self.trips.search_s(row) + self.rest_of_tour_s(row))

    def on_stall(self, stalled_s: float, now: float) -> None:
        """The ledger has committed nothing for so long."""
        give_up_s = self._config.give_up_s
        for task, timer in self.timers.items():
            row = self._ledger.rows.get(task)
            if row is None or not (row.picked or row.permits or row.carrier != NOBODY):
                continue  # it is on a retired station's belt, so no carrier can have been held up
            if stalled_s >= give_up_s and not timer.away_s:
                timer.away_s = self._away_s(row)
            if timer.missed_s < self._summed_patience_s:
                timer.extend(now + max(give_up_s, timer.away_s, timer.reach_s or 0.0))

    def on_plan(self, rows: list[Row], now: float) -> None:
        floor = self._context.floor
        closes_an_aisle, self._last_floor = floor.closes_a_way_of(self._last_floor), floor
        self.trips.on_plan()
        soonest = self.trips.timer(0.0, now)
        for row in rows:
            if (timer := self.timers.get(row.task)) is None:
                continue
            timer.reach_s = None
            if self.trips.has_lost_its_carrier(row):
                timer.overdue_at = min(timer.overdue_at, soonest.overdue_at)
                timer.late_at = min(timer.late_at, soonest.late_at)
            elif closes_an_aisle and row.picked and floor.has(row.eject):
                late_at = self.trips.detour_late_at(row, now) + self.rest_of_tour_s(row)
                timer.late_at = max(timer.late_at, late_at)

    def count(self, tick_s: float, now: float, *, halted: bool, commits: bool) -> None:
        """A crawl is added to each trip as an emergency stop is, since trips are timed at full speed."""
        halted |= self._context.plan_port.crawls
        orders = self._context.orders
        for task, timer in self.timers.items():
            row = self._ledger.rows.get(task)
            if row and row.picked and timer.reach_s is None and now >= timer.overdue_at:
                timer.reach_s = self.trips.reach_s(row)  # it takes a search of the floor
            if orders.has_a_pause and row and self._may_be_stopped(row, timer):
                self._hold(timer, row, now)
            if self.is_paused(timer, now):
                continue
            timer.count(tick_s, now, self._config.standstill_max_s, halted=halted, commits=commits)
            if row is None or not row.picked:
                continue
            if timer.age_s is not None and self._ledger.in_touch:
                timer.count_wait(tick_s, has_to_wait=self._dead_ends.has_to_wait(row))

    def is_paused(self, timer: CarrierTimer, now: float) -> bool:
        orders = self._context.orders
        return orders.fleet_is_paused or (orders.has_a_pause and now < timer.paused_until)

    def _is_on_a_robot(self, row: Row) -> bool:
        return row.picked and not (row.rejected or self.trips.has_lost_its_carrier(row))

    def _may_be_stopped(self, row: Row, timer: CarrierTimer) -> bool:
        """By a pause that is in force. One that has left its planned way, or may have, can be anywhere."""
        if not self._is_on_a_robot(row):
            return False
        companions = self._companions.of(row)
        has_turned_off = any(
            one.origin != NOBODY
            or one.route.is_late
            or one.heading.may_charge
            or self._monitor.is_silent(one.eject)
            for one in (row, *companions)
        )
        if self._context.orders.fleet_is_paused or has_turned_off:
            return True
        trip_m = self.trips.planned_m(row, companions, timer.reach_s or 0.0)
        return self._pauses.may_stop(self._ledger.owner, row.eject, trip_m)

    def _hold(self, timer: CarrierTimer, row: Row, now: float) -> None:
        """When an operator's pause ends, the carrier has the time for a whole trip from anywhere.

        It may stand where the resume doesn't reach it. So until it is sighted, or reports that it is not
        paused, it is waited for as long as under an emergency stop.
        """
        timer.away_s = timer.away_s or self.trips.away_s(row)
        timer.extend(now + max(self._config.give_up_s, timer.away_s))
        timer.paused_until = now + self._config.standstill_max_s

    def look_for_the_late(self, search: CarrierSearch, now: float) -> None:
        """A report does not name its parcel. So once one has counted, the robot is watched all the time."""
        if self._missed_pauses.has_missed_one(search.orders.place_states()):
            for task, timer in self.timers.items():
                if (row := self._ledger.rows.get(task)) and self._is_on_a_robot(row):
                    self._hold(timer, row, now)
        for task, timer in self.timers.items():
            is_due = timer.reported_until > -inf or now >= timer.lease_ends_at - _LOOK_AHEAD_S
            if now < timer.overdue_at or not is_due or (timer.ignores_reports and now >= timer.paused_until):
                continue
            row = self._ledger.rows.get(task)
            if not row or row.void or row.rejected or row.carrier not in self._context.robots:
                continue
            if (seen := search.fresh_sighting(row.carrier, now)) and seen.made_by >= timer.overdue_at:
                self._on_report(timer, row, seen, now)

    def _on_report(self, timer: CarrierTimer, row: Row, seen: Sighting, now: float) -> None:
        report, held_at = seen.report, timer.paused_until - self._config.standstill_max_s
        if not report.loaded:
            timer.ignore_reports()
        if self._context.orders.has_a_pause and not timer.ignores_reports:  # it may be kept from its way
            self._hold(timer, row, now)
        elif -inf < held_at < seen.made_by and report.shown_activity is not Activity.PAUSED:
            if report.loaded:  # it may have heard the resume only now
                self._hold(timer, row, now)
            timer.paused_until = -inf
        is_in_time = timer.missed_s < self._config.standstill_max_s
        if is_on_its_way(report) and is_in_time and not timer.ignores_reports:
            timer.reported_until = seen.made_by + self._config.give_up_s

    def may_be_unheard(self, row: Row, now: float) -> bool:
        """Whether its carrier, which is not at its chute, may be waiting at one that can't say so."""
        return self._may_wait_elsewhere(row, now) or any(
            now < timer.void_at
            or timer.was_just_unseen(now)
            or self._may_wait_elsewhere(other, now)
            or self._may_wait_in_silence({other.eject}, timer)
            for other, timer in self._leased_companions(row)
        )

    def _may_wait_elsewhere(self, row: Row, now: float) -> bool:
        """A carrier that has not been told of a redirect is waited for until it has been to ask."""
        timer, others = self.timers[row.task], self.places(row) - {row.eject}
        if row.told_chute in others:
            is_hidden = self._monitor.is_silent(row.told_chute) or timer.was_just_unseen(now)
            return is_hidden and timer.missed_s < self._summed_patience_s + self.trips.away_s(row)
        return self._may_wait_in_silence(others, timer)

    def _may_wait_in_silence(self, chutes: set[NodeId], timer: CarrierTimer) -> bool:
        return any(self._monitor.is_silent(one) and not self._dead_ends.is_gone(one) for one in chutes) and (
            timer.missed_s < self._summed_patience_s
        )

    @property
    def _summed_patience_s(self) -> float:
        return SUMMED_PATIENCES * self._config.give_up_s

    def _renew(self, timer: CarrierTimer, fresh: CarrierTimer, *, is_on_time: bool) -> bool:
        is_jammed = (timer.waited_s or 0.0) >= self._config.standstill_max_s
        if is_jammed or (timer.age_s or 0.0) >= self.renewable_s:
            return False
        timer.renew(fresh, is_on_time=is_on_time)
        return True
