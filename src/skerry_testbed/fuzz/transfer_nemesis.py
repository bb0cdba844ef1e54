"""The nemesis for seeds that aim at transfers. Their vehicles, belts and chutes have sensors or not.

It sets traps at each step of a transfer: a signal, a write of the belt's or the deck's file, or the end of a
lift. One that springs strikes the node that took the step, the other end, or both. Each fault that keeps a
vehicle from telling what became of a transfer is recorded, as the checker excuses nothing without evidence.
"""

from collections.abc import Sequence
from functools import partial
from itertools import count
from random import Random

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.nemesis import Nemesis
from skerry_testbed.fuzz.random_scenario import DISK_FATES, outage_s
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.failpoints import Port, PowerCut
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.hardware import Sensors
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import DiskFate, FaultKind, FaultSpec

FIRST_SEED = 100_000_000
"""The first of this nemesis's seeds. Those below keep the cases that they have always had."""

_REPAIR_AFTER_S = 40.0
_STEPS: tuple[tuple[Kind, Port], ...] = (
    (Kind.INDUCT, "Ask"),
    (Kind.EJECT, "Ask"),
    (Kind.ROBOT, "Held"),
    (Kind.ROBOT, "Held"),
    (Kind.INDUCT, "Go"),
    (Kind.EJECT, "Go"),
    (Kind.ROBOT, "Begun"),
    (Kind.ROBOT, "lift"),
    (Kind.ROBOT, "Ended"),
    (Kind.INDUCT, "file"),
    (Kind.ROBOT, "file"),
)
_STRIKES = (
    "it crashes",
    "it crashes",
    "the other end crashes",
    "both crash",
    "it pauses",
    "the other end pauses",
    "signals_lost",
    "lift_fails",
    "the disk fails",
)


def with_slow_transfers(seeds: Sequence[int]) -> list[int]:
    """These seeds, and one of this nemesis's for every second of those that are not."""
    return [*seeds, *(FIRST_SEED + seed for seed in seeds if seed % 2 and 0 <= seed < FIRST_SEED)]


