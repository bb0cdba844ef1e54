"""An *inventory* is a CSV file with a row for each node of a new site. docs/install.md has its columns.

    name,label,host,zone,capabilities
    eject-3,CH-LEEDS-01,10.0.2.4,north,

It is read once, by `skerry init`. From then on `site.toml` says what the site is.
"""

import re
from collections import Counter
from collections.abc import Callable, Hashable, Mapping, Sequence
from pathlib import Path
from typing import Any

from skerry.admin.inventory_drivers import check_nothing_stands_in_silently, machines_of, tables_in, value_of
from skerry.admin.inventory_rows import Row, read_rows
from skerry.admin.locations import Location, check_host, check_zone, is_loopback, mirrors_for
from skerry.admin.new_site import NewNode
from skerry.admin.plan_draft import LETTERS
from skerry.floors.floor import Cell, Floor
from skerry.model.capabilities import check_capability, with_bits
from skerry.model.csv_file import names_in
from skerry.model.equipment import LoadPositions
from skerry.model.errors import BadInput
from skerry.model.node_labels import check_label
from skerry.model.node_names import IDS, Kind, NodeId, id_of, is_mirror, kind_of, name_of, prefix_of
from skerry.runtime.config_files import Heading

_ON_THE_FLOOR = ("robot", *LETTERS)
_ONLY_FOR = {
    "zone": ("mirror", *LETTERS),
    "capabilities": ("robot",),
    "load_positions": ("robot",),
    "trust_lifts": ("robot",),
    "heading_deg": tuple(LETTERS),
    "radio_interface": _ON_THE_FLOOR,
    **dict.fromkeys(("x", "y", "at"), _ON_THE_FLOOR),
}
_KINDS = {**{prefix: prefix for prefix in IDS}, "chute": "eject"}


def read_inventory(path: Path, floor: Floor, warn: Callable[[str], None]) -> dict[NodeId, NewNode]:
    """If it lists no mirror, the eject stations' computers get those that the site needs."""
    rows = _by_node(read_rows(path, warn))
    listed = Counter(map(prefix_of, rows))
    for prefix in _ON_THE_FLOOR:
        if not listed[prefix]:
            raise BadInput(f"{path}: has no {prefix}: expected a row for at least one")
    located, taken, capabilities = _located(rows), _Taken(), set[str]()
    nodes = {}
    for node, row in rows.items():
        cell = _cell_of(node, row, floor, listed[prefix_of(node)])
        if cell is not None and prefix_of(node) in LETTERS:
            column = row.first_filled("at", "x", "name", "kind")
            taken.take(("place", cell), f"the station at {floor.place(cell)}", row, column)
        tables = tables_in(row, prefix_of(node), floor)
        for column, machine in machines_of(located[node].host, tables):
            taken.take(machine, "this machine", row, column)
        own: dict[str, object] = {**tables}
        with row.cell("trust_lifts") as text:
            own |= {"trust_lifts": value_of(text, bool)} if text else {}
        with row.cell("radio_interface") as text:
            own |= {"radio_interface": check_host(text)} if text else {}
        at = None if cell is None else floor.ground.at(cell)
        listing = _listing(row, taken, capabilities) | _load_positions(row, tables.get("vehicle", {}))
        nodes[node] = NewNode(located[node], at, listing, own)
    _check_numbered_in_turn(rows)
    check_nothing_stands_in_silently(rows)
    for prefix, cells in (("induct", floor.inducts), ("eject", floor.ejects)):
        if unlisted := len(cells) - listed[prefix]:
            warn(f"{path} has no row for {unlisted} of the map's {len(cells)} {prefix} stations: left out.")
    if not any(map(is_mirror, nodes)):
        has_zones = any(location.zone for location in located.values())
        spare = [
            at for node, at in located.items() if kind_of(node) is Kind.EJECT and bool(at.zone) == has_zones
        ]
        nodes |= {node: NewNode(location) for node, location in mirrors_for(located, spare).items()}
    return nodes


class _Taken:
    """What only one row may have."""

    def __init__(self) -> None:
        self._lines: dict[Hashable, int] = {}

    def take(self, key: Hashable, what: str, row: Row, column: str) -> None:
        if (line := self._lines.setdefault(key, row.line)) != row.line:
            raise row.refusal(column, f"{what} is on line {line} too")


def _by_node(rows: Sequence[Row]) -> dict[NodeId, Row]:
    """A row with no name gets the lowest of its kind that no other has."""
    kinds, taken = [_kind_and_node(row) for row in rows], _Taken()
    named = {node for _, node in kinds}
    unused = {prefix: (node for node in ids if node not in named) for prefix, ids in IDS.items()}
    by_node = {}
    for row, (prefix, node) in zip(rows, kinds, strict=True):
        if node is None and (node := next(unused[prefix], None)) is None:
            raise row.refusal("kind", f"expected at most {len(IDS[prefix])} {prefix}s")
        taken.take(node, name_of(node), row, "name")
        for column in row.cells:
            if prefix not in _ONLY_FOR.get(column, IDS):
                raise row.refusal(column, f"is not for {prefix}s, so leave it empty")
        by_node[node] = row
    return by_node


def _kind_and_node(row: Row) -> tuple[str, NodeId | None]:
    with row.cell("name") as text:
        try:
            node = id_of(text.lower()) if text else None
        except BadInput:
            advice = "The hub's own goes in the column 'label'"
            raise BadInput(f"{text[:80]!r}: expected a name such as robot-0 or eject-13. {advice}") from None
    if node is not None and "kind" not in row.cells:
        return prefix_of(node), node
    with row.cell(row.first_filled("kind", "name")) as text:
        if (prefix := _KINDS.get(text.lower())) is None:
            raise BadInput(f"{text[:80]!r}: expected a node's name, or as its kind one of {', '.join(IDS)}")
        if node is not None and prefix != prefix_of(node):
            raise BadInput(f"{text!r}: expected {prefix_of(node)}, since its name is {name_of(node)}")
    return prefix, node


