"""Two operators who change the site with the commands' own code, each from a copy of the site's folder.

`SiteOperator` signs plans and pushes them, to see what nodes make of them. Here each plan has to pass
`review` and the stations' vote, as in `cli/plan_change.py`. The operators are cut off with some of the
stations, go back to old folders, run commands at the same instant, and abandon them halfway. They accept no
risk but those of stranding a parcel and of a site with one induct station.

Whatever they do, one version is one plan, each plan differs from the one before it only by the edit that its
operator made, nothing that was revoked comes back, and no plan is made by a minority of the induct stations.
"""

from collections.abc import Callable, Collection, Sequence
from functools import partial

from skerry.admin.plan_review import SINGLE_COPY, review
from skerry.model.api_tokens import ApiToken, Role
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.site_plan import Draft, Member, SignedPlan, SitePlan
from skerry.site_plan.rollout import REPEAT_S, Exchanges, Rollout, Round
from skerry.site_plan.succession import draft_of, with_new_radio_key
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.site_operator import SiteOperator, in_zones
from skerry_testbed.fuzz.zone_cases import draw_zones
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario_site import note_of_signing

_PATIENCE_S = 8.0
_REGRET_S = 3.0  # an operator who has revoked a token tries to bring it back after so long
_RETIRE_REPEATS = 25
_LOSS = 0.1  # of the datagrams between an operator and a station

Edit = Callable[[SitePlan, SitePlan], Draft]
"""Given the folder's plan and the stations' newest, the draft that the operator wants."""


def uses_commands(case: Case) -> bool:
    """True of two in five of the cases whose site changes, by a random stream of its own."""
    return case.scenario.rng("uses plan commands").random() < 0.4


