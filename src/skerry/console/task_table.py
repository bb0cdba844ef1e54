"""A site's open tasks and those of the last hour, as the console last read them. Threads may share it."""

import threading
from collections.abc import Collection, Iterable
from datetime import datetime
from math import inf
from typing import NamedTuple

from skerry.client import Task


class TaskEntry(NamedTuple):
    """A task, with its times moved to the console's clock. Infinity means not yet, or unknown."""

    task: Task
    saved: float
    picked_up: float
    ended: float


class TaskTable:
    """Tasks by uid. A task that has ended never becomes open again."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: dict[str, TaskEntry] = {}  # by uid
        self._open: dict[str, set[str]] = {}  # by station

    def get(self, uid: str) -> TaskEntry | None:
        return self._entries.get(uid)

    def entries(self) -> list[TaskEntry]:
        with self._lock:
            return list(self._entries.values())

    def open_tasks(self, induct: str) -> list[Task]:
        with self._lock:
            return [self._entries[uid].task for uid in self._open.get(induct, ())]

    def add(self, tasks: Iterable[Task], clock_offset_s: float, now: float) -> None:
        def ours(when: datetime | None, default: float = inf) -> float:
            return default if when is None else min(now, when.timestamp() + clock_offset_s)

        for task in tasks:
            ended = ours(task.ended_at, now) if task.ended else inf
            entry = TaskEntry(task, ours(task.saved_at), ours(task.picked_up_at), ended)
            with self._lock:
                known = self._entries.get(task.uid)
                if known is not None and known.task.ended and not task.ended:
                    continue  # a replica that is behind has not heard of the outcome
                self._entries[task.uid] = entry
                open_here = self._open.setdefault(task.induct, set())
                (open_here.discard if task.ended else open_here.add)(task.uid)

    def discard(self, task: Task) -> None:
        with self._lock:
            self._entries.pop(task.uid, None)
            self._open.get(task.induct, set()).discard(task.uid)

    def prune(self, ended_before: float, inducts: Collection[str]) -> None:
        """Also drops the open tasks of stations that the site no longer has, which nobody would update."""
        for entry in self.entries():
            if entry.ended < ended_before or not (entry.task.ended or entry.task.induct in inducts):
                self.discard(entry.task)
