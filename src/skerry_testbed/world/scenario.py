"""A scenario file, as typed records. scenarios/FORMAT.md gives each key's meaning."""

import logging
import re
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from random import Random
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import asdict, replace

from skerry.floors.floor import Floor, read_floor
from skerry.floors.lif import LifFile, LifOptions, is_lif
from skerry.model.equipment import BatteryModel, Equipment, LoadPositions, TrafficSettings
from skerry.model.errors import BadInput
from skerry.model.node_names import CAPACITY, Kind
from skerry.model.scanner import Scanner, ScannerSettings
from skerry.model.text_file import read_toml

# Upper limits also keep out TOML's `inf` and `nan`.
Amount = Annotated[float, Meta(ge=0, le=1e7)]
Positive = Annotated[float, Meta(gt=0, le=1e7)]
Share = Annotated[float, Meta(ge=0, le=1)]
Zipf = Annotated[float, Meta(ge=0, le=10)]
Count = Annotated[int, Meta(ge=1, le=1_000_000)]
Copies = Annotated[int, Meta(ge=1, le=16)]

FaultKind = Literal[
    "crash", "pause", "mute", "deaf", "split", "wire_cut", "clock_jump", "freeze", "full", "drain", "blocked"
]
Target = Literal["robot", "induct", "eject"]
When = Literal["any", "claiming", "carrying", "docked", "busiest"]
DiskFate = Literal["kept", "old", "backup", "empty"]
GONE_BACK: tuple[DiskFate, ...] = ("old", "backup")  # an induct station notices only a backup

OLD_DISK_S = 60.0
"""An old disk is as it was this long before the crash."""
MOST_TASKS = 2_000_000
LARGEST_SEED = 2**63 - 1
SHORTEST_PERIOD_S = 0.1
SHORTEST_SENSE_S = 0.001
LONGEST_SIGHT_CELLS = 20
OVERSIZE = "oversize"
"""The one capability that a scenario's robots may have, and its tasks require."""

_TARGETS: dict[FaultKind, tuple[Target, ...]] = {
    "mute": ("robot", "induct"),
    "deaf": ("robot", "induct"),
    "split": ("robot",),
    "wire_cut": ("induct",),
    "full": ("eject",),
    "drain": ("eject",),
    "blocked": ("induct",),
}

CAPTURE_RATIO = 1.2
"""A frame survives an overlapping one only if that one's sender is at least this many times as far away."""

SCENARIOS = (Path(__file__).parents[1] / "scenarios").resolve()
"""Those that are installed with the package. In a checkout it is a link to the top folder
`scenarios`; a wheel holds a copy."""


class _Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class FloorSpec(_Table, frozen=True):
    map: str = "hallbrook.map"
    cell_m: Annotated[float, Meta(ge=0.1, le=100)] = 1.0
    tile: tuple[Copies, Copies] = (1, 1)
    inducts: Count | None = None
    ejects: Count | None = None
    lif: LifOptions | UnsetType = UNSET


class FleetSpec(_Table, frozen=True):
    robots: Annotated[int, Meta(ge=1, le=CAPACITY[Kind.ROBOT])] = 600
    speed_m_s: tuple[Positive, Positive] = (1.5, 1.5)
    handling_s: Amount = 3.0
    accel_m_s2: Amount = 0.0
    turn_s: Amount = 0.0
    oversize_share: Share = 0.0
    load_positions: LoadPositions = 1
    multi_load_share: Share = 1.0


class BatterySpec(BatteryModel, frozen=True, kw_only=True):
    start: tuple[Share, Share] = (0.2, 1.0)


class StationsSpec(_Table, frozen=True):
    queue: Count = 16
    retention_s: Positive = 3600
    berths: Annotated[int, Meta(ge=1, le=64)] = 1
    swap_s: Amount = 0.0
    belt: Literal["any", "fifo"] = "any"


class StandSpec(_Table, frozen=True):
    tend_s: tuple[Positive, Positive] = (5, 30)
    put_s: Amount = 0.0
    slip_share: Share = 0.0
    fail_share: Share = 0.0
    miss_share: Share = 0.0
    knock_share: Share = 0.0
    load_sensor_share: Share = 1.0
    reader_share: Share = 0.0
    chute_sensors: bool = True
    barrier_share: Share = 0.0

    @property
    def has_only_readers(self) -> bool:
        return self.load_sensor_share == self.reader_share == 1


