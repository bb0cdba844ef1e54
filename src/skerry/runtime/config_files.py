"""A site's files: the operator's `site.toml`, the signed plan made from it, and a small file for each node.

Paths are relative to the file that names them. An unknown key, a wrong value or a file that is missing is an
error that names the file and the key.
"""

import re
import tomllib
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct, field

from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.ground import At
from skerry.model.lif import LifOptions
from skerry.model.node_names import id_of, prefix_of
from skerry.model.text_file import read_toml
from skerry.site_plan import RadioSettings, SignedPlan

_T = TypeVar("_T")

Positive = Annotated[float, Meta(gt=0, le=1e9)]
HostPort = Annotated[str, Meta(description="HOST:PORT")]  # checked by `address_of`

_HOST_PORT = re.compile(r"([A-Za-z0-9._-]+):([0-9]{1,5})")


class Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A table of a TOML file."""


DriverTable = Mapping[str, Any]
"""The `kind` of a driver, and its settings, which `drivers/plugins.py` checks."""


class FloorTable(Table, frozen=True, kw_only=True):
    map: Path
    """The map or the LIF layout."""
    cell_m: Positive = 1.0
    """The side of a cell, which is the room that one vehicle needs. It can't be changed later."""
    # A map's aisles, each as x and y of two opposite corners, or the ids of a LIF layout's nodes and edges.
    closed: tuple[tuple[int, int, int, int] | str, ...] = ()
    """Closed aisles, each as x and y of two opposite corners, or the ids of a LIF layout's nodes and
    edges."""
    # Where drained robots can be sent, by name. Each is given as `closed` is, but has no edges.
    areas: Mapping[str, tuple[tuple[int, int, int, int] | str, ...]] = field(default_factory=dict)
    """Where drained robots can be sent, by name. Each is given as `closed` is, but has no edges."""
    lif: LifOptions = field(default_factory=LifOptions)


class NodeTable(Table, frozen=True, kw_only=True):
    dock: HostPort | None = None
    """Its address on the dock link. A mirror has none."""
    wire: HostPort | None = None
    """A station's or mirror's address on the network between stations."""
    http: HostPort | None = None
    """The address of an induct station's or mirror's API."""
    zone: str | None = None
    """A station's or mirror's zone."""
    at: At | None = None
    """A station's x and y on the map, or its node of a LIF layout."""
    heading_deg: Annotated[float, Meta(ge=-360, le=360)] | None = None
    """The way that a vehicle must face at this station, anticlockwise from the x axis."""
    closed: bool | None = None
    """Whether an eject station is closed to new tasks."""
    capabilities: tuple[str, ...] | None = None
    """A robot's capabilities, such as `oversize`."""
    public_key: str | None = None
    """Written by the commands."""
    label: str | None = None
    """The hub's own name for the node."""


class SiteFile(Table, frozen=True, kw_only=True):
    floor: FloorTable
    radio: RadioSettings
    nodes: Mapping[str, Mapping[str, Any]]  # each is converted to a NodeTable, so that an error can name it
    tokens: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)  # likewise, to ApiTokens
    edited_from: str = ""
    """Written by the commands: the plan with which this file last agreed."""
    handling_s: Positive = 3.0
    """How long a vehicle takes to pick a parcel up, or to drop it."""
    equipment: Equipment = Equipment()
    strategy: str | None = None
    """The name of a strategy to use in place of the auction."""
    # The fields of RobotConfig, InductConfig and EjectConfig, which check them.
    robot: Mapping[str, Any] = field(default_factory=dict)
    induct: Mapping[str, Any] = field(default_factory=dict)
    eject: Mapping[str, Any] = field(default_factory=dict)


class Bench(Table, frozen=True, kw_only=True, tag="bench", tag_field="kind"):
    start: At
    """Where the stand-in vehicle first stands: x and y, or a node of a LIF layout."""
    speed_m_s: Positive = 1.5
    """Its speed."""


