"""`skerry upgrade`: takes a running site to the release of this command, one round of restarts at a time."""

import sys
from collections.abc import Iterator, Sequence
from contextlib import redirect_stdout

import click
import msgspec
from msgspec.structs import replace

from skerry.admin.blind_stands import BLIND_STAND, why_a_stand_would_stop, with_accepted_stands
from skerry.admin.plan_review import Objection
from skerry.admin.site_edits import keep_real_hardware
from skerry.admin.upgrade import Progress, check_format, objections_to_raising, progress_of
from skerry.cli.plan_change import REFUSED, UNFINISHED, SiteChange, change_options, refuse_if_any, yes_option
from skerry.client import Client, Refused
from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId, id_of, in_words
from skerry.site_plan import SitePlan
from skerry.site_plan.succession import with_new_radio_key


@click.command()
@click.argument("nodes", nargs=-1)
@change_options
@yes_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON, which names every node.")
def upgrade(change: SiteChange, nodes: Sequence[str], yes: bool, as_json: bool) -> None:
    """Say which nodes can be restarted on this release now, without stopping any other.

    Repeat it after each round of restarts. Once every node reads this release's protocol level, it offers to
    raise the site's. Until then, any node can go back to its earlier release.

    With NODES, it only says which of those can be restarted now, whatever release they run.

    Exit status: 0 done, or all NODES can be restarted; 1 refused; 2 bad input; 3 not done yet: repeat it.
    """
    check_format(change.running.plan)
    change.stations_plan()  # which ends the command if none answers
    if nodes and change.is_raising_the_level:
        why = "an interrupted command may yet raise the protocol level, so no node can go back: finish it"
        with redirect_stdout(sys.stderr):
            refuse_if_any([Objection(f"{why} with `skerry upgrade`")])
    found = _survey(change, list(map(change.running.plan.labels.node, nodes)))
    try:
        with redirect_stdout(sys.stderr if as_json else sys.stdout):
            if not as_json:
                plan = change.running.plan
                click.echo("\n".join(map(plan.labels.in_text, _lines(found, plan))))
            if nodes:
                sys.exit(REFUSED if found.later or found.silent else 0)
            if found.restart or found.later:
                sys.exit(UNFINISHED)
            if found.protocol_level < found.highest_level:
                _raise_level(change, found, yes)
                found = replace(found, protocol_level=found.highest_level)
            else:
                _finish(change, found)
    finally:
        if as_json:
            click.echo(msgspec.json.encode(found))


def _survey(change: SiteChange, named: Sequence[NodeId] = ()) -> Progress:
    try:
        with Client(change.folder.endpoints_file, change.ca, token=change.token) as client:
            status = client.status(wait=False)
    except Refused as refusal:
        source = "SKERRY_TOKEN" if change.token else change.folder.path
        raise BadInput(f"the stations refuse the token in {source}: {refusal}") from None
    found = progress_of(change.running.plan, change.stamps, status, change.accepted, named)
    if not status.ejects:  # which any station's answer would have listed
        why = (
            f"no station's API answers, so nothing is known of ledgers or robots: {status.stations[0].detail}"
        )
        with redirect_stdout(sys.stderr):
            refuse_if_any([Objection(why)])
    return found


def _raise_level(change: SiteChange, found: Progress, yes: bool) -> None:
    def check(seen: Progress) -> None:
        if seen.restart or seen.later:
            refuse_if_any([Objection("a node has gone to another release meanwhile: repeat the command")])
        if change.rivals:
            refuse_if_any([Objection("the site has rival plans: join them first, with `skerry plan apply`")])
        refuse_if_any(objections_to_raising(seen, change.accepted))
        if BLIND_STAND not in change.accepted and (
            why := why_a_stand_would_stop(change.folder, change.running)
        ):
            refuse_if_any([Objection(why, BLIND_STAND)])

    level = found.highest_level
    check(found)
    if not yes:
        click.confirm(f"Raise the protocol level to {level}? No node can go back afterwards.", abort=True)
        change.survey_again()  # the operator may have taken minutes
        check(_survey(change))
    old, edited_from = change.running.plan, change.folder.edited_from()
    # With a new key, a robot that was left behind neither misreads the radio nor bids on it.
    draft = with_new_radio_key(old, ())._replace(protocol_level=level)
    signed = change.decide(with_accepted_stands(draft, change.accepted), None)
    if signed.plan.settings != old.settings:
        keep_real_hardware(change.folder, signed.plan.settings.equipment)
    change.save(signed, "" if edited_from == old.draft_id else edited_from)
    change.report(signed, change.spread(signed))
    click.echo(f"The site now writes protocol level {level}.")


def _finish(change: SiteChange, found: Progress) -> None:
    """An earlier command may have been interrupted after its vote."""
    signed = change.running
    if signed.plan.protocol_level > change.folder.plan().plan.protocol_level:
        change.save(signed, change.folder.edited_from())
    if any(stamp.digest != signed.digest for stamp in change.stamps.values()):
        change.report(signed, change.spread(signed))
    if objections_to_raising(found, change.accepted):
        sys.exit(UNFINISHED)
    click.echo(
        "There is no level to raise. A robot reports only its level, so it may run any release of that."
    )


def _lines(found: Progress, plan: SitePlan) -> Iterator[str]:
    yield (
        f"The site writes protocol level {found.protocol_level}. "
        f"This is Skerry {found.release}, which reads up to level {found.highest_level}."
    )
    robots = sum(name.startswith("robot") for name in found.upgraded)
    stations = ", ".join(f"{count} on {release}" for release, count in found.releases.items())
    yield f"Stations: {stations}. Robots that read up to level {found.highest_level}: {robots}."
    if found.restart:
        yield "These can be restarted now, all at once:"
    for host, names in found.restart.items():
        zone = max(plan.nodes[id_of(name)].zone for name in names)
        yield f"  {host}{zone and f' in zone {zone}'}: {', '.join(names)}"
    if found.later:
        yield "These have to wait:"
    for why in dict.fromkeys(found.later.values()):
        yield f"  {in_words(id_of(name) for name, its in found.later.items() if its == why)}: {why}"
    if found.silent:
        yield f"Not heard, so on an unknown release: {in_words(map(id_of, found.silent))}."
        yield "To go on without them, say `--accept left-behind:NAME`, or `left-behind:robots` for any robot."
