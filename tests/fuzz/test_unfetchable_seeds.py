"""Two cases in which no robot fetches some parcels. They are kept as their seeds once drew them."""

from pathlib import Path

import pytest
from msgspec import json
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.floors.floor import map_text, parse_floor
from skerry_testbed.fuzz import trial
from skerry_testbed.fuzz.random_scenario import HASTY, Case
from skerry_testbed.world.scenario import FaultSpec, Scenario

LINES = Path(__file__).with_name("unfetchable_cases.jsonl").read_bytes().splitlines()
LONGEST_WAIT_S = 9100
NO_ROBOT = "outcome: undeliverable (no_robot)"


def run_to_the_end(line: bytes, monkeypatch: pytest.MonkeyPatch, *more: FaultSpec):
    scenario, rows, is_rash = json.decode(line, type=tuple[Scenario, list[str], bool])
    scenario = replace(scenario, drain_s=LONGEST_WAIT_S, fault=(*scenario.fault, *more))
    case = Case(scenario, parse_floor(map_text(rows)), HASTY, is_rash)
    monkeypatch.setattr(trial, "draw_any_case", lambda _: case)
    result = trial.run_trial(scenario.seed, STRATEGY, site_changes=True, late_copies=True)
    assert (result.failures, result.settled) == ([], True)
    return result


@pytest.mark.full
def test_every_task_gets_an_outcome_in_case_31014909(monkeypatch: pytest.MonkeyPatch) -> None:
    """Whether its last two robots get stuck depends on timing, so a second run kills them too."""
    run_to_the_end(LINES[0], monkeypatch)
    the_last_two = FaultSpec(at_s=16.0, kind="crash", count=2)
    assert run_to_the_end(LINES[0], monkeypatch, the_last_two).reached[NO_ROBOT]


@pytest.mark.full
def test_every_task_gets_an_outcome_in_case_31017434(monkeypatch: pytest.MonkeyPatch) -> None:
    assert run_to_the_end(LINES[1], monkeypatch).reached[NO_ROBOT]
