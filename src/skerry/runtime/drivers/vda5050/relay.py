"""Passes the traffic pilot's orders on to a vehicle that has only a scanner, and reports its `Progress`.

It releases just the pilot's points, and never finds a way of its own. If the vehicle loses an order, refuses
it or has it cancelled, the order counts as *lost*: it gets no update, and the pilot cancels it and begins
another where the vehicle stands. An order is also lost once its vehicle has been held or moved by hand, since
its limits and grants are safe only for a vehicle that drives it from point to point.

A vehicle checks its circle only as it begins to turn, and may rotate on through all nodes of its base but the
last. So it gets the next part of a turn once it has made the one before, and stands. That is slow, so one
part comes as two halves. A vehicle that reports a stop between those is sent all parts at once from then on.

A vehicle has to show that it turns on the spot when it is told to. Until it has, it gets no point that lies
beyond a turn. One that has failed to turn gets no order any more.

A cancel is confirmed only by a state in which the vehicle stands with nothing to do, and which shows that
cancel or a request that was sent later. Messages reach a vehicle in order or never, since they all take one
connection, and the broker closes that before it accepts the same robot's next.
"""

import math
from collections.abc import Callable, Sequence

from skerry.floors.floor import Cell
from skerry.model.orders import NO_ORDER, ON_A_POINT_M, Order, Point, Progress
from skerry.model.safe_speeds import SafeSpeeds
from skerry.runtime.drivers.vda5050.attempts import Attempts
from skerry.runtime.drivers.vda5050.base_order import BaseOrder
from skerry.runtime.drivers.vda5050.chart import Chart, at_m_of
from skerry.runtime.drivers.vda5050.ids import Kind
from skerry.runtime.drivers.vda5050.lifts import Lifts
from skerry.runtime.drivers.vda5050.polling import Polling
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.writer import FACING_RAD, Body, Writer

_SENDINGS = 3  # of one message
_AT_A_DOOR_S = 120.0  # or in an elevator; each further attempt has as much more
_AT_THE_END_S = 2.0  # it has nothing left to do, and yet lists something
_STARTS_WITHIN_S = 2.0  # from when it shows an order, unless its field is violated
_SETTLES_S = 0.5  # it has reported a part of a turn, and is still a little short of that heading
_STANDING_S = 4.0  # it says that it drives
_LEAST_GAP_S = 0.02  # between two states, for their positions to give a speed


