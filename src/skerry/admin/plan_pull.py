"""Writes a plan back into `site.toml` and the map, for a copy of the folder that is out of date."""

from pathlib import Path

import numpy as np
from msgspec import to_builtins
from numpy.typing import NDArray

from skerry.admin.new_site import drawn
from skerry.admin.plan_draft import LINKS
from skerry.admin.site_edits import Aisle
from skerry.admin.site_folder import SiteFolder, write_file, write_toml
from skerry.model.floor import Floor, read_floor
from skerry.model.node_names import Kind, kind_of, name_of
from skerry.runtime.config_files import SiteFile, read_file
from skerry.site_plan import MemberStatus, SignedPlan


def write_draft(folder: SiteFolder, signed: SignedPlan) -> list[Path]:
    """Returns where the two files that it replaces are kept."""
    plan, table = signed.plan, read_file(folder.draft_file, SiteFile).floor
    free = plan.layout.free_cells()
    # A plan doesn't tell a closed aisle from shelving. What the old map has as floor counts as an aisle.
    old = read_floor(table.map).free
    ground = free | old if old.shape == free.shape else free
    inducts, ejects = (
        [member.cell for member in plan.existing(kind).values() if member.cell is not None]
        for kind in (Kind.INDUCT, Kind.EJECT)
    )
    floor = Floor(ground, inducts, ejects, chargers=plan.layout.chargers)
    nodes: dict[str, dict[str, object]] = {}
    for node, member in plan.existing(*Kind).items():
        keys = nodes[name_of(node)] = {} if member.cell is None else {"at": floor.xy(member.cell)}
        keys |= {link: getattr(member, link) for link in LINKS[kind_of(node)]}
        keys["public_key"] = member.public_key.hex()
        if member.status is MemberStatus.CLOSED:
            keys["closed"] = True
    map_name = table.map.name if table.map.parent == folder.path else str(table.map.absolute())
    closed = _rectangles(ground & ~free)
    document = _without_none(to_builtins(plan.settings)) | {
        "edited_from": plan.draft_id,
        "floor": {"map": map_name, "cell_m": plan.layout.cell_m, "closed": closed},
        "tokens": to_builtins(plan.tokens),
        "nodes": nodes,
    }
    kept = []
    for path in (folder.draft_file, table.map):
        kept.append(path.with_name(f"{path.name}.before-{plan.version}"))
        if not kept[-1].exists():
            write_file(kept[-1], path.read_bytes())
    write_file(table.map, drawn(floor).encode())
    write_toml(folder.draft_file, document)
    folder.save(signed)
    return kept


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
