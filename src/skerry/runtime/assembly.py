"""Builds a node from a signed plan. A site's commands and both of the test bed's drivers all start here.

    assembly = Assembly(me, computer)              # chooses the plan, and derives keys and settings
    station = assembly.eject(dock, wire, gate)     # or `induct`, or `robot`: the logic, on links and hardware

There are two steps because the plan says which addresses the ports must have. Like the logic that it builds,
this module reads no clock and opens nothing.

A node keeps its `Assembly` for as long as it runs. A new plan changes the context, the settings and the
tokens in place, so whoever was given one of them sees the new values. Only a plan that changes the node's
own addresses, its radio's channel or its strategy raises `PlanChanged`, and the caller then builds it anew.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from copy import copy
from dataclasses import dataclass
from functools import partial
from operator import call
from pathlib import Path
from random import Random

from msgspec import Struct

from skerry.eject import EjectConfig, EjectNode
from skerry.fleet_orders.relay import OrderRelay
from skerry.floors.floor import Floor
from skerry.grants.beacons import Beacons
from skerry.grants.roll import take_rolls_from
from skerry.grants.station import StationPorts, TrafficStation
from skerry.grants.terms import Terms
from skerry.induct import InductConfig, InductNode
from skerry.model.capabilities import Capabilities
from skerry.model.node_names import Kind, NodeId, is_mirror, kind_of
from skerry.model.ports import (
    Link,
    NodeContext,
    Radio,
    Recorder,
    WallClock,
)
from skerry.model.strategy import Auctioneer, Bidder, Strategy
from skerry.model.write_behind import GatedLink, Offload, WriteBehindDisk
from skerry.robot import RobotConfig, RobotNode
from skerry.robot.pilot import Pilot
from skerry.robot.traffic import road_map_of
from skerry.runtime.config_files import blaming, convert
from skerry.runtime.no_belt import NoAuction
from skerry.runtime.piloted_vehicle import BodilessVehicle, PilotedChassis, PilotedVehicle
from skerry.runtime.traffic_nodes import EjectInTraffic, InductInTraffic, RobotInTraffic
from skerry.site_plan import (
    LabelledDisk,
    NodeKeyring,
    PlanAcceptor,
    PlanExchange,
    Settings,
    SignedPlan,
    SitePlan,
    choose_plan,
    keep_successor,
)
from skerry.strategies import strategy_named
from skerry.transfer import ChassisVehicle, InterlockedBelt, InterlockedChute
from skerry.transfer.gated_conveyor import GatedConveyor
from skerry.transfer.hardware import Chassis, Conveyor, Gate
from skerry.transfer.interlock import DeferStop, never_defer

_FIELDS_KEPT = 4

Configs = tuple[RobotConfig, InductConfig, EjectConfig]


@dataclass(frozen=True, slots=True)
class UnpackedPlan:
    """What all nodes derive alike from a plan. No node changes it, so those in one process can share it."""

    signed: SignedPlan
    floor: Floor
    robots: Collection[NodeId]
    strategy: Strategy
    configs: Configs
    capabilities: Capabilities
    headings_deg: dict[NodeId, float]
    load_positions: dict[NodeId, int]
    terms: Terms | None  # of traffic, if vehicles have scanners

    @classmethod
    def of(cls, signed: SignedPlan, floor: Floor, strategy: Strategy, source: Path) -> "UnpackedPlan":
        plan = signed.plan
        configs = config_of(plan.settings, plan.hosts(), source)
        robots = plan.existing(Kind.ROBOT).keys()
        terms = Terms.of(signed, floor) if plan.settings.has_scanners else None
        by_node = plan.capabilities(), plan.headings_deg(), plan.load_positions()
        return cls(signed, floor, robots, strategy, configs, *by_node, terms)


def unpack_alone(signed: SignedPlan, earlier: UnpackedPlan | None, source: Path) -> UnpackedPlan:
    """For a node that has its process to itself. What the earlier plan's floor has worked out is kept."""
    if earlier and earlier.signed.plan.floor_key() == signed.plan.floor_key():
        floor = earlier.floor
    else:
        floor = signed.plan.floor()
        floor.keep_fields(_FIELDS_KEPT)
        if earlier:
            floor.take_tables_of(earlier.floor)
    with blaming(source, "strategy"):
        strategy = strategy_named(signed.plan.settings.strategy)
    return UnpackedPlan.of(signed, floor, strategy, source)


@dataclass(frozen=True, slots=True, kw_only=True)
class Computer:
    """All that a node starts with, other than its ports."""

    disk: LabelledDisk
    plan_file: SignedPlan  # the node runs on this or on its disk's, whichever is newer
    secrets: Callable[[SitePlan], Sequence[bytes]]  # its key file, which is read again for each plan
    random: Random
    wall: WallClock
    recorder: Recorder
    plan_path: Path = Path("site.plan")  # these two are only for error messages
    key_path: Path = Path("node.key")
    unpack: Callable[[SignedPlan, UnpackedPlan | None, Path], UnpackedPlan] = unpack_alone
    defer_stop: DeferStop = never_defer
    unused_holds: set[bytes] | None = None  # of a robot's process, for its `VehicleEnd`


