"""Edits of the operator's `site.toml` and map. They apply nothing. All but `write_draft` keep comments."""

import itertools
import re
import secrets
import tomllib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import tomlkit
from msgspec import UNSET, to_builtins
from msgspec.structs import replace
from numpy.typing import NDArray
from tomlkit.exceptions import TOMLKitError

from skerry.admin.data_sheet import check_data_sheet_is_stated
from skerry.admin.locations import check_zone
from skerry.admin.new_site import draw_on_map
from skerry.admin.plan_draft import LINKS, read_draft
from skerry.admin.site_floor import FloorFile, lif_file_of, site_floor
from skerry.admin.site_folder import SiteFolder, write_toml
from skerry.floors.floor import Floor, map_text, read_floor
from skerry.floors.lif import is_lif
from skerry.floors.scanner_tracks import objections_to
from skerry.model.api_tokens import ApiToken, Role
from skerry.model.capabilities import check_capability
from skerry.model.equipment import Equipment, TrafficSettings
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, id_of, kind_of, name_of, prefix_of
from skerry.model.real_hardware import Real
from skerry.runtime.config_files import SiteFile, read_file
from skerry.runtime.drivers.declared import any_takes_orders, named_in, real_among, real_by
from skerry.site_plan import Draft, MemberStatus, SignedPlan, SitePlan
from skerry.whole_file import write_file

Aisle = tuple[int, int, int, int]


def remove_node(folder: SiteFolder, name: str) -> None:
    member = folder.plan().plan.nodes.get(node := id_of(name))
    if kind_of(node) is Kind.EJECT and member and member.status is MemberStatus.OPEN:
        raise BadInput(f"{name} still takes tasks: `skerry plan close {name}`, and apply that first")
    with editing(folder) as site:
        at = _table(folder, site, name).get("at")
        del site["nodes"][name]
    if isinstance(at, list):
        draw_on_map(read_file(folder.draft_file, SiteFile).floor.map, at[0], at[1], ".")


def set_chute_closed(folder: SiteFolder, name: str, closed: bool) -> None:
    if kind_of(id_of(name)) is not Kind.EJECT:
        raise BadInput(f"{name}: expected an eject station. To take another node out of service, drain it")
    with editing(folder) as site:
        _table(folder, site, name)["closed"] = closed


def set_capability(folder: SiteFolder, capability: str, robots: Iterable[str], on: bool) -> None:
    check_capability(capability)
    with editing(folder) as site:
        for name in robots:
            if kind_of(id_of(name)) is not Kind.ROBOT:
                raise BadInput(f"{name}: expected a robot")
            table = _table(folder, site, name)
            others = set(table.get("capabilities", ())) - {capability}
            table["capabilities"] = sorted(others | {capability} if on else others)


def set_switched_off(folder: SiteFolder, robots: Iterable[str], off: bool) -> None:
    """A robot that has been removed can be named too."""
    known, names = folder.plan().plan.nodes, set(robots)
    for name in names:
        if kind_of(id_of(name)) is not Kind.ROBOT or id_of(name) not in known:
            raise BadInput(f"{name}: expected a robot that the site has, or has had")
    with editing(folder) as site:
        others = set(site.get("switched_off", ())) - names
        site["switched_off"] = sorted(others | names if off else others, key=id_of)


def set_zone(folder: SiteFolder, zone: str, stations: Iterable[str]) -> None:
    check_zone(zone)
    with editing(folder) as site:
        for name in stations:
            if kind_of(id_of(name)) is Kind.ROBOT:
                raise BadInput(f"{name}: expected a station or a mirror")
            _table(folder, site, name)["zone"] = zone


def set_label(folder: SiteFolder, name: str, label: str) -> None:
    folder.check_label_is_free(label, name)
    with editing(folder) as site:
        _table(folder, site, name)["label"] = label


def set_aisle_closed(folder: SiteFolder, aisle: Aisle | str, closed: bool) -> None:
    """On a LIF layout, the aisle is the id of a node or an edge."""
    read = read_file(folder.draft_file, SiteFile)
    if is_lif(read.floor.map) != isinstance(aisle, str):
        raise BadInput("expected --aisle X1 Y1 X2 Y2 on a map, and --track ID on a LIF layout")
    floor = site_floor(folder.draft_file, replace(read, floor=replace(read.floor, closed=(aisle,))))
    if not isinstance(aisle, str):
        floor.cell_at(*aisle[:2]), floor.cell_at(*aisle[2:])
    with editing(folder) as site:
        this, *aisles = (one if isinstance(one, str) else list(one) for one in (aisle, *read.floor.closed))
        if not closed and this not in aisles:
            raise BadInput(f"{folder.draft_file}: floor.closed: has no {this}, only {aisles}")
        site["floor"]["closed"] = [other for other in aisles if other != this] + [this] * closed


