"""The vehicle's end of the interlock: it gives holds, starts lifts, and says what became of them.

What it answers to a `Go` follows from the deck's file, and so outlasts a restart:

    the hold is         the answer is
    not in the file     none, since the file may be old or empty. But if the belt sees the parcel wait, the
                        hold can't have been used, and counts as lapsed. If the deck's scanner reads the
                        parcel, it counts as used
    unused, in force    the lift is written down and starts, if the vehicle stands in the berth; `Begun`
    unused, lapsed      `Ended`, not moved. With a fresh ticket the hold is renewed, and the vehicle returns,
                        but not for a pick if it is drained, or has to charge first
    being lifted        `Begun`
    used                `Ended`, moved. That is also sent unasked, as the lift ends

An `Ask` is heeded, and a lift started, only from the station in whose berth the vehicle is. A pick goes to
the first free position, and a drop is made from the one that has the task's parcel.
"""

from collections.abc import Callable
from math import inf
from typing import Literal, NamedTuple

from msgspec.structs import replace

from skerry.floors import guard
from skerry.floors.floor import Cell
from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import Kind, NodeId, id_of, kind_of, name_of
from skerry.model.ports import LIFT_PATIENCE_S, Datagram, Docking, Link, NodeContext
from skerry.model.real_hardware import Real
from skerry.transfer import deck_checks
from skerry.transfer.deck import Deck, DeckFile, Position
from skerry.transfer.deck_checks import is_blind, is_missing, sensors_agree
from skerry.transfer.empty_deck import Fumbles, Inquiry
from skerry.transfer.hardware import SENSOR_LAG_S, Lift, Pose
from skerry.transfer.interlock import (
    HOLD_S,
    NONCE_BYTES,
    Ask,
    AskClear,
    AskSeen,
    Begun,
    Clear,
    Confirm,
    Confirmed,
    DeferStop,
    Ended,
    Go,
    Held,
    MayResume,
    Resume,
    RollCall,
    Seen,
    Signal,
    Ticket,
    Used,
    seal,
    unseal,
)
from skerry.transfer.withdrawal import QUIET_S, Recheck

_NEARLY_FULL = 0.9  # no robot is kept from work with so much charge


class Hold(NamedTuple):
    """A promise to stand at a station, for one parcel's transfer."""

    id: bytes
    nonce: bytes  # of the signal that asked for it
    station: NodeId
    task: str
    until: float
    berth: Cell
    is_watched: bool = False  # by the station's sensor


class _Follower(NamedTuple):
    """The station that was last told `Begun`."""

    go: Go
    tell: Callable[[Signal], None]