class ChutesSpec(_Table, frozen=True):
    per_destination: Annotated[int, Meta(ge=1, le=8)] = 1
    holds: Annotated[int, Meta(ge=0, le=1_000_000)] = 0
    empty_s: tuple[Amount, Amount] = (60, 120)
    overflow: str = ""


class TrafficSpec(_Table, frozen=True):
    sense_s: Annotated[float, Meta(ge=0, le=60)] = 0.2
    sight_m: Amount = 1.0
    line: Annotated[int, Meta(ge=0, le=64)] = 8
    tow_s: Amount = 120


class RadioSpec(_Table, frozen=True):
    range_m: Positive = 15.0
    shelf_cost_m: Amount = 5.0
    loss: Share = 0.05
    edge_loss: Share = 0.30
    fade_share: Annotated[float, Meta(ge=0, lt=1)] = 0.10
    fade_s: Annotated[float, Meta(ge=0.01, le=1e7)] = 3.0
    delay_ms: Amount = 2.0
    jitter_ms: Amount = 2.0
    mtu: Annotated[int, Meta(ge=128, le=60_000)] = 1200
    kbit_s: Positive = 6000
    # "csma" makes frames collide, and loses at most 7% more of them than ns-3 (journal/27-shared-air.md). It
    # is off because it runs in one process, which limits the size of a fleet. Turn it on to judge a protocol
    # on a real radio, as the real-* scenarios do.
    mac: Literal["cap", "csma"] = "cap"
    eject_radios: bool = False  # as in a site's plan; they serve only vehicles with scanners


class ClocksSpec(_Table, frozen=True):
    skew_s: Amount = 0.0
    drift_ppm: Annotated[float, Meta(ge=0, le=100_000)] = 0


class Mix(_Table, frozen=True, kw_only=True):
    """Where tasks come from and go to: the keys that a load and a burst share."""

    induct_zipf: Zipf = 0.0
    eject_zipf: Zipf = 0.0
    cutoff_s: tuple[Amount, Amount] = (600, 1800)
    reach_m: Amount = 0
    oversize_share: Share = 0.0


class LoadSpec(Mix, frozen=True):
    from_s: Amount = 0
    to_s: Amount | None = None
    per_hour: Amount = 12000
    reshuffle_s: Amount = 0


class BurstSpec(Mix, frozen=True):
    at_s: Amount = 10
    tasks: Count = 300


class ReplaySpec(_Table, frozen=True):
    csv: str
    from_s: Amount = 0
    cutoff_s: Amount = 1800


class FaultSpec(_Table, frozen=True):
    at_s: Amount = 60
    kind: FaultKind = "crash"
    target: Target = "robot"
    count: Count = 1
    when: When = "any"
    for_s: Positive | None = None
    disk: DiskFate = "kept"
    every_s: Amount = 0
    until_s: Amount | None = None
    by_s: Annotated[float, Meta(ge=-1e9, le=1e9)] | None = None
    nodes: tuple[str, ...] = ()
    area: tuple[Annotated[int, Meta(ge=-1_000_000, le=1_000_000)], ...] = ()


