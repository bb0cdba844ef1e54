"""A reader of outcomes keeps its place wherever it is stopped."""

import json
import signal
import subprocess
import sys
import threading
from contextlib import suppress
from functools import partial
from pathlib import Path

import httpx
import pytest
from click.testing import CliRunner

from skerry.cli import skerry
from skerry.client import Client, Gap, outcome_stream
from skerry.model.tasks import CAUGHT_UP, CURSOR_HEADER, STAMP_HEADER
from tests.client.test_unknown_writes import answers, list_stations, station, task
from tests.runtime.bench import ENV, ROOT, bench

__all__ = ["answers"]


def streaming(name, stream):
    return lambda request: station(name, (name, [name])) if request.url.path == "/v1/station" else stream()


def events(*positions, begins=1, ended_at="2027-01-01T00:00:09Z"):
    data = json.dumps(task("induct-0", "delivered") | {"ended_at": ended_at})
    text = "".join(f"id: {one}\ndata: {data}\n\n" for one in positions)
    return httpx.Response(200, text=f"retry: 1\n\n{text}{CAUGHT_UP}", headers={CURSOR_HEADER: str(begins)})


def print_outcomes(folder):
    done = CliRunner().invoke(
        skerry, ["outcomes", "--json", "--site", str(folder), "--cursor-file", str(folder / "at")]
    )
    assert done.exit_code == 0, done.output
    return len(done.output.splitlines()), (folder / "at").read_text()


def test_a_run_that_sees_no_outcome_stores_where_it_began(answers, tmp_path):
    """Bug 1110."""
    list_stations(tmp_path, 0, 1)
    answers["induct-0"] = streaming("induct-0", lambda: events(begins=70))
    answers["induct-1"] = streaming("induct-1", events)
    assert print_outcomes(tmp_path) == (0, "0:70,1:1")


def test_a_repeat_that_is_left_out_moves_the_stored_cursor(answers, tmp_path):
    """Bug 1131. Once that outcome was pruned, the reader was told of a gap."""
    list_stations(tmp_path, 0)
    answers["induct-0"] = streaming("induct-0", lambda: events(5, begins=5))
    assert print_outcomes(tmp_path)[0] == 1
    answers["induct-0"] = streaming("induct-0", lambda: events(9))
    assert print_outcomes(tmp_path) == (0, "0:9")


def test_a_delivery_with_no_time_that_is_numbered_again_is_left_out(answers, tmp_path):
    """Bug 1131."""
    list_stations(tmp_path, 0)
    for position, lines in ((5, 1), (9, 0)):
        answers["induct-0"] = streaming("induct-0", partial(events, position, ended_at=None))
        assert print_outcomes(tmp_path)[0] == lines


def test_one_station_s_gap_does_not_keep_another_from_being_read(answers, tmp_path, monkeypatch):
    monkeypatch.setattr(outcome_stream, "_BEFORE_A_GAP_S", 90.0, raising=False)
    has_gap, put = threading.Event(), outcome_stream._Follower._put
    monkeypatch.setattr(outcome_stream._Follower, "_put", lambda *event: (put(*event), has_gap.set()))
    gone = httpx.Response(410, json={"detail": "", "resume_after": "8"}, headers={STAMP_HEADER: "a stamp"})
    list_stations(tmp_path, 0, 1)
    answers["induct-0"] = streaming("induct-0", lambda: has_gap.wait(90) and events(6))
    answers["induct-1"] = streaming("induct-1", lambda: gone)
    with pytest.raises(Gap) as gap:
        list(Client(tmp_path).outcomes("0:5,1:5", follow=False))
    assert gap.value.cursor == "0:6,1:8"


