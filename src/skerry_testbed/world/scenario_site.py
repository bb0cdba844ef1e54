"""A scenario as a site: a key for each node and a signed plan, as `skerry init` would have made them.

Every key follows from one secret, so the machines of a run each arrive at the same plan without a message.
The plan's addresses are only names, since the test bed carries the links. Their hosts do count: they decide
which stations mirror each other.
"""

from collections.abc import Hashable, Mapping, Sequence
from functools import cached_property
from hashlib import blake2b
from math import nan
from pathlib import Path
from random import Random
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import UNSET, Struct
from msgspec.structs import replace

from skerry.eject import EjectConfig
from skerry.floors.floor import Floor
from skerry.induct import InductConfig
from skerry.ledger.placement import Hosts, planned_mirrors
from skerry.model.api_tokens import ApiToken
from skerry.model.node_names import Kind, NodeId, is_mirror, kind_of, name_of
from skerry.model.ports import Disk, Recorder, WallClock
from skerry.model.standing_orders import Area
from skerry.model.strategy import Strategy
from skerry.runtime.assembly import Computer, UnpackedPlan, config_of
from skerry.site_plan import Draft, LabelledDisk, Member, RadioSettings, Settings, SignedPlan, SitePlan
from skerry.site_plan.link_keys import public_key_of, with_radio_key
from skerry.site_plan.signed_plan import OWNERS_REACH_M, Layout
from skerry.site_plan.succession import successor
from skerry_testbed.history import events
from skerry_testbed.world.fleet_setup import FleetSetup

_SOURCE = Path("the scenario's plan")
_REACHED_SHARE = 14 / 15  # of the radio's range, as an installer would set it
_PLAN_MTUS = 256, 1472  # a scenario's radio may have frames that no UDP radio has


class NodeSettings(Struct, frozen=True, kw_only=True):
    """Settings that are to differ from their defaults, by the field names of each node's config."""

    robot: Mapping[str, Any] = {}
    induct: Mapping[str, Any] = {}
    eject: Mapping[str, Any] = {}
    places: Mapping[str, Area] = {}


