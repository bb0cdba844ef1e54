"""An operator who evacuates induct stations, for the seeds from 700,000,000 to 799,999,999.

A station falls silent, often in the middle of a loading. It has crashed, or is only paused or cut off. The
operator asks its mirrors to evacuate it, at times just as it comes back, and staff take most of the cancelled
parcels off its belt. The checker then finds any that was picked up all the same.
"""

import dataclasses
import math
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from random import Random

from msgspec.structs import replace

from skerry.induct import InductNode
from skerry.model.node_names import NodeId
from skerry.model.requests import EvacuationReport
from skerry.model.tasks import NO_STAMP, WRITE_LIFE_S, StatusCode
from skerry_testbed.fuzz.answer_witness import AnswerWitness
from skerry_testbed.fuzz.random_scenario import DISK_FATES, SMALL_FLOOR, Case, draw_case, draw_floor
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.scenario import FaultKind, FaultSpec, StationsSpec

EVACUATION_SEEDS = range(700_000_000, 800_000_000)

_INDUCTS = 4, 4, 4, 5, 5, 6, 6, 7  # fewer commit nothing without their owner
_SILENCES: tuple[FaultKind | None, ...] = ("crash", "crash", "pause", "wire_cut", None)  # None: a split wire
_ASK_AGAIN_MS = 300
_AIM_MS = 5000


def with_evacuations(seeds: Sequence[int], among: range) -> list[int]:
    """These seeds, and one with evacuations for every eighth of `among` that is in the first range."""
    chosen = (seed for seed in among if seed % 8 == 7 and 0 <= seed < len(EVACUATION_SEEDS))
    return [*seeds, *(EVACUATION_SEEDS[seed] for seed in chosen)]


def draw_evacuation_case(seed: int) -> Case:
    """Every fault ends, and nobody is retired."""
    rng = Random(f"evacuations/{seed}")
    inducts = rng.choice(_INDUCTS)
    while len((floor := draw_floor(rng, *SMALL_FLOOR)).inducts) != inducts:
        pass
    case = draw_case(seed, floor)
    stations = replace(case.scenario.stations, retention_s=StationsSpec().retention_s)
    scenario = replace(
        case.scenario,
        duration_s=case.scenario.duration_s * 1.5,
        battery=None,
        stations=replace(stations, belt="fifo") if rng.random() < 0.3 else stations,
        fault=tuple(fault for fault in case.scenario.fault if fault.for_s is not None),
    )
    config = replace(case.config, client=replace(case.config.client, retire_after_s=math.inf))
    return dataclasses.replace(case, scenario=scenario, config=config, retires_rashly=False)


class EvacuationOperator:
    def __init__(
        self, simulation: Simulation, case: Case, witness: AnswerWitness, counts: Counter[str]
    ) -> None:
        self._simulation = simulation
        self._witness = witness
        self._counts = counts
        self._rng = rng = case.scenario.rng("evacuations")
        self._is_aiming = False
        self._asked_for: set[str] = set()
        for _ in range(rng.randint(2, 4)):
            simulation.timeline.after(rng.randrange(1, ms_of(case.scenario.duration_s) - _AIM_MS), self._aim)

    def on_belt(self, induct: NodeId) -> None:
        """That station's belt admits a parcel, or is ordered to load one."""
        if self._is_aiming and self._rng.random() < 0.3:
            self._is_aiming = False
            delay_ms = self._rng.randint(1, self._rng.choice((4, 12, 100, 2000)))
            self._simulation.timeline.after(delay_ms, partial(self._silence, induct))

    def _aim(self) -> None:
        self._is_aiming = True
        self._simulation.timeline.after(_AIM_MS, self._strike_unaimed)

    def _strike_unaimed(self) -> None:
        if self._is_aiming:
            self._is_aiming = False
            belts = self._simulation.physics.parcels.belts
            self._silence(max(self._simulation.fleet_setup.inducts, key=lambda induct: len(belts[induct])))

    def _silence(self, induct: NodeId) -> None:
        simulation, rng, now = self._simulation, self._rng, self._simulation.timeline.now
        if (
            not simulation.physics.active_faults.running(induct)
            or now > simulation.fleet_setup.scenario.duration_s
        ):
            return
        kind, asks_after_s = rng.choice(_SILENCES), rng.uniform(0.01, rng.choice((0.5, 6)))
        for_s = asks_after_s + rng.uniform(*rng.choice(((0.4, 2.5), (2.5, 8), (8, 25))))
        if kind:
            disk = rng.choice(DISK_FATES) if kind == "crash" else "kept"
            simulation.inject(FaultSpec(kind=kind, for_s=for_s, disk=disk), [induct])
        elif not simulation.wire_is_split:
            simulation.split_wire([induct], for_s)
        simulation.timeline.after(ms_of(asks_after_s), partial(self._evacuate, induct, now + for_s))

    def _evacuate(self, induct: NodeId, until_s: float) -> None:
        simulation, sent_s = self._simulation, self._simulation.timeline.now
        mirror = self._rng.choice(simulation.fleet.mirrors[induct])
        for arrival in simulation.client.arrivals:
            is_meant = arrival.induct == induct and arrival.at_s <= sent_s + WRITE_LIFE_S
            if is_meant and arrival.task not in self._asked_for:
                self._asked_for.add(arrival.task)
                simulation.writer.write(events.Cancel(arrival.task))

        node = simulation.hosts[mirror].node
        stamp = node.requests.stamps.latest if isinstance(node, InductNode) else NO_STAMP

        def request(station: InductNode, now: float, reply: Callable[[EvacuationReport], None]) -> None:
            """However late it comes, it is for the station to find that its stamp has expired."""
            station.requests.evacuate(induct, now, reply, stamp)

        def on_report(report: EvacuationReport | None) -> None:
            self._counts[f"evacuation: {report.code if report else 'no answer'}"] += 1
            if report and report.code is StatusCode.OK:
                self._witness.on_shown(
                    "report of an evacuation", mirror, sent_s, report.cancelled + report.in_doubt
                )
                self._clear_belt(induct, report)
            is_done = report and report.code is StatusCode.OK and self._rng.random() < 0.7
            if not is_done and simulation.timeline.now < until_s:
                simulation.timeline.after(_ASK_AGAIN_MS, partial(self._evacuate, induct, until_s))

        ask(simulation, mirror, request, on_report)

    def _clear_belt(self, induct: NodeId, report: EvacuationReport) -> None:
        physics = self._simulation.physics
        self._counts["evacuation: tasks cancelled"] += len(report.cancelled)
        self._counts.update(f"evacuation: in doubt, {status.state}" for status in report.in_doubt)
        cancelled = {status.task for status in report.cancelled}
        for label in physics.scan(induct) if self._rng.random() < 0.7 else ():
            if label.task in cancelled:
                physics.divert(induct, label.task, self._simulation.timeline.now)
            elif self._simulation.fleet_setup.scenario.stations.belt == "fifo":
                break  # the world's belts of that kind give up only their heads
