"""The station's end of the interlock: it asks vehicles to hold still, orders lifts, and follows them.

Nothing here waits. A call sends whichever signal is due and says what is known so far, `on_signal` notes
each answer, and the station then calls again. So a signal that could bind a vehicle is sent only while the
station still wants it. Between answers it sleeps until `asks_again_at` or `quiet_until`.

A vehicle tells of the end of its lift by itself. So while a lift goes well, the order *rests*: nothing is
sent until the lift is overdue, or the sensor shows a passing or falls silent. The vehicle counts as having
said `Begun` throughout, since only a silence that followed a question may be held against it.

Sensors have the last word on whether a lift may begin, and on what came of it (`verdict.py`).
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import LIFT_PATIENCE_S, Link, NodeContext, Sight, Transfer, next_poll_s
from skerry.model.real_hardware import Real
from skerry.transfer.dock_delays import DockDelays
from skerry.transfer.hardware import SLIDE_S, STALE_S, Gate, monitor_of
from skerry.transfer.interlock import (
    ANSWER_S,
    HOLD_S,
    NONCE_BYTES,
    Ask,
    Begun,
    Clear,
    Confirm,
    Confirmed,
    DeferStop,
    Ended,
    Go,
    Held,
    Signal,
    Ticket,
    seal,
)
from skerry.transfer.states import ASK_TRANSITIONS, ORDER_TRANSITIONS, AskState, Event, OrderState
from skerry.transfer.verdict import Reading, Verdict, Word, judge, sight_of
from skerry.transfer.withdrawal import QUIET_S

_REMIND_S = 0.25  # a vehicle that is late with its lift, or is silent, may long stay so
_ENDED_WITHIN_S = 0.1  # of the end of a lift, if the vehicle is prompt
_LONGEST_REST_S = HOLD_S + 1.0  # a robot whose pick has failed soon stops waiting for word of its parcel
_END_A_REST = (Sight.PASSED, Sight.UNREAD)
_WAIT_FOR_A_SENSOR = (OrderState.CONFIRMED, OrderState.MOVED)
_COMMIT_S = 0.25  # a pickup usually reaches the mirrors within this
_ENDS_WITHIN_S = 5.0  # beyond a lift, for a robot to learn that its parcel has gone
_START_S = 8.0  # by then a loading that has been agreed has usually started, or has been called off


@dataclass(slots=True)
class _Asking:
    ask: Ask
    since: float  # when this vehicle was first asked for this transfer
    sent_at: float  # the first copy of `ask`
    expires_at: float
    awaited_until: float
    fresh_until: float  # a later `Held` may be of a hold that is over
    state: AskState = AskState.ASKED
    due: float = -inf
    ticket: bytes = b""  # one that has yet to be shown
    held: Held | None = None


@dataclass(slots=True)
class _Order:
    robot: NodeId
    go: Go
    state: OrderState = OrderState.HELD
    due: float = -inf
    asked_at: float = inf  # the first signal that has had no answer
    rests_until: float = -inf
    urgent_until: float = -inf  # the vehicle may be holding still for this `Go`
    expected_until: float = -inf  # it has lately said that it will come
    lifted_by: float = inf  # a lift that goes well is over by then
    stirred_at: float = -inf  # the last sign that the vehicle may be about to lift
    said_begun_at: float = -inf  # most lately
    said_unmoved_at: float = -inf  # likewise
    said_moved_at: float = inf
    said_clear_at: float = inf  # from then on its vehicle could no longer make this drop
    renewed_at: float = -inf  # a chute's gate was last told that this drop is still due
    passed_at: float = inf  # a chute's sensor first showed a passing
    was_missed: bool = False  # by that sensor, for a whole drop after the vehicle last stirred
    calls_back: bool = True  # otherwise its `Go` has no ticket, and so renews no hold
    was_unsensed: bool = False  # at the first `Go`, the gate had not seen the parcel pass
    is_refuted: bool = False  # nor had it long after the vehicle's "moved", which no longer counts
    may_withdraw: bool = False
    is_withdrawn: bool = False
    is_given_up: bool = False  # by its vehicle
    evidence: ParcelEvidence = ParcelEvidence.NONE  # the vehicle's
    was_blind: bool = False  # a `Go` has allowed the lift, though the parcel had not been seen to wait
    has_a_load: bool = False  # as in the latest `Begun`, unless the vehicle has since asked to go on
    has_failed: bool = False  # its vehicle began the lift, moved nothing, and then said that it won't come
    has_missed: bool = False  # as in the latest `Begun`
    is_seen_by_a_person: bool = False  # its parcel, on the belt, since the pick has missed it
    begins_a_trip: bool = False  # as in its `Ended`
    has_others: bool = False  # aboard, so that a parcel which passes may be one of those
    was_unread: bool = False  # its hardware was silent at some time during the lift

    @property
    def is_loading(self) -> bool:
        return self.go.deck is not None

    @property
    def is_doubted(self) -> bool:
        """A sensor has watched in vain. That stands even if it can no longer tell."""
        return self.is_refuted or self.was_missed

    def is_under_way(self, now: float) -> bool:
        return self.state in (OrderState.ORDERED, OrderState.LIFTING) and now < self.lifted_by + SLIDE_S

    def end_rest(self, now: float) -> None:
        if now < self.rests_until:
            self.rests_until = self.due = self.said_begun_at = self.stirred_at = now

    def note(self, event: Event) -> None:
        self.state = ORDER_TRANSITIONS[self.state].get(event, self.state)


class StationEnd:
    def __init__(self, context: NodeContext, gate: Gate, dock: Link, defer_stop: DeferStop) -> None:
        self._context = context
        self._gate = gate
        self._monitor = monitor_of(gate)
        self._profile = self._monitor.profile
        self._delays = DockDelays(context.recorder)
        self._dock = dock
        self._defer_stop = defer_stop
        self._asking: dict[NodeId, _Asking] = {}
        self._busy_until: list[float] = []  # of the berths that are in use
        self.orders: dict[str, _Order] = {}
        self.last_sights: dict[str, Sight] = {}  # of a belt's parcels, through all their loadings
        self._last_moved: dict[str, ParcelEvidence] = {}
        self.began_a_trip = ""  # the task of the order that has just ended, if its vehicle has said so
        self.now = 0.0

    def hold(self, task: str, robot: NodeId, *, name: bytes = b"") -> Held | None:
        """The vehicle's answer, once it has agreed. Each call until then carries the ask on.
        A belt gives the hold's `name`, and a chute leaves it to the vehicle."""
        loading = bool(name)
        self._busy_until = [until for until in self._busy_until if self.now < until]
        berths = self._context.equipment.berths if loading else 1
        if len(self._busy_until) >= berths or robot not in self._context.robots:
            return None
        asking = self._asking.get(robot)
        if asking and (asking.ask.task, asking.ask.hold) != (task, name):
            asking = None
        if asking is None or self.now >= asking.expires_at:
            if not self._gate.is_clear():
                return None
            asking = self._asking[robot] = self._ask_anew(task, robot, name, asking)
        if asking.state is AskState.HELD:
            del self._asking[robot]
            is_stopping = self._defer_stop(_START_S + self._watch_s if self._is_witness else HOLD_S)
            return None if is_stopping else asking.held
        if asking.ticket and asking.state is not AskState.REFUSED:
            self._show_the_ticket(asking)
        if asking.state is not AskState.REFUSED and self.now >= asking.due:
            self.send(asking.ask, robot)
            asking.due = self.now + self._delays.repeat_s(self.now - asking.since)
        return None

    def _ask_anew(self, task: str, robot: NodeId, name: bytes, expired: _Asking | None) -> _Asking:
        now, context, delays, loading = self.now, self._context, self._delays, bool(name)
        senses, real = self._profile.has_a_sensor and self._monitor.can_tell(), context.hardware.real
        ask = Ask(self.nonce(), context.me, robot, task, loading, hold=name, has_a_sensor=senses, real=real)
        if self._is_witness and not loading and context.plan_port.protocol_level >= 2:
            ask = replace(ask, can_refute=True)
        delays.on_asked(ask.nonce, now)
        # An `Ask` with no ticket binds nobody, so its answer is welcome for as long as a ticket lasts.
        asking = _Asking(ask, now, now, now + HOLD_S, now + delays.patience_s, now + delays.fresh_s)
        if expired:
            asking.since, asking.awaited_until, asking.ticket = expired.since, -inf, expired.ticket
        return asking

    def _show_the_ticket(self, asking: _Asking) -> None:
        """No hold begins sooner than this."""
        asking.ask, asking.ticket = replace(asking.ask, ticket=asking.ticket), b""
        asking.sent_at = asking.due = self.now
        asking.expires_at = asking.fresh_until = self.now + self._delays.fresh_s
        if self.now < asking.since + 2 * HOLD_S:  # or a vehicle that only gives tickets could stop the dock
            asking.awaited_until = min(self.now + self._delays.patience_s, asking.expires_at)

    @property
    def lateness_s(self) -> float:
        return self._delays.patience_s - ANSWER_S

    def asks_again_at(self, robot: NodeId) -> float:
        if (asking := self._asking.get(robot)) is None or asking.state is AskState.HELD:
            return -inf
        due = inf if asking.state is AskState.REFUSED else asking.due
        return min(due, asking.expires_at, asking.awaited_until if self.awaits_answer(robot) else inf)

    def awaits_answer(self, robot: NodeId) -> bool:
        if (asking := self._asking.get(robot)) is None or asking.state is AskState.REFUSED:
            return False
        return self.now < asking.awaited_until

    def ask_afresh(self, robot: NodeId) -> None:
        self._asking.pop(robot, None)

    def take_berth(self) -> None:
        self._busy_until.append(self.now + self._context.handling_s)

    def follow(self, robot: NodeId, go: Go, *, has_others: bool = False) -> None:
        """Takes up an order. It is `result` that sends the `Go`."""
        self.orders[go.task] = _Order(robot, go, may_withdraw=self._profile.withdraws, has_others=has_others)

    def forget(self, task: str) -> None:
        if self.orders.pop(task, None) and self._is_witness and not self.orders:
            self._defer_stop(_COMMIT_S)

    def confirm(self, task: str) -> bool:
        order = self.orders[task]
        if order.state is OrderState.HELD and self.now >= order.due:
            self.send(Confirm(order.go.nonce, order.go.hold), order.robot)
            order.due = self.now + self._repeat_s(order)
        return order.state is OrderState.CONFIRMED and self.sight(task).allows_a_lift

    def _repeat_s(self, order: _Order) -> float:
        """The wait after a signal that is being sent for this order."""
        order.asked_at = min(order.asked_at, self.now)
        return self._delays.repeat_s(self.now - order.asked_at)

    def sight(self, task: str) -> Sight:
        order, monitor = self.orders.get(task), self._monitor
        age_s = monitor.age_s(task)  # first, since a newer reading may come at any moment
        is_waiting = monitor.is_waiting(task) if kind_of(self._context.me) is Kind.INDUCT else None
        reading = Reading(self._gate.has_passed(task), is_waiting, age_s)
        sight = sight_of(reading, self.last_sights.get(task), is_withdrawn=bool(order and order.is_withdrawn))
        if order and order.is_seen_by_a_person and sight is Sight.UNPASSED:
            sight = Sight.WAITING
        if order and sight in (Sight.WAITING, Sight.ABSENT, Sight.GONE):
            self.last_sights[task] = sight
        return sight

    def verdict(self, task: str) -> Verdict:
        """A sight counts only if it is newer than what the vehicle may have done."""
        if (order := self.orders.get(task)) is None:
            return Verdict.ASK_A_PERSON
        sight = self._sight_for_the_table(task)
        if order.state is OrderState.MOVED:
            is_early = sight is Sight.WAITING and not self.is_seen_waiting(task)
        else:
            is_early = sight is Sight.PASSED and not self._has_outlasted_its_lift(order)
        return judge(self._word(order), Sight.UNREAD if is_early else sight)

    def _word(self, order: _Order) -> Word:
        if order.is_given_up:
            return Word.GAVE_UP
        if order.state is OrderState.MOVED:
            return Word.DOUBTED if order.is_doubted else Word.FINISHED
        if order.go.begun and not (order.may_withdraw and self.is_abandoned(order)):
            return Word.BEGUN
        return Word.UNUSED if order.state is OrderState.LAPSED else Word.NONE

    def _sight_for_the_table(self, task: str) -> Sight:
        """Hardware that has never told anything of this parcel is not waited for."""
        sight = self.sight(task)
        has_told = task in self.last_sights or self._gate.has_passed(task) is not None
        return Sight.BLIND if sight is Sight.UNREAD and not has_told else sight

    def _has_outlasted_its_lift(self, order: _Order) -> bool:
        """Whether a passing ends this order without the vehicle's word. A parcel that had passed before the
        order may have left with another vehicle. A vehicle that has fumbled its parcel tries again, and must
        not be presented the next. One with several parcels may have dropped another."""
        if order.has_others or self.may_be_a_stray(order):
            return False
        quiet_by = order.stirred_at + QUIET_S + self._context.handling_s
        over_by = quiet_by if order.go.may_withdraw else order.lifted_by
        return order.was_unsensed and (order.has_a_load or self.now >= over_by)

    def may_be_a_stray(self, order: _Order) -> bool:
        """Whether what a chute's sensor has seen may be something else than the parcel, as when a person
        sorts one by hand. Its vehicle is still in its drop, or was long after, or has kept the parcel."""
        if order.is_loading:
            return False
        is_heard = self.now < order.said_begun_at + HOLD_S
        went_on = order.said_begun_at > order.passed_at + self._context.handling_s + _ENDS_WITHIN_S
        return is_heard or went_on or order.state is OrderState.LAPSED

    def is_abandoned(self, order: _Order) -> bool:
        """Its vehicle has finished the pick, or has long given no sign of one. An empty deck counts as the
        end only if the belt was out of action, since the vehicle's sensor may be slow."""
        lift_s = self._context.handling_s + LIFT_PATIENCE_S * (order.state is OrderState.LIFTING)
        has_finished = order.state is OrderState.MOVED or (order.has_missed and order.was_unread)
        return has_finished or (order.stirred_at > -inf and self.now >= order.stirred_at + QUIET_S + lift_s)

    def is_seen_waiting(self, task: str) -> bool:
        """By a sensor that has had time to show whatever lift the vehicle has told of."""
        if (order := self.orders.get(task)) is None:
            return False
        has_ended = order.state is OrderState.MOVED
        shown_from = order.said_moved_at + self._profile.lag_s if has_ended else order.said_begun_at + SLIDE_S
        return self.now >= shown_from and self.sight(task) is Sight.WAITING

    def is_unseen(self, task: str) -> bool:
        """Whether a sensor has yet to bear this transfer out, so that the vehicle's word does not count."""
        word = Word.DOUBTED if task in self.orders and self.orders[task].is_doubted else Word.FINISHED
        return judge(word, self._sight_for_the_table(task)) is not Verdict.MOVED

    def evidence(self, task: str) -> ParcelEvidence:
        """Of an order, or of the one that has just ended."""
        if (order := self.orders.get(task)) is None:
            return self._last_moved.get(task, ParcelEvidence.NONE)
        # Only its vehicle could tell that a pick at a blind stand has got the wrong parcel.
        if order.go.has_a_rival or (order.go.goes_by_order and order.state is not OrderState.MOVED):
            return order.evidence | ParcelEvidence.UNVOUCHED
        sight, was_waiting = self.sight(task), not (order.was_blind or order.is_refuted)
        is_seen = sight is Sight.PASSED or (sight is Sight.GONE and was_waiting)
        return ParcelEvidence.SEEN | (order.evidence & ParcelEvidence.MISTAKEN) if is_seen else order.evidence

    def awaits_the_sensor(self) -> bool:
        """Whether a parcel is being moved, or has been, and may be on its way to the sensor."""
        return any(
            (order.state is OrderState.MOVED or order.is_under_way(self.now))
            and not order.is_refuted
            and self.sight(task) in (Sight.UNPASSED, Sight.UNREAD)
            for task, order in self.orders.items()
        )

    def fault(self) -> str:
        return self._monitor.fault() or self._delays.fault(self.now)

    def result(self, task: str) -> Transfer:
        """Sends or repeats the `Go`, which is also the question."""
        if (order := self.orders.get(task)) is None:
            return Transfer.IN_DOUBT
        if self.rests(task, self.sight):
            return Transfer.IN_DOUBT
        if not order.is_loading:
            self._watch_the_drop(task, order)
        result = self._result(task, order)
        if self._context.hardware.real is Real.STATIONS and order.is_loading:
            self._judge_the_stand_in(task, order, result)
        return result

    def rests(self, task: str, look: Callable[[str], Sight]) -> bool:
        """Whether the order still rests after one look at its sensor."""
        if (order := self.orders.get(task)) is None or self.now >= order.rests_until:
            return False
        if look(task) in _END_A_REST:
            order.end_rest(self.now)
        return self.now < order.rests_until

    def _judge_the_stand_in(self, task: str, order: _Order, result: Transfer) -> None:
        """A belt loads stand-ins only until its sensor first fails to show a pick of theirs."""
        is_unseen = result is Transfer.MOVED and ParcelEvidence.SEEN not in self.evidence(task)
        if is_unseen or order.is_refuted or result is Transfer.REFUTED:
            self._context.hardware.learn(Real.VEHICLES)

    def _watch_the_drop(self, task: str, order: _Order) -> None:
        if (sight := self.sight(task)) is Sight.PASSED:
            order.passed_at = min(order.passed_at, self.now)
        elif sight is Sight.UNPASSED and order.state in (OrderState.ORDERED, OrderState.LIFTING):
            order.was_missed |= self.now >= order.stirred_at + self._context.handling_s + SLIDE_S

    def _result(self, task: str, order: _Order) -> Transfer:
        if order.state in (OrderState.HELD, OrderState.CONFIRMED):
            if self.sight(task) is not Sight.UNREAD:
                self._start(task, order)
        elif order.is_given_up:
            return Transfer.REFUTED
        elif (verdict := self.verdict(task)) is Verdict.MOVED:
            self._last_moved = {task: self.evidence(task)}
            self.began_a_trip = task if order.begins_a_trip else ""
            self.forget(task)
            return Transfer.MOVED
        elif order.state is OrderState.MOVED:
            is_overdue = self.now >= order.said_moved_at + SLIDE_S
            order.is_refuted |= is_overdue and self.sight(task) is not Sight.UNREAD
            return Transfer.REFUTED if verdict is Verdict.NOT_MOVED else Transfer.IN_DOUBT
        elif self.now >= order.due:
            self._send_go(order)
        if order.has_failed and order.is_loading and order.state is OrderState.LAPSED:
            return Transfer.FAILED
        is_expected = order.is_loading and order.calls_back and self.now < order.expected_until
        return (
            Transfer.PUT_OFF if is_expected and not self.sight(task).lacks_the_parcel else Transfer.IN_DOUBT
        )

    def quiet_until(self, task: str) -> float:
        if (order := self.orders.get(task)) is None or order.state in _WAIT_FOR_A_SENSOR:
            return -inf
        if self.now < order.rests_until and (age_s := self._monitor.age_s(task)):
            return min(order.due, self.now + STALE_S - age_s)  # a driver that hangs can't tell of that
        return order.due

    def on_signal(self, robot: NodeId, answer: Signal) -> None:
        self._delays.on_answered(robot, answer.nonce, self.now)
        if (asking := self._asking.get(robot)) and asking.ask.nonce == answer.nonce:
            self._on_ask_answered(asking, answer)
        for order in self.orders.values():
            if (order.robot, order.go.nonce) == (robot, answer.nonce):
                self._on_order_answered(order, answer)

    def nonce(self) -> bytes:
        return self._context.random.randbytes(NONCE_BYTES)

    def send(self, signal: Signal, robot: NodeId) -> None:
        if sealed := seal(signal, self._context, robot):
            self._dock.send(robot, sealed)

    def _start(self, task: str, order: _Order) -> None:
        order.was_unsensed = self.sight(task) is not Sight.PASSED
        order.urgent_until, order.lifted_by = self.now + HOLD_S, self.now + self._context.handling_s
        order.stirred_at = self.now
        order.note(Event.GO_SENT)
        self._send_go(order)
        self._defer_stop(self._watch_s if self._is_witness else 0.0)

    @property
    def _watch_s(self) -> float:
        return self._context.handling_s + HOLD_S + SLIDE_S * (kind_of(self._context.me) is Kind.EJECT)

    @property
    def _is_witness(self) -> bool:
        """A station's sensor may be the only one, so a planned stop waits for what it shows."""
        return self._profile.has_a_sensor

    def _send_go(self, order: _Order) -> None:
        is_urgent = order.calls_back and self.now < order.urgent_until
        order.due = self.now + max(self._repeat_s(order), 0.0 if is_urgent else _REMIND_S)
        task, may_begin = order.go.task, self._may_begin(order)
        order.was_blind |= may_begin and self.last_sights.get(task) is not Sight.WAITING
        is_waiting, is_unread = self.is_seen_waiting(task), self.sight(task) is Sight.UNREAD
        go = replace(order.go, is_waiting=is_waiting, may_begin=may_begin, is_unread=is_unread)
        self.send(go if order.calls_back and may_begin else replace(go, ticket=b""), order.robot)

    def _may_begin(self, order: _Order) -> bool:
        """A chute's gate may have shut since it gave the order. A belt's is not clear while it has one."""
        is_shut = order.state is OrderState.LAPSED and not (order.is_loading or self._gate.is_clear())
        return self.sight(order.go.task).allows_a_lift and not (order.is_withdrawn or is_shut)

    def _on_ask_answered(self, asking: _Asking, answer: Signal) -> None:
        before, now = asking.state, self.now
        if isinstance(answer, Ticket) and ASK_TRANSITIONS[before] and answer.ticket != asking.ask.ticket:
            asking.state, asking.ticket = ASK_TRANSITIONS[before].get(Event.TICKET, before), answer.ticket
            if asking.ask.ticket:  # that one had run out; a new nonce shows which of the two gave the hold
                asking.expires_at = now
        elif isinstance(answer, Held) and ASK_TRANSITIONS[before]:
            asking.state = ASK_TRANSITIONS[before][Event.HELD if answer.hold else Event.REFUSED]
            if asking.ask.ticket:
                self._delays.on_round_trip(now - asking.sent_at)
            asking.ticket, asking.held = b"", answer
            if answer.hold:
                asking.expires_at = min(asking.expires_at, asking.fresh_until)
            else:
                asking.expires_at = now + next_poll_s(now - asking.since)

    def _on_order_answered(self, order: _Order, answer: Signal) -> None:
        asked_at, order.asked_at = min(order.asked_at, self.now), inf
        if order.state is OrderState.LIFTING and _is_a_plain_begun(answer) and self.now < order.rests_until:
            return
        order.end_rest(self.now)
        match answer:
            case Confirmed():
                order.note(Event.CONFIRMED)
            case Clear():
                order.said_clear_at = min(order.said_clear_at, self.now)
                order.has_others &= not answer.has_kept_the_others
            case Begun():
                goes_well = order.state is OrderState.ORDERED and _is_a_plain_begun(answer)
                order.note(Event.BEGUN)
                order.go, order.urgent_until = replace(order.go, begun=True), -inf
                order.said_begun_at = order.stirred_at = self.now
                order.has_a_load, order.has_missed = answer.has_a_load, answer.has_missed
                order.is_seen_by_a_person &= answer.has_missed
                order.was_unread |= self.sight(order.go.task) is Sight.UNREAD
                order.due = self.now + _REMIND_S
                if answer.needs_a_berth:
                    order.expected_until = self.now + HOLD_S
                if goes_well:
                    self._rest(order)
            case Ended(moved=True):
                order.note(Event.MOVED)
                order.said_moved_at = min(order.said_moved_at, self.now)
                order.evidence = answer.evidence & ParcelEvidence.OF_A_VEHICLE
                order.begins_a_trip = answer.begins_a_trip
            case Ended(is_given_up=True) if order.go.goes_by_order:
                order.is_given_up = True
            case Ended():
                order.has_failed = (
                    order.has_failed or order.state is OrderState.LIFTING
                ) and not answer.will_come
                order.note(Event.NOT_MOVED)
                order.said_unmoved_at = self.now
                order.was_missed &= order.state is OrderState.MOVED
                # A ticket soon runs out, but a vehicle that is coming back gives a new one for each `Go`.
                if answer.ticket:
                    order.due = asked_at + (_REMIND_S if order.go.ticket else 0.0)
                # With a new nonce, a recording of this answer can't displace a later ticket.
                order.go = replace(order.go, nonce=self.nonce(), ticket=answer.ticket)
                order.expected_until = self.now + HOLD_S if answer.will_come else -inf
                order.urgent_until = self.now + HOLD_S if answer.ticket else -inf
                if answer.ticket and order.calls_back and self._may_begin(order):
                    order.stirred_at = self.now

    def _rest(self, order: _Order) -> None:
        overdue_at = order.lifted_by + _ENDED_WITHIN_S + self._delays.repeat_s(0.0)
        until = min(overdue_at, self.now + _LONGEST_REST_S)
        if until > order.due and not order.was_unread:
            order.rests_until = order.due = order.said_begun_at = order.stirred_at = until


def _is_a_plain_begun(answer: Signal) -> bool:
    return answer == Begun(answer.nonce)
