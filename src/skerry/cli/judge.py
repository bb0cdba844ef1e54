"""The commands that read a recorded run."""

import os
import sys
from pathlib import Path

import click

from skerry.history import read_history
from skerry.history.lines import lines

_RUN = click.Path(exists=True, file_okay=False, path_type=Path)


@click.command()
@click.argument("run", metavar="DIR", type=_RUN)
@click.option("--task", help="Only what is about this task.")
def history(run: Path, task: str | None) -> None:
    """Prints a run's history as JSON lines, in time order."""
    try:
        sys.stdout.buffer.writelines(lines(read_history(run), task))
        sys.stdout.flush()
    except BrokenPipeError:
        # The reader (`head`, say) has had enough. Python would complain again as it flushes at exit.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
