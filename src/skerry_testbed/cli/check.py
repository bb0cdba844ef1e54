"""The commands that read a recorded run."""

import os
import sys
from functools import partial
from pathlib import Path

import click

from skerry_testbed.history import read_history
from skerry_testbed.history.json_lines import hold_lines, lines
from skerry_testbed.history.pose_lines import pose_lines
from skerry_testbed.report import conclude
from skerry_testbed.report.compare import compare as compare_runs

_RUN = click.Path(exists=True, file_okay=False, path_type=Path)


@click.command()
@click.argument("run", metavar="DIR", type=_RUN)
def check(run: Path) -> None:
    """Judge a recorded run against the promises, and write its reports anew."""
    sys.exit(conclude(run))


@click.command()
@click.argument("runs", metavar="DIR...", nargs=-1, required=True, type=_RUN)
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), metavar="DIR")
def compare(runs: tuple[Path, ...], out: Path) -> None:
    """Lay runs side by side, pooling the parcels of those that differ only in their seed."""
    sys.exit(compare_runs(runs, out))


@click.command()
@click.argument("run", metavar="DIR", type=_RUN)
@click.option("--task", help="Only what is about this task.")
@click.option("--holds", is_flag=True, help="Only the cells that solid robots took and gave up, and tows.")
@click.option("--poses", is_flag=True, help="Only where each solid robot was, in metres, every 0.1 s.")
def history(run: Path, task: str | None, holds: bool, poses: bool) -> None:
    """Print a run's history as JSON lines, in time order."""
    if holds + poses + (task is not None) > 1:
        raise click.UsageError("--holds, --poses and --task exclude each other")
    printed = hold_lines if holds else pose_lines if poses else partial(lines, task=task)
    try:
        sys.stdout.buffer.writelines(printed(read_history(run)))
        sys.stdout.flush()
    except BrokenPipeError:
        # The reader (`head`, say) has had enough. Python would complain again as it flushes at exit.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
