"""How the sequencer finds out what became of a parcel whose receipt doesn't come.

The *carrier* is the robot that has the parcel. The parcel's state is in its row, so it survives a restart.

    a parcel that is   becomes        when
    carried            overdue        its carrier is late, or its eject station has long been silent (`step`)
    overdue            carried        the eject station reports the carrier waiting, for a time (`on_report`)
    overdue            void           its lease is over, and the station reports it absent (`on_report`)
    overdue            void           or it stays unseen for as long as any line can take (`on_report`)
    void               carrier_lost   the station answers `Voided`, and no permit can have been used
    void               unconfirmed    the station answers `Voided`, but a permit may have been used
    overdue or void    unconfirmed    the eject station is gone (`_on_silence`)
    overdue or void    unconfirmed    or it speaks, but settles nothing (`_end_unsettled`)
    on the belt        eject_down     likewise
    on the belt        chute_full     all its chutes are out of service (`_end_stranded`)
    carried            void           likewise, once a chute hears its carrier; then chute_full
    on the belt        no_robot       no robot fetches it (`HandoverControl.count_waiting`)
    void               unconfirmed    the station answers `Voided`, but its unloading is in doubt
    on the belt        void           its station is retired; then induct_retired (`_end_left_behind`)
    loading, in doubt  unconfirmed    the vehicle has not said for `give_up_s` that it has it, or is revoked
    loading, in doubt  void           likewise, but the belt sees the parcel wait; then no_robot
    off the belt       void           it has waited too long over several starts (`_end_inherited`)
    carried            unconfirmed    its drop has been made, and no sensor bears that out
    carried or later   delivered      a receipt comes (`delivery.py`)

The void is committed first, so no unload permit is granted after it, and all earlier ones show in the row.
Only then is the eject station asked. Its `Voided` speaks for its present incarnation. An earlier incarnation
may have used its permit and lost the receipt, unless it recorded the permit as unused. The carrier may be in
false hands, so its word that it kept or rejected the parcel does not make that task `carrier_lost`.

`carrier_leases.py` says for how long a carrier is waited for.

Waiting counts against a parcel only while the ledger can commit. While a parcel is late or an eject station
is silent, the sequencer tests that every second, and after a failed test all its waits begin anew. So that
frequent failures can't put an outcome off for ever, the sum of the times between them has a limit too.
"""

from math import inf

from msgspec.structs import replace

from skerry.induct.chutes.states import ChuteStates
from skerry.induct.companions import Companions
from skerry.induct.config import InductConfig
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.outcomes.carrier_leases import SUMMED_PATIENCES, CarrierLeases
from skerry.induct.outcomes.carrier_search import CarrierSearch
from skerry.induct.outcomes.carrier_timer import ASK_AHEAD_S
from skerry.induct.outcomes.dead_ends import DeadEnds
from skerry.induct.outcomes.eject_monitor import EjectMonitor, EjectProber
from skerry.induct.outcomes.inherited_waits import InheritedWaits
from skerry.induct.outcomes.permit_recall import PermitRecall
from skerry.ledger.evacuation import is_surely_on_the_belt
from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.model import ledger_rows
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import CarrierStatus, OutcomeKind, Row, RowOutcome
from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry.model.ports import Label, NodeContext
from skerry.net.wire.messages import (
    TASKS_A_MESSAGE,
    CarrierSeen,
    Inquiry,
    Recall,
    RelayQuestion,
    Report,
    Suspect,
    Void,
    Voided,
    Wire,
)

_TICK_S = 1.0
_RECALL_S = 15.0  # for a void parcel's other chutes to release their permits
_RETEST_S = 0.25  # or one test that falls into a change of generation would pass for a stall
_STALL_S = 2.5  # a commit that takes longer is not merely held up by loss or by a change of generation
_REVOKED_S = 15.0  # a robot that the plan lacks may be in a newer one, which takes this long to come
_LONGEST_WAITS = 3  # a dead eject station, a line and a carrier's way back, each as long as it can be


