"""`skerry submit`, `status`, `cancel` and the other commands that use the HTTP API from a terminal.

Exit status: 0 done, 1 the station refused, 2 bad input, 3 unknown (no answer, or 5xx): repeat the command.
`status` also exits with 1 if it lists a problem, and `drain` with 3 while a chute's drain is pending.
The token is SKERRY_TOKEN, or else api.token in the site's own folder, or else that of endpoints.json.
"""

import functools
import json
import os
import shlex
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
from msgspec import to_builtins

from skerry.cli.site_options import ca_option, site_option_with
from skerry.cli.site_status import hub_in_words, read_hub
from skerry.cli.task_words import all_gone_in_words, at_risk_in_words, evacuation_in_words, tasks_in_words
from skerry.client import Client, Found, Refused, Reply, SortPlan, Task, Unknown
from skerry.client.alarms import some_of
from skerry.client.api import Body
from skerry.client.replies import NO_ANSWER
from skerry.client.sort_plan import route_fields
from skerry.client.transport import task_path
from skerry.model.csv_file import names_in
from skerry.model.errors import BadInput
from skerry.model.node_labels import NO_LABELS, NodeLabels
from skerry.model.node_names import name_of
from skerry.model.task_id import NEWEST, parse_task

_BAD_INPUT = (401, 403, 413, 422)

_FAULTS_LISTED = 20

_Route = Callable[..., dict[str, object]]
"""`route_fields`, with a command's options."""

_whose = click.option("--induct", metavar="NAME", help="The task's station. Default: look for it.")
_which = click.option("--attempt", default=0, show_default=False, help="Which use of the barcode.")
_only = click.option("--uid", help="Change no task but the one with this uid.")


def site_command(command: Callable[..., int]) -> click.Command:
    """Gives a function a `Client` and `as_json`, and exits with the status that it returns."""

    @click.command(context_settings={"show_default": True})
    @site_option_with()
    @ca_option
    @click.option("--patience", default=10.0, help="Seconds for which to repeat a request with no answer.")
    @click.option("--json", "as_json", is_flag=True, help="Print the answer as JSON.")
    @functools.wraps(command)
    def run(site: Path, ca: Path | None, patience: float, as_json: bool, **arguments: object) -> None:
        try:
            sys.exit(
                command(Client(site, ca, patience, os.environ.get("SKERRY_TOKEN")), as_json, **arguments)
            )
        except Refused as refusal:
            sys.exit(_print(Reply.problem(refusal.status, refusal.detail), as_json))
        except Unknown as doubt:
            sys.exit(_print(Reply.problem(NO_ANSWER, str(doubt)), as_json))

    return run


def exit_status(reply: Reply) -> int:
    if reply.ok:
        return 3 if reply.is_pending else 1 if reply.body.get("problems") else 0
    return 3 if reply.unknown else 2 if reply.status in _BAD_INPUT else 1


def _print(reply: Reply, as_json: bool, labels: NodeLabels = NO_LABELS) -> int:
    if as_json:
        click.echo(json.dumps(reply.body))
    elif reply.ok:
        click.echo(_in_words(reply.body, labels))
    else:
        click.echo(f"skerry: {reply.status or 'unknown'}: {labels.in_text(reply.body['detail'])}", err=True)
    return exit_status(reply)


def _client_command(command: Callable[..., Reply]) -> click.Command:
    @functools.wraps(command)
    def print_reply(client: Client, as_json: bool, **arguments: object) -> int:
        return _print(command(client, **arguments), as_json, client.labels)

    return site_command(print_reply)


