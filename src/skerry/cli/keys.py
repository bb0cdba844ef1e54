"""`skerry keys` and `skerry token`: who belongs to a site, and who may use its API. The site keeps running.

Exit status: 0 done, 1 refused, 2 bad input, 3 not known to be done everywhere: repeat the command.
"""

from collections.abc import Iterable

import click

from skerry.admin.site_edits import add_token, forget_robots, give_new_key
from skerry.admin.site_folder import SiteFolder
from skerry.admin.uniqueness import check_nothing_is_shared
from skerry.cli.plan_change import SiteChange, change_options, site_option, yes_option
from skerry.model.api_tokens import Role
from skerry.model.errors import BadInput
from skerry.model.node_labels import could_be_label
from skerry.model.node_names import Kind, NodeId, id_of, kind_of, name_of
from skerry.site_plan import Draft, SitePlan, successor
from skerry.site_plan.succession import joins, with_new_radio_key


@click.group()
def keys() -> None:
    """Revoke a robot, or change the radio's key or a node's own."""


@keys.command()
@click.argument("robots", nargs=-1, required=True)
@change_options
@yes_option
def revoke(change: SiteChange, robots: tuple[str, ...], yes: bool) -> None:
    """Shut robots out for good, at once, and change the radio's key. Other edits of site.toml are left."""
    # This has no undo, so a label means what the stations say, even if the folder is an old copy.
    nodes = [change.running.plan.labels.node(one) if could_be_label(one) else id_of(one) for one in robots]
    for name, node in zip(robots, nodes, strict=True):
        if kind_of(node) is not Kind.ROBOT:
            raise BadInput(f"{name}: expected a robot. Remove a station with `skerry plan apply`")
    _change_radio_key(change, nodes, None if yes else "This can't be undone. Revoke?")


@keys.command()
@change_options
@click.option(
    "--now", is_flag=True, help="The key was stolen: end it at once, and forget what was said under it."
)
def rotate(change: SiteChange, now: bool) -> None:
    """Change the radio's key. A robot that is away gets the new one when it comes back."""
    _change_radio_key(change, [], None, now=now)


@keys.command()
@click.argument("node")
@site_option
# --without-old-key makes a key for a node whose present one is not in the folder. There is no gain to
# measure. It is off because that file, if copied over the machine's, stops the node at the next plan. Use it
# when the key is lost or kept elsewhere. See journal/bugs/31-commands-keep-what-they-say-they-keep.md.
@click.option("--without-old-key", is_flag=True, help="The key in use is lost, or stays on its machine.")
def new(node: str, folder: SiteFolder, without_old_key: bool) -> None:
    """Make a new key for one node, and write its public half into site.toml."""
    change, node = SiteChange(folder), folder.name_of(node)
    give_new_key(folder, node, change.running.plan, without_old_key=without_old_key)
    may_lack_key_in_use = without_old_key or change.may_be_behind
    file = f"{folder.path / node}.key"
    step = f"add the lines of {file} to the key file on" if may_lack_key_in_use else f"copy {file} to"
    click.echo(f"Next: {step} its machine, and then run `skerry plan apply`")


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


def _change_radio_key(
    change: SiteChange, revoked: list[NodeId], question: str | None, *, now: bool = False
) -> None:
    """Builds on the stations' plan, so it works from an old copy of the folder too."""
    old, edited_from = change.running.plan, change.folder.edited_from()
    rivals = [signed.plan for signed in change.rivals]
    is_up_to_date = edited_from == old.draft_id and not rivals
    for robot in revoked:
        if not any(robot in plan.nodes for plan in (old, *rivals)):
            raise BadInput(f"{name_of(robot)}: plan version {old.version} has no such robot")
    drafts = [with_new_radio_key(plan, revoked, now=now) for plan in (old, *rivals)]
    draft = _first_valid(joins(drafts, [old, *rivals]), [old, *rivals]) if rivals else drafts[0]
    signed = change.decide(draft, question)
    try:  # the stations come first, since a large site.toml takes a while to edit
        behind = change.spread(signed)
    finally:
        if revoked and not forget_robots(change.folder, map(name_of, revoked)):
            click.echo(f"{change.folder.draft_file} has a mistake. Mend it, and delete those robots' tables.")
        change.save(signed, "" if is_up_to_date else edited_from)  # a stale draft stays stale
    change.report(signed, behind)


def _first_valid(drafts: Iterable[Draft], rivals: list[SitePlan]) -> Draft:
    """There is none only if each rival, less what the others have removed, lacks a belt or a chute."""
    errors = []
    for draft in drafts:
        try:
            check_nothing_is_shared(draft)
            successor(draft, rivals)
        except BadInput as error:
            errors.append(error)
        else:
            return draft
    raise BadInput(
        f"nothing was changed, since the stations hold rival plans that clash ({errors[1]}). Run "
        "`skerry plan pull`, edit site.toml, and run `skerry plan apply --accept rival-plans`"
    )