class VehicleEnd:
    """`ChassisVehicle` keeps `pose`, `has_goal` and `jammed` up to date, and makes the lifts begun here."""

    def __init__(
        self,
        context: NodeContext,
        file: DeckFile,
        dock: Link,
        defer_stop: DeferStop,
        unused_holds: set[bytes],
        speed_m_s: Callable[[], float],
        *,
        is_trusted: bool,
    ) -> None:
        """`unused_holds` are those that this process has given, and not used. They outlast its restart for a
        new plan."""
        self.pose: Pose | None = None
        self.has_goal = False
        self.jammed = False  # a lift has been given up, so a person has to look, and restart the robot
        self.picks_no_more = False  # likewise, but that was a pick, so it still drops what it has
        self.given_up_drop = ""  # its id
        self.unordered_drop = ""  # the id of one that has begun here, and for which the chassis has no order
        self.fumbles = Fumbles()
        self._inquiry: Inquiry | None = None
        self.missed_pick = ""  # the id of one that has finished with nothing aboard
        self.is_belt_unread = False  # by its last word of the pick under way
        self.stays_away = False  # its robot is drained
        self.hold: Hold | None = None  # while it is in force
        self.recheck: Recheck | None = None  # while an interrupted pick may not go on
        self._context = context
        self._file = file
        self._dock = dock
        self._defer_stop = defer_stop
        self._speed_m_s = speed_m_s
        self._bare_word = ParcelEvidence.NONE if is_trusted else ParcelEvidence.UNVOUCHED
        self._now = 0.0
        self._stands: tuple[Cell | None, float] = None, inf  # where, and since when
        self._is_read_here = False  # the load sensor's reading is no older than that
        # An old disk may list as unused a hold that an earlier incarnation did use.
        self._inherited = set(dict(file.deck.holds)) - unused_holds
        self._unused_holds = unused_holds
        self._ticket, self._ticket_until = b"", -inf
        self._confirmed = b""  # the hold for whose `Confirm` the disk has been tried
        self._is_hold_new = False  # it was written since the time was last set
        self._cleared_at = -inf  # when its station last ordered the lift under way
        self._follower: _Follower | None = None
        self.is_refused = False  # it is a stand-in, and the site is real
        self._has_met_a_controller = False

    def advance(self, now: float) -> None:
        """A hold runs from when its write has ended, since the station hears of it no sooner."""
        self._now, took_s = now, self._file.advance(now)
        if self.hold and self._is_hold_new:
            self.hold = self.hold._replace(until=self.hold.until + took_s)
        self._is_hold_new = False
        if self._context.hardware.real is Real.VEHICLES:
            self._refuse_a_stand_in()
        if self.hold and now >= self.hold.until:
            self.hold = None

    @property
    def can_lift(self) -> bool:
        is_idle_for_good = (self.is_refused or self.picks_no_more) and not self._file.deck.labels
        return not (self._file.is_failing or self.jammed or is_idle_for_good)

    @property
    def room(self) -> int:
        planned = self._context.positions_of(self._context.me)
        return (
            deck_checks.room(self._file.deck, self.pose, planned)
            if self.pose and not self.picks_no_more
            else 0
        )

    @property
    def inquiry(self) -> Inquiry | None:
        """About the lift under way, which has ended."""
        lift, inquiry = self._file.deck.lift, self._inquiry
        return inquiry if inquiry and lift and inquiry.lift == lift.id else None

    def inquire(self, lift: Lift) -> Inquiry:
        self._inquiry = self.inquiry or Inquiry(lift.id, self.random_name(), self._now)
        return self._inquiry

    def has_emptied(self, lift: Lift) -> bool | None:
        """Whether a drop that is done is shown to have taken its parcel. None while its chute may tell."""
        deck = self._file.deck
        is_trusted = not self._bare_word and deck.watched_drop != lift.id  # a sensor overrules that trust
        if not lift.delivers or deck.was_loaded or is_trusted:
            return True
        if not self._has_level_2:  # no chute can be asked
            return False
        inquiry = self.inquire(lift)
        self.on_lift_ended()
        if (is_empty := inquiry.answer(self._now)) is None and self._now >= inquiry.ask_at:
            inquiry.asked_at = self._now
            self._ask(AskSeen(inquiry.nonce, lift.task), lift)
        return is_empty

    def _ask(self, question: Signal, lift: Lift) -> None:
        station = id_of(lift.station)
        if sealed := seal(question, self._context, station):
            self._dock.send(station, sealed)

    @property
    def _has_level_2(self) -> bool:
        return self._context.plan_port.protocol_level >= 2

    @property
    def _is_loaded(self) -> bool | None:
        """By the sensor of the position that is being lifted."""
        lift = self._file.deck.lift
        return self.pose.sensor(lift.position).loaded if self.pose and lift else None

    @property
    def standing_at(self) -> Cell | None:
        """Its cell, if it stands still and is free to start a lift."""
        pose = self.pose
        if pose is None or pose.halted or self._file.deck.lift or self.has_goal:
            return None
        return pose.cell if _is_settled(pose) else None

    @property
    def _has_lost_touch(self) -> bool:
        """With its vehicle, in a pick that is late. It falls silent, so that the belt can withdraw that."""
        return self.recheck is not None and self.pose is not None and self.pose.is_unheard

    @property
    def is_halted_with_a_load(self) -> bool:
        """Or has been, in a pick that has yet to end. Its belt may go on to other berths."""
        return self.recheck is not None and self.recheck.is_put_off

    @property
    def unshown_pick_waits_s(self) -> float:
        """For how long a finished pick waits in the berth for a sensor to show it. A belt that can't be read
        may have kept the parcel, and can load it anew only until this vehicle has got a permit."""
        if self.is_belt_unread and self._file.deck.may_be_withdrawn:
            return LIFT_PATIENCE_S
        return SENSOR_LAG_S if self._follower and self._follower.go.has_a_rival else 0.0

    def may_yet_show_a_second_load(self, pose: Pose) -> bool:
        """After a pick at a blind stand. That goes on once the pick has ended, and would then be shifted."""
        deck = self._file.deck
        picks_by_order = deck.lift is not None and deck.lift.action == "pick" and deck.goes_by_order
        return picks_by_order and bool(pose.load_lag_s and pose.loaded) and not self._is_read_here

    def note_whether_it_stands(self, pose: Pose) -> None:
        """Called with each new pose, since the age of its reading is true only at that time.

        Silence is no reading, but nor is it a move: a vehicle that answers slowly is often unheard.
        """
        cell = pose.cell if _is_settled(pose) else None
        if cell != self._stands[0] and not pose.is_unheard:
            self._stands = cell, self._now
        self._is_read_here = cell is not None and self._now >= self._stands[1] + pose.load_lag_s

    def _awaits_its_sensor(self, task: str, *, is_watched: bool) -> bool:
        """That has yet to show whether the parcel has come this far.

        A load that it shows is evidence even at a chute that `is_watched`, whose station may crash.
        """
        number = self._file.deck.position_of(task)
        if number is None or not (self._bare_word and self.pose and self.pose.load_lag_s):
            return False
        return not self._is_read_here and (bool(self.pose.sensor(number).loaded) or not is_watched)

    def evidence(self, task: str, loaded: bool | None) -> ParcelEvidence:
        """A vehicle whose sensor has lost a parcel is not trusted."""
        deck, pose = self._file.deck, self.pose
        if loaded and not self._context.hardware.is_stand_in:
            return deck.doubt_of(task) | ParcelEvidence.SEEN
        has_lost_one = pose and any(is_missing(deck, pose, number) for number in range(len(deck.positions)))
        return deck.doubt_of(task) | (ParcelEvidence.UNVOUCHED if has_lost_one else self._bare_word)

    def on_signal(self, datagram: bytes) -> None:
        if (opened := unseal(datagram, self._context)) is None:
            return
        station, signal = opened

        def tell(answer: Signal) -> None:
            if not (sealed := seal(answer, self._context, station)):
                return
            if isinstance(datagram, Datagram):  # the station may have a newer address than the robot's plan
                datagram.reply(sealed)
            else:
                self._dock.send(station, sealed)

        answer = self.answer(station, signal)
        if isinstance(answer, Begun) and isinstance(signal, Go):
            self._follower, self.is_belt_unread = _Follower(signal, tell), signal.is_unread
        if answer:
            tell(answer)
        if isinstance(signal, Go) and self._will_never_drop(signal, station):
            tell(Clear(signal.nonce, has_kept_the_others=signal.hold.hex() == self._file.deck.emptied))

    def _will_never_drop(self, go: Go, station: NodeId) -> bool:
        """Whether the vehicle is at rest or elsewhere, with no lift, and no longer has this parcel."""
        deck, pose = self._file.deck, self.pose
        if go.deck or deck.lift or deck.carries(go.task) or go.hold in deck.used_holds:
            return False
        if pose is None or pose.halted or pose.is_unheard:
            return False
        return pose.done or self._context.station_at(pose.cell) != station

    def answer(self, station: NodeId, signal: Signal) -> Signal | None:
        is_here = self.pose is not None and self._context.station_at(self.pose.cell) == station
        match signal:
            case RollCall():
                return Used(signal.nonce, self._file.deck.used_holds)
            case AskClear() if (pose := self.pose) and not (self._file.deck.lift or pose.halted):
                return Clear(signal.nonce) if pose.done or not is_here else None
            case Confirm() if self._confirms(signal.hold):
                return Confirmed(signal.nonce)
            case Resume() if self.recheck and self.recheck.nonce == signal.nonce:
                self.is_belt_unread = signal.must_wait
                if not signal.is_ordered:
                    self.recheck.is_denied, self.recheck.has_left = True, False
                elif signal.has_left:
                    self.recheck.has_left = True
                elif signal.must_wait and self._is_loaded is False:
                    self.recheck.wait(self._now)
                else:
                    self.resume()
            case Seen() if (inquiry := self.inquiry) and inquiry.nonce == signal.nonce:
                inquiry.is_empty = signal.has_passed
            case Ask() if is_here and signal.robot == self._context.me:
                return self._on_ask(signal)
            case Go():
                if is_here and signal.may_begin:
                    self._on_go(signal)
                answer = self._account_for(signal, station)
                if isinstance(answer, Ended) and not answer.moved and self.fumbles.of(signal.hold):
                    return replace(answer, is_given_up=True)
                return answer
        return None

    def on_interrupted(self) -> None:
        """The robot has started or been paused, or the lift is slow."""
        deck = self._file.deck
        if deck.lift and deck.lift.action == "pick" and deck.may_be_withdrawn:
            self.recheck = Recheck(self.random_name(), self._now)

    def ask_before_dropping_again(self) -> None:
        self.recheck = Recheck(self.random_name(), self._now)

    def resume(self) -> None:
        self._cleared_at, self.recheck = self._now, None

    def ask_to_resume(self) -> float:
        """If that is due. Says when to be called again."""
        if (lift := self._file.deck.lift) is None or self.inquiry:
            self.recheck = None
        elif not self.recheck and self._now >= self._cleared_at + self._context.handling_s + QUIET_S:
            self.on_interrupted()
            if self.recheck and self.pose and self._context.equipment.berths > 1:
                self.recheck.is_put_off = bool(self.pose.halted and self._is_loaded)
        if self.is_halted_with_a_load:
            return inf
        if self.recheck and self._has_lost_touch:
            self.recheck.has_left = False  # the vehicle may be picking on, so that answer is out of date
        if lift and self.recheck and self.recheck.is_due(self._now) and not self._has_lost_touch:
            self._ask(MayResume(self.recheck.nonce, lift.task), lift)
        return self.recheck.due if self.recheck else inf

    def on_lift_ended(self) -> None:
        follower, self._follower = self._follower, None
        if follower and follower.go.hold in self._file.deck.used_holds:
            follower.tell(self._moved(follower.go))

    def begin(self, deck: Deck) -> None:
        """Starts the deck's lift, once that is on the disk. It ends the hold, whatever that was for."""
        lift = deck.lift
        assert lift
        parcel = deck.at(lift.position).label or self._file.deck.at(lift.position).label
        self._unused_holds.difference_update(deck.used_holds)
        if self._file.write(replace(deck, last_position=lift.position)):
            self._context.recorder.event(lift.action, task=parcel and parcel.task, at=lift.station)
            self.hold, self._inquiry, self._cleared_at = None, None, self._now
            self.unordered_drop = lift.id if lift.delivers else ""
            self._defer_stop(0.0)

    def random_name(self) -> bytes:
        return self._context.random.randbytes(NONCE_BYTES)

    def _on_ask(self, ask: Ask) -> Ticket | Held:
        hold, deck = self.hold, self._file.deck
        number = deck.position_of(ask.task)
        has_others = number is not None and deck.has_others(number)
        if hold and hold.nonce == ask.nonce:
            return Held(ask.nonce, hold.id, has_others)
        if not self._redeem(ask.ticket):
            return Ticket(ask.nonce, self._ticket)
        if ask.loading and not self._is_a_safe_pair(ask):
            return Held(ask.nonce, None)
        fits = self.can_lift and self._fits(ask.station, ask.task, loading=ask.loading)
        if not fits or self.standing_at != self._berth(ask.station):
            return Held(ask.nonce, None)
        if number is not None and self.pose and is_missing(deck, self.pose, number) and not ask.has_a_sensor:
            self._file.note(deck.with_position(number, replace(deck.at(number), needs_showing=True)))
            return Held(ask.nonce, None)
        if self._awaits_its_sensor(ask.task, is_watched=ask.has_a_sensor):
            return Held(ask.nonce, None)
        if hold and (hold.station, hold.task) != (ask.station, ask.task):  # its `Go` may be on the way
            return Held(ask.nonce, None)
        if hold and ask.hold not in (b"", hold.id):  # that one is of a loading that has been withdrawn
            hold = None
        hold_id = hold.id if hold else ask.hold or self.random_name()
        if hold_id in deck.used_holds:  # the station has forgotten this pick, and a refusal would block it
            return Held(ask.nonce, self.random_name())  # no `Go` starts that, so it ends `unconfirmed`
        if ask.can_refute and not self._context.hardware.is_stand_in:
            deck = replace(deck, watched_drop=hold_id.hex())
        if not hold and not self._file.write(deck.with_hold(hold_id)):
            return Held(ask.nonce, None)
        self._inherited.discard(hold_id)  # a station asks only for what it has not yet ordered
        self._unused_holds.intersection_update(dict(deck.holds))
        self._unused_holds.add(hold_id)
        self._confirmed, self._is_hold_new = b"", not hold
        until, berth = self._now + HOLD_S, self._berth(ask.station)
        self.hold = Hold(hold_id, ask.nonce, ask.station, ask.task, until, berth, ask.has_a_sensor)
        self._defer_stop(HOLD_S)
        return Held(ask.nonce, hold_id, has_others)

    def _is_a_safe_pair(self, ask: Ask) -> bool:
        """A station that takes the site for a trial may offer a parcel that its belt can't present. A real
        vehicle's reports soon tell it better."""
        hardware = self._context.hardware
        if not hardware.is_stand_in:
            return ask.real >= hardware.real
        hardware.learn(ask.real)
        if not hardware.real.allows_a_stand_in(has_a_sensor=ask.has_a_sensor):
            self._refuse_a_stand_in()
        elif hardware.real and not self._has_met_a_controller:
            self._has_met_a_controller = True
            remedy = "unless the belt's controller is a model, give this robot a real [vehicle]"
            self._context.recorder.event("stand_in_at_real_belt", at=name_of(ask.station), remedy=remedy)
        return not self.is_refused

    def _refuse_a_stand_in(self) -> None:
        if self._context.hardware.is_stand_in and not self.is_refused:
            self.is_refused = True
            remedy = "give this robot a real [vehicle] in its file and restart it, or remove it from the plan"
            self._context.recorder.event("stand_in_refused", why="the site has real hardware", remedy=remedy)

    def _confirms(self, hold: bytes) -> bool:
        """Whether `_account_for` would answer this loading's first `Go`, and the disk would take its lift."""
        file = self._file
        if self.pose is None or (begun := dict(file.deck.holds).get(hold)) is None:
            return False
        if begun or self.stays_away or (is_blind(self.pose) and hold in self._inherited):
            return begun
        # The question is repeated, so the disk is tried only once. The station would not wait for a slow one.
        if hold != self._confirmed and not file.is_failing and (file.is_slow or file.probe()):
            self._confirmed = hold
        return hold == self._confirmed and not file.is_failing

    def _on_go(self, go: Go) -> None:
        hold, pose, deck = self.hold, self.pose, self._file.deck
        if not (hold and pose and hold.id == go.hold and sensors_agree(deck, pose)):
            return
        cell, loading = self._berth(hold.station), kind_of(hold.station) is Kind.INDUCT
        if not (
            _is_settled(pose) and pose.cell == cell and self._fits(hold.station, hold.task, loading=loading)
        ):
            return
        if self._awaits_its_sensor(hold.task, is_watched=hold.is_watched):
            return
        if (number := deck.position_of(hold.task)) is None:
            deck, number = deck.without_doubt_of(hold.task), deck.first_free
        old = deck.at(number)
        label, known = (go.deck, go) if loading else (old.label, old)
        position = Position(label, old.load_id, doubt=old.doubt, loading=known.loading)
        action: Literal["pick", "drop"] = "pick" if loading else "drop"
        lift = Lift(hold.id.hex(), action, cell, name_of(hold.station), hold.task, position=number)
        lifting = Deck(
            deck.with_position(number, position).positions,
            lift,
            cell,
            holds=tuple((one, begun or one == hold.id) for one, begun in deck.holds),
            was_loaded=bool(pose.sensor(number).loaded),
            may_be_withdrawn=go.may_withdraw,
            goes_by_order=go.goes_by_order,
            emptied=deck.emptied,
            first_pick=lift.id if self._has_level_2 and not deck.labels else deck.first_pick,
            watched_drop=deck.watched_drop,
        )
        self.begin(lifting)

    def _account_for(self, go: Go, sender: NodeId) -> Begun | Ended | None:
        """What became of a hold. It starts no lift, so it may be asked wherever the vehicle is."""
        deck, pose = self._file.deck, self.pose
        begun = dict(deck.holds).get(go.hold)
        labels = (one.label for one in pose.sensors if one.label) if pose and go.deck else ()
        if begun is None and any(label.task == go.task for label in labels):
            begun = True  # its scanner shows the pick that its file has lost
        if begun is None and go.hold.hex() == deck.given_up:
            return Ended(go.nonce, False, is_given_up=True)
        is_unknown = begun is None and not go.is_waiting  # its disk is old or empty
        if pose is None or is_unknown or self._has_lost_touch:
            return None
        inquiry = self.inquiry if deck.lift and deck.lift.id == go.hold.hex() else None
        if inquiry and go.deck:  # a belt looks at its parcel only once the vehicle has long been silent
            inquiry.is_empty = go.is_waiting or None
            return None
        if begun:
            is_lifting = deck.lift and deck.lift.id == go.hold.hex() and not inquiry
            needs_a_berth = pose.docking is Docking.WAITING_FOR_BERTH
            has_missed = self.missed_pick == go.hold.hex()
            lifting = Begun(go.nonce, needs_a_berth, self.is_halted_with_a_load, has_missed)
            return lifting if is_lifting else self._moved(go)
        if go.hold.hex() == self.given_up_drop:  # so what its chute counts from now on is no delivery
            return Ended(go.nonce, False)
        may_be_used = go.deck and go.hold in self._inherited
        may_be_made = (go.begun or may_be_used) and go.hold.hex() != self.unordered_drop
        if is_blind(pose) and may_be_made and not go.is_waiting:
            return None  # its disk may be old, and no sensor shows that the lift is still to be done
        if go.deck and (self.stays_away or self.picks_no_more or self.fumbles.rule_out(go.hold)):
            return Ended(go.nonce, False)
        station = go.deck.induct if go.deck else sender  # a parcel's label may name another of its chutes
        is_free = not (deck.lift or (self.hold and self.hold.id != go.hold))
        is_able = self.can_lift and (deck.lift is not None or sensors_agree(deck, pose))
        will_come = is_able and pose.charge > 0
        if self._fits(station, go.task, loading=bool(go.deck)) and is_free and is_able:
            if go.deck and not (self.hold or self._has_charge_for(station, pose)):
                return Ended(go.nonce, False, will_come=will_come)
            if self._redeem(go.ticket) and (begun is not None or self._take_up(go.hold)):
                self.hold = Hold(
                    go.hold, go.nonce, station, go.task, self._now + HOLD_S, self._berth(station)
                )
            return Ended(go.nonce, False, self._ticket, will_come)
        return Ended(go.nonce, False, will_come=will_come)

    def _has_charge_for(self, induct: NodeId, pose: Pose) -> bool:
        """To come back for a loading. In the berth it may have used some of its allowance in waiting."""
        context, speed_m_s = self._context, self._speed_m_s()
        if (battery := context.equipment.battery) is None or not context.floor.chargers:
            return True
        working_s = context.travel.to_induct_s(pose.cell, induct, speed_m_s)
        working_s += guard.longest_errand_s(
            context.floor, context.equipment, context.handling_s, induct, speed_m_s
        )
        allowance = battery.allowance / (2 if context.station_at(pose.cell) == induct else 1)
        return pose.charge >= min(battery.used(working_s) + allowance, _NEARLY_FULL)

    def _moved(self, go: Go) -> Ended:
        deck, number = self._file.deck, self._file.deck.position_of(go.task)
        is_aboard = number is not None and self.pose is not None and self.pose.sensor(number).loaded
        was_aboard = deck.was_loaded and go.hold in deck.used_holds[-1:]
        evidence = self.evidence(go.task, is_aboard or was_aboard)
        return Ended(go.nonce, True, evidence=evidence, begins_a_trip=go.hold.hex() == deck.first_pick)

    def _take_up(self, hold: bytes) -> bool:
        """Writes down a hold that the file has lost. Only the belt's word shows that it is unused."""
        self._inherited.add(hold)
        self._is_hold_new = True
        return self._file.write(self._file.deck.with_hold(hold))

    def berth_for(self, hold: Hold) -> Cell:
        """A solid vehicle that comes back may get another berth than it had."""
        return self._berth(hold.station) if self._context.equipment.is_solid else hold.berth

    def _berth(self, station: NodeId) -> Cell:
        """The one that the vehicle is on, or else the station's own cell."""
        pose, context = self.pose, self._context
        is_there = pose is not None and context.station_at(pose.cell) == station
        return pose.cell if pose and is_there else context.floor.cell_of(station)

    def _redeem(self, ticket: bytes) -> bool:
        """Whether a signal is fresh: it has the present ticket, which that uses up."""
        is_fresh = ticket == self._ticket and self._now <= self._ticket_until
        if is_fresh or self._now > self._ticket_until:
            self._ticket, self._ticket_until = self.random_name(), self._now + HOLD_S
        return is_fresh

    def _fits(self, station: NodeId, task: str, *, loading: bool) -> bool:
        """One that has lost its load still agrees to unload, and then can't: refusing gives no outcome."""
        deck, pose, kind = self._file.deck, self.pose, Kind.INDUCT if loading else Kind.EJECT
        if pose is None or not self._context.floor.has(station) or kind_of(station) is not kind:
            return False
        if not loading:
            return (number := deck.position_of(task)) is not None and not deck.at(number).is_mistaken
        is_here = self._context.station_at(pose.cell) == station
        goes_with_them = all(is_here and one.induct == station and one.task != task for one in deck.labels)
        return goes_with_them and self.room > 0 and sensors_agree(deck, pose)


def _is_settled(pose: Pose) -> bool:
    return pose.done and pose.docking is not Docking.WAITING_FOR_BERTH
