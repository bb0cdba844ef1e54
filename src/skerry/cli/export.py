"""`skerry export`: the tasks on one disk, as a table or as JSON lines."""

from pathlib import Path

import click
from msgspec import json

from skerry.admin.disk_export import ExportedTask, exported_tasks

_HEADINGS = "induct", "volume", "id", "attempt", "eject", "state", "robot", "certain"


@click.command()
@click.argument("disk", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--json", "as_json", is_flag=True, help="Print one JSON object for each task.")
def export(disk: Path, as_json: bool) -> None:
    """Print the tasks on an induct station's DISK, such as state/induct-3.db. It changes nothing.

    This is what one disk last knew, and a task may have gone further. Where `certain` is no, the task or its
    outcome may never have been saved. Tasks that have been pruned are not listed.
    """
    tasks = exported_tasks(disk)
    if as_json:
        for task in tasks:
            click.echo(json.encode(task))
        return
    lines = [_HEADINGS, *map(_cells, tasks)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        click.echo("  ".join(map(str.ljust, line, widths)).rstrip())


def _cells(task: ExportedTask) -> tuple[str, ...]:
    state = f"{task.state} ({task.reason})" if task.reason else task.state
    place = task.induct, str(task.volume), task.id, str(task.attempt), task.eject
    return *place, state, task.robot or "-", "yes" if task.certain else "no"