class OverdueTracker:
    """Keeps a timer for each carried parcel of one ledger, and ends the tasks that get no receipt."""

    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        ledger: Replica,
        sequencer: Sequencer,
        config: InductConfig,
        handover: HandoverControl | None,
        inherited: InheritedWaits,
        chutes: ChuteStates,
        recall: PermitRecall,
        companions: Companions,
    ) -> None:
        self._context = context
        self._recorder = context.recorder
        self._wire = wire
        self._ledger = ledger
        self._sequencer = sequencer
        self._config = config
        self._handover = handover  # None for the ledger of a retired station
        self._inherited = inherited
        self._chutes = chutes
        if handover:
            chutes.forget_silences()
        self._open: dict[str, float] = {}  # each with when its row last changed
        self._due = self._ticked_at = -inf
        self._tested_at = inf  # when the last test of the ledger began; infinite while none is needed
        self.eject_monitor = EjectMonitor(context, wire, self._ask, ledger.once_synced)
        self._dead_ends = DeadEnds(chutes, self.eject_monitor, recall, config)
        self._companions = companions
        self._leases = CarrierLeases(context, ledger, config, self.eject_monitor, self._dead_ends, companions)
        self._trips, self._timers = self._leases.trips, self._leases.timers
        self._eject_prober = EjectProber(context, wire, self.eject_monitor) if handover else None

    @property
    def size(self) -> int:
        return len(self._timers)

    @property
    def held_up(self) -> int:
        return self._leases.count_held_up()

    def open_rows(self) -> list[Row]:
        rows = self._ledger.rows
        return [rows[task] for task in self._open if task in rows and rows[task].open]

    def on_change(self, task: str, now: float) -> None:
        row = self._ledger.rows.get(task)
        if row is None or not row.open:
            self._open.pop(task, None)
            if self._timers.pop(task, None) and row and row.end.kind is OutcomeKind.DELIVERED:
                self._renew_companions(row, row.eject, now, is_on_time=True)
            return
        self._leases.on_change(row, now, is_inherited=task not in self._open)
        self._open[task] = now
        if self._is_void(task):
            self._send(row.eject, Void(self._label(row)))

    def step(self, now: float, halted: bool, search: CarrierSearch) -> float:
        if self._eject_prober:
            self._eject_prober.step(now)
        if not self._open and not self.eject_monitor:
            return self._eject_prober.due if self._eject_prober else inf
        if now < self._due:
            return self._due
        commits = self._tested_at <= now <= self._tested_at + _STALL_S
        tick_s, self._ticked_at = min(now - self._ticked_at, _TICK_S), now
        self._leases.count(tick_s, now, halted=halted, commits=commits)
        self._leases.look_for_the_late(search, now)
        self._end_lasting_doubts()
        if commits:
            self._end_unsettled(tick_s, now)
        if self._can_decide:
            self._end_inherited(0.0 if self._context.orders.has_a_pause else tick_s, now)
            for row in self.open_rows():
                if ParcelEvidence.DROPPED in row.evidence or (row.picked and row.is_mistaken):
                    self._end_dropped(row)
                elif self._is_left_behind(row):
                    self._end_left_behind(row, now)
                else:
                    self._end_if_stranded(row, is_at_a_chute=False)
            in_vain = self._handover.count_waiting(tick_s, now, halted=halted) if self._handover else {}
            for task, kind in () if self._is_paused else in_vain.items():
                if task in self._open and not self._may_yet_answer(kind, self._ledger.rows[task].eject):
                    self._end(self._ledger.rows[task], kind, kind.name.lower())
        rows = self.open_rows()
        for row in rows:
            if self._has_become_overdue(row, now):
                self._recorder.count("overdue")
                robot = None if row.carrier == NOBODY else name_of(row.carrier)
                self._recorder.event("overdue", task=row.task, robot=robot)
                self._write_status(row, overdue=True, at_eject=row.carrier_status.at_eject)
        wanted = {one for row in rows for one in self._leases.places(row)}
        wanted |= {one for row in rows if self._dead_ends.is_closed(row.eject) for one in row.chutes}
        urgent = {one for row in rows if self._is_late(row, now) for one in self._leases.places(row)}
        peers = self._ledger.peers
        unwitnessed_max_s = inf if peers else self._config.no_robot_s
        on_the_belt = {row.eject for row in rows if self._handover and row.task in self._handover.parcels}
        silent, wake = self.eject_monitor.step(
            now, wanted, urgent | on_the_belt, peers, commits=commits, unwitnessed_max_s=unwitnessed_max_s
        )
        is_waiting = self._leases.any_is_waiting
        self._test_ledger(now, needed=bool(urgent) or is_waiting or self.eject_monitor.is_counting_silence)
        for eject in silent:
            self._on_silence(eject, rows)
        is_untested = self._tested_at + _TICK_S <= now <= self._tested_at + _STALL_S
        self._due = min(wake, now + (_RETEST_S if is_untested else _TICK_S))
        return self._due

    def on_plan(self) -> None:
        """What is known of the remaining eject stations stands."""
        self._leases.on_plan(self.open_rows(), self._wire.now)
        self.eject_monitor.forget(self._context.floor.removed - {row.eject for row in self.open_rows()})
        if self._eject_prober:
            self._eject_prober.on_plan(self._context)

    def on_suspect(self, suspect: Suspect) -> None:
        if self._context.floor.has(suspect.eject):
            self.eject_monitor.watch(suspect.eject)

    def on_heard(self, eject: NodeId, now: float, *, relayed: bool = False) -> None:
        silent_s = self.eject_monitor.silent_s(eject)
        if self.eject_monitor.heard(eject, relayed=relayed):
            self._ask(eject, now)  # it may not be back for long
            if self._handover:
                self._handover.withhold(eject, False)
                self._chutes.note_silence(eject, False)
            for row in self.open_rows():
                if (timer := self._timers.get(row.task)) and eject in self._leases.places(row):
                    timer.absent_since = inf
                    if row.picked:
                        self._leases.on_return(row, silent_s, now)

    def on_sighting(self, seen: CarrierSeen, now: float) -> None:
        row = self._ledger.rows.get(seen.task)
        if not (row and row.open and row.picked and row.carrier in (NOBODY, seen.robot)):
            return
        if row.task in self._timers and not row.void:
            self._renew(row, seen.station, now, is_on_time=self._dead_ends.has_to_wait(row))
            if seen.station in self._context.floor.eject_ids and self._can_decide:
                self._end_if_stranded(self._ledger.rows[row.task], is_at_a_chute=True)

    def on_report(self, eject: NodeId, incarnation: int, report: Report, now: float) -> None:
        for task in (*report.present, *report.absent, *report.unseen):
            row, timer = self._ledger.rows.get(task), self._timers.get(task)
            if not (row and timer and row.open and eject in self._leases.places(row)) or row.void:
                continue
            if is_its_chute := eject == row.eject:
                timer.ignored_s = 0.0
            if task in report.present and self._renew(row, eject, now, is_on_time=is_its_chute):
                self._recorder.count("carrier_seen_waiting")
            elif task in report.unseen and timer.unseen_s < self._trips.line_s(eject, timer.stuck_s):
                timer.on_unseen(now, lift_is_late=report.lift_is_late)
            elif (
                is_its_chute
                and timer.on_absent(incarnation, now)
                and not self._leases.may_be_unheard(row, now)
            ):
                self._recorder.count("token_voided")
                self._ledger.write(replace(row, void=True))

    def on_voided(self, eject: NodeId, incarnation: int, voided: Voided, now: float) -> None:
        row = self._ledger.rows.get(voided.label.task)
        if not (row and row.open and row.eject == eject and self._is_void(row.task)):
            return
        others = {chute for chute, _, _ in row.permit_owners.unreleased(row.permits, eject)} - {eject}
        if others and (timer := self._timers.get(row.task)):
            for chute in sorted(others):
                self._wire.send(chute, Recall(Label(row.task, self._ledger.owner, chute)))
            timer.recalled_at = min(timer.recalled_at, now)
            if now < timer.recalled_at + _RECALL_S:
                return
        remembered = (one for one in row.permits if one[0] == incarnation and one[1] > voided.forgotten)
        unused = (*voided.unused, *remembered)
        if voided.in_doubt or ParcelEvidence.DENIED in row.evidence:
            self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_unloading")
        elif row.may_have_used_a_permit(unused):
            if (timer := self._timers.get(row.task)) and not row.rejected:
                # A carrier that left just before this incarnation began is taking its report to a dock.
                # If it is not heard there it has to drive back, and an emergency stop may hold it up.
                timer.on_answer(incarnation, now)
                timer.ignored_s = 0.0
                wait_s = self._trips.report_s(row) + self._config.overdue_s + timer.halted_s
                wait_s += self._leases.rest_of_tour_s(row)
                if not timer.has_been_answered_for(wait_s, now):
                    return
            self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_eject_restarted")
        elif row.serial >> ledger_rows.EPOCH_SHIFT <= self._ledger.header.doubt_epoch:
            self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_ledger_damaged")
        elif row.picked and row.needs_a_sensor:
            self._end_unseen(row)
        elif row.picked and self._companions.may_have_taken_it_along(row):
            self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_unloading")
        elif row.is_stranded:
            self._end(row, OutcomeKind.CHUTE_FULL, "chute_full")
        elif row.picked:
            self._end(row, OutcomeKind.CARRIER_LOST, "carrier_lost")
        elif not (self._handover and row.task in self._handover.doubts):
            self._end(row, OutcomeKind.INDUCT_RETIRED, "induct_retired")

    def _renew(self, row: Row, station: NodeId, now: float, *, is_on_time: bool) -> bool:
        is_renewed = self._leases.on_sighting(row, station, now, is_on_time=is_on_time)
        _, overdue, at_eject = row.carrier_status
        if is_renewed and is_on_time and (overdue or (station == row.eject and not at_eject)):
            self._write_status(row, overdue=False, at_eject=at_eject or station == row.eject)
        if is_renewed:
            self._renew_companions(row, station, now, is_on_time=is_on_time or station == row.eject)
        return is_renewed

    def _renew_companions(self, row: Row, station: NodeId, now: float, *, is_on_time: bool) -> None:
        for other in self._leases.renew_companions(row, station, now, is_on_time=is_on_time):
            if is_on_time and other.carrier_status.overdue and not self.eject_monitor.is_silent(other.eject):
                self._write_status(other, overdue=False, at_eject=other.carrier_status.at_eject)

    def _end_dropped(self, row: Row) -> None:
        """The belt's sensor may show the pick only after the receipt has come."""
        if self._handover and row.task in self._handover.doubts:
            return
        if not row.bears_out_a_drop or row.holders != {row.eject}:
            self._end_unseen(row)
        else:
            self._ledger.write(row.with_end(RowOutcome(OutcomeKind.DELIVERED)))

    def _is_left_behind(self, row: Row) -> bool:
        """On a retired station's belt. Its row shows that, so its chute need not be asked."""
        return self._handover is None and is_surely_on_the_belt(row, self._ledger.header)

    def _end_left_behind(self, row: Row, now: float) -> None:
        if self._is_void(row.task):
            self._end(row, OutcomeKind.INDUCT_RETIRED, "induct_retired")
        elif not row.void and (timer := self._timers.get(row.task)) and now >= timer.void_at:
            self._recorder.count("token_voided")
            self._ledger.write(replace(row, void=True))

    def _end_unseen(self, row: Row) -> None:
        remedy = "look for the parcel. Give its vehicle or chute a sensor, or set the robot's trust_lifts"
        if row.is_mistaken:
            remedy = "its pick may have got another parcel: look on its stand, and in chutes and reject lanes"
        robot = None if row.carrier == NOBODY else name_of(row.carrier)
        self._recorder.event("parcel_unseen", task=row.task, robot=robot, remedy=remedy)
        if self._handover:
            self._handover.on_ended_unseen(row.task, self._wire.now)
        self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_unseen")

    def _end_if_stranded(self, row: Row, *, is_at_a_chute: bool) -> None:
        is_on_the_belt = self._handover is not None and row.task in self._handover.parcels
        is_in_sight = is_on_the_belt or is_at_a_chute
        if self._is_paused or not self._dead_ends.is_stranded(
            row, self._open[row.task], is_in_sight=is_in_sight
        ):
            return
        if is_on_the_belt:
            self._end(row, OutcomeKind.CHUTE_FULL, "chute_full")
        elif row.picked and not row.void:
            self._recorder.count("token_voided")
            self._ledger.write(replace(row, void=True, is_stranded=True))

    def _may_yet_answer(self, kind: OutcomeKind, eject: NodeId) -> bool:
        """A short silence withholds a belt's head, but only a long one ends it."""
        is_for_silence = kind is OutcomeKind.EJECT_DOWN and self._context.floor.has(eject)
        return is_for_silence and self.eject_monitor.proven_s(eject) < self._config.withhold_s

    def _end_lasting_doubts(self) -> None:
        """A revoked robot can't tell what it did, so its loading ends early unless it can be withdrawn."""
        if not (handover := self._handover):
            return
        for task, doubt in handover.doubts.items():
            has_hope = doubt.robot in self._context.robots or handover.can_withdraw(task)
            patience_s = self._config.give_up_s if has_hope else _REVOKED_S
            if doubt.waited_s >= patience_s and task in self._open:
                self._end_doubt(self._ledger.rows[task], doubt.robot)

    def _end_doubt(self, row: Row, robot: NodeId) -> None:
        """The vehicle may yet lift, so `no_robot` waits until no permit can be granted."""
        is_intact = row.serial >> ledger_rows.EPOCH_SHIFT > self._ledger.header.doubt_epoch
        if not (self._handover and self._handover.still_has(row.task) and is_intact) or row.permits:
            self._recorder.event("loading_unconfirmed", task=row.task, robot=name_of(robot))
            if self._handover and self._handover.may_be_picked_in_vain(row.task) and not row.void:
                self._ledger.write(row := replace(row, void=True))  # or a drop of nothing would deliver it
            self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_loading")
        elif self._is_void(row.task):
            self._end(row, OutcomeKind.NO_ROBOT, "no_robot")
        elif not row.void:
            self._ledger.write(replace(row, void=True))

    def _end_unsettled(self, tick_s: float, now: float) -> None:
        """Any answer ends an eject station's silence, so one that only pings must not hold a task open.

        Nor must one that answers just often enough, so there is also a limit that no message renews.
        """
        for row in self.open_rows():
            if not self._is_late(row, now):
                continue
            timer = self._timers[row.task]
            is_excused = self.eject_monitor.is_silent(row.eject) or self._leases.is_paused(timer, now)
            timer.ignored_s += 0.0 if is_excused else tick_s
            is_ignored = timer.ignored_s >= SUMMED_PATIENCES * self._config.give_up_s
            is_too_old = (timer.age_s or 0.0) >= self._leases.renewable_s + self._longest_s / 2
            if now >= timer.void_at and (is_ignored or is_too_old or timer.missed_s >= self._longest_s):
                self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_eject_unhelpful")

    def _end_inherited(self, tick_s: float, now: float) -> None:
        """The timers begin anew at each start. This limit is longer than they are, and does not."""
        self._inherited.count(tick_s, now)
        for task, waited_s in self._inherited.off_belt_s.items():
            if waited_s < self._longest_s:
                continue
            row = self._ledger.rows[task]
            over_s = waited_s - self._longest_s - self._trips.away_s(row)
            if over_s >= self._config.give_up_s:
                self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_over_restarts")
            elif over_s >= 0 and task in self._timers and not row.void:
                self._recorder.count("token_voided")
                self._ledger.write(replace(row, void=True))

    @property
    def _is_paused(self) -> bool:
        """While the whole fleet is paused, chutes may be left full, or be switched off."""
        return self._context.orders.fleet_is_paused

    @property
    def _can_decide(self) -> bool:
        return self._ledger.in_touch and not self._ledger.disk_failing

    @property
    def _longest_s(self) -> float:
        return _LONGEST_WAITS * (self._config.give_up_s + self._config.standstill_max_s)

    def _test_ledger(self, now: float, *, needed: bool) -> None:
        if now > self._tested_at + _STALL_S:  # also after a pause of this station
            self._recorder.count("pursuit_waited_for_ledger")
            self.eject_monitor.begin_proofs_anew()
            self._leases.on_stall(now - self._tested_at, now)
        if not needed:
            self._tested_at = inf
        elif self._tested_at == inf or (now >= self._tested_at + _TICK_S and self._ledger.recommit_header()):
            self._tested_at = now

    def _on_silence(self, eject: NodeId, rows: list[Row]) -> None:
        if self._handover:
            self._chutes.note_silence(eject, True)
            self._handover.withhold(eject, True)
        if self._eject_prober and self.eject_monitor.has_just_fallen_silent(eject):
            self._eject_prober.on_fallen_silent(eject)
        if self._dead_ends.is_gone(eject) and not self._is_paused:
            for row in rows:
                if row.eject != eject or self._is_left_behind(row):
                    continue
                if self._handover and row.task in self._handover.parcels:
                    if all(map(self._dead_ends.is_gone, row.chutes)):
                        self._end(row, OutcomeKind.EJECT_DOWN, "eject_down")
                elif (timer := self._timers.get(row.task)) and (row.carrier_status.overdue or not row.picked):
                    has_a_chute = not (row.holders or all(map(self._dead_ends.is_gone, row.chutes)))
                    if not has_a_chute or self._wire.now >= timer.void_at:
                        self._end(row, OutcomeKind.UNCONFIRMED, "unconfirmed_eject_gone")

    def _ask(self, eject: NodeId, now: float) -> None:
        rows = (row for row in self.open_rows() if self._is_late(row, now))
        late = [row for row in rows if eject in self._leases.places(row)]
        sought = [row for row in late if not self._is_void(row.task)]
        if handover := self._handover:  # the eject station may still have the receipt that an old disk lacks
            old = (row for row in self.open_rows() if handover.is_out_of_date(row.task) and not row.picked)
            sought += [row for row in old if row.eject == eject]
        for first in range(0, max(1, len(sought)), TASKS_A_MESSAGE):
            some = {row.task: row.carrier for row in sought[first : first + TASKS_A_MESSAGE]}
            self._send(eject, Inquiry(self._ledger.owner, tuple(some), tuple(some.values())))
        for row in late:
            if row.eject == eject and self._is_void(row.task):
                self._send(eject, Void(self._label(row)))

    def _send(self, eject: NodeId, question: Inquiry | Void) -> None:
        self._wire.send(eject, question)
        for mirror in self.eject_monitor.relays_for(eject, self._ledger.peers):
            self._wire.send(mirror, RelayQuestion(eject, question))

    def _has_become_overdue(self, row: Row, now: float) -> bool:
        if (timer := self._timers.get(row.task)) is None or not row.picked or row.carrier_status.overdue:
            return False
        return now >= timer.overdue_at or self.eject_monitor.silent_s(row.eject) >= self._config.withhold_s

    def _is_late(self, row: Row, now: float) -> bool:
        timer = self._timers.get(row.task)
        return timer is not None and (row.void or now >= timer.overdue_at - ASK_AHEAD_S)

    def _is_void(self, task: str) -> bool:
        return task in self._ledger.committed and self._ledger.committed[task].void

    def _write_status(self, row: Row, *, overdue: bool, at_eject: bool) -> None:
        """A permit proves where the carrier was, but clients are shown only what is written here. Or else
        mirrors that have written a permit, and can't commit it, could say nothing about the task."""
        status = CarrierStatus(row.carrier_status.version + 1, overdue, at_eject or row.eject in row.holders)
        self._ledger.write(replace(row, carrier_status=status))

    def _end(self, row: Row, kind: OutcomeKind, counter: str) -> None:
        if row.proposed and row.is_free_to_change:  # a mirror may have opened that route already
            return
        if self._handover and self._handover.unaccounted_for([row.task]):  # it may be in its chute
            kind, counter = OutcomeKind.UNCONFIRMED, "unconfirmed_ledger_damaged"
        self._recorder.count(counter)
        if row.open and row.holders and row.eject not in row.holders and kind is OutcomeKind.UNCONFIRMED:
            self._ledger.write(row := row.bound_for(min(row.holders)))  # where a person has to look
        if row.open and row.eject in row.holders and not row.carrier_status.at_eject:
            self._write_status(row, overdue=row.carrier_status.overdue, at_eject=True)
        self._sequencer.end(row.task, kind)

    def _label(self, row: Row) -> Label:
        return Label(row.task, self._ledger.owner, row.eject)
