"""A robot with two load positions, on a site of real processes."""

import json
import signal
import sys
from pathlib import Path

import pytest

from tests.runtime.bench import bench, eventually

CHUTES = {"A": "eject-0", "B": "eject-1"}
STEPS = {
    "2 lifts, 2 aboard, pick",
    "2 lifts, 2 aboard, idle",
    "2 lifts, 2 aboard, hold",
    "3 lifts, 2 aboard, drop",
    "4 lifts, 1 aboard, drop",
}


@pytest.mark.full
@pytest.mark.parametrize("when", ["before", "after"])
def test_both_parcels_reach_their_chutes_though_the_robot_is_killed_at_each_write_of_its_deck(tmp_path, when):
    with bench(tmp_path, inducts=1, ejects=2) as site:
        with site.editing("site") as plan:
            plan["nodes"]["robot-0"]["load_positions"] = 2
        site.start("induct-0", "eject-0", "eject-1")
        site.await_ready()
        assert all(site.submit(task, chute).status_code == 201 for task, chute in CHUTES.items())
        robot = [sys.executable, str(Path(__file__).with_name("dying_robot.py")), when]

        def outcomes():
            if (process := site.running.get("robot-0")) is None or process.poll() == -signal.SIGKILL:
                site.spawn("robot-0", [*robot, str(site.folder / "robot-0.toml")])
            states = [
                site.http.get(f"{site.urls['induct-0']}/v1/tasks/{task}").json()["state"] for task in CHUTES
            ]
            return {"waiting", "claimed", "picked_up"}.isdisjoint(states) and states

        assert eventually(outcomes, within_s=300) == ["delivered", "delivered"]
        site.kill("robot-0")
        assert set((site.folder / "steps.txt").read_text().splitlines()) >= STEPS
        lines = [json.loads(line) for line in site.log("robot-0").splitlines()]
        assert not [line for line in lines if line["ev"] == "deck_not_true"]
