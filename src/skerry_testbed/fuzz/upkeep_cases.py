"""The seeds that have the small troubles of a site's daily upkeep, besides the faults of `belt_cases`.

Belts and chutes have `controllers`, and each sensor is drawn by itself. Nodes are restarted in order, as by
SIGTERM, often in the middle of a transfer. The link between two stations is cut, in one direction or both,
while each still reaches all the others.
"""

import dataclasses
from collections.abc import Sequence
from functools import partial
from random import Random

from msgspec.structs import replace

from skerry.eject import EjectNode
from skerry.model.node_names import Kind, NodeId, kind_of, prefix_of
from skerry.model.ports import NodeContext
from skerry.transfer.hardware import Conveyor
from skerry_testbed.fuzz.belt_cases import BeltNemesis, for_the_belts
from skerry_testbed.fuzz.controllers import Controller
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.random_scenario import Case, outage_s
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.node_process import Steps
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.emulated_hardware import EmulatedConveyor
from skerry_testbed.world.hardware import Sensors
from skerry_testbed.world.scenario import FaultSpec

UPKEEP_SEEDS = range(800_000_000, 900_000_000)

_CLOSE_S = 3.0  # for which an eject station's process waits for its unloadings to end
_LOOK_AGAIN_MS = 20


def with_upkeep_cases(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every fourth plain one."""
    chosen = (seed for seed in plain if seed % 4 == 1 and 0 <= seed < len(UPKEEP_SEEDS))
    return [*seeds, *(UPKEEP_SEEDS[seed] for seed in chosen)]


def for_the_upkeep(case: Case, rng: Random) -> Case:
    """Half have none of the scenario's faults, since each of those excuses something."""
    if rng.random() < 0.5:
        case = dataclasses.replace(case, scenario=replace(case.scenario, fault=()), retires_rashly=False)
    return dataclasses.replace(for_the_belts(case, rng), keeps_its_plan=True)


class UpkeepNemesis(BeltNemesis):
    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        super().attach(simulation, bound)
        rng, setup = self._rng, simulation.fleet_setup
        lags_s, roll_s = rng.choice(((0.0,), (0.0, 0.1, 0.5))), rng.choice((0, 1, 8, 20))
        self._controllers = {
            station: Controller(simulation, station, rng.choice(lags_s), roll_s)
            for station in (*setup.inducts, *setup.ejects)
        }
        self._deferred_until_s: dict[NodeId, float] = {}
        self._stopping: set[NodeId] = set()
        self._stopped_share = rng.choice((0, 0.01, 0.05))  # of the signals' senders
        for trouble, nodes in (
            (self._restart_controller, list(self._controllers)),
            (self._restart_in_order, setup.nodes),
            (self._cut_a_link, setup.stations),
        ):
            for _ in range(rng.choice((0, 1, 2, 4))):
                at_ms = rng.randrange(1, ms_of(setup.scenario.duration_s))
                simulation.timeline.after(at_ms, partial(trouble, rng.choice(nodes)))

    def sensors(self, node: NodeId) -> Sensors:
        shares = (max(0.5, self.least_sensor_share) if one == "load" else 0.5 for one in Sensors._fields)
        sensors = Sensors(*(self._rng.random() < share for share in shares))
        return sensors._replace(tracks=sensors.tracks and kind_of(node) is Kind.INDUCT)

    def driver(self, station: NodeId, hardware: EmulatedConveyor, context: NodeContext) -> Conveyor:
        return self._controllers[station].connect(hardware)

    def defer_stop(self, node: NodeId, for_s: float) -> bool:
        self._deferred_until_s[node] = self._simulation.timeline.now + for_s
        return node in self._stopping

    def on_signal(self, sender: NodeId, to: NodeId) -> None:
        super().on_signal(sender, to)
        timeline = self._simulation.timeline
        is_in_time = timeline.now < self._simulation.fleet_setup.scenario.duration_s
        if is_in_time and self._rng.random() < self._stopped_share:
            timeline.after(1, partial(self._restart_in_order, sender))

    def is_cut(self, sender: NodeId, to: NodeId) -> bool:
        return self._suffers(f"cut from {to}", sender)

    def _restart_controller(self, station: NodeId) -> None:
        for_s = self._rng.choice((outage_s(self._rng), self._rng.uniform(60, 120)))
        self.counts[f"a controller restarted: {prefix_of(station)}"] += 1
        self._controllers[station].restart(for_s)
        self._begin("controller_down", station, for_s)

    def _restart_in_order(self, node: NodeId) -> None:
        """As `runtime/drivers/deferred_sigterm.py` has it."""
        simulation, host = self._simulation, self._simulation.hosts[node]
        incarnation, close_by_s = host.node, simulation.timeline.now + _CLOSE_S
        latest_s = self._deferred_until_s.get(node, 0.0)

        def close(eject: Steps, now: float) -> None:
            nonlocal close_by_s
            if not isinstance(eject, EjectNode) or eject.close(now):
                close_by_s = 0.0

        def try_to_stop() -> None:
            if host.node is incarnation and not host.paused:
                host.call(close)
            self._stopping.discard(node)
            if host.node is None or host.node is not incarnation:
                return
            due_s = max(min(latest_s, self._deferred_until_s.get(node, 0)), close_by_s)
            if host.paused or simulation.timeline.now < due_s:
                self._stopping.add(node)
                simulation.timeline.after(_LOOK_AGAIN_MS, try_to_stop)
            else:
                self.counts[f"orderly restart: {prefix_of(node)}"] += 1
                simulation.writer.write(events.Note(node, "stopped_in_order", {}))
                simulation.inject(FaultSpec(kind="crash", for_s=self._rng.uniform(0.3, 8)), [node])

        if not host.paused:
            try_to_stop()

    def _cut_a_link(self, one: NodeId) -> None:
        simulation, rng, for_s = self._simulation, self._rng, outage_s(self._rng)
        other = rng.choice([station for station in simulation.fleet_setup.stations if station != one])
        if self.is_cut(one, other) or self.is_cut(other, one):
            return
        ways = [(one, other), (other, one)][: rng.randint(1, 2)]
        self.counts[f"fault: one link cut, {'both ways' if ways[1:] else 'one way'}"] += 1
        for sender, to in ways:
            self._until_s[f"cut from {to}", sender] = simulation.timeline.now + for_s
        simulation.writer.write(events.Apart([one], True, [other]))
        simulation.timeline.after(
            ms_of(for_s), lambda: simulation.writer.write(events.Apart([one], False, [other]))
        )

    def requests_held(self) -> int:
        """A run also waits for the end of this nemesis's faults."""
        now = self._simulation.timeline.now
        return super().requests_held() + sum(now < until_s for until_s in self._until_s.values())
