"""One run on virtual time.

Each millisecond that has anything to do goes: faults, vehicle reports, dock and wire messages and the link
tick, the client, then radio frames and timers. Nodes take no time to think and disks none to write.
"""

from collections.abc import Callable
from functools import partial

from skerry.history import History, MemoryWriter, Writer, events
from skerry.hub.floor import Floor
from skerry.hub.names import NodeId
from skerry.hub.ports import VehicleState
from skerry.hub.strategy import Strategy
from skerry.sim.exchange import Exchange
from skerry.sim.fleet import Fleet, Rules
from skerry.sim.hazards import Hazards, PowerCut
from skerry.sim.network import Network
from skerry.sim.timeline import Timeline, ms_of
from skerry.world.cast import Cast
from skerry.world.chronicle import Chronicle
from skerry.world.client import Client, drained
from skerry.world.facts import Fact, Hit
from skerry.world.faults import Faults
from skerry.world.links import TICK_S, Links
from skerry.world.load import Load
from skerry.world.physics import Physics
from skerry.world.scenario import FaultSpec, Scenario

__all__ = ["Rules", "Simulation", "simulate"]

_AMOUNTS_EVERY_S = 5


class Simulation:
    def __init__(
        self,
        cast: Cast,
        strategy: Strategy,
        writer: Callable[[Callable[[], float]], Writer],
        rules: Rules | None = None,
        hazards: Hazards | None = None,
    ) -> None:
        """`writer` makes the history's writer from the true clock."""
        rules = rules or Rules()
        self.cast = cast
        self.timeline = Timeline()
        self.writer = writer(self.timeline.clock)
        self.load = Load(cast)
        self.physics = Physics(cast, self._tell)
        self._hazards = hazards or Hazards()
        self._strategy = strategy
        self._chronicle = Chronicle(cast, self.writer)
        self._faults = Faults(cast, self.load)
        self._links = Links(cast)
        self._network = Network(self.physics, self.timeline, self._hazards, self._cut_power)
        self.hosts = self._network.hosts
        self.fleet = Fleet(
            self.physics, self._network, self.timeline, self.writer, strategy, rules, self._hazards
        )
        self.client = Client(self.load, self.fleet.mirrors, self.writer, rules.client)

    def run(
        self,
        drain_s: float | None = None,
        each_second: Callable[[int], None] | None = None,
        linger_s: int = 0,
    ) -> bool:
        """Says whether the run drained, and stayed so for `linger_s`. `drain_s` overrides the scenario's."""
        scenario, timeline = self.cast.scenario, self.timeline
        end_s = scenario.duration_s + (scenario.drain_s if drain_s is None else drain_s)
        self.start()
        done, second, idle_s = False, 0, 0
        while not done and timeline.now < end_s:
            second += 1
            self.run_until(min(second, end_s))
            self._chronicle.positions(self.physics, timeline.now)
            if second % _AMOUNTS_EVERY_S == 0:
                self._record_amounts()
            if each_second:
                each_second(second)
            idle = drained(timeline.now, self.client, self._faults, self.physics)
            idle_s = (
                idle_s + 1 if idle and not (self._hazards.requests_held() or self._network.far_side) else 0
            )
            done = idle_s > linger_s
        self.client.read_all(timeline.now)
        while not self.client.finished:
            self.run_until(timeline.now + TICK_S)
        if second % _AMOUNTS_EVERY_S:
            self._record_amounts()
        self.writer.write(events.End(drained=done or drain_s is None or drain_s >= scenario.drain_s))
        return done

    def start(self) -> None:
        self._chronicle.start(self._strategy.name, "sim", self.fleet.induct_rules)
        self._chronicle.batteries(self.physics, 0.0)
        self._tick()
        for node in self.cast.nodes:
            self.fleet.boot(node)

    def run_until(self, until_s: float) -> None:
        timeline, physics, faults, client = self.timeline, self.physics, self._faults, self.client
        calls, run_network, until_ms = timeline.calls, self._network.run, ms_of(until_s)
        while timeline.ms < until_ms:
            fault_s, report_s, request_s = faults.next_s, physics.next_s, client.next_s
            ms = timeline.advance(ms_of(min(until_s, fault_s, report_s, request_s)))
            now = timeline.now
            if fault_s <= now:
                for hit in faults.due(now, physics, self.fleet.claiming):
                    self._suffer(hit)
            if report_s <= now:
                for robot, state in physics.reports(now):
                    self._report(robot, state)
            for call in calls.pop(ms, ()):
                call()
            if request_s <= now:
                for request in client.due(now):
                    Exchange(
                        request, client, self.hosts[request.to], physics.health, timeline, self._hazards
                    ).start()
            run_network(ms)

    def strike(self, fault: FaultSpec, nodes: list[NodeId]) -> None:
        """A fault that is not in the scenario, now, on nodes that are running."""
        self._suffer(self._faults.strike(fault, nodes, self.timeline.now))

    def split_wire(self, side: list[NodeId], for_s: float) -> None:
        """Parts these stations from the others. Clients and docks are not affected. One split at a time."""
        others = [node for node in (*self.cast.inducts, *self.cast.ejects) if node not in side]

        def set_split(on: bool) -> None:
            self._network.far_side = frozenset(side if on else ())
            self.writer.write(events.Apart(side, on, others))

        set_split(True)
        self.timeline.after(ms_of(for_s), partial(set_split, False))

    def _report(self, robot: NodeId, state: VehicleState) -> None:
        deliver = partial(self.hosts[robot].call, lambda node, now: node.on_vehicle(state, now))
        if self._hazards.report_lag_ms:
            self.timeline.after(self._hazards.report_lag_ms, deliver)
        else:
            deliver()

    def _cut_power(self, node: NodeId, cut: PowerCut) -> None:
        self.strike(cut.fault, [node])

    def _suffer(self, hit: Hit) -> None:
        self._tell(hit)
        self.physics.apply(hit)
        self.client.apply(hit)
        stops_nodes = hit.kind in ("crash", "pause")
        if stops_nodes and hit.on:
            self.fleet.stop(hit)
        self._relink()
        if stops_nodes and not hit.on:
            self.fleet.start(hit)

    def _tell(self, fact: Fact) -> None:
        self._links.apply(fact)
        self._chronicle.fact(fact)

    def _tick(self) -> None:
        self._relink()
        self.timeline.after(ms_of(TICK_S), self._tick)

    def _relink(self) -> None:
        mesh = self._links.at(self.timeline.now)
        self._network.air.tune(mesh)
        self._chronicle.groups(mesh)

    def _record_amounts(self) -> None:
        self._chronicle.driven(self.physics, self.timeline.now)
        self._chronicle.batteries(self.physics, self.timeline.now)
        self.writer.write(self._network.traffic())


def simulate(
    scenario: Scenario,
    strategy: Strategy,
    drain_s: float | None = None,
    *,
    floor: Floor | None = None,
    rules: Rules | None = None,
) -> History:
    """Runs a scenario and gives its history, with no files. `floor` stands in for the scenario's map."""
    simulation = Simulation(Cast(scenario, floor or scenario.read_floor()), strategy, MemoryWriter, rules)
    simulation.run(drain_s)
    assert isinstance(simulation.writer, MemoryWriter)
    return simulation.writer.history()
