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

from skerry.floors.ground import At
from skerry.floors.lif import LifOptions
from skerry.model.equipment import MOST_LOAD_POSITIONS, Equipment, LoadPositions
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import id_of, prefix_of
from skerry.model.standing_orders import Area
from skerry.model.text_file import read_toml
from skerry.site_plan import RadioSettings, SignedPlan

_T = TypeVar("_T")

Positive = Annotated[float, Meta(gt=0, le=1e9)]
Heading = Annotated[float, Meta(ge=-360, le=360)]
_PositionName = Annotated[str, Meta(min_length=1, max_length=80)]
HostPort = str  # checked by `address_of`

_HOST_PORT = re.compile(r"([A-Za-z0-9._-]+):([0-9]{1,5})")


class Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A table of a TOML file."""


DriverTable = Mapping[str, Any]
"""The `kind` of a driver, and its settings, which `drivers/plugins.py` checks."""


class FloorTable(Table, frozen=True, kw_only=True):
    map: Path
    cell_m: Positive = 1.0
    # A map's aisles, each as x and y of two opposite corners, or the ids of a LIF layout's nodes and edges.
    closed: tuple[tuple[int, int, int, int] | str, ...] = ()
    lif: LifOptions = field(default_factory=LifOptions)


class NodeTable(Table, frozen=True, kw_only=True):
    dock: HostPort | None = None  # all but mirrors
    wire: HostPort | None = None  # stations and mirrors
    http: HostPort | None = None  # induct stations and mirrors
    zone: str | None = None  # stations and mirrors
    at: At | None = None  # stations: x and y of its letter on the map, or its node of a LIF layout
    heading_deg: Heading | None = None  # stations: of a vehicle in a berth
    closed: bool | None = None  # eject stations
    capabilities: tuple[str, ...] | None = None  # robots
    load_positions: LoadPositions | None = None  # robots
    public_key: str | None = None
    label: str | None = None  # the hub's own word for the node


class SiteFile(Table, frozen=True, kw_only=True):
    floor: FloorTable
    radio: RadioSettings
    nodes: Mapping[str, Mapping[str, Any]]  # each is converted to a NodeTable, so that an error can name it
    tokens: Mapping[str, Mapping[str, Any]] = field(default_factory=dict)  # likewise, to ApiTokens
    edited_from: str = ""  # written by the commands: which plan this file last agreed with
    handling_s: Positive = 3.0
    equipment: Equipment = Equipment()
    strategy: str | None = None
    switched_off: tuple[str, ...] = ()  # see `Settings`
    places: Mapping[str, Area] = field(default_factory=dict)
    # The fields of RobotConfig, InductConfig and EjectConfig, which check them.
    robot: Mapping[str, Any] = field(default_factory=dict)
    induct: Mapping[str, Any] = field(default_factory=dict)
    eject: Mapping[str, Any] = field(default_factory=dict)


class Bench(Table, frozen=True, kw_only=True, tag="bench", tag_field="kind"):
    start: At  # x and y on the map, or a node of a LIF layout, until it has moved
    speed_m_s: Positive = 1.5


class Vda5050(Table, frozen=True, kw_only=True, tag="vda5050", tag_field="kind"):
    broker: HostPort
    manufacturer: Annotated[str, Meta(pattern="^[^/+#]+$")]
    serial_number: Annotated[str, Meta(pattern="^[A-Za-z0-9_.:-]+$")]
    map_id: str = ""  # needed unless the floor is a layout that names its maps
    interface: Annotated[str, Meta(pattern="^[^/+#]+$")] | None = None  # uagv, or vda5050 from version 3
    version: Literal["2.0.0", "2.1.0", "3.0.0", "3.0.1"] = "2.1.0"
    origin_m: tuple[float, float] = (0.0, 0.0)  # the middle of the map's top left cell, to the vehicle
    speed_m_s: Positive = 1.5
    station_type: str = "floor"
    load_type: str = "EPAL"
    # Each is an `lhd` and a `loadPosition`, and holds one parcel that no other rests on.
    load_positions: Annotated[tuple[_PositionName, ...], Meta(max_length=MOST_LOAD_POSITIONS)] = ()
    action_parameters: Mapping[str, str | float | bool] = field(default_factory=dict)  # for pick and drop
    reject_parameters: Annotated[Mapping[str, str | float | bool], Meta(min_length=1)] = field(
        default_factory=lambda: {"stationName": "reject"}
    )  # what tells a drop into a reject lane from one into the chute beside it
    # On, a vehicle whose factsheet leaves out the parameters of its pick and drop can work at all. It is off
    # because a vehicle that really takes none would put rejects down a chute. Turn it on if yours obeys them.
    # See journal/bugs/4006-a-drop-without-parameters-rejected-into-a-chute.md.
    takes_unlisted_parameters: bool = False
    empty_percent: Annotated[float, Meta(ge=0, le=90)] = 0.0  # the batteryCharge at which it stops driving
    # On, it saves a trip to a reject lane each time that the vehicle is switched on. The time that saves was
    # not measured. It is off because Skerry can't check it, and a loaded vehicle would be taken for empty.
    # Turn it on if the vehicle has such a sensor. One that fails a drop of nothing, as vda-5050-lib's does,
    # needs it. See journal/bugs/234-a-vehicle-that-has-forgotten-its-orders.md.
    load_sensor: bool = False  # it reports `loads` whenever it has one, also after a power cut
    # On, a vehicle that always says `loads: []` can work at all. It is off because a sensor is what tells a
    # lift that has moved nothing. Turn it on only for a vehicle that has none, yet sends the key.
    # See journal/111-a-finished-lift-is-final.md.
    ignore_loads: bool = False
    # On, a parcel is still delivered after a power cut of both vehicle and robot, and not rejected. How many
    # that saves was not measured. It is off because a name that comes again makes one parcel pass for
    # another. Turn it on only if no name ever does. See journal/bugs/238-a-loads-name-comes-again.md.
    unique_load_ids: bool = False  # no `loadId` ever comes again, as a tote's number or a barcode does
    # On, a wrong parcel goes to a reject lane, and a stand may load the vehicle. It is off because a vehicle
    # that numbers its loads would then reject every parcel. Turn it on if the vehicle has a barcode reader.
    # See journal/4301-identity-is-declared.md.
    load_id_is_barcode: bool = False
    username: str | None = None
    password_file: Path | None = None
    # TLS keeps the network from reading or forging the vehicle's orders. Neither its gain nor its cost was
    # measured. It is off because it needs the broker's certificate. Turn it on if the broker is not on the
    # vehicle. journal/42-hardware.md is about this driver, and docs/threat-model.md has the risk.
    ca_file: Path | None = None  # TLS to the broker

    def __post_init__(self) -> None:
        if len({*self.load_positions}) < len(self.load_positions):
            raise ValueError("load_positions: expected each name once, since loads can't be stacked")
        if self.load_id_is_barcode and self.ignore_loads:
            raise ValueError("load_id_is_barcode: the barcode is in `loads`, so take out ignore_loads")


class Tls(Table, frozen=True, kw_only=True):
    certificate: Path
    private_key: Path


class _Named(Struct):
    name: str


class NodeFile(Table, frozen=True, kw_only=True):
    name: str
    site_id: str
    plan: Path  # the node runs on this or on its disk's, whichever is newer
    key_file: Path  # this node's own secret; it is read again for each new plan
    disk: Path
    log_level: Literal["debug", "info", "warning", "error"] = "info"


class EjectFile(NodeFile, frozen=True, kw_only=True):
    dock: DriverTable | None = None
    chute: DriverTable | None = None
    full_file: Path | None = None  # see `drivers/chute_button.py`
    # These two are used only if the plan has `radio.eject_radios`. The default is the host of its dock.
    radio_interface: str = ""
    radio: DriverTable | None = None

    @property
    def button(self) -> Path:
        return self.full_file or self.disk.with_name(f"{self.name}.full")


class MirrorFile(NodeFile, frozen=True, kw_only=True):
    # TLS keeps API tokens from being overheard, which is not a gain that was measured. Under a flood it cost
    # 68 MB against 44 (journal/bugs/35-unbounded-requests.md). It is off because it needs a certificate from
    # the operator. Turn it on if clients reach the station over a network that others can listen to.
    tls: Tls | None = None


class InductFile(MirrorFile, frozen=True, kw_only=True):
    radio_interface: str  # this machine's own address on the mesh
    belt_memory: Path
    dock: DriverTable | None = None
    belt: DriverTable | None = None
    radio: DriverTable | None = None


class RobotFile(NodeFile, frozen=True, kw_only=True):
    radio_interface: str
    deck_memory: Path
    vehicle: DriverTable
    # On, a parcel that no sensor has seen ends `delivered`, and not `unconfirmed`. It is off because a lift
    # of nothing then reads `delivered` too. Turn it on only if neither the vehicle nor the belts nor the
    # chutes have sensors, and you accept that. See journal/bugs/1122-no-sensor-anywhere.md.
    trust_lifts: bool = False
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