class TransferNemesis(Nemesis):
    least_sensor_share = 0.0  # of the vehicles, which sense their loads

    def __init__(self, rng: Random) -> None:
        super().__init__(rng)
        self._links["interlock"] = self._link_faults()
        self._with_sensors = rng.choice((1, 1, 0.5, 0))  # the share of the vehicles
        self._with_scanners = rng.choice((0, 0, 0.5, 1))  # and of the stations, and of those vehicles' decks
        self._partners: dict[NodeId, NodeId] = {}  # with whom each node last exchanged a signal
        self._loses_deck_files = rng.random() < 0.3
        self._until_s: dict[tuple[str, NodeId], float] = {}  # of each vehicle's faults
        self._numbers = count(-100, -1)

    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        super().attach(simulation, bound)
        rng, fleet_setup = self._rng, simulation.fleet_setup
        for _ in range(rng.choice((1, 2, 4, 8))):
            kind, port = rng.choice(_STEPS)
            at_ms = rng.randrange(ms_of(fleet_setup.scenario.duration_s))
            simulation.timeline.after(at_ms, partial(self.set_trap, fleet_setup.of_kind[kind], port))

    def touch(self, node: NodeId, port: Port) -> None:
        """A deck's file is also written as the vehicle drives, which is no step of a transfer."""
        if port != "file" or self._is_at_a_station(node):
            super().touch(node, port)

    def signal_delays_ms(self, robot: NodeId) -> Sequence[int]:
        return () if self._suffers("signals_lost", robot) else self.delays_ms("interlock")

    def lift_fails(self, robot: NodeId) -> bool:
        return self._suffers("lift_fails", robot)

    def on_signal(self, sender: NodeId, to: NodeId) -> None:
        self._partners[sender], self._partners[to] = to, sender

    def sensors(self, node: NodeId) -> Sensors:
        draw = self._rng.random
        load = draw() < max(self._with_sensors, self.least_sensor_share)
        scanner, gate = (draw() < self._with_scanners for _ in range(2))
        has = {"robot": {"load sensor": load}, "induct": {"scanner": scanner, "sensor": gate}}
        kind = kind_of(node).name.lower()
        for sensor, has_it in has.get(kind, {"sensor": gate}).items():
            self.counts[f"hardware: {kind} with{'' if has_it else ' no'} {sensor}"] += 1
        return Sensors(load, load_name=bool(node % 2), label=scanner, scanner=scanner, gate=gate)

    def disk_after(self, node: NodeId, crash: FaultChange) -> DiskFate:
        if kind_of(node) is Kind.ROBOT and not self._has_load_sensor(node):
            self._begin("no_sensor", node, 0.0)
        return super().disk_after(node, crash)

    def on_moved_in_a_lift(self, robot: NodeId) -> None:
        self._begin("moved_in_a_lift", robot, 0.0)

    def loses_deck_file(self, robot: NodeId, fate: DiskFate) -> bool:
        """Without a sensor, no driver can tell that the file is wrong about the load (docs/hardware.md)."""
        physics = self._simulation.physics
        stays_true = fate == "empty" and not (
            physics.parcels.deck(robot) or physics.lifts.is_under_way(robot)
        )
        if lost := self._loses_deck_files and (self._has_load_sensor(robot) or stays_true):
            self._begin("deck_file_lost", robot, 0.0)
        return lost

    def _has_load_sensor(self, robot: NodeId) -> bool:
        return self._simulation.fleet.hardware.world.sensors[robot].load

    def _is_at_a_station(self, node: NodeId) -> bool:
        physics, now = self._simulation.physics, self._simulation.timeline.now
        if node >= Kind.INDUCT:
            return True
        return physics.fleet_setup.floor.station_at(physics.bodies.cell(node, now)) is not None

    def _stops_work(self, node: NodeId) -> bool:
        """A vehicle starts no lift that it can't write down."""
        return True

    def _spring(self, node: NodeId, port: Port) -> None:
        if all(port != step for _, step in _STEPS):
            return super()._spring(node, port)
        rng, simulation, other = self._rng, self._simulation, self._partners.get(node)
        if other is None or simulation.timeline.now > simulation.fleet_setup.scenario.duration_s:
            return None
        strike = rng.choice(_STRIKES)
        self.counts[f"transfer struck at: {port}"] += 1
        self.counts[f"transfer struck by: {strike}"] += 1
        if strike in ("the other end crashes", "both crash"):
            self._stop_soon(other, "crash")
        if strike in ("it crashes", "both crash"):
            raise PowerCut(self._outage("crash"))
        if strike in ("it pauses", "the other end pauses"):
            self._stop_soon(node if strike == "it pauses" else other, "pause")
        elif strike == "the disk fails":
            self._fail_disk(next(self._numbers), node)
        elif strike in ("signals_lost", "lift_fails"):
            self._begin(strike, robot := min(node, other), for_s := outage_s(rng))
            if strike == "lift_fails" and for_s > _REPAIR_AFTER_S:
                simulation.timeline.after(ms_of(for_s), partial(self._restart, robot))
        return None

    def _outage(self, kind: FaultKind) -> FaultSpec:
        disk = self._rng.choice(DISK_FATES) if kind == "crash" else "kept"
        return FaultSpec(kind=kind, for_s=outage_s(self._rng), disk=disk)

    def _stop_soon(self, node: NodeId, kind: FaultKind) -> None:
        """A node can't be stopped from outside in the middle of a step."""

        def stop() -> None:
            if self._simulation.physics.active_faults.running(node):
                self._simulation.inject(self._outage(kind), [node])

        self._simulation.timeline.after(1, stop)

    def _restart(self, robot: NodeId) -> None:
        """Whoever has mended a vehicle's lift restarts its robot, which may have given up lifting."""
        if self._simulation.physics.active_faults.running(robot):
            self._simulation.inject(FaultSpec(kind="crash", for_s=0.5), [robot])

    def _begin(self, kind: str, robot: NodeId, for_s: float) -> None:
        timeline, write = self._simulation.timeline, self._simulation.writer.write
        number = next(self._numbers)
        self._until_s[kind, robot] = max(self._until_s.get((kind, robot), 0.0), timeline.now + for_s)
        write(events.Fault(number, kind, [robot]))
        timeline.after(ms_of(for_s), lambda: write(events.FaultEnd(number)))

    def _suffers(self, kind: str, robot: NodeId) -> bool:
        return self._simulation.timeline.now < self._until_s.get((kind, robot), 0.0)
