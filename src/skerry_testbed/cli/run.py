"""`skerry run`, `skerry up` and `skerry gather`: a fleet of real processes, on one machine or several."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any, TypeVar

import click

from skerry.model.errors import BadInput
from skerry.model.strategy import Strategy
from skerry.strategies import DEFAULT, strategy_named
from skerry_testbed.machine import run_folder
from skerry_testbed.machine.addresses import Machines, folder_of
from skerry_testbed.process.launch import launch
from skerry_testbed.world.scenario import find_scenario, read_scenario

# The report, the central dispatcher and gathering are imported only when needed: they load SciPy and
# matplotlib, which the nodes, forked from this process, have no use for.

Command = TypeVar("Command", bound=Callable[..., None])


def _fleet_options(command: Command) -> Command:
    options = [
        click.argument("scenario", type=click.Path(path_type=Path)),
        click.option("--out", required=True, type=click.Path(path_type=Path), help="The run's folder."),
        click.option("--seed", type=int, help="Instead of the scenario's."),
        click.option(
            "--strategy", default=DEFAULT, show_default=True, help="Or cbba, central, or a plugin's name."
        ),
        click.option(
            "--listen", metavar="ADDRESS", help="Default: loopback, or this machine's in --machines."
        ),
        click.option(
            "--machines", metavar="HOST[:PORT],...", help="All of the fleet's, in one order for all."
        ),
        click.option("--place", type=int, help="This machine's place in --machines, from 0."),
        click.option("--key-file", type=click.Path(path_type=Path), help="A secret that the machines share."),
    ]
    for option in reversed(options):
        command = option(command)
    return command


@click.command()
@_fleet_options
@click.option(
    "--drain", type=click.FloatRange(0, 1e7), metavar="S", help="Instead of the scenario's drain_s."
)
def run(
    scenario: Path, out: Path, seed: int | None, strategy: str, drain: float | None, **where: Any
) -> None:
    """Run a scenario in real time, every node a process; then judge it and report.

    On several machines, give each the same command but for --place. To bring one back, run its command again.
    """
    machines = _machines(**where)
    spec, chosen = read_scenario(find_scenario(scenario), seed), _strategy(strategy)
    with _locked(out, machines):
        if launch(spec, chosen, machines, out, drain_s=drain):
            _conclude(out)


@click.command()
@_fleet_options
def up(scenario: Path, out: Path, seed: int | None, strategy: str, **where: Any) -> None:
    """Start a scenario's fleet with no load and no faults, until interrupted.

    Once it is ready, OUT/endpoints.json has its addresses and its token.
    """
    machines = _machines(**where)
    spec, chosen = read_scenario(find_scenario(scenario), seed), _strategy(strategy)
    with _locked(out, machines):
        launch(spec, chosen, machines, out, endless=True)


@click.command()
@click.argument("run", type=click.Path(exists=True, path_type=Path))
def gather(run: Path) -> None:
    """Make one history of the folders RUN/machine-N, copied from several machines; judge it and report."""
    from skerry_testbed.cluster.history_merge import gather

    with run_folder.locked(run):
        gather(run, sorted(run.glob("machine-*")))
        _conclude(run)


@contextmanager
def _locked(out: Path, machines: Machines) -> Iterator[None]:
    several = machines.count > 1
    own = run_folder.locked(folder_of(out, machines.place)) if several else nullcontext()
    with run_folder.locked(out, shared=several), own:
        yield


def _machines(listen: str | None, machines: str | None, place: int | None, key_file: Path | None) -> Machines:
    if machines is None and place is None and key_file is None:
        return Machines.alone(listen or "127.0.0.1")
    if machines is None or place is None or key_file is None:
        raise BadInput("--machines, --place and --key-file: expected all three, or none")
    return Machines.among(machines, place, key_file, listen)


def _strategy(name: str) -> Strategy:
    try:
        return strategy_named(name)
    except BadInput:
        from skerry_testbed.baselines.central import any_strategy

        return any_strategy(name)


def _conclude(run: Path) -> None:
    from skerry_testbed.report import conclude

    sys.exit(conclude(run))