class Assembly:
    """One incarnation of a node. It raises `MustStop` if the node may not run on this computer's plan."""

    def __init__(self, me: NodeId, computer: Computer) -> None:
        self._computer = computer
        self.disk = computer.disk
        self.on_plan: list[Callable[[], None]] = []
        """Called once a new plan is in force, for the drivers that derive something from it."""
        with blaming(computer.plan_path):
            signed = choose_plan(me, computer.disk, computer.plan_file)
        self._unpacked = unpacked = computer.unpack(signed, None, computer.plan_path)
        self.robot_config = copy(unpacked.configs[0])
        self.induct_config = copy(unpacked.configs[1])
        self.eject_config = copy(unpacked.configs[2])
        self.tokens = dict(signed.plan.tokens)
        keyring = self._keyring(me, self.signed.plan)
        self.exchange = PlanExchange(
            me, self.signed, keyring, computer.recorder, computer.random, self._adopt
        )
        self.context = NodeContext(
            me,
            unpacked.floor,
            handling_s=0.0,
            site_key=b"",
            random=computer.random,
            wall=computer.wall,
            recorder=computer.recorder,
            plan_port=self.exchange,
            keyring=keyring,
        )
        self._beacons: Beacons | None = None
        self._fill_context(keyring)

    @property
    def signed(self) -> SignedPlan:
        """The plan in force."""
        return self._unpacked.signed

    @property
    def strategy(self) -> Strategy:
        return self._unpacked.strategy

    def bidder(self, radio: Radio) -> Bidder:
        beacons = self._beacons_on(radio)
        return self.strategy.bidder(self.context, beacons.radio if beacons else radio)

    def robot(
        self,
        radio: Radio,
        dock: Link,
        chassis: Chassis,
        deck_file: LabelledDisk,
        *,
        bidder: Bidder | None = None,
        trust_lifts: bool = False,
    ) -> tuple[RobotNode, ChassisVehicle]:
        """The caller wakes the vehicle when the chassis has news."""
        context, computer = self.context, self._computer
        self.exchange.use_radio(radio)
        beacons = self._beacons_on(radio)
        kind = ChassisVehicle
        if beacons and context.hardware.is_stand_in:
            kind = BodilessVehicle
        elif beacons:
            with blaming(computer.plan_path, "equipment.scanner"):
                kind, chassis = PilotedVehicle, PilotedChassis(context, chassis, Pilot(context, beacons))
        vehicle = kind(
            context,
            chassis,
            dock,
            deck_file,
            computer.defer_stop,
            trust_lifts=trust_lifts,
            unused_holds=computer.unused_holds,
        )
        self.on_plan.append(vehicle.on_plan)
        bidder, rest = bidder or self.bidder(radio), (computer.disk, self.robot_config, vehicle.fault)
        if beacons is None:
            node = RobotNode(context, bidder, vehicle, dock, *rest)
        else:
            node = RobotInTraffic(context, bidder, vehicle, beacons.watch(dock), *rest)
            node.run_lights_by(beacons.clock)
            assert isinstance(vehicle, PilotedVehicle | BodilessVehicle)
            node.beacons = beacons
            vehicle.listen_to(beacons)
        node.orders.on_change, self.exchange.is_in_a_transfer = vehicle.wake, node.is_in_a_transfer
        self._relay_orders(node.orders.relay, radio)
        return node, vehicle

    def induct(
        self,
        radio: Radio,
        dock: Link,
        wire: Link,
        conveyor: Conveyor,
        belt_file: LabelledDisk,
        offload: Offload,
    ) -> tuple[InductNode, WriteBehindDisk]:
        """`offload` does its syncs. Radio frames don't wait for those, since nothing rests on a claim.

        A mirror is built here too. It uses neither the radio nor the dock, and gets no parcel.
        """
        context, computer = self.context, self._computer
        self.exchange.use_acceptor(PlanAcceptor(context.me, computer.disk, wire, context.random))
        disk = WriteBehindDisk(computer.disk, offload, context.recorder)
        file = WriteBehindDisk(belt_file, offload, context.recorder, after=disk)

        def defer_stop(for_s: float) -> bool:
            if for_s:
                return computer.defer_stop(for_s)
            file.then(partial(computer.defer_stop, for_s))
            return False

        gated = GatedConveyor(conveyor, disk, file)
        belt = InterlockedBelt(context, gated, GatedLink(dock, file), file, defer_stop)
        auctioneer: Auctioneer = NoAuction()
        if not is_mirror(context.me):
            self.exchange.use_radio(radio)
            auctioneer = self.strategy.auctioneer(context, radio)
        links = GatedLink(dock, disk), GatedLink(wire, disk)
        if self._unpacked.terms is None:
            node = InductNode(context, auctioneer, belt, *links, disk, self.induct_config)
        else:
            rolls = take_rolls_from(disk)
            node = InductInTraffic(context, auctioneer, belt, *links, disk, self.induct_config)
            own_radio, plan = None if is_mirror(context.me) else radio, node.plan_confirmation
            ports = StationPorts(
                own_radio, dock, wire, disk, rolls, disk.then, lambda: plan.confirmed, plan.retired
            )
            node.traffic = self._traffic_station(ports)
            self.exchange.uncalled = node.traffic.plan_waits_for
        if not is_mirror(context.me):
            self._relay_orders(node.requests.orders.relay, radio)
        return node, disk

    def _relay_orders(self, relay: OrderRelay, radio: Radio) -> None:
        relay.radio, self.exchange.on_other_frame = radio, relay.hear

    @property
    def has_a_radio(self) -> bool:
        return self.signed.plan.has_a_radio(self.context.me)

    def eject(self, dock: Link, wire: Link, gate: Gate, radio: Radio | None = None) -> EjectNode:
        """The caller gives a radio if the station `has_a_radio`."""
        context, computer = self.context, self._computer
        chute = InterlockedChute(context, gate, dock, computer.defer_stop)
        if self._unpacked.terms is None:
            return EjectNode(context, chute, dock, wire, computer.disk, self.eject_config)
        node = EjectInTraffic(context, chute, dock, wire, computer.disk, self.eject_config)
        rolls = take_rolls_from(computer.disk)
        node.traffic = self._traffic_station(StationPorts(radio, dock, wire, computer.disk, rolls, call))
        return node

    def _traffic_station(self, ports: StationPorts) -> TrafficStation:
        station = TrafficStation(self.context, *self._traffic(), ports)
        self.on_plan.append(lambda: station.on_plan(*self._traffic()))
        return station

    def _beacons_on(self, radio: Radio) -> Beacons | None:
        """The robot's one port for traffic. Only vehicles with scanners need it."""
        if self._beacons is None and self._unpacked.terms:
            self._beacons = beacons = Beacons(self.context, *self._traffic(), radio)
            self.on_plan.insert(0, lambda: beacons.on_plan(*self._traffic()))
        return self._beacons

    def _traffic(self) -> tuple[Terms, bytes]:
        """The terms and the key. A node restarts if a plan gives its site scanners, or takes them away.

        A plan that was signed without traffic control has no key for eject stations. Those then use one that
        nobody else has, so they believe no beacon and serve traffic only over the wire."""
        assert self._unpacked.terms is not None
        return self._unpacked.terms, self._own_keyring.traffic_key() or self._computer.random.randbytes(16)

    def _adopt(self, fetched: SignedPlan) -> NodeKeyring:
        computer, me = self._computer, self.context.me
        with blaming(computer.plan_path):
            keep_successor(me, computer.disk, self.signed, fetched)
        keyring = self._keyring(me, fetched.plan)
        self._unpacked = computer.unpack(fetched, self._unpacked, computer.plan_path)
        in_use = (self.robot_config, self.induct_config, self.eject_config)
        for config, new in zip(in_use, self._unpacked.configs, strict=True):
            _overwrite(config, new)
        self.tokens.clear()
        self.tokens.update(fetched.plan.tokens)
        self._fill_context(keyring)
        for on_plan in self.on_plan:
            on_plan()
        return keyring

    def _keyring(self, me: NodeId, plan: SitePlan) -> NodeKeyring:
        secrets = self._computer.secrets(plan)
        with blaming(self._computer.key_path):
            return NodeKeyring(me, secrets, plan)

    def _fill_context(self, keyring: NodeKeyring) -> None:
        context, settings = self.context, self.signed.plan.settings
        context.floor, context.robots = self._unpacked.floor, self._unpacked.robots
        context.capabilities, context.headings_deg = self._unpacked.capabilities, self._unpacked.headings_deg
        context.load_positions = self._unpacked.load_positions
        context.handling_s, context.equipment = settings.handling_s, settings.equipment
        context.orders.former_places = former = self.signed.plan.former_places or {}
        context.orders.places = {**(settings.places or {}), **former}
        context.hardware.learn(settings.equipment.declared)
        context.keyring, context.site_key = keyring, keyring.radio_key()
        self._own_keyring = keyring
        context.site_key_revoked_in = self.signed.plan.radio_revoked_in
        context.mirrors = tuple(filter(self.signed.plan.has, self.signed.plan.mirrors_ever_named))
        context.removed_mirrors = frozenset(self.signed.plan.mirrors_ever_named).difference(context.mirrors)
        if kind_of(context.me) is Kind.ROBOT:  # a station needs fewer of the floor's tables, or none
            context.travel.prepare()
            if context.equipment.is_solid:
                road_map_of(context.floor, context.equipment)


def config_of(settings: Settings, hosts: Mapping[NodeId, str], source: Path) -> Configs:
    stations = {"hosts": hosts}
    return (
        convert(settings.robot, RobotConfig, source, "robot"),
        convert({**settings.induct, **stations}, InductConfig, source, "induct"),
        convert({**settings.eject, **stations}, EjectConfig, source, "eject"),
    )


def _overwrite(config: Struct, new: Struct) -> None:
    for field in config.__struct_fields__:
        setattr(config, field, getattr(new, field))
