"""`skerry layout`."""

import os
import re
import subprocess
import sys
from xml.etree import ElementTree

import pytest
from click.testing import CliRunner

from skerry.cli import skerry
from skerry.floors.floor import map_text
from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput
from tests.layout.test_any_floor import SCENARIOS

ROWS = [
    "............@@@........@@@@",
    "...E........@@@........@@@@",
    "............@@@........@@@@",
    "............@@@...........S",
    ".......................@@@@",
    "............@@@........@@@@",
    "............@@@...S....@@@@",
    "............@@@........@@@@",
]


@pytest.fixture
def run(tmp_path):
    def run(*words, rows=ROWS):
        (tmp_path / "m.map").write_text(map_text(rows))
        words = ["layout", str(tmp_path / "m.map"), *map(str, words)]
        return CliRunner().invoke(skerry, words, catch_exceptions=False).output

    return run


def test_it_draws_the_floor_and_names_capacities_and_bottlenecks(run):
    output = run("--line", 5, "--berths", 2)
    assert output.startswith("..B=====") and "#####" in output.splitlines()[4]
    # The head of the line: one cell in and one out, at 1.41 s and 0.2 s of sensing each, and half a turn.
    assert re.search(r"induct-0 +x=3, y=1 +2 +5 +1,030\n", output)
    assert re.search(r"eject-\d +x=26, y=3 +1 +0 +\d+ +in a passage that is used both ways", output)
    door, dead_end = re.findall(r"at +([\d,]+) parcels an hour: (.*), passed ([\d.]+) times", output)
    assert door[1:] == ("the passage for one direction at a time at x=13, y=4", "2.00")
    assert dead_end[1:] == ("the dead end at x=25, y=3", "1.00")


def test_one_berth_serves_fewer(run):
    assert re.search(r"induct-0 +x=3, y=1 +1 +5 +540\n", run("--berths", 1, "--line", 5))


def test_it_writes_a_picture(run, tmp_path):
    assert run("--out", tmp_path / "m.svg").startswith("station")
    titles = ElementTree.parse(tmp_path / "m.svg").iter("{http://www.w3.org/2000/svg}title")
    assert "induct-0 at x=3, y=1" in [title.text for title in titles]


def test_bad_input_is_refused_with_its_cause(run, tmp_path):
    with pytest.raises(BadInput, match=r"m.map: robots can pass each other nowhere near induct-0"):
        run(rows=["E..S"])
    with pytest.raises(BadInput, match=r"ends in \.svg"):
        run("--out", tmp_path / "m.png")
    with pytest.raises(BadInput, match="can't write the drawing"):
        run("--out", tmp_path / "missing/m.svg")


def test_every_process_derives_the_same_layout():
    command = [sys.executable, "-m", "skerry", "layout", str(SCENARIOS / "small-chargers.map")]
    outputs = {subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": seed}) for seed in "12"}
    assert len(outputs) == 1


def test_it_finds_an_example_map_as_init_does(tmp_path):
    command = [sys.executable, "-m", "skerry", "layout", "bench.map"]
    ran = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert ran.returncode == 0 and "induct-2" in ran.stdout


def test_the_layout_that_is_shown_by_default_has_a_default_sites_berths():
    """Bug 4022."""
    shown, true = (
        CliRunner().invoke(skerry, ["layout", str(SCENARIOS / "small.map"), *options]).output
        for options in ((), ("--berths", str(Equipment().berths)))
    )
    assert "induct-0" in shown and shown == true