class Vda5050(Table, frozen=True, kw_only=True, tag="vda5050", tag_field="kind"):
    broker: HostPort
    """The MQTT broker, as HOST:PORT."""
    manufacturer: Annotated[str, Meta(pattern="^[^/+#]+$")]
    """As in the vehicle's topics."""
    serial_number: Annotated[str, Meta(pattern="^[A-Za-z0-9_.:-]+$")]
    """As in the vehicle's topics."""
    map_id: str = ""
    """The `mapId` that the vehicle reports. Needed unless a LIF layout names its maps."""
    interface: Annotated[str, Meta(pattern="^[^/+#]+$")] | None = None
    """The first part of each topic, if that is not `uagv` (`vda5050` from version 3 on)."""
    version: Literal["2.0.0", "2.1.0", "3.0.0", "3.0.1"] = "2.1.0"
    """The vehicle's version of VDA 5050."""
    origin_m: tuple[float, float] = (0.0, 0.0)
    """The middle of the map's top left cell, or a layout's origin, in the vehicle's coordinates (y runs
    up)."""
    speed_m_s: Positive = 1.5
    """The vehicle's top speed."""
    station_type: str = "floor"
    """The `stationType` of each pick and drop."""
    load_type: str = "EPAL"
    """The `loadType` of each pick and drop."""
    action_parameters: Mapping[str, str | float | bool] = field(default_factory=dict)
    """Further parameters of each pick and drop."""
    empty_percent: Annotated[float, Meta(ge=0, le=90)] = 0.0
    """The charge at which the vehicle refuses to drive, which Skerry counts as flat."""
    # On, it saves a trip to a reject lane each time that the vehicle is switched on. The time that saves was
    # not measured. It is off because Skerry can't check it, and a loaded vehicle would be taken for empty.
    # Turn it on if the vehicle has such a sensor. One that fails a drop of nothing, as vda-5050-lib's does,
    # needs it. See journal/bugs/234-a-vehicle-that-has-forgotten-its-orders.md.
    load_sensor: bool = False
    """The vehicle shows any load in `loads` within 3 s, also after a power cut."""
    # On, a vehicle that always says `loads: []` can work at all. It is off because a sensor is what tells a
    # lift that has moved nothing. Turn it on only for a vehicle that has none, yet sends the key.
    # See journal/111-a-finished-lift-is-final.md.
    ignore_loads: bool = False
    """The vehicle has no load sensor, but sends `loads` all the same."""
    # On, a parcel is still delivered after a power cut of both vehicle and robot, and not rejected. How many
    # that saves was not measured. It is off because a name that comes again makes one parcel pass for
    # another. Turn it on only if no name ever does. See journal/bugs/238-a-loads-name-comes-again.md.
    unique_load_ids: bool = False
    """No `loadId` is ever used twice. That is not true of totes' numbers or barcodes."""
    username: str | None = None
    """The user at the broker."""
    password_file: Path | None = None
    """A file with that user's password."""
    # TLS keeps the network from reading or forging the vehicle's orders. Neither its gain nor its cost was
    # measured. It is off because it needs the broker's certificate. Turn it on if the broker is not on the
    # vehicle. journal/42-hardware.md is about this driver, and docs/threat-model.md has the risk.
    ca_file: Path | None = None
    """The broker's certificate, which turns TLS on."""


class Tls(Table, frozen=True, kw_only=True):
    certificate: Path
    """The API's certificate."""
    private_key: Path
    """That certificate's private key."""


class _Named(Struct):
    name: str


class NodeFile(Table, frozen=True, kw_only=True):
    name: str
    """The node's name, such as `robot-7`."""
    site_id: str
    """Written by the commands."""
    plan: Path
    """The signed plan. The node runs on this or on the one on its disk, whichever is newer."""
    key_file: Path
    """The node's private key. It is read again for each new plan."""
    disk: Path
    """The node's database."""
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    """The lowest level that is logged."""


class EjectFile(NodeFile, frozen=True, kw_only=True):
    dock: DriverTable | None = None
    """A driver for the dock link, in place of UDP."""
    chute: DriverTable | None = None
    """An eject station's driver for its chute."""
    full_file: Path | None = None
    """An eject station's chute is full while this file exists and holds anything but `0`. By default it is
    `NAME.full` beside the disk."""

    @property
    def button(self) -> Path:
        return self.full_file or self.disk.with_name(f"{self.name}.full")


