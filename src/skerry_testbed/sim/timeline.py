"""Virtual time, in whole milliseconds.

A full-size site has about a hundred events a millisecond and a small one next to none. So events go into
one list for each millisecond, and only the milliseconds that have any go through a heap.
"""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any

NEVER_MS = 1 << 62


def ms_of(seconds: float) -> int:
    """The first millisecond at which the clock reads at least this."""
    if seconds > 1e12:
        return NEVER_MS
    ms = int(max(seconds, 0.0) * 1000)
    return ms if ms / 1000 >= seconds else ms + 1


class Agenda:
    """What is to happen in each millisecond that is yet to come."""

    def __init__(self, timeline: "Timeline") -> None:
        self._busy = timeline.busy
        self._items: dict[int, list[Any]] = {}

    def at(self, ms: int) -> list[Any]:
        """The list to append to. Asking for it puts that millisecond on the timeline."""
        items = self._items.get(ms)
        if items is None:
            heappush(self._busy, ms)
            items = self._items[ms] = []
        return items

    def take(self, ms: int) -> list[Any]:
        return self._items.pop(ms, None) or []


class Timeline:
    def __init__(self) -> None:
        self.ms = 0
        self.now = 0.0
        self.busy: list[int] = []
        self.calls = Agenda(self)

    def clock(self) -> float:
        return self.now

    def after(self, delay_ms: int, call: Callable[[], object]) -> None:
        self.calls.at(self.ms + max(delay_ms, 1)).append(call)

    def advance(self, latest_ms: int) -> int:
        """Moves on to the next millisecond that is on an agenda, but no further than `latest_ms`."""
        busy = self.busy
        while busy and busy[0] <= self.ms:
            heappop(busy)
        ms = busy[0] if busy and busy[0] < latest_ms else latest_ms
        self.ms = ms = ms if ms > self.ms else self.ms + 1
        self.now = ms / 1000
        return ms