class Relay:
    def __init__(
        self, speeds: SafeSpeeds, chart: Chart, writer: Writer, lifts: Lifts, polling: Polling
    ) -> None:
        self.speeds = speeds
        self.sent: BaseOrder | None = None
        """The pilot's present order, once it has been sent."""
        self.cells: Sequence[Cell] = ()
        """What was left of the latest order. Where tracks cross, they show which the vehicle is on."""
        self.refusals = 0
        """The sendings of orders that the vehicle has not shown, since it last took one."""
        self.ignores_turns = False
        """It has once reported a turn on the spot as done, and had not made it."""
        self.may_rotate_on = True
        """It has yet to show that it stops on each node of a turn."""
        self._chart, self._writer, self._lifts, self._polling = chart, writer, lifts, polling
        self._id = self._taken = self._refused = NO_ORDER
        self._passed = 0  # of the order that it has taken
        self._unsent: list[Point] = []
        self._is_a_cancel = self._is_lost = False
        self._cancelled_at, self._cancel_id = math.inf, ""  # the first cancel for this order, and the latest
        self._sendings, self._cancels = Attempts(1.0, most=_SENDINGS), Attempts(1.0, longest_wait_s=8.0)
        self._unshown_cancels = 0  # in a row
        self._doors = 0  # the attempts to pass one, since it last passed a node
        self._last: tuple[complex, float] | None = None  # its place, and when that state was made
        self._speed_m_s = 0.0
        self._stood_as, self._stands_since = (0j, 0.0, 0, False), -math.inf
        self._sets_off_until = -math.inf
        self._has_turned = False  # as it was told to
        self._missed_at = math.inf  # since when it has shown a turn as done, and faces another way
        self._rests_at: tuple[complex, float] | None = None  # its place and heading, since it last drove
        self._was_moved = False  # from there
        self._was_held = False  # in its last state
        self._was_kept = False  # by a protective stop, in the last state that showed its order
        self._has_shown_all = False  # of the orders that have been sent

    @property
    def failures(self) -> int:
        return self.refusals + self._unshown_cancels

    @property
    def awaits_an_answer(self) -> bool:
        is_unshown = self.sent is not None and not (self.sent.is_up_to_date or self._is_lost)
        return is_unshown or self._missed_at < math.inf or (self._is_a_cancel and self._taken != self._id)

    def take(self, order: Order) -> None:
        """It must be given every order, also while the vehicle is away."""
        if order.id != self._id:
            self._id, self._is_a_cancel, self._is_lost = order.id, not order.points, False
            self.sent, self._unsent, self._cancelled_at, self._cancel_id = None, [], math.inf, ""
            self._missed_at = math.inf
            if order.points:  # it begins where the vehicle is now
                self._rests_at, self._was_moved = None, False
            self._cancels.begin_anew()
        known = (self.sent.sent + 1 if self.sent else 0) + len(self._unsent)
        if not self._is_lost:
            self._unsent += order.points[known - order.first :]

    def on_lost(self) -> None:
        """The last will, or the vehicle's restart, may have ended the order."""
        self._is_lost |= self.sent is not None
        self._cancels.begin_anew()

    def on_state(self, state: State, now: float) -> None:
        self._measure(state, now)
        self._notice_a_person(state)
        if not (sent := self.sent):
            return
        was_idle, shown, passed = sent.passed == sent.shown, sent.shown, sent.passed
        sent.on_state(state)
        if sent.is_taken:
            self._taken, self._passed = self._id, sent.passed
            self.refusals = self._unshown_cancels = 0
            self.cells = sent.cells
            self._has_shown_all = sent.is_up_to_date and self._sendings.count <= 1
            self._was_moved |= sent.is_astray(state)
            self._is_lost |= self._was_moved
            self._judge_its_turn(sent, state, now)
            sent.was_stopped |= state.is_held or state.has_a_protective_stop
            self.may_rotate_on &= self._is_lost or not sent.has_stopped_halfway(state)
            is_left = state.order_id != sent.id or not state.node_states
            self._is_lost |= state.is_doing(Kind.CANCEL) or (is_left and sent.passed < sent.shown)
        if was_idle and sent.shown > shown:
            self._sets_off_until = now + _STARTS_WITHIN_S
        self._doors *= sent.passed <= max(passed, 1)

    def is_at_a_door(self, state: State) -> bool:
        return self.sent is not None and not self._is_lost and self.sent.is_at_a_door(state)

    def step(self, state: State, now: float, unplugging: Callable[[], Sequence[Body]] | None) -> bool:
        """True if the vehicle has taken the order or lost it, and stands with nothing left to do.

        No new order begins without `unplugging`, which gives the actions for its first node."""
        if self._is_a_cancel:
            return self._see_to_the_cancel(state, now)
        sent = self.sent
        if sent and not self._is_lost:
            self._watch(sent, state, now)
        if state.is_busy and (self._is_lost or not sent or state.order_id != sent.id):
            self._cancel(state, now)
        elif self._is_lost:
            return True
        elif state.takes_orders and not self.ignores_turns and self._writer.may_order(now):
            if sent:
                self._update(sent, state, now)
            elif unplugging:
                self._begin(state, unplugging(), now)
        is_whole = sent is not None and sent.is_up_to_date and not self._unsent
        return is_whole and not state.is_busy and self._confirmed == (sent and sent.sent)

    def progress(self, state: State, now: float) -> Progress:
        sent, at_m = self.sent, self._chart.on_the_floor(state.at_m or 0j)
        sent = sent if sent and sent.is_taken else None
        released = sent.shown if sent else self._passed
        driving = state.driving and (sent is None or state.order_id == sent.id)
        if self._missed_at < math.inf:
            driving = state.driving or not state.has_a_protective_stop
        elif self._passed < released:
            is_stuck = self._polling.heard_at >= self._stands_since + _STANDING_S
            driving = (driving and not is_stuck) or now < self._sets_off_until
            driving &= not state.has_a_protective_stop
        else:  # the order is not over while a door opens
            driving |= self.is_at_a_door(state)
        pose = at_m.real, at_m.imag, state.theta, self._speed_m_s if driving else 0.0
        violated, is_held = state.has_a_protective_stop, state.is_held or self.ignores_turns
        return Progress(
            self._taken, self._confirmed, released, *pose, driving, violated, self._refused, is_held
        )

    def progress_on(self, cell: Cell, heading_rad: float) -> Progress:
        """For a vehicle that the pilot must not move. To the pilot it stands on this cell's middle."""
        at_m = self._chart.on_the_floor(at_m_of(self._chart.node(cell)))
        pose = at_m.real, at_m.imag, heading_rad, 0.0
        return Progress(self._taken, self._passed, self._passed, *pose, False, False, self._refused)

    @property
    def _confirmed(self) -> int:
        """The last point that it has passed. A turn counts only once the vehicle faces that way."""
        return self._passed - (self._missed_at < math.inf)

    def _notice_a_person(self, state: State) -> None:
        if state.driving and not state.is_held:
            self._rests_at, self._was_moved = None, False
        elif self._rests_at is None:
            self._rests_at = None if state.driving or state.at_m is None else (state.at_m, state.theta)
        elif state.at_m is None or abs(state.at_m - self._rests_at[0]) > ON_A_POINT_M:
            self._was_moved = True
        elif state.is_held:
            self._was_moved |= abs(math.remainder(state.theta - self._rests_at[1], math.tau)) > FACING_RAD
        self._is_lost |= state.is_held or self._was_moved
        if self._was_held and not state.is_held:
            self._cancels.begin_anew()
        self._was_held = state.is_held

    def _judge_its_turn(self, sent: BaseOrder, state: State, now: float) -> None:
        """A vehicle may report a node just before it turns on it, and that turn may be barred."""
        is_kept = state.driving or state.has_a_protective_stop
        if self._is_lost or sent.passed < sent.sent or sent.turn_rad is None:
            self._missed_at = math.inf
        elif sent.has_made_its_part(state) or (
            sent.faces_as_told(state)
            and not (is_kept or self._was_kept)
            and now >= self._missed_at + _SETTLES_S
        ):
            self._missed_at = math.inf
            self._has_turned |= abs(math.remainder(sent.turn_rad, math.tau)) > 2 * FACING_RAD
        elif is_kept or self._was_kept or self._missed_at == math.inf:
            self._missed_at = now
        elif now >= self._missed_at + _AT_THE_END_S:
            self.ignores_turns = self._is_lost = True
            self._writer.left_out.add("it ignores a node's theta, so it could touch another as it turns")
        self._was_kept = state.has_a_protective_stop

    def _see_to_the_cancel(self, state: State, now: float) -> bool:
        is_shown = any(one.action_id == self._cancel_id for one in state.own(Kind.CANCEL))
        is_read = is_shown or self._polling.echoed_up_to > self._cancelled_at
        is_read |= self._has_shown_all and not state.is_automatic  # such a mode may be sent no cancel
        if is_read and not (state.is_busy or state.is_doing(Kind.CANCEL)):
            self._taken, self._passed, self._unshown_cancels = self._id, 0, 0
            return True
        if self._taken != self._id or state.is_busy:
            self._cancel(state, now)
        return False

    def _cancel(self, state: State, now: float) -> None:
        """A cancel ends some vehicles' pause, and the standard allows it in few modes. But a vehicle that
        has been moved must not go on with its order when it is released."""
        is_allowed = (state.is_automatic or state.operating_mode == "INTERVENED") and not state.paused
        if (is_allowed or (self._was_moved and state.node_states)) and self._cancels.take(now):
            is_excused = state.is_doing(Kind.CANCEL) or state.is_held
            self._unshown_cancels += self._cancels.count > 1 and not is_excused
            self._cancel_id = self._writer.send_instant(Kind.CANCEL)
            self._cancelled_at = min(self._cancelled_at, now)
            self._polling.on_sent(self._cancel_id, now)

    def _watch(self, sent: BaseOrder, state: State, now: float) -> None:
        stood_s = now - self._stands_since
        if not state.takes_orders:
            self._stands_since = now
        elif sent.is_at_a_door(state):
            self._is_lost = stood_s >= _AT_A_DOOR_S * (1 + self._doors)
            self._doors += self._is_lost
        elif not sent.is_up_to_date:
            self._is_lost = self._sendings.have_failed(_SENDINGS, now)
            self.refusals += self._is_lost * _SENDINGS * (not sent.is_taken)
        elif sent.passed == sent.sent and state.is_busy and not state.driving:
            self._is_lost = stood_s >= _AT_THE_END_S

    def _begin(self, state: State, actions: Sequence[Body], now: float) -> None:
        chart, writer, points = self._chart, self._writer, self._unsent
        if abs(chart.place_of(points[0]) - (state.at_m or 0j)) > ON_A_POINT_M:
            self._refused, self._is_lost = self._id, True
            return
        order_id = writer.ids.new(Kind.DRIVE, self._lifts.latest, points[-1].cell)
        self.sent = BaseOrder(order_id, points, state, chart, writer, first_actions=actions)
        self._polling.on_sent(order_id, now)
        del points[0]
        self._extend(self.sent, state, now)

    def _update(self, sent: BaseOrder, state: State, now: float) -> None:
        if sent.is_up_to_date and self._unsent:
            self._extend(sent, state, now)
        elif not sent.is_up_to_date and self._sendings.take(now):
            self._writer.send_order(sent.message, now)

    def _extend(self, sent: BaseOrder, state: State, now: float) -> None:
        before, loaded = sent.sent, self._lifts.was_a_pick if state.loads is None else bool(state.loads)
        points = self._next_points(sent, state)
        if points and sent.extend(points, self.speeds.top_m_s, loaded=loaded):
            del self._unsent[: sent.sent - before]
            self._has_shown_all = False
            self._sendings.begin_anew()
            self._sendings.take(now)
            self._writer.send_order(sent.message, now)

    def _next_points(self, sent: BaseOrder, state: State) -> Sequence[Point]:
        """Those that may be sent now."""
        if self._missed_at < math.inf:
            return ()
        is_turning = sent.turn_rad is not None and (sent.passed < sent.sent or state.driving)
        is_halfway = False
        for place, point in enumerate(self._unsent):
            may_follow = (
                self._has_turned if point.facing_rad is None else is_halfway or not self.may_rotate_on
            )
            if is_turning and not may_follow:
                return self._unsent[:place]
            is_turning, is_halfway = point.facing_rad is not None, point.is_halfway
        return self._unsent

    def _measure(self, state: State, now: float) -> None:
        """`velocity` is optional, so the speed may have to come from two positions."""
        at_m, made_at = state.at_m or 0j, state.clock_s or now
        if state.velocity and state.velocity.vx is not None:
            self._speed_m_s = state.velocity.vx
        elif self._last and made_at >= self._last[1] + _LEAST_GAP_S:
            self._speed_m_s = abs(at_m - self._last[0]) / (made_at - self._last[1])
        if not (self._last and self._last[1] <= made_at < self._last[1] + _LEAST_GAP_S):
            self._last = at_m, made_at
        self._speed_m_s *= state.driving
        place, theta, *order = self._stood_as
        has_turned = abs(math.remainder(state.theta - theta, math.tau)) > FACING_RAD
        present = [self.sent.shown if self.sent else 0, self.is_at_a_door(state)]
        has_moved = abs(at_m - place) > ON_A_POINT_M or has_turned
        if has_moved or order != present:
            self._stood_as, self._stands_since = (at_m, state.theta, present[0], bool(present[1])), now
