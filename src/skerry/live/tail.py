"""Follows a history that may still be growing."""

import time
from collections import defaultdict
from operator import attrgetter
from pathlib import Path

import numpy as np

from skerry.history.events import Clock, Event, Lot, Start
from skerry.history.files import read_events, read_views
from skerry.history.packed import open_packed
from skerry.history.reader import event_files, true_times
from skerry.history.task_names import TaskNames
from skerry.hub.names import NodeId

_LOOK_FOR_FILES_S = 5.0
_QUIET = ("robot-", "eject-")  # hundreds of files with nothing that the page shows


class Tail:
    def __init__(self, run: Path) -> None:
        self._run = run
        self._offsets: dict[Path, int] = {}
        self._listed_at = -_LOOK_FOR_FILES_S
        self._clocks: defaultdict[Path, list[Clock]] = defaultdict(list)
        self._origin: float | None = None
        self._early: list[Event] = []
        self._names = TaskNames()
        self._lots: defaultdict[str, list[tuple[Path, Lot]]] = defaultdict(list)

    def news(self) -> list[Event]:
        """What has been recorded since the last call, in time order, counted from the run's start."""
        if self._origin is None or time.monotonic() > self._listed_at + _LOOK_FOR_FILES_S:
            self._listed_at = time.monotonic()
            paths = [path for path in event_files(self._run) if not path.name.startswith(_QUIET)]
            self._offsets = {path: self._offsets.get(path, 0) for path in paths}
        fresh = {path: self._read(path) for path in self._offsets}
        events: list[Event] = []
        lots = []
        for path, batch in fresh.items():
            times = true_times(np.array([event.t for event in batch]), self._clocks[path.parent])
            for event, t in zip(batch, times.tolist(), strict=True):
                event.t = t
                if isinstance(event, Lot):
                    lots.append((path, event))
                elif isinstance(event, Start) and self._origin is None:
                    self._origin = t
            events += batch
        for event in sorted(events, key=attrgetter("t")):
            self._names.rename(event)
        for path, lot in lots:
            self._lots[lot.task].append((path, lot))
        events, self._early = self._early + events, []
        if self._origin is None:
            self._early = events
            return []
        for event in events:
            event.t -= self._origin
        return sorted(events, key=attrgetter("t"))

    def claims(self, task: str) -> list[tuple[float, NodeId]]:
        """Whom the task's station named, and when. Its views lie beside its record of the lot."""
        claims: list[tuple[float, NodeId]] = []
        for path, lot in {(path, lot.lot): (path, lot) for path, lot in self._lots.get(task, ())}.values():
            if (views := path.with_suffix(".views")).exists():
                files = [read_views(views)]
            else:
                packed = [file for file in open_packed(path.parent) if views.name in file.replaces]
                files = [file.read(np.array([lot.lot], np.uint64)) for file in packed]
            for file in files:
                rows = file[file["lot"] == np.uint64(lot.lot)]
                rows = rows[rows["node"] == lot.node]
                times = true_times(rows["t"], self._clocks[path.parent]) - (self._origin or 0.0)
                claims += zip(times.tolist(), rows["claimant"].tolist(), strict=True)
        return sorted(claims, key=lambda claim: claim[0])

    def forget(self, task: str) -> None:
        self._lots.pop(task, None)

    def _read(self, path: Path) -> list[Event]:
        try:
            if path.stat().st_size == self._offsets[path]:
                return []
            events, self._offsets[path] = read_events(path, self._offsets[path])
        except FileNotFoundError:
            return []
        self._clocks[path.parent] += [
            Clock(e.offset_s, e.error_s, t=e.t) for e in events if isinstance(e, Clock)
        ]
        return events
