"""The part of the load's client that drains chutes, and puts them back, as `drain` faults begin and end.

It has one request out for a chute at a time, and repeats it until the answer is no longer "pending".
"""

from collections import Counter
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry.model.tasks import WRITE_LIFE_S, StatusCode, TaskResponse
from skerry_testbed.history import events
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.physical_events import FaultChange

_PENDING_GAP_S = 0.5


class ChuteDrains:
    def __init__(
        self,
        inducts: Sequence[NodeId],
        plan: Callable[[float, Request], None],
        write: Callable[[events.Event], None],
    ) -> None:
        self._inducts = inducts
        self._plan = plan
        self._write = write
        self._faults: Counter[NodeId] = Counter()  # by chute: how many want it drained
        self._asking: set[NodeId] = set()
        self._put_back: set[NodeId] = set()

    @property
    def pending(self) -> set[NodeId]:
        """The chutes whose drain, or its end, is still being asked for."""
        return set(self._asking)

    @property
    def first_pending(self) -> set[NodeId]:
        """The chutes whose first drain is still being asked for. No station can know of an earlier one."""
        return self._asking - self._put_back

    def apply(self, change: FaultChange) -> None:
        for eject in change.nodes:
            self._faults[eject] += 1 if change.on else -1
            if self._faults[eject] == int(change.on) and eject not in self._asking:
                self._ask(eject, self._inducts[change.serial % len(self._inducts)], change.t)

    def resume(self, now: float) -> None:
        """The last reading has dropped the requests that were to be repeated."""
        for eject in sorted(self._asking):
            self._ask(eject, self._inducts[0], now)

    def on_answer(self, request: Request, answer: TaskResponse | None, now: float) -> None:
        eject, code = request.eject, answer.code if answer else None
        if code is StatusCode.OK:
            self._write(events.Drain(eject, request.on))
        if code in (StatusCode.OK, StatusCode.INVALID):  # the plan may no longer have that chute
            self._asking.discard(eject)
            to, at_s = request.to, now
        elif code is StatusCode.PENDING:
            to, at_s = request.to, now + _PENDING_GAP_S
        else:
            to, at_s = self._inducts[self._inducts.index(request.to) - 1], now + WRITE_LIFE_S
        if bool(self._faults[eject]) != request.on:
            self._ask(eject, to, at_s)
        elif eject in self._asking:
            self._plan(at_s, replace(request, to=to, induct=to))

    def _ask(self, eject: NodeId, to: NodeId, at_s: float) -> None:
        on = bool(self._faults[eject])
        self._asking.add(eject)
        if not on:
            self._put_back.add(eject)
        self._write(events.DrainAsked(eject, on))
        self._plan(at_s, Request("drain", to, to, eject=eject, on=on))
