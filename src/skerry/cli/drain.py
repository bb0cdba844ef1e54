"""`skerry drain`: take nodes out of service, or put them back. It exits with the highest status of any."""

import json

import click

from skerry.cli.api_commands import exit_status, print_reply, site_command
from skerry.client import Client, Reply
from skerry.client.api import drain_body
from skerry.model.csv_file import names_in
from skerry.model.errors import BadInput


@site_command
@click.argument("nodes", nargs=-1, required=True, metavar="NODE...")
@click.option("--to", metavar="AREA", help="Where the robots are to park (see `skerry plan area`).")
@click.option(
    "--reason", metavar="TEXT", default="", show_default=False, help="For the status and the console."
)
@click.option("--undo", is_flag=True, help="Put them back in service.")
def drain(
    client: Client, as_json: bool, nodes: tuple[str, ...], to: str | None, reason: str, undo: bool
) -> int:
    """Take robots, induct stations or chutes out of service. Each finishes what it has."""
    names = list(dict.fromkeys(map(client.name_of, names_in(*nodes) or nodes)))
    for name in names:
        drain_body(name, not undo, to, reason)
    if len(names) == 1:
        return print_reply(
            client.ask_to_drain(names[0], not undo, to=to, reason=reason), as_json, client.labels
        )
    _check_the_site_has(client, names, to)
    replies: dict[str, Reply] = {}
    # One at a time, so that each robot is given another space.
    for at, name in enumerate(names):
        replies[name] = reply = client.ask_to_drain(name, not undo, to=to, reason=reason)
        if not reply.ok:
            rest = f". Nothing was asked for {', '.join(names[at + 1 :])}" if names[at + 1 :] else ""
            replies[name] = reply = Reply.problem(reply.status, f"{name}: {reply.detail}{rest}")
        if not as_json:
            print_reply(reply, as_json, client.labels)
        if not reply.ok:
            break
    if as_json:
        click.echo(json.dumps({name: reply.body for name, reply in replies.items()}))
    return max(map(exit_status, replies.values()))


def _check_the_site_has(client: Client, names: list[str], area: str | None) -> None:
    """So that a slip in the last name leaves the first ones as they were."""
    floor = client.floor()
    known = {*floor.robots, *floor.inducts, *floor.ejects}
    if unknown := [name for name in names if name not in known]:
        raise BadInput(f"the site's plan has no {', '.join(unknown)}. Nothing was changed")
    for name, spaces in floor.areas.items():
        if area and name.lower() == area.lower() and len(spaces) < len(names):
            raise BadInput(f"{name} has room for {len(spaces)}, not for {len(names)}. Nothing was changed")
