"""The fuzzer's site operator does all that it claims to, and a missing safeguard does not go unseen."""

from collections import Counter
from itertools import count, islice
from multiprocessing import Pool

import pytest

from skerry.auction import STRATEGY
from skerry.site_plan import PlanExchange
from skerry.site_plan.rollout import Agreement, Round
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.plan_command_operator import uses_commands
from skerry_testbed.fuzz.random_scenario import draw_case
from skerry_testbed.fuzz.site_operator import changes_the_site

ACTIONS = (
    *(f"site operator: add: {kind}" for kind in ("robot", "induct", "eject")),
    "site operator: remove carefully",
    "site operator: remove carelessly",
    "site operator: move:",
    "site operator: move in the plan only",
    "site operator: double:",
    "site operator: double at a new address",
    "site operator: replace, on an old plan",
    "site operator: leave stations on an old plan",
    "site operator: close and reopen",
    "refused to run: another node's disk",
    "refused to run: removed",
    "old copy stopped by a peer",
    "peer_of_other_site",
    "peer_on_rival_plan",
    *(f"adopted a plan in place: {kind}" for kind in ("robot", "induct", "eject")),
    "restarted for a new plan",
    "plan_fetched",
    "plan_heard",
)
COMMAND_PATHS = (
    "command: done",
    "command: refused: stale",
    "command: another came first",
    "command across a cut: done",
    "command across a cut: refused: off",
    "command across a cut: refused: site-stopped",
    "command across a cut: retired",
    "complete another's plan",
    "remove by a command: robot",
)


def changing_seeds(many, commands=False):
    cases = ((seed, draw_case(seed)) for seed in count())
    return list(
        islice((n for n, case in cases if changes_the_site(case) and uses_commands(case) == commands), many)
    )


def trial_of(seed):
    return run_trial(seed, STRATEGY, site_changes=True)


def test_a_few_seeds_pass():
    for trial in map(trial_of, [*changing_seeds(3), *changing_seeds(2, commands=True)]):
        assert not trial.failures, f"skerry fuzz --seed {trial.seed}"


@pytest.mark.full
def test_a_fixed_sample_passes_and_reaches_every_action():
    with Pool(4) as pool:
        trials = pool.map(trial_of, changing_seeds(80), chunksize=1)
    assert not [trial.seed for trial in trials if trial.failures]
    reached = sum((Counter(trial.reached) for trial in trials), Counter())
    assert not [action for action in ACTIONS if not any(path.startswith(action) for path in reached)]


@pytest.mark.full
def test_the_fuzzer_catches_nodes_that_talk_across_plans(monkeypatch):
    hold = PlanExchange._hold

    def unbound(self, signed):
        hold(self, signed)
        self.binding = b""

    for seed in changing_seeds(300):
        with monkeypatch.context() as patch:
            patch.setattr(PlanExchange, "_hold", unbound)
            caught = trial_of(seed).failures
        if caught:
            assert not trial_of(seed).failures, "that seed fails without the bug too"
            return
    pytest.fail("not caught")


@pytest.mark.full
def test_the_commands_meet_cuts_old_folders_and_each_other():
    with Pool(4) as pool:
        trials = pool.map(trial_of, changing_seeds(60, commands=True), chunksize=1)
    assert not [trial.seed for trial in trials if trial.failures]
    reached = sum((Counter(trial.reached) for trial in trials), Counter())
    assert not [path for path in COMMAND_PATHS if not reached[f"site operator: {path}"]]


def no_vote(self, own, *_):
    yield Round({})
    return Agreement(own, proposed=True)


@pytest.mark.full
@pytest.mark.parametrize(
    ("target", "bug", "clause"),
    [
        ("skerry.site_plan.rollout.Rollout.agree", no_vote, "rival plans"),
        ("skerry.admin.plan_review._is_stale", lambda *_: False, "change undone"),
        ("skerry.admin.plan_review._majority", lambda _: 0, "minority"),
        ("skerry.site_plan.succession._credentials", lambda _: {}, "revived"),
    ],
)
def test_the_fuzzer_catches_a_command_that_lacks_a_safeguard(monkeypatch, target, bug, clause):
    monkeypatch.setattr(target, bug)
    trials = map(trial_of, changing_seeds(100, commands=True))
    assert any(failure.clause == clause for trial in trials for failure in trial.failures)