def _check_numbered_in_turn(rows: Mapping[NodeId, Row]) -> None:
    for node, row in rows.items():
        if kind_of(node) is not Kind.ROBOT and node - 1 in IDS[prefix_of(node)] and node - 1 not in rows:
            raise row.refusal("name", f"stations are numbered in turn, and no row has {name_of(node - 1)}")


def _located(rows: Mapping[NodeId, Row]) -> dict[NodeId, Location]:
    """A station whose zone is left empty takes that of another on its host."""
    hosts: dict[NodeId, str] = {}
    zoned: dict[str, Row] = {}
    spellings: dict[str, Row] = {}
    by_loopback: dict[bool, Row] = {}
    for node, row in rows.items():
        with row.cell("host") as text:
            hosts[node] = check_host(text)
            if (is_local := is_loopback(hosts[node])) is not None:
                by_loopback.setdefault(is_local, row)
                if other := by_loopback.get(not is_local):
                    both = f"{text} and line {other.line}'s {other.cells['host']}"
                    raise BadInput(f"{both} can't be on one site, since no other computer reaches loopback")
        with row.cell("zone") as zone:
            if not zone:
                continue
            # Were North and north two zones, the site would seem safer than it is.
            if (first := spellings.setdefault(check_zone(zone).lower(), row)).cells["zone"] != zone:
                raise BadInput(f"{zone!r}: expected {first.cells['zone']}, as line {first.line} spells it")
            if (first := zoned.setdefault(hosts[node], row)).cells["zone"] != zone:
                raise BadInput(f"{zone!r}: line {first.line} puts this host in zone {first.cells['zone']}")
    located = {}
    for node, host in hosts.items():
        if zoned and host not in zoned and kind_of(node) is Kind.INDUCT:
            raise rows[node].refusal("zone", "others have one, so every induct station and mirror needs one")
        has_zone = host in zoned and kind_of(node) is not Kind.ROBOT
        located[node] = Location(host, zoned[host].cells["zone"] if has_zone else "")
    return located


def _cell_of(node: NodeId, row: Row, floor: Floor, listed: int) -> Cell | None:
    """A station with no place is the map's station of that number. `listed` counts the rows of its kind."""
    prefix, cell = prefix_of(node), _given_cell(row, floor)
    with row.cell(row.first_filled("at", "x", "name", "kind")):
        if prefix not in LETTERS:
            if cell is not None and not floor.reachable[cell]:
                raise BadInput(f"the stations can't be reached from {floor.place(cell)}")
            return cell
        stations = floor.inducts if prefix == "induct" else floor.ejects
        if cell is not None:
            if cell not in stations:
                raise BadInput(f"the map has no {prefix} station at {floor.place(cell)}")
            return cell
        if (number := IDS[prefix].index(node)) >= len(stations):
            raise BadInput(
                f"the map has only {len(stations)} {prefix} stations, so there is no {name_of(node)}"
            )
        if "name" not in row.cells and listed < len(stations):  # a forgotten row would shift all later labels
            raise BadInput(
                f"the map has {len(stations)} {prefix} stations, and this file {listed}. "
                "Add the others, or say which this is by its name or its place"
            )
        return stations[number]


def _given_cell(row: Row, floor: Floor) -> Cell | None:
    for column in ("x", "y") if floor.tracks else ("at",):
        if column in row.cells:
            raise row.refusal(column, "expected the columns 'x' and 'y' on a map, and 'at' on a LIF layout")
    if floor.tracks or not {"x", "y"} & row.cells.keys():
        with row.cell("at") as text:
            return floor.ground.cell_at(text) if text else None
    for column, size in (("x", floor.width), ("y", floor.height)):
        with row.cell(column) as text:
            if not re.fullmatch("[0-9]{1,9}", text) or int(text) >= size:
                raise BadInput(f"{text[:80]!r}: expected a whole number from 0 to {size - 1}")
    return floor.cell_at(int(row.cells["x"]), int(row.cells["y"]))


def _listing(row: Row, taken: _Taken, capabilities: set[str]) -> dict[str, object]:
    """The row's optional keys for `site.toml`. `capabilities` collects those of the whole site."""
    keys: dict[str, object] = {}
    with row.cell("label") as label:
        keys |= {"label": check_label(label)} if label else {}
    if label:
        taken.take(("label", label.lower()), label, row, "label")
    with row.cell("capabilities") as text:
        if able := sorted(map(check_capability, names_in(text))):
            keys["capabilities"] = able
            capabilities.update(able)
            with_bits((), capabilities)
    with row.cell("heading_deg") as text:
        keys |= {"heading_deg": value_of(text, Heading)} if text else {}
    return keys


def _load_positions(row: Row, vehicle: Mapping[str, Any]) -> dict[str, object]:
    """A VDA 5050 vehicle has as many as it has names for, unless the row gives it fewer."""
    is_named = vehicle.get("kind") == "vda5050"
    named = len(vehicle.get("load_positions", ())) if is_named else 0
    with row.cell("load_positions") as text:
        count = value_of(text, LoadPositions) if text else named
        assert isinstance(count, int)
        if is_named and count > max(named, 1):
            raise BadInput(f"expected the names of all {count} in the column 'vehicle.load_positions'")
    return {"load_positions": count} if count > 1 else {}
