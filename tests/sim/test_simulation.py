import os
import subprocess
import sys
from pathlib import Path

import pytest

from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.checker import judge
from skerry_testbed.history import events
from skerry_testbed.sim import simulate
from skerry_testbed.world.scenario import read_scenario

SOURCE = Path(__file__).parents[2] / "src"
MAP = "type octile\nheight 4\nwidth 14\nmap\nE.....E......E\n...@@@@@@@....\n..............\n.S..........S.\n"
SCENARIO = """
duration_s = 20
floor.map = "corner.map"
fleet = {robots = 5, handling_s = 1.0}
clocks = {skew_s = 100, drift_ppm = 500}
load = [{per_hour = 2000}]
fault = [
    {at_s = 3, kind = "split", count = 2, for_s = 6},
    {at_s = 8, kind = "crash", when = "carrying", for_s = 4, disk = "empty"},
    {at_s = 10, kind = "crash", target = "induct", when = "busiest", for_s = 2, disk = "old"},
    {at_s = 12, kind = "pause", target = "eject", for_s = 2},
    {at_s = 17, kind = "wire_cut", for_s = 2},
]
"""


@pytest.fixture
def scenario(tmp_path):
    (tmp_path / "corner.map").write_text(MAP)
    (tmp_path / "corner.toml").write_text(SCENARIO)
    return tmp_path / "corner.toml"


def skerry(*words, hash_seed="0"):
    env = os.environ | {"PYTHONPATH": str(SOURCE), "PYTHONHASHSEED": hash_seed}
    command = [sys.executable, "-m", "skerry", *map(str, words)]
    return subprocess.run(command, env=env, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("strategy", ["auction", "cbba", "central"])
def test_every_strategy_delivers_every_parcel_through_faults(scenario, strategy):
    history = simulate(read_scenario(scenario), any_strategy(strategy))
    assert not judge(history).violations
    tasks = sorted(event.task for event in history.of(events.Submit))
    assert tasks == sorted(drop.task for drop in history.of(events.Drop) if drop.at) != []
    assert len(history.of(events.Down)) == len(history.of(events.Up)) == 3


def test_a_run_that_is_cut_short_says_so(scenario):
    (end,) = simulate(read_scenario(scenario), any_strategy("central"), drain_s=0).of(events.End)
    assert not end.drained


def test_one_seed_gives_one_history_byte_for_byte(scenario, tmp_path):
    histories = []
    for hash_seed in ("1", "2"):
        out = tmp_path / hash_seed
        done = skerry("sim", scenario, "--out", out, "--seed", 5, hash_seed=hash_seed)
        assert done.returncode == 0, done.stdout + done.stderr
        assert (out / "report.html").is_file()
        histories.append({path.name: path.read_bytes() for path in (out / "history").iterdir()})
    assert histories[0] == histories[1] != {}


def test_bad_input_is_status_2_and_no_traceback(scenario, tmp_path):
    scenario.write_text("[radio]\nloss = 2")
    done = skerry("sim", scenario, "--out", tmp_path)
    assert (done.returncode, done.stderr) == (2, f"skerry: {scenario}: radio.loss: expected float <= 1.0\n")


@pytest.mark.parametrize("strategy", ["auction", "cbba", "central"])
def test_a_fault_that_aims_at_claimants_spares_no_strategy(scenario, strategy):
    crash = '{at_s = 3, kind = "crash", when = "claiming", count = 2, for_s = 2}'
    scenario.write_text(f"{SCENARIO.split('fault')[0]}burst = [{{at_s = 1, tasks = 12}}]\nfault = [{crash}]")
    (fault,) = simulate(read_scenario(scenario), any_strategy(strategy), drain_s=0).of(events.Fault)
    assert len(fault.nodes) == 2


def test_every_frame_is_charged_its_overhead(scenario):
    traffic = simulate(read_scenario(scenario), any_strategy("auction"), drain_s=0).of(events.Traffic)
    robot_frames, odd_bytes = divmod(sum(t.robot_air_bytes - t.robot_tx_bytes for t in traffic), 60)
    assert odd_bytes == 0
    assert 0 < robot_frames < sum(t.frames_sent for t in traffic)


@pytest.mark.parametrize(
    ("at_s", "disk", "notes"),
    [(59, "old", 1), (59, "backup", 1), (61, "old", 0), (59, "kept", 0), (59, "empty", 0)],
)
def test_only_a_backup_from_before_the_first_write_is_noted_as_empty(scenario, at_s, disk, notes):
    """Bug 1781. The note excuses a wait. An old disk goes back by 60 s."""
    fault = f'{{at_s = {at_s}, kind = "crash", target = "induct", for_s = 1, disk = "{disk}"}}'
    scenario.write_text(f'duration_s = 63\nfloor.map = "corner.map"\nfleet.robots = 1\nfault = [{fault}]\n')
    history = simulate(read_scenario(scenario), any_strategy("auction"))
    (crash,) = history.of(events.Down)
    noted = [(note.node, note.t) for note in history.of(events.Note) if note.what == "backup_is_empty"]
    assert noted == [(crash.node, crash.t)] * notes
