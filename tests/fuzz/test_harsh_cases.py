"""The seeds from 200,000,000 on. Bugs are planted as in `test_planted_bugs.py`."""

from importlib import import_module
from itertools import count
from multiprocessing.pool import ThreadPool

import pytest
from click.testing import CliRunner

from skerry.auction import STRATEGY
from skerry.cli import skerry
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.membership.plan_confirmation import PlanConfirmation
from skerry.induct.requests.request_stamps import Stamps
from skerry.induct.roles.quorum_read import ReadEvidence
from skerry.induct.roles.readiness import Readiness
from skerry.induct.saving.refusals import Refusals
from skerry.induct.service.robot_drains import RobotDrains
from skerry.ledger.sequencer import Sequencer
from skerry.ledger.tombstones import Tombstone
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.requests import TaskListing
from skerry.model.tasks import BARE, TaskResponse
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.harsh_cases import (
    FIRST_AUCTION_SEED,
    FIRST_HARSH_SEED,
    FIRST_NEW_KEY_SEED,
    FIRST_PRUNING_SEED,
    draw_any_case,
    with_harsh_cases,
)
from skerry_testbed.fuzz.random_scenario import draw_case
from skerry_testbed.fuzz.site_operator import changes_the_site
from skerry_testbed.fuzz.trial import Failure, Trial
from tests.fuzz.test_planted_bugs import MOST_SEEDS


def a_drain_that_one_station_saves(patch):
    """Bug 23."""
    patch.setattr(RobotDrains, "settle", lambda self, robot, **_: iter(()))


def a_bare_write_that_is_taken_for_new(patch):
    """Bug 25."""
    admit = Stamps.admit
    patch.setattr(
        Stamps, "admit", lambda self, what, stamp: admit(self, what, None if stamp == BARE else stamp)
    )
    patch.setattr(Refusals, "may_include", lambda *_: False)


def asking_no_quorum(patch, is_hasty):
    supports = ReadEvidence.supports
    patch.setattr(
        ReadEvidence,
        "supports",
        lambda self, answer, now: is_hasty(self, answer) or supports(self, answer, now),
    )


def a_list_that_asks_no_quorum(patch):
    """Bug 5."""
    asking_no_quorum(patch, lambda _, answer: isinstance(answer, TaskListing))


def a_repeat_that_asks_no_quorum(patch):
    """Bug 28."""
    asking_no_quorum(
        patch,
        lambda evidence, answer: (
            isinstance(answer, TaskResponse) and answer.status and not evidence._with_earlier
        ),
    )


def a_mirror_that_asks_no_quorum(patch):
    """Bug 28."""
    asking_no_quorum(
        patch, lambda evidence, answer: evidence._with_earlier and answer.status and not evidence.held.intake
    )


def earlier_attempts_for_which_no_quorum_is_asked(patch):
    """Bug 28."""
    supports = ReadEvidence.supports

    def of_one_attempt(self, answer, now):
        self._with_earlier = False
        return supports(self, answer, now)

    patch.setattr(ReadEvidence, "supports", of_one_attempt)


def pruning_that_leaves_no_trace(patch):
    """Bug 34."""
    patch.setattr(Tombstone, "of", lambda row: None)


def a_stream_that_skips_without_a_word(patch):
    """Bug 563."""
    patch.setattr(Sequencer, "would_skip", lambda *_: False)


def a_410_with_another_outcome(patch):
    of = Tombstone.of
    patch.setattr(Tombstone, "of", lambda row: (one := of(row)) and one._replace(kind=OutcomeKind.CANCELLED))


_PRUNING = FIRST_PRUNING_SEED - FIRST_HARSH_SEED

BUGS = {  # the clauses that give each away, and where to start looking
    a_drain_that_one_station_saves: ({"drain undone"}, 162),
    a_bare_write_that_is_taken_for_new: ({"picked up", "wrong chute", "unasked cancel", "404 undone"}, 93),
    pruning_that_leaves_no_trace: ({"saved again", "forgotten"}, _PRUNING + 6),
    a_stream_that_skips_without_a_word: ({"skipped"}, _PRUNING + 6),
    a_410_with_another_outcome: ({"goes back"}, _PRUNING + 6),
    a_list_that_asks_no_quorum: ({"goes back"}, 3),
    a_repeat_that_asks_no_quorum: ({"goes back"}, 261),
    a_mirror_that_asks_no_quorum: ({"goes back"}, 3),
    earlier_attempts_for_which_no_quorum_is_asked: ({"goes back"}, 25),
}


@pytest.mark.parametrize("plant", BUGS, ids=lambda plant: plant.__name__)
def test_the_fuzzer_catches(plant):
    signs, first = BUGS[plant]
    for seed in range(FIRST_HARSH_SEED + first, FIRST_HARSH_SEED + first + MOST_SEEDS):
        if not draw_any_case(seed).has_deadline:
            continue  # it may run for hours
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            clauses = {failure.clause for failure in run_trial(seed, STRATEGY, late_copies=True).failures}
        if clauses & signs:
            assert not run_trial(seed, STRATEGY, late_copies=True).failures, "it fails without the bug too"
            return
    pytest.fail(f"not caught in {MOST_SEEDS} seeds")