def with_real_hardware(folder: SiteFolder, draft: Draft) -> Draft:
    """The draft also declares the real hardware that the nodes' own files name, or that the folder's plan
    does, since a real site never becomes a trial again. Real vehicles get the traffic control they need."""
    signed, equipment = folder.plan(), draft.settings.equipment
    named = named_in(folder.path, signed.site, "*.toml")
    if (
        real := max(real_by(real_among(named)), signed.plan.settings.equipment.declared)
    ) > equipment.declared:
        equipment = replace(equipment, real="vehicles" if real is Real.VEHICLES else "stations")
    robots = sum(kind_of(node) is Kind.ROBOT for node in draft.nodes)
    has_sheet = equipment.declared is Real.VEHICLES and robots > 1 and equipment.scanner is not UNSET
    # What is in force already holds up no other change, such as the revocation of a token.
    old = signed.plan
    is_in_force = old.settings.has_scanners and old.settings.equipment == equipment
    if has_sheet or (any_takes_orders(named) and equipment.needs_scanners_for(robots)):
        if not (is_in_force and 1 < len(old.existing(Kind.ROBOT)) >= robots):
            check_data_sheet_is_stated(folder.draft_file)
        equipment = replace(equipment, traffic=equipment.traffic or TrafficSettings())
    has_real_scanners = equipment.declared is Real.VEHICLES and equipment.scanner is not UNSET
    known = [*objections_to(old.layout.tracks)] if is_in_force else []
    new = [one for one in objections_to(draft.layout.tracks) if one not in known]
    if has_real_scanners and (objections := "; ".join(new)):
        raise BadInput(f"{folder.draft_file}: {objections}")
    return draft._replace(settings=replace(draft.settings, equipment=equipment))


def keep_real_hardware(folder: SiteFolder, equipment: Equipment) -> None:
    """Writes into `site.toml` what `with_real_hardware` or an accepted risk has added, as the plan has it."""
    written = read_file(folder.draft_file, SiteFile).equipment
    added: dict[str, object] = {"real": equipment.real} if equipment.declared > written.declared else {}
    added |= {"traffic": to_builtins(equipment.traffic)} if equipment.is_solid > written.is_solid else {}
    added |= {"blind_stands": True} if equipment.blind_stands and not written.blind_stands else {}
    if added:
        with editing(folder) as site:
            site.setdefault("equipment", tomlkit.table()).update(added)


def add_token(folder: SiteFolder, name: str, role: Role) -> str:
    """Returns the new token. Only its hash is written down."""
    if not re.fullmatch("[A-Za-z0-9_-]{1,64}", name):
        raise BadInput(f"{name!r}: expected a name of letters, digits, - and _")
    token = secrets.token_urlsafe(32)
    with editing(folder) as site:
        if name in site.setdefault("tokens", tomlkit.table(is_super_table=True)):
            raise BadInput(f"{folder.draft_file}: tokens.{name}: it exists. Use another name, or delete it")
        site["tokens"][name] = {"role": role.value, "sha256": ApiToken.of(token, role).sha256}
    return token


def give_new_key(folder: SiteFolder, name: str, running: SitePlan, *, without_old_key: bool = False) -> None:
    """`running` is the stations' plan, which is newer than the folder's if that is an old copy."""
    with editing(folder, unfinished=True) as site:
        table = _table(folder, site, name)
        if not (without_old_key or folder.has_key_in_use(id_of(name), running)):
            raise BadInput(
                f"{folder.path / name}.key lacks the key that {name} runs on, so copying the new file to its "
                "machine would stop it. Copy the machine's file here first, or use --without-old-key"
            )
        table["public_key"] = folder.new_node_key(id_of(name))


def forget_robots(folder: SiteFolder, names: Iterable[str]) -> bool:
    """For a revocation, which no mistake in `site.toml` may hold up. False if the file can't be edited."""
    try:
        tomllib.loads(text := folder.draft_file.read_text(encoding="utf-8-sig"))
        parts = re.split(
            r"(?m)^(?=\[nodes\.)", text
        )  # tomlkit would take long over the whole of a large site
        for name, index in itertools.product(names, range(len(parts))):
            if re.search(rf"{name}\b", parts[index]):
                part: Any = tomlkit.parse(parts[index])
                part.get("nodes", {}).pop(name, None)
                parts[index] = tomlkit.dumps(part)
    except (OSError, TOMLKitError, ValueError, LookupError, TypeError, AttributeError):
        return False
    write_file(folder.draft_file, "".join(parts).encode())
    return True


