"""Reads the operator's `site.toml` and map into the draft of a plan. Nodes never act on these two files."""

import re
from contextlib import suppress
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from skerry.admin.locations import check_zone
from skerry.admin.site_floor import site_floor
from skerry.admin.uniqueness import check_nothing_is_shared
from skerry.fleet_orders.places import check_places
from skerry.floors.floor import Floor
from skerry.model.api_tokens import ApiToken
from skerry.model.capabilities import check_capability
from skerry.model.errors import BadInput
from skerry.model.node_labels import check_label
from skerry.model.node_names import NodeId, id_of, name_of, prefix_of
from skerry.runtime.config_files import NodeTable, Positive, SiteFile, address_of, blaming, convert, read_file
from skerry.site_plan import Draft, Member, MemberStatus, Settings
from skerry.site_plan.link_keys import is_public_key
from skerry.site_plan.signed_plan import Layout

# By the prefix of a node's name.
LINKS = {
    "robot": ("dock",),
    "induct": ("dock", "wire", "http"),
    "eject": ("dock", "wire"),
    "mirror": ("wire", "http"),
}
LETTERS = {"induct": "E", "eject": "S"}
_OPTIONAL = {
    "robot": ("capabilities", "load_positions"),
    "induct": ("zone", "heading_deg"),
    "eject": ("closed", "zone", "heading_deg"),
    "mirror": ("zone",),
}


def read_draft(path: Path) -> Draft:
    site = read_file(path, SiteFile)
    floor = site_floor(path, site)
    if site.equipment.battery and not floor.chargers:
        raise BadInput(f"{path}: equipment.battery: {site.floor.map} has no chargers")
    nodes = {}
    for name, table in site.nodes.items():
        typed = convert(table, NodeTable, path, f"nodes.{name}")
        with blaming(path, f"nodes.{name}"):
            node = id_of(name)
            nodes[node] = replace(_member(prefix_of(node), typed, floor), public_key=_public_key(name, typed))
    with blaming(path, "floor.closed"):
        layout = _layout(floor, [aisle for aisle in site.floor.closed if not isinstance(aisle, str)])
    with blaming(path, "places"):
        check_places(site.places, floor)
    tokens = {name: convert(table, ApiToken, path, f"tokens.{name}") for name, table in site.tokens.items()}
    draft = Draft(layout, nodes, _settings(site, path), tokens, edited_from=site.edited_from)
    with blaming(path):
        check_nothing_is_shared(draft)
    with blaming(path, "nodes"):
        _check_every_letter_is_named(nodes, floor, site.floor.map)
    return draft


def _public_key(name: str, table: NodeTable) -> bytes:
    with suppress(ValueError):
        if is_public_key(key := bytes.fromhex(table.public_key or "")):
            return key
    raise BadInput(f"public_key: expected the 64 hexadecimal digits that `skerry keys new {name}` writes")


def _member(kind: str, table: NodeTable, floor: Floor) -> Member:
    needed = (*LINKS[kind], *(("at",) if kind in LETTERS else ()))
    for key in (key for key in NodeTable.__struct_fields__ if key not in ("public_key", "label")):
        given = getattr(table, key) is not None
        if key in needed and not given:
            raise BadInput(f"missing required field `{key}`")
        if given and key not in needed and key not in _OPTIONAL[kind]:
            raise BadInput(f"`{key}` is not for {kind}s")
    for link in LINKS[kind]:
        address_of(getattr(table, link))
    cell = None
    if table.at is not None:
        cell = floor.ground.cell_at(table.at)
        station = floor.station_at(cell)
        if not floor.tracks and (station is None or prefix_of(station) != kind):
            raise BadInput(
                f"at: the map has no {LETTERS[kind]} at {list(table.at)}. "
                "Put it back or, to remove the station, delete this table too"
            )
    status = MemberStatus.CLOSED if table.closed else MemberStatus.OPEN
    zone = "" if table.zone is None else check_zone(table.zone)
    member = Member(
        cell=cell, status=status, zone=zone, **{link: getattr(table, link) for link in LINKS[kind]}
    )
    member = replace(
        member, heading_deg=table.heading_deg, label=check_label(table.label) if table.label else ""
    )
    capabilities = tuple(sorted(map(check_capability, set(table.capabilities or ()))))
    return replace(member, capabilities=capabilities, load_positions=table.load_positions or 1)


def _check_every_letter_is_named(nodes: dict[NodeId, Member], floor: Floor, map_path: Path) -> None:
    named = {member.cell for member in nodes.values()}
    for kind, cells in (("induct", floor.inducts), ("eject", floor.ejects)):
        for x, y in (floor.xy(cell) for cell in cells if cell not in named):
            raise BadInput(
                f"{map_path.name} has an {LETTERS[kind]} at [{x}, {y}], and no station is `at` it. "
                f"Name it with `skerry plan add {kind} --at {x} {y}`, or write . in its place"
            )


def _layout(floor: Floor, closed: list[tuple[int, int, int, int]]) -> Layout:
    free = floor.free.copy()
    for x1, y1, x2, y2 in closed:
        floor.cell_at(x1, y1), floor.cell_at(x2, y2)
        free[min(y1, y2) : max(y1, y2) + 1, min(x1, x2) : max(x1, x2) + 1] = False
    return replace(Layout.of(floor), free=Layout.pack(free))


def _settings(site: SiteFile, path: Path) -> Settings:
    # These import all the nodes' logic, which would take as long as the rest of a revocation.
    from skerry.runtime.assembly import config_of
    from skerry.strategies import DEFAULT, strategy_named

    with blaming(path, "radio.channel"):
        group, _ = address_of(site.radio.channel)
        if re.fullmatch(r"[0-9.]+", group) and not re.match(r"(22[4-9]|23[0-9])\.", group):
            raise BadInput(f"{group}: expected a multicast group, from 224.0.0.0 to 239.255.255.255")
    with blaming(path, "strategy"):
        strategy = strategy_named(site.strategy or DEFAULT)
    for role, config in (("robot", site.robot), ("induct", site.induct), ("eject", site.eject)):
        for rule, value in config.items():
            convert(value, Positive, path, f"{role}.{rule}")
    with blaming(path, "switched_off"):
        off = sorted(set(map(id_of, site.switched_off)))
        if off and prefix_of(off[-1]) != "robot":
            raise BadInput(f"{name_of(off[-1])}: expected a robot")
    settings = Settings(
        radio=site.radio,
        handling_s=site.handling_s,
        strategy=strategy.name,
        equipment=site.equipment,
        robot=site.robot,
        induct=site.induct,
        eject=site.eject,
        switched_off=tuple(map(name_of, off)) or UNSET,
        places=dict(sorted(site.places.items())) or UNSET,
    )
    config_of(settings, {}, path)
    return settings
