"""A robot's `Vehicle` port, on a chassis.

It adds what a chassis lacks: a deck that knows its parcels' labels, and the vehicle's end of the interlock.
At each step it gives the chassis its aim, which is the lift under way, or else the station to which it has
promised to hold still, or else the robot's goal. Then it brings the deck into line with what has come of it.
"""

from collections.abc import Sequence
from math import inf

from msgspec.structs import replace

from skerry.floors.floor import Cell
from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import Kind, id_of, kind_of
from skerry.model.ports import (
    LIFT_PATIENCE_S,
    UNKNOWN_PARCEL,
    Disk,
    Docking,
    Link,
    Load,
    NodeContext,
    VehicleRoute,
    VehicleState,
)
from skerry.model.vehicle_faults import VehicleFault
from skerry.transfer import deck_checks
from skerry.transfer.deck import DeckFile
from skerry.transfer.hardware import Chassis, FaultFinder, Lift, Pose
from skerry.transfer.interlock import MARK, DeferStop, never_defer
from skerry.transfer.load_watch import LoadWatch
from skerry.transfer.paused_chassis import PausedChassis
from skerry.transfer.vehicle_end import VehicleEnd
from skerry.transfer.withdrawal import PAUSE_S, Recheck

_REPORT_S = 0.9  # of its headway; a chassis that speaks once a second must not be just too early
_WATCH_LIFT_S = 1.0  # a longer gap between two steps was a pause, in which the lift was not tried
_LATE_ORDER_S = 1.0  # a vehicle that has stalled may answer an old question before it reads a later order
_BARCODE_S = 5.0  # for so long, a finished pick waits in the berth for its parcel's barcode
_NO_STATES: Sequence[VehicleState] = ()


