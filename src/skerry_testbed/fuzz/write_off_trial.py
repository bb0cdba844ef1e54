"""One seed with a `WriteOffOperator`. Its witness judges it, since the checker knows only one side."""

from collections import Counter
from collections.abc import Callable
from math import ceil
from pathlib import Path

from skerry.model.strategy import Strategy
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.nemesis import Nemesis
from skerry_testbed.fuzz.plan_confirmer import PlanConfirmer
from skerry_testbed.fuzz.random_scenario import SHORT_RETENTION_S
from skerry_testbed.fuzz.task_operator import TaskOperator
from skerry_testbed.fuzz.transfer_nemesis import TransferNemesis
from skerry_testbed.fuzz.write_off_operator import WriteOffOperator, draw_write_off_case
from skerry_testbed.fuzz.write_off_witness import WriteOffWitness
from skerry_testbed.history import MemoryWriter, Writer, events, read_history
from skerry_testbed.sim import Simulation

_OUTAGE_S = 90.0  # no fault lasts longer, nor a wait for the plan to be confirmed
_SETTLE_S = 60.0
_ANSWER_S = 6.0


class WriteOffTrial:
    def __init__(
        self, seed: int, strategy: Strategy, writer: Callable[[Callable[[], float]], Writer]
    ) -> None:
        self._case = case = draw_write_off_case(seed)
        nemesis = (TransferNemesis if case.slow_transfers else Nemesis)(case.scenario.rng("gremlins"))
        self.simulation = Simulation(case.fleet_setup(), strategy, writer, case.config, nemesis)
        self.counts: Counter[str] = nemesis.counts
        bound = DiskLossLimit(self.simulation, case)
        bound.reserve_all()
        nemesis.attach(self.simulation, bound)
        TaskOperator(self.simulation, case)
        self._operator = WriteOffOperator(self.simulation, case, self.counts)
        nemesis.witness = self._witness = WriteOffWitness(self.simulation, self._operator, self.counts)

    def run(self, out: Path | None) -> list[tuple[str, str]]:
        """Gives the witness's complaints. `out` is where the history is being written, if not to memory."""
        simulation, scenario = self.simulation, self._case.scenario
        simulation.start()
        # A write-off may leave one or two hosts, which wait for that if an eject station has a new disk.
        confirmer = PlanConfirmer(simulation, lambda: simulation.fleet.site.plan.version, self.counts)
        for second in range(
            ceil(max(scenario.duration_s + _OUTAGE_S, self._operator.heals_at_s + _SETTLE_S))
        ):
            simulation.run_until(second + 1)
            confirmer.watch()
        for induct in self._operator.near:
            self._operator.accept_loss(induct)
        simulation.run_until(simulation.timeline.now + _ANSWER_S)
        self._witness.read_everything()
        simulation.run_until(simulation.timeline.now + _ANSWER_S)
        simulation.writer.write(events.End(drained=False))
        kept = simulation.writer
        history = kept.history() if isinstance(kept, MemoryWriter) else read_history(out or Path())
        self.counts += history.counters
        return self._witness.judge(history, has_pruned=scenario.stations.retention_s <= SHORT_RETENTION_S)
