"""When may a station give a parcel up? Only with one of these excuses, each shown by the world's own record.

The history shows when an outcome was read, not when it was decided. The client also records when the station
last told it that the task was open, so the decision lies between the two, and the excuse must hold there.
How long a station has to wait is what the run's `Start` says that it was configured with.

    on the belt      a station was retired, or no robot that could take it runs;
                     or it has no chute, and the one that its outcome names has been silent for `withhold_s`
    chute_full       it has no chute, and one of its chutes is full or drained
    no_robot         it has waited for `no_robot_s`, in which no robot fetched anything from its belt,
                     its ledger worked, no e-stop held the fleet, and no robot was seen to be free for it;
                     or its belt saw it wait for a vehicle that a fault kept away; or it never came
    carried          something held it up for longer than its station had to wait, or than its battery lasted
    unconfirmed      its eject station is gone, or lost what it knew, or died as it took the parcel, and
                     the carrier then stopped or used the reject lane;
                     or its vehicle agreed to a transfer, and a fault kept it from telling the result,
                     or interrupted a loading whose robot was then drained;
                     or its pick at a stand got nothing, or was interrupted;
                     or a write-off sealed its ledger

It *has no chute* if each is gone or out of service, or it has blocked the head of a first-in, first-out belt.
A ledger that can't commit is no excuse by itself: its parcels have to wait.
"""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import permutations

from skerry.floors.floor import Floor
from skerry.floors.travel_times import TravelTimes
from skerry.model.equipment import PUSH_CLEAR_S, Equipment
from skerry.model.node_names import Kind, NodeId
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.outages import STOPS, Outage
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.evidence.quorums import TO_COMMIT, Quorums
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.checker.intervals import Span, common, covered_s, gaps, union
from skerry_testbed.checker.promises.unseen import senses
from skerry_testbed.history.events import (
    Agreed,
    Handover,
    Note,
    OutcomeRead,
    Positions,
    Reopened,
    Retire,
    Submit,
)

_READING_S = 10.0  # how long ago a client that doesn't say is taken to have last read a task
NOTICE_S = 5.0  # for a station to hear that another is back
_MOMENT_S = 2.0  # for a step at a dock, and for a robot to speak to a station that has just started
_BLINK_S = 1.0  # a station that is back for no longer may not have been heard
_HOLD_S = 3.0  # for which a vehicle waits for the order to lift
_LIFT_PATIENCE_S = 60.0  # a vehicle gives up a lift that has failed for so long, until it is restarted
UNDRAIN_S = 90.0  # a parked robot hears that it is wanted again only at its next turn in a berth
_RETURN_S = 60.0  # for a carrier that has waited for a closed chute to get to the reject lane
_DRIFT = 0.001  # of a station's clock, which shows over an hour
_RESERVE = 0.03  # of a battery: with more than this beyond the drive to a charger, a robot can wait

_LOSES_ITS_RECORD = ("deck_file_lost", "moved_in_a_lift")  # a vehicle can't tell the second from an old file
_REOPENS_S = 1.0  # after its start, a station has opened its gate again for a loading that it had begun


