"""`skerry plan`: change a site, running or not, by editing its `site.toml` and map.

Exit status: 0 done, 1 refused as unsafe, 2 bad input, 3 some stations lack the plan: repeat the command.
"""

import sys
from pathlib import Path
from typing import NamedTuple

import click

from skerry.client import Client
from skerry.hub.errors import BadInput
from skerry.hub.names import Kind, name_of
from skerry.plan import SignedPlan, SitePlan, describe
from skerry.plan.change import check_succession
from skerry.site.config import blaming
from skerry.site.draft import read_draft
from skerry.site.edits import Aisle, remove_node, set_aisle_closed, set_chute_closed
from skerry.site.folder import SiteFolder
from skerry.site.init import add_node
from skerry.site.preflight import objections
from skerry.site.resolved import resolve
from skerry.site.rollout import Rollout

_SURVEY_S = 2.0

site_option = click.option(
    "--site",
    "folder",
    type=click.Path(path_type=Path),
    default=".",
    envvar="SKERRY_SITE",
    show_envvar=True,
    callback=lambda _context, _option, path: SiteFolder(path),
    help="The folder that `skerry init` wrote.",
)
_ca = click.option("--ca", type=click.Path(path_type=Path), help="Trust this certificate, for TLS.")
_aisle = click.option("--aisle", type=(int,) * 4, metavar="X1 Y1 X2 Y2", help="Two opposite corners.")
patience_option = click.option(
    "--patience", default=20.0, show_default=True, help="Seconds to wait for stations."
)


class _Review(NamedTuple):
    rollout: Rollout
    newest: SignedPlan
    proposed: SitePlan | None  # None if the newest plan is already what the operator wants
    safe: bool


@click.group()
def plan() -> None:
    """Change a site: edit site.toml or the map, then `diff` and `apply`."""


@plan.command()
@site_option
@_ca
@patience_option
def diff(folder: SiteFolder, ca: Path | None, patience: float) -> None:
    """Show what `apply` would change, and why it would refuse."""
    sys.exit(0 if _review(folder, ca, patience).safe else 1)


@plan.command()
@site_option
@_ca
@patience_option
@click.option("--yes", is_flag=True, help="Don't ask before applying.")
@click.option("--force", is_flag=True, help="Apply a valid plan even if it is unsafe now.")
def apply(folder: SiteFolder, ca: Path | None, patience: float, yes: bool, force: bool) -> None:
    """Show what has been edited, sign it as the next version, and give it to the running stations."""
    rollout, signed, proposed, safe = _review(folder, ca, patience)
    if not (safe or force):
        click.echo("skerry: nothing was changed", err=True)
        sys.exit(1)
    if proposed is not None:
        signed = folder.sign(proposed, signed.site)
        if not yes:
            click.confirm("Apply it?", abort=True)
    publish(folder, rollout, signed, patience)


def publish(folder: SiteFolder, rollout: Rollout, signed: SignedPlan, patience: float) -> None:
    folder.save(signed)  # first, so that this version's number is never given to another plan
    behind = rollout.spread(signed, patience)
    stations = signed.plan.existing(Kind.INDUCT, Kind.EJECT)
    running = [n for n in stations if n in rollout.stamps and rollout.stamps[n].digest == signed.digest]
    click.echo(
        f"Version {signed.version} is in {folder.plan_file}, and {len(running)} of {len(stations)} stations "
        "run it. A node that lacks it fetches it from the first one that it meets by radio, dock or wire."
    )
    if behind:
        click.echo(f"skerry: still without it: {', '.join(map(name_of, behind))}. See their logs", err=True)
        sys.exit(3)


@plan.command()
@site_option
def status(folder: SiteFolder) -> None:
    """Show which plan and which release of Skerry each station runs."""
    rollout = Rollout(local := folder.plan())
    rollout.survey(_SURVEY_S)
    click.echo(f"site {local.site}: {folder.plan_file} is version {local.version}")
    for node in sorted({*local.plan.existing(Kind.INDUCT, Kind.EJECT), *rollout.stamps}):
        if (stamp := rollout.stamps.get(node)) is None:
            state = "no answer"
        elif stamp.site != local.site:
            state = f"belongs to site {stamp.site}"
        else:
            rival = stamp.version == local.version and stamp.digest != local.digest
            state = f"{'another ' if rival else ''}version {stamp.version}, Skerry {stamp.release}"
        click.echo(f"{name_of(node)}: {state}")


