"""A *host's bundle* is a tar file with all that one computer of a site needs, and nothing of any other's.

It has the signed plan, the files and keys of the nodes on that host, whatever else in the site's folder their
files name, and systemd's units with a script that installs them. Nothing else in the folder is looked at, so
the signing key, the API's tokens and the nodes' disks stay behind.
"""

import io
import os
import tarfile
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import asdict

from skerry.admin.examples import EXAMPLES
from skerry.admin.site_folder import SiteFolder
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_labels import looks_like_a_name
from skerry.model.node_names import NodeId, name_of, prefix_of
from skerry.runtime.config_files import NODE_FILES, read_file, read_keys
from skerry.runtime.drivers.declared import real_by, real_kinds
from skerry.runtime.drivers.plugins import drivers_of
from skerry.site_plan import SignedPlan
from skerry.site_plan.link_keys import public_key_of

_STATE = ("disk", "belt_memory", "deck_memory", "full_file")  # keys of a node's file, for what it writes
_INSTALLER = Path(__file__).with_name("install.sh")
_TARGET = """\
[Unit]
Description=Skerry's nodes on this computer
{wants}

[Install]
WantedBy=multi-user.target
"""


class HostBundle(NamedTuple):
    data: bytes
    left_out: list[str]  # for the operator, about each file that the computer must get in another way


def check_real_hardware_is_declared(folder: SiteFolder, signed: SignedPlan) -> None:
    """Nodes go by the plan, so its stand-ins would otherwise be given real parcels."""
    if real_by(real_kinds(folder.path, signed.site)) > signed.plan.settings.equipment.declared:
        raise BadInput(
            "a node's file names real hardware that the plan doesn't declare: run `skerry plan apply`"
        )


def pack(folder: SiteFolder, signed: SignedPlan, nodes: Sequence[NodeId], top: str) -> HostBundle:
    """The files are under the folder `top`."""
    files = {path.name: path.read_bytes() for path in (_INSTALLER, EXAMPLES / "skerry@.service")}
    wants = "\n".join(f"Wants=skerry@{name_of(node)}.service" for node in nodes)
    files["skerry.target"] = _TARGET.format(wants=wants).encode()
    left_out = []
    for node in nodes:
        if any(folder.path.glob(disks := f"state/{name_of(node)}.*")):
            left_out.append(f"{name_of(node)} has run here, and once stopped needs {folder.path / disks}")
        for path in _needed_by(folder, signed, node):
            inside = os.path.relpath(path, folder.path)
            if inside.startswith("../") or not path.is_file():
                left_out.append(f"{name_of(node)} needs {path}, which the site's folder doesn't have")
                continue
            if _is_another_s_secret(folder, node, path):
                raise BadInput(f"{name_of(node)}.toml names {path}, which no bundle of it may have")
            with as_bad_input(f"{path}: can't read it", OSError, briefly=True):
                files[f"site/{inside}"] = path.read_bytes()
    return HostBundle(_tar(files, top), left_out)


def _needed_by(folder: SiteFolder, signed: SignedPlan, node: NodeId) -> Iterator[Path]:
    name = name_of(node)
    own = read_file(path := folder.path / f"{name}.toml", NODE_FILES[prefix_of(node)])
    if (own.name, own.site_id) != (name, signed.site):
        raise BadInput(f"{path}: is for {own.name} of site {own.site_id}, not for {name} of {signed.site}")
    if signed.plan.nodes[node].public_key not in map(public_key_of, read_keys(own.key_file)):
        remedy = f"copy it back from its computer, or use `skerry keys new {name} --without-old-key`"
        raise BadInput(f"{own.key_file}: lacks the key that the plan has for {name}: {remedy}")
    yield path
    yield from _paths_in([value for key, value in asdict(own).items() if key not in _STATE])
    yield from _paths_in([driver.settings for driver in drivers_of(own, path).values()])


def _paths_in(value: object) -> Iterator[Path]:
    match value:
        case Path():
            yield value
        case Struct():
            yield from _paths_in(asdict(value))
        case Mapping():
            yield from _paths_in(list(value.values()))
        case list() | tuple():
            for inner in value:
                yield from _paths_in(inner)


def _is_another_s_secret(folder: SiteFolder, node: NodeId, path: Path) -> bool:
    path = path.resolve()
    operator_s = folder.key_file, folder.token_file, folder.new_tokens_file, folder.endpoints_file
    is_a_node_s = path.suffix == ".key" and looks_like_a_name(path.stem)
    return path in map(Path.resolve, operator_s) or (is_a_node_s and path.stem != name_of(node))


def _tar(files: Mapping[str, bytes], top: str) -> bytes:
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:gz", compresslevel=1) as tar:
        for name, data in sorted(files.items()):
            entry = tarfile.TarInfo(f"{top}/{name}")
            entry.size, entry.mtime = len(data), int(time.time())
            entry.mode = 0o700 if name == _INSTALLER.name else 0o600
            tar.addfile(entry, io.BytesIO(data))
    return packed.getvalue()
