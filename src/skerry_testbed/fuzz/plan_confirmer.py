"""An operator who follows "Confirm a plan" in the runbook, when a station has long waited for witnesses."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial

from skerry.induct import InductNode
from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import StatusCode, TaskResponse
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.evidence.quorums import Quorums
from skerry_testbed.checker.intervals import Span, common, gaps, union
from skerry_testbed.sim import Simulation

_PATIENCE_S = 20
_KEEPERS_PATIENCE_S = 80  # so that keepers which come back get to end a wait by themselves
_NEEDLESS_S = 12.0


class PlanConfirmer:
    """It names the newest version, and then every write-off that any station has shown it. A station that
    knows otherwise refuses."""

    def __init__(self, simulation: Simulation, newest: Callable[[], int], counts: Counter[str]) -> None:
        self._simulation = simulation
        self._newest = newest
        self._counts = counts
        self._written_off: set[NodeId] = set()
        self._waited_s: Counter[NodeId] = Counter()
        self._waits: defaultdict[NodeId, list[Span]] = defaultdict(list)

    def watch(self) -> None:
        """Call it every second."""
        for induct in self._simulation.fleet_setup.ledger_stations:
            host = self._simulation.hosts[induct]
            station = None if host.paused else host.node
            if not isinstance(station, InductNode):
                self._waited_s[induct] = 0
                continue
            health = station.requests.health(host.clock())
            self._written_off.update(health.written_off)
            if patience_s := _patience_s(station, health.detail):
                self._waited_s[induct] += 1
                now = self._simulation.timeline.now
                self._waits[induct].append((now, now + 1))
                if self._waited_s[induct] >= patience_s:
                    self._waited_s[induct] = 0
                    host.call(partial(_confirm, self._newest(), len(self._written_off)))
                    self._counts["operator: confirm a station's plan"] += 1

    def needless_waits(self, evidence: Evidence) -> Iterator[str]:
        """It ends a wait before any client gives up, so the checker would never see one that had no cause."""
        for induct, seconds in self._waits.items():
            if waits := [(a, b) for a, b in union(seconds, 0.5) if b - a >= _NEEDLESS_S]:
                for since, until in common(waits, gaps(Quorums(evidence, induct).unable_to_save())):
                    if until - since >= _NEEDLESS_S:
                        span = f"from {since:.0f} s to {until:.0f} s"
                        yield f"{name_of(induct)} waited for witnesses of its plan {span}, with no cause"


def _patience_s(station: InductNode, detail: str) -> int | None:
    """None if it waits for nothing that an operator could confirm."""
    if station.plan_confirmation.doubt() or "confirm-plan" in detail:
        return _PATIENCE_S
    return _KEEPERS_PATIENCE_S if "waiting for the ledger's checkpoint" in detail else None


def _confirm(version: int, write_offs: int, station: InductNode, now: float) -> None:
    answers: list[TaskResponse] = []
    station.requests.confirm_plan(version, now, answers.append, write_offs)
    if answers[0].code is not StatusCode.OK:  # it tries its word for the plan alone
        station.requests.confirm_plan(version, now, answers.append)
