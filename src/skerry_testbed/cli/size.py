"""`skerry size`."""

import os
import sys
from pathlib import Path
from typing import Any

import click
import msgspec
from click.core import ParameterSource

from skerry.admin.examples import or_example
from skerry.cli.lif_options import lif_options
from skerry.floors.lif import LifOptions
from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput, as_bad_input
from skerry_testbed.sizing.answer import lines, plot
from skerry_testbed.sizing.search import Search
from skerry_testbed.sizing.tries import Tries
from skerry_testbed.world.scenario import Scenario, find_scenario, read_scenario, scenario_of

_STEPS = 1000  # of a progress bar
_PLOTS = ("svg", "png", "pdf")
_TRAFFIC: dict[str, dict[str, Any]] = {
    "scanner": {"traffic": {}, "scanner": {}, "radio": {"eject_radios": True}},
    "holds": {"traffic": {}},
    "ghost": {},
}


@click.command(context_settings={"show_default": True})
@click.argument("path", metavar="MAP", type=click.Path(path_type=Path))
@click.option("--per-hour", required=True, type=float, help="The parcels that come in an hour at peak.")
@click.option("--wait", "wait_s", default=15.0, help="Seconds on the belt, at most, for 99 parcels in 100.")
@click.option(
    "--vehicle",
    default="scanner",
    type=click.Choice(list(_TRAFFIC)),
    help="scanner: it stops for what it sees, as real ones do. holds: it reserves the cells ahead. "
    "ghost: it passes through others, which gives a quick lower bound.",
)
@click.option("--speed-m-s", default=1.5, help="A vehicle's top speed.")
@click.option("--accel-m-s2", default=2.0, help="Its acceleration.")
@click.option("--turn-s", default=0.5, help="Its time for a quarter turn.")
@click.option("--handling-s", default=3.0, help="Its time to load or unload a parcel.")
@click.option("--load-positions", default=1, help="The parcels that it can carry.")
@click.option("--battery", nargs=2, type=float, metavar="RUN_S CHARGE_S", help="The map needs chargers.")
@click.option(
    "--berths",
    default=Equipment().berths,
    help="The places at an induct station in which vehicles are loaded.",
)
@click.option("--cell-m", default=1.0, help="The room that a vehicle needs.")
@lif_options
@click.option("--parcels", default=1000, type=click.IntRange(100, 100_000), help="The fewest in each run.")
@click.option("--jobs", type=click.IntRange(min=1), help="Processes; by default one for each core.")
@click.option(
    "--plot",
    "to",
    default="size.svg",
    type=click.Path(dir_okay=False, path_type=Path),
    help="A file whose name ends in .svg, .png or .pdf.",
)
def size(
    path: Path, per_hour: float, wait_s: float, parcels: int, jobs: int | None, to: Path, **site: Any
) -> None:
    """Find how many robots a floor needs, by simulating fleets of many sizes on all cores.

    MAP is a map or a LIF layout. It may also be a scenario, which then describes the vehicles, the stations,
    the radio, the faults and which stations are busiest. The exit status is 1 if no fleet is enough.
    """
    for option, value, least in (("--per-hour", per_hour, 1), ("--wait", wait_s, 0.1)):
        if not least <= value <= 1e6:
            raise BadInput(f"{option} {value:g}: expected from {least:g} to 1,000,000")
    if not os.access(to if to.exists() else to.absolute().parent, os.W_OK):
        raise BadInput(f"--plot {to}: expected a file that can be written, in a folder that exists")
    if (kind := to.suffix.lower().removeprefix(".")) not in _PLOTS:
        raise BadInput(f"--plot {to}: expected a name that ends in .svg, .png or .pdf")
    tries = Tries(_scenario(path, site), per_hour, wait_s, parcels)
    jobs = jobs or len(os.sched_getaffinity(0))
    search = Search(wait_s, tries.guess, tries.most, jobs)
    while batch := search.next_round():
        sizes = ", ".join(map(str, sorted({one.robots for one in batch})))
        click.echo(f"Simulating {tries.scenario.duration_s:,.0f} s with fleets of {sizes}", err=True)
        with click.progressbar(length=_STEPS, file=sys.stderr) as bar:
            for result in tries.run(batch, jobs, lambda share: bar.update(int(share * _STEPS) - bar.pos)):
                search.add(result)
    click.echo("\n".join(lines(search, tries.scenario)))
    with as_bad_input(f"--plot {to}", OSError):
        plot(search, tries.scenario).savefig(to, format=kind, dpi=160)
    click.echo(f"Plot: {to.resolve()}")
    sys.exit(0 if search.answer else 1)


def _scenario(path: Path, site: dict[str, Any]) -> Scenario:
    if (file := find_scenario(path)).suffix != ".toml":
        return _on_a_map(or_example(path), **site)
    context = click.get_current_context()
    for option in context.command.params:
        is_given = context.get_parameter_source(option.name or "") is not ParameterSource.DEFAULT
        if is_given and option.name in (*site, "vehicle_type", "load_set", "role"):
            raise BadInput(f"{option.opts[0]}: the scenario says that, so expected only one of the two")
    return read_scenario(file)


def _on_a_map(
    path: Path,
    vehicle: str,
    speed_m_s: float,
    battery: tuple[float, float] | None,
    berths: int,
    cell_m: float,
    lif: LifOptions,
    **fleet: float,
) -> Scenario:
    floor: dict[str, Any] = {"map": str(path), "cell_m": cell_m}
    if lif != LifOptions():
        floor["lif"] = msgspec.to_builtins(lif)
    tables = {
        "floor": floor,
        "fleet": {"speed_m_s": [speed_m_s] * 2, **fleet},
        "stations": {"berths": berths},
    }
    if battery:
        tables["battery"] = {"run_s": battery[0], "charge_s": battery[1]}
    return scenario_of(tables | _TRAFFIC[vehicle], "the options")
