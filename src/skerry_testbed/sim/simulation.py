"""One run on virtual time.

Each millisecond that has anything to do goes: faults, vehicle reports, dock and wire messages and the link
tick, the client, then radio frames and timers. Disks take no time to write, and nodes none to think unless
the run is given a number of cores (`processors.py`).
"""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from skerry.floors.floor import Floor
from skerry.model.node_names import NodeId
from skerry.model.strategy import Strategy
from skerry_testbed.history import History, MemoryWriter, Writer, events
from skerry_testbed.sim.failpoints import Failpoints, PowerCut
from skerry_testbed.sim.fleet import ConfigOverrides, SimFleet
from skerry_testbed.sim.http import SimHttp
from skerry_testbed.sim.network import Network
from skerry_testbed.sim.processors import Cores, Processors
from skerry_testbed.sim.timeline import Timeline, ms_of
from skerry_testbed.world.attendant import Stands
from skerry_testbed.world.fault_schedule import FaultSchedule
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load import Load
from skerry_testbed.world.load_client import LoadClient, drained
from skerry_testbed.world.physical_events import ChuteChanged, Fact, FaultChange
from skerry_testbed.world.radio_links import TICK_S, Links
from skerry_testbed.world.scenario import FaultSpec, Scenario
from skerry_testbed.world.solid_physics import physics_of
from skerry_testbed.world.world_recorder import WorldRecorder

_AMOUNTS_EVERY_S = 5


