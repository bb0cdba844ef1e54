"""What the link emulator's processes record about themselves: traffic, and how late they were."""

import bisect
import math
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from skerry_testbed.history import FileWriter, events
from skerry_testbed.machine.run_context import RunContext

TALLY_S = 5.0
LOST_MS = 60_000.0
"""How late a frame counts as being if the emulator had no room or no time for it."""

_LAG_MS = (*(round(0.1 * 1.1**step, 2) for step in range(130)), LOST_MS)


class LagHistogram:
    def __init__(self) -> None:
        self._counts = [0] * len(_LAG_MS)

    def add(self, late_ms: float, frames: int) -> None:
        self._counts[bisect.bisect_left(_LAG_MS, late_ms, hi=len(_LAG_MS) - 1)] += frames

    def take(self) -> events.Lag:
        filled = [(ms, count) for ms, count in zip(_LAG_MS, self._counts, strict=True) if count]
        self._counts = [0] * len(_LAG_MS)
        return events.Lag([ms for ms, _ in filled], [count for _, count in filled])


class TrafficStats:
    """Records from a thread of its own: a write can wait long for a disk that hundreds of nodes sync."""

    def __init__(self, run_context: RunContext, name: str) -> None:
        self._run_context = run_context
        self._name = name
        self._now = run_context.shared_memory.true_clock()
        self._thread = ThreadPoolExecutor(1)
        self._writer: FileWriter | None = None
        self._written: Future[None] | None = None
        self._last_s = -math.inf

    def due_after_s(self, now: float) -> float | None:
        """If it is time to record, the length of the stretch that the record covers."""
        if self._last_s == -math.inf:
            self._last_s = now
        if now < self._last_s + TALLY_S:
            return None
        over_s, self._last_s = now - self._last_s, now
        return over_s

    def record(self, *amounts: events.Event) -> None:
        if self._written and self._written.done():
            self._written.result()
        for amount in amounts:
            amount.t = self._now()
        self._written = self._thread.submit(self._write, amounts)

    def _write(self, amounts: Sequence[events.Event]) -> None:
        self._writer = self._writer or self._run_context.writer(self._name)
        for amount in amounts:
            self._writer.write(amount)
