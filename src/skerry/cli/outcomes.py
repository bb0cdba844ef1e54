"""`skerry outcomes` prints the hub's stream of outcomes, one a line."""

import json
from pathlib import Path

import click
from msgspec import to_builtins

from skerry.cli.api_commands import site_command
from skerry.cli.task_words import tasks_in_words
from skerry.client import Client
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.text_file import read_text

_MOST_MB = 4


@site_command
@click.option("--follow", is_flag=True, help="Wait for more, in place of ending once it has caught up.")
@click.option("--after", metavar="CURSOR", help="Go on after the outcome whose JSON had this cursor.")
@click.option(
    "--cursor-file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Go on from the cursor in this file, and keep it up to date.",
)
def outcomes(client: Client, as_json: bool, follow: bool, after: str | None, cursor_file: Path | None) -> int:
    """Print each task that has ended, once, also while its station is down."""
    if cursor_file and after is not None:
        raise BadInput("expected --after or --cursor-file, and not both")
    if cursor_file:
        _store(cursor_file, after := read_text(cursor_file, _MOST_MB) if cursor_file.exists() else "")
    for task, cursor in client.outcomes(after or "", follow):
        fields = to_builtins(task)
        click.echo(
            json.dumps({**fields, "cursor": cursor}) if as_json else tasks_in_words(fields, client.labels)
        )
        if cursor_file:
            _store(cursor_file, cursor)
    return 0


def _store(path: Path, cursor: str) -> None:
    with as_bad_input(f"{path}: can't write it", OSError, briefly=True):
        (new := path.with_name(f"{path.name}.new")).write_text(cursor)
        new.replace(path)
