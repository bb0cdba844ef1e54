"""What a run leaves for people: a summary in the terminal, report.json and report.html.

`run_record` holds all that is reported, in a file small enough to keep when the history is deleted. `tables`
puts it into words, for both the terminal and `html_page`. `compare` lays several records side by side.
"""

import os
from pathlib import Path

from skerry.model.errors import RunFailed
from skerry_testbed.history import read_history
from skerry_testbed.history.integrity import flaws
from skerry_testbed.report.html_page import page
from skerry_testbed.report.run_record import Record, exit_status, record_of
from skerry_testbed.report.tables import summary

__all__ = ["Record", "conclude", "record_of"]

_VIEWS_A_WORKER = 5_000_000  # fewer are not worth a process


def conclude(run: Path) -> int:
    """Judges a run's folder, writes its reports, prints the summary, and gives the exit status."""
    history = read_history(run)
    workers = min(1 + sum(map(len, history.packed)) // _VIEWS_A_WORKER, len(os.sched_getaffinity(0)))
    record = record_of(history, workers, flaws(run))
    print(summary(record))
    try:
        record.save(run)
        (run / "report.html").write_text(page(record), encoding="utf-8")
    except OSError as error:
        raise RunFailed(f"{error.filename or run}: can't write the report: {error.strerror}") from None
    print(f"\nReport: {(run / 'report.html').resolve()}", flush=True)
    return exit_status([record])
