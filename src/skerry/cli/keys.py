"""`skerry keys` and `skerry token`: who belongs to a site, and who may use its API. The site keeps running.

Exit status: 0 done, 2 bad input, 3 some stations lack the new plan: run `skerry plan apply`.
"""

import click

from skerry.cli.plan import patience_option, publish, running_plan, site_option
from skerry.hub.access import Role
from skerry.hub.errors import BadInput
from skerry.hub.names import Kind, NodeId, id_of, kind_of, name_of
from skerry.plan import Draft, describe, successor
from skerry.site.edits import add_token, forget_robots, give_new_key
from skerry.site.folder import SiteFolder


@click.group()
def keys() -> None:
    """Revoke a robot, or change the radio's key or a node's own."""


@keys.command()
@click.argument("robots", nargs=-1, required=True)
@site_option
@patience_option
def revoke(robots: tuple[str, ...], folder: SiteFolder, patience: float) -> None:
    """Shut robots out for good, at once, and change the radio's key. Other edits of site.toml are left."""
    for name in robots:
        if kind_of(id_of(name)) is not Kind.ROBOT:
            raise BadInput(f"{name}: expected a robot. Remove a station with `skerry plan apply`")
    _change_radio_key(folder, [id_of(name) for name in robots], patience)


@keys.command()
@site_option
@patience_option
def rotate(folder: SiteFolder, patience: float) -> None:
    """Change the radio's key. A robot that is away gets the new one when it comes back."""
    _change_radio_key(folder, [], patience)


@keys.command()
@click.argument("node")
@site_option
def new(node: str, folder: SiteFolder) -> None:
    """Make a new key for one node, and write its public half into site.toml."""
    give_new_key(folder, node)
    click.echo(f"Next: copy {folder.path / node}.key to its machine, and then run `skerry plan apply`")


@click.group()
def token() -> None:
    """Make tokens for the HTTP API. To revoke one, delete its table in site.toml and apply the plan."""


@token.command()
@click.argument("name")
@click.option("--role", required=True, type=click.Choice([role.value for role in Role]))
@site_option
def add(name: str, role: str, folder: SiteFolder) -> None:
    """Print a new token, and write its hash into site.toml."""
    click.echo(add_token(folder, name, Role(role)))
    click.echo("It is shown only now, and works once you have run `skerry plan apply`.", err=True)


def _change_radio_key(folder: SiteFolder, revoked: list[NodeId], patience_s: float) -> None:
    rollout, running = running_plan(folder)
    old = running.plan
    for robot in revoked:
        if robot not in old.nodes:
            raise BadInput(f"{name_of(robot)}: plan version {old.version} has no such robot")
    nodes = {node: member for node, member in old.existing(*Kind).items() if node not in revoked}
    plan = successor(Draft(old.layout, nodes, old.settings, old.tokens, new_radio_key=True), [old])
    signed = folder.sign(plan, running.site)
    forget_robots(folder, map(name_of, revoked))
    click.echo(f"Version {plan.version} will {'; '.join(describe(old, plan))}.")
    publish(folder, rollout, signed, patience_s)
