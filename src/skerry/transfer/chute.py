"""An eject station's `Chute` port, on a gate. It has no file: the ledger's permit is its lasting record."""

from math import inf

from skerry.model.node_names import NodeId
from skerry.model.ports import Link, NodeContext, Transfer
from skerry.transfer.hardware import FullSensor, Gate, monitor_of
from skerry.transfer.interlock import HOLD_S, MARK, DeferStop, never_defer, unseal
from skerry.transfer.states import OrderState
from skerry.transfer.station_end import StationEnd

_FOLLOWED = 256  # unloadings in doubt; an older one stays in doubt for good
_NOT_BEGUN = (OrderState.HELD, OrderState.ORDERED, OrderState.LAPSED)
_HOLDS_LAPSE_S = HOLD_S + 1.0  # a signal that renews a hold may still be on its way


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

    def advance(self, now: float) -> None:
        self._end.now = now

    def on_signal(self, datagram: bytes, now: float) -> bool:
        if not datagram.startswith(MARK):
            return False
        self.advance(now)
        if opened := unseal(datagram, self._context):
            self._end.on_signal(*opened)
        return True

    def is_full(self) -> bool:
        return self._sensor is not None and self._sensor.is_full()

    def bar(self, on: bool) -> None:
        self._barred_at = min(self._barred_at, self._end.now) if on else inf
        for order in self._end.orders.values():
            order.calls_back = not on

    def may_yet_begin(self) -> bool:
        return any(map(self._may_be_held, self._end.orders))

    def take(self, task: str, robot: NodeId) -> bool:
        """A sensor that only counts could not tell two parcels apart, so one waits for the other."""
        end = self._end
        if end.awaits_the_sensor() or (hold := end.hold(task, robot, loading=False)) is None:
            return False
        self._gate.open(task, robot, "")
        end.take_berth()
        end.follow(task, robot, hold, None)
        end.result(task)
        if len(end.orders) > _FOLLOWED:
            end.forget(oldest := next(iter(end.orders)))
            self._monitor.on_settled(oldest)
        return True

    def awaits_answer(self, robot: NodeId) -> bool:
        return self._end.awaits_answer(robot)

    def ask_afresh(self, robot: NodeId) -> None:
        self._end.ask_afresh(robot)

    def lacks(self, task: str) -> bool:
        return self._end.is_unseen(task)

    def fault(self) -> str:
        return self._end.fault()

    def quiet_until(self) -> float:
        return self._end.quiet_until()

    def result(self, task: str) -> Transfer:
        result = Transfer.IN_DOUBT if self._may_be_held(task) else self._end.result(task)
        if result is Transfer.MOVED:
            self._monitor.on_settled(task)
        return result

    def _may_be_held(self, task: str) -> bool:
        """The question about an order would start it, so a barred chute asks only once no hold is left."""
        order, now = self._end.orders.get(task), self._end.now
        is_early = self._barred_at <= now < self._barred_at + _HOLDS_LAPSE_S
        return is_early and order is not None and order.state in _NOT_BEGUN