class UndeliverableCauses:
    """For one reading of one parcel as undeliverable."""

    def __init__(self, evidence: Evidence, parcel: Parcel, submit: Submit, read: OutcomeRead) -> None:
        self._evidence = evidence
        self._outages = evidence.outages
        self._parcel = parcel
        self._submit = submit
        self._quorums = Quorums(evidence, submit.induct)
        self._patience_s = evidence.start.give_up_s - _MOMENT_S - evidence.clock_error_s
        unseen_s = _READING_S if read.unseen_s is None else read.unseen_s
        self._since = max(submit.t, read.t - unseen_s - evidence.clock_error_s)
        self._by = read.t + evidence.clock_error_s
        handover = parcel.handover
        self.handover = handover if handover and handover.t <= self._by else None

    def stranded(self) -> bool:
        """Nobody could fetch it, or it had nowhere to go."""
        by = min(self._by, self._parcel.divert.t) if self._parcel.divert else self._by
        if self._submit.induct in self._retired(by) or (self._has_no_chute(by) and self._was_silent(by)):
            return True
        robots = self._evidence.robots_for(self._parcel)
        return bool(robots) and all(
            any(outage.kind in (*STOPS, "drain", "flat") for outage in self._outages.during(robot, by, by))
            for robot in robots
        )

    def chutes_stayed_closed(self) -> bool:
        by = min(self._by, self._parcel.divert.t) if self._parcel.divert else self._by
        is_closed = any(self._closed_s(eject, by) > 0 for eject in self._parcel.destinations)
        return is_closed and self._has_no_chute(by)

    def _was_silent(self, by: float) -> bool:
        """The chute that its outcome names has left the site, or been away for `withhold_s`."""
        evidence, eject = self._evidence, self._submit.eject
        is_removed = any(outage.kind == "removed" for outage in self._outages.during(eject, by, by))
        if is_removed or eject in self._retired(by) or self._eject_gone(by, eject):
            return True
        needed_s = evidence.start.withhold_s - _MOMENT_S - evidence.clock_error_s
        return any(
            min(until, by) - since >= needed_s and until >= min(self._since, by) - NOTICE_S
            for since, until in union(self._outages.away(eject, [self._submit.induct]), NOTICE_S)
        )

    def _has_no_chute(self, by: float) -> bool:
        """On any list of chutes that it may have had, and that has the one which its outcome names."""
        return any(
            all(self._is_out_of_service(eject, by) for eject in ejects) or self._blocked_the_head(ejects, by)
            for ejects in self._parcel.lists_with(self._submit.eject)
        )

    def _is_out_of_service(self, eject: NodeId, by: float) -> bool:
        if eject in self._retired(by) or self._eject_gone(by, eject):
            return True
        evidence = self._evidence
        needed_s = evidence.start.chute_full_s * (1 - _DRIFT) - _MOMENT_S - evidence.clock_error_s
        return self._closed_s(eject, by) >= needed_s

    def _closed_s(self, eject: NodeId, by: float) -> float:
        """For how long it may have seemed closed when the outcome was decided. Negative if it did not."""
        chutes = self._evidence.chutes
        # A station that is down when its chute is emptied can't know of that, should it fill again.
        lengths_s = (
            min(until, by) - closed
            for since, until in union(chutes.unusable(eject, [self._submit.induct]), _BLINK_S)
            if until >= min(self._since, by) - NOTICE_S
            for closed, _ in chutes.possibly_closed(eject)
            if since <= closed
        )
        return max(lengths_s, default=-math.inf)

    def _blocked_the_head(self, ejects: tuple[NodeId, ...], by: float) -> bool:
        """It was the head of a first-in, first-out belt, and had had nowhere to go for `blocked_head_s`.

        Each instant is judged by the chutes that it had then, so a redirect to a closed one ends no wait.
        """
        evidence, induct = self._evidence, self._submit.induct
        lags = any(start <= by <= end + _MOMENT_S for start, end in self._controller_silences(induct))
        ahead = evidence.belt_order.ahead.get(self._parcel.task, ())
        lags = lags and all(other.left_belt_at <= by or _awaited_its_diversion(other, by) for other in ahead)
        may_be_head = lags or evidence.belt_order.head_from(self._parcel) <= by  # once its orders are done
        if evidence.start.belt != "fifo" or self.handover or not may_be_head:
            return False
        blocked = (
            span
            for chutes, listed in self._parcel.lists_up_to(ejects)
            for span in common([listed], *map(self._believed_unusable, chutes))
        )
        needed_s = evidence.start.blocked_head_s - _MOMENT_S - evidence.clock_error_s
        return any(
            until - since >= needed_s and until >= min(self._since, by)
            for since, until in common([(self._submit.t, by)], blocked)
        )

    def _believed_unusable(self, eject: NodeId) -> list[Span]:
        spans = self._evidence.chutes.unusable(eject, [self._submit.induct])
        return [(since, until + NOTICE_S) for since, until in spans]

    def unfetched(self) -> bool:
        """For `no_robot_s` before it was diverted, no robot took a parcel from its belt, or was free to."""
        evidence, induct = self._evidence, self._submit.induct
        by = min(self._by, self._parcel.divert.t) if self._parcel.divert else self._by
        pickups = [
            (parcel.submit, handover)
            for parcel in evidence.parcels.values()
            if parcel.submit
            for handover in parcel.handovers
            if self._submit.t < handover.t < by
            if self._parcel.is_met_by(evidence.start.capabilities.get(handover.robot, ()))
        ]
        since = max((handover.t for one, handover in pickups if one.induct == induct), default=self._submit.t)
        needed_s = evidence.start.no_robot_s * (1 - _DRIFT) - _MOMENT_S - evidence.clock_error_s
        return self._waited_s(since, by) >= needed_s and not self._was_starved(pickups, by)

    def _waited_s(self, since: float, by: float) -> float:
        """The time in which its ledger could commit, less up to `standstill_max_s` of emergency stops."""
        stops = [outage.span for outage in self._outages.of(self._submit.induct) if outage.kind in STOPS]
        splits = [(start + NOTICE_S, end) for start, end in self._quorums.split_spans()]
        working = gaps([*stops, *splits])
        # A stop holds up only a robot that can drive, and costs nothing if none is left to drive after it.
        able = gaps(common(*(self._gone(robot) for robot in self._robots)))
        costly = (stop for stop in self._evidence.freezes if able and min(stop[1], by) < able[-1][1])
        freezes = [(start + NOTICE_S, end) for start, end in common(costly, able)]
        stopped_s = covered_s(common(working, freezes), since, by)
        return covered_s(working, since, by) - min(stopped_s, self._evidence.start.standstill_max_s)

    def _was_starved(self, pickups: list[tuple[Submit, Handover]], by: float) -> bool:
        """A robot fetched a parcel that no priority could put first, or was sound and idle all the while."""
        evidence = self._evidence
        lead_s = evidence.start.no_robot_s / 2
        if (traffic := traffic_of(evidence)) and traffic.is_blocked(self._submit.induct, by - lead_s, by):
            return False
        if any(one.t > self._submit.t + lead_s for one, _ in pickups):
            return True
        if evidence.setup and evidence.setup.scenario.get("battery"):  # it may lack the charge for a trip
            return False
        since = by - lead_s
        busy = {handover.robot for _, handover in pickups if handover.t > since}
        return covered_s(evidence.freezes, since, by) < lead_s / 2 and any(
            robot not in busy
            and not self._outages.during(robot, since, by)
            and all(outage.kind != "lift_fails" for outage in self._outages.of(robot))
            for robot in self._robots
        )

    @property
    def _robots(self) -> list[NodeId]:
        return self._evidence.robots_for(self._parcel) if self._evidence.setup else []

    def _gone(self, robot: NodeId) -> list[Span]:
        return [outage.span for outage in self._outages.of(robot) if outage.kind in (*STOPS, "flat")]

    def held_up(self, handover: Handover) -> bool:
        """By its carrier, its eject station, an e-stop, or a solid robot that a fault stopped in its way."""
        start, by = handover.t, self._by
        if self._lacks_a_station(by):
            return True
        eject = self._submit.eject
        away = self._outages.away
        delays = [*self._evidence.freezes, *away(handover.robot, [eject]), *away(eject)]
        delays += [*self._without_its_station(handover.robot), *self._without_its_label(handover)]
        delays += self._berth_blocked()
        visits = list(self._visits(handover))
        delays += (span for other, visit in visits for span in common(away(other), [visit]))
        if traffic := traffic_of(self._evidence):
            delays += traffic.held_up_by_faults(handover.robot, start, by)
        if not any(drop.t <= by for drop in self._parcel.drops):
            # To a working ledger, an eject station behind a split is as good as down. But its robots wait.
            working = gaps(self._quorums.split_spans())
            apart = partial(self._outages.apart, viewers=[self._submit.induct])
            splits = apart(eject) + [span for one, visit in visits for span in common(apart(one), [visit])]
            delays += [(max(a, c), min(b, d)) for a, b in splits for c, d in working if a < d and c < b]
        # Whatever stopped takes a moment to get going again.
        held_s = covered_s(((since, until + _MOMENT_S) for since, until in delays), start, by)
        needed_s = max(self._evidence.start.grace_s, self._patience_s - self._longest_trip_s())
        if by - start < self._patience_s:
            return False
        return held_s >= needed_s or (self._battery_ran_low() and self._was_kept_waiting(start, delays))

    def evidence_lost(self) -> bool:
        if self._eject_gone(self._by, self._submit.eject) or self._beyond_the_bound():
            return True
        if not (handover := self.handover):
            return False
        start = handover.t - self._evidence.clock_error_s
        if self._evidence.old_copy_ran(self._submit.eject, start, self._by):
            return True  # it may have had the permit, and the station has gone on without its disk
        outages = self._outages.during(self._submit.eject, start, self._by)
        failing = [outage for outage in outages if outage.kind == "failing_disk"]
        return any(
            crash.disk != "kept"
            or any(disk.start <= crash.start for disk in failing)
            or (self._unloading(handover.robot, crash.start) and self._no_witness(handover.robot, crash))
            for crash in outages
            if crash.kind == "crash" and crash.start >= start
        )

    def was_sealed(self) -> bool:
        """A write-off left its ledger no majority, and so ended it wherever it was."""
        return self._quorums.was_sealed(self._submit.t, self._by)

    def pick_went_wrong(self) -> bool:
        """A pick at a stand got nothing, or its robot stopped in it. A repeat could get another parcel."""
        parcel, induct = self._parcel, self._submit.induct
        if induct not in self._evidence.stands:
            return False
        ended_s = self.handover.t + _MOMENT_S if self.handover else self._by
        return any(pick.t <= self._by for pick in parcel.mispicks) or any(
            outage.kind in (*STOPS, "flat")
            for agreed in parcel.agreed
            if agreed.at == induct and agreed.t <= self._by
            for outage in self._outages.during(agreed.robot, agreed.t, ended_s)
        )

    def left_in_doubt(self) -> bool:
        """Nobody could know what came of a transfer that was still the latest when this was decided."""
        agreed, settled = self._parcel.agreed, self._parcel.settled
        if settled and settled.t <= self._since:
            agreed = [one for one in agreed if one.at != self._submit.induct]
        latest = max((one.t for one in agreed if one.t <= self._since), default=0.0)
        return any(self._never_told(one) for one in agreed if one.t >= latest)

    def left_waiting(self) -> bool:
        """Its loading was left in doubt, but the belt saw that the parcel had not moved.
        One that can withdraw it has to give it to another robot."""
        return self._is_seen_on_the_belt() and not self._has_a("withdrawing_belt") and self.left_in_doubt()

    def never_came(self) -> bool:
        """The world kept it off its belt, and its station has waited for it."""
        return self._is_kept_off() and self._by - self._submit.t >= self._patience_s

    def may_have_come_and_gone(self) -> bool:
        """It never came, but no sensor shows that it wasn't picked, and no mirror vouches for its row.

        None can if a crash has cut one of its loadings short, since that row names a carrier.
        """
        induct = self._submit.induct
        crashes = [
            one for one in self._outages.during(induct, self._submit.t, self._by) if one.kind == "crash"
        ]
        reopened = (one.t for one in self._evidence.history.of(Reopened) if one.task == self._parcel.task)
        was_cut_short = any(one.start <= t <= one.end + _REOPENS_S for t in reopened for one in crashes)
        is_unvouched = bool(crashes) and (len(self._quorums.nodes) == 1 or was_cut_short)
        return is_unvouched and self.never_came() and not senses(self._evidence, induct, "gate")

    def _is_kept_off(self) -> bool:
        notes = (note for note in self._evidence.history.of(Note) if note.what == "never_comes")
        return any(note.fields["task"] == self._parcel.task for note in notes)

    def _never_told(self, agreed: Agreed) -> bool:
        loading = agreed.at == self._submit.induct
        removals = (one.start for one in self._outages.of(agreed.robot) if one.kind == "removed")
        if loading and min(removals, default=math.inf) <= min(self._by, self._told_by(agreed, agreed.t)):
            return True  # no station can hear it any more, so none need wait
        stops = (outage.span for outage in self._outages.of(agreed.at) if outage.kind in STOPS)
        asking = gaps(stops)  # a station that is stopped asks nothing
        if covered_s(asking, agreed.t, self._by) < (
            self._patience_s if loading else self._evidence.start.grace_s
        ):
            return False
        lifts = self._parcel.handovers if loading else self._parcel.drops
        lifted = min((lift.t for lift in lifts if lift.t >= agreed.t), default=math.inf)
        # A hold may reach the station after the crash of the vehicle that sent it.
        crashes = (f for f in self._outages.during(agreed.robot, agreed.t, agreed.t) if f.kind == "crash")
        sent_by = min((crash.start for crash in crashes), default=agreed.t)
        faults = [f for f in self._outages.during(agreed.robot, sent_by, self._by) if f.kind != "drain"]
        never_picked, no_sensor = loading and lifted == math.inf, any(f.kind == "no_sensor" for f in faults)
        seen_by = min(self._by, self._told_by(agreed, agreed.t))
        restarted = any(agreed.t <= start <= seen_by for start, _ in self._controller_silences(agreed.at))
        is_seen_waiting = never_picked and self._is_seen_on_the_belt() and not restarted
        if never_picked and no_sensor and not is_seen_waiting:
            return True  # it has restarted, and nothing bears out its record that it lifted nothing
        gone = common(asking, [span for span in union(self._gone(agreed.robot)) if span[1] >= self._since])
        if never_picked and covered_s(gone, self._other_work_from(agreed), self._by) >= self._patience_s:
            return True  # it had put this loading off, and was then flat or stopped for the whole wait
        # Wherever it has been pushed, an empty deck bears out a record of a pick that is still to be made.
        losses = ("deck_file_lost",) if never_picked else _LOSES_ITS_RECORD
        has_forgotten = any(f.kind in losses and f.start <= self._told_by(agreed, lifted) for f in faults)
        if has_forgotten and not is_seen_waiting:
            return True
        if never_picked and self._stayed_away(agreed):
            return True
        able_from = agreed.t
        failing = [f.span for f in faults if f.kind == "lift_fails"]
        if covered_s(failing, agreed.t, min(lifted, self._by)) >= _LIFT_PATIENCE_S:
            if no_sensor:
                return True
            restarts = (f.end for f in faults if f.kind == "crash")
            given_up = (t for t in restarts if covered_s(failing, agreed.t, t) >= _LIFT_PATIENCE_S)
            able_from = min(given_up, default=math.inf)
        return bool(faults) and self._told_by(agreed, able_from) >= self._since

    def _controller_silences(self, station: NodeId) -> list[Span]:
        """Each is a restart, after which it no longer vouches for a transfer that was open."""
        return [outage.span for outage in self._outages.of(station) if outage.kind == "controller_down"]

    def _is_seen_on_the_belt(self) -> bool:
        """If so, the belt tells a vehicle that has forgotten its loading that the parcel still waits."""
        return not (self._is_kept_off() or self._has_a("blind_belt"))

    def _has_a(self, kind_of_belt: str) -> bool:
        notes = self._evidence.history.of(Note)
        return any((note.node, note.what) == (self._submit.induct, kind_of_belt) for note in notes)

    def _stayed_away(self, agreed: Agreed) -> bool:
        """A fault had interrupted the loading, and its robot was drained whenever it could have come back.

        The history shows when its ledger may have been unable to commit, and when it certainly was. By one
        of the two, the drain must be what kept the robot away.
        """
        outages = self._outages.of(agreed.robot)
        drains = [(one.start, one.end + UNDRAIN_S) for one in outages if one.kind == "drain"]
        quiet_by = partial(self._quiet_by, agreed, agreed.t)
        return any(
            agreed.t + self._transfer_s < quiet_by(unable) < self._since <= quiet_by([*unable, *drains])
            for unable in (self._quorums.unable_to_save(), self._quorums.split_spans())
        )

    @property
    def _transfer_s(self) -> float:
        return _HOLD_S + self._evidence.start.handling_s + _MOMENT_S

    def _other_work_from(self, agreed: Agreed) -> float:
        """When its vehicle next agreed to a transfer of another parcel."""
        later = (one for one in self._evidence.history.of(Agreed) if one.t > agreed.t)
        return next(
            (one.t for one in later if one.robot == agreed.robot and one.task != agreed.task), math.inf
        )

    def _told_by(self, agreed: Agreed, start: float) -> float:
        """The end of the first stretch in which no fault kept a transfer from being finished and told."""
        loading = agreed.at == self._submit.induct  # a stand orders none until its carrier is committed
        hindrances = self._quorums.unable_to_save() if loading else list(self._stopped_in_the_berth(agreed))
        return self._quiet_by(agreed, start, hindrances)

    def _stopped_in_the_berth(self, agreed: Agreed) -> Iterator[Span]:
        """A robot that stops at a chute keeps any drop from beginning there until it is pushed clear."""
        evidence, floor = self._evidence, self._evidence.floor
        began = min((drop.t for drop in self._parcel.drops), default=math.inf) - evidence.start.handling_s
        for stop in self._outages:
            if floor and stop.node < Kind.INDUCT and stop.kind in (*STOPS, "flat") and stop.start < began:
                until = min(stop.end, stop.start + PUSH_CLEAR_S)
                later = (one for one in evidence.history.of(Positions) if stop.start <= one.t <= until)
                if seen := next(later, None):
                    robots, cells, _ = seen.arrays()
                    if agreed.at in map(floor.station_at, cells[robots == stop.node].tolist()):
                        yield stop.start, until

    def _quiet_by(self, agreed: Agreed, start: float, hindrances: Sequence[Span]) -> float:
        needs_s = self._transfer_s
        outages = (*self._outages.of(agreed.robot), *self._outages.of(agreed.at))
        faults = [outage.span for outage in outages if outage.kind not in ("drain", "wire_cut")]
        quiet = gaps([*faults, *hindrances, *self._evidence.freezes], start, math.inf)
        return next((since + needs_s for since, until in quiet if until - since >= needs_s), math.inf)

    def _visits(self, handover: Handover) -> Iterator[tuple[NodeId, Span]]:
        """Each of its chutes that its carrier came to, from the pickup until it was last there with it."""
        evidence, floor = self._evidence, self._evidence.floor
        end = min([self._by, *(drop.t for drop in self._parcel.drops)])
        last_s: dict[NodeId | None, float] = {}
        for seen in evidence.history.of(Positions):
            if floor and handover.t <= seen.t <= end:
                robots, cells, _ = seen.arrays()
                last_s |= dict.fromkeys(
                    map(floor.station_at, cells[robots == handover.robot].tolist()), seen.t
                )
        for eject, t in last_s.items():
            if eject and eject >= Kind.EJECT and self._parcel.may_have_had(eject):
                yield eject, (handover.t, t)

    def _berth_blocked(self) -> Iterator[Span]:
        """While a drop keeps failing in the eject station's berth, the queue behind it can't be heard."""
        evidence = self._evidence
        for agreed in evidence.history.of(Agreed) if evidence.start.swap_s else ():
            if agreed.at == self._submit.eject:
                dropped = min((drop.t for drop in evidence.parcels[agreed.task].drops), default=math.inf)
                for fault in self._outages.during(agreed.robot, agreed.t, dropped):
                    if fault.kind == "lift_fails":
                        yield max(fault.start, agreed.t), min(fault.end, dropped)

    def _without_its_label(self, handover: Handover) -> Iterator[Span]:
        """A vehicle that has lost its deck's file since it agreed to load can't say what it carries."""
        agreed = (one.t for one in self._parcel.agreed if one.t <= handover.t)
        for fault in self._outages.during(handover.robot, max(agreed, default=handover.t), self._by):
            if fault.kind in _LOSES_ITS_RECORD:
                yield fault.start, math.inf

    def _without_its_station(self, carrier: NodeId) -> Iterator[Span]:
        """From each restart on an old or empty disk until the carrier's plan has its eject station again."""
        held = self._evidence.ejects_in_plan.get(carrier, ())
        for crash in self._outages.of(carrier):
            if crash.disk != "kept" and (later := [(t, ejects) for t, ejects in held if t > crash.start]):
                yield crash.start, next((t for t, ejects in later if self._submit.eject in ejects), math.inf)

    def _lacks_a_station(self, by: float) -> bool:
        ends = {self._submit.induct, self._submit.eject}
        return not ends.isdisjoint(self._retired(by)) or self._eject_gone(by, self._submit.eject)

    def _eject_gone(self, by: float, eject: NodeId) -> bool:
        """Away for all of a working ledger's patience, when the outcome may have been decided."""
        induct = self._submit.induct
        # It is gone only for whoever decides: the induct station, or once that is retired, a mirror.
        inherited = induct in self._retired(by)
        sequencers = self._quorums.nodes if inherited else [induct]
        working = gaps([] if inherited else self._quorums.split_spans())
        return any(
            covered_s(working, since, min(until, by)) >= self._patience_s
            and until >= min(self._since, by) - NOTICE_S
            for since, until in union(self._outages.away(eject, sequencers), _BLINK_S)
        )

    def _battery_ran_low(self) -> bool:
        """The carrier used the reject lane with little more charge than it needed to reach a charger."""
        evidence, floor, drops = self._evidence, self._evidence.floor, self._parcel.drops
        stated = evidence.setup and evidence.setup.scenario.get("battery")
        if not (floor and stated and drops and drops[0].at is None and drops[0].t <= self._by):
            return False
        eject, travel = floor.cell_of(self._submit.eject), self._travel(floor)
        drives_s = (min(travel.to_chargers_s(eject, speed), default=0.0) for speed in evidence.speeds_m_s)
        needed_s = max(drives_s, default=0.0) + stated["idle_share"] * stated["plug_s"]
        return bool(drops[0].charge <= needed_s / stated["run_s"] + _RESERVE)

    def _was_kept_waiting(self, start: float, delays: list[Span]) -> bool:
        """A low battery is no reason to reject a parcel that nothing has held up."""
        waits = [*delays, *self._quorums.unable_to_clear(self._submit.eject)]
        rejected, closed = self._parcel.drops[0].t, self._evidence.chutes.possibly_closed(self._submit.eject)
        waits += common(closed, [(rejected - _RETURN_S, rejected)])
        return covered_s(waits, start, rejected) > 0

    def _travel(self, floor: Floor) -> TravelTimes:
        start = self._evidence.start
        return TravelTimes(floor, Equipment(accel_m_s2=start.accel_m_s2, turn_s=start.turn_s))

    def _longest_trip_s(self) -> float:
        """For the slowest robot, with its loading. Infinite, if the history doesn't say.

        Each stop of a tour renews the station's patience, so the longest leg of the tour counts.
        """
        evidence, floor = self._evidence, self._evidence.floor
        if not floor or not evidence.speeds_m_s:
            return math.inf
        start, travel = evidence.start, self._travel(floor)
        others = (one for other, _ in evidence.loads.companions(self._parcel) for one in other.destinations)
        stops = {floor.cell_of(one) for one in (self._submit.eject, *filter(floor.has, others))}
        # A faster robot needs longer to speed up, so either may be the later one. Either may have to turn
        # back.
        speeds = evidence.speeds_m_s
        legs_s = [
            travel.from_induct_s(self._submit.induct, stop, speed) for stop in stops for speed in speeds
        ]
        legs_s += (travel.between_s(*leg, min(speeds)) for leg in permutations(stops, 2))
        return max(legs_s) + start.turn_s + start.handling_s

    def _beyond_the_bound(self) -> bool:
        """Retired stations have taken their disks with them: the owner, and the rest of a commit quorum."""
        retired = self._retired(self._by)
        if (own := retired.get(self._submit.induct)) is None:
            return False
        holders = TO_COMMIT[len(own.mirrors) + 1]
        return sum(mirror in retired for mirror in own.mirrors) >= max(holders - 1, 1)

    def _unloading(self, carrier: NodeId, t: float) -> bool:
        """Whether the eject station may just then have been taking this parcel.

        It can't take a parcel and write that down in one step. If it dies between them, no disk says which.
        """
        parcel, floor = self._parcel, self._evidence.floor
        if parcel.drops and parcel.drops[0].t <= t:
            return parcel.drops[0].t > t - _MOMENT_S and parcel.delivery is not None
        stops = [outage for outage in self._outages.during(carrier, t, t) if outage.kind in STOPS]
        before = [seen for seen in self._evidence.history.of(Positions) if t - _MOMENT_S <= seen.t <= t]
        if not floor or not before or any(stop.start < t - _MOMENT_S for stop in stops):
            return False
        # Positions come once a second, so the carrier may have driven the last few cells since.
        reach = math.ceil((t - before[-1].t) * max(self._evidence.speeds_m_s, default=0) / floor.cell_m)
        steps = floor.steps_to(floor.cell_of(self._submit.eject))
        robots, cells, _ = before[-1].arrays()
        return bool((steps[cells[robots == carrier]] <= reach).any())

    def _no_witness(self, carrier: NodeId, crash: Outage) -> bool:
        """A carrier that lives vouches for a drop, or makes it. Its word that it made none proves nothing."""
        if (delivery := self._parcel.delivery) and delivery.t <= self._by:
            heard_by, outages = crash.end + _MOMENT_S, self._outages.of(self._submit.eject)
            for since, until in union(o.span for o in outages if o.kind in (*STOPS, "other_site")):
                if crash.end < until and since < heard_by:  # the rest of its moment to listen is to come
                    heard_by += until - max(since, crash.end)
        elif any(drop.t <= self._by for drop in self._parcel.drops):
            return True
        elif not self._parcel.delivery and self._is_out_of_service(self._submit.eject, self._by):
            return True  # it can't make the drop, and is bound for the reject lane
        else:
            heard_by = self._by
        stops = self._outages.during(carrier, crash.start - _MOMENT_S, min(heard_by, self._by))
        return any(stop.kind in (*STOPS, "flat") for stop in stops)

    def _retired(self, by: float) -> dict[NodeId, Retire]:
        return {node: event for node, event in self._evidence.retired.items() if event.t <= by}


def _awaited_its_diversion(parcel: Parcel, t: float) -> bool:
    """It was diverted in the end, and no client was told after this time that its task was open."""
    last_open = (read.t - (read.unseen_s or _READING_S) for read in parcel.outcomes[:1])
    return parcel.divert is not None and max(last_open, default=t) <= t
