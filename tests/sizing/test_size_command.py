"""`skerry size`, as a user runs it."""

import os
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from xml.etree import ElementTree

import pytest
from click.testing import CliRunner

from skerry.model.errors import BadInput
from skerry_testbed.cli.size import size
from skerry_testbed.sizing.search import Result
from skerry_testbed.sizing.tries import Tries

SHED = "type octile\nheight 4\nwidth 12\nmap\nE..........E\n............\n............\nS....S.....S\n"


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        ("small.map --per-hour nan", "--per-hour nan: expected from 1"),
        ("small.map --per-hour 600 --wait 0", "--wait 0: expected from 0.1"),
        ("small.map --per-hour 100000", "no fleet is enough, since the .* berths load at most"),
        ("small.map --per-hour 600 --load-positions 5", "fleet.load_positions: expected"),
        ("small.map --per-hour 600 --battery 3600 600", "has no chargers"),
        ("small.map --per-hour 600 --plot /no/such/folder/size.svg", "--plot .* can be written"),
        ("small.map --per-hour 600 --plot size.txt", "--plot size.txt: expected a name that ends in"),
        ("no-such.map --per-hour 600", "no-such.map"),
        ("small --per-hour 600 --speed-m-s 2", "--speed-m-s: the scenario says that"),
    ],
)
def test_bad_input_is_refused_before_anything_is_simulated(words, complaint):
    result = CliRunner().invoke(size, words.split())
    assert isinstance(result.exception, BadInput)
    assert re.search(complaint, str(result.exception))
    assert "Simulating" not in result.output


@pytest.mark.full
def test_it_names_the_smallest_fleet_that_held_and_draws_the_curve(tmp_path):
    (tmp_path / "shed.map").write_text(SHED)
    words = "size shed.map --per-hour 1200 --parcels 100 --vehicle ghost --jobs 2"
    done = subprocess.run(
        [sys.executable, "-m", "skerry", *words.split()], cwd=tmp_path, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    answer = int(re.search(r"The smallest fleet .* is (\d+)\.", done.stdout)[1])
    rows = {int(row.split()[0]): row for row in re.findall(r"^ +\d+ .*", done.stdout, re.MULTILINE)}
    assert rows[answer].endswith("3  enough")
    assert "enough" not in rows[answer - 1]
    assert answer > 1200 * 2 * 3 / 3600  # the lifts alone keep so many busy
    assert ElementTree.parse(tmp_path / "size.svg").getroot().tag.endswith("svg")


@pytest.mark.full
def test_no_simulation_outlives_the_command(tmp_path):
    (tmp_path / "shed.map").write_text(SHED)
    words = "shed.map --per-hour 1 --vehicle ghost --jobs 2"
    command = [sys.executable, "-c", "from skerry_testbed.cli.size import size; size()", *words.split()]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, start_new_session=True) as parent:
        try:
            while len(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text().split()) < 2:
                assert parent.poll() is None
                time.sleep(0.1)
            parent.terminate()
            parent.communicate(timeout=30)  # the workers hold the pipe open for as long as they live
        finally:
            with suppress(ProcessLookupError):
                os.killpg(parent.pid, signal.SIGKILL)


@pytest.mark.parametrize(("name", "begins"), [("a.png", b"\x89PNG"), ("a.PDF", b"%PDF"), ("a.svg", b"<?xml")])
def test_the_plot_has_the_format_that_its_name_says(tmp_path, monkeypatch, name, begins):
    def run(self, tries, *_):
        return [Result(one.robots, [1.0], [0.0], 600.0, 0, 0) for one in tries]

    monkeypatch.setattr(Tries, "run", run)
    result = CliRunner().invoke(size, ["small.map", "--per-hour", "600", "--plot", str(tmp_path / name)])
    assert result.exit_code == 0, result.output
    assert (tmp_path / name).read_bytes().startswith(begins)
