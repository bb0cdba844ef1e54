"""One history from what every process on every machine wrote.

Each folder is one machine with one clock. Its times are put on the true clock by its own `Clock` events, and
then counted from `Start`. Events are few, and are held as objects in time order. Views are many, and are
handed out as arrays, a piece at a time.
"""

import copy
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path
from typing import TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from skerry.model.errors import BadInput
from skerry_testbed.history.events import Clock, End, Event, Start
from skerry_testbed.history.files import FOLDER, ViewRows, read_counts, read_events, read_views
from skerry_testbed.history.packed_views import PackedViews, TaskKeys, open_packed, unpacked_files
from skerry_testbed.history.task_names import TaskNames

E = TypeVar("E", bound=Event)

_PIECE_ROWS = 1 << 21


@dataclass(frozen=True)
class Recording:
    """What was recorded on one clock."""

    events: Sequence[Event]
    views: Callable[[], Iterable[ViewRows]]
    counters: Counter[str]
    packed: Sequence[PackedViews] = ()


@dataclass(frozen=True)
class ViewPiece:
    """Columns of views. A stable sort by time puts one node's in the order in which it recorded them."""

    t: NDArray[np.float64]
    task_key: NDArray[np.uint64]
    node: NDArray[np.uint16]
    claimant: NDArray[np.uint16]

    @staticmethod
    def joined(pieces: Sequence["ViewPiece"]) -> "ViewPiece":
        columns = zip(*((one.t, one.task_key, one.node, one.claimant) for one in pieces), strict=True)
        return ViewPiece(*map(np.concatenate, columns))


class History:
    """A run's events and views, on the true clock."""

    def __init__(self, sources: Sequence[Recording], until: float | None = None) -> None:
        """`until` ends a history that is still being written, at a time that all its files have passed."""
        self._sources = sources
        self._clocks = [[e for e in source.events if isinstance(e, Clock)] for source in sources]
        self.events: list[Event] = []
        for source, clocks in zip(sources, self._clocks, strict=True):
            times = true_times(np.array([event.t for event in source.events]), clocks)
            for event, t in zip(map(copy.copy, source.events), times.tolist(), strict=True):
                event.t = t
                self.events.append(event)
        self.events.sort(key=attrgetter("t"))
        self._origin = next((event.t for event in self.events if isinstance(event, Start)), 0.0)
        self._by_type: defaultdict[type, list[Event]] = defaultdict(list)
        names = TaskNames()
        for event in self.events:
            event.t -= self._origin
            names.rename(event)
        if until is not None and not any(isinstance(e, End) and e.t <= until for e in self.events):
            self.events = [*(event for event in self.events if event.t <= until), End(False, t=until)]
        for event in self.events:
            self._by_type[type(event)].append(event)
        self.counters: Counter[str] = Counter()
        for source in sources:
            self.counters.update(source.counters)

    def of(self, kind: type[E]) -> list[E]:
        """The events of one kind, in time order."""
        return cast(list[E], self._by_type[kind])

    @property
    def machines(self) -> int:
        return len(self._sources)

    @property
    def clock_error_s(self) -> float:
        """The most by which two events on different machines can be out of order."""
        errors = sorted(max((clock.error_s for clock in clocks), default=0.0) for clocks in self._clocks)
        return sum(errors[-2:])

    @property
    def packed(self) -> list[PackedViews]:
        return [file for source in self._sources for file in source.packed]

    def views(self, task_keys: TaskKeys | None = None) -> Iterator[ViewPiece]:
        """All views; or at least those of some task keys, which saves unpacking the others."""
        yield from self.unpacked_views()
        yield from self.packed_views(task_keys)

    def unpacked_views(self) -> Iterator[ViewPiece]:
        for source, clocks in zip(self._sources, self._clocks, strict=True):
            for file in source.views():
                for first in range(0, len(file), _PIECE_ROWS):
                    yield self._piece(file[first : first + _PIECE_ROWS], clocks)

    def packed_views(self, task_keys: TaskKeys | None = None) -> Iterator[ViewPiece]:
        for source, clocks in zip(self._sources, self._clocks, strict=True):
            for file in source.packed:
                yield self._piece(file.read(file.task_keys if task_keys is None else task_keys), clocks)

    def _piece(self, rows: ViewRows, clocks: Sequence[Clock]) -> ViewPiece:
        t = true_times(rows["t"], clocks) - self._origin
        return ViewPiece(t, rows["task_key"].copy(), rows["node"].copy(), rows["claimant"].copy())


def true_times(times: NDArray[np.float64], clocks: Sequence[Clock]) -> NDArray[np.float64]:
    if not clocks:
        return times
    clocks = sorted(clocks, key=attrgetter("t"))
    return times + np.interp(times, [clock.t for clock in clocks], [clock.offset_s for clock in clocks])


def event_files(run: Path) -> list[Path]:
    return sorted((run / FOLDER).rglob("*.events"))


def read_history(run: Path, until: float | None = None) -> History:
    folders: defaultdict[Path, list[Path]] = defaultdict(list)
    for path in event_files(run):
        folders[path.parent].append(path)
    if not folders:
        raise BadInput(f"{run}: holds no history: expected the --out folder of a run")
    return History([_read_machine(folder, paths) for folder, paths in folders.items()], until)


def _read_machine(folder: Path, event_paths: Sequence[Path]) -> Recording:
    packed = open_packed(folder)
    counters = sum((file.counters for file in packed), Counter[str]())
    for path in unpacked_files(folder, ".counts", packed):
        counters.update(read_counts(path))
    events = [event for path in event_paths for event in read_events(path)[0]]
    return Recording(
        events, lambda: map(read_views, unpacked_files(folder, ".views", packed)), counters, packed
    )
