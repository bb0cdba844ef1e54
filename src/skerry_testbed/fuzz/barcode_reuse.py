"""What a warehouse system does with barcodes: it uses them again, and changes its mind about chutes."""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from skerry.induct import InductNode
from skerry.model.requests import PAGE_MAX, Query
from skerry.model.tasks import Redirect
from skerry_testbed.fuzz.random_scenario import SHORT_RETENTION_S
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.load import Arrival

_LOOK_AGAIN_MS = 500


class BarcodeReuse:
    def __init__(self, simulation: Simulation, counts: Counter[str]) -> None:
        self._simulation = simulation
        self._counts = counts
        self._rng = rng = simulation.fleet_setup.scenario.rng("reuse")
        self._used = {arrival.task for arrival in simulation.load.arrivals}
        twins, repeats, redirects = (rng.choice((0, 0, 0.1, 0.4)) for _ in range(3))
        for arrival in simulation.load.arrivals:
            for share, act in ((twins, self._twin), (repeats, self._again), (redirects, self._redirect)):
                for _ in range(rng.choice((1, 1, 2)) if rng.random() < share else 0):
                    delay_ms = rng.randint(1, rng.choice((8, 200, 15_000, 30_000)))
                    simulation.timeline.after(ms_of(arrival.at_s) + delay_ms, partial(act, arrival))

    def is_newest(self, arrival: Arrival) -> bool:
        return replace(arrival, attempt=arrival.attempt + 1).task not in self._used

    def submit_again(self, arrival: Arrival) -> None:
        if self._simulation.client.answered(arrival):
            self._submit(replace(arrival, attempt=arrival.attempt + 1), 0.0)

    def _twin(self, arrival: Arrival) -> None:
        twin = replace(arrival, induct=self._rng.choice(self._simulation.fleet_setup.inducts))
        if self._submit(twin, 0.0):
            self._counts["barcode: at a second station"] += 1

    def _again(self, arrival: Arrival) -> None:
        """A client raises the attempt only once it has stopped repeating the last one."""
        simulation, rng = self._simulation, self._rng
        if not simulation.client.answered(arrival):
            simulation.timeline.after(_LOOK_AGAIN_MS, partial(self._again, arrival))
            return
        retention_s = simulation.fleet_setup.scenario.stations.retention_s
        wait_s = rng.choice((0, retention_s + rng.uniform(0, 30))) if retention_s <= SHORT_RETENTION_S else 0
        if again := self._submit(replace(arrival, attempt=arrival.attempt + 1), wait_s):
            simulation.timeline.after(max(ms_of(wait_s), 1), partial(self._count_again, again))
            if rng.random() < 0.3:
                simulation.timeline.after(rng.randint(1, 30_000), partial(self._again, again))

    def _count_again(self, again: Arrival) -> None:
        host = self._simulation.hosts[again.induct]
        if isinstance(host.node, InductNode) and not host.paused:
            tasks = host.node.own_tasks(Query(limit=PAGE_MAX))
            serving = host.node.requests.health(host.clock()).phase == "serving"
            kept = {(status.task_request.barcode, status.task_request.attempt) for status in tasks}
            before = replace(again, attempt=again.attempt - 1)
            if (before.barcode, before.attempt) in kept:
                self._counts["barcode: again, while the last attempt is kept"] += 1
            elif serving and self._simulation.client.saved(before):
                self._counts["barcode: again, after the last attempt was pruned"] += 1

    def _redirect(self, arrival: Arrival) -> None:
        simulation = self._simulation
        eject = self._rng.choice(simulation.fleet_setup.ejects)
        simulation.client.redirect(arrival, Redirect((eject,)), simulation.timeline.now)

    def _submit(self, arrival: Arrival, wait_s: float) -> Arrival | None:
        simulation = self._simulation
        if arrival.task in self._used:
            return None
        self._used.add(arrival.task)
        eject = self._rng.choice(simulation.fleet_setup.ejects)
        arrival = replace(
            arrival, at_s=simulation.timeline.now + wait_s, eject=eject, other_ejects=(), overflow=None
        )
        simulation.client.add(arrival)
        return arrival
