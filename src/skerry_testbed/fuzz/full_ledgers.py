"""When ledgers were at their bound. That excuses a 503, and the checker can't see it in a history."""

from collections import defaultdict

from skerry.induct import InductNode
from skerry.model.node_names import NodeId
from skerry_testbed.checker import Violation
from skerry_testbed.history import History, events
from skerry_testbed.sim import Simulation

_FULL = "at its bound"


class FullLedgers:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._full_at_s: defaultdict[NodeId, list[float]] = defaultdict(list)

    def watch(self) -> None:
        """Call it every second, in a case whose ledgers are small."""
        for induct in self._simulation.fleet_setup.inducts:
            host = self._simulation.hosts[induct]
            station = None if host.paused else host.node
            if isinstance(station, InductNode) and _FULL in station.requests.health(host.clock()).detail:
                self._full_at_s[induct].append(self._simulation.timeline.now)

    def excuse(self, violation: Violation, history: History) -> bool:
        """Whether it is a needless 503 from a station whose ledger was full while the client asked."""
        return violation.clause == "needless 503" and any(
            submit.t <= t <= violation.t
            for submit in history.of(events.Submit)
            if submit.task == violation.task
            for t in self._full_at_s[submit.induct]
        )
