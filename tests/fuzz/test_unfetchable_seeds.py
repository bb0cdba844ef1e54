"""Two cases in which no robot fetches some parcels. They are kept as their seeds once drew them."""

from pathlib import Path

import pytest
from msgspec import json
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.floors.floor import map_text, parse_floor
from skerry_testbed.fuzz import trial
from skerry_testbed.fuzz.random_scenario import HASTY, Case
from skerry_testbed.world.scenario import Scenario

LINES = Path(__file__).with_name("unfetchable_cases.jsonl").read_bytes().splitlines()
LONGEST_WAIT_S = 9100


@pytest.mark.full
@pytest.mark.parametrize("line", LINES, ids=["31014909", "31017434"])
def test_every_task_gets_an_outcome(line: bytes, monkeypatch: pytest.MonkeyPatch) -> None:
    scenario, rows, is_rash = json.decode(line, type=tuple[Scenario, list[str], bool])
    case = Case(replace(scenario, drain_s=LONGEST_WAIT_S), parse_floor(map_text(rows)), HASTY, is_rash)
    monkeypatch.setattr(trial, "draw_any_case", lambda _: case)
    result = trial.run_trial(scenario.seed, STRATEGY, site_changes=True, late_copies=True)
    assert (result.failures, result.settled) == ([], True)
    assert result.reached["outcome: undeliverable (no_robot)"]