class CommandOperator(SiteOperator):
    def __init__(self, simulation: Simulation, case: Case, bound: DiskLossLimit) -> None:
        self._own_rng = case.scenario.rng("plan commands")
        super().__init__(simulation, case, bound)
        self._folders = [self.plans[0]] * 2
        self._cut_off: dict[int, Collection[NodeId]] = {}  # the stations that an operator can't reach
        self._edited: dict[bytes, set[str]] = {}  # what the operator meant to change, by the plan's digest
        self._revoked: set[object] = set()
        self._old_tokens: dict[str, ApiToken] = {}
        self._captured = self._own_rng.choice(simulation.fleet_setup.robots)

    def watch(self, second: int) -> None:
        """Nobody pushes a plan, but by a command."""

    def _choose_latecomers(self) -> list[NodeId]:
        return []

    def _schedule(self) -> None:
        rng = self._own_rng
        actions = (self._one_command, self._one_command, self._two_at_once, self._old_folder, self._cut)
        for _ in range(rng.randint(3, 9)):
            self._later(rng.uniform(0.01, self._case.scenario.duration_s), rng.choice(actions))

    # What befalls the operators.

    def _one_command(self, operator: int | None = None) -> None:
        rng = self._own_rng
        operator = rng.randrange(2) if operator is None else operator
        edits = (self._add_token, self._revoke_token, self._restore_token, self._add_robot, self._change_keys)
        self._run(operator, rng.choice([*edits, *[self._deal_zones] * 3 * self._case.changes_zones]))

    def _two_at_once(self) -> None:
        self._folders = [self.plans[-1]] * 2
        for operator in range(2):
            self._later(self._own_rng.uniform(0.001, 0.5), partial(self._one_command, operator))
        self._count("two commands at once")

    def _old_folder(self) -> None:
        if len(self.plans) > 1:
            self._folders[1] = self._own_rng.choice(self.plans[:-1])
            self._count("take an old folder")
        self._one_command(1)

    def _cut(self) -> None:
        """The wire is split, with one operator on each side. The first may be left with no station."""
        rng, stations = self._own_rng, self._stations()
        if self._cut_off:
            return
        far = set(rng.sample(stations, rng.randint(1, len(stations))))
        self._cut_off = {0: far, 1: set(stations) - far}
        self._simulation.split_wire(sorted(far), for_s := rng.uniform(3, 25))
        self._later(for_s, self._cut_off.clear)
        self._count("cut the operator off")
        for _ in range(rng.randint(1, 3)):
            self._later(rng.uniform(0.001, for_s), self._one_command)
        if inducts := [node for node in self._nodes if node in far and kind_of(node) is Kind.INDUCT]:
            leaving = rng.sample(inducts, rng.choice((1, len(inducts))))
            retire = partial(self._drive, 0, Rollout(self._folders[0]), self._retire(0, leaving[:1]))
            remove = partial(self._run, 0, lambda folder, _: _without(draft_of(folder), leaving))
            self._later(rng.uniform(0.001, 2), rng.choice((retire, remove)))

    # Their edits.

    def _add_token(self, folder: SitePlan, _: SitePlan) -> Draft:
        name = f"token-{len(self._old_tokens)}"
        token = self._old_tokens[name] = ApiToken.of(name, Role.READ)
        return draft_of(folder)._replace(tokens={**folder.tokens, name: token})

    def _revoke_token(self, folder: SitePlan, newest: SitePlan) -> Draft:
        if not folder.tokens:
            return self._add_token(folder, newest)
        return draft_of(folder)._replace(tokens=dict(sorted(folder.tokens.items())[1:]))

    def _restore_token(self, folder: SitePlan, newest: SitePlan) -> Draft:
        """Pastes the table of a revoked token into the draft."""
        revoked = {name: token for name, token in self._old_tokens.items() if token in self._revoked}
        if not revoked:
            return self._revoke_token(folder, newest)
        return draft_of(folder)._replace(tokens={**folder.tokens, **revoked})

    def _add_robot(self, folder: SitePlan, _: SitePlan) -> Draft:
        """Under the next name that the folder knows to be free. The world has no vehicle for it."""
        draft, node = draft_of(folder), 1 + max(node for node in folder.nodes if kind_of(node) is Kind.ROBOT)
        member = Member(dock="nowhere:1", public_key=self._own_rng.randbytes(32))
        return draft._replace(nodes={**draft.nodes, node: member})

    def _deal_zones(self, folder: SitePlan, _: SitePlan) -> Draft:
        draft, zones = draft_of(folder), draw_zones(self._own_rng, list(folder.hosts()))
        return draft._replace(nodes=in_zones(draft.nodes, zones))

    def _change_keys(self, _: SitePlan, newest: SitePlan) -> Draft:
        """`keys revoke` or `keys rotate`."""
        robots = [node for node in newest.existing(Kind.ROBOT) if node not in self._simulation.hosts]
        robots += [self._captured] * self._can_spare(self._captured)
        return with_new_radio_key(newest, self._own_rng.sample(robots, min(1, len(robots))))

    # A command.

    def _run(self, operator: int, edit: Edit) -> None:
        rollout = Rollout(self._folders[operator])
        abandon_after = self._own_rng.randint(2, 8) if self._own_rng.random() < 0.25 else -1
        self._drive(operator, rollout, self._command(operator, rollout, edit), abandon_after)

    def _command(self, operator: int, rollout: Rollout, edit: Edit) -> Exchanges[str]:
        """Returns how it ended."""
        folder = self._folders[operator].plan
        yield from rollout.survey()
        newest, reached = rollout.heads()[0], rollout.answering()
        draft = edit(folder, newest.plan)
        stranded = [f"stranded:{name_of(node)}" for node in newest.plan.nodes]
        try:
            found = review(draft, rollout, _unreadable, [*stranded, SINGLE_COPY])
        except BadInput as error:
            return "refused: revoked for good" if "for good" in str(error) else "refused: invalid"
        if found.objections:
            if reached and not found.proposed and self._own_rng.random() < 0.7:
                self._folders[operator] = newest  # `skerry plan pull`
            otherwise = "unsafe" if found.proposed else "stale"
            return f"refused: {found.objections[0].risk.partition(':')[0] or otherwise}"
        if found.proposed is None:
            return "no change"
        inducts = newest.plan.existing(Kind.INDUCT).keys()
        if 2 * len(inducts & reached) <= len(inducts):
            self._complain("minority", f"{len(inducts & reached)} of {len(inducts)} induct stations sufficed")
        if found.to_retire and (ending := (yield from self._retire(operator, found.to_retire))) != "retired":
            return ending
        own = self._site.sign(found.proposed)
        began_with = newest.plan if draft.new_radio_key else folder
        self._edited[own.digest] = _differences(draft_of(began_with), draft)
        key = self._site.signing_key
        chosen, _ = yield from rollout.agree(own, found.electorates, key, self._own_rng, _PATIENCE_S)
        if chosen is None:
            return "too few votes"
        if chosen.digest != own.digest:
            self._count("lose to another's plan" if chosen in self.plans else "complete another's plan")
        else:
            self._folders[operator] = own
        self._note_release(chosen)
        if newest.plan.tokens.keys() - chosen.plan.tokens.keys():  # by chance alone this would seldom follow
            self._later(_REGRET_S, partial(self._run, operator, self._restore_token))
        behind = yield from rollout.spread(chosen, _PATIENCE_S)
        return "another came first" if chosen.digest != own.digest else "unfinished" if behind else "done"

    def _retire(self, operator: int, inducts: Sequence[NodeId]) -> Exchanges[str]:
        simulation = self._simulation
        running = filter(simulation.physics.active_faults.running, self._reachable(operator))
        near = [node for node in running if kind_of(node) is Kind.INDUCT]
        if len(inducts) > 1 or not near or not self._bound.spend():
            return "given up: beyond the bound"
        codes: list[StatusCode] = []
        # The checker takes the request for the deed, so one that is refused is not recorded.
        request = events.Retire(inducts[0], simulation.fleet.mirrors[inducts[0]], t=self._now)

        def reply(answer: TaskResponse) -> None:
            # A 503 leaves it unknown, unless it only says that this station is in no position to decide.
            if answer.code is not StatusCode.UNAVAILABLE or "ask another" in answer.detail:
                codes.append(answer.code)
            if answer.code is StatusCode.OK:
                simulation.writer.write(request)
                simulation.writer.write(events.Retired(inducts[0]))

        def record_if_unknown() -> None:
            if not codes:
                simulation.writer.write(request)

        self._later(_RETIRE_REPEATS * REPEAT_S, record_if_unknown)
        host = simulation.hosts[self._own_rng.choice(near)]
        host.call(lambda station, now: station.requests.retire(inducts[0], now, station.gated(reply)))
        for _ in range(_RETIRE_REPEATS):
            yield Round({})
            if codes:
                return "retired" if codes[0] is StatusCode.OK else "refused: not retired"
        simulation.client.retire(inducts[0], self._now)  # it may have been done, so it is repeated
        return "no answer"

    def _drive(self, operator: int, rollout: Rollout, steps: Exchanges[str], left: int = -1) -> None:
        """What `admin/wire_client.py` does with a socket. The command is abandoned when `left` comes to
        zero."""
        try:
            datagrams = next(steps).datagrams
        except StopIteration as end:
            self._count(f"command{' across a cut' if self._cut_off else ''}: {end.value}")
            return
        for station in self._stations():
            for datagram in datagrams.get(station, ()):
                self._send(operator, rollout, station, datagram)
        if left:
            self._later(REPEAT_S, partial(self._drive, operator, rollout, steps, left - 1))
        else:
            self._count("abandon a command")

    def _send(self, operator: int, rollout: Rollout, station: NodeId, datagram: bytes) -> None:
        def carry(deliver: Callable[[], None]) -> None:
            if station in self._reachable(operator) and self._own_rng.random() > _LOSS:
                self._later(self._own_rng.uniform(0.001, 0.02), deliver)

        def reply(answer: bytes) -> None:
            carry(partial(rollout.answer, answer, partial(self._send, operator, rollout, station)))

        carry(partial(self._deployment.ask, station, datagram, reply))

    def _reachable(self, operator: int) -> list[NodeId]:
        wired = filter(self._simulation.physics.active_faults.wired, self._stations())
        return [node for node in wired if node not in self._cut_off.get(operator, ())]

    # The checks.

    def _note_release(self, signed: SignedPlan) -> None:
        if signed in self.plans:
            return
        last, draft = self.plans[-1], draft_of(signed.plan)
        if signed.version <= last.version:
            self._complain("rival plans", f"two plans are version {signed.version}")
            return
        self.plans.append(signed)
        self._simulation.writer.write(note_of_signing(signed.plan))
        if unmeant := _differences(draft_of(last.plan), draft) - self._edited[signed.digest]:
            self._complain("change undone", f"version {signed.version} also changed {sorted(unmeant)}")
        if self._revoked & (held := set(_contents(draft).values())):
            self._complain("revived", f"version {signed.version} has a token or a node that was revoked")
        self._revoked |= set(_contents(draft_of(last.plan)).values()) - held
        for node in [node for node in self._nodes if not signed.plan.has(node)]:
            del self._nodes[node]
            self._outage("removed", [node], None)
            self._count("remove by a command", node)

    def _complain(self, clause: str, story: str) -> None:
        self.complaints.append((clause, f"At {self._now:.3f} s, {story}."))


def _without(draft: Draft, leaving: Collection[NodeId]) -> Draft:
    return draft._replace(nodes={node: member for node, member in draft.nodes.items() if node not in leaving})


def _contents(draft: Draft) -> dict[str, object]:
    return {**draft.tokens, **{name_of(node): member for node, member in draft.nodes.items()}}


def _differences(before: Draft, after: Draft) -> set[str]:
    return {name for name, _ in _contents(before).items() ^ _contents(after).items()}


def _unreadable(*_query: object) -> str:
    return "these operators read no ledger"
