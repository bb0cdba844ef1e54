"""Threads for a station's syncs. With `concurrent.futures`, handing one over cost as much as making it."""

import os
import threading
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue

_Job = tuple[Callable[[], str], Callable[[str], None]]
_Jobs = SimpleQueue[_Job | None]


class Workers:
    """It has as many threads as there have been jobs at once. Only one other thread may call it."""

    def __init__(self) -> None:
        self.bell, self._ring = os.pipe()
        """A descriptor that is readable while there are results to take."""
        self._results: deque[tuple[_Jobs, Callable[[str], None], str | BaseException]] = deque()
        self._threads: dict[_Jobs, threading.Thread] = {}
        self._idle: list[_Jobs] = []

    def begin(self, work: Callable[[], str], done: Callable[[str], None]) -> None:
        if not self._idle:
            self._idle.append(jobs := _Jobs())
            self._threads[jobs] = threading.Thread(target=self._work, args=(jobs,), name="disk")
            self._threads[jobs].start()
        self._idle.pop().put((work, done))

    def take_results(self) -> None:
        """Calls the `done` of each job that has ended, or raises what its work has raised."""
        for _ in os.read(self.bell, len(self._threads)):
            jobs, done, result = self._results.popleft()
            self._idle.append(jobs)
            if isinstance(result, BaseException):
                raise result
            done(result)

    def close(self) -> None:
        """Waits for the work that has begun."""
        for jobs, thread in self._threads.items():
            jobs.put(None)
            thread.join()
        os.close(self.bell)
        os.close(self._ring)

    def _work(self, jobs: _Jobs) -> None:
        for work, done in iter(jobs.get, None):
            try:
                self._results.append((jobs, done, work()))
            except BaseException as error:
                self._results.append((jobs, done, error))
            os.write(self._ring, b"!")
