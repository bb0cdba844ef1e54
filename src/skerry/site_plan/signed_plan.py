"""One version of a site's plan, and its signed form, which is what files, disks and links carry.

A site's id is a hash of the public key that signs its plans. So a node that knows its site's id can check a
plan from anybody, and needs no other secret or certificate to do so.
"""

import zlib
from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from enum import StrEnum
from functools import cached_property
from hashlib import blake2b
from typing import Annotated, Any

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import UNSET, DecodeError, Meta, Struct, UnsetType, msgpack
from numpy.typing import NDArray

from skerry import __version__
from skerry.floors.floor import Cell, Floor
from skerry.floors.graph import Tracks
from skerry.floors.grid import Letters
from skerry.floors.map_file import PLAIN
from skerry.migration import unsealed_plan
from skerry.model.api_tokens import ApiToken
from skerry.model.capabilities import Capabilities
from skerry.model.equipment import Equipment, LoadPositions
from skerry.model.errors import BadInput
from skerry.model.formats import FORMAT, check_level
from skerry.model.node_labels import NodeLabels
from skerry.model.node_names import FIRST_MIRROR, Kind, NodeId, has_radio, is_mirror, kind_of, name_of
from skerry.model.standing_orders import Area
from skerry.site_plan import seal
from skerry.site_plan.seal import site_of

OWNERS_REACH_M = 14.0

_KEY_BYTES = 32
_SIGNATURE_BYTES = 64
_PIECE_OVERHEAD_BYTES = 48  # without its path


class MemberStatus(StrEnum):
    OPEN = "open"
    CLOSED = "closed"  # an eject station that unloads what is on its way, but gets no new task
    REMOVED = "removed"  # for good; the entry stays so that the name is never given out again


