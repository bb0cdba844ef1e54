"""`skerry replay`."""

from pathlib import Path

import click

from skerry.cli.console import listen_and_announce
from skerry.model.errors import BadInput
from skerry_testbed.dashboard.server import serve
from skerry_testbed.history.reader import event_files


@click.command()
@click.argument("run", metavar="DIR", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--listen", metavar="ADDRESS", default="127.0.0.1", show_default=True)
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="Default: any that is free.")
def replay(run: Path, listen: str, port: int) -> None:
    """Show a recorded run on the dashboard, with a time slider, until interrupted."""
    if not event_files(run):
        raise BadInput(f"{run}: holds no history: expected the --out folder of a run")
    serve(run, listen_and_announce("Replay", listen, port))
