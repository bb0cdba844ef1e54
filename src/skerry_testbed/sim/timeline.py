"""Virtual time, in whole milliseconds.

A full-size site has about a hundred events a millisecond and a small one next to none. So events go into
one list for each millisecond, and only the milliseconds that have any go through a heap.
"""

import heapq
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

NEVER_MS = 1 << 62


def ms_of(seconds: float) -> int:
    """The first millisecond at which the clock reads at least this."""
    if seconds > 1e12:
        return NEVER_MS
    ms = int(seconds * 1000) if seconds > 0 else 0
    return ms if ms / 1000 >= seconds else ms + 1


class Agenda(dict[int, list[T]]):
    """`agenda[ms].append(item)`, for a millisecond that is yet to come."""

    __slots__ = ("_busy",)

    def __init__(self, timeline: "Timeline") -> None:
        self._busy = timeline.busy

    def __missing__(self, ms: int) -> list[T]:
        heapq.heappush(self._busy, ms)
        items = self[ms] = []
        return items


class Timeline:
    def __init__(self) -> None:
        self.ms = 0
        self.now = 0.0
        self.busy: list[int] = []
        self.calls: Agenda[Callable[[], object]] = Agenda(self)

    def clock(self) -> float:
        return self.now

    def after(self, delay_ms: int, call: Callable[[], object]) -> None:
        self.calls[self.ms + max(delay_ms, 1)].append(call)

    def advance(self, latest_ms: int) -> int:
        """Moves on to the next millisecond that is on an agenda, but no further than `latest_ms`."""
        busy = self.busy
        while busy and busy[0] <= self.ms:
            heapq.heappop(busy)
        ms = busy[0] if busy and busy[0] < latest_ms else latest_ms
        self.ms = ms = ms if ms > self.ms else self.ms + 1
        self.now = ms / 1000
        return ms
