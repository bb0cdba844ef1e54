"""An eject station's `Chute` port, on a gate. It has no file: the ledger's permit is its lasting record."""

from math import inf
from typing import NamedTuple

from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import NodeId, name_of
from skerry.model.ports import LIFT_PATIENCE_S, Link, NodeContext, Sight, Transfer
from skerry.transfer.hardware import SLIDE_S, FullSensor, Gate, monitor_of
from skerry.transfer.interlock import (
    HOLD_S,
    MARK,
    AskSeen,
    DeferStop,
    Go,
    Held,
    MayResume,
    Resume,
    Seen,
    never_defer,
    unseal,
)
from skerry.transfer.states import OrderState
from skerry.transfer.station_end import StationEnd

_FOLLOWED = 256  # unloadings in doubt; an older one stays in doubt for good
_STAYS_OPEN_S = 60.0  # a slow gate counts as full meanwhile, so its carrier may have to come again
_LONG_AWAITED_S = LIFT_PATIENCE_S + SLIDE_S
_RENEW_S = LIFT_PATIENCE_S - 2 * SLIDE_S
_TURN_S = 1.0
_REST_S = SLIDE_S + 2.0  # a counter that has lost track finds it again once nothing can be sliding
_REST_EVERY_S = 30.0
_NOT_BEGUN = (OrderState.HELD, OrderState.ORDERED, OrderState.LAPSED)
_HOLDS_LAPSE_S = HOLD_S + 1.0  # a signal that renews a hold may still be on its way


class _Opening(NamedTuple):
    """A vehicle holds still, and the gate is getting ready. Nothing is ordered or in doubt yet."""

    task: str
    robot: NodeId
    held: Held | None  # None once the robot may have restarted
    asked_at: float