class MirrorFile(NodeFile, frozen=True, kw_only=True):
    # TLS keeps API tokens from being overheard, which is not a gain that was measured. Under a flood it cost
    # 68 MB against 44 (journal/bugs/35-unbounded-requests.md). It is off because it needs a certificate from
    # the operator. Turn it on if clients reach the station over a network that others can listen to.
    tls: Tls | None = None


class InductFile(MirrorFile, frozen=True, kw_only=True):
    radio_interface: str
    """A robot's or induct station's own address on the radio mesh."""
    belt_memory: Path
    """The file in which an induct station lists the parcels on its belt."""
    dock: DriverTable | None = None
    belt: DriverTable | None = None
    """An induct station's driver for its belt."""
    radio: DriverTable | None = None
    """A driver for the radio, in place of UDP."""


class RobotFile(NodeFile, frozen=True, kw_only=True):
    radio_interface: str
    deck_memory: Path
    """The file in which a robot notes the parcel that it carries."""
    vehicle: DriverTable
    """A robot's driver for its vehicle."""
    dock: DriverTable | None = None
    radio: DriverTable | None = None


NODE_FILES: dict[str, type[NodeFile]] = {
    "robot": RobotFile,
    "induct": InductFile,
    "eject": EjectFile,
    "mirror": MirrorFile,
}
"""By the prefix of a node's name."""


@contextmanager
def blaming(path: Path, key: str = "") -> Iterator[None]:
    """Names the file and the key in an error that doesn't know them."""
    try:
        yield
    except BadInput as error:
        raise type(error)(f"{path}: {key + ': ' if key else ''}{error}") from None


def read_plan(path: Path, site: str | None = None) -> SignedPlan:
    with as_bad_input(f"{path}: can't read it", OSError, briefly=True):
        data = path.read_bytes()
    with blaming(path):
        return SignedPlan.read(data, site)


def read_file(path: Path, shape: type[_T]) -> _T:
    try:
        document = tomllib.loads(read_toml(path))
    except tomllib.TOMLDecodeError as error:
        raise BadInput(f"{path}: not TOML: {error}") from None
    return convert(document, shape, path)


def kind_in_file(path: Path) -> str:
    """Of the node whose file it is, as in its name."""
    name = read_file(path, _Named).name
    with blaming(path, "name"):
        return prefix_of(id_of(name))


def convert(table: object, shape: type[_T], path: Path, under: str = "") -> _T:
    def beside(_: type, value: object) -> Path:
        if not isinstance(value, str):
            raise TypeError("Expected a path")
        return path.parent / value

    try:
        return msgspec.convert(table, shape, dec_hook=beside)
    except msgspec.ValidationError as error:
        what, _, where = str(error).partition(" - at `$")
        key = (under + where.rstrip("`")).strip(".")
        what = what.removeprefix("Object ")
        raise BadInput(f"{path}: {key + ': ' if key else ''}{what[0].lower()}{what[1:]}") from None


def address_of(text: HostPort) -> tuple[str, int]:
    match = _HOST_PORT.fullmatch(text)
    if not match or not 0 < int(match[2]) < 65536:
        raise BadInput(f"{text!r}: expected HOST:PORT")
    return match[1], int(match[2])


def read_secret(path: Path) -> str:
    with as_bad_input(f"{path}: can't read the secret", OSError, UnicodeDecodeError):
        return path.read_text(encoding="utf-8-sig").strip()


def read_keys(path: Path) -> list[bytes]:
    """One key a line, the newest last."""
    lines = read_secret(path).splitlines() or [""]
    for number, line in enumerate(lines, 1):
        if (line.strip() or number == 1) and not re.fullmatch("[0-9a-fA-F]{64}", line.strip()):
            raise BadInput(f"{path}: expected a key of 64 hexadecimal digits on line {number}")
    return [bytes.fromhex(line) for line in lines if line.strip()]