class Simulation:
    """Joins the world, the nodes and the load's client on one timeline."""

    def __init__(
        self,
        fleet_setup: FleetSetup,
        strategy: Strategy,
        writer: Callable[[Callable[[], float]], Writer],
        config: ConfigOverrides | None = None,
        failpoints: Failpoints | None = None,
        cores: Cores | None = None,
    ) -> None:
        """`writer` makes the history's writer from the true clock."""
        config = config or ConfigOverrides()
        self.fleet_setup = fleet_setup
        self.timeline = Timeline()
        self.writer = writer(self.timeline.clock)
        self.load = Load(fleet_setup)
        self.physics = physics_of(fleet_setup, self._tell)
        self._failpoints = failpoints or Failpoints()
        self._strategy = strategy
        self._world_recorder = WorldRecorder(fleet_setup, self.writer)
        self._faults = FaultSchedule(fleet_setup, self.load)
        self._links = Links(fleet_setup, self.physics)
        self.processors: Processors | None = None
        if cores:
            assert isinstance(self.writer, MemoryWriter), "a turn is priced from the counters as they rise"
            self.processors = Processors(self.timeline, self.writer.counters, cores)
        self._network = Network(
            self.physics, self.timeline, self._failpoints, self._cut_power, self.processors
        )
        self.hosts = self._network.hosts
        self.fleet = SimFleet(
            self.physics, self._network, self.timeline, self.writer, strategy, config, self._failpoints
        )
        self.client = LoadClient(self.load, self.fleet.mirrors, self.writer, config.client)
        physics, stands = self.physics, self.fleet.hardware.world.stands
        self.client.tend(Stands(stands, physics.scan, physics.take_off, physics.picks.keep_in_hand))

    @property
    def wire_is_split(self) -> bool:
        return bool(self._network.far_side)

    def run(
        self,
        drain_s: float | None = None,
        each_second: Callable[[int], None] | None = None,
        linger_s: int = 0,
    ) -> bool:
        """Says whether the run drained, and stayed so for `linger_s`. `drain_s` overrides the scenario's."""
        scenario, timeline = self.fleet_setup.scenario, self.timeline
        end_s = scenario.duration_s + (scenario.drain_s if drain_s is None else drain_s)
        self.start()
        done, second, idle_s = False, 0, 0
        while not done and timeline.now < end_s:
            second += 1
            self.run_until(min(second, end_s))
            self._world_recorder.positions(self.physics, timeline.now)
            if second % _AMOUNTS_EVERY_S == 0:
                self._record_amounts()
            if each_second:
                each_second(second)
            idle = drained(timeline.now, self.client, self._faults, self.physics)
            idle = idle and not (self._failpoints.requests_held() or self.wire_is_split)
            idle_s = idle_s + 1 if idle else 0
            done = idle_s > linger_s
        self.client.read_all(timeline.now)
        while not self.client.finished:
            self.run_until(timeline.now + TICK_S)
        if second % _AMOUNTS_EVERY_S:
            self._record_amounts()
        self._world_recorder.holds(self.physics, timeline.now)
        self.writer.write(events.End(drained=done or drain_s is None or drain_s >= scenario.drain_s))
        return done

    def start(self) -> None:
        self._world_recorder.start(self._strategy.name, "sim", self.fleet.site.induct_config)
        self._world_recorder.hardware(self.fleet.hardware.world)
        self.fleet.deployment.start()
        self._world_recorder.batteries(self.physics, 0.0)
        self._tick()
        for node in self.fleet_setup.nodes:
            self.fleet.boot(node)

    def run_until(self, until_s: float) -> None:
        timeline, physics, faults, client = self.timeline, self.physics, self._faults, self.client
        calls, run_network, until_ms = timeline.calls, self._network.run, ms_of(until_s)
        while timeline.ms < until_ms:
            fault_s, report_s, request_s = faults.next_s, physics.next_s, client.next_s
            ms = timeline.advance(ms_of(min(until_s, fault_s, report_s, request_s)))
            now = timeline.now
            if fault_s <= now:
                for change in faults.due(now, physics, self.fleet.claiming):
                    self._apply_fault(change)
            if report_s <= now:
                self.fleet.hardware.report(now)
            for call in calls.take(ms):
                call()
            if request_s <= now:
                for request in client.due(now):
                    host = self.hosts[request.to]
                    SimHttp(request, client, host, physics.active_faults, timeline, self._failpoints).start()
            run_network(ms)

    def inject(self, fault: FaultSpec, nodes: list[NodeId]) -> None:
        """A fault that is not in the scenario, now, on nodes that are running."""
        self._apply_fault(self._faults.inject(fault, nodes, self.timeline.now))

    def end(self, fault: FaultChange) -> None:
        """Ends a fault that has no end of its own."""
        self._apply_fault(replace(fault, t=self.timeline.now, on=False))

    def split_wire(self, side: list[NodeId], for_s: float) -> None:
        """Parts these stations from the others. Clients and docks are not affected. One split at a time."""
        others = [node for node in self.fleet_setup.stations if node not in side]

        def set_split(on: bool) -> None:
            self._network.far_side = frozenset(side if on else ())
            self.writer.write(events.Apart(side, on, others))

        set_split(True)
        self.timeline.after(ms_of(for_s), partial(set_split, False))

    def _cut_power(self, node: NodeId, cut: PowerCut) -> None:
        self.inject(cut.fault, [node])

    def _apply_fault(self, change: FaultChange) -> None:
        self._tell(change)
        self.physics.apply(change)
        self.client.apply(change)
        stops_nodes = change.kind in ("crash", "pause")
        if stops_nodes and change.on:
            self.fleet.stop(change)
        self._relink()
        if stops_nodes and not change.on:
            self.fleet.start(change)

    def _tell(self, fact: Fact) -> None:
        self._links.apply(fact)
        self._world_recorder.fact(fact)
        if isinstance(fact, ChuteChanged):
            self.timeline.after(1, self.hosts[fact.eject].step)

    def _tick(self) -> None:
        self._relink()
        self.timeline.after(ms_of(TICK_S), self._tick)

    def _relink(self) -> None:
        mesh = self._links.at(self.timeline.now)
        self._network.air.tune(mesh)
        self._world_recorder.groups(mesh)

    def _record_amounts(self) -> None:
        self._world_recorder.driven(self.physics, self.timeline.now)
        self._world_recorder.batteries(self.physics, self.timeline.now)
        self.writer.write(self._network.traffic())


def simulate(
    scenario: Scenario, strategy: Strategy, drain_s: float | None = None, *, floor: Floor | None = None
) -> History:
    """Runs a scenario and gives its history, with no files. `floor` stands in for the scenario's map."""
    fleet_setup = FleetSetup(scenario, floor or scenario.read_floor())
    simulation = Simulation(fleet_setup, strategy, MemoryWriter)
    simulation.run(drain_s)
    assert isinstance(simulation.writer, MemoryWriter)
    return simulation.writer.history()