class ScenarioSite:
    """`hosts` names each induct station's computer. By default each has its own."""

    def __init__(
        self,
        fleet_setup: FleetSetup,
        strategy: Strategy,
        secret: bytes,
        *,
        overrides: NodeSettings | None = None,
        hosts: Hosts | None = None,
        tokens: Mapping[str, ApiToken] | None = None,
    ) -> None:
        self._fleet_setup = fleet_setup
        self._strategy = strategy
        self._secret = secret
        self._hosts = hosts or {induct: str(induct) for induct in fleet_setup.ledger_stations}
        self._tokens = tokens or {}
        self.signing_key = Ed25519PrivateKey.from_private_bytes(self._derive("signing"))
        self.settings = _settings(fleet_setup, strategy, overrides or NodeSettings())
        self.mirrors = planned_mirrors(self._hosts, fleet_setup.zones)
        self.induct_config: InductConfig = config_of(self.settings, self._hosts, _SOURCE)[1]
        self._floors: dict[Hashable, Floor] = {}
        self._unpacked: dict[bytes, UnpackedPlan] = {}

    def secret_of(self, node: NodeId) -> bytes:
        return self._derive(name_of(node))

    def member(self, node: NodeId, address: str = "") -> Member:
        """With an `address` of the caller's choice, a station has no zone."""
        zone = "" if address else self._fleet_setup.zones.get(node, "")
        address = address or f"{self._hosts.get(node, node)}:1"
        public_key = public_key_of(self.secret_of(node))
        if kind_of(node) is Kind.ROBOT:
            capabilities = self._fleet_setup.capabilities.get(node, ())
            member = Member(dock=address, public_key=public_key, capabilities=capabilities)
            return replace(member, load_positions=self._fleet_setup.load_positions.get(node, 1))
        cell = None if is_mirror(node) else self._fleet_setup.floor.cell_of(node)
        return Member(dock=address, wire=address, cell=cell, public_key=public_key, zone=zone)

    @cached_property
    def draft(self) -> Draft:
        """It has every node of the scenario."""
        nodes = {node: self.member(node) for node in self._fleet_setup.nodes}
        return Draft(Layout.of(self._fleet_setup.floor), nodes, self.settings, self._tokens)

    @cached_property
    def plan(self) -> SignedPlan:
        """The draft as version 1. It comes unpacked, so ask for it before forking."""
        signed = self.sign(successor(self.draft, []))
        self._floors[signed.plan.floor_key()] = self._fleet_setup.floor  # whose tables have been built
        return self._unpack(signed, None, _SOURCE).signed

    def sign(self, plan: SitePlan) -> SignedPlan:
        return SignedPlan.sign(with_radio_key(plan, self.signing_key.private_bytes_raw()), self.signing_key)

    def computer(
        self,
        node: NodeId,
        plan_file: SignedPlan,
        disk: Disk,
        random: Random,
        wall: WallClock,
        recorder: Recorder,
    ) -> Computer:
        def secrets(_: SitePlan) -> Sequence[bytes]:
            return [self.secret_of(node)]

        return Computer(
            disk=LabelledDisk(disk, plan_file.site, node, known=plan_file),
            plan_file=plan_file,
            secrets=secrets,
            random=random,
            wall=wall,
            recorder=recorder,
            unpack=self._unpack,
        )

    def _unpack(self, signed: SignedPlan, earlier: UnpackedPlan | None, source: Path) -> UnpackedPlan:
        """Once for all nodes. The strategy is the run's own, which need not be one that a site can name."""
        if signed.digest not in self._unpacked:
            if (key := signed.plan.floor_key()) not in self._floors:
                self._floors[key] = signed.plan.floor()
            self._unpacked[signed.digest] = UnpackedPlan.of(signed, self._floors[key], self._strategy, source)
        return self._unpacked[signed.digest]

    def _derive(self, purpose: str) -> bytes:
        return blake2b(purpose.encode(), key=self._secret, digest_size=32).digest()


def note_of_signing(plan: SitePlan, t: float = nan) -> events.Note:
    """Tells the checker which stations the site has from now on."""
    hosts = plan.hosts()
    mirrors = planned_mirrors(hosts, plan.zones())
    fields = {
        "hosts": {name_of(station): host for station, host in hosts.items()},
        "mirrors_of": {name_of(station): list(map(name_of, mirrors[station])) for station in mirrors},
        "ejects": [name_of(node) for node in plan.nodes if kind_of(node) is Kind.EJECT],
    }
    if zones := plan.zones():
        fields["zones"] = {name_of(station): zone for station, zone in zones.items()}
    return events.Note(min(hosts), "plan_signed", fields, t=t)


def _settings(fleet_setup: FleetSetup, strategy: Strategy, overrides: NodeSettings) -> Settings:
    scenario = fleet_setup.scenario
    stations, mtu = scenario.stations, min(max(scenario.radio.mtu, _PLAN_MTUS[0]), _PLAN_MTUS[1])
    receipts_kept_s = min(EjectConfig(hosts={}).retention_s, stations.retention_s * 2 / 3)
    radio = RadioSettings(channel="air:1", mtu=mtu, kbit_s=scenario.radio.kbit_s)
    if scenario.scanner:
        reach_m = min(OWNERS_REACH_M, _REACHED_SHARE * scenario.radio.range_m)
        radio = replace(radio, eject_radios=scenario.radio.eject_radios, reach_m=reach_m)
    return Settings(
        radio=radio,
        handling_s=scenario.fleet.handling_s,
        strategy=strategy.name,
        equipment=fleet_setup.equipment,
        robot=overrides.robot,
        induct={"queue": stations.queue, "retention_s": stations.retention_s, **overrides.induct},
        eject={"retention_s": receipts_kept_s, **overrides.eject},
        places=overrides.places or UNSET,
    )
