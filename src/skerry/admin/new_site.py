"""Writes a new site's folder from a map, and adds nodes to an existing one's `site.toml`.

A new site's nodes come from an inventory (`inventory.py`), or are dealt to some computers (`locations.py`).
"""

import itertools
import json
import secrets
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from types import MappingProxyType
from typing import Any, NamedTuple

import numpy as np
import tomlkit
from msgspec import to_builtins

from skerry.admin.blind_stands import BLIND_STAND
from skerry.admin.examples import EXAMPLES
from skerry.admin.locations import Location, check_zone, dealt, mirrors_for
from skerry.admin.plain_http import PLAIN_HTTP, why_tokens_leak
from skerry.admin.plan_draft import LETTERS, LINKS
from skerry.admin.plan_review import ONLY_ONE_COPY, SINGLE_COPY
from skerry.admin.site_floor import FloorFile, new_floor_file, site_floor, with_only_stations
from skerry.admin.site_folder import SiteFolder, write_toml
from skerry.floors.floor import map_text, parse_floor
from skerry.floors.ground import At
from skerry.floors.lif import LifOptions, is_lif
from skerry.floors.map_file import PLAIN, map_rows, read_map
from skerry.model.api_tokens import ApiToken, Role
from skerry.model.capabilities import check_capability, with_bits
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import CAPACITY, IDS, Kind, NodeId, id_of, kind_of, name_of, prefix_of
from skerry.runtime.addresses import resolve
from skerry.runtime.config_files import (
    NODE_FILES,
    SiteFile,
    address_of,
    blaming,
    read_file,
)
from skerry.runtime.drivers.declared import PORTS, real_among, real_by, real_kinds
from skerry.runtime.drivers.udp_link import bind_udp
from skerry.whole_file import write_file

_GROUP = "239.255.83.75"  # administratively scoped (RFC 2365)


class NewNode(NamedTuple):
    location: Location
    at: At | None = None  # robots without one are spread over the floor
    listing: Mapping[str, object] = MappingProxyType({})  # further keys of its table in `site.toml`
    own: Mapping[str, Any] = MappingProxyType({})  # and of its own file


def write_site(
    map_path: Path,
    out: Path,
    robots: int,
    inducts: int,
    ejects: int,
    computers: Sequence[Location],
    ports: Iterator[int],
    accepted: Collection[str] = (),
    belt: str = "any",
    capabilities: Sequence[tuple[str, range]] = (),
    *,
    load_positions: int = 1,
    cell_m: float = 1.0,
    lif: LifOptions | None = None,
    warn: Callable[[str], None] = print,
) -> list[str]:
    """Returns the nodes' names. Each node's file is `NAME.toml`. A capability comes with its robots."""
    file = new_floor_file(map_path, lif or LifOptions(), cell_m, inducts, ejects)
    for note in file.notes:
        warn(note)
    if not 0 < robots <= CAPACITY[Kind.ROBOT]:
        raise BadInput(f"--robots {robots}: expected 1 to {CAPACITY[Kind.ROBOT]}")
    located = dealt((*file.floor.induct_ids, *file.floor.eject_ids, *range(robots)), computers)
    nodes = {
        node: NewNode(location) for node, location in {**located, **mirrors_for(located, computers)}.items()
    }
    for station in (*file.floor.induct_ids, *file.floor.eject_ids):
        nodes[station] = nodes[station]._replace(at=file.floor.ground.at(file.floor.cell_of(station)))
    with_bits((), {check_capability(name) for name, _ in capabilities})
    for name, able in capabilities:
        if not able or able.stop > robots:
            raise BadInput(f"--capability {name}: expected robots from 0 to {robots - 1}, the lower first")
        for robot in able:
            listing: dict[str, object] = {
                "capabilities": sorted({one for one, its in capabilities if robot in its})
            }
            nodes[robot] = nodes[robot]._replace(listing=listing)
    for robot in range(robots if load_positions > 1 else 0):
        listing = {**nodes[robot].listing, "load_positions": load_positions}
        nodes[robot] = nodes[robot]._replace(listing=listing)
    return write_nodes(file, out, nodes, ports, accepted, belt)