class ChassisVehicle:
    def __init__(
        self,
        context: NodeContext,
        chassis: Chassis,
        dock: Link,
        memory: Disk,
        defer_stop: DeferStop = never_defer,
        *,
        trust_lifts: bool = False,
        unused_holds: set[bytes] | None = None,
    ) -> None:
        self.due_at = -inf
        self._context = context
        self._floor = context.floor
        self._chassis = chassis
        self._pausable = PausedChassis(context, chassis)
        self._fault_finder = chassis if isinstance(chassis, FaultFinder) else None
        self._file = DeckFile(memory, context.recorder)
        unused_holds = set() if unused_holds is None else unused_holds
        self.end = VehicleEnd(
            context,
            self._file,
            dock,
            defer_stop,
            unused_holds,
            lambda: chassis.speed_m_s,
            is_trusted=trust_lifts or context.hardware.is_stand_in,
        )
        self._inherits_lift = self._file.deck.lift is not None
        self._watch = LoadWatch(context, self._file)
        self._first_heard_at, self._stepped_at = inf, -inf
        self._tried: Lift | None = None  # the lift of the last step
        self._put_off: Lift | None = None  # a drop that a pause has kept from being ordered
        self._pursued_at = self._lifting_s = 0.0  # for how long that has been tried
        self._unshown_s = 0.0  # and has then waited for a sensor that may lag
        self._failed_at: str | None = None  # the station of its last drop, if that was given up
        self._goal: Cell | None = None
        self._route: VehicleRoute = ()  # to the goal, if the robot has chosen one
        self._reported: tuple[object, ...] = ()
        self._reported_at = 0.0
        self._reported_charge = 1.0

    @property
    def cell(self) -> Cell | None:
        return None if self.end.pose is None else self.end.pose.cell

    def fault(self) -> VehicleFault | None:
        """What keeps the vehicle from working, for the robot's reports."""
        fault = self._fault_finder.fault() if self._fault_finder else None
        if fault is not None:
            return fault
        if self.end.is_refused:
            return VehicleFault.STAND_IN
        if self.end.jammed or self.end.picks_no_more:
            return VehicleFault.LIFT_GIVEN_UP
        if self._file.is_failing:
            return VehicleFault.DECK_FILE
        return VehicleFault.ORDERED_TO_PAUSE if self._pausable.is_held else None

    def wake(self) -> None:
        """For the chassis's driver: it has news, or wants to be asked."""
        self.due_at = -inf

    def on_plan(self) -> None:
        """If aisles have changed, the vehicle stops, and the robot's next order gives it a new route."""
        if not self._context.floor.has_aisles_of(self._floor):
            self._head_for(None)
        self._floor = self._context.floor
        if self.end.hold and not self._floor.has(self.end.hold.station):
            self.end.hold = None
        self._chassis.on_plan(self._context)
        self.wake()

    def drive(self, goal: Cell) -> None:
        self._head_for(goal if self._floor.reachable[goal] else None)  # a new plan may just have closed it

    def follow(self, route: VehicleRoute) -> None:
        self.drive(route[-1])
        self._route = route

    def reject(self, task: str) -> None:
        cell, pose, deck = self.end.standing_at, self.end.pose, self._file.deck
        number = deck.position_of(task)
        if cell is None or pose is None or number is None or cell not in self._floor.ejects:
            return
        position, vanished = deck.at(number), deck_checks.has_vanished(deck, pose, number)
        lift = Lift(self.end.random_name().hex(), "drop", cell, "reject", is_forced=vanished, position=number)
        deck = deck.with_position(number, replace(position, label=None, has_vanished=vanished))
        self.end.begin(
            replace(deck, lift=lift, rejected=position.label if position.has_a_known_parcel else None)
        )
        self.wake()

    def stay_away(self, on: bool) -> None:
        self.end.stays_away = on

    def on_signal(self, datagram: bytes, now: float) -> bool:
        if not datagram.startswith(MARK):
            return False
        self.end.advance(now)
        if self._file.deck.lift is None:  # a pause before a lift does not interrupt it
            self._stepped_at = now
        self.end.on_signal(datagram)
        self.wake()
        return True

    def step(self, now: float) -> Sequence[VehicleState]:
        end, file = self.end, self._file
        end.advance(now)
        file.retry_if_due()
        is_first, lift = end.pose is None, file.deck.lift
        if now >= self._stepped_at + PAUSE_S:
            end.on_interrupted()
        self._ask_again_after_a_pause(lift)
        self.due_at, self._stepped_at, ask_at = inf, now, end.ask_to_resume()
        is_asking = not is_first and end.recheck is not None and end.recheck.expects_an_answer(now)
        if pose := None if is_asking else self._pursue(now):
            due = self._watch.watch(pose, now, stands=pose.done or self._goal is None)
            self.due_at = min(self.due_at, due)
            self._watch_the_pick(pose)
            end.note_whether_it_stands(pose)
        states = _NO_STATES if pose is None else self._report(pose, now, is_first=is_first)
        if file.is_timing_a_commit or file.deck.lift != lift:
            self.due_at = now
        elif lift:
            self.due_at = min(self.due_at, now + _WATCH_LIFT_S)
        self.due_at = min(self.due_at, end.hold.until if end.hold else inf, file.retry_at or inf, ask_at)
        return states

    def _ask_again_after_a_pause(self, lift: Lift | None) -> None:
        """The chute may have been drained, or have filled, while a pause kept its drop from being ordered."""
        if lift is None or lift.id != self.end.unordered_drop:
            self._put_off = None
        elif self._pausable.puts_off(lift):
            self._put_off = lift
        elif self._put_off == lift:
            self._put_off = None
            self.end.ask_before_dropping_again()

    def _watch_the_pick(self, pose: Pose) -> None:
        """A failed pick may have knocked its parcel off a blind stand, so a repeat could get the next."""
        deck = self._file.deck
        if deck.lift and deck.goes_by_order and pose.fumbled_lift == deck.lift.id:
            remedy = "look for the parcel on and beside the stand, which now stops"
            self._context.recorder.event("pick_failed", task=deck.lift.task, remedy=remedy)
            self._salvage(pose, only_the_lift=True)

    def _head_for(self, goal: Cell | None) -> None:
        self._goal, self.end.has_goal, self._reported = goal, goal is not None, ()
        self._route = ()
        self.wake()

    def _report(self, pose: Pose, now: float, *, is_first: bool) -> Sequence[VehicleState]:
        """Nothing, unless something has changed."""
        end, deck, goal = self.end, self._file.deck, self._goal
        room = end.room
        # One that is halted in a berth agrees to no loading, so it must not go on asking for a parcel.
        is_in_vain = pose.halted and room > 0 and self._is_at_a_belt(pose.cell)
        can_lift, held = end.can_lift and not is_in_vain, end.hold is not None
        is_routed = goal is not None and not (held or deck.lift) and pose.to_go_m is not None
        halt = pose.halted, pose.stalled, pose.is_at_a_door
        route = goal, is_routed, pose.stop_cell, pose.sight
        shown = [(bool(one.loaded and not deck.lift), one.load_id) for one in pose.sensors]
        load = [(one.label, one.doubt) for one in deck.positions], deck.lift, shown, room
        report = (route, load, halt, pose.docking, can_lift, held, pose.charge > 0)
        if report == self._reported:
            if pose.cell == deck.cell and pose.charge == self._reported_charge:
                return _NO_STATES
            if now < self._reported_at + _REPORT_S:
                self.due_at = self._reported_at + _REPORT_S
                return _NO_STATES
        self._reported, self._reported_at, self._reported_charge = report, now, pose.charge
        dropped = deck.dropped if pose.cell == deck.cell else None
        if not pose.done:  # a cell on its way is worth no sync
            deck = self._file.deck = replace(deck, cell=pose.cell)
        self._file.note(replace(deck, cell=pose.cell, dropped=dropped))
        loads = self._loads(pose)
        lifted = deck.lift and deck.at(deck.lift.position).label
        last_loading = deck.at(deck.last_position).loading
        state = VehicleState(
            cell=pose.cell,
            goal=goal,
            to_go_m=(pose.to_go_m or 0.0) if is_routed else self._distance_m(pose.cell),
            speed_m_s=self._chassis.speed_m_s,
            deck=lifted or (loads[0].label if loads else None),
            handling=deck.lift is not None,
            halted=pose.halted,
            rejected=deck.rejected,
            charge=pose.charge,
            docking=pose.docking,
            to_go_s=pose.to_go_s if is_routed else None,
            can_lift=can_lift,
            held=held,
            stalled=pose.stalled,
            is_at_a_door=pose.is_at_a_door,
            stop_cell=pose.stop_cell,
            sight=pose.sight,
            recalled_to=self._recalled_to(pose),
            dropped=deck.dropped,
            loads=loads,
            room=room,
            rejected_loading=last_loading,
            barcode_chars=pose.barcode_chars,
        )
        if is_first and dropped:  # the robot may be the only witness, so it is shown the drop's end again
            loads = (*loads, Load(dropped, deck.last_position, last_loading, is_lifted=True))
            return replace(state, deck=dropped, handling=True, dropped=None, loads=loads, room=0), state
        return (state,)

    def _loads(self, pose: Pose) -> tuple[Load, ...]:
        deck, loads = self._file.deck, []
        for number, position in enumerate(deck.positions):
            if label := position.label:
                evidence = self.end.evidence(label.task, pose.sensor(number).loaded)
                loads.append(Load(label, number, position.loading, evidence, bool(deck.lift_at(number))))
        return tuple(loads)

    def _recalled_to(self, pose: Pose | None) -> Cell | None:
        """A solid vehicle that took the shortest way back could get stuck, so its robot routes it."""
        hold, context = self.end.hold, self._context
        if (
            not (hold and pose and context.equipment.is_solid)
            or context.station_at(pose.cell) == hold.station
        ):
            return None
        return context.floor.cell_of(hold.station)

    def _is_at_a_belt(self, cell: Cell) -> bool:
        return cell in self._floor.inducts or self._context.station_at(cell) in self._floor.induct_ids

    def _distance_m(self, cell: Cell) -> float:
        if self._route and self._goal is not None:
            return (len(self._route) - 1) * self._floor.cell_m
        floor, goal = self._floor, self._goal
        if goal is None or goal == cell:
            return 0.0
        # Nearly every trip has an induct station at one end, and a table spares it a search of the floor.
        if (station := floor.station_at(goal)) is not None and kind_of(station) is Kind.INDUCT:
            return floor.to_induct_m(cell, station)
        if (station := floor.station_at(cell)) is not None and kind_of(station) is Kind.INDUCT:
            return floor.from_induct_m(station, goal)
        return floor.drive_m(origin=cell, goal=goal)

    def _pursue(self, now: float) -> Pose | None:
        """Gives the chassis its aim, and brings the deck into line with what has come of it."""
        end, deck = self.end, self._file.deck
        # A lift from before a restart waits until the deck has been checked, and the robot has seen it once.
        is_first, lift = end.pose is None, deck.lift
        is_held_up = self._inherits_lift or end.jammed or (end.recheck and not end.is_halted_with_a_load)
        has_fumbled = lift is not None and lift.action == "pick" and end.inquiry is not None
        stops = lift is not None and (is_held_up or has_fumbled or self._has_lost_its_belt(lift))
        hold = end.hold if self._recalled_to(end.pose) is None else None
        goal = end.berth_for(hold) if hold else self._goal
        if self._route and goal is not None and not (lift or hold):
            end.pose = pose = self._pausable.follow(self._route, now)
        else:
            is_passed_on = lift is not None and not (stops or self._pausable.puts_off(lift))
            end.pose = pose = self._pausable.pursue(None if stops else lift or goal, now)
            if lift and is_passed_on and (pose is None or pose.begun_lift in (None, lift.id)):
                end.unordered_drop = ""
        if pose is None:
            return None
        self._file.last_lift = pose.last_lift
        self._first_heard_at = min(self._first_heard_at, now)
        if not is_first:  # the file has yet to be checked
            self._watch.check_the_barcodes(pose)
            deck = self._file.deck
        if lift and lift.delivers and not (is_first or stops):
            is_new = lift != self._tried
            self.due_at = min(self.due_at, self._watch.watch_the_drop(lift, pose, now, is_new=is_new))
            deck = self._file.deck
        if lift != self._tried:
            self._tried, self._pursued_at, self._lifting_s, self._unshown_s = lift, now, 0.0, 0.0
        if is_first and (lost := deck_checks.lost_positions(deck, pose)):
            only_the_lift = lift is not None and lost == [lift.position]
            self._distrust(pose, only_the_lift=only_the_lift and not deck_checks.is_behind(deck, pose))
        elif pose.restarted or (not is_first and deck_checks.is_unaccounted(deck, pose)):
            if pose.restarted and lift and lift.action == "pick":
                end.fumbles.note(lift)
            self._distrust(pose)
        elif lift and (has_fumbled or deck_checks.has_fumbled(deck, lift, pose)):
            self._await_the_belt(lift, pose, now)
        elif lift and self._inherits_lift:
            is_unread = pose.last_lift not in ("", lift.id) and now < self._first_heard_at + _LATE_ORDER_S
            if is_unread or not pose.done:  # it may yet finish the lift that it was told to cancel
                self.due_at = self._first_heard_at + _LATE_ORDER_S if is_unread else inf
                return None
            self._inherits_lift, self.due_at = False, now
            loaded = pose.sensor(lift.position).loaded
            if loaded == (lift.action == "drop"):  # only a station that still waits can order it again
                self._file.note(deck_checks.undone(deck, lift, pose))
            elif lift.delivers and loaded is None and pose.failed_drop == lift.id:
                end.ask_before_dropping_again()
        elif lift and self._has_lost_its_belt(lift):
            if pose.done:  # it has come to rest
                self._salvage(pose, only_the_lift=True)
        elif lift and end.recheck:
            self._await_leave(lift, end.recheck, pose, now)
        elif lift:
            self._follow(lift, pose, min(now - self._pursued_at, _WATCH_LIFT_S))
        elif pose.done and not hold:
            self._goal, end.has_goal = None, False
        self._pursued_at = now
        return pose

    def _await_the_belt(self, pick: Lift, pose: Pose, now: float) -> None:
        """A pick that has failed may have left its parcel aboard, whatever the vehicle's sensor says."""
        end = self.end
        if end.inquiry is None:
            self.due_at = now
        if (is_empty := end.inquire(pick).answer(now)) is None and not self._has_lost_its_belt(pick):
            return
        self._inherits_lift = end.jammed = False
        end.fumbles.note(pick)
        if end.fumbles.blame_the_vehicle:
            self._give_up(pick)
        if is_empty and pose.sensor(pick.position).loaded is False:
            self._file.note(deck_checks.undone(self._file.deck, pick, pose))
        else:
            self._distrust(replace(pose, fumbled_lift=pick.id), only_the_lift=True)

    def _give_up(self, lift: Lift, *, is_aboard: bool = False) -> None:
        """A drop that has left its parcel aboard is laid to the chute, unless the last failed elsewhere."""
        if lift.action == "pick":
            self.end.jammed, self.end.picks_no_more = False, True
        else:
            self.end.given_up_drop = lift.id
        if lift.delivers and is_aboard and self._failed_at in (None, lift.station):
            self.end.jammed, self._failed_at = False, lift.station
            self._context.recorder.event("drop_failed", task=lift.task, at=lift.station)
            return
        remedy = (
            f"mend the lift{', or give it a box to drop' * (lift.station == 'reject')}, and restart the robot"
        )
        self._context.recorder.event("lift_given_up", action=lift.action, at=lift.station, remedy=remedy)

    def _await_leave(self, lift: Lift, recheck: Recheck, pose: Pose, now: float) -> None:
        """A drop needs none from a chute that is down, and a pick none if its load can't be another's."""
        sensor, has_others = pose.sensor(lift.position), self._file.deck.has_others(lift.position)
        if recheck.is_put_off:
            recheck.since = now if pose.halted else recheck.since
            if pose.done or not sensor.loaded or recheck.has_failed(now):
                self.end.on_interrupted()
                self.due_at = now
            return
        if lift.delivers:
            goes_on = not (recheck.is_denied or recheck.expects_an_answer(now))
        else:
            is_its_own = sensor.label and sensor.label.task == lift.task
            goes_on = bool(sensor.loaded and (is_its_own or self._context.equipment.berths == 1))
        if goes_on:
            self.end.resume()
            self.due_at = now
        elif pose.done and recheck.has_left and has_others and not sensor.loaded:
            self._distrust(pose)  # the parcel may lie on one of those
        elif pose.done and recheck.has_left and (sensor.loaded or deck_checks.may_have_made(lift, pose)):
            if pose.finished_picks is None and not sensor.loaded:  # a person may have it
                self._watch.note_a_doubt(lift.position, lift.task, ParcelEvidence.UNVOUCHED)
            self._follow(lift, pose, 0.0)  # which ends it, and orders nothing
        elif pose.done and (recheck.has_left or recheck.has_failed(now, is_loaded=bool(sensor.loaded))):
            self._context.recorder.count(f"{lift.action}_abandoned")
            if has_others and sensor.loaded and lift.action == "pick":  # which explains that load
                self._distrust(pose, only_the_lift=True)
            else:
                is_unordered = lift.id == self.end.unordered_drop
                self._file.note(deck_checks.undone(self._file.deck, lift, pose, is_unordered=is_unordered))

    def _has_lost_its_belt(self, lift: Lift) -> bool:
        """Whether it is a pick at a station that has been removed. Another may stand on that cell by now."""
        return lift.action == "pick" and id_of(lift.station) in self._floor.removed

    def _follow(self, lift: Lift, pose: Pose, gap_s: float) -> None:
        """Ends a lift that is done, or gives up one that keeps failing. The sensor can overrule either."""
        end, deck, picks = self.end, self._file.deck, lift.action == "pick"
        sensor = pose.sensor(lift.position)
        patience_s = self._context.handling_s + LIFT_PATIENCE_S
        rejects = lift.station == "reject"  # only a drop that has finished shows that the deck is clear
        end.missed_pick = lift.id if picks and pose.done and sensor.loaded is False and not end.jammed else ""
        waits_s = end.unshown_pick_waits_s if sensor.loaded is None else 0.0
        if sensor.loaded is not False and deck_checks.awaits_a_barcode(deck, lift, pose):
            waits_s = max(waits_s, _BARCODE_S)
        if pose.done and (self._unshown_s < waits_s or end.may_yet_show_a_second_load(pose)):
            self._unshown_s += gap_s
        elif pose.done and not end.jammed and deck_checks.has_ended_well(deck, lift, pose):
            self._end_well(lift, pose)
        elif end.jammed and lift.delivers and sensor.presumed_empty:
            if pose.done:  # the drop may have failed for want of a parcel, but nothing shows where that is
                self._distrust(replace(pose, loaded=None, positions=()))
                end.jammed = False
        elif not (pose.halted or pose.docking is Docking.WAITING_FOR_BERTH):
            self._lifting_s += gap_s
            end.jammed = self._lifting_s > patience_s and (sensor.loaded != picks or rejects)
            if pose.done and end.jammed:  # it has come to rest
                self._give_up(lift, is_aboard=bool(sensor.loaded))
                self._file.note(deck_checks.undone(deck, lift, pose))

    def _end_well(self, lift: Lift, pose: Pose) -> None:
        end, deck = self.end, self._file.deck
        position, sensor = deck.at(lift.position), pose.sensor(lift.position)
        if lift.delivers and deck.is_drop_unsound:
            self._distrust(pose, only_the_lift=True)
            return
        if (is_shown := end.has_emptied(lift)) is None:
            self.due_at = min(self.due_at, end.inquire(lift).ask_at)
            return
        if lift.action == "pick":
            label, dropped = position.label, None
            end.fumbles.clear()
        else:
            label, dropped = None if is_shown else UNKNOWN_PARCEL, position.label
            self._failed_at = None
        ended = replace(position, label=label, load_id=sensor.load_id, has_vanished=not is_shown)
        ended = replace(ended, was_shown=position.was_shown or bool(sensor.loaded))
        self._file.note(replace(deck.with_position(lift.position, ended), lift=None, dropped=dropped))
        self._watch.check_the_barcodes(pose)
        end.on_lift_ended()

    def _distrust(self, pose: Pose, *, only_the_lift: bool = False) -> None:
        remedy = "none: a load whose label can't be read goes to a reject lane"
        loaded = [one.loaded for one in pose.positions] or pose.loaded
        self._context.recorder.event("deck_not_true", loaded=loaded, remedy=remedy)
        self._salvage(pose, only_the_lift=only_the_lift)

    def _salvage(self, pose: Pose, *, only_the_lift: bool) -> None:
        self.end.hold, self._inherits_lift = None, False
        self._file.note(deck_checks.salvaged(self._file.deck, pose, only_the_lift=only_the_lift))
