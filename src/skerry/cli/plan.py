"""`skerry plan`: change a site, running or not, by editing its `site.toml` and map.

Exit status: 0 done, 1 refused, 2 bad input, 3 not known to be done everywhere: repeat the command.
"""

import sys

import click

from skerry.admin.blind_stands import with_accepted_stands
from skerry.admin.new_site import add_node, driver_for_new
from skerry.admin.plan_draft import read_draft
from skerry.admin.site_edits import (
    Aisle,
    keep_real_hardware,
    remove_node,
    set_aisle_closed,
    set_capability,
    set_chute_closed,
    set_label,
    set_switched_off,
    set_zone,
    with_real_hardware,
    write_draft,
)
from skerry.admin.site_folder import SiteFolder
from skerry.admin.wire_client import over_the_wire
from skerry.cli.plan_change import REFUSED, SiteChange, change_options, site_option, yes_option
from skerry.model.errors import BadInput
from skerry.model.node_names import IDS, Kind, id_of, name_of
from skerry.runtime.addresses import resolve
from skerry.runtime.config_files import blaming
from skerry.runtime.drivers.declared import PORTS
from skerry.site_plan import Draft
from skerry.site_plan.rollout import Rollout
from skerry.site_plan.succession import draft_of

_aisle = click.option("--aisle", type=(int,) * 4, metavar="X1 Y1 X2 Y2", help="Two opposite corners.")
_track = click.option(
    "--track", metavar="ID", help="On a LIF layout: a node, or an edge in its one direction."
)


@click.group()
def plan() -> None:
    """Change a site: edit site.toml or the map, then `diff` and `apply`."""


@plan.command()
@change_options
def diff(change: SiteChange) -> None:
    """Show what `apply` would change, and why it would refuse."""
    change.check(with_accepted_stands(_draft(change.folder), change.accepted))


@plan.command()
@change_options
@yes_option
def apply(change: SiteChange, yes: bool) -> None:
    """Show what has been edited, sign it as the next version, and give it to the running stations."""
    signed = change.decide(
        with_accepted_stands(_draft(change.folder), change.accepted), None if yes else "Apply it?"
    )
    keep_real_hardware(change.folder, signed.plan.settings.equipment)
    change.save(signed)
    change.report(signed, change.spread(signed))
    change.follow_growth(signed)
    if signed.plan.crawls:
        change.await_roll_call(signed)
        change.save(signed := change.decide(draft_of(signed.plan), None))
        change.report(signed, change.spread(signed))


@plan.command()
@site_option
def pull(folder: SiteFolder) -> None:
    """Bring an old copy of the folder up to date: write the stations' plan into site.toml and the map."""
    signed = SiteChange(folder).stations_plan()
    kept = write_draft(folder, signed)
    click.echo(f"{folder.path} is at version {signed.version}. Your files are now {kept[0]} and {kept[1]}.")


@plan.command()
@site_option
def status(folder: SiteFolder) -> None:
    """Show which plan and which release of Skerry each station runs."""
    rollout = Rollout(local := folder.plan())
    over_the_wire(rollout, rollout.survey())
    click.echo(f"site {local.site}: {folder.plan_file} is version {local.version}")
    for node in sorted({*local.plan.existing(Kind.INDUCT, Kind.EJECT), *rollout.stamps}):
        if (stamp := rollout.stamps.get(node) or rollout.unproven.get(node)) is None:
            state = "no answer"
        elif stamp.site != local.site:
            state = f"belongs to site {stamp.site}"
        else:
            rival = stamp.version == local.version and stamp.digest != local.digest
            state = f"{'another ' if rival else ''}version {stamp.version}, Skerry {stamp.release}"
            if stamp.highest_level > local.plan.protocol_level:
                state += f", ready for protocol level {stamp.highest_level}"
        if stamp and node not in rollout.stamps:  # the words may be a stranger's
            state = f"no authentic answer; unproven: {state[:80]!a}"
        click.echo(f"{local.plan.labels.both(name_of(node))}: {state}")
    sys.exit(0 if rollout.stamps else REFUSED)


@plan.command()
@click.argument("kind", type=click.Choice(list(IDS)))
@click.option(
    "--at", type=(int, int), metavar="X Y", help="Its cell; a robot's first one. A mirror has none."
)
@click.option("--node", metavar="ID", help="On a LIF layout, its node or station in place of --at.")
@click.option("--host", help="Its address. Default: that of the first node in site.toml.")
@click.option("--zone", help="A station's. Default: that of another on its host.")
@click.option("--label", help="The hub's own word for it.")
@site_option
def add(
    kind: str,
    at: tuple[int, int] | None,
    node: str | None,
    host: str | None,
    zone: str | None,
    label: str | None,
    folder: SiteFolder,
) -> None:
    """Write a new node into site.toml and the map, under the next free name, and write its own file."""
    driver = driver_for_new(folder, kind)
    path = add_node(folder, kind, at or node, host, zone, driver, label)
    click.echo(f"Added {path.stem}. Next: `skerry plan apply`, and then `skerry {kind} {path}`")
    if driver:
        click.echo(f"The site is real, so first fill in the [{PORTS[kind]}] of that file, for {driver}.")
    elif kind == "robot":
        click.echo("Its [vehicle] is a stand-in that moves nothing. On a real site, first replace that.")


