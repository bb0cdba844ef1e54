"""`skerry pause`, `resume`, `send` and `release`.

Exit status: 0 every robot has heard, 1 the stations refused, 2 bad input, 3 the result is unknown, or the
order is saved and some robots have yet to report that they have heard it.
"""

import json
from collections.abc import Callable

import click
from msgspec import to_builtins

from skerry.cli.api_commands import site_command
from skerry.client import Client, Heard
from skerry.client.alarms import some_of
from skerry.client.orders import HEARD_WITHIN_S

_wait = click.option(
    "--wait",
    type=click.FloatRange(0, 3600),
    default=HEARD_WITHIN_S,
    help="Seconds for which to wait for the robots to report that they have heard.",
)
_place = click.argument("place", required=False)
_robots = click.argument("robots", nargs=-1, required=True)


def _tell(client: Client, as_json: bool, done: str, find_out: Callable[[], Heard]) -> int:
    """It says at once that the order is saved, since a person may be waiting for that."""
    if not as_json:
        click.echo(client.labels.in_text(done))
    heard = find_out()
    unheard = client.labels.in_text(some_of(heard.unheard))
    line = f"{len(heard.heard):,} of {len(heard.heard) + len(heard.unheard):,} robots have heard."
    if unheard:
        line += f" Not yet: {unheard}. The order goes on spreading, and `skerry status` shows who lacks it."
    click.echo(json.dumps({"detail": done, **to_builtins(heard)}) if as_json else line)
    return 3 if unheard else 0


def _named(place: str | None) -> str:
    return "The fleet" if place is None else f"The place {place}"


@site_command
@_place
@_wait
def pause(client: Client, as_json: bool, place: str | None, wait: float) -> int:
    """Stop all robots, or those in one of the plan's places, until `skerry resume`.

    This is no safety stop: a robot drives on until it has heard by radio, and finishes any lift.
    """
    client.pause(place)
    done = f"{_named(place)} is paused. This is no safety stop."
    return _tell(client, as_json, done, lambda: client.who_has_heard(wait_s=wait))


@site_command
@_place
@_wait
def resume(client: Client, as_json: bool, place: str | None, wait: float) -> int:
    """End the pause of the fleet, or of one place. Any other pause stays."""
    client.resume(place)
    return _tell(client, as_json, f"{_named(place)} is resumed.", lambda: client.who_has_heard(wait_s=wait))


@site_command
@_robots
@click.option("--to", "place", required=True, metavar="PLACE", help="One of the plan's places.")
@_wait
def send(client: Client, as_json: bool, robots: tuple[str, ...], place: str, wait: float) -> int:
    """Drain robots, and have them park in a place, such as a workshop. Each first delivers what it has."""
    client.send(robots, place)
    done = f"Sent to {place}: {some_of(robots)}."
    return _tell(client, as_json, done, lambda: client.who_has_heard(robots, wait))


@site_command
@_robots
@_wait
def release(client: Client, as_json: bool, robots: tuple[str, ...], wait: float) -> int:
    """Put robots that were sent to a place back in service."""
    client.release(robots)
    return _tell(client, as_json, f"Released: {some_of(robots)}.", lambda: client.who_has_heard(robots, wait))
