"""Faults finer than a scenario can name.

A *trap* is set for one port of one kind of node, and cuts the power at one of that port's next few effects,
just before it or just after. Drawing the port first gives a belt or a chute, which act seldom, the same
chance as a radio. A node that was trapped may be trapped again while it recovers.
"""

from collections import Counter
from collections.abc import Container, Sequence
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Literal

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.tasks import StatusCode, TaskResponse
from skerry_testbed.fuzz.answer_witness import AnswerWitness
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.drain_operator import DrainOperator
from skerry_testbed.fuzz.evacuation_operator import EvacuationOperator
from skerry_testbed.fuzz.late_copies import LateCopies
from skerry_testbed.fuzz.random_scenario import DISK_FATES, SHARE_NOTICED, Case, outage_s
from skerry_testbed.fuzz.write_off_witness import WriteOffWitness
from skerry_testbed.history import events
from skerry_testbed.sim import Failpoints, Simulation
from skerry_testbed.sim.failpoints import Port, PowerCut
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import DiskFate, FaultSpec

_TRAPS: tuple[tuple[Kind, Port], ...] = (
    (Kind.ROBOT, "radio"),
    (Kind.ROBOT, "dock"),
    (Kind.ROBOT, "vehicle"),
    (Kind.ROBOT, "disk"),
    (Kind.INDUCT, "radio"),
    (Kind.INDUCT, "dock"),
    (Kind.INDUCT, "wire"),
    (Kind.INDUCT, "client"),
    *((Kind.INDUCT, "belt"),) * 2,
    *((Kind.INDUCT, "disk"),) * 3,
    (Kind.EJECT, "dock"),
    (Kind.EJECT, "wire"),
    (Kind.EJECT, "chute"),
    (Kind.EJECT, "disk"),
)

_SHARE_WITH_WIRE_SPLIT = 0.25
_SHAKEN_MS = 600
_SHARE_WITH_BLACKOUT = 0.25


@dataclass(slots=True)
class _Trap:
    nodes: Container[NodeId]
    touches: int  # until it springs


@dataclass(frozen=True, slots=True)
class _LinkFaults:
    loss: float = 0.0
    repeats: float = 0.0
    jitter_ms: int = 0
    strays: float = 0.0  # the share that comes seconds late, as a replay would


