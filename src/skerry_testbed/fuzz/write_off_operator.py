"""An operator who writes off induct stations that still run behind a cut, which later heals.

Seeds from `FIRST_WRITE_OFF_SEED` on have one. Meanwhile the load goes on at both sides, most cases prune
within half a minute, and in some a station in service gets another disk and joins the written-off.
"""

import dataclasses
import math
from collections import Counter
from collections.abc import Sequence
from functools import partial
from random import Random

from msgspec.structs import replace

from skerry.induct import InductNode
from skerry.ledger.placement import REPLICAS
from skerry.ledger.quorum import commit_size
from skerry.model.node_names import NodeId
from skerry.model.requests import Reply
from skerry.model.tasks import StatusCode, TaskResponse
from skerry_testbed.fuzz.chute_cases import CHUTE_SEEDS
from skerry_testbed.fuzz.random_scenario import SHORT_RETENTION_S, Case, draw_case, draw_floor
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.fuzz.zone_cases import MIRROR_WRITE_OFF_SEEDS, ZONE_SEEDS
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.scenario import DiskFate, FaultSpec

FIRST_WRITE_OFF_SEED = 400_000_000

_ASK_AGAIN_MS = 500
_LONG_RETENTION_S = 3600.0
_OTHER_DISKS: tuple[DiskFate, ...] = ("empty", "old")


def is_write_off(seed: int) -> bool:
    if seed in ZONE_SEEDS:
        return seed in MIRROR_WRITE_OFF_SEEDS
    return FIRST_WRITE_OFF_SEED <= seed < CHUTE_SEEDS.start


def with_write_offs(seeds: Sequence[int], among: range) -> list[int]:
    """These seeds, and one with a write-off for every eighth of `among` that is in the first range."""
    chosen = (seed for seed in among if seed % 8 == 4 and 0 <= seed < FIRST_WRITE_OFF_SEED // 4)
    return [*seeds, *(FIRST_WRITE_OFF_SEED + seed for seed in chosen)]


def draw_write_off_case(seed: int) -> Case:
    """Every fault ends, and only the operator retires a station. The load lasts into the cut."""
    case, rng = draw_case(seed), Random(f"write-offs/{seed}")
    inducts = rng.choice((2, 3, 4, 4, 4, 5, 5, 6, 6, 6, 7))
    mirrors = rng.randrange(1, inducts) if seed in MIRROR_WRITE_OFF_SEEDS else 0
    while len((floor := draw_floor(rng, (6, 32), (3, 12))).inducts) != inducts - mirrors:
        pass
    scenario = case.scenario
    retention_s = rng.choice((SHORT_RETENTION_S, SHORT_RETENTION_S, _LONG_RETENTION_S))
    scenario = replace(
        scenario,
        duration_s=scenario.duration_s * 2,
        battery=None,
        stations=replace(scenario.stations, queue=rng.choice((2, 16, 16)), retention_s=retention_s),
        fault=tuple(fault for fault in scenario.fault if fault.for_s is not None),
    )
    config = replace(case.config, client=replace(case.config.client, retire_after_s=math.inf))
    return dataclasses.replace(
        case,
        scenario=scenario,
        floor=floor,
        config=config,
        retires_rashly=False,
        mirrors=mirrors,
        slow_transfers=rng.random() < 0.3,
    )


class WriteOffOperator:
    def __init__(self, simulation: Simulation, case: Case, counts: Counter[str]) -> None:
        self._simulation = simulation
        self._counts = counts
        self._rng = rng = case.scenario.rng("write-offs")
        inducts, after = list(simulation.fleet_setup.ledger_stations), simulation.timeline.after
        size = min(len(inducts), REPLICAS)
        # Mostly they are enough to commit by themselves. Otherwise they are just enough to be missed.
        can_go_on = commit_size(size) < size and rng.random() < 0.7
        fewest = commit_size(size) if can_go_on else size - commit_size(size) + 1
        self.far = rng.sample(inducts, rng.choice((fewest, rng.randint(fewest, len(inducts) - 1))))
        self.near = [induct for induct in inducts if induct not in self.far]
        ejects = simulation.fleet_setup.ejects[len(self.near) == 1 :]  # one that hears nobody retires nobody
        self._far_ejects = [eject for eject in ejects if rng.random() < 0.5]
        self.written_off: set[NodeId] = set()
        self.deserter: NodeId | None = None
        """The station in service that has joined the written-off, with a disk that doesn't know of that."""
        self.cut_at_s = rng.uniform(3, case.scenario.duration_s / 2)
        self.heals_at_s = self.cut_at_s + rng.uniform(*rng.choice(((15, 40), (40, 100))))
        after(ms_of(self.cut_at_s), self._cut)
        for induct in self.far:
            after(ms_of(self.cut_at_s + rng.uniform(0, 8)), partial(self._write_off, induct))
        for induct in self.near if rng.random() < 0.7 else ():
            after(ms_of(self.cut_at_s + rng.uniform(10, 20)), partial(self.accept_loss, induct))
        if len(self.near) > 1 and rng.random() < 0.4:
            after(ms_of(rng.uniform(self.cut_at_s + 10, self.heals_at_s)), self._desert)
        if rng.random() < 0.3:
            after(ms_of(rng.uniform(self.cut_at_s, self.heals_at_s)), self._cut_the_power)

    def accept_loss(self, induct: NodeId) -> None:
        ask(self._simulation, induct, _accept_loss, lambda answer: None)

    def _cut(self) -> None:
        side = [*self.far, *self._far_ejects, *filter(None, [self.deserter])]
        self._simulation.split_wire(side, self.heals_at_s - self._simulation.timeline.now)

    def _write_off(self, induct: NodeId) -> None:
        def request(station: InductNode, now: float, reply: Reply) -> None:
            station.requests.retire(induct, now, reply, accept_loss=True)

        def on_answer(answer: TaskResponse | None) -> None:
            if answer and answer.code is StatusCode.OK:
                self._counts["operator: write-off behind a cut"] += 1
                self.written_off.add(induct)
            elif self._simulation.timeline.now < self.heals_at_s:
                self._simulation.timeline.after(_ASK_AGAIN_MS, partial(self._write_off, induct))

        ask(self._simulation, self._rng.choice(self.near), request, on_answer)

    def _desert(self) -> None:
        simulation, induct = self._simulation, self._rng.choice(self.near)
        if len(self.written_off) == len(self.far) and simulation.physics.active_faults.running(induct):
            self._counts["operator: another disk joins the written-off"] += 1
            self.deserter = induct
            simulation.fleet.disks[induct].suffer(self._rng.choice(_OTHER_DISKS))
            simulation.inject(FaultSpec(kind="crash", for_s=0.5), [induct])
            self._cut()

    def _cut_the_power(self) -> None:
        simulation, side = self._simulation, self._rng.choice((self.far, self.near, [*self.far, *self.near]))
        if running := list(filter(simulation.physics.active_faults.running, side)):
            self._counts["fault: power cut during a write-off"] += 1
            simulation.inject(FaultSpec(kind="crash", for_s=self._rng.uniform(0.1, 20)), running)


def _accept_loss(station: InductNode, now: float, reply: Reply) -> None:
    station.requests.accept_loss(now, reply)