@plan.command()
@click.argument("node")
@site_option
def remove(node: str, folder: SiteFolder) -> None:
    """Take a node out of site.toml and the map. Once that is applied, its name is never used again."""
    remove_node(folder, name := folder.name_of(node))
    click.echo(f"Removed {node}. Next: `skerry plan apply`")
    settings = folder.plan().plan.settings
    if settings.has_scanners and id_of(name) in IDS["robot"] and name not in (settings.switched_off or ()):
        click.echo(f"Once its vehicle can't move, also apply `skerry plan switched-off {name}`.")


@plan.command()
@click.argument("eject", required=False)
@_aisle
@_track
@site_option
def close(eject: str | None, aisle: Aisle | None, track: str | None, folder: SiteFolder) -> None:
    """Mark an eject station or an aisle as closed in site.toml."""
    _set_closed(folder, eject, aisle, track, closed=True)


@plan.command()
@click.argument("eject", required=False)
@_aisle
@_track
@site_option
def reopen(eject: str | None, aisle: Aisle | None, track: str | None, folder: SiteFolder) -> None:
    """Undo `close`."""
    _set_closed(folder, eject, aisle, track, closed=False)


@plan.command()
@click.argument("name")
@click.argument("robots", nargs=-1, required=True)
@click.option("--undo", is_flag=True, help="Take it away from them.")
@site_option
def capability(name: str, robots: tuple[str, ...], undo: bool, folder: SiteFolder) -> None:
    """Give robots a capability, such as oversize, in site.toml."""
    set_capability(folder, name, list(map(folder.name_of, robots)), not undo)
    done = f"Took {name} from" if undo else f"Gave {name} to"
    click.echo(f"{done} {', '.join(robots)}. Next: `skerry plan apply`")


@plan.command("switched-off")
@click.argument("robots", nargs=-1, required=True)
@click.option("--undo", is_flag=True, help="They are back in service.")
@site_option
def switched_off(robots: tuple[str, ...], undo: bool, folder: SiteFolder) -> None:
    """State in site.toml that robots are off and that their vehicles can't move, so that no station waits
    for them. If that is untrue, vehicles with scanners may touch."""
    set_switched_off(folder, list(map(folder.name_of, robots)), not undo)
    click.echo(f"Marked {', '.join(robots)} as {'on' if undo else 'switched off'}. Next: `skerry plan apply`")


@plan.command()
@click.argument("name")
@click.argument("stations", nargs=-1, required=True)
@site_option
def zone(name: str, stations: tuple[str, ...], folder: SiteFolder) -> None:
    """Put stations that may fail together, as on one power feed, into one zone in site.toml."""
    set_zone(folder, name, list(map(folder.name_of, stations)))
    click.echo(f"Put {', '.join(stations)} in zone {name}. Next, once all have a zone: `skerry plan apply`")


@plan.command()
@click.argument("node")
@click.argument("text", metavar="LABEL")
@site_option
def label(node: str, text: str, folder: SiteFolder) -> None:
    """Give a node the hub's own label in site.toml. Any label that it had goes on working."""
    set_label(folder, name := folder.name_of(node), text)
    click.echo(f"Labelled {name} {text}. Next: `skerry plan apply`")


def _set_closed(
    folder: SiteFolder, eject: str | None, aisle: Aisle | None, track: str | None, *, closed: bool
) -> None:
    ways: list[Aisle | str] = [way for way in (aisle, track) if way]
    if eject and not ways:
        set_chute_closed(folder, folder.name_of(eject), closed)
    elif len(ways) == 1 and not eject:
        set_aisle_closed(folder, ways[0], closed)
    else:
        raise BadInput("expected either an eject station or --aisle X1 Y1 X2 Y2, or --track ID")
    click.echo(f"{'Closed' if closed else 'Reopened'} {eject or 'the aisle'}. Next: `skerry plan apply`")


def _draft(folder: SiteFolder) -> Draft:
    """Bad input is refused before any station is asked."""
    draft = read_draft(folder.draft_file)
    for node, member in draft.nodes.items():
        with blaming(folder.draft_file, f"nodes.{name_of(node)}"):
            for address in filter(None, (member.dock, member.wire, member.http)):
                resolve(address)
    return with_real_hardware(folder, draft)._replace(edited_from=folder.edited_from())
