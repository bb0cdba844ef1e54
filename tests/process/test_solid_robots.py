"""Solid robots as real processes."""

import json
from math import dist
from pathlib import Path

from skerry.floors.floor import map_text
from skerry_testbed.history import events, read_history
from skerry_testbed.history.json_lines import hold_lines
from skerry_testbed.history.pose_lines import pose_lines
from tests.process.tiny_floor import Command

ROWS = ["..............", "......E.......", *[".............."] * 4, "......S.......", ".............."]
SCENARIO = """
duration_s = 6
floor.map = "room.map"
fleet = { robots = 1, speed_m_s = [5.0, 5.0], handling_s = 0.3 }
traffic = { sense_s = 0.05, line = 3, tow_s = 1 }
burst = [{ at_s = 3, tasks = 2 }]
fault = [{ at_s = 1, kind = "pause", nodes = ["robot-0"], for_s = 4 }]
"""


def scenario_in(folder: Path) -> Path:
    (folder / "room.map").write_text(map_text(ROWS))
    (folder / "room.toml").write_text(SCENARIO)
    return folder / "room.toml"


def test_one_robot_is_towed_comes_back_and_delivers(tmp_path: Path) -> None:
    with Command("run", scenario_in(tmp_path), tmp_path / "out") as run:
        assert run.finish() == 0
    report, history = json.loads((run.out / "report.json").read_text()), read_history(run.out)
    assert (report["delivered"], report["overlaps"], report["long_stands"]) == (2, 0, 0)
    assert (report["promises"][6]["status"], report["promises"][6]["not_judged"]) == ("kept", "")
    lines = list(map(json.loads, hold_lines(history)))
    assert [line["ev"] for line in lines].count("tow") == len(history.of(events.Tow)) == 1
    assert [line["cell"] for line in lines if line["ev"] == "hold"].count([6, 6]) >= 2


def test_a_vehicle_with_a_scanner_is_towed_comes_back_and_delivers(tmp_path: Path) -> None:
    slower = SCENARIO.replace("[5.0, 5.0]", "[2.5, 2.5]")  # its scanner may not more than halve its speed
    (scenario := scenario_in(tmp_path)).write_text(f"{slower}scanner = {{ brake_m_s2 = 10.0 }}")
    with Command("run", scenario, tmp_path / "out") as run:
        assert run.finish() == 0
    report = json.loads((run.out / "report.json").read_text())
    assert (report["delivered"], report["contacts"], report["protective_stops"]) == (2, 0, 0)
    assert (report["promises"][-1]["status"], report["promises"][-1]["not_judged"]) == ("kept", "")
    places = [(line["x"], line["y"]) for line in map(json.loads, pose_lines(read_history(run.out)))]
    assert min(dist(place, (6, 6)) for place in places) <= 0.021
