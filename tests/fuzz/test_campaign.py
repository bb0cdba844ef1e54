import re
from importlib import import_module
from multiprocessing.pool import ThreadPool

import pytest
from click.testing import CliRunner

from skerry.auction import STRATEGY
from skerry.cli import skerry
from skerry.robot import RobotNode
from skerry_testbed.baselines.central import STRATEGY as CENTRAL
from skerry_testbed.fuzz import CampaignTotals, campaign, run_trial
from skerry_testbed.fuzz.backup_operator import restores_backups
from skerry_testbed.fuzz.chute_cases import CHUTE_SEEDS, draw_chute_case
from skerry_testbed.fuzz.random_scenario import draw_case
from skerry_testbed.fuzz.site_operator import changes_the_site
from skerry_testbed.fuzz.trial import Failure, Trial
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.node_process import NodeFailed
from skerry_testbed.world.scenario import FaultKind

RARE_PATHS = (
    "down: induct crash, disk old",
    "down: induct crash, disk empty",
    "power cut at a port: induct disk",
    "power cut at a port: induct belt",
    "power cut at a port: eject chute",
    "failed commit: induct",
    "operator: drain",
    "operator: retire",
    "outcome: cancelled",
    "outcome: undeliverable (carrier_lost)",
    "outcome: undeliverable (unconfirmed)",
    "refused: 429",
    "refused: 503",
    "cancel_too_late",
    "barcode: at a second station",
    "barcode: again, while the last attempt is kept",
    "barcode: again, after the last attempt was pruned",
    "parcel_redirected",
    "redirect: 409",
    "fenced",
    "voided_token",
)


def tally_of(seeds, jobs):
    tally = CampaignTotals()
    for trial in campaign(seeds, STRATEGY.name, jobs):
        assert not trial.failures, f"skerry fuzz --seed {trial.seed}"
        tally.add(trial)
    return tally


@pytest.mark.main_job
def test_a_small_fixed_sample_passes_and_every_promise_was_judged():
    tally = tally_of(range(12), jobs=2)
    assert {what[0] for what, count in tally.judged.items() if count} >= set("12346")


@pytest.mark.full
def test_a_larger_fixed_sample_passes_and_reaches_the_rare_paths():
    tally = tally_of([*range(200), *CHUTE_SEEDS[:10]], jobs=4)
    assert not [path for path in RARE_PATHS if not tally.reached[path]]
    assert all(tally.judged.values())


def test_cases_cover_every_fault_and_small_sites():
    cases = [*map(draw_case, range(100)), *map(draw_chute_case, CHUTE_SEEDS[:10])]
    of_ghosts = set(FaultKind.__args__) - {"blocked"}
    assert {fault.kind for case in cases for fault in case.scenario.fault} == of_ghosts
    assert {len(case.floor.inducts) for case in cases} == {1, 2, 3, 4, 5, 6, 7}


def test_a_failure_prints_the_command_that_replays_it(monkeypatch, tmp_path):
    def trials(seeds, strategy, jobs, site_changes, late_copies):
        return [run_trial(seeds[0], STRATEGY, site_changes=site_changes, late_copies=late_copies)]

    monkeypatch.setattr(RobotNode, "on_dock", lambda self, message, now: 1 / 0)
    monkeypatch.setattr("skerry_testbed.cli.fuzz.campaign", trials)
    found = CliRunner().invoke(skerry, ["fuzz", "--first", "3", "--seeds", "1"])
    story, command = re.search(r"FAILED seed 3: (.*)\n +replay: skerry (.*)", found.output).groups()
    replayed = CliRunner().invoke(skerry, [*command.split(), "--out", str(tmp_path)])
    assert found.exit_code == replayed.exit_code == 3
    assert "ZeroDivisionError" in story and story in replayed.output


def test_central_is_fuzzed_without_a_site_operator_since_its_link_carries_no_plans(tmp_path):
    seed = next(seed for seed in range(100) if changes_the_site(draw_case(seed)))
    arguments = ["fuzz", "--seed", str(seed), "--strategy", "central", "--out", str(tmp_path)]
    assert CliRunner().invoke(skerry, arguments).exit_code == 0


@pytest.mark.parametrize(
    ("clauses", "central_clauses", "central_settles", "apart"),
    [
        (["no outcome"], ["no outcome"], False, True),
        (["no outcome"], [], False, True),  # central ran every robot flat
        (["no outcome"], [], True, False),
        (["no outcome"], ["exception"], False, False),
        (["no outcome", "lost"], ["no outcome"], False, False),
    ],
)
@pytest.mark.parametrize("is_replayed", [False, True])
def test_open_tasks_are_counted_apart_only_if_central_leaves_some_too(
    monkeypatch, tmp_path, is_replayed, clauses, central_clauses, central_settles, apart
):
    def trial(seed, strategy, *_, **__):
        found, settled = (clauses, False) if strategy is STRATEGY else (central_clauses, central_settles)
        return Trial(seed, [Failure(clause, "a story") for clause in found], {}, {}, 1.0, 1.0, settled)

    module = import_module("skerry_testbed.fuzz.campaign")
    monkeypatch.setattr(module, "run_trial", trial)
    monkeypatch.setattr(module, "Pool", lambda *_: ThreadPool(1))
    monkeypatch.setattr(import_module("skerry_testbed.cli.fuzz"), "run_trial", trial)
    monkeypatch.setattr(import_module("skerry_testbed.cli.fuzz"), "seal", lambda out: None)
    which = ["--seed", "0", "--out", str(tmp_path)] if is_replayed else ["--seeds", "1"]
    result = CliRunner().invoke(skerry, ["fuzz", *which])
    assert result.exit_code == 1 and ("FAILED" in result.output) != apart
    assert (
        "seed 0" * (not is_replayed) + ": a story"
    ) in result.output and "0 of 1 seeds passed" in result.output
    assert ("1 more left tasks open" in result.output) == apart


def test_central_gets_the_longer_load_of_a_seed_whose_site_is_rebuilt(monkeypatch):
    scenarios = []

    def run(simulation, **_):
        scenarios.append(simulation.fleet_setup.scenario)
        raise NodeFailed("seen enough")

    monkeypatch.setattr(Simulation, "run", run)
    seed = next(seed for seed in range(100) if restores_backups(draw_case(seed)))
    for strategy in (STRATEGY, CENTRAL):
        run_trial(seed, strategy, site_changes=True)
    assert scenarios[0] == scenarios[1] != draw_case(seed).scenario
