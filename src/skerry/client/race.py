"""Asks one station after another for the same thing, without waiting for those that are slow.

A computer that has lost its power answers nothing, so only time tells it from a slow one. While no answer
comes, four times as many stations are therefore asked at each step. Only reads may race: a call that has
lost goes on by itself, and nobody learns how it ended.
"""

import time
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from math import inf
from typing import Generic, TypeVar

from skerry.client.threads import in_background

T = TypeVar("T")

_SLOW_S = 0.15
_RUNNING_MAX = 16


class Race(Generic[T]):
    """Yields each station with its call's result, as they come. Calls begin only while it is being read."""

    def __init__(
        self,
        call: Callable[[str], T],
        stations: Iterable[str],
        silent: Container[str],
        stop_at: float = inf,
        is_patient: Callable[[], bool] = bool,
    ) -> None:
        """Those that were `silent` last time are asked in their turn, but not waited for. While the race
        `is_patient`, a slow station brings in no others."""
        self._call = call
        self._silent = silent
        self._stop_at = stop_at
        self._is_patient = is_patient
        self._running: dict[str, Future[T]] = {}
        self.unasked = deque(stations)

    def __iter__(self) -> Iterator[tuple[str, T]]:
        width = 1
        while self._begin(width):
            done = wait(self._running.values(), _SLOW_S if self.unasked else None, FIRST_COMPLETED).done
            width = len(done) or (0 if self._is_patient() else 4 * max(width, 1))
            for station in [station for station, result in self._running.items() if result in done]:
                yield station, self._running.pop(station).result()

    def wait_for(self, station: str, until: float) -> T | None:
        """The result of a call that has yet to be yielded, if it comes in time."""
        result = self._running.get(station)
        return result.result() if result and wait([result], max(until - time.monotonic(), 0.0)).done else None

    def discard_rest(self, discard: Callable[[T], object]) -> None:
        """For results that hold something open."""
        for result in self._running.values():
            result.add_done_callback(lambda done: done.exception() or discard(done.result()))

    def _begin(self, count: int) -> bool:
        """Whether any call is running."""
        while (
            count and self.unasked and len(self._running) < _RUNNING_MAX and time.monotonic() <= self._stop_at
        ):
            station = self.unasked.popleft()
            count -= station not in self._silent
            self._running[station] = in_background(partial(self._call, station))
        return bool(self._running)
