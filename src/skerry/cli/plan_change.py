"""The one path by which a command changes a site's plan.

    survey    ask the stations which plan they hold                            `site_plan/rollout.py`
    review    refuse what is stale or unsafe                                   `admin/plan_review.py`
    confirm   ask the operator; then survey and review again
    retire    have the stations retire each induct station that is to leave    `induct/membership/`
    agree     have a majority of the induct stations choose the plan           `site_plan/plan_vote.py`
    save      write it into the folder
    spread    give it to the induct stations, which pass it on                 `site_plan/relay.py`
    follow    after a growth, see that the ledgers have moved                  `admin/growth.py`
              after a change of vehicles' rights, wait for the roll call       `site_plan/rights.py`

The folder is not written to before `save`. From `retire` on, a failure can't say that nothing changed.
"""

import os
import sys
import time
from collections.abc import Callable, Collection, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property, wraps
from http import HTTPStatus
from pathlib import Path
from random import SystemRandom
from typing import TYPE_CHECKING, Any, NoReturn
from urllib.parse import urlencode

import click

from skerry.admin.new_site import looks_new
from skerry.admin.plan_review import (
    NEVER_STARTED,
    NO_ROBOT,
    OLD_TOKENS,
    RIVAL_PLANS,
    Objection,
    Review,
    objections_to_a_lasting_crawl,
    objections_to_completing,
    objections_to_losing_places,
    objections_to_plain_http,
    objections_to_size,
    review,
)
from skerry.admin.protection import protection_in_words
from skerry.admin.site_folder import SiteFolder
from skerry.admin.wire_client import over_the_wire
from skerry.ledger.witnesses import ejects_by_plan
from skerry.model.api_tokens import token_hash
from skerry.model.errors import BadInput
from skerry.model.node_labels import could_be_label
from skerry.model.node_names import Kind, NodeId, id_of, in_words, name_of
from skerry.runtime.config_files import blaming
from skerry.site_plan import Draft, SignedPlan, SitePlan, describe
from skerry.site_plan.plan_vote import majority
from skerry.site_plan.rollout import Electorate, Rollout
from skerry.site_plan.succession import are_rivals, descends_from
from skerry.site_plan.transfer import PlanStamp

if TYPE_CHECKING:  # most changes need no HTTP, whose libraries are slow to import
    from skerry.api_schema import Station
    from skerry.client.transport import Transport

REFUSED, UNFINISHED = 1, 3
"""Exit statuses."""

_POLL_S = 0.5
_CAME_SECOND = "another command came first. Your change was not made: repeat it"
_NOT_MOVED = "the plan is made, but the growth is not done until the ledgers have moved"
_NOT_CALLED = (
    "did not answer in time. Start each, or say `skerry plan switched-off ROBOT` of one that is off and "
    "can't move. Then run `skerry plan apply` again"
)
_RIVAL_STAYS = (
    "A robot has been heard on a rival plan, which this one does not replace. If `skerry status` goes on "
    "listing that, run `skerry plan apply` with no edit."
)
_FOLDER_STAYS = (
    "This folder holds a rival of the stations' plan, and keeps it. `skerry plan apply` shows how it would "
    "join the two, and `skerry plan pull` drops the folder's."
)
_WHY_NEW_TOKENS = (
    "The site grows from one or two computers, so every client will need a new token. If those computers are "
    f"ever restored to before the growth, they then refuse it. `--accept {OLD_TOKENS}` keeps the tokens."
)

site_option = click.option(
    "--site",
    "folder",
    type=click.Path(path_type=Path),
    default=".",
    envvar="SKERRY_SITE",
    show_envvar=True,
    callback=lambda _context, _option, path: SiteFolder(path),
    help="The folder that `skerry init` wrote.",
)
# --yes lets a script change a plan. There is no gain to measure. It is off so that a person sees a change
# before it is signed, since a revocation has no undo. Use it where nobody is there to answer. It accepts no
# risk: journal/49-one-check-for-every-change.md has the checks, which still apply.
yes_option = click.option("--yes", is_flag=True, help="Don't ask first.")


def change_options(command: Callable[..., None]) -> Callable[..., None]:
    """Gives a command the options that all changes share, and a `SiteChange` as its first argument."""

    @site_option
    @click.option("--ca", type=click.Path(path_type=Path), help="Trust this certificate, for TLS.")
    @click.option("--patience", default=20.0, show_default=True, help="Seconds to wait for stations.")
    @click.option("--accept", multiple=True, metavar="RISK", help="Accept one risk, as a refusal named it.")
    @wraps(command)
    def run(folder: SiteFolder, ca: Path | None, patience: float, accept: Sequence[str], **rest: Any) -> None:
        change = SiteChange(folder, ca, patience, [_by_name(risk, folder) for risk in accept])
        try:
            command(change, **rest)
        except BadInput as error:
            if not change.has_begun:
                raise
            _fail(UNFINISHED, f"{error}. The change may yet take effect: mend that, and repeat the command")

    return run