class InterlockedChute:
    def __init__(
        self, context: NodeContext, gate: Gate, dock: Link, defer_stop: DeferStop = never_defer
    ) -> None:
        self._context = context
        self._gate = gate
        self._monitor = monitor_of(gate)
        self._sensor = gate if isinstance(gate, FullSensor) else None
        self._end = StationEnd(context, gate, dock, defer_stop)
        self._barred_at = inf
        self._opening: _Opening | None = None
        self._sensed: str | None = None  # the last unloading, if the sensor could tell when it began
        self._rested_at = -inf
        self._awaited: set[str] = set()  # the unloadings whose parcels the gate still watches for

    def advance(self, now: float) -> None:
        self._end.now = now
        if self._opening and now >= self._opening.asked_at + _STAYS_OPEN_S:
            self._stop_opening()

    def on_signal(self, datagram: bytes, now: float) -> bool:
        if not datagram.startswith(MARK):
            return False
        self.advance(now)
        match unseal(datagram, self._context):
            case robot, MayResume(nonce):
                self._end.send(Resume(nonce, is_ordered=self._barred_at == inf and self.is_clear()), robot)
            case robot, AskSeen(nonce, task):
                if (has_passed := self._has_passed(task)) is not None:
                    self._end.send(Seen(nonce, has_passed), robot)
            case robot, signal:
                self._end.on_signal(robot, signal)
        return True

    def _has_passed(self, task: str) -> bool | None:
        """None while the sensor may yet see this parcel."""
        end = self._end
        if (order := end.orders.get(task)) is None:
            return ParcelEvidence.SEEN in end.evidence(task)
        return True if end.sight(task) is Sight.PASSED else False if order.is_refuted else None

    def is_full(self) -> bool:
        return self._sensor is not None and self._sensor.is_full()

    def is_clear(self) -> bool:
        return self._gate.is_clear()

    def can_tell(self) -> bool:
        return self._monitor.can_tell()

    def bar(self, on: bool) -> None:
        self._barred_at = min(self._barred_at, self._end.now) if on else inf
        for order in self._end.orders.values():
            order.calls_back = not on

    def may_yet_begin(self) -> bool:
        return any(map(self._may_be_held, self._end.orders))

    def take(self, task: str, robot: NodeId) -> bool:
        end = self._end
        if not ((held := self._open(task, robot)) and held.hold) or end.sight(task) is Sight.UNREAD:
            return False
        self._opening = None
        self._sensed = task if end.sight(task) is Sight.UNPASSED else None
        end.take_berth()
        end.follow(robot, Go(end.nonce(), held.hold, None, task), has_others=held.has_others)
        self._awaited.add(task)
        end.result(task)
        if len(end.orders) > _FOLLOWED:
            end.forget(oldest := next(iter(end.orders)))
            self._settle(oldest)
        return True

    def _open(self, task: str, robot: NodeId) -> Held | None:
        """The vehicle's answer, once it has agreed and the gate has been told to open.

        A sensor that only counts could not tell two parcels apart, so one waits for the other.
        """
        end, opening = self._end, self._opening
        if opening and ((opening.task, opening.robot) != (task, robot) or end.sight(task) is Sight.PASSED):
            if end.now >= opening.asked_at + _TURN_S:
                self._stop_opening()
            return None
        held = opening.held if opening else None
        if held is None and not (end.awaits_the_sensor() or end.now < self._rested_at + _REST_S):
            held = end.hold(task, robot)
        if held:
            self._opening = _Opening(task, robot, held, end.now)
            if opening is None:
                self._gate.open(task, robot, "")
        return held

    def _stop_opening(self) -> None:
        opening, self._opening = self._opening, None
        if opening and opening.task not in self._end.orders:
            self._monitor.on_settled(opening.task)

    def _is_opening_for(self, robot: NodeId) -> bool:
        return self._opening is not None and self._opening.robot == robot

    def awaits_answer(self, robot: NodeId) -> bool:
        return self._is_opening_for(robot) or self._end.awaits_answer(robot)

    def asks_again_at(self, robot: NodeId) -> float:
        return self._end.asks_again_at(robot)

    def lateness_s(self) -> float:
        return self._end.lateness_s

    def ask_afresh(self, robot: NodeId) -> None:
        if self._opening and self._is_opening_for(robot):
            self._opening = self._opening._replace(held=None)
        self._end.ask_afresh(robot)

    def evidence(self, task: str) -> ParcelEvidence:
        return self._end.evidence(task)

    def lacks(self, task: str, *, for_good: bool = False) -> bool:
        order = self._end.orders.get(task)
        return self._end.is_unseen(task) and not (for_good and order and not order.is_doubted)

    def fault(self) -> str:
        return self._end.fault() or self._why_it_is_blind()

    def _why_it_is_blind(self) -> str:
        end = self._end
        for task in sorted(self._awaited) if self._monitor.profile.has_a_sensor else ():
            order = end.orders[task]
            if end.now >= order.lifted_by + _LONG_AWAITED_S and end.sight(task) is Sight.BLIND:
                why = f"its sensor can't tell parcels apart while {name_of(order.robot)} may yet drop one"
                return f"{why}: start that robot, or remove it from the plan"
        return ""

    def quiet_until(self, task: str) -> float:
        return self._end.quiet_until(task)

    def result(self, task: str) -> Transfer:
        result = Transfer.IN_DOUBT if self._may_be_held(task) else self._end.result(task)
        self._keep_watching(task)
        if self._is_denied(task) and (sight := self._end.sight(task)) in (Sight.UNPASSED, Sight.BLIND):
            self._end.forget(task)
            result = Transfer.DENIED if sight is Sight.BLIND else Transfer.CALLED_OFF
        if result is Transfer.MOVED:
            self._rest_if_needed(task)
        if result is not Transfer.IN_DOUBT or self._will_never_pass(task):
            self._settle(task)
        order = self._end.orders.get(task)
        has_failed = order is not None and order.has_failed and order.state is OrderState.LAPSED
        return Transfer.FAILED if has_failed and result is Transfer.IN_DOUBT else result

    def _keep_watching(self, task: str) -> None:
        """A counter credits a parcel only while its drop is due, and a drop may stand still for any time."""
        end = self._end
        if (order := end.orders.get(task)) is None or order.state is not OrderState.LIFTING:
            return
        is_pending = end.now < order.said_begun_at + HOLD_S and end.sight(task) is not Sight.PASSED
        if (
            is_pending
            and task in self._awaited
            and end.now >= max(order.lifted_by, order.renewed_at) + _RENEW_S
        ):
            order.renewed_at = end.now
            self._monitor.keep_open(task, order.robot)

    def _settle(self, task: str) -> None:
        self._awaited.discard(task)
        self._monitor.on_settled(task)

    def _rest_if_needed(self, task: str) -> None:
        """Only for a vehicle with no sensor of its own, and not so often that a line builds up."""
        end = self._end
        has_lost_track = task == self._sensed and end.sight(task) is Sight.BLIND
        is_due = end.now >= self._rested_at + _REST_EVERY_S
        if has_lost_track and is_due and ParcelEvidence.SEEN not in end.evidence(task):
            self._context.recorder.count("chute_rested")
            self._rested_at = end.now

    def _will_never_pass(self, task: str) -> bool:
        """Its vehicle made its drop long ago, or can no longer make it. A counter that still awaited the
        parcel could tell of no other. Silence shows neither, since a vehicle can drop without its robot."""
        end = self._end
        if task not in self._awaited or (order := end.orders.get(task)) is None:
            return False
        if order.is_refuted and end.now >= order.said_moved_at + LIFT_PATIENCE_S:
            return True
        is_removed = order.robot not in self._context.robots and end.now >= order.lifted_by + _LONG_AWAITED_S
        if not (is_removed or end.now >= order.said_clear_at + SLIDE_S):
            return False
        order.is_refuted = end.is_unseen(task)  # the sensor's verdict has to outlast its watch
        return True

    def _is_denied(self, task: str) -> bool:
        """Its vehicle says that it has made no lift, when any would long have shown. While the chute is
        barred it renews no hold, so no lift can begin later."""
        order = self._end.orders.get(task)
        if order is None or order.state is not OrderState.LAPSED:
            return False
        shown_by = max(self._barred_at, order.stirred_at) + 2 * HOLD_S + self._context.handling_s + SLIDE_S
        return order.said_unmoved_at >= shown_by

    def _may_be_held(self, task: str) -> bool:
        """The question about an order would start it, so a barred chute asks only once no hold is left."""
        if (order := self._end.orders.get(task)) is None or order.state not in _NOT_BEGUN:
            return False
        ticket_s = HOLD_S if order.go.ticket else 0.0  # for so long, a late `Go` can still renew the hold
        return self._barred_at <= self._end.now < self._barred_at + ticket_s + _HOLDS_LAPSE_S
