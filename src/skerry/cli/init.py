"""`skerry init` writes a new site's folder."""

import itertools
import re
import shlex
from pathlib import Path

import click
from click.core import ParameterSource

from skerry.admin.blind_stands import BLIND_STAND, why_a_stand_would_stop
from skerry.admin.examples import or_example
from skerry.admin.inventory import read_inventory
from skerry.admin.locations import Location, check_zone, nodes_by_host
from skerry.admin.new_site import write_nodes, write_site
from skerry.admin.plain_http import PLAIN_HTTP
from skerry.admin.plan_draft import read_draft
from skerry.admin.plan_review import SINGLE_COPY
from skerry.admin.protection import protection_in_words
from skerry.admin.site_edits import with_real_hardware
from skerry.admin.site_floor import new_floor_file
from skerry.admin.site_folder import SiteFolder
from skerry.cli.lif_options import lif_options
from skerry.floors.lif import LifOptions
from skerry.model.equipment import MOST_LOAD_POSITIONS
from skerry.model.errors import BadInput
from skerry.model.node_names import IDS, id_of
from skerry.model.real_hardware import Real

_WHAT_IS_REAL = {
    Real.NOTHING: "This site is a trial: its vehicles are stand-ins, which move nothing.",
    Real.STATIONS: "The vehicles are stand-ins, which move nothing. Only a belt with a sensor loads them.",
    Real.VEHICLES: "The vehicles are real. A belt with no driver is a stand, which a person fills in order.",
}


def _capability(option: str) -> tuple[str, range]:
    if not (given := re.fullmatch("(.*)=([0-9]{1,5})(?:-([0-9]{1,5}))?", option)):
        raise BadInput(f"--capability {option}: expected a name and robots' numbers, such as oversize=0-4")
    return given[1], range(int(given[2]), int(given[3] or given[2]) + 1)


def _location(option: str) -> Location:
    host, has_zone, zone = option.partition("=")
    return Location(host, check_zone(zone) if has_zone else "")


@click.command(context_settings={"show_default": True})
@click.argument("map_path", metavar="MAP", type=click.Path(path_type=Path))
@click.option(
    "--inventory",
    metavar="CSV",
    type=click.Path(path_type=Path),
    help="A row for each node, with its name or kind and its host, and any of label, zone, capabilities, "
    "x, y, at, heading_deg, radio_interface, trust_lifts and drivers' settings such as vehicle.kind.",
)
@click.option("--out", default="site", type=click.Path(path_type=Path), help="A new or empty folder.")
@click.option("--robots", default=3, help="How many robots the site has.")
@click.option("--inducts", default=0, type=click.IntRange(0), help="Keep this many of the map's; 0: all.")
@click.option("--ejects", default=0, type=click.IntRange(0), help="Keep this many of the map's; 0: all.")
@click.option(
    "--host",
    multiple=True,
    default=["127.0.0.1"],
    metavar="ADDRESS[=ZONE]",
    help="A computer of the site. If it is repeated, the stations take them in turn, and those with no "
    "induct station get the mirrors that the site needs.",
)
@click.option("--port", default=7400, type=click.IntRange(1, 65535), help="The first of the ports to use.")
@click.option(
    "--accept",
    multiple=True,
    type=click.Choice([SINGLE_COPY, PLAIN_HTTP, BLIND_STAND]),
    help="Accept one risk, as a refusal named it.",
)
@click.option(
    "--belt",
    default="any",
    type=click.Choice(["any", "fifo"]),
    help="fifo: only a belt's head can be loaded.",
)
@click.option(
    "--capability",
    multiple=True,
    metavar="NAME=FIRST-LAST",
    help="Give it to these robots, as in oversize=0-4. It may be repeated.",
)
@click.option(
    "--load-positions",
    default=1,
    type=click.IntRange(1, MOST_LOAD_POSITIONS),
    help="The parcels that each robot can carry at once.",
)
@click.option(
    "--steers-round",
    is_flag=True,
    help="The inventory's vehicles steer round each other by themselves, and need no traffic control.",
)
@click.option("--cell-m", default=1.0, type=click.FloatRange(0.1, 100), help="The room that a vehicle needs.")
@lif_options
def init(
    map_path: Path,
    inventory: Path | None,
    out: Path,
    robots: int,
    inducts: int,
    ejects: int,
    host: tuple[str, ...],
    port: int,
    accept: tuple[str, ...],
    belt: str,
    capability: tuple[str, ...],
    load_positions: int,
    steers_round: bool,
    cell_m: float,
    lif: LifOptions,
) -> None:
    """Write a site's config files and keys from a map, or from a LIF layout (.lif or .json).

    MAP and the inventory may also be files that `skerry examples` lists.
    """
    map_path, ports = or_example(map_path), itertools.count(port)
    if inventory is None:
        if steers_round:
            raise BadInput(
                "--steers-round: expected --inventory too, since stand-ins need no traffic control"
            )
        computers, capabilities = list(map(_location, host)), list(map(_capability, capability))
        counts = robots, inducts, ejects
        names = write_site(
            map_path,
            out,
            *counts,
            computers,
            ports,
            accept,
            belt,
            capabilities,
            load_positions=load_positions,
            cell_m=cell_m,
            lif=lif,
        )
    else:
        for option in ("robots", "host", "capability", "load_positions"):
            if click.get_current_context().get_parameter_source(option) is not ParameterSource.DEFAULT:
                raise BadInput(
                    f"--{option.replace('_', '-')}: the inventory says that, so expected only one of the two"
                )
        file = new_floor_file(map_path, lif, cell_m, inducts, ejects)
        for note in file.notes:
            click.echo(note)
        nodes = read_inventory(or_example(inventory), file.floor, click.echo)
        names = write_nodes(file, out, nodes, ports, accept, belt, steers_round=steers_round)
    _say_what_comes_next(out, names)


def _say_what_comes_next(out: Path, names: list[str]) -> None:
    folder, site = SiteFolder(out), shlex.quote(str(out))
    plan = folder.plan().plan
    click.echo(f"Wrote {len(names)} nodes to {out}:")
    for prefix in IDS:
        if same := sorted((name for name in names if name.startswith(prefix)), key=id_of):
            click.echo(f"  {same[0]}" + (f" up to {same[-1]}" if same[1:] else ""))
    for line in protection_in_words(plan):
        click.echo(line)
    click.echo(_WHAT_IS_REAL[plan.settings.equipment.declared])
    if why := why_a_stand_would_stop(folder, folder.plan()):
        click.echo(f"Note that {why}. Or run `skerry plan apply --accept {BLIND_STAND}`.")
    try:
        with_real_hardware(folder, read_draft(folder.draft_file))
    except BadInput as lacking:
        click.echo(
            f"No vehicle will start yet. {lacking}.\nState that, and run: skerry plan apply --site {site}"
        )
    click.echo(f"Start those on this computer: skerry up {site}")
    if len(nodes_by_host(plan)) > 1:
        click.echo(f"Pack each computer's files: skerry bundle --all --site {site} --out bundles")
