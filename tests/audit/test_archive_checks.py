"""The site audit's checks of archives, traces and reports tell truth from lies."""

from datetime import UTC, datetime

import pytest

from tests.audit.test_site_checks import UID, broken, delivery, line, request, shown
from tests.audit.test_station_checks import PROBLEM


def time(t):
    return datetime.fromtimestamp(t, UTC).isoformat()


TIMES = {"saved": 2, "picked_up": 4, "ended": 10}
MORE = {"id": "P", "induct": "induct-0", "attempt": 1} | {f"{step}_at": time(t) for step, t in TIMES.items()}
TOLD = shown("delivered") | MORE
ROW = TOLD | {"barcode": "P", "uid_tail": UID[1:], "cutoff_ms": None}
ROW |= {f"{step}_ms": 1000 * t for step, t in TIMES.items()}


def broken_with(*middle, retention_s=3600):
    """A client reads at second 11 that the parcel has been delivered."""
    events = [*delivery(), request(11, "read", 200, shown("delivered"))]
    events[0]["began"], events[1]["rules"]["retention_s"] = 0, retention_s
    for one in events:
        if one.get("answer", {}).get("state") == "delivered":
            one["answer"] |= MORE
    return broken([*events, *middle])


def archive(*rows, read_to=20, gap=None, due=0):
    stations = [{"induct": "induct-0", "read_to_ms": 1000 * read_to}]
    gaps = [{"induct": "induct-0", "from_ms": 1000 * gap[0], "to_ms": 1000 * gap[1]}] if gap else []
    return line(70, "archive", file="a.db", due=due, tasks=rows, stations=stations, gaps=gaps)


@pytest.mark.parametrize(
    ("event", "retention_s", "promises"),
    [
        (archive(ROW), 3600, set()),
        (archive(read_to=5), 3600, set()),
        (archive(read_to=5, due=50), 3600, {"A1"}),
        (archive(), 3600, {"A1"}),
        (archive(ROW, ROW), 3600, {"A1"}),
        (archive(ROW | {"eject": "eject-1"}), 3600, {"A1"}),
        (archive(ROW | {"ended_ms": 10_002}), 3600, {"A1"}),
        (archive(ROW, ROW | {"barcode": "Q"}), 3600, {"A1"}),
        (archive(gap=(5, 60)), 3600, {"A1"}),
        (archive(gap=(5, 60)), 30, set()),
        (archive(gap=(15, 60)), 30, {"A2"}),
        (archive(), 30, {"A2"}),
        (archive(ROW, gap=(5, 60)), 30, {"A2"}),
        (line(70, "archive_killed", file="a.db", status=-9), 3600, set()),
        (line(70, "archive_killed", file="a.db", status=1), 3600, {"A1"}),
    ],
)
def test_an_archive_has_each_outcome_once_or_else_a_gap(event, retention_s, promises):
    assert broken_with(event, retention_s=retention_s) == promises


@pytest.mark.parametrize(
    ("exit", "story", "is_true"),
    [
        (0, {"tasks": [TOLD]}, True),
        (0, {"tasks": [TOLD | {"robot": "robot-9"}]}, False),
        (0, {"tasks": [TOLD | {"state": "waiting"}]}, False),
        (1, {}, False),
        (2, {"text": "Traceback"}, False),
        (3, {"warnings": ["There was no answer for induct-0"]}, True),
        (1, {"warnings": ["There was no answer for induct-0"]}, False),
    ],
)
def test_a_trace_tells_what_clients_were_told(exit, story, is_true):
    trace = line(21, "trace", t0=20, barcode="P", exit=exit, story=story)
    assert broken_with(trace) == (set() if is_true else {"A3"})


@pytest.mark.parametrize(
    ("station", "retention_s", "is_true"),
    [("induct-0", 5, True), ("induct-1", 5, False), ("induct-0", 3600, False)],
)
def test_a_trace_may_lack_a_pruned_task_if_it_names_its_station_s_gap(station, retention_s, is_true):
    trace = line(21, "trace", t0=20, barcode="P", exit=1, story={"warnings": [f"There is a gap: {station}"]})
    assert broken_with(trace, retention_s=retention_s) == (set() if is_true else {"A3"})


def report(chute="eject-0", delivered=1, wait=2.0, missed_cutoffs=0, **fields):
    figures = {"delivered": delivered, "undeliverable": 0, "cancelled": 0, "missed_cutoffs": missed_cutoffs}
    figures |= {f"belt_wait_{name}_s": wait for name in ("p50", "p99", "max")}
    lines = [figures | {"chute": name} for name in (chute, "total")]
    asked = {"file": "a.db", "by": "chute", "since": 1, "until": 20, "is_due": False}
    return line(30, "report", **asked | {"exit": 0, "lines": lines} | fields)


LATE = {"barcode": "'P", "attempt": "1", "induct": "induct-0", "exception": "late"}


@pytest.mark.parametrize(
    ("event", "is_true"),
    [
        (report(), True),
        (report(delivered=0, exit=1), True),
        (report(delivered=0, until=10), True),
        (report(by=None, lines=[]), True),
        (report(by=None, lines=[LATE]), False),
        (report(until=10), False),
        (report(delivered=0), False),
        (report(delivered=2, exit=1), False),
        (report(chute="eject-1"), False),
        (report(wait=2.1), False),
        (report(missed_cutoffs=1), False),
        (report(exit=1, is_due=True), False),
    ],
)
def test_a_report_counts_what_happened_or_says_that_it_is_incomplete(event, is_true):
    assert broken_with(event) == (set() if is_true else {"A4"})


@pytest.mark.parametrize(("status", "promises"), [(201, set()), (503, {"A5", "C25"})])
def test_no_submission_waits_for_an_archive(status, promises):
    submission = request(20, "submit", status, {}, task="Q#1@0", body={}, **PROBLEM)
    assert broken_with(submission, line(30, "archive_fault", t0=15, kind="pause")) == promises