@contextmanager
def editing(folder: SiteFolder, *, unfinished: bool = False) -> Iterator[Any]:
    """`site.toml` as tables that can be changed. Unless it may be `unfinished`, it must be a valid draft."""
    if unfinished:
        read_file(folder.draft_file, SiteFile)
    else:
        read_draft(folder.draft_file)
    document = tomlkit.parse(folder.draft_file.read_text(encoding="utf-8-sig"))
    yield document
    write_file(folder.draft_file, tomlkit.dumps(document).encode())


def _table(folder: SiteFolder, site: Any, name: str) -> Any:
    if name not in site["nodes"]:
        raise BadInput(f"{folder.draft_file}: nodes: has no {name}")
    return site["nodes"][name]


def write_draft(folder: SiteFolder, signed: SignedPlan) -> list[Path]:
    """Writes a plan back into a folder that is out of date. Returns where the two old files are kept."""
    plan, table = signed.plan, read_file(folder.draft_file, SiteFile).floor
    file = (
        lif_file_of(plan.floor(), table.lif.vehicle_type) if plan.layout.tracks else _map_of(plan, table.map)
    )
    nodes: dict[str, dict[str, object]] = {}
    for node, member in plan.existing(*Kind).items():
        keys = nodes[name_of(node)] = {} if member.cell is None else {"at": file.floor.ground.at(member.cell)}
        keys |= {link: getattr(member, link) for link in LINKS[prefix_of(node)]}
        keys["public_key"] = member.public_key.hex()
        if member.status is MemberStatus.CLOSED:
            keys["closed"] = True
        if member.heading_deg is not None:
            keys["heading_deg"] = member.heading_deg
        if member.label:
            keys["label"] = member.label
        if member.zone:
            keys["zone"] = member.zone
        if member.capabilities:
            keys["capabilities"] = list(member.capabilities)
        if member.load_positions > 1:
            keys["load_positions"] = member.load_positions
    map_name = table.map.name if table.map.parent == folder.path else str(table.map.absolute())
    document = _without_none(to_builtins(plan.settings)) | {
        "edited_from": plan.draft_id,
        "floor": {"map": map_name, **file.table},
        "tokens": to_builtins(plan.tokens),
        "nodes": nodes,
    }
    folder.check_can_save(signed)
    kept = [_keep_copy(path, f"before-{plan.version}") for path in (folder.draft_file, table.map)]
    write_file(table.map, file.data)
    write_toml(folder.draft_file, document)
    folder.save(signed)
    return kept


def _map_of(plan: SitePlan, old_map: Path) -> FloorFile:
    free = plan.layout.free_cells()
    # A plan doesn't tell a closed aisle from shelving. What the old map has as floor counts as an aisle.
    old = read_floor(old_map).free
    ground = free | old if old.shape == free.shape else free
    inducts, ejects = (
        [member.cell for member in plan.existing(kind).values() if member.cell is not None]
        for kind in (Kind.INDUCT, Kind.EJECT)
    )
    floor = Floor(ground, inducts, ejects, chargers=plan.layout.chargers, marks=plan.layout.marked_cells())
    table = {"cell_m": plan.layout.cell_m, "closed": _rectangles(ground & ~free)}
    return FloorFile(floor, map_text(floor.rows()).encode(), table)


def _keep_copy(path: Path, suffix: str) -> Path:
    """Under the first name that holds nothing else."""
    data, numbers = path.read_bytes(), itertools.count(2)
    copy = path.with_name(f"{path.name}.{suffix}")
    while copy.exists() and copy.read_bytes() != data:
        copy = path.with_name(f"{path.name}.{suffix}.{next(numbers)}")
    write_file(copy, data)
    return copy


def _rectangles(cells: NDArray[np.bool_]) -> list[Aisle]:
    """They cover exactly these cells."""
    left, found = cells.copy(), []
    for y, x in np.argwhere(cells).tolist():
        if left[y, x]:
            width = int(np.argmin(np.append(left[y, x:], False)))
            height = int(np.argmin(np.append(left[y:, x : x + width].all(axis=1), False)))
            left[y : y + height, x : x + width] = False
            found.append((x, y, x + width - 1, y + height - 1))
    return found


def _without_none(table: dict[str, object]) -> dict[str, object]:
    """TOML has no null."""
    return {k: _without_none(v) if isinstance(v, dict) else v for k, v in table.items() if v is not None}
