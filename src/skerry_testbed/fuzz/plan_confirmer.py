"""An operator who follows "Confirm a plan" in the runbook, when a station has long waited for witnesses."""

from collections import Counter
from collections.abc import Callable
from functools import partial

from skerry.induct import InductNode
from skerry.model.node_names import NodeId
from skerry_testbed.sim import Simulation

_PATIENCE_S = 20


class PlanConfirmer:
    """It names the newest version, so a station that holds another refuses."""

    def __init__(self, simulation: Simulation, newest: Callable[[], int], counts: Counter[str]) -> None:
        self._simulation = simulation
        self._newest = newest
        self._counts = counts
        self._waited_s: Counter[NodeId] = Counter()

    def watch(self) -> None:
        """Call it every second."""
        for induct in self._simulation.fleet_setup.inducts:
            host = self._simulation.hosts[induct]
            station = None if host.paused else host.node
            if not isinstance(station, InductNode):
                self._waited_s[induct] = 0
            elif station.plan_confirmation.doubt() or _waits_for_ejects(station, host.clock()):
                self._waited_s[induct] += 1
            if self._waited_s[induct] >= _PATIENCE_S:
                self._waited_s[induct] = 0
                host.call(partial(_confirm, self._newest()))
                self._counts["operator: confirm a station's plan"] += 1


def _waits_for_ejects(station: InductNode, now: float) -> bool:
    return "confirm-plan" in station.requests.health(now).detail


def _confirm(version: int, station: InductNode, now: float) -> None:
    station.requests.confirm_plan(version, now, lambda _: None)