class Scenario(_Table, frozen=True):
    name: str = "example"
    seed: Annotated[int, Meta(ge=-LARGEST_SEED, le=LARGEST_SEED)] = 1
    duration_s: Positive = 900
    warmup_s: Amount = 0
    drain_s: Amount = 900
    floor: FloorSpec = FloorSpec()
    fleet: FleetSpec = FleetSpec()
    # With batteries, robots run down and charge as on a real floor. With berths, that took 3% of a
    # simulation's time (journal/24-bodies.md), and the gain in realism was not measured. It is off because it
    # needs chargers on the map. Turn it on to size a fleet or its chargers.
    battery: BatterySpec | None = None
    stations: StationsSpec = StationsSpec()
    stand: StandSpec | UnsetType = UNSET
    # With traffic, robots are solid, and the checker judges promise 7 (journal/130-holds.md). It is off
    # because robots don't yet route round each other, so that a fleet locks up, and because it needs one
    # machine. Turn it on to work on the robots' traffic rules.
    traffic: TrafficSpec | None = None
    # With a scanner, solid vehicles have no holds, like real ones, and the checker judges promise 9
    # (journal/2220-a-vehicle-with-only-a-scanner.md). It is off because creeps cost deliveries, and
    # such vehicles cost more to simulate. Turn it on to judge what real vehicles would do.
    scanner: Scanner | None = None
    chutes: ChutesSpec = ChutesSpec()
    radio: RadioSpec = RadioSpec()
    clocks: ClocksSpec = ClocksSpec()
    load: tuple[LoadSpec, ...] = ()
    burst: tuple[BurstSpec, ...] = ()
    replay: tuple[ReplaySpec, ...] = ()
    fault: tuple[FaultSpec, ...] = ()

    def read_floor(self) -> Floor:
        spec = self.floor
        path, kept = Path(spec.map), (spec.inducts or 0, spec.ejects or 0)
        if is_lif(path):
            lif = spec.lif or LifOptions()
            file = LifFile(
                path, replace(lif, speed_m_s=lif.speed_m_s or self.fleet.speed_m_s[1]), spec.cell_m
            )
            floor = file.floor(*kept)
            for note in file.notes():
                logging.getLogger(__name__).warning(note)
        else:
            floor = read_floor(path, spec.cell_m, spec.tile, *kept)
        if self.battery and not floor.chargers:
            charger = "station with the role charger" if floor.tracks else "'C'"
            raise BadInput(f"{path}: has no chargers: expected at least one {charger}, or no [battery] table")
        return floor

    def equipment(self) -> Equipment:
        """What the nodes are told. The range of the first charges is no part of a data sheet."""
        fleet, stations, spec = self.fleet, self.stations, self.battery
        battery = spec and BatteryModel(**{key: getattr(spec, key) for key in BatteryModel.__struct_fields__})
        sheet, top_m_s = self.data_sheet(), max(fleet.speed_m_s)
        return Equipment(
            accel_m_s2=fleet.accel_m_s2,
            turn_s=fleet.turn_s,
            berths=stations.berths,
            swap_s=stations.swap_s,
            battery=battery,
            traffic=TrafficSettings(line=self.traffic.line, slowest_m_s=self.fleet.speed_m_s[0])
            if self.traffic
            else UNSET,
            belt="fifo" if stations.belt == "fifo" else UNSET,
            real="vehicles" if self.stand else UNSET,
            blind_stands=True if self.stand and not self.stand.has_only_readers else UNSET,
            scanner=ScannerSettings(**asdict(sheet), top_m_s=top_m_s) if sheet else UNSET,
        )

    def data_sheet(self) -> Scanner | None:
        """A scenario's vehicles fill their square, unless it says how small they may be."""
        sheet = self.scanner
        return replace(sheet, least_body_m=sheet.body_m) if sheet and sheet.least_body_m is UNSET else sheet

    def rng(self, purpose: str) -> Random:
        """A random stream for each purpose, so that drawing more for one changes no other."""
        return Random(f"{self.seed}/{purpose}")

    def end_of(self, load: LoadSpec) -> float:
        return self.duration_s if load.to_s is None else min(load.to_s, self.duration_s)


def read_scenario(path: Path, seed: int | None = None) -> Scenario:
    """The files' paths come back absolute, so the record can travel to other processes."""
    scenario = parse_scenario(read_toml(path), str(path))
    floor = replace(scenario.floor, map=str((path.parent / scenario.floor.map).absolute()))
    replay = tuple(replace(spec, csv=str((path.parent / spec.csv).absolute())) for spec in scenario.replay)
    seed = scenario.seed if seed is None else seed
    if abs(seed) > LARGEST_SEED:
        raise BadInput(f"--seed: expected at most {LARGEST_SEED}, of either sign")
    return replace(scenario, floor=floor, replay=replay, seed=seed)


def parse_scenario(text: str, source: str = "scenario") -> Scenario:
    try:
        return scenario_of(tomllib.loads(text), source)
    except tomllib.TOMLDecodeError as error:
        raise BadInput(f"{source}: expected TOML: {error}") from None


def scenario_of(tables: Mapping[str, object], source: str) -> Scenario:
    try:
        scenario = msgspec.convert(tables, Scenario)
    except msgspec.ValidationError as error:
        raise BadInput(f"{source}: {_explain(str(error))}") from None
    for key, expected in _contradictions(scenario):
        raise BadInput(f"{source}: {key}: expected {expected}")
    return scenario


