"""A report or a trace is true, or says that it is incomplete, whatever the clocks show."""

import csv
import io
import sqlite3
from contextlib import nullcontext
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from skerry.api_schema import GoneTask, Place
from skerry.archive import file, find_archived
from skerry.archive.file import ms_of
from skerry.archive.retention import DAY_MS
from skerry.archive.writer import writing
from skerry.client.hub_time import HubTime
from skerry.model.errors import BadInput, RunFailed
from skerry.model.tasks import State
from tests.archive.records import DAY, HOUR, NOON, SECOND, query, run, store, task
from tests.archive.scripted_hub import scripted_hub

NEVER_LOADED = {"picked_up_at": None, "robot": None}


@pytest.fixture
def path(tmp_path):
    store(path := tmp_path / "archive.db", NOON - HOUR)
    return path


def total(path, since=NOON, to=NOON + HOUR):
    done = run(path, "report", "--from", since.isoformat(), "--to", to.isoformat(), "--format", "csv")
    return list(csv.DictReader(io.StringIO(done.stdout)))[-1]


@pytest.mark.parametrize("ended_at", [None, NOON + HOUR - SECOND], ids=["no time", "a late receipt"])
def test_a_delivery_that_is_learnt_after_a_shift_counts_in_the_next(path, ended_at):
    """Bug 4013."""
    store(path, change := NOON + HOUR)
    first = total(path)
    store(path, change + 9 * SECOND, task("P", change, ended_at=ended_at))
    store(path, change + HOUR)
    assert (first["complete"], first["delivered"]) == ("yes", "0") and total(path) == first
    assert total(path, change, change + HOUR)["delivered"] == "1"


@pytest.mark.parametrize("error", [-365 * DAY, 365 * DAY])
def test_a_delivery_that_one_station_has_dated_wrongly_counts_when_it_was_read(path, error):
    store(path, NOON + SECOND)
    store(path, NOON + 3 * SECOND, task("P", NOON + error))
    store(path, NOON + HOUR)
    assert total(path)["delivered"] == "1"


def test_a_wrong_date_on_every_clock_deletes_nothing(path):
    """Bug 4007."""
    store(path, NOON, task("P-1"))
    for minute in range(1, 200):
        truly = NOON + minute * 60 * SECOND
        store(path, wrong := truly + 365 * DAY, task(f"Q-{minute}", wrong), truly=truly)
        with writing(path) as writer:
            writer.delete_old(120 * DAY_MS, ms_of(wrong))
    assert find_archived(path, "P-1") and query(path, "SELECT kept_from_ms FROM progress") == [(0,)]


