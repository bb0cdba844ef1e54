"""Two cases in which no robot can fetch some parcels. They are run on until `no_robot_s` has passed."""

import dataclasses

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry_testbed.fuzz import trial
from skerry_testbed.fuzz.random_scenario import draw_case


@pytest.mark.parametrize("seed", [31014909, 31017434])
def test_every_task_gets_an_outcome(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    case = draw_case(seed)
    case = dataclasses.replace(case, scenario=replace(case.scenario, drain_s=9100))
    monkeypatch.setattr(trial, "draw_case", lambda _: case)
    result = trial.run_trial(seed, STRATEGY, site_changes=True, late_copies=True)
    assert (result.failures, result.settled) == ([], True)
    assert result.reached["outcome: undeliverable (no_robot)"]
