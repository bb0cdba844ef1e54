import json
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from skerry.cli import skerry
from skerry_testbed.history.events import (
    Drain,
    Fault,
    FaultEnd,
    Handover,
    Lag,
    Refuse,
    Setup,
    Submit,
    Traffic,
    Usage,
)
from skerry_testbed.report import conclude
from tests.checker.story import EJECT, INDUCT, Story


def run_of(strategy: str = "auction", seed: int = 1, wait_s: float = 4) -> Story:
    setup = Setup("tiny", seed, strategy, "run", 3, ["E.S"], scenario={"name": "<tiny>"}, t=0)
    return Story().add(setup).delivered("a", wait_s=wait_s).delivered("b", t=50, wait_s=1)


def test_a_run_s_three_reports(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    story = run_of().add(Submit("c", INDUCT, EJECT, t=9), Refuse("c", 503, t=39))
    story.add(Drain(INDUCT, True, t=8))
    story.add(Usage(200, "robot", 3, 100, 12, t=200), Lag([1, 50], [9, 1], t=9))
    story.add(Traffic(200, 6000, robot_air_bytes=15_000, t=200))
    story.add(Fault(1, "split", [0], 2, t=60), FaultEnd(1, t=70))
    assert conclude(story.save(tmp_path)) == 0

    report = json.loads((tmp_path / "report.json").read_text())
    costs = [report[key] for key in ("cores", "robot_pss_mb", "robot_tx_bytes_s", "emulator_lag_p99_ms")]
    assert costs == [0.5, 4, 10, 50]
    assert report["robot_air_bytes_s"] == 25
    assert report["belt_wait_s"] == {"count": 3, "infinite": 1, "p50": 4, "p99": "inf", "max": "inf"}
    summary, page = capsys.readouterr().out, (tmp_path / "report.html").read_text()
    assert summary.startswith("THE EMULATOR FELL BEHIND")
    assert "split at 60 s hit 1 of 2" in summary
    assert page.index("FELL BEHIND") < page.index("<h1>")
    assert "http" not in page.replace("data:image/svg+xml;base64,", "\0").split("\0")[0]
    assert "<tiny>" not in page


def test_check_s_exit_status(tmp_path: Path) -> None:
    story = run_of().add(Handover("a", 1, "another", t=6))
    result = CliRunner().invoke(skerry, ["check", str(story.save(tmp_path))])
    assert result.exit_code == 1
    assert "promise 2 (twice) at 6.000 s: a: handed to robot-0 at 5.000 s, and to robot-1" in result.output


def test_a_run_with_no_parcels_has_a_report(tmp_path: Path) -> None:
    assert conclude(Story().save(tmp_path)) == 0


def test_history_prints_the_documented_lines_in_time_order(tmp_path: Path) -> None:
    result = CliRunner().invoke(skerry, ["history", str(run_of().save(tmp_path))])
    lines = [json.loads(line) for line in result.stdout.splitlines()]
    assert [line["t"] for line in lines] == sorted(line["t"] for line in lines)
    assert {"t": 0, "ev": "groups", "groups": [["robot-0", "robot-1", "robot-2", "induct-0"]]} in lines
    assert {"t": 5.1, "ev": "view", "node": "robot-2", "task": "a", "claimant": None} in lines
    assert {"t": 15, "ev": "drop", "task": "a", "robot": "robot-0", "at": "eject-0", "position": 0} in lines


def test_compare_pools_seeds_and_needs_no_history(tmp_path: Path) -> None:
    stories = [run_of(seed=1, wait_s=6), run_of(seed=2, wait_s=9), run_of("central", wait_s=3)]
    runs = [story.save(tmp_path / str(place)) for place, story in enumerate(stories)]
    for run in runs:
        conclude(run)
        shutil.rmtree(run / "history")
    result = CliRunner().invoke(skerry, ["compare", *map(str, runs), "--out", str(tmp_path)])
    assert result.exit_code == 0
    assert ["against", "central", "3.00", "x", "1.00", "x"] in [
        row.split() for row in result.output.split("\n")
    ]
    pooled = json.loads((tmp_path / "compare.json").read_text())["tiny"]["auction"]["belt_wait_s"]
    assert (pooled["count"], pooled["p50"], pooled["p99"]) == (4, 1, 9)