@plan.command()
@click.argument("kind", type=click.Choice([kind.name.lower() for kind in Kind]))
@click.option("--at", required=True, type=(int, int), metavar="X Y", help="Its cell; a robot's first one.")
@click.option("--host", help="Its address. Default: that of the first node in site.toml.")
@site_option
def add(kind: str, at: tuple[int, int], host: str | None, folder: SiteFolder) -> None:
    """Write a new node into site.toml and the map, under the next free name, and write its own file."""
    path = add_node(folder, Kind[kind.upper()], at, host)
    click.echo(f"Added {path.stem}. Next: `skerry plan apply`, and then `skerry {kind} {path}`")


@plan.command()
@click.argument("node")
@site_option
def remove(node: str, folder: SiteFolder) -> None:
    """Take a node out of site.toml and the map. Once that is applied, its name is never used again."""
    remove_node(folder, node)
    click.echo(f"Removed {node}. Next: `skerry plan apply`")


@plan.command()
@click.argument("eject", required=False)
@_aisle
@site_option
def close(eject: str | None, aisle: Aisle | None, folder: SiteFolder) -> None:
    """Mark an eject station or an aisle as closed in site.toml."""
    _set_closed(folder, eject, aisle, closed=True)


@plan.command()
@click.argument("eject", required=False)
@_aisle
@site_option
def reopen(eject: str | None, aisle: Aisle | None, folder: SiteFolder) -> None:
    """Undo `close`."""
    _set_closed(folder, eject, aisle, closed=False)


def _set_closed(folder: SiteFolder, eject: str | None, aisle: Aisle | None, *, closed: bool) -> None:
    if eject and not aisle:
        set_chute_closed(folder, eject, closed)
    elif aisle and not eject:
        set_aisle_closed(folder, aisle, closed)
    else:
        raise BadInput("expected either an eject station or --aisle X1 Y1 X2 Y2")
    click.echo(f"{'Closed' if closed else 'Reopened'} {eject or 'the aisle'}. Next: `skerry plan apply`")


def _review(folder: SiteFolder, ca: Path | None, patience_s: float) -> _Review:
    """Prints the changes and the objections to them. Any station may hold a newer plan than the folder."""
    rollout = Rollout(local := folder.plan())
    read_draft(folder.draft_file)  # bad input is refused before anybody is asked
    rollout.survey(_SURVEY_S)
    known = list(rollout.plans.values())
    newest, proposed = max(known, key=lambda signed: signed.version), folder.next_plan(known)
    for node, member in proposed.existing(*Kind).items():
        with blaming(folder.draft_file, f"nodes.{name_of(node)}"):
            for address in filter(None, (member.dock, member.wire, member.http)):
                resolve(address)
    # Lineages can part only if two operators applied plans to parts of a site that were cut apart.
    heads = [signed for signed in known if signed is newest or not _follows(newest, signed)]
    changes = dict.fromkeys(line for signed in heads for line in describe(signed.plan, proposed))
    if not changes:
        click.echo(f"No change: {folder.draft_file} and its map are plan version {newest.version}.")
        return _Review(rollout, newest, None, safe=True)
    if newest.digest != local.digest:
        click.echo(f"The site runs version {newest.version}, which was not applied from this folder.")
    click.echo(f"Version {proposed.version} would:")
    for line in changes:
        click.echo(f"  {line}")
    running = [node for node, stamp in rollout.stamps.items() if stamp.site == local.site]
    client = Client(folder.endpoints_file, ca, patience_s)
    found = dict.fromkeys(why for head in heads for why in objections(head.plan, proposed, running, client))
    for objection in found:
        click.echo(f"Unsafe: {objection}")
    return _Review(rollout, newest, proposed, safe=not found)


def running_plan(folder: SiteFolder) -> tuple[Rollout, SignedPlan]:
    """The newest plan that the folder or any station holds, for a change that leaves all else as it is."""
    rollout = Rollout(folder.plan())
    rollout.survey(_SURVEY_S)
    newest = max(rollout.plans.values(), key=lambda signed: signed.version)
    if not all(signed is newest or _follows(newest, signed) for signed in rollout.plans.values()):
        raise BadInput("parts of the site hold rival plans: edit site.toml and run `skerry plan apply`")
    return rollout, newest


def _follows(later: SignedPlan, earlier: SignedPlan) -> bool:
    try:
        check_succession(earlier.plan, later.plan)
    except BadInput:
        return False
    return later.version > earlier.version
