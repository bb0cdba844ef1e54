"""Scarce processors for a simulation. A node's work takes virtual time, and nodes queue for it.

No clock is read, so one seed still gives one history. A turn's cost is worked out from what the node was
handed and what it counted. The prices were fitted to real runs of a healthy and of a collapsed hall
(journal/4400-scarce-processors-in-the-simulator.md).

As in a real run, induct stations have three claims on the processors, and robots and eject stations one each.
"""

from collections import Counter, deque
from collections.abc import Callable, Mapping
from typing import NamedTuple

from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry_testbed.sim.failpoints import PowerCut
from skerry_testbed.sim.node_process import Call, Host
from skerry_testbed.sim.timeline import Agenda, Timeline

Cores = Callable[[float], float]
"""How many cores the nodes have at a second of the run."""


class _Prices(NamedTuple):
    share: int
    step_us: int
    call_us: int


_PRICES = {
    Kind.ROBOT: _Prices(1, 130, 400),
    Kind.INDUCT: _Prices(3, 170, 800),
    Kind.EJECT: _Prices(1, 100, 200),
}
_FRAME_US = 5
_COUNTED_US = {"records_learnt": 6, "reviews": 1250, "reviews_for_bids": 1250, "station_turns": 520}


class Processors:
    def __init__(self, timeline: Timeline, counters: Mapping[str, int], cores: Cores) -> None:
        self.used_us = Counter[Kind]()
        self._timeline, self._counters, self._cores = timeline, counters, cores
        self._queues = {kind: deque[QueuedHost]() for kind in _PRICES}
        self._served_us = dict.fromkeys(_PRICES, 0.0)  # divided by the kind's share
        self._latest_us = self._credit_us = 0.0
        timeline.after(1, self._run)

    def want(self, host: "QueuedHost") -> None:
        if not (queue := self._queues[host.kind]):
            self._served_us[host.kind] = max(self._served_us[host.kind], self._latest_us)
        queue.append(host)

    def _run(self) -> None:
        """Hands out one millisecond. Idle time can't be saved up, but a debt is carried over."""
        self._credit_us = min(0.0, self._credit_us) + 1000 * self._cores(self._timeline.now)
        while self._credit_us > 0 and (kinds := [kind for kind, queue in self._queues.items() if queue]):
            kind = min(kinds, key=self._served_us.__getitem__)
            before_us = self._counted_us()
            cost_us = self._queues[kind].popleft().take_turn() + self._counted_us() - before_us
            self._latest_us = self._served_us[kind]
            self._served_us[kind] += cost_us / _PRICES[kind].share
            self._credit_us -= cost_us
            self.used_us[kind] += cost_us
        self._timeline.after(1, self._run)

    def _counted_us(self) -> int:
        return sum(price * self._counters.get(name, 0) for name, price in _COUNTED_US.items())


class QueuedHost(Host):
    """Whatever would step its node only puts it into the queue. Frames and calls pile up meanwhile."""

    def __init__(
        self,
        processors: Processors,
        node: NodeId,
        rate: float,
        timeline: Timeline,
        wakes: Agenda,
        on_power_cut: Callable[[PowerCut], None],
    ) -> None:
        super().__init__(name_of(node), rate, timeline, wakes, on_power_cut)
        self.kind, self._processors, self._is_queued = kind_of(node), processors, False
        self._calls: list[Call] = []

    def call(self, call: Call) -> None:
        if self.paused:
            super().call(call)
        elif self.node:
            self._calls.append(call)
            self.step()

    def step(self) -> None:
        if not self._is_queued:
            self._is_queued = True
            self._processors.want(self)

    def crash(self) -> None:
        super().crash()
        self._calls = []

    def take_turn(self) -> int:
        """Returns the microseconds that the turn costs, without the work that the node counts."""
        calls, self._calls, prices = self._calls, [], _PRICES[self.kind]
        cost_us = prices.step_us + prices.call_us * len(calls) + _FRAME_US * len(self.inbox)
        for call in calls:
            super().call(call)
        self._is_queued = False
        super().step()
        return cost_us