def _route_options(command: Callable[..., Reply]) -> Callable[..., Reply]:
    """Turns `eject` and these options into the command's `route`. Bad ones are refused before any request."""

    @click.option("--overflow", metavar="NAME", help="The chute for when none of the others can take it.")
    @click.option("--destination", metavar="TEXT", help="A label for people and reports.")
    @click.option("--sort-plan", metavar="CSV", help="Take the destination's chutes from this file.")
    @click.option("--requires", multiple=True, metavar="NAMES", help="What its robot needs; '' for nothing.")
    @functools.wraps(command)
    def with_route(
        client: Client,
        eject: tuple[str, ...],
        overflow: str | None,
        destination: str | None,
        sort_plan: str | None,
        requires: tuple[str, ...],
        **arguments: object,
    ) -> Reply:
        required = names_in(*requires) if requires else None
        plan = None if sort_plan is None else SortPlan(sort_plan, client.labels)
        route = functools.partial(route_fields, names_in(*eject), overflow, destination, required, plan)
        route()
        return command(client, route=route, **arguments)

    return with_route


def _in_words(body: Any, labels: NodeLabels) -> str:
    if "stations" in body:
        return "\n".join([labels.in_text(hub_in_words(body)), *at_risk_in_words(body.get("at_risk"), labels)])
    if "in_doubt" in body:
        return evacuation_in_words(body, labels)
    if "state" not in body:
        return labels.in_text(str(body["detail"]))
    return tasks_in_words(body, labels)


def _change(
    client: Client,
    barcode: str,
    induct: str | None,
    attempt: int,
    uid: str | None,
    action: str,
    body: Body = None,
    method: str = "POST",
) -> Reply:
    named = parse_task(uid or "")
    found = find_tasks(client, barcode, induct, attempt or (named.attempt if named else NEWEST))
    if uid is not None:
        found.tasks[:] = [task for task in found.tasks if task.uid == uid]
        found.gone = [one for one in found.gone if named and one.induct == name_of(named.induct)]
    if isinstance(task := the_one_meant(found), Reply):
        if task.unknown and (induct is None or attempt == NEWEST):
            advice = "Repeat it with the --induct and --attempt that you mean: the barcode may come again"
            return Reply.problem(task.status, f"{task.detail}. {advice}")
        return task
    reply = client.transport.change(
        task.induct, method, task_path(task.id, task.attempt, action, task.uid), body
    )
    if reply.unknown:  # by the time of a repeat, the barcode may have come again
        options = f"{_options_for(task)} --uid {shlex.quote(task.uid)}"
        return Reply.problem(reply.status, f"{reply.detail}. Repeat it with {options}")
    return reply


def _options_for(task: Task) -> str:
    return f"--induct {task.induct} --attempt {task.attempt}"


@_client_command
@click.argument("task")
@click.option("--induct", required=True, metavar="NAME", help="The station on whose belt the parcel lies.")
@click.option("--eject", multiple=True, metavar="NAMES", help="Where it must go. Any of up to eight will do.")
@_route_options
@click.option("--cutoff", metavar="TIME", help="The shipping cutoff, as RFC 3339.")
@click.option("--priority", default=0, help="0 to 9; higher goes first.")
@click.option(
    "--scanned-at",
    metavar="TIME",
    help="When the parcel came, as RFC 3339, and the same in every repeat. A station that has forgotten old "
    "tasks requires it.",
)
@click.option("--attempt", default=1, help="Raise it each time that the barcode comes to this station anew.")
@click.option("--placed", is_flag=True, help="The parcel already lies at the back of its stand.")
def submit(
    client: Client, task: str, induct: str, attempt: int, route: _Route, placed: bool, **fields: object
) -> Reply:
    """Ask for a parcel to be carried. TASK is its barcode.

    \b
    skerry submit P-1 --induct induct-0 --eject eject-1 --scanned-at "$(date -u +%FT%TZ)"
    """
    fields |= {"placed": True} if placed else {}
    return client.transport.submit(induct, task, attempt, {**route(), **fields})


@_client_command
@click.argument("task", required=False)
@_whose
@_which
def status(client: Client, task: str | None, induct: str | None, attempt: int) -> Reply:
    """Show every task with a barcode, or with none, the stations, the fleet and what is wrong."""
    if task is not None:
        return show(find_tasks(client, task, induct, attempt))
    return read_hub(client, induct and client.labels.name(induct))


@_client_command
@click.argument("task")
@_whose
@_which
@_only
def cancel(client: Client, task: str, induct: str | None, attempt: int, uid: str | None) -> Reply:
    """Cancel a task whose parcel has not been picked up."""
    return _change(client, task, induct, attempt, uid, "/cancel")