def _by_name(risk: str, folder: SiteFolder) -> str:
    """A risk about a node may be given with its label."""
    kind, _, node = risk.partition(":")
    if kind in ("relabel", "paused") or not could_be_label(node):
        return risk
    return f"{kind}:{folder.plan().plan.labels.name(node)}"


@dataclass
class SiteChange:
    """One command's way through those steps. A step that is refused ends the process."""

    folder: SiteFolder
    ca: Path | None = None
    patience_s: float = 0.0
    accepted: Sequence[str] = ()
    has_begun: bool = field(default=False, init=False)  # the stations may have been asked to change something
    _own_draft_id: str = field(default="", init=False)  # the site's plan may already have later edits
    token: str | None = field(default_factory=lambda: os.environ.get("SKERRY_TOKEN"), init=False, repr=False)
    _why_unread: dict[str, str] = field(default_factory=dict, init=False)  # by station, from `_stations`

    @cached_property
    def running(self) -> SignedPlan:
        """The first of the stations' plans at the survey, or the folder's if that follows from it."""
        return self._rollout.heads()[0]

    @property
    def rivals(self) -> list[SignedPlan]:
        """The other plans that the next one must replace."""
        return self._rollout.heads()[1:]

    @property
    def may_be_behind(self) -> bool:
        """No station answered the survey, so they may have a newer plan than `running`."""
        return not self._rollout.answering() and (self.folder.may_have_run or not looks_new(self.folder))

    @property
    def stamps(self) -> dict[NodeId, PlanStamp]:
        """What each station that answered the survey said of itself."""
        return {node: self._rollout.stamps[node] for node in self._rollout.answering()}

    @property
    def is_raising_the_level(self) -> bool:
        return self._rollout.is_raising_the_level()

    def survey_again(self) -> None:
        for cached in ("_rollout", "running"):
            vars(self).pop(cached, None)

    def check(self, draft: Draft) -> Review:
        """Prints the changes, and ends the command if any objection to them stands."""
        running, found = self.running, self._review(draft)
        if found.proposed:
            changes = map(running.plan.labels.in_text, found.changes)
            click.echo("\n  ".join([f"Version {found.proposed.version} would:", *changes]))
            if found.proposed.grown_at == found.proposed.version and OLD_TOKENS not in self.accepted:
                click.echo(_WHY_NEW_TOKENS)
            if found.proposed.hosts_since == found.proposed.version:
                for line in protection_in_words(found.proposed):
                    click.echo(line)
        elif not found.objections:
            click.echo(f"No change: {self.folder.draft_file} and its map are plan version {running.version}.")
        if self._rollout.aside.keys() - {*self._rollout.plans, self._rollout.local.digest}:
            click.echo(_RIVAL_STAYS)
        refuse_if_any(found.objections)
        return found

    def decide(self, draft: Draft, question: str | None) -> SignedPlan:
        """Every step before `save`. The plan that it returns is the site's, and has this change."""
        found = self.check(draft)
        if found.proposed is None:
            return self.running
        own = self.folder.sign(found.proposed, self.running.site)
        refuse_if_any(objections_to_size(own, self.accepted))
        if question:
            click.confirm(question, abort=True)
            del self._rollout  # the operator may have taken minutes, so the stations are surveyed again
            confirmed, found = found, self._review(draft)
            refuse_if_any(found.objections)
            if found.proposed != confirmed.proposed:
                _fail(REFUSED, _CAME_SECOND)
        self.folder.check_can_save(own)
        self.has_begun = True
        for station in found.to_retire:
            self._retire(name_of(station))
        chosen = self._agree(own, found.electorates)
        self._own_draft_id = own.plan.draft_id
        return chosen

    def _agree(self, own: SignedPlan, electorates: Sequence[Electorate]) -> SignedPlan:
        key, random = self.folder.signing_key(None), SystemRandom()
        step = self._rollout.agree(own, electorates, key, random, self.patience_s, self._check_abandoned)
        chosen, proposed = over_the_wire(self._rollout, step)
        if chosen is None and proposed:
            _fail(UNFINISHED, "too few stations answered in time. The change may yet take effect: repeat it")
        if chosen is None:
            _fail(REFUSED, "too few stations answered in time, and the plan was not changed: repeat it")
        has_edit = own.plan.identity() in (chosen.plan.identity(), *chosen.plan.replaces)
        if not has_edit or chosen.plan.format != own.plan.format:  # an earlier release may have left it
            self.spread(chosen)
            theirs = "; ".join(self._changes_in(chosen.plan))
            why = f"another command came first, with version {chosen.version} ({theirs})"
            _fail(REFUSED, f"{why}. Your change was not made: repeat it")
        return chosen  # not `own`, since another command may have signed the same edit in other bytes

    def save(self, signed: SignedPlan, edited_from: str = "") -> None:
        """`edited_from` is as for `SiteFolder.save`. A rival stays, since it may be the only copy."""
        if are_rivals(self._rollout.local, signed):
            click.echo(_FOLDER_STAYS)
            return
        renewed = self.folder.renewals(signed)
        for path in self.folder.move_radios(signed.plan):
            click.echo(f"{path} now has the new address as its radio_interface. Give it to that machine.")
        self.folder.save(signed, edited_from or self._own_draft_id)
        for renewal in renewed.values():
            if self.token and token_hash(self.token.encode()) == renewal.old_hash:
                self.token = renewal.secret
                vars(self).pop("_transport", None)
        if renewed:
            click.echo(
                f"These API tokens have been replaced: {', '.join(sorted(renewed))}. Give each client its "
                f"new one from {self.folder.new_tokens_file}, and then delete that file."
            )

    def spread(self, signed: SignedPlan) -> list[NodeId]:
        """Returns the stations that answer, and have not taken the plan."""
        return over_the_wire(self._rollout, self._rollout.spread(signed, self.patience_s))

    def report(self, signed: SignedPlan, behind: Sequence[NodeId]) -> None:
        """Says who has the plan, and ends the command unless that is enough."""
        stations = signed.plan.existing(Kind.INDUCT, Kind.EJECT)
        lacking = [name_of(node) for node in stations if not self._rollout.runs(node, signed)]
        where = "made" if are_rivals(self._rollout.local, signed) else f"in {self.folder.plan_file}"
        click.echo(
            f"Version {signed.version} is {where}, and {len(stations) - len(lacking)} of "
            f"{len(stations)} stations run it. A node that lacks it fetches it from the first one that it "
            "meets by radio, dock or wire."
        )
        if 0 < len(lacking) < len(stations):
            click.echo(f"Until then, these go by an older plan and its keys: {', '.join(lacking)}.")
        if behind:
            names = ", ".join(map(name_of, behind))
            _fail(UNFINISHED, f"still without it: {names}. See their logs, and run `skerry plan apply`")
        is_new_site = NEVER_STARTED in self.accepted and looks_new(self.folder)
        if not is_new_site and (unsafe := _could_allow_what_was_revoked(signed.plan, lacking)):
            why = f"what was revoked may work until {', '.join(unsafe)} can be given this plan"
            remedy = "Start or reach them, or `skerry plan remove` any that is retired or gone for good"
            _fail(UNFINISHED, f"{why}. {remedy}. Then run `skerry plan apply`")

    def follow_growth(self, signed: SignedPlan) -> None:
        """A growth is done only once every ledger has moved. No station that is silent is waited for."""
        if not signed.plan.grown_at:
            return
        from skerry.admin.growth import unmoved_ledgers

        self._transport.reload()
        give_up_at = time.monotonic() + self.patience_s
        was_done = self.folder.has_seen_growth_done(signed.plan)
        while unmoved := unmoved_ledgers(signed.plan, self._stations(), was_done=was_done):
            silent = [node for node in signed.plan.hosts() if not self._rollout.runs(node, signed)]
            if awaited := [name for name in map(name_of, silent) if name in unmoved]:
                _fail(UNFINISHED, f"{_NOT_MOVED}. Start {', '.join(awaited)}, and run `skerry plan apply`")
            if time.monotonic() >= give_up_at:
                reasons = "".join(
                    f"\n  {name}: {self._why_unread.get(name, why)}" for name, why in unmoved.items()
                )
                _fail(UNFINISHED, f"{_NOT_MOVED}. Run `skerry plan apply` again. It waits for:{reasons}")
            time.sleep(_POLL_S)
        if signed.plan.grown_at == signed.version or not was_done:
            self.folder.note_growth_done(signed.plan)
            click.echo("The growth is done: every ledger has moved.")

    def await_roll_call(self, signed: SignedPlan) -> None:
        """It returns once a further plan may end this one's crawl."""
        click.echo("Every vehicle crawls, until all robots have answered this plan's roll call.")
        give_up_at = time.monotonic() + self.patience_s
        while True:
            self.survey_again()
            if not (uncalled := self._rollout.uncalled(signed)):
                return
            if time.monotonic() >= give_up_at:
                _fail(UNFINISHED, f"the vehicles go on crawling, since {in_words(uncalled)} {_NOT_CALLED}")
            time.sleep(_POLL_S)

    def stations_plan(self) -> SignedPlan:
        """The first of the stations' plans, or the folder's if that follows from it."""
        if not (held := self._rollout.stations_plans()):
            _fail(REFUSED, "no station answers, and nothing was changed")
        return self.running if descends_from(self.running.plan, held[0].plan) else held[0]

    @cached_property
    def _rollout(self) -> Rollout:
        rollout = Rollout(self.folder.plan())
        over_the_wire(rollout, rollout.survey())
        if rollout.answering():
            self.folder.note_that_it_may_have_run()
        for body in rollout.overtaken() if self.folder.key_file.exists() else ():
            rollout.must_join(SignedPlan.sign_body(body, self.folder.signing_key(rollout.local.site)))
        return rollout

    @cached_property
    def _transport(self) -> "Transport":
        from skerry.client.transport import Transport

        return Transport(self.folder.endpoints_file, self.ca, self.patience_s, self.token)

    def _review(self, draft: Draft) -> Review:
        """A change of the radio's key joins no plan that is set aside, so none can hold up a revocation.
        `site.toml` stands for the folder's plan. A robot's is joined once there is nothing else to do."""
        rollout, running = self._rollout, self.running
        if draft.new_radio_key or not rollout.aside:
            return self._review_for_heads(draft)
        rollout.plans[rollout.local.digest] = rollout.local
        found = self._review_for_heads(draft)
        is_spread = all(rollout.runs(node, running) for node in filter(running.plan.has, rollout.answering()))
        is_growing = running.plan.grown_at and not self.folder.has_seen_growth_done(running.plan)
        has_work = not is_spread or (is_growing and RIVAL_PLANS not in self.accepted)
        if found.proposed or found.objections or has_work:
            return found
        rollout.plans |= rollout.aside
        return self._review_for_heads(draft)

    def _review_for_heads(self, draft: Draft) -> Review:
        new_site = not self._rollout.answering() and looks_new(self.folder)
        # No waiting parcel is a reason to trust a stolen robot.
        accepted = (*self.accepted, NO_ROBOT) if draft.new_radio_key else self.accepted

        def reviewed(draft: Draft) -> Review:
            with blaming(self.folder.draft_file):
                found = review(
                    draft,
                    self._rollout,
                    self._find_task,
                    accepted,
                    new_site=new_site,
                    may_have_run=self.folder.may_have_run,
                )
            if found.proposed is None:
                return found
            old, new = self.running.plan, found.proposed
            more = objections_to_plain_http(self.folder.urls_for(old), self.folder.urls_for(new), accepted)
            more += [] if new_site else objections_to_losing_places(old, new, self._paused, accepted)
            if not draft.new_radio_key:  # nothing may hold a revocation up
                more += objections_to_a_lasting_crawl(old, new, self.stamps, self._retired, accepted)
            return found._replace(objections=[*found.objections, *more])

        if self.folder.renewals(self.running):  # a growth has been made, and was not written into this folder
            draft = self.folder.with_new_tokens(draft, [self.folder.plan().plan])
        found = reviewed(draft)
        if any(objection.risk == OLD_TOKENS for objection in found.objections):
            return reviewed(self.folder.with_new_tokens(draft, [one.plan for one in self._rollout.heads()]))
        return found

    def _stations(self) -> list["Station"]:
        """Those that say how they are."""
        from skerry.client import Refused, Station, Unknown

        def ask(induct: str) -> Station | None:
            try:
                return self._transport.ask(induct, "GET", "/v1/station").as_type(Station)
            except (Refused, Unknown) as error:
                self._why_unread[induct] = str(error)
            return None

        self._why_unread.clear()
        return list(filter(None, self._transport.each(ask, self._answering()).values()))

    def _retired(self) -> set[NodeId]:
        return {id_of(name) for station in self._stations() for name in station.retired}

    def _paused(self) -> set[str] | None:
        """The places that any station takes to be paused. None if no station says."""
        replies = self._transport.each(
            lambda induct: self._transport.ask(induct, "GET", "/v1/orders"), self._answering()
        )
        lists = [reply.body["paused"] for reply in replies.values() if reply.ok]
        return {name for names in lists for name in names} if lists else None

    def _changes_in(self, theirs: SitePlan) -> list[str]:
        """Another command may have built on a rival of `running`."""
        known = sorted(self._rollout.plans.values(), key=lambda signed: -signed.version)
        earlier = (signed for signed in (self.running, *known) if descends_from(theirs, signed.plan))
        return describe(next(earlier, self.running).plan, theirs)

    def _check_abandoned(self, theirs: SitePlan, own_was_proposed: bool) -> None:
        if objections := objections_to_completing(theirs, self._rollout, self._find_task, self.accepted):
            changes = self._changes_in(theirs)
            click.echo(
                "\n  ".join(["Another command's unfinished plan must come first. It would:", *changes])
            )
            refuse_if_any(objections, UNFINISHED if own_was_proposed else REFUSED)

    def _find_task(
        self,
        inducts: Collection[NodeId],
        states: Sequence[str],
        only: Mapping[str, str],
        capable: Collection[Set[str]] = (),
    ) -> str:
        def fits(task: Mapping[str, Any]) -> bool:
            return task["state"] in states and not any({*task.get("requires", ())} <= one for one in capable)

        held = self._transport.held_ledgers(self._answering())
        for induct in map(name_of, inducts):
            is_gone = not self.running.plan.has(id_of(induct)) and held.are_all and induct not in held.inducts
            if is_gone or induct in held.never_started:
                continue
            stations = sorted(self._answering(), key=lambda name: name != induct)  # a mirror can answer too
            after: str | None = ""
            while after is not None:  # a list for each state would miss a task that changes between them
                query = urlencode({"induct": induct, "open": "true", "after": after, **only})
                reply = self._transport.insist_at_any(stations, "GET", f"/v1/tasks?{query}")
                if reply.status == HTTPStatus.UNAUTHORIZED:
                    source = "SKERRY_TOKEN" if self.token else self.folder.path
                    raise BadInput(f"the stations refuse the token in {source}, so no task can be read")
                if reply.has_failed_tls:
                    raise BadInput(f"the tasks of {induct} can't be read: {reply.detail}")
                if not reply.ok:
                    return f"the tasks of {induct} can't be read"
                if found := list(filter(fits, reply.body["tasks"])):
                    return f"{found[0]['id']} of {induct}"
                after = reply.body["next"]
        return ""

    def _retire(self, station: str) -> None:
        reply = self._transport.retire(station, self._answering())
        detail = reply.detail + f". Join the rivals with {station} kept, and then remove it" * bool(
            self.rivals
        )
        if reply.unknown:
            why = f"{station} may have been retired, and the plan was not changed: {detail}"
            _fail(UNFINISHED, why)
        if not reply.ok:
            _fail(REFUSED, f"the plan was not changed, since {station} was not retired: {detail}")
        click.echo(f"{station} is retired.")

    def _answering(self) -> list[str]:
        names = set(map(name_of, self._rollout.answering()))
        return [name for name in self._transport.stations if name in names]


