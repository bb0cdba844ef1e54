"""0 is only for a whole run that kept its promises, and 1 only for a broken promise or a refusal."""

import errno
import json
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from skerry.cli import main
from skerry_testbed.dashboard.promise_status import PromiseMonitor
from skerry_testbed.history import FileWriter
from skerry_testbed.history.events import End, Handover, Note
from skerry_testbed.history.integrity import note_failure
from skerry_testbed.machine import run_folder
from tests.checker.story import Story
from tests.process.tiny_floor import scenario_in


def skerry(*words: object) -> object:
    with pytest.MonkeyPatch.context() as patch, pytest.raises(SystemExit) as ended:
        patch.setattr(sys, "argv", ["skerry", *map(str, words)])
        main()
    return ended.value.code


@pytest.mark.parametrize(
    "damage",
    [
        pytest.param(lambda data: data[:-1], id="cut"),
        pytest.param(lambda data: data + b"\x09\x00", id="longer"),
        pytest.param(lambda data: data.replace(b"token-a", b"token-b"), id="changed"),
    ],
)
def test_a_damaged_history_gets_no_verdict(tmp_path, capsys, damage):
    path = Story().delivered().add(Note(0, "started", {}, t=1)).save(tmp_path) / "history/story.0.events"
    path.write_bytes(damage(path.read_bytes()))
    assert skerry("check", tmp_path) == skerry("compare", tmp_path, "--out", tmp_path) == 3
    assert "No promise was broken" not in capsys.readouterr().out
    assert "none broken" not in (tmp_path / "report.html").read_text()
    assert json.loads((tmp_path / "report.json").read_text())["promises_kept"] is None


@pytest.mark.parametrize("name", ["robot-0.0.events", "checksums.json"])
def test_a_history_that_lacks_a_file_gets_no_verdict(tmp_path, name):
    FileWriter(tmp_path, "robot-0", float).close()
    (Story().delivered().save(tmp_path) / "history" / name).unlink()
    assert skerry("check", tmp_path) == 3


def test_a_history_with_no_end_gets_no_verdict(tmp_path):
    assert skerry("check", Story().delivered().without(End).save(tmp_path)) == 3


def test_a_promise_that_broke_in_a_failed_run_is_still_broken(tmp_path):
    Story().delivered().add(Handover("a", 1, "another", t=6)).save(tmp_path)
    note_failure(tmp_path, "machine-1", "robot-7 failed")
    assert skerry("check", tmp_path) == 1


def test_the_replay_of_a_damaged_history_shows_no_promise_as_kept(tmp_path):
    (Story().delivered().save(tmp_path) / "history/checksums.json").write_text('{"lost": 0}')
    monitor = PromiseMonitor(tmp_path)
    monitor._judge(None)
    assert not monitor._report.promises and "NO VERDICT" in monitor._report.note


def test_a_node_that_raises_in_a_fuzz_seed_fails_the_run_and_breaks_no_promise(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.eject.node.EjectNode.step", Mock(side_effect=KeyError))
    assert skerry("fuzz", "--seed", 1, "--out", tmp_path) == 3


@pytest.mark.parametrize("command", ["run", "up", "sim", "demo", "fuzz", "gather"])
def test_a_folder_that_is_not_a_run_s_or_is_in_use_is_left_alone(tmp_path, capsys, command):
    out = tmp_path / "out"
    words = {"demo": ["--out"], "fuzz": ["--seed", 1, "--out"], "gather": []}
    arguments = words.get(command, [scenario_in(tmp_path, "duration_s = 1"), "--out"])
    with run_folder.locked(out):
        (out / "history").mkdir()
        (out / "history/thesis.tex").touch()
        assert skerry(command, *arguments, out) == 2
        assert "another run is using it" in capsys.readouterr().err
    (out / run_folder.MARK).unlink()
    assert skerry(command, *arguments, out) == 2
    assert "not marked as a run's folder" in capsys.readouterr().err
    assert {path.name for path in out.rglob("*")} == {"history", "thesis.tex"}


def test_a_run_that_fails_leaves_no_earlier_run_s_verdict(tmp_path, monkeypatch):
    words = "sim", scenario_in(tmp_path, "duration_s = 1"), "--out", tmp_path / "out"
    assert skerry(*words) == skerry(*words) == 0
    monkeypatch.setattr("skerry_testbed.sim.Simulation.run", Mock(side_effect=KeyboardInterrupt))
    assert skerry(*words) == 3
    assert not list(tmp_path.glob("out/report.*"))


@pytest.mark.parametrize(
    "error", [KeyboardInterrupt(), KeyError(), OSError(errno.ENOSPC, "full"), OSError(errno.EPIPE, "closed")]
)
def test_whatever_is_unexpected_is_status_3(tmp_path, monkeypatch, error):
    monkeypatch.setattr("skerry_testbed.cli.check.conclude", Mock(side_effect=error))
    assert skerry("check", tmp_path) == 3


def test_a_bad_value_or_seed_is_status_2(tmp_path: Path, capsys):
    scenario, out = scenario_in(tmp_path, tables="accel_m_s2 = -1.0"), ("--out", tmp_path / "out")
    assert skerry("sim", scenario, *out) == 2
    assert "fleet.accel_m_s2: expected float >= 0" in capsys.readouterr().err
    assert skerry("sim", scenario_in(tmp_path, f"seed = {2**64}"), *out) == 2
    assert skerry("sim", scenario_in(tmp_path), "--seed", 2**64, *out) == 2
    assert skerry("fuzz", "--seed", 2**64, *out) == 2