class Member(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A node. Addresses are HOST:PORT as the operator wrote them, and empty for a link that it lacks."""

    dock: str = ""
    wire: str = ""
    http: str = ""
    cell: Cell | None = None  # a station's, unless it is a mirror; it never changes
    status: MemberStatus = MemberStatus.OPEN
    public_key: bytes = b""
    radio_key: bytes = b""  # wrapped for this node (see `link_keys`)
    capabilities: tuple[str, ...] = ()  # a robot's, sorted
    heading_deg: float | None = None  # a station's: anticlockwise from the map's x axis
    zone: str = ""  # a station's (see `ledger/zones.py`)
    label: str = ""  # see `model/node_labels.py`
    former_labels: tuple[str, ...] = ()  # a draft has none: `successor` carries them on
    load_positions: LoadPositions = 1  # a robot's

    @property
    def removed(self) -> bool:
        return self.status is MemberStatus.REMOVED


class RadioSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    channel: str  # a multicast or broadcast address, as HOST:PORT
    mtu: Annotated[int, Meta(ge=256, le=1472)] = 1200
    kbit_s: Annotated[float, Meta(gt=0, le=1e9)] = 6000.0
    # With this, eject stations have radios and own crossings, which raised the deliveries of vehicles with
    # scanners by a tenth (journal/2240-grants-at-crossings.md). It is off because each needs a radio. Turn it
    # on if they have one. Such a radio serves traffic alone.
    eject_radios: bool | UnsetType = UNSET
    # A station owns crossings only within this distance. Unset means `OWNERS_REACH_M`.
    reach_m: Annotated[float, Meta(gt=0, le=1000)] | UnsetType = UNSET

    @property
    def piece_room(self) -> int:
        """The bytes that a frame has for a piece of a plan and its path."""
        return self.mtu - _PIECE_OVERHEAD_BYTES


class Settings(Struct, frozen=True, kw_only=True):
    radio: RadioSettings
    handling_s: float
    strategy: str
    equipment: Equipment = Equipment()
    # Those fields of each kind of node's config that differ from their defaults.
    robot: Mapping[str, Any] = {}
    induct: Mapping[str, Any] = {}
    eject: Mapping[str, Any] = {}
    # A person's word that these robots are switched off and their vehicles can't move (docs/scanners.md).
    switched_off: tuple[str, ...] | UnsetType = UNSET
    places: Mapping[str, Area] | UnsetType = UNSET  # that can be paused, or to which robots can be sent

    @property
    def has_scanners(self) -> bool:
        return self.equipment.is_solid and self.equipment.scanner is not UNSET


class Layout(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The floor without its stations."""

    width: int
    height: int
    cell_m: float
    free: bytes  # one bit a cell
    chargers: tuple[Cell, ...]
    marks: bytes = b""  # the map's letter for each cell that has an arrow or is for parking, if any has
    tracks: Tracks | None = None  # of a LIF layout, whose cells make one row

    @classmethod
    def of(cls, floor: Floor) -> "Layout":
        free = cls.pack(floor.free)
        marks = floor.marks.tobytes() if (floor.marks != PLAIN).any() else b""
        return cls(
            width=floor.width,
            height=floor.height,
            cell_m=floor.cell_m,
            free=free,
            chargers=floor.chargers,
            marks=marks,
            tracks=floor.tracks,
        )

    @staticmethod
    def pack(free: NDArray[np.bool_]) -> bytes:
        return np.packbits(free).tobytes()

    def free_cells(self) -> NDArray[np.bool_]:
        bits = np.unpackbits(np.frombuffer(self.free, np.uint8), count=self.width * self.height)
        return bits.astype(bool).reshape(self.height, self.width)

    def marked_cells(self) -> Letters:
        marks = self.marks or PLAIN * (self.width * self.height)
        return np.frombuffer(marks, "S1").reshape(self.height, self.width)

    def place(self, cell: Cell | None) -> str:
        return "nowhere" if cell is None else Floor(self.free_cells(), (), (), tracks=self.tracks).place(cell)


class SitePlan(Struct, frozen=True, kw_only=True, dict=True):
    version: int
    layout: Layout
    nodes: Mapping[NodeId, Member]  # every node that the site has ever had, in the order of their ids
    settings: Settings
    tokens: Mapping[str, ApiToken] = {}  # by name
    radio_key_id: bytes = b""
    wrapper_key: bytes = b""  # the public key with which nodes unwrap the radio's key
    induct_counts: tuple[int, ...] = ()  # how many belts had been named, in each version that named no mirror
    earlier_eject_counts: tuple[int, ...] = ()  # likewise for eject stations, in the versions before this
    hosts_since: int = 0  # the version since which the induct stations and their hosts have been these
    inducts_regrouped: int = 0  # the first so many were in a plan with other hosts, some of them shared
    draft_id: str = ""  # a hash of all that `site.toml` and the map say (see `succession.id_of_draft`)
    replaces: tuple[tuple[int, bytes], ...] = ()  # the `identity` of each recent plan that came before it
    revoked: tuple[bytes, ...] = ()  # a hash of each token and node's key that the site has ever given up
    revoked_at: tuple[NodeId, ...] = ()  # see `stations_at_last_revocation`
    format: int = 1  # that of its seal, so that one body gives the same bytes whichever release signs it
    protocol_level: int = 1  # see `model/formats.py`
    grown_at: int = 0  # the last version by which the site, having run, grew from one or two computers
    capability_bits: tuple[str, ...] = ()  # the name of each bit of a mask (see `model/capabilities.py`)
    radio_revoked_in: int = 0  # the last version that ended all earlier radio keys at once
    inducts_began_small: int = 0  # the first so many were in an earlier plan that had one or two hosts
    mirror_counts: tuple[tuple[int, int], ...] = ()  # how many belts and mirrors, in each version with those
    has_had_zones: bool = False
    first_format: int = 0  # that of the site's first plan; 0 if that was before version 0.4.0
    crawls: bool = False  # vehicles with scanners have no rights, since those are changing (see `rights.py`)
    # Places that were removed or renamed, the latest first. A pause of one holds. It needs protocol level 2.
    former_places: Mapping[str, Area] | UnsetType = UNSET

    def identity(self) -> tuple[int, bytes]:
        """Its version, and a hash that tells it from any other plan of that version."""
        parts = msgpack.encode((self.draft_id, self.radio_key_id, self.replaces))
        return self.version, blake2b(parts, digest_size=8).digest()

    def existing(self, *kinds: Kind) -> dict[NodeId, Member]:
        existing: dict[NodeId, Member] = {}
        for kind in sorted(kinds):
            existing |= self._existing_by_kind[kind]
        return existing

    @cached_property
    def _existing_by_kind(self) -> dict[Kind, dict[NodeId, Member]]:
        """A station asks for the other stations at every vote, and a site may have ten thousand robots."""
        by_kind: dict[Kind, dict[NodeId, Member]] = {kind: {} for kind in Kind}
        for node, member in self.nodes.items():
            if not member.removed:
                by_kind[kind_of(node)][node] = member
        return by_kind

    def has(self, node: NodeId) -> bool:
        return node in self.nodes and not self.nodes[node].removed

    def capabilities(self) -> Capabilities:
        robots = self.existing(Kind.ROBOT).items()
        return Capabilities(self.capability_bits, {robot: member.capabilities for robot, member in robots})

    def load_positions(self) -> dict[NodeId, int]:
        """Of the robots that have several."""
        robots = self.existing(Kind.ROBOT).items()
        return {robot: member.load_positions for robot, member in robots if member.load_positions > 1}

    def headings_deg(self) -> dict[NodeId, float]:
        return {node: one.heading_deg for node, one in self.nodes.items() if one.heading_deg is not None}

    def radios(self) -> dict[NodeId, Member]:
        return {node: one for node, one in self.existing(Kind.ROBOT, Kind.INDUCT).items() if has_radio(node)}

    def with_traffic_key_alone(self) -> dict[NodeId, Member]:
        """They hear beacons, by radio or at their docks, and have no key for the strategy's frames."""
        return self.existing(Kind.EJECT) if self.settings.has_scanners else {}

    def has_a_radio(self, node: NodeId) -> bool:
        """An eject station uses its radio only where vehicles have scanners."""
        settings = self.settings
        is_for_traffic = kind_of(node) is Kind.EJECT and settings.has_scanners
        return has_radio(node) or (is_for_traffic and settings.radio.eject_radios is True)

    def zones(self) -> dict[NodeId, str]:
        """Each induct station's and mirror's. Either all have one, or none."""
        return {node: member.zone for node, member in self.existing(Kind.INDUCT).items() if member.zone}

    def eject_places(self) -> dict[NodeId, tuple[str, str]]:
        """Each eject station's zone and host."""
        ejects = self.existing(Kind.EJECT).items()
        return {node: (member.zone, member.wire.partition(":")[0]) for node, member in ejects}

    @cached_property
    def mirrors_ever_named(self) -> tuple[NodeId, ...]:
        return tuple(filter(is_mirror, self.nodes))

    @cached_property
    def labels(self) -> NodeLabels:
        return NodeLabels(
            {name_of(node): member.label for node, member in self.nodes.items() if member.label},
            {label: name_of(node) for node, member in self.nodes.items() for label in member.former_labels},
        )

    def hosts(self) -> dict[NodeId, str]:
        """Each induct station's and mirror's, as written, since nodes may resolve a name differently."""
        return {node: member.wire.partition(":")[0] for node, member in self.existing(Kind.INDUCT).items()}

    def inducts_as_old_as(self, station: NodeId) -> set[NodeId]:
        """The existing induct stations that were in every version that had this one, itself included.

        Belts are numbered in turn, and so are mirrors. So every such version had the names of the smallest.
        """
        counts = *((belts, 0) for belts in self.induct_counts), *self.mirror_counts
        ends = [(Kind.INDUCT + belts, FIRST_MIRROR + mirrors) for belts, mirrors in counts]
        ends = [end for end in ends if station < end[is_mirror(station)]] or [(station + 1, FIRST_MIRROR)]
        least = [min(column) for column in zip(*ends, strict=True)]
        return {node for node in self.existing(Kind.INDUCT) if node < least[is_mirror(node)]}

    def stations_at_last_revocation(self) -> tuple[NodeId, ...]:
        """Those that may hold a plan with a key, a token or a role that this one has taken away."""
        is_unknown = self.format == 1 and self.revoked
        return tuple(self.existing(Kind.INDUCT, Kind.EJECT)) if is_unknown else self.revoked_at

    def floor_key(self) -> Hashable:
        """Equal for two plans that have the same floor."""
        stations = ((node, m.cell, m.status) for node, m in self.nodes.items() if m.cell is not None)
        return self.layout, tuple(stations)

    def floor(self) -> Floor:
        stations = {node: member.cell for node, member in self.nodes.items() if member.cell is not None}
        return Floor(
            self.layout.free_cells(),
            [cell for node, cell in stations.items() if kind_of(node) is Kind.INDUCT],
            [cell for node, cell in stations.items() if kind_of(node) is Kind.EJECT],
            self.layout.cell_m,
            chargers=self.layout.chargers,
            marks=self.layout.marked_cells(),
            tracks=self.layout.tracks,
            removed=[node for node in stations if self.nodes[node].removed],
            closed=[node for node in stations if self.nodes[node].status is MemberStatus.CLOSED],
        )


class _Level(Struct):
    """What can be read of any plan, whatever its level has added."""

    protocol_level: int = 1


@dataclass(frozen=True, slots=True)
class SignedPlan:
    """Its bytes are a seal, which begins with the magic line and the format, and the compressed plan."""

    plan: SitePlan
    site: str
    digest: bytes
    data: bytes

    @property
    def version(self) -> int:
        return self.plan.version

    @property
    def body(self) -> bytes:
        """The compressed plan, which a ballot carries. Without the signature, no node would run it."""
        assert seal.is_sealed(self.data)
        return self.data[seal.SEAL_BYTES :]

    @classmethod
    def sign(cls, plan: SitePlan, key: Ed25519PrivateKey) -> "SignedPlan":
        return cls.sign_body(zlib.compress(msgpack.encode(plan), 9), key)

    @classmethod
    def sign_body(cls, body: bytes, key: Ed25519PrivateKey) -> "SignedPlan":
        """The same body always gives the same bytes, whoever signs it."""
        plan = read_body(body)
        room, format = plan.settings.radio.piece_room, max(plan.format, seal.SEALED_FORMATS[0])
        return cls.read(seal.sealed(seal.PLAN_MARK, body, plan.version, room, key, format))

    @classmethod
    def read(cls, data: bytes, site: str | None = None) -> "SignedPlan":
        """Nothing is decompressed or parsed before the site and the signature have been checked."""
        key_at = len(seal.PLAN_MARK) + 1
        if not data.startswith(seal.PLAN_MARK) or len(data) < key_at + _KEY_BYTES + _SIGNATURE_BYTES:
            raise BadInput("not a site plan: expected the site.plan that `skerry init` wrote")
        if not 1 <= (found := data[key_at - 1]) <= FORMAT:
            raise PlanTooNew(
                f"has format {found}, and Skerry {__version__} reads up to {FORMAT}: upgrade Skerry"
            )
        signer = data[key_at:][:_KEY_BYTES]
        if site not in (None, site_of(signer)):
            raise BadInput(f"is a plan of site {site_of(signer)}, not of {site}: use that site's site.plan")
        if (body := seal.contents_of(data) if seal.is_sealed(data) else unsealed_plan.body_of(data)) is None:
            raise BadInput("fails its signature, so it is damaged or forged: copy site.plan again")
        return cls(read_body(body), site_of(signer), digest_of(data), data)


def level_of(body: bytes) -> int:
    """That of a plan which this release may be unable to read. Its signature must have been checked."""
    return msgpack.decode(zlib.decompress(body), type=_Level).protocol_level


def read_body(body: bytes) -> SitePlan:
    """Only for bytes whose signature has been checked."""
    try:
        packed = zlib.decompress(body)
        check_level("the site's plan", msgpack.decode(packed, type=_Level).protocol_level)
        return msgpack.decode(packed, type=SitePlan)
    except (DecodeError, zlib.error) as error:
        raise BadInput(f"is signed, but this Skerry can't read it ({error}): upgrade Skerry") from None


class PlanTooNew(BadInput):
    """A later release has written the plan, which may well be sound."""


def digest_of(data: bytes) -> bytes:
    return blake2b(data, digest_size=16, person=b"plan digest").digest()