class Nemesis(Failpoints):
    def __init__(self, rng: Random) -> None:
        self.counts: Counter[str] = Counter()
        self.late_copies: LateCopies | None = None
        self.witness: AnswerWitness | WriteOffWitness | None = None
        self.drains: DrainOperator | None = None
        self.evacuations: EvacuationOperator | None = None
        self.ages_s: Sequence[float] = ()
        self.belt_delay_ms = 0
        self.loses_parcels = True  # if it is of a kind that does
        self._shaken_until_ms = 0
        self._rng = rng
        self._longest_sync_ms = self._saves_to_blackout = 0
        self._traps: dict[Port, list[_Trap]] = {}
        self._failing: dict[NodeId, float] = {}  # the share of commits that fail
        self._links = {"dock": self._link_faults(), "wire": self._link_faults()}
        self.report_lag_ms = rng.choice((0, 0, 3, 80))

    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        """Schedules its faults. Like a scenario's faults, none starts after the duration."""
        self._simulation = simulation
        self._bound = bound
        rng, fleet_setup, after = self._rng, simulation.fleet_setup, simulation.timeline.after
        duration_ms = ms_of(fleet_setup.scenario.duration_s)
        nodes = fleet_setup.of_kind
        self._restores_rng = fleet_setup.scenario.rng("restores")
        self._syncs_rng = fleet_setup.scenario.rng("syncs")
        self._longest_sync_ms = self._syncs_rng.choice((0, 0, 3, 20, 60))
        if self._longest_sync_ms and self._syncs_rng.random() < _SHARE_WITH_BLACKOUT:
            self._saves_to_blackout = self._syncs_rng.randint(1, 6)
        for _ in range(rng.choice((0, 0, 1, 2, 4, 8))):
            kind, port = rng.choice(_TRAPS)
            after(rng.randrange(duration_ms), partial(self.set_trap, nodes[kind], port))
        for number in range(rng.choice((0, 0, 0, 1, 3))):
            node = rng.choice(nodes[rng.choice((Kind.ROBOT, Kind.INDUCT, Kind.INDUCT, Kind.EJECT))])
            after(rng.randrange(duration_ms), partial(self._fail_disk, -1 - number, node))

    def touch(self, node: NodeId, port: Port) -> None:
        if self.evacuations and port == "belt":
            self.evacuations.on_belt(node)
        for trap in self._traps.get(port, ()):
            if node in trap.nodes:
                trap.touches -= 1
                if not trap.touches:
                    self._traps[port].remove(trap)
                    self._spring(node, port)
                    return

    def delays_ms(self, port: Port) -> Sequence[int]:
        link, rng = self._links[port], self._rng
        if rng.random() < link.loss:
            return ()
        if port == "wire" and self._shaken_until_ms and self._simulation.timeline.ms < self._shaken_until_ms:
            return [1 + rng.choice((0, rng.randrange(_SHAKEN_MS)))]
        return [
            1 + int(rng.random() * (15_000 if rng.random() < link.strays else link.jitter_ms))
            for _ in range(2 if rng.random() < link.repeats else 1)
        ]

    def shake_wire(self) -> None:
        """For a moment, half of the messages are so late that an eject station asks the mirrors too."""
        self.counts["fault: shaken wire"] += 1
        self._shaken_until_ms = self._simulation.timeline.ms + _SHAKEN_MS

    def admit_delay_ms(self) -> int:
        return self._rng.randrange(self.belt_delay_ms) if self.belt_delay_ms else 0

    def requests_held(self) -> int:
        return sum(sender.held for sender in (self.late_copies, self.drains) if sender)

    def on_answer(self, request: Request, answer: TaskResponse | None, sent_s: float) -> None:
        if self.witness:
            self.witness.on_answer(request, answer, sent_s)
        if answer and answer.code is StatusCode.SAVED:
            self._saves_to_blackout -= 1
            if not self._saves_to_blackout:
                self._simulation.timeline.after(1, self._black_out)

    def _black_out(self) -> None:
        """Every induct station loses what it has not synced, so no mirror hides a hasty acknowledgement."""
        simulation, fleet_setup = self._simulation, self._simulation.fleet_setup
        running = list(filter(simulation.physics.active_faults.running, fleet_setup.inducts))
        if running and simulation.timeline.now <= fleet_setup.scenario.duration_s:
            self.counts["power cut: every induct station, just after a save"] += 1
            simulation.inject(FaultSpec(kind="crash", for_s=self._syncs_rng.uniform(0.1, 3)), running)

    def age_s(self, node: NodeId) -> float:
        """Not of a carrier, whose patience would seem to have run out."""
        is_free = node < Kind.INDUCT and not self._simulation.physics.parcels.deck(node)
        if age_s := self._rng.choice(self.ages_s) if self.ages_s and is_free else 0.0:
            self.counts["logical clock: far ahead"] += 1
        return age_s

    def holds_back(self, request: Request) -> bool:
        return self.late_copies is not None and self.late_copies.holds_back(request)

    def commit(self, node: NodeId) -> Literal["written", "failed", "failed but written"]:
        if node not in self._failing or self._rng.random() >= self._failing[node]:
            return "written"
        self.counts[f"failed commit: {kind_of(node).name.lower()}"] += 1
        return "failed" if self._rng.random() < 0.5 else "failed but written"

    def sync_ms(self, node: NodeId) -> int:
        return self._longest_sync_ms and self._syncs_rng.randint(1, self._longest_sync_ms)

    def on_unsynced_loss(self, node: NodeId) -> None:
        self.counts["power cut: unsynced commit lost"] += 1

    def old_disk_s(self) -> float:
        """Faults end within a minute, so a disk of a scenario's age would always be an empty one."""
        rng = Random(self._simulation.timeline.ms)
        return rng.uniform(0, rng.choice((0.1, 3, 30)))

    def disk_after(self, node: NodeId, crash: FaultChange) -> DiskFate:
        """Most disks that go back do so unnoticed, which is the harder case."""
        is_noticed = crash.disk == "old" and self._restores_rng.random() < SHARE_NOTICED
        return self._bound.allow(node, "backup" if is_noticed else crash.disk)

    def _link_faults(self) -> _LinkFaults:
        choice = self._rng.choice
        if choice((True, False)):
            return _LinkFaults()
        return _LinkFaults(choice((0, 0.02, 0.2)), choice((0, 0.2)), choice((0, 5, 100)), choice((0, 0.03)))

    def set_trap(self, nodes: Container[NodeId], port: Port) -> None:
        self._traps.setdefault(port, []).append(_Trap(nodes, self._rng.randint(1, 6)))

    def _spring(self, node: NodeId, port: Port) -> None:
        rng, simulation = self._rng, self._simulation
        if simulation.timeline.now > simulation.fleet_setup.scenario.duration_s:
            return
        self.counts[f"power cut at a port: {kind_of(node).name.lower()} {port}"] += 1
        if rng.random() < 0.3:
            self.set_trap((node,), rng.choice([port for kind, port in _TRAPS if kind is kind_of(node)]))
        for_s = min(outage_s(rng), outage_s(rng))
        raise PowerCut(FaultSpec(kind="crash", for_s=for_s, disk=rng.choice(DISK_FATES)))

    def _stops_work(self, node: NodeId) -> bool:
        """A station that can't write a task or a receipt is out of service. A robot gets no such excuse."""
        return kind_of(node) is not Kind.ROBOT

    def _fail_disk(self, number: int, node: NodeId) -> None:
        write = self._simulation.writer.write
        self._failing[node] = self._rng.choice((0.3, 1.0))
        write(events.Fault(number, "failing_disk", [node] if self._stops_work(node) else []))

        def repair() -> None:
            self._failing.pop(node, None)
            write(events.FaultEnd(number))

        self._simulation.timeline.after(self._rng.randrange(15_000), repair)


def plan_wire_split(simulation: Simulation, case: Case, counts: Counter[str]) -> None:
    """Splits the stations' wire in two, often for longer than any timeout, and then heals it. Not where a
    station is lost, since an operator who retires one across a split has a loss to accept."""
    rng, fleet_setup = case.scenario.rng("wire split"), simulation.fleet_setup
    if case.loses_a_station or rng.random() >= _SHARE_WITH_WIRE_SPLIT * (2 if case.cross_examined else 1):
        return
    side = rng.sample(fleet_setup.inducts, max(len(fleet_setup.inducts) // 2, 1))
    side += [eject for eject in fleet_setup.ejects if rng.random() < 0.5]
    for_s = rng.uniform(*rng.choice(((0.5, 5), (5, 40), (40, 120), (40, 120))))

    def split() -> None:
        if simulation.wire_is_split:
            return
        counts["fault: wire split"] += 1
        if simulation.physics.carriers():
            counts["fault: wire split, with parcels on their way"] += 1
        simulation.split_wire(side, for_s)

    simulation.timeline.after(rng.randrange(ms_of(case.scenario.duration_s)), split)