def _could_allow_what_was_revoked(plan: SitePlan, lacking: Sequence[str]) -> list[str]:
    """Of the stations that lack the plan. An induct station may be running behind a cut, and a majority of
    the eject stations would confirm an old plan (`induct/membership/plan_confirmation.py`). So would most of
    an earlier plan's, if that was on one or two hosts and others got new disks (`ledger/witnesses.py`)."""
    inducts, ejects = ({*map(name_of, plan.existing(kind))} for kind in (Kind.INDUCT, Kind.EJECT))
    lacking = [name for name in lacking if id_of(name) in plan.stations_at_last_revocation()]
    ejects_count = len(ejects.intersection(lacking)) >= majority(len(ejects))
    groups = ejects_by_plan(plan.existing(Kind.EJECT), plan.earlier_eject_counts)
    ejects_count |= any(
        len(group.intersection(map(id_of, lacking))) >= majority(len(group)) for group in groups
    )
    return [name for name in lacking if name in inducts or ejects_count]


def refuse_if_any(objections: Sequence[Objection], status: int = REFUSED) -> None:
    for why, risk in objections:
        click.echo(f"Unsafe: {why}" + (f" (or `--accept {risk}`)" if risk else ""))
    if objections:
        _fail(status, "nothing was changed" if status == REFUSED else "the change may yet take effect")


def _fail(status: int, why: str) -> NoReturn:
    click.echo(f"skerry: {why}", err=True)
    sys.exit(status)