def small_seed(first, suits):
    cases = ((seed, draw_any_case(seed)) for seed in count(first))
    small = ((seed, case) for seed, case in cases if case.scenario.fleet.robots <= 3 and case.has_deadline)
    return next(seed for seed, case in small if len(case.floor.inducts) <= 2 and suits(case))


def test_a_campaign_adds_them_and_earlier_seeds_keep_their_cases():
    assert with_harsh_cases(range(7)) == [*range(7), FIRST_HARSH_SEED + 2, FIRST_PRUNING_SEED + 6]
    for seed in (0, FIRST_HARSH_SEED - 1):
        case = draw_any_case(seed)
        assert (case.scenario, case.config) == (draw_case(seed).scenario, draw_case(seed).config)
        assert case.has_deadline and not case.cross_examined


def test_cases_have_long_floors_fleets_that_die_and_crowds():
    cases = [draw_any_case(first + n) for first in (FIRST_HARSH_SEED, FIRST_AUCTION_SEED) for n in range(40)]
    assert any(case.floor.width > 100 for case in cases)
    assert any(case.scenario.fleet.robots > 30 for case in cases)
    assert any(
        (fault.kind, fault.target, fault.for_s, fault.count)
        == ("crash", "robot", None, scenario.fleet.robots)
        for scenario in (case.scenario for case in cases)
        for fault in scenario.fault
    )


def test_a_client_that_only_follows_the_stream_learns_every_outcome():
    trial = run_trial(small_seed(FIRST_HARSH_SEED, lambda case: not case.config.client.polls), STRATEGY)
    assert not trial.failures and not trial.overran
    assert trial.reached["answer: stream"] and "answer: list" not in trial.reached


def test_a_changed_site_with_clocks_far_apart_is_judged_on_every_promise():
    seed = small_seed(FIRST_AUCTION_SEED, lambda case: case.ages_s and changes_the_site(case))
    trial = run_trial(seed, STRATEGY, site_changes=True)
    assert not trial.failures and trial.reached["logical clock: far ahead"]
    assert {what[0] for what in trial.judged} == set("1234568")


def test_a_site_whose_radio_key_changes_is_judged_on_every_promise():
    trial = run_trial(FIRST_NEW_KEY_SEED + 84, STRATEGY, site_changes=True)
    assert not trial.failures and trial.reached["site operator: change the radio's key"]
    assert trial.reached["radio_forged"] and {what[0] for what in trial.judged} == set("1234568")


def test_a_seed_that_is_run_on_fails_if_a_task_never_ends(monkeypatch):
    monkeypatch.setattr("skerry_testbed.fuzz.trial.RUN_ON_S", 20.0)
    monkeypatch.setattr(HandoverControl, "load", lambda self, now, halted: now + 1)
    trial = run_trial(small_seed(0, lambda case: True), STRATEGY, run_on=True)
    assert trial.failures[0].clause == "never ends"


@pytest.mark.parametrize(
    ("at_the_usual_end", "run_on", "figures"),
    [
        (["no outcome"], [], "1 were open at their usual end, and 0 never ended"),
        ([], ["never ends"], "1 were open at their usual end, and 1 never ended"),  # a flat fleet
    ],
)
def test_a_campaign_holds_a_seed_to_both_ends(monkeypatch, at_the_usual_end, run_on, figures):
    def trial(seed, strategy, *_, **options):
        clauses = run_on if options.get("run_on") else at_the_usual_end
        return Trial(
            seed, [Failure(clause, "a story") for clause in clauses], {}, {}, 1, 1, True, overran=True
        )

    module = import_module("skerry_testbed.fuzz.campaign")
    monkeypatch.setattr(module, "run_trial", trial)
    monkeypatch.setattr(module, "Pool", lambda *_: ThreadPool(1))
    result = CliRunner().invoke(skerry, ["fuzz", "--seeds", "1"])
    assert result.exit_code == 1 and figures in result.output
    assert ("--run-on" in result.output) == bool(run_on)


def test_a_full_ledger_excuses_only_the_503s_of_its_own_time(monkeypatch):
    monkeypatch.setattr(Readiness, "obstacle", lambda self: "it would rather not")
    seed = small_seed(FIRST_PRUNING_SEED, lambda case: "rows_max" in case.config.induct)
    assert "needless 503" in {failure.clause for failure in run_trial(seed, STRATEGY).failures}


def test_an_operator_who_confirms_plans_hides_no_station_that_never_does_so_itself(monkeypatch):
    monkeypatch.setattr(PlanConfirmation, "on_heard", lambda *_: None)
    seed = small_seed(FIRST_HARSH_SEED, lambda case: True)
    assert "needless wait" in {failure.clause for failure in run_trial(seed, STRATEGY).failures}
