"""`skerry console`: the page that shows a running site."""

import os
import secrets
import socket
from ipaddress import ip_address
from pathlib import Path

import click

from skerry.cli.collector import collect_garbage_seldom
from skerry.cli.site_options import plain_http_option
from skerry.console.server import run
from skerry.console.site_server import site_application
from skerry.model.errors import BadInput, as_bad_input

CONSOLE_PORT = 7380


@click.command(context_settings={"show_default": True})
@click.argument("site", type=click.Path(path_type=Path), default=".", envvar="SKERRY_SITE")
@click.option("--listen", metavar="ADDRESS", default="127.0.0.1", help="The address to listen on.")
@click.option("--port", type=click.IntRange(0, 65535), default=CONSOLE_PORT, help="0: any that is free.")
@click.option("--ca", type=click.Path(path_type=Path), help="Trust this certificate, for the stations' TLS.")
@click.option(
    "--archive", type=click.Path(path_type=Path), help="The file to search. Default: as `skerry trace`."
)
@plain_http_option
def console(
    site: Path, listen: str, port: int, ca: Path | None, archive: Path | None, accept: str | None
) -> None:
    """Show a running site in a browser, until interrupted. SITE is an endpoints.json, or its folder."""
    collect_garbage_seldom()
    check_listening(listen, accept)
    view_key = secrets.token_urlsafe()
    app = site_application(site, ca, os.environ.get("SKERRY_TOKEN"), view_key, archive)
    run(app, listen_and_announce("Console", listen, port, view_key))


def check_listening(listen: str, accepted: str | None) -> None:
    """A console speaks only plain HTTP, and its visitors send it their tokens."""
    with as_bad_input(f"--listen {listen}", OSError, UnicodeError):
        is_loopback = ip_address(socket.gethostbyname(listen)).is_loopback
    if not (is_loopback or accepted):
        raise BadInput(
            f"--listen {listen}: visitors' tokens would cross the network unencrypted. Put an SSH tunnel or "
            "a TLS proxy before a console on loopback, or say `--accept plain-http`"
        )


def listen_and_announce(page: str, listen: str, port: int, view_key: str = "") -> socket.socket:
    """Opens the socket that `--listen` and `--port` ask for, and prints the page's address."""
    with as_bad_input(f"--listen {listen} --port {port}", OSError, briefly=True):
        listener = socket.create_server((listen, port))
    click.echo(f"{page}: http://{listen}:{listener.getsockname()[1]}/{view_key and f'#view={view_key}'}")
    return listener
