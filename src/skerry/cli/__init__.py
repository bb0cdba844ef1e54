"""The `skerry` command. Each subcommand lives in the module named below and is imported when it is used."""

import importlib
import os
import sys

import click

from skerry.model.errors import BadInput, RunFailed

_COMMANDS = {
    "demo": "demo",
    "scenarios": "demo",
    "run": "fleet",
    "up": "fleet",
    "gather": "fleet",
    "sim": "sim",
    "fuzz": "fuzz",
    "check": "judge",
    "history": "judge",
    "compare": "judge",
    "replay": "replay",
    "robot": "node",
    "induct": "node",
    "eject": "node",
    "node": "node",
    "init": "node",
    "plan": "plan",
    "keys": "keys",
    "token": "keys",
    "console": "console",
    "submit": "client",
    "status": "client",
    "cancel": "client",
    "redirect": "client",
    "drain": "client",
    "retire": "client",
}


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        command: click.Command = getattr(
            importlib.import_module(f"skerry.cli.{_COMMANDS[cmd_name]}"), cmd_name
        )
        return command


@click.group(cls=_Commands)
@click.version_option(package_name="skerry", prog_name="skerry", message="%(prog)s %(version)s")
def skerry() -> None:
    """Warehouse robots that split transport jobs among themselves, with no central server.

    Exit status: 0 promises kept, 1 one was broken, 2 bad input, 3 the run itself failed.
    """


def main() -> None:
    # NumPy's thread pool would cost every forked node memory, and no node does linear algebra.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        skerry()
    except (BadInput, RunFailed) as error:
        click.echo(f"skerry: {error}", err=True)
        sys.exit(2 if isinstance(error, BadInput) else 3)
