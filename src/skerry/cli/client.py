"""`skerry submit`, `status`, `cancel`, `drain` and `retire`: the HTTP API from a terminal.

Exit status: 0 done, 1 the station refused, 2 bad input, 3 unknown (no answer, or 503): repeat the command.
"""

import functools
import json
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote

import click

from skerry.cli.hub_status import hub_in_words, read_hub
from skerry.client import Client, Reply
from skerry.hub.errors import BadInput
from skerry.hub.names import Kind, id_of, kind_of

_BAD_INPUT = (401, 413, 422)

_whose = click.option("--induct", metavar="NAME", help="The task's station. Default: look for it.")


def _client_command(command: Callable[..., Reply]) -> click.Command:
    @click.command(context_settings={"show_default": True})
    @click.option(
        "--site",
        type=click.Path(path_type=Path),
        default=".",
        envvar="SKERRY_SITE",
        show_envvar=True,
        help="An endpoints.json, or its folder.",
    )
    @click.option("--ca", type=click.Path(path_type=Path), help="Trust this certificate, for TLS.")
    @click.option("--patience", default=10.0, help="Seconds for which to repeat a request with no answer.")
    @click.option("--json", "as_json", is_flag=True, help="Print the answer as JSON.")
    @functools.wraps(command)
    def run(site: Path, ca: Path | None, patience: float, as_json: bool, **arguments: object) -> None:
        reply = command(Client(site, ca, patience), **arguments)
        if as_json:
            click.echo(json.dumps(reply.body))
        elif reply.ok:
            click.echo(_in_words(reply.body))
        else:
            click.echo(f"skerry: {reply.status or 'unknown'}: {reply.body['detail']}", err=True)
        sys.exit(0 if reply.ok else 3 if reply.unknown else 2 if reply.status in _BAD_INPUT else 1)

    return run


def _in_words(body: Any) -> str:
    if "stations" in body:
        return hub_in_words(body)
    if "state" not in body:
        return str(body["detail"])
    place = body["last_seen"]
    notes = [
        body["state"],
        body["reason"],
        body["robot"],
        body["overdue"] and "overdue",
        place and f"last seen at x={place['x']}, y={place['y']}",
    ]
    return f"{body['id']} ({body['induct']} to {body['eject']}): {', '.join(filter(None, notes))}"


def _path(task: str) -> str:
    return f"/v1/tasks/{quote(task, safe='')}"


def _find(client: Client, task: str, induct: str | None) -> Reply:
    if induct is None:
        return client.insist_at_any(client.inducts, "GET", _path(task))
    # Its mirrors answer for a station that is down; the other stations just decline.
    stations = list(dict.fromkeys([induct, *client.inducts]))
    return client.insist_at_any(stations, "GET", f"{_path(task)}?induct={quote(induct)}")


@_client_command
@click.argument("task")
@click.option("--induct", required=True, metavar="NAME", help="The station on whose belt the parcel lies.")
@click.option("--eject", required=True, metavar="NAME", help="Where it must go.")
@click.option("--cutoff", metavar="TIME", help="The shipping cutoff, as RFC 3339.")
@click.option("--priority", default=0, help="0 to 9; higher goes first.")
def submit(client: Client, task: str, induct: str, eject: str, cutoff: str | None, priority: int) -> Reply:
    """Ask for a parcel to be carried. TASK is its barcode."""
    body = {"id": task, "eject": eject, "cutoff": cutoff, "priority": priority}
    return client.insist(induct, "POST", "/v1/tasks", body)


@_client_command
@click.argument("task", required=False)
@_whose
def status(client: Client, task: str | None, induct: str | None) -> Reply:
    """Show a task, or with none, the stations, the fleet and what is wrong."""
    if task is not None:
        return _find(client, task, induct)
    return read_hub(client, induct)


@_client_command
@click.argument("task")
@_whose
def cancel(client: Client, task: str, induct: str | None) -> Reply:
    """Cancel a task whose parcel has not been picked up."""
    if induct is None:
        if not (found := _find(client, task, None)).ok:
            return found
        induct = str(found.body["induct"])
    return client.insist(induct, "POST", f"{_path(task)}/cancel")


@_client_command
@click.argument("node")
@click.option("--undo", is_flag=True, help="Put it back in service.")
def drain(client: Client, node: str, undo: bool) -> Reply:
    """Take a robot or an induct station out of service. It finishes what it has."""
    kind = kind_of(id_of(node))
    if kind is Kind.EJECT:
        raise BadInput(f"{node}: expected a robot or an induct station")
    stations = client.inducts if kind is Kind.ROBOT else [node]
    return client.insist_at_any(stations, "DELETE" if undo else "PUT", f"/v1/nodes/{node}/drain")


@_client_command
@click.argument("station")
def retire(client: Client, station: str) -> Reply:
    """Give the tasks of an induct station that will never return their outcomes. There is no undo."""
    others = [name for name in client.inducts if name != station]
    if kind_of(id_of(station)) is not Kind.INDUCT or not others:
        raise BadInput(f"{station}: expected an induct station of a site that has another")
    return client.insist_at_any(others, "POST", f"/v1/nodes/{station}/retire")
