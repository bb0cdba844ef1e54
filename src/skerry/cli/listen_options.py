"""What the commands that serve a page share."""

import socket

import click

from skerry.model.errors import BadInput


def listen_and_announce(page: str, listen: str, port: int) -> socket.socket:
    """Opens the socket that `--listen` and `--port` ask for, and prints the page's address."""
    try:
        listener = socket.create_server((listen, port))
    except OSError as error:
        raise BadInput(f"--listen {listen} --port {port}: {error.strerror}") from None
    click.echo(f"{page}: http://{listen}:{listener.getsockname()[1]}/")
    return listener
