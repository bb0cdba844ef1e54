"""Builds each incarnation of each node, and stops and starts their simulated processes as faults demand."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from random import Random
from types import SimpleNamespace

from skerry.grants.frames import MARK as TRAFFIC_MARK
from skerry.model.node_names import Kind, NodeId, is_mirror, kind_of
from skerry.model.strategy import Strategy
from skerry.runtime.assembly import Assembly
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.site_plan import LabelledDisk
from skerry_testbed.baselines.central import STRATEGY as CENTRAL
from skerry_testbed.baselines.central import Dispatcher
from skerry_testbed.history import Writer, events
from skerry_testbed.sim.deployment import Deployment
from skerry_testbed.sim.disk import MemoryDisk, SimSyncs
from skerry_testbed.sim.failpoints import Failpoints
from skerry_testbed.sim.hardware import SimHardware
from skerry_testbed.sim.http import START_UNIX_S
from skerry_testbed.sim.network import Network
from skerry_testbed.sim.node_process import Host, Steps
from skerry_testbed.sim.ports import SimLink, SimRadio, SimRecorder
from skerry_testbed.sim.timeline import Timeline
from skerry_testbed.world.emulated_hardware import declare_hardware
from skerry_testbed.world.load_client import LoadClientConfig
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.scenario import GONE_BACK
from skerry_testbed.world.scenario_site import NodeSettings, ScenarioSite

_LATEST_CLOCK_START_S = 1e6


class ConfigOverrides(NodeSettings, frozen=True, kw_only=True):
    client: LoadClientConfig = LoadClientConfig()


class SimFleet:
    def __init__(
        self,
        physics: Physics,
        network: Network,
        timeline: Timeline,
        writer: Writer,
        strategy: Strategy,
        config: ConfigOverrides,
        failpoints: Failpoints,
    ) -> None:
        self._fleet_setup = fleet_setup = physics.fleet_setup
        self._physics = physics
        self._network = network
        self._timeline = timeline
        self._writer = writer
        self._failpoints = failpoints
        secret = fleet_setup.scenario.rng("site key").randbytes(32)
        self.site = ScenarioSite(fleet_setup, strategy, secret, overrides=config)
        self.deployment = Deployment(self.site, physics, network.hosts, timeline, writer)
        self.mirrors = self.site.mirrors
        self.disks = {node: MemoryDisk(node, timeline, failpoints) for node in fleet_setup.nodes}
        self._incarnations = dict.fromkeys(fleet_setup.nodes, 0)
        self.hardware = SimHardware(physics, network.hosts, timeline, failpoints)
        self._recorders: dict[NodeId, SimRecorder] = {}
        self._dispatcher = self._start_dispatcher() if strategy.name == CENTRAL.name else None

    def boot(self, node: NodeId) -> None:
        self._incarnations[node] += 1
        rng = self._fleet_setup.scenario.rng(f"life/{node}/{self._incarnations[node]}")
        self._recorders[node] = SimRecorder(node, self._writer)
        self._network.hosts[node].boot(partial(self._build, node, rng), rng.uniform(0, _LATEST_CLOCK_START_S))
        if age_s := self._failpoints.age_s(node):
            self._network.hosts[node].age(age_s)

    def stop(self, change: FaultChange) -> None:
        for node in change.nodes:
            host = self._network.hosts[node]
            if change.kind == "pause":
                host.paused = True
                self._writer.write(events.Down(node, "pause"))
            else:
                fate = self._failpoints.disk_after(node, change)
                host.crash()
                self.disks[node].suffer(fate)
                self.hardware.suffer(node, fate)
                self._writer.write(events.Down(node, "crash", fate))
                if fate in GONE_BACK and node in self.mirrors and not self.disks[node].load():
                    self._writer.write(events.Note(node, "backup_is_empty", {}))

    def start(self, change: FaultChange) -> None:
        for node in change.nodes:
            self._writer.write(events.Up(node))
            if change.kind == "pause":
                self._network.hosts[node].resume()
            else:
                self.boot(node)

    def claiming(self, robot: NodeId) -> bool:
        """Under the dispatcher too: a robot names itself for the waiting parcel that it is matched to."""
        return bool(self._recorders[robot].claimed)

    def split_off(self, node: NodeId) -> Host:
        """Makes a running node a second copy, with its disk, but with no hardware and no recorded views."""
        self.hardware.detach(node)
        self._recorders[node].mute()
        self.disks[node] = self.disks[node].copy(node)
        return self._network.hosts[node].split_off()

    def _build(self, me: NodeId, rng: Random) -> Steps:
        plan_file, recorder = self.deployment.plan_file(me), self._recorders[me]
        computer = self.site.computer(me, plan_file, self.disks[me], rng, self._wall(me), recorder)
        assembly = Assembly(me, replace(computer, defer_stop=partial(self._failpoints.defer_stop, me)))
        declare_hardware(assembly.context, self._fleet_setup.scenario)
        dock, wire = self.deployment.connect(
            assembly,
            SimLink(me, "dock", self._failpoints, self._network.dock),
            SimLink(me, "wire", self._failpoints, self._network.wire),
        )
        hardware, site = self.hardware, assembly.signed.site
        driver = partial(self._failpoints.driver, me, context=assembly.context)
        if kind_of(me) is Kind.EJECT:
            radio = self._radio(me) if assembly.has_a_radio else None
            return assembly.eject(dock, wire, driver(hardware.chute(me)), radio)
        if kind_of(me) is Kind.INDUCT:
            file = LabelledDisk(hardware.files[me], site, me, "belt")
            syncs = SimSyncs(me, self._network.hosts[me], self._timeline, self._failpoints)
            conveyor = BareStand() if is_mirror(me) else driver(hardware.conveyor(me))
            syncs.station, _ = assembly.induct(self._radio(me), dock, wire, conveyor, file, syncs.offload)
            return syncs.station
        chassis, file = hardware.chassis(me), LabelledDisk(hardware.files[me], site, me, "deck")
        trusted = self._is_blind(me) and not self._fleet_setup.scenario.stand  # whose picks may miss
        robot, vehicle = assembly.robot(self._radio(me), dock, chassis, file, trust_lifts=trusted)
        hardware.report_to(me, vehicle, chassis)
        return robot

    def _is_blind(self, robot: NodeId) -> bool:
        """At some belt or chute, no sensor shows what came of its lift."""
        sensors = self.hardware.world.sensors
        belts = (sensors[induct] for induct in self._fleet_setup.inducts)
        sees_drops = all(sensors[eject].gate for eject in self._fleet_setup.ejects)
        return not (sensors[robot].load or (sees_drops and all(belt.gate or belt.tracks for belt in belts)))

    def _radio(self, node: NodeId) -> SimRadio:
        network, dispatcher, spec = self._network, self._dispatcher, self._fleet_setup.scenario.radio
        host = network.hosts[node]

        def beam(sender: NodeId, frame: bytes) -> None:
            """Traffic's frames go on the air under every strategy."""
            assert dispatcher is not None
            if frame.startswith(TRAFFIC_MARK):
                network.broadcast(sender, frame)
            else:
                network.beam(dispatcher, frame)

        carry = beam if dispatcher else network.broadcast
        return SimRadio(node, spec.mtu, spec.kbit_s, self._failpoints, carry, host.nap, host.sleep_through)

    def _wall(self, node: NodeId) -> Callable[[], float]:
        clock, timeline = self._fleet_setup.clocks[node], self._timeline
        active_faults = self._physics.active_faults
        return lambda: START_UNIX_S + clock.skew_s + clock.rate * timeline.now + active_faults.jump_s(node)

    def _start_dispatcher(self) -> Host:
        network, active_faults = self._network, self._physics.active_faults

        def send(to: NodeId, frame: bytes) -> None:
            if active_faults.running(to):
                network.beam(network.hosts[to], frame)

        host = Host("the dispatcher", 1.0, self._timeline, network.wakes, lambda cut: None)
        link = SimpleNamespace(send=send)
        fleet_setup = self._fleet_setup
        handling_s = fleet_setup.scenario.fleet.handling_s
        host.boot(partial(Dispatcher, fleet_setup.floor, handling_s, link, fleet_setup.equipment), 0.0)
        return host