def _explain(complaint: str) -> str:
    """Puts the key first, and adds the choices that msgspec's message leaves out."""
    what, _, where = complaint.partition(" - at `$.")
    key = where.rstrip("`")
    schema: msgspec.inspect.Type = msgspec.inspect.type_info(Scenario)
    for name in re.findall(r"[a-z_]\w*", key):
        assert isinstance(schema, msgspec.inspect.StructType)
        schema = next(field.type for field in schema.fields if field.name == name)
        if isinstance(schema, msgspec.inspect.VarTupleType):
            schema = schema.item_type
        elif isinstance(schema, msgspec.inspect.UnionType):  # a key that may be left out
            schema = schema.types[0]
    if isinstance(schema, msgspec.inspect.DictType) and key.endswith("[...]"):
        schema, key = schema.value_type, key.removesuffix("[...]")
    if isinstance(schema, msgspec.inspect.StructType) and (odd := re.search("unknown field `(.*)`", what)):
        known = ", ".join(field.name for field in schema.fields)
        return f"{key + '.' if key else ''}{odd[1]}: unknown key: expected one of {known}"
    if isinstance(schema, msgspec.inspect.LiteralType):
        return f"{key}: expected one of {', '.join(map(str, schema.values))}"
    return f"{key}: {what[0].lower()}{what[1:].replace('`', '').replace(' | null', '')}"


def _contradictions(scenario: Scenario) -> Iterator[tuple[str, str]]:
    """Keys that are in range by themselves but make no sense together, each with what was expected."""
    within_run = f"at most duration_s ({scenario.duration_s:g})"
    period = f"0, or at least {SHORTEST_PERIOD_S}"
    if scenario.warmup_s > scenario.duration_s:
        yield "warmup_s", within_run
    if not is_lif(Path(scenario.floor.map)):
        if scenario.floor.lif is not UNSET:
            yield "floor.lif", "no such table, unless the map is a LIF layout (.lif or .json)"
    elif scenario.floor.tile != (1, 1):
        yield "floor.tile", "[1, 1] with a LIF layout"
    if scenario.fleet.speed_m_s[0] > scenario.fleet.speed_m_s[1]:
        yield "fleet.speed_m_s", "[slowest, fastest]"
    if scenario.traffic and scenario.fleet.speed_m_s[0] < 0.01:
        yield "fleet.speed_m_s", "at least 0.01 with [traffic], since lights are timed for the slowest"
    if scenario.battery and scenario.battery.start[0] > scenario.battery.start[1]:
        yield "battery.start", "[least, most]"
    if stand := scenario.stand:
        if stand.tend_s[0] > stand.tend_s[1]:
            yield "stand.tend_s", "[soonest, latest]"
        if stand.fail_share + stand.miss_share + stand.knock_share > 1:
            yield "stand", "at most 1 for fail_share, miss_share and knock_share together"
    if scenario.chutes.empty_s[0] > scenario.chutes.empty_s[1]:
        yield "chutes.empty_s", "[soonest, latest]"
    if (overflow := scenario.chutes.overflow) and not _is_name(overflow, ("eject",)):
        yield "chutes.overflow", f"a name such as eject-0, not {overflow!r}"
    if traffic := scenario.traffic:
        if scenario.stations.swap_s:
            yield "stations.swap_s", "0 with [traffic], where robots take their own time to swap places"
        if 0 < traffic.sense_s < SHORTEST_SENSE_S:
            yield "traffic.sense_s", f"0, or at least {SHORTEST_SENSE_S}"
        if traffic.sight_m > (most_m := LONGEST_SIGHT_CELLS * scenario.floor.cell_m):
            yield "traffic.sight_m", f"at most {LONGEST_SIGHT_CELLS} cells ({most_m:g} m)"
    if scanner := scenario.scanner:
        if not scenario.traffic:
            yield "scanner", "a [traffic] table beside it"
        if scanner.order_s[0] > scanner.order_s[1]:
            yield "scanner.order_s", "[soonest, latest]"
        if scanner.body_m + 2 * scanner.position_error_m >= scenario.floor.cell_m:
            yield "scanner.body_m", "less than floor.cell_m, with position_error_m added on each side"
    for table, mixes in (("load", scenario.load), ("burst", scenario.burst)):
        for n, mix in enumerate(mixes):
            if mix.cutoff_s[0] > mix.cutoff_s[1]:
                yield f"{table}[{n}].cutoff_s", "[soonest, latest]"
    for n, load in enumerate(scenario.load):
        if load.to_s is not None and load.to_s < load.from_s:
            yield f"load[{n}].to_s", f"at least from_s ({load.from_s:g})"
        if 0 < load.reshuffle_s < SHORTEST_PERIOD_S:
            yield f"load[{n}].reshuffle_s", period
        if load.per_hour * (scenario.end_of(load) - load.from_s) / 3600 > MOST_TASKS:
            yield f"load[{n}].per_hour", f"at most {MOST_TASKS:,} tasks in all"
    for n, fault in enumerate(scenario.fault):
        if 0 < fault.every_s < SHORTEST_PERIOD_S:
            yield f"fault[{n}].every_s", period
        if fault.kind == "blocked" and not scenario.traffic:
            yield f"fault[{n}].kind", "a [traffic] table with blocked, since ghosts pass through any body"
        for key, expected in _misfits(fault):
            yield f"fault[{n}].{key}", expected