@_client_command
@click.argument("task")
@click.argument("eject", nargs=-1)
@_route_options
@_whose
@_which
@_only
def redirect(
    client: Client, task: str, route: _Route, induct: str | None, attempt: int, uid: str | None
) -> Reply:
    """Send a parcel to other eject stations, or to another destination of a sort plan."""
    return _change(client, task, induct, attempt, uid, "/redirect", route(is_redirect=True))


@_client_command
@click.argument("task", required=False)
@click.option("--destination", metavar="TEXT", help="In place of TASK: all that wait on any belt for it.")
@click.option(
    "--priority", type=click.IntRange(0, 9), default=9, help="Each level counts as 10 min of waiting."
)
@_whose
@_which
@_only
def prioritise(
    client: Client,
    task: str | None,
    destination: str | None,
    priority: int,
    induct: str | None,
    attempt: int,
    uid: str | None,
) -> Reply:
    """Set the priority of a parcel on a belt, or raise that of all for one destination. Higher goes first."""
    if task is not None and destination is None:
        return _change(client, task, induct, attempt, uid, "", {"priority": priority}, "PATCH")
    if not destination or task is not None or induct or attempt or uid:
        raise BadInput("give either a barcode, or --destination with no --induct, --attempt or --uid")
    raised = client.prioritise_destination(destination, priority)
    detail = f"parcels for {destination} that were raised to priority {priority}: {len(raised.tasks):,}"
    if raised.unanswered:
        return Reply.problem(NO_ANSWER, f"{detail}. {some_of(raised.unanswered)} may have more: repeat this")
    return Reply(200, {"detail": detail, "raised": [one.uid for one in raised.tasks]})


@_client_command
@click.argument("csv")
def sort_plan(client: Client, csv: str) -> Reply:
    """Check that the site can serve every destination of a sort plan."""
    plan = SortPlan(csv, client.labels)
    if faults := list(plan.faults_on(client.floor())):
        more = [f"and {len(faults) - _FAULTS_LISTED:,} more"] * (len(faults) > _FAULTS_LISTED)
        return Reply.problem(422, "\n  ".join([f"{csv}:", *faults[:_FAULTS_LISTED], *more]))
    return Reply(200, {"detail": f"{csv}: the site can serve all of its destinations ({len(plan):,})"})


@_client_command
@click.argument("node")
@click.option("--undo", is_flag=True, help="Put it back in service.")
def drain(client: Client, node: str, undo: bool) -> Reply:
    """Take a robot, an induct station or a chute out of service. It finishes what it has."""
    return client.ask_to_drain(node, not undo)


@_client_command
@click.argument("station")
@click.option("--stop", type=int, required=True, help="The stop's number, which `skerry status` shows.")
@click.option("--head", metavar="BARCODE", help="The parcel that you see first on the stand.")
@click.option("--empty", is_flag=True, help="You see no parcel on the stand.")
def stand(client: Client, station: str, stop: int, head: str | None, empty: bool) -> Reply:
    """Say which parcel is at the head of a stand that has stopped, so that it goes on.

    First take off the parcels whose tasks have ended, and move any vehicle that has stalled in a pick.
    """
    if (head is not None) == empty:
        raise BadInput("give either --head BARCODE or --empty")
    return client.ask_to_name_head(station, stop, head)


@_client_command
@click.argument("station")
def evacuate(client: Client, station: str) -> Reply:
    """Cancel the tasks on the belt of an induct station that is down, so that its parcels may be moved.

    Move only those that it lists as cancelled. The station may return, and nothing is retired.
    """
    return client.ask_to_evacuate(station)


@_client_command
@click.argument("station")
def accept_loss(client: Client, station: str) -> Reply:
    """Let an induct station that says `lost` take tasks again, though some may be missing.

    Each waiting task ends `unconfirmed`, unless a scanner shows its parcel. There is no undo.
    """
    return _tell(client, station, "accept-loss")


