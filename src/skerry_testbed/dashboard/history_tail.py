"""Follows a history that may still be growing."""

import time
from collections import defaultdict
from operator import attrgetter
from pathlib import Path

import numpy as np

from skerry.model.node_names import NodeId
from skerry_testbed.history.events import Clock, Event, Start, TaskKey
from skerry_testbed.history.files import read_events, read_views
from skerry_testbed.history.packed_views import open_packed
from skerry_testbed.history.reader import event_files, true_times
from skerry_testbed.history.task_names import TaskNames

_LOOK_FOR_FILES_S = 5.0
_QUIET = ("robot-", "eject-")  # hundreds of files with nothing that the page shows


class Tail:
    """Reads each of a run's event files from where it last stopped."""

    def __init__(self, run: Path) -> None:
        self._run = run
        self._offsets: dict[Path, int] = {}
        self._listed_at = -_LOOK_FOR_FILES_S
        self._clocks: defaultdict[Path, list[Clock]] = defaultdict(list)
        self._origin: float | None = None
        self._early: list[Event] = []
        self._names = TaskNames()
        self._task_keys: defaultdict[str, list[tuple[Path, TaskKey]]] = defaultdict(list)

    def new_events(self) -> list[Event]:
        """What has been recorded since the last call, in time order, counted from the run's start."""
        if self._origin is None or time.monotonic() > self._listed_at + _LOOK_FOR_FILES_S:
            self._listed_at = time.monotonic()
            paths = [path for path in event_files(self._run) if not path.name.startswith(_QUIET)]
            self._offsets = {path: self._offsets.get(path, 0) for path in paths}
        fresh = {path: self._read(path) for path in self._offsets}
        events: list[Event] = []
        task_keys = []
        for path, batch in fresh.items():
            times = true_times(np.array([event.t for event in batch]), self._clocks[path.parent])
            for event, t in zip(batch, times.tolist(), strict=True):
                event.t = t
                if isinstance(event, TaskKey):
                    task_keys.append((path, event))
                elif isinstance(event, Start) and self._origin is None:
                    self._origin = t
            events += batch
        for event in sorted(events, key=attrgetter("t")):
            self._names.rename(event)
        for path, task_key in task_keys:
            self._task_keys[task_key.task].append((path, task_key))
        events, self._early = self._early + events, []
        if self._origin is None:
            self._early = events
            return []
        for event in events:
            event.t -= self._origin
        return sorted(events, key=attrgetter("t"))

    def claims(self, task: str) -> list[tuple[float, NodeId]]:
        """Whom the task's station named, and when. Its views lie beside its record of the task key."""
        claims: list[tuple[float, NodeId]] = []
        latest = {(path, event.task_key): event for path, event in self._task_keys.get(task, ())}
        for (path, _), task_key in latest.items():
            if (views := path.with_suffix(".views")).exists():
                files = [read_views(views)]
            else:
                packed = [file for file in open_packed(path.parent) if views.name in file.replaces]
                files = [file.read(np.array([task_key.task_key], np.uint64)) for file in packed]
            for file in files:
                rows = file[file["task_key"] == np.uint64(task_key.task_key)]
                rows = rows[rows["node"] == task_key.node]
                times = true_times(rows["t"], self._clocks[path.parent]) - (self._origin or 0.0)
                claims += zip(times.tolist(), rows["claimant"].tolist(), strict=True)
        return sorted(claims, key=lambda claim: claim[0])

    def forget(self, task: str) -> None:
        self._task_keys.pop(task, None)

    def _read(self, path: Path) -> list[Event]:
        try:
            if path.stat().st_size == self._offsets[path]:
                return []
            events, self._offsets[path] = read_events(path, self._offsets[path])
        except FileNotFoundError:
            return []
        clocks = [Clock(e.offset_s, e.error_s, t=e.t) for e in events if isinstance(e, Clock)]
        self._clocks[path.parent] += clocks
        return events