def _misfits(fault: FaultSpec) -> Iterator[tuple[str, str]]:
    yield from _misfits_of_victims(fault)
    targets = _TARGETS.get(fault.kind, ())
    if targets and target_of(fault) not in targets:
        yield "target", f"{' or '.join(targets)} for a {fault.kind}"
    whens = ("any", "claiming", "carrying", "docked") if target_of(fault) == "robot" else ("any", "busiest")
    if fault.when not in whens:
        yield "when", f"one of {', '.join(whens)} for the target {target_of(fault)}"
    if fault.kind in ("split", "freeze") and fault.when != "any":
        yield "when", f"any for a {fault.kind}"
    if fault.kind != "crash" and fault.disk != "kept":
        yield "disk", "only with a crash"
    if (fault.kind == "clock_jump") != (fault.by_s is not None):
        yield "by_s", "seconds with a clock_jump, and only there"


def _misfits_of_victims(fault: FaultSpec) -> Iterator[tuple[str, str]]:
    if not (fault.nodes or fault.area):
        return
    key = "nodes" if fault.nodes else "area"
    if fault.nodes and fault.area:
        yield "area", "either nodes or area"
    if fault.kind == "freeze":
        yield key, "none for a freeze, which stops all robots"
    if fault.count != 1 or fault.when != "any":
        yield key, "neither count nor when beside it"
    if (area := fault.area) and not (len(area) == 4 and area[0] <= area[2] and area[1] <= area[3]):
        yield "area", "[x0, y0, x1, y1], with x0 <= x1 and y0 <= y1"
    targets = ("robot", "induct") if fault.kind == "split" else _TARGETS.get(fault.kind, get_args(Target))
    for name in fault.nodes:
        if not _is_name(name, targets):
            yield "nodes", f"names such as {' or '.join(f'{kind}-0' for kind in targets)}, not {name!r}"
        if fault.target != "robot" and not name.startswith(fault.target):
            yield "nodes", f"only names of the target {fault.target}, not {name!r}"


def _is_name(name: str, kinds: tuple[str, ...]) -> bool:
    return re.fullmatch(f"({'|'.join(kinds)})-(0|[1-9][0-9]{{0,5}})", name) is not None


def target_of(fault: FaultSpec) -> Target:
    """A fault that can only hit one kind of station may leave its target at the default."""
    return _TARGETS.get(fault.kind, ("robot",))[0] if fault.target == "robot" else fault.target


def shipped_scenarios() -> dict[str, Path]:
    """By the name that the commands take: `small`, or `other/shed`."""
    paths = [*sorted(SCENARIOS.glob("*.toml")), *sorted(SCENARIOS.glob("*/*.toml"))]
    return {path.relative_to(SCENARIOS).with_suffix("").as_posix(): path for path in paths}


def find_scenario(given: Path) -> Path:
    """A file of that name comes first, and then the shipped scenario of that name."""
    return given if given.is_file() else shipped_scenarios().get(given.as_posix(), given)