@_client_command
@click.argument("station")
def moved(client: Client, station: str) -> Reply:
    """Tell an induct station that says `lost` that its ledger's files were only moved.

    Use it only if each station was stopped before its files were copied, and has not run on the old files
    since. After a restore from a backup, use `skerry accept-loss` instead.
    """
    return _tell(client, station, "moved")


def _tell(client: Client, station: str, word: str) -> Reply:
    client.transport.require_station(station := client.labels.name(station))
    return client.transport.insist_at_any([station], "POST", f"/v1/station/{word}")


@_client_command
@click.argument("station")
# --accept-loss lets tasks end although too few of their replicas are left. The gain was not measured. It is
# off because it can lose saved tasks, and a sealed ledger gives up its open ones. Use it only when those
# stations are switched off for good. See journal/100-one-side-decides.md.
@click.option(
    "--accept-loss",
    is_flag=True,
    help="State that it is off for good, though too few replicas of a ledger answer without it. Tasks that "
    "only such stations hold are lost. It first says which ledgers that seals, and asks if at a terminal.",
)
@click.option("--dry-run", is_flag=True, help="Only say which ledgers --accept-loss would seal.")
def retire(client: Client, station: str, accept_loss: bool, dry_run: bool) -> Reply:
    """Give the tasks of an induct station that will never return their outcomes. There is no undo."""
    if accept_loss or dry_run:
        preview = client.ask_to_retire(station, preview=True)
        if dry_run or not preview.ok:
            return preview
        click.echo(f"{preview.detail}.", err=True)
        if (
            sys.stdin.isatty()
            and sys.stderr.isatty()
            and not click.confirm(f"Write {station} off?", err=True)
        ):
            return Reply.problem(409, f"{station} was not written off")
    return client.ask_to_retire(station, accept_loss=accept_loss)


def find_tasks(client: Client, barcode: str, induct: str | None, attempt: int) -> Found:
    """The tasks that were saved last come first. It names the attempt, so that a 404 stops a late copy."""
    found = client.find(barcode, None if induct is None else [induct], attempt=attempt)
    tasks = [task for task in found.tasks if attempt in (NEWEST, task.attempt)]
    saved = {task.uid: task.saved_at.timestamp() if task.saved_at else 0.0 for task in tasks}
    found.tasks[:] = sorted(tasks, key=lambda task: -saved[task.uid])
    return found


def show(found: Found) -> Reply:
    """The first task's fields, with the `others`, those that are `gone`, and the silent stations."""
    if not found.tasks:
        return _none(found)
    first, *others = to_builtins(found.tasks)
    stations = {"unanswered": found.unanswered, "away": found.away}
    return Reply(200, {**first, "others": others, "gone": to_builtins(found.gone), **stations})


def the_one_meant(found: Found) -> Task | Reply:
    """The task that a command is to change. Rather than guess between stations, it gives a refusal.

    At each station only the highest attempt that was found can be meant, even if that has been pruned.
    """
    highest: dict[str, int] = {gone.induct: gone.attempt or 0 for gone in found.gone}
    for task in found.tasks:
        highest[task.induct] = max(task.attempt, highest.get(task.induct, 0))
    newest = [task for task in found.tasks if task.attempt == highest[task.induct]]
    candidates = newest[:1] + [task for task in newest[1:] if not task.ended]
    if found.unanswered or not candidates:
        return _none(found)
    if len(candidates) > 1:
        places = ", ".join(map(_options_for, candidates))
        return Reply.problem(422, f"several tasks have this barcode. Name one: {places}")
    return candidates[0]


def _none(found: Found) -> Reply:
    if found.unanswered:
        detail = f"the tasks of {', '.join(found.unanswered)} can't be read. If it is elsewhere, use --induct"
        return Reply.problem(503, f"{detail}\n{found.why_unanswered}".strip())
    if gone := to_builtins(found.gone):
        problem = Reply.problem(410, "\n".join(all_gone_in_words(gone)))
        return Reply(410, problem.body | gone[0] | {"gone": gone})
    return Reply.problem(404, "no such task")
