"""`skerry console`."""

import os
import socket
from pathlib import Path

import click

from skerry.console import run, site_application
from skerry.hub.errors import BadInput


@click.command(context_settings={"show_default": True})
@click.argument("site", type=click.Path(path_type=Path), default=".", envvar="SKERRY_SITE")
@click.option("--listen", metavar="ADDRESS", default="127.0.0.1", help="Other machines need a token to look.")
@click.option("--port", type=click.IntRange(0, 65535), default=7380, help="0: any that is free.")
@click.option("--ca", type=click.Path(path_type=Path), help="Trust this certificate, for the stations' TLS.")
def console(site: Path, listen: str, port: int, ca: Path | None) -> None:
    """Show a running site in a browser, until interrupted. SITE is an endpoints.json, or its folder."""
    app = site_application(site, ca, os.environ.get("SKERRY_TOKEN"))
    try:
        listener = socket.create_server((listen, port))
    except OSError as error:
        raise BadInput(f"--listen {listen} --port {port}: {error.strerror}") from None
    click.echo(f"Console: http://{listen}:{listener.getsockname()[1]}/")
    run(app, listener)
