"""What a bundle's install.sh has Skerry do before it copies the bundle over a computer's files."""

import itertools
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from skerry.admin.locations import is_this_computer, nodes_by_host, why_unreachable
from skerry.admin.site_folder import SiteFolder
from skerry.model.errors import BadInput
from skerry.model.formats import ReleaseTooOld
from skerry.model.node_names import NodeId, name_of
from skerry.runtime.config_files import read_keys
from skerry.runtime.drivers.declared import real_kinds
from skerry.site_plan import SignedPlan, SitePlan
from skerry.site_plan.signed_plan import PlanTooNew

_REMEDY = "make a new bundle from the site's newest folder"


def hosts_in(bundle: SiteFolder, plan: SitePlan) -> dict[str, list[NodeId]]:
    """Those of the plan for which this folder has a node's file."""
    packed = {path.stem for path in bundle.path.glob("*.toml")}
    return {host: nodes for host, nodes in nodes_by_host(plan).items() if packed & {*map(name_of, nodes)}}


def prepare(bundle: SiteFolder, installed: SiteFolder) -> list[str]:
    """Refuses a wrong bundle. Keeps a copy of each node's file that is about to change, and says which."""
    signed = bundle.plan()
    for host in hosts_in(bundle, signed.plan):
        if not is_this_computer(host):
            raise BadInput(f"this bundle is for {host}, and this computer doesn't have that address now")
        if why := why_unreachable(signed.plan, [host]):
            raise BadInput(why)
    if (disks := bundle.path.absolute() / "state").exists():
        raise BadInput(
            f"nodes have run from this bundle. Stop them, and move {disks} into {installed.path}, "
            "or away if that has newer disks"
        )
    _check_plan(signed, installed)
    for path in bundle.path.glob("*.toml"):
        _check_keys(path.with_suffix(".key"), installed.path / f"{path.stem}.key")
        was_real, is_real = (real_kinds(one.path, signed.site, path.name) for one in (installed, bundle))
        if was_real and not is_real:
            raise BadInput(
                f"{installed.path / path.name} names real hardware, and this bundle's file doesn't: "
                "copy that file into the site's folder, and make a new bundle"
            )
    return [
        _keep(old)
        for path in sorted(bundle.path.glob("*.toml"))
        if (old := installed.path / path.name).exists() and old.read_bytes() != path.read_bytes()
    ]


@contextmanager
def _unless_damaged() -> Iterator[None]:
    """A file that is absent, or that an interrupted copy has cut short, may be replaced by any."""
    try:
        yield
    except (PlanTooNew, ReleaseTooOld):
        raise
    except BadInput:
        pass


def _check_plan(new: SignedPlan, installed: SiteFolder) -> None:
    old = new
    with _unless_damaged():
        old = installed.plan()
    if old.site != new.site:
        remedy = "If that site is over, stop its nodes and move the folder away"
        raise BadInput(
            f"{installed.path} belongs to site {old.site}, and this bundle to {new.site}. {remedy}"
        )
    if old.version > new.version:
        raise BadInput(
            f"{installed.path} has plan version {old.version}, and this bundle only {new.version}: {_REMEDY}"
        )


def _check_keys(new: Path, old: Path) -> None:
    is_kept = True
    with _unless_damaged():
        is_kept = read_keys(old)[-1] in read_keys(new)
    if not is_kept:
        raise BadInput(
            f"{old} has a key that this bundle lacks: {_REMEDY}, or delete that file if its key is replaced"
        )


def _keep(path: Path) -> str:
    copies = (path.with_name(f"{path.name}.before-{number}") for number in itertools.count(1))
    copy = shutil.copy(path, next(itertools.filterfalse(Path.exists, copies)))
    return f"{path} changes, and the old one is kept as {copy}. Next: `systemctl restart skerry@{path.stem}`"
