"""A site's floor file, which is a map or a LIF layout, and the table [floor] that goes with it.

A map has a letter for each station, which the commands keep in step with `site.toml`. A LIF layout is the
vehicle maker's file, so no command edits it: the tables in `site.toml` alone say where the stations are.
"""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import to_builtins

from skerry.floors.floor import Cell, Floor, map_text, read_floor
from skerry.floors.ground import At
from skerry.floors.lif import LifFile, LifOptions, Role, is_lif, lif_text
from skerry.model.errors import BadInput
from skerry.runtime.config_files import SiteFile, read_plan


class FloorFile(NamedTuple):
    """A floor, and what a site's folder has to hold for it."""

    floor: Floor
    data: bytes
    table: dict[str, object]
    notes: tuple[str, ...] = ()


def new_floor_file(
    path: Path, lif: LifOptions, cell_m: float = 1.0, inducts: int = 0, ejects: int = 0
) -> FloorFile:
    table: dict[str, object] = {"map": "floor.map", "cell_m": cell_m, "closed": []}
    if is_lif(path):
        file = LifFile(path, lif, cell_m)
        table |= {"map": "floor.lif", "lif": to_builtins(lif) | {"speed_m_s": file.tracks.speed_m_s}}
        return FloorFile(file.floor(inducts, ejects), path.read_bytes(), table, tuple(file.notes()))
    if lif.vehicle_type or lif.load_set or lif.roles:
        raise BadInput(f"{path}: --vehicle-type, --load-set and --role are only for a LIF layout")
    floor = read_floor(path, cell_m, inducts=inducts, ejects=ejects)
    return FloorFile(floor, map_text(floor.rows()).encode(), table)


def with_only_stations(file: FloorFile, places: Collection[At | None]) -> FloorFile:
    """A map loses the letters of all other stations."""
    if (floor := file.floor).tracks:
        return file
    rows = [list(row) for row in floor.rows()]
    for x, y in map(floor.xy, (*floor.inducts, *floor.ejects)):
        if (x, y) not in places:
            rows[int(y)][int(x)] = "."
    return file._replace(data=map_text(list(map("".join, rows))).encode())


def site_floor(path: Path, site: SiteFile) -> Floor:
    """That of this `site.toml`. A map's closed aisles are still open on it."""
    table, plan_file = site.floor, path.with_name("site.plan")
    ids = [one for one in table.closed if isinstance(one, str)]
    if not is_lif(table.map):
        if ids or table.lif != LifOptions():
            raise BadInput(f"{path}: floor.{'closed: ids are' if ids else 'lif: is'} only for a LIF layout")
        return read_floor(table.map, table.cell_m)
    if len(ids) < len(table.closed):
        raise BadInput(f"{path}: floor.closed: expected ids of the layout's nodes and edges")
    earlier = read_plan(plan_file).plan.layout.tracks if plan_file.exists() else None
    file = LifFile(table.map, table.lif, table.cell_m, ids, earlier)
    ground = file.floor_with({}).ground
    stations: dict[Cell, Role] = {}
    for name, node in site.nodes.items():
        if name.startswith(("induct", "eject")) and isinstance(at := node.get("at"), str):
            with suppress(BadInput):  # which is raised again when its table is read
                stations[ground.cell_at(at)] = "induct" if name.startswith("induct") else "eject"
    return file.floor_with(stations)


def lif_file_of(floor: Floor, vehicle_type: str) -> FloorFile:
    """For a floor that a plan has. What is closed there is left out of the file."""
    assert floor.tracks
    roles = {floor.ground.at(cell): "charger" for cell in floor.chargers}
    roles |= {
        floor.ground.at(cell): "parking" for cell, letter in enumerate(floor.rows()[0]) if letter == "P"
    }
    lif = {"vehicle_type": vehicle_type, "speed_m_s": floor.tracks.speed_m_s, "roles": roles | {"*": "none"}}
    text = lif_text(floor.tracks, vehicle_type or "vehicle")
    return FloorFile(floor, text.encode(), {"cell_m": floor.cell_m, "closed": [], "lif": lif})
