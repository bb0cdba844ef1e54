"""`skerry sim`."""

import gc
import sys
import time
from functools import partial
from pathlib import Path

import click

from skerry.strategies import DEFAULT
from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.history import FileWriter
from skerry_testbed.history.integrity import seal
from skerry_testbed.machine import run_folder
from skerry_testbed.report import conclude
from skerry_testbed.sim import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import find_scenario, read_scenario

_PROGRESS_EVERY_S = 30
_OBJECTS_A_COLLECTION = 10_000_000


@click.command()
@click.argument("scenario", type=click.Path(path_type=Path))
@click.option("--out", required=True, type=click.Path(path_type=Path), help="Folder for history and reports.")
@click.option("--seed", type=int, help="Overrides the scenario's seed.")
@click.option("--strategy", default=DEFAULT, show_default=True, help="Or cbba, central, or a plugin's name.")
@click.option("--drain", type=click.FloatRange(0, 1e7), help="Seconds; overrides the scenario's drain_s.")
def sim(scenario: Path, out: Path, seed: int | None, strategy: str, drain: float | None) -> None:
    """Run a scenario in one process on virtual time. One seed gives one history."""
    chosen = any_strategy(strategy)
    spec = read_scenario(find_scenario(scenario), seed)
    fleet_setup = FleetSetup(spec, spec.read_floor())
    started_s = time.monotonic()

    def show_progress(second: int) -> None:
        if second % _PROGRESS_EVERY_S == 0:
            gc.collect()
            phase = f"of {spec.duration_s:g} s" if second <= spec.duration_s else "draining"
            took_s = time.monotonic() - started_s
            click.echo(f"{spec.name}: {second} s, {phase}; took {took_s:.0f} s", err=True)

    # Nodes make millions of objects and hardly any cycles, so it is enough to collect with each line shown.
    gc.set_threshold(_OBJECTS_A_COLLECTION)
    with run_folder.locked(out):
        run_folder.clear(out)
        Simulation(fleet_setup, chosen, partial(FileWriter, out, "sim")).run(drain, show_progress)
        seal(out)
        sys.exit(conclude(out))
