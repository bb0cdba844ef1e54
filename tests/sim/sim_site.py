"""A whole site on virtual time, with the real auction and the test world, for stories told step by step."""

from collections.abc import Callable, Sequence

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind, NodeId
from skerry.model.tasks import OUTCOMES, StatusCode, TaskRequest, TaskResponse
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import FaultSpec

HOME, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0


class SimSite:
    def __init__(
        self, fleet_setup: FleetSetup, config: ConfigOverrides | None = None, charges: Sequence[float] = ()
    ) -> None:
        if charges:
            fleet_setup.first_charges = list(charges)
        self.simulation = Simulation(fleet_setup, STRATEGY, MemoryWriter, config)
        self.physics = self.simulation.physics
        self.simulation.start()

    @property
    def now(self) -> float:
        return self.simulation.timeline.now

    def run(self, for_s: float, until: Callable[[], object] = bool, step_s: float = 1.0) -> bool:
        """Says whether `until` came true."""
        end = self.now + for_s
        while not (seen := until()) and self.now < end - 0.0005:
            self.simulation.run_until(min(end, self.now + step_s))
        return bool(seen)

    def crash(self, node: NodeId, for_s: float | None = None) -> None:
        self.simulation.inject(FaultSpec(kind="crash", for_s=for_s), [node])

    def ask(self, station: NodeId, verb: str, *arguments: object) -> TaskResponse:
        answers: list[TaskResponse] = []
        self.simulation.hosts[station].call(
            lambda node, now: getattr(node.requests, verb)(*arguments, now, answers.append)
        )
        assert self.run(5, lambda: answers, step_s=0.01)
        return answers[0]

    def save(self, barcode: str, eject: NodeId = EJECT, at: NodeId = HOME) -> None:
        assert self.ask(at, "submit", TaskRequest(barcode, eject)).code is StatusCode.SAVED

    def has_ended(self, barcode: str, at: NodeId = HOME) -> bool:
        status = self.ask(at, "read", at, barcode).status
        assert status
        return status.state in OUTCOMES
