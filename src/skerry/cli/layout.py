"""`skerry layout`: shows how solid robots would share a floor."""

from pathlib import Path

import click
from msgspec.structs import replace

from skerry.admin.crossing_review import review_crossings
from skerry.admin.examples import or_example
from skerry.admin.layout_drawing import LEGEND, as_svg
from skerry.admin.layout_review import review
from skerry.admin.site_floor import new_floor_file
from skerry.cli.lif_options import lif_options
from skerry.floors.layout import derive_layout
from skerry.floors.layout.bays_for_scanners import with_bays_for_scanners
from skerry.floors.layout.capacity import Pace
from skerry.floors.layout.crossings import derive_crossings
from skerry.floors.layout.text import as_text
from skerry.floors.lif import LifOptions
from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput, as_bad_input

_POSITIVE = click.FloatRange(0, 1000, min_open=True)
_AT_LEAST_0 = click.FloatRange(0, 1000)


@click.command(context_settings={"show_default": True})
@click.argument("map_path", metavar="MAP", type=click.Path(path_type=Path))
@click.option("--out", type=click.Path(path_type=Path), help="Write the drawing to this SVG file instead.")
@click.option(
    "--berths", type=click.IntRange(1, 3), default=Equipment().berths, help="At each induct station."
)
@click.option("--line", type=click.IntRange(0, 64), default=8, help="Cells of each induct station's line.")
@click.option("--inducts", type=click.IntRange(0), default=0, help="Keep so many of the map's; 0 keeps all.")
@click.option("--ejects", type=click.IntRange(0), default=0, help="Keep so many of the map's; 0 keeps all.")
@click.option("--cell-m", type=_POSITIVE, default=1.0, help="The side of a cell.")
@click.option("--speed-m-s", type=_POSITIVE, default=1.5, help="A vehicle's top speed.")
@click.option("--accel-m-s2", type=_AT_LEAST_0, default=2.0, help="Speeding up and braking; 0: at once.")
@click.option("--turn-s", type=_AT_LEAST_0, default=0.5, help="For a quarter turn.")
@click.option("--handling-s", type=_AT_LEAST_0, default=3.0, help="To load or to unload.")
@click.option("--sense-s", type=_AT_LEAST_0, default=0.2, help="From asking for a cell until holding it.")
@click.option("--crossings", is_flag=True, help="Show the main axes, the crossings and their owners instead.")
@click.option("--eject-radios", is_flag=True, help="With --crossings: eject stations can own them too.")
@click.option("--reach-m", type=_AT_LEAST_0, default=14.0, help="With --crossings: how far an owner reaches.")
@lif_options
def layout(
    map_path: Path,
    out: Path | None,
    berths: int,
    line: int,
    inducts: int,
    ejects: int,
    accel_m_s2: float,
    turn_s: float,
    crossings: bool,
    eject_radios: bool,
    reach_m: float,
    lif: LifOptions,
    **timing: float,
) -> None:
    """Draw a map's lanes, bays, blocks and parking, with each station's capacity and the bottlenecks.

    MAP may be a LIF layout, or a file that `skerry examples` lists. The drawing depends only on the map,
    --berths and --line. The other options are for the estimates.
    """
    if out and out.suffix.lower() != ".svg":
        raise BadInput(f"--out {out}: expected a name that ends in .svg")
    if out and crossings:
        raise BadInput("--crossings prints text, and can't be used with --out")
    lif = replace(lif, speed_m_s=timing["speed_m_s"])
    floor, *_, notes = new_floor_file(or_example(map_path), lif, timing["cell_m"], inducts, ejects)
    for note in notes:
        click.echo(note, err=True)
    try:
        derived = derive_layout(floor, berths, line)
    except BadInput as error:
        raise BadInput(f"{map_path}: {error}") from None
    if crossings:
        radios = (*floor.induct_ids, *(floor.eject_ids if eject_radios else ()))
        found = derive_crossings(floor, with_bays_for_scanners(floor, derived), radios, reach_m)
        click.echo("\n".join(review_crossings(floor, found)))
        return
    if out:
        with as_bad_input(f"{out}: can't write the drawing", OSError):
            out.write_text(as_svg(floor, derived), encoding="utf-8")
    elif floor.tracks:
        click.echo("To draw a LIF layout, add --out FILE.svg.\n")
    else:
        click.echo("\n".join([*as_text(floor, derived), "", LEGEND, ""]))
    pace = Pace(equipment=Equipment(accel_m_s2=accel_m_s2, turn_s=turn_s), **timing)
    click.echo("\n".join(review(floor, derived, pace, berths, line)))
