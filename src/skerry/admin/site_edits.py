"""Small edits of the operator's `site.toml` and map, which keep their comments. They apply nothing."""

import re
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import tomlkit

from skerry.admin.new_site import draw_on_map
from skerry.admin.plan_draft import read_draft
from skerry.admin.site_folder import SiteFolder, write_file
from skerry.model.api_tokens import ApiToken, Role
from skerry.model.errors import BadInput
from skerry.model.floor import read_floor
from skerry.model.node_names import Kind, id_of, kind_of
from skerry.runtime.config_files import SiteFile, read_file
from skerry.site_plan import MemberStatus

Aisle = tuple[int, int, int, int]


def remove_node(folder: SiteFolder, name: str) -> None:
    member = folder.plan().plan.nodes.get(node := id_of(name))
    if kind_of(node) is Kind.EJECT and member and member.status is MemberStatus.OPEN:
        raise BadInput(f"{name} still takes tasks: `skerry plan close {name}`, and apply that first")
    with editing(folder) as site:
        at = _table(folder, site, name).get("at")
        del site["nodes"][name]
    if at is not None:
        draw_on_map(read_file(folder.draft_file, SiteFile).floor.map, at[0], at[1], ".")


def set_chute_closed(folder: SiteFolder, name: str, closed: bool) -> None:
    if kind_of(id_of(name)) is not Kind.EJECT:
        raise BadInput(f"{name}: expected an eject station. To take another node out of service, drain it")
    with editing(folder) as site:
        _table(folder, site, name)["closed"] = closed


def set_aisle_closed(folder: SiteFolder, aisle: Aisle, closed: bool) -> None:
    floor = read_floor(read_file(folder.draft_file, SiteFile).floor.map)
    floor.cell_at(*aisle[:2]), floor.cell_at(*aisle[2:])
    with editing(folder) as site:
        aisles = [list(other) for other in site["floor"].get("closed", ())]
        if not closed and list(aisle) not in aisles:
            raise BadInput(f"{folder.draft_file}: floor.closed: has no {list(aisle)}, only {aisles}")
        site["floor"]["closed"] = [other for other in aisles if other != list(aisle)] + [list(aisle)] * closed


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


def give_new_key(folder: SiteFolder, name: str) -> None:
    with editing(folder, unfinished=True) as site:
        table = _table(folder, site, name)
        table["public_key"] = folder.new_node_key(id_of(name))


def forget_robots(folder: SiteFolder, names: Iterable[str]) -> None:
    """For a revocation, which must not wait until the operator has finished other edits."""
    with editing(folder, unfinished=True) as site:
        for name in names:
            site["nodes"].pop(name, None)


@contextmanager
def editing(folder: SiteFolder, *, unfinished: bool = False) -> Iterator[Any]:
    """`site.toml` as tables that can be changed. Unless it may be `unfinished`, it must be a valid draft."""
    if unfinished:
        read_file(folder.draft_file, SiteFile)
    else:
        read_draft(folder.draft_file)
    document = tomlkit.parse(folder.draft_file.read_text(encoding="utf-8"))
    yield document
    write_file(folder.draft_file, tomlkit.dumps(document).encode())


def _table(folder: SiteFolder, site: Any, name: str) -> Any:
    if name not in site["nodes"]:
        raise BadInput(f"{folder.draft_file}: nodes: has no {name}")
    return site["nodes"][name]
