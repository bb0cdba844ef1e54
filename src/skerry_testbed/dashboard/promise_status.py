"""The promises' status, from the same checker that judges the finished run.

Judging takes longer as the history grows, so the monitor rests between rounds for many times as long as the
last one took. It starts a round only when it is asked for the status.
"""

import threading
import time
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry_testbed.checker import judge
from skerry_testbed.history import read_history
from skerry_testbed.history.files import FOLDER
from skerry_testbed.history.integrity import SEAL, flaws

_REST = 10
_LEAST_REST_S = 3.0
_MOST_LIVE_BYTES = 1 << 29


class PromiseStatus(Struct, frozen=True):
    promise: int
    title: str
    status: str
    judged: dict[str, int]
    broken_at: float | None
    example: str


class PromiseReport(Struct, frozen=True):
    until: float | None = None
    promises: tuple[PromiseStatus, ...] = ()
    note: str = ""


class PromiseMonitor:
    """Runs the checker in a thread, and keeps its latest report."""

    def __init__(self, run: Path) -> None:
        self._run = run
        self._report = PromiseReport(note="judging")
        self._next_at = 0.0

    def report(self, until: float | None) -> PromiseReport:
        """The latest one. `until` is None for a finished run, which is judged once."""
        if time.monotonic() >= self._next_at:
            self._next_at = float("inf")
            threading.Thread(target=self._judge, args=(until,), daemon=True).start()
        return self._report

    def _judge(self, until: float | None) -> None:
        began = time.monotonic()
        try:
            if until is not None and self._views_bytes() > _MOST_LIVE_BYTES:
                self._report = replace(self._report, note="the rest when the run ends")
                return
            if (self._run / FOLDER / SEAL).exists() and (found := flaws(self._run)):
                self._report = PromiseReport(note=f"NO VERDICT: {found[0]}")
                return
            findings = judge(read_history(self._run, until)).findings
        except (BadInput, OSError) as error:
            self._report = PromiseReport(note=str(error))
        else:
            firsts = [next(iter(finding.violations), None) for finding in findings]
            promises = (
                PromiseStatus(
                    f.promise, f.title, f.status, f.judged, first.t if first else None, str(first or "")
                )
                for f, first in zip(findings, firsts, strict=True)
            )
            self._report = PromiseReport(until, tuple(promises))
        if until is not None:
            self._next_at = time.monotonic() + max(_LEAST_REST_S, _REST * (time.monotonic() - began))

    def _views_bytes(self) -> int:
        return sum(path.stat().st_size for path in self._run.rglob("*.views"))
