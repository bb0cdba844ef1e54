"""`skerry outcomes` prints the hub's stream of outcomes, one a line."""

import json
import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click
from msgspec import to_builtins

from skerry.cli.api_commands import site_command
from skerry.cli.task_words import tasks_in_words
from skerry.client import Client, CursorFile
from skerry.model.errors import BadInput

_STOPS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_STOP_WAITS_S = 5.0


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
    bookmark = CursorFile(cursor_file) if cursor_file else None
    if bookmark:
        bookmark.store(after := bookmark.read())  # so that nothing is printed if it can't be written
    for task, cursor in client.outcomes(after or "", follow, bookmark.store if bookmark else None):
        fields = to_builtins(task)
        line = json.dumps({**fields, "cursor": cursor}) if as_json else tasks_in_words(fields, client.labels)
        with _stops_put_off():
            click.echo(line)
            if bookmark:
                bookmark.store(cursor)
    return 0


@contextmanager
def _stops_put_off() -> Iterator[None]:
    """A signal to stop acts after the block. If that hangs, as on a full pipe, it acts a little later."""
    put_off: list[threading.Timer] = []

    def restore() -> None:
        for stop, handler in usual.items():
            signal.signal(stop, handler)

    def on_stop(stop: int, _: object) -> None:
        if overdue.is_set():
            restore()
            signal.raise_signal(stop)
        elif not put_off:
            put_off.append(timer := threading.Timer(_STOP_WAITS_S, insist, [stop]))
            timer.start()

    def insist(stop: int) -> None:
        overdue.set()
        os.kill(os.getpid(), stop)

    overdue = threading.Event()
    usual = {
        stop: signal.signal(stop, on_stop) for stop in _STOPS if signal.getsignal(stop) != signal.SIG_IGN
    }
    try:
        yield
    finally:
        restore()
        for timer in put_off:
            timer.cancel()
            signal.raise_signal(*timer.args)