def test_a_run_that_names_no_period_keeps_the_one_that_was_last_given(path):
    """Bug 4241."""
    with writing(path) as writer:
        assert [writer.keep_ms(ms) // DAY_MS for ms in (None, 365 * DAY_MS)] == [120, 365]
    with writing(path) as writer:
        assert writer.keep_ms(None) == 365 * DAY_MS


@pytest.mark.parametrize("error", [-HOUR, HOUR])
def test_a_gap_and_the_time_that_was_read_go_by_the_stations_clocks(tmp_path, monkeypatch, error):
    """Bug 4014."""
    with scripted_hub(tmp_path, 3) as hub:
        once = tmp_path / "archive.db", "archive", "--once", "--site", tmp_path
        run(*once)
        hub.end_tasks(2)
        hub.ledgers["induct-0"].pruned, pruned_ms = 2, file.now_ms()
        with monkeypatch.context() as patch:
            patch.setattr(file, "datetime", SimpleNamespace(now=lambda zone: datetime.now(UTC) + error))
            run(*once)
    ((to_ms, read_to_ms),) = query(once[0], "SELECT min(to_ms), max(read_to_ms) FROM gaps, stations")
    assert pruned_ms - 600_000 < min(to_ms, read_to_ms) <= max(to_ms, read_to_ms) <= file.now_ms() + 1


@pytest.mark.parametrize("errors", [(0, 0, 1), (-1, 0, 0), (0, 0, 0, 1), (-1, 0, 0, 1), (0, 0, 1, 1), (0, 1)])
def test_the_hubs_time_is_that_of_most_clocks_or_else_is_disputed(errors):
    hub_time = HubTime.of([NOON + error * HOUR for error in errors])
    assert hub_time.is_disputed if errors.count(1) == errors.count(0) else hub_time == (NOON, False)


@pytest.mark.parametrize(
    ("errors", "is_read_on"), [((0, 1), False), ((-1, 0), False), ((0, 0, 1), True), ((-1, 0, 0), True)]
)
def test_a_wrong_clock_is_outvoted_or_else_no_time_counts_as_read(tmp_path, monkeypatch, errors, is_read_on):
    """Bugs 4261 and 4474. The errors are those of the stations' clocks, in hours."""
    of, path, read_to = HubTime.of, tmp_path / "archive.db", "SELECT max(read_to_ms) FROM stations"
    with scripted_hub(tmp_path, 2) as hub:
        once = path, "archive", "--once", "--site", tmp_path
        run(*once)
        ((before_ms,),), began_ms = query(path, read_to), file.now_ms()
        with monkeypatch.context() as patch:
            patch.setattr(HubTime, "of", lambda times: of([times[0] + error * HOUR for error in errors]))
            hub.end_tasks(1)
            with nullcontext() if is_read_on else pytest.raises(RunFailed, match="clocks disagree"):
                run(*once)
            assert (query(path, read_to) != [(before_ms,)]) is is_read_on
        run(*once)
    ((first_ms, last_ms),) = query(path, "SELECT min(at_ms), max(at_ms) FROM tasks")
    assert began_ms - 1000 <= first_ms <= last_ms <= file.now_ms() + 1000


@pytest.mark.parametrize(
    ("cutoff_s", "missed", "exceptions"), [(-31, "1", "1 late"), (50, "0", "1 maybe_late"), (61, "0", "none")]
)
def test_a_delivery_with_no_time_is_late_only_if_its_pickup_was(path, cutoff_s, missed, exceptions):
    """Bug 4017."""
    at = NOON + 60 * SECOND
    store(path, at + 60 * SECOND, task("P", at, ended_at=None, cutoff=at + cutoff_s * SECOND))
    said = run(path, "report", "--from", NOON.isoformat(), "--to", (NOON + HOUR).isoformat()).stdout
    assert total(path)["missed_cutoffs"] == missed and f"Exceptions: {exceptions}\n" in said


@pytest.mark.parametrize(
    ("cutoff", "again", "missed"),
    [
        (NOON + DAY, None, "0"),
        (NOON + HOUR / 2, None, "1"),
        (NOON + HOUR / 2, {"at": NOON + HOUR / 4}, "0"),
        (NOON + HOUR / 2, {"at": NOON + 0.75 * HOUR}, "1"),
        (NOON + HOUR / 2, {"at": NOON + 0.75 * HOUR, "cutoff": NOON + HOUR / 2}, "1"),
    ],
)
def test_a_parcel_that_was_given_up_misses_its_cutoff_once_and_only_when_that_comes(
    path, cutoff, again, missed
):
    """Bug 4018."""
    tasks = [task("P", reason="chute_full", cutoff=cutoff, **NEVER_LOADED)]
    store(path, NOON + HOUR, *tasks, *[task("P", attempt=2, **again)] if again else ())
    assert total(path)["missed_cutoffs"] == missed


def test_a_belt_wait_ends_where_the_loading_began_and_a_report_says_if_that_is_unknown(path):
    """Bug 4019."""
    words = "report", "--from", NOON.isoformat(), "--to", (NOON + HOUR).isoformat()
    store(path, NOON + SECOND, task("P", wait_s=12, loading_began_at=NOON - 40 * SECOND))
    assert total(path)["belt_wait_max_s"] == "2.0" and "include the loading" not in run(path, *words).stdout
    store(path, NOON + SECOND, task("Q", wait_s=12))
    assert "1 of the waits include the loading" in run(path, *words).stdout


def test_a_trace_names_no_carrier_of_a_parcel_that_had_none(path):
    """Bug 4016. Earlier releases have stored such a place."""
    store(path, NOON, task("P", reason="chute_full", last_seen=Place(0, 0), **NEVER_LOADED))
    assert "carrier" not in run(path, "trace", "P").stdout


def test_a_trace_shows_a_correction_that_its_station_has_pruned(path, monkeypatch):
    """Bug 4015."""
    store(path, NOON, task("P", reason="unconfirmed"))
    left = {"id": "P", "induct": "induct-0", "attempt": 1, "eject": "eject-0", "next_attempt": 2}
    found = SimpleNamespace(
        tasks=[], unanswered=[], gone=[GoneTask(state=State.DELIVERED, reason=None, **left)]
    )
    monkeypatch.setattr("skerry.client.search.search", lambda *_, **__: found)
    with scripted_hub(path.parent, 1):
        said = run(path, "trace", "P", "--live", "--site", path.parent).stdout
    assert said.startswith("P, attempt 1 at induct-0: delivered\n") and "Nobody could tell" not in said


def test_a_disk_with_no_room_for_another_file_is_no_bad_input(path, monkeypatch):
    """Bug 4080."""
    with pytest.raises(BadInput), writing(path.parent / "no such folder" / path.name):
        pass
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda *_, **more: connect(path.parent, **more))
    with pytest.raises(RunFailed, match="unable to open"), writing(path):
        pass