def write_nodes(
    file: FloorFile,
    out: Path,
    nodes: Mapping[NodeId, NewNode],
    ports: Iterator[int],
    accepted: Collection[str],
    belt: str,
    *,
    steers_round: bool = False,
) -> list[str]:
    """Writes a site of these nodes, or nothing at all. Returns their names."""
    if sum(kind_of(node) is Kind.INDUCT for node in nodes) == 1 and SINGLE_COPY not in accepted:
        remedy = f"give it another, or more hosts for mirrors, or say `--accept {SINGLE_COPY}`"
        raise BadInput(f"{ONLY_ONE_COPY}: {remedy}")
    if out.exists() and (not out.is_dir() or any(out.iterdir())):
        raise BadInput(f"{out}: expected a new or empty folder, so that no site's keys are overwritten")
    channel = f"{_GROUP}:{next(ports)}"
    next(ports)  # the radio uses two
    file = with_only_stations(file, {new.at for node, new in nodes.items() if prefix_of(node) in LETTERS})
    robots = [node for node in nodes if kind_of(node) is Kind.ROBOT]
    free = np.flatnonzero(file.floor.reachable)
    nodes = dict(nodes)
    for n, robot in enumerate(robots):
        spread = file.floor.ground.at(int(free[(2 * n + 1) * free.size // (2 * len(robots))]))
        nodes[robot] = nodes[robot]._replace(at=nodes[robot].at or spread)
    tables = {
        node: {**_node_table(node, new.at, new.location, ports), **new.listing} for node, new in nodes.items()
    }
    schemes = {name_of(node): "https" if "tls" in new.own else "http" for node, new in nodes.items()}
    urls = {name_of(n): f"{schemes[name_of(n)]}://{t['http']}" for n, t in tables.items() if "http" in t}
    if PLAIN_HTTP not in accepted and (why := why_tokens_leak(urls)):
        remedy = "give each a row with tls.certificate and tls.private_key in an inventory"
        raise BadInput(f"{why}: {remedy}, or say `--accept {PLAIN_HTTP}`")
    equipment = _equipment(nodes, belt, steers_round) | (
        {"blind_stands": True} if BLIND_STAND in accepted else {}
    )
    with _whole_or_absent(out):
        folder = _write_head(out, file, channel, equipment, schemes)
        _append_nodes(folder, tables)
        signed = folder.sign(folder.next_plan([]), None)
        for node, new in nodes.items():
            folder.write_node_file(node, signed.site, new.location.host, new.at, new.own)
        folder.save(signed)  # last, so that nobody starts half a site after a power cut
    return list(map(name_of, nodes))


def _equipment(nodes: Mapping[NodeId, NewNode], belt: str, steers_round: bool) -> dict[str, object]:
    """The first plan declares real hardware, so that no station ever takes the site for a trial."""
    named = [
        (port, new.own[port]["kind"]) for new in nodes.values() for port in PORTS.values() if port in new.own
    ]
    table: dict[str, object] = {"real": real.name.lower()} if (real := real_by(real_among(named))) else {}
    table |= {} if belt == "any" else {"belt": belt}
    table |= {"steers_round": True} if steers_round else {}
    return table


@contextmanager
def _whole_or_absent(out: Path) -> Iterator[None]:
    """For a folder that is new or empty. Only one command can make its `plan.key`, so that one which fails
    takes away no files of another."""
    made = [path for path in (out, *out.parents) if not path.exists()]
    with as_bad_input(f"{out}: can't write the site", OSError):
        out.mkdir(parents=True, exist_ok=True)
        SiteFolder(out).key_file.touch(0o600, exist_ok=False)
    try:
        yield
    except BaseException:
        with suppress(OSError):
            for path in out.iterdir():
                path.unlink()
            for path in made:
                path.rmdir()
        raise


def _write_head(
    out: Path, file: FloorFile, channel: str, equipment: Mapping[str, object], schemes: Mapping[str, str]
) -> SiteFolder:
    """The secrets, the floor, and a `site.toml` that has no nodes yet. `save` makes URLs of the `schemes`."""
    folder, token, for_clients = SiteFolder(out), secrets.token_urlsafe(32), secrets.token_urlsafe(32)
    tokens = {"operator": ApiToken.of(token, Role.OPERATE), "clients": ApiToken.of(for_clients, Role.SUBMIT)}
    for path, secret in (
        (folder.key_file, secrets.token_hex(32)),
        (folder.token_file, token),
        (folder.endpoints_file, json.dumps({"inducts": schemes, "token": for_clients})),
    ):
        write_file(path, f"{secret}\n".encode(), secret=True)
    write_file(folder.never_started_file, b"")
    write_file(out / str(file.table["map"]), file.data)
    for name in ("prometheus.yml", "alerts.yml"):
        write_file(out / name, (EXAMPLES / name).read_bytes())
    head = {
        "handling_s": 3.0,
        "floor": file.table,
        "radio": {"channel": channel, "mtu": 1200, "kbit_s": 6000},
        "induct": {"queue": 16},
        **({"equipment": equipment} if equipment else {}),
        "tokens": to_builtins(tokens),
    }
    write_toml(folder.draft_file, head)
    return folder


def add_node(
    folder: SiteFolder,
    kind: str,
    at: At | None,
    host: str | None,
    zone: str | None = None,
    driver: str = "",
    label: str | None = None,
) -> Path:
    """Gives a new node the next name, and writes its own file. Nothing runs it until the plan is applied.

    `kind` is the prefix of that name. A station that is given no zone takes that of any other on its host.
    """
    if kind == "mirror" and (at or not host):
        raise BadInput("a mirror is not on the map: expected --host, the computer that runs it, and no --at")
    if kind != "mirror" and not at:
        raise BadInput("expected --at X Y, its cell on the map, or --node ID on a LIF layout")
    if kind == "robot" and zone is not None:
        raise BadInput("--zone is not for robots")
    signed, site = folder.plan(), read_file(folder.draft_file, SiteFile)
    with blaming(folder.draft_file, "nodes"):
        used = {*signed.plan.nodes, *map(id_of, site.nodes)}
        written = [table[link] for table in site.nodes.values() for link in LINKS["induct"] if link in table]
        addresses = [address_of(str(text)) for text in written]
    node = 1 + max(filter(IDS[kind].__contains__, used), default=IDS[kind].start - 1)
    if node not in IDS[kind]:
        raise BadInput(f"the site has used all {len(IDS[kind])} names for {kind}s")
    if at:
        at = _checked_place(folder, site, kind, at)
    host = host or next((address[0] for address in addresses), "127.0.0.1")
    host = next((known for known, _ in addresses if known.lower() == host.lower()), host)
    ports = itertools.count(1 + max((address[1] for address in addresses), default=7401))
    zone = _default_zone(site, kind, host) if zone is None else check_zone(zone)
    table = _node_table(node, at, Location(host, zone), ports)
    if label is not None:
        folder.check_label_is_free(label, name_of(node))
        table["label"] = label
    _append_nodes(folder, {node: table})
    if isinstance(at, tuple) and kind in LETTERS:
        draw_on_map(site.floor.map, *at, LETTERS[kind])
    own = {PORTS[kind].value: {"kind": driver}} if driver else {}  # the other settings of two machines differ
    return folder.write_node_file(node, signed.site, host, at, own)


def driver_for_new(folder: SiteFolder, kind: str) -> str:
    """The real driver that the site's other nodes of this kind have, if any. A real site gets no stand-in."""
    signed = folder.plan()
    kinds = real_kinds(folder.path, signed.site)
    is_real = kinds or read_file(folder.draft_file, SiteFile).equipment.declared
    otherwise = "vda5050" if kind == "robot" and is_real else ""
    return kinds.get(PORTS[kind], otherwise) if kind in PORTS else ""


def _default_zone(site: SiteFile, kind: str, host: str) -> str:
    zoned = [table for table in site.nodes.values() if "zone" in table and kind != "robot"]
    zones = {str(table.get("wire")).partition(":")[0]: str(table["zone"]) for table in zoned}
    if host not in zones and "http" in LINKS[kind] and any("http" in table for table in zoned):
        raise BadInput(
            f"the site has zones, so expected --zone: {', '.join(sorted({*zones.values()}))} or a new one"
        )
    return zones.get(host, "")


def _checked_place(folder: SiteFolder, site: SiteFile, kind: str, at: At) -> At:
    if kind in LETTERS and isinstance(at, tuple) and _is_fit_for_the_only_one(site, LETTERS[kind], *at):
        return at
    floor = site_floor(folder.draft_file, site)
    with blaming(site.floor.map, "--node" if floor.tracks else "--at"):
        at = floor.ground.at(cell := floor.ground.cell_at(at))
        written = at if isinstance(at, str) else list(at)
        vacant = cell not in floor.chargers and written not in (row.get("at") for row in site.nodes.values())
        vacant &= floor.marks.item(cell) == PLAIN
        if not floor.reachable[cell] or (kind in LETTERS and not vacant):
            raise BadInput(f"{written}: expected a vacant floor cell from which the stations can be reached")
    return at


def _is_fit_for_the_only_one(site: SiteFile, letter: str, x: int, y: int) -> bool:
    """A map from which the last station of a kind was removed is a floor again only with the new one."""
    path = site.floor.map
    if is_lif(path) or letter in "".join(rows := map_rows(read_map(path), str(path))):
        return False
    if not (0 <= y < len(rows) and 0 <= x < len(rows[y]) and rows[y][x] == "."):
        raise BadInput(f"{path}: --at: {[x, y]}: expected a vacant floor cell")
    parse_floor(_with_letter(rows, x, y, letter), str(path), site.floor.cell_m)
    return True


def looks_new(folder: SiteFolder) -> bool:
    """Every station's address is free on this very machine, and none has a disk in this folder. Of a station
    on another machine, silence says nothing. One that runs from a copy of the folder can't be seen."""
    try:
        for node, member in folder.plan().plan.existing(Kind.INDUCT, Kind.EJECT).items():
            if read_file(folder.path / f"{name_of(node)}.toml", NODE_FILES[prefix_of(node)]).disk.exists():
                return False
            bind_udp(resolve(member.wire)).close()
    except BadInput:
        return False
    return True


def draw_on_map(path: Path, x: int, y: int, letter: str) -> None:
    rows = map_rows(read_map(path), str(path))
    write_file(path, _with_letter(rows, x, y, letter).encode())


def _with_letter(rows: list[str], x: int, y: int, letter: str) -> str:
    return map_text([*rows[:y], rows[y][:x] + letter + rows[y][x + 1 :], *rows[y + 1 :]])


def _node_table(node: NodeId, at: At | None, location: Location, ports: Iterator[int]) -> dict[str, object]:
    addresses = {link: f"{location.host}:{next(ports)}" for link in LINKS[prefix_of(node)]}
    for address in addresses.values():
        address_of(address)
    place = {"at": at} if prefix_of(node) in LETTERS else {}
    return {**place, **addresses, **({"zone": location.zone} if location.zone else {})}


def _append_nodes(folder: SiteFolder, tables: Mapping[NodeId, dict[str, object]]) -> None:
    """Gives each node a key. The tables go at the end of `site.toml`, so the operator's comments stay."""
    nodes = {name_of(node): keys | {"public_key": folder.new_node_key(node)} for node, keys in tables.items()}
    text = "\n" + tomlkit.dumps({"nodes": nodes})
    write_file(folder.draft_file, folder.draft_file.read_bytes() + text.encode())