def test_the_guide_s_loop_keeps_its_place_if_it_is_stopped_as_it_stores_a_cursor(
    answers, tmp_path, monkeypatch
):
    """Bug 1183."""
    examples = (ROOT / "docs/client.md").read_text().split("```")
    (loop,) = (one.removeprefix("python") for one in examples if "hub.outcomes(" in one)
    list_stations(tmp_path, 0)
    (tmp_path / "cursor.txt").write_text("0:5")
    answers["induct-0"] = streaming("induct-0", lambda: events(6))
    monkeypatch.chdir(tmp_path)
    usual = Path.open

    def open_and_stop(path, mode="r", *others, **more):
        file = usual(path, mode, *others, **more)
        if "w" in mode:
            file.close()
            raise KeyboardInterrupt
        return file

    with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
        patch.setattr(Path, "open", open_and_stop)
        exec(loop, {"hub": Client(tmp_path)})
    assert (tmp_path / "cursor.txt").read_text() == "0:5"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with bench(tmp_path_factory.mktemp("readers"), inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        with Client(site.folder, patience_s=90) as hub:
            for attempt in range(1, 104):
                hub.submit("P", "induct-0", "eject-0", destination="Łódź", attempt=attempt)
                hub.cancel("P", "induct-0", attempt)
        yield site


def python(program, *arguments, **more):
    command = [sys.executable, "-c", program, *map(str, arguments)]
    return subprocess.run(command, env=ENV | more, capture_output=True, timeout=120, check=False)


def command(site, folder, prelude="", **more):
    words = "outcomes", "--site", site.folder, "--cursor-file", folder / "at", "--patience", 90
    return python(f"{prelude}\nfrom skerry.cli import main; main()", *words, **more)


STOP_AFTER_A_LINE = """
import click, signal, time
signal.signal(signal.SIGINT, signal.default_int_handler)
echo = click.echo
def echo_and_stop(line):
    click.echo = echo
    echo(line), signal.raise_signal({stop:d}), time.sleep({hangs_s})
click.echo = echo_and_stop
"""


@pytest.mark.parametrize(("stop", "status"), [(signal.SIGTERM, -signal.SIGTERM), (signal.SIGINT, 3)])
def test_a_signal_between_a_line_and_its_cursor_repeats_nothing(site, tmp_path, stop, status):
    """Bug 1195."""
    patient = "import skerry.cli.outcomes as it; it._STOP_WAITS_S = 90"
    first = command(site, tmp_path, patient + STOP_AFTER_A_LINE.format(stop=stop, hangs_s=0))
    assert (first.returncode, len(first.stdout.splitlines())) == (status, 1)
    assert len(command(site, tmp_path).stdout.splitlines()) == 102


def test_a_command_whose_output_hangs_can_be_stopped_all_the_same(site, tmp_path):
    hasty = "import skerry.cli.outcomes as it; it._STOP_WAITS_S = 0.1"
    done = command(site, tmp_path, hasty + STOP_AFTER_A_LINE.format(stop=signal.SIGTERM, hangs_s=999))
    assert done.returncode == -signal.SIGTERM


def test_a_destination_that_the_locale_lacks_does_not_stop_the_command(site, tmp_path):
    done = command(site, tmp_path, PYTHONIOENCODING="latin-1")
    assert (done.returncode, done.stdout.count(b"for \\u0141\xf3d\\u017a")) == (0, 103)


def test_the_client_works_on_after_the_main_thread_has_ended(site):
    """Bug 1185."""
    program = """
import sys, threading
from skerry.client import Client
def work():
    threading.main_thread().join()
    hub = Client(sys.argv[1], patience_s=90)
    (task,) = hub.cancel_many(hub.find("P").tasks[:1])
    print(task.attempt, len(list(hub.outcomes(follow=False))), len(hub.status(wait=False).stations))
threading.Thread(target=work).start()
"""
    done = python(program, site.folder)
    assert done.stdout == b"103 103 1\n", done.stderr


def test_a_search_finds_every_attempt(site):
    """Bug 1198."""
    with Client(site.folder, patience_s=90) as hub:
        assert [one.attempt for one in hub.find("P").tasks] == list(range(103, 0, -1))
