"""The fuzzer's site operator does all that it claims to, and a missing safeguard does not go unseen."""

from collections import Counter
from itertools import count, islice
from multiprocessing import Pool

import pytest

from skerry.auction import STRATEGY
from skerry.fuzz import run_trial
from skerry.fuzz.case import draw_case
from skerry.fuzz.site_operator import changes_the_site
from skerry.plan import PlanExchange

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


def changing_seeds(many):
    return list(islice((seed for seed in count() if changes_the_site(draw_case(seed))), many))


def trial_of(seed):
    return run_trial(seed, STRATEGY, site_changes=True)


def test_a_few_seeds_pass():
    for trial in map(trial_of, changing_seeds(3)):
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
