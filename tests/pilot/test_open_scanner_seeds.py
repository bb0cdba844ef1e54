"""Open bugs of vehicles with scanners that a fuzz seed shows."""

import dataclasses

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry_testbed.fuzz import trial
from tests.known_issues import expect, known_issue


@pytest.mark.full
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(37400236, marks=known_issue(2501, "a robot that starts out of range crawls")),
        pytest.param(37278044, marks=known_issue(2500, "vehicles creep and wait at oblique junctions")),
    ],
)
def test_the_seed_keeps_promise_7(seed, monkeypatch):
    """Only some histories of a case show its bug. The first is the seed's own."""
    case = trial.draw_any_case(seed)
    for draw in range(4):
        drawn = dataclasses.replace(case, scenario=replace(case.scenario, seed=seed + draw))
        monkeypatch.setattr(trial, "draw_any_case", lambda _, drawn=drawn: drawn)
        failures = trial.run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures
        assert {failure.clause for failure in failures} <= {"long stand"}
        expect(not failures, failures)
