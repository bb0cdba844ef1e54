"""Sorting with real processes: the sensor, the client's drain and its lists all cross real sockets."""

import json
import signal
from pathlib import Path

import pytest

from skerry_testbed.history import read_history
from skerry_testbed.history.json_lines import lines
from skerry_testbed.report import conclude
from tests.process.tiny_floor import Command, eventually, scenario_in

SORTING = """oversize_share = 0.5
[stations]
belt = "fifo"
[chutes]
per_destination = 2
holds = 2
empty_s = [0.5, 1]
[[burst]]
at_s = 3
tasks = 6
oversize_share = 0.5
[[fault]]
at_s = 1
kind = "drain"
nodes = ["eject-0"]
"""


@pytest.mark.main_job
def test_a_run_sorts_to_chutes_that_fill_and_are_drained(tmp_path: Path) -> None:
    with Command("run", scenario_in(tmp_path, "duration_s = 4", SORTING), tmp_path / "out") as run:
        assert run.finish() == 0
    report = json.loads((run.out / "report.json").read_text())
    assert (report["delivered"], report["promises"][-1]["promise"]) == (6, 8)
    assert set(report["belt_wait_by_requirement_s"]) == {"none", "oversize"}
    history = list(map(json.loads, lines(read_history(run.out))))

    def seen(ev: str, *keys: str) -> list[tuple[object, ...]]:
        return [tuple(line[key] for key in keys) for line in history if line["ev"] == ev]

    assert list(seen("start", "capabilities")[0][0].values()) == [["oversize"]] * 3
    assert (["eject-0", "eject-1"], ["oversize"]) in seen("submit", "ejects", "requires")
    assert {("eject-1", True), ("eject-1", False)} <= set(seen("chute", "eject", "full"))
    assert seen("drain", "node", "on") == [("eject-0", True)]


def test_an_outside_clients_parcel_may_go_down_its_overflow(tmp_path: Path) -> None:
    with Command("up", scenario_in(tmp_path), tmp_path / "out") as up:
        assert up.ask("control", "POST", "/v1/faults", {"kind": "full", "nodes": ["eject-0"]}).is_success
        task = {"id": "X", "eject": ["eject-0"], "overflow": "eject-1"}
        eventually(lambda: up.ask("induct-0", "POST", "/v1/tasks", task).is_success)
        eventually(lambda: up.ask("control", "GET", "/v1/fleet").json().get("delivered"))
        up.process.send_signal(signal.SIGINT)
        assert up.finish() == 0
    assert conclude(up.out) == 0
    chutes = json.loads((up.out / "report.json").read_text())["chutes"]
    assert (chutes["eject-0"]["times_full"], chutes["eject-1"]["deliveries"]) == (1, 1)
