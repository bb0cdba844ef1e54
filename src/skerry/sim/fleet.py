"""Builds each life of each node on its host, and stops and starts hosts as the faults say."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cache, lru_cache, partial
from types import SimpleNamespace
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from skerry.eject import Eject, EjectRules
from skerry.history import Writer, events
from skerry.hub.names import Kind, NodeId, kind_of
from skerry.hub.ports import Disk, Setting
from skerry.hub.strategy import Strategy
from skerry.induct import Induct, InductRules
from skerry.ledger.placement import planned_mirrors
from skerry.robot import Robot, RobotRules
from skerry.sim.disk import MemoryDisk
from skerry.sim.exchange import START_UNIX_S
from skerry.sim.hazards import Hazards, Port
from skerry.sim.host import Host, Steps
from skerry.sim.network import Network
from skerry.sim.ports import Machinery, SimLine, SimRadio, Witness
from skerry.sim.timeline import Timeline
from skerry.world.central import STRATEGY as CENTRAL
from skerry.world.central import Dispatcher
from skerry.world.client import ClientRules
from skerry.world.facts import Hit
from skerry.world.physics import Physics

_LATEST_CLOCK_START_S = 1e6


class Rules(Struct, frozen=True, kw_only=True):
    """Settings that are to differ from their defaults, by the field names of each node's rules."""

    robot: Mapping[str, Any] = {}
    induct: Mapping[str, Any] = {}
    eject: Mapping[str, Any] = {}
    client: ClientRules = ClientRules()


@dataclass(frozen=True, slots=True)
class Parts:
    """What one life of a node is built from."""

    setting: Setting
    disk: Disk
    dock: SimLine
    wire: SimLine
    radio: SimRadio | None
    induct_rules: InductRules
    eject_rules: EjectRules


class Fleet:
    def __init__(
        self,
        physics: Physics,
        network: Network,
        timeline: Timeline,
        writer: Writer,
        strategy: Strategy,
        rules: Rules,
        hazards: Hazards,
    ) -> None:
        self._cast = cast = physics.cast
        self._physics = physics
        self._network = network
        self._timeline = timeline
        self._writer = writer
        self._strategy = strategy
        self._hazards = hazards
        hosts = {induct: str(induct) for induct in cast.inducts}
        self.mirrors = planned_mirrors(hosts)
        self._robot_rules = RobotRules(**rules.robot)
        self.induct_rules = replace(cast.induct_rules(hosts), **rules.induct)
        self._eject_rules = replace(cast.eject_rules(hosts), **rules.eject)
        self._site_key = cast.scenario.dice("site key").randbytes(32)
        self.disks = {node: MemoryDisk(node, timeline, hazards) for node in cast.nodes}
        self._memo: Any = cache(lru_cache(maxsize=256))  # one memory for each function, whoever asks
        self._lives = dict.fromkeys(cast.nodes, 0)
        self.install: Callable[[Parts], Parts] | None = None  # set by a `Deployment`
        self._machineries: dict[NodeId, Machinery] = {}
        self._witnesses: dict[NodeId, Witness] = {}
        self._dispatcher = self._start_dispatcher() if strategy.name == CENTRAL.name else None

    def boot(self, node: NodeId) -> None:
        self._lives[node] += 1
        dice = self._cast.scenario.dice(f"life/{node}/{self._lives[node]}")
        self._witnesses[node] = witness = Witness(node, self._writer)
        cast = self._cast
        setting = Setting(
            node,
            cast.floor,
            cast.scenario.fleet.handling_s,
            self._site_key,
            dice,
            self._wall(node),
            witness,
            self._memo,
            cast.equipment,
            robots=cast.robots,
        )
        self._network.hosts[node].boot(partial(self._build, setting), dice.uniform(0, _LATEST_CLOCK_START_S))

    def stop(self, hit: Hit) -> None:
        for node in hit.nodes:
            host = self._network.hosts[node]
            if hit.kind == "pause":
                host.paused = True
                self._writer.write(events.Down(node, "pause"))
            else:
                fate = self._hazards.disk_after(node, hit)
                host.crash()
                self.disks[node].suffer(fate)
                self._writer.write(events.Down(node, "crash", fate))

    def start(self, hit: Hit) -> None:
        for node in hit.nodes:
            self._writer.write(events.Up(node))
            if hit.kind == "pause":
                self._network.hosts[node].resume()
            else:
                self.boot(node)

    def claiming(self, robot: NodeId) -> bool:
        """Under the dispatcher too: a robot names itself for the waiting parcel that it is matched to."""
        return robot in self._witnesses[robot].claimants.values()

    def split_off(self, node: NodeId) -> Host:
        """Moves a node's running life to a host of its own, with its disk, but unrecorded and powerless."""
        self._machineries[node].attached = False
        self._witnesses[node].mute()
        self.disks[node] = self.disks[node].copy(node)
        return self._network.hosts[node].split_off()

    def _build(self, setting: Setting) -> Steps:
        me = setting.me
        parts = Parts(
            setting,
            self.disks[me],
            SimLine(me, "dock", self._hazards, self._network.dock),
            SimLine(me, "wire", self._hazards, self._network.wire),
            None if kind_of(me) is Kind.EJECT else self._radio(me),
            self.induct_rules,
            self._eject_rules,
        )
        if self.install:
            parts = self.install(parts)
        setting, disk, dock, wire = parts.setting, parts.disk, parts.dock, parts.wire
        if parts.radio is None:
            return Eject(setting, self._machinery(me, "chute"), dock, wire, disk, parts.eject_rules)
        if kind_of(me) is Kind.INDUCT:
            desk = self._strategy.desk(setting, parts.radio)
            return Induct(setting, desk, self._machinery(me, "belt"), dock, wire, disk, parts.induct_rules)
        bidder = self._strategy.bidder(setting, parts.radio)
        return Robot(setting, bidder, self._machinery(me, "vehicle"), dock, disk, self._robot_rules)

    def _machinery(self, node: NodeId, port: Port) -> Machinery:
        self._machineries[node] = Machinery(node, port, self._physics, self._timeline, self._hazards)
        return self._machineries[node]

    def _radio(self, node: NodeId) -> SimRadio:
        network, dispatcher, spec = self._network, self._dispatcher, self._cast.scenario.radio
        nap = network.hosts[node].nap
        if dispatcher is None:
            return SimRadio(node, spec.mtu, spec.kbit_s, self._hazards, network.broadcast, nap)
        return SimRadio(
            node,
            spec.mtu,
            spec.kbit_s,
            self._hazards,
            lambda _, frame, __: network.beam(dispatcher, frame),
            nap,
        )

    def _wall(self, node: NodeId) -> Callable[[], float]:
        clock, health, timeline = self._cast.clocks[node], self._physics.health, self._timeline
        return lambda: START_UNIX_S + clock.skew_s + clock.rate * timeline.now + health.jump_s(node)

    def _start_dispatcher(self) -> Host:
        network, health = self._network, self._physics.health

        def send(to: NodeId, frame: bytes) -> None:
            if health.running(to):
                network.beam(network.hosts[to], frame)

        host = Host("the dispatcher", 1.0, self._timeline, network.wakes, lambda cut: None)
        line = SimpleNamespace(send=send)
        cast = self._cast
        host.boot(partial(Dispatcher, cast.floor, cast.scenario.fleet.handling_s, line, cast.equipment), 0.0)
        return host
