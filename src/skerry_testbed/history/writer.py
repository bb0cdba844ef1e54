"""Recording. Each process has one writer, which makes a recorder for each incarnation of a node.

`clock` is the harness's true clock, which a node's logic never sees. Writers are not thread-safe, but for
`FileWriter.write`, and must not be shared across a fork.
"""

import itertools
import math
import mmap
import os
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

import numpy as np

from skerry.model.node_names import NodeId
from skerry_testbed.history.events import Bid, Event, Incarnation, Note, TaskKey
from skerry_testbed.history.files import COUNT, FOLDER, VIEW, VIEW_ROW, pack_event
from skerry_testbed.history.reader import History, Recording

_WINDOW_BYTES = VIEW_ROW.size * 1024
_ROW_BYTES, _pack_row = VIEW_ROW.size, VIEW_ROW.pack_into
_COUNTERS = 512
_SLOT_WORDS = COUNT.itemsize // 8
_NAME_BYTES = COUNT["name"].itemsize


class Writer:
    """Where one process's events, views and counters go."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self.clock = clock

    def recorder(self, node: NodeId) -> "NodeRecorder":
        """The `Recorder` port for one incarnation of a node."""
        self.write(Incarnation(node))
        return NodeRecorder(self, node)

    def write(self, event: Event) -> None:
        if math.isnan(event.t):
            event.t = self.clock()
        self._append(event)

    def _append(self, event: Event) -> None:
        raise NotImplementedError

    def view(self, node: NodeId, task_key: int, claimant: NodeId) -> None:
        raise NotImplementedError

    def count(self, counter: str, by: int = 1) -> None:
        raise NotImplementedError


class NodeRecorder:
    """Records in the name of one node, and notes what it claims, for faults that aim at claimants."""

    def __init__(self, writer: Writer, node: NodeId) -> None:
        self.claimed: set[int] = set()
        self._writer = self._counter = writer
        self._node = node

    def view(self, task_key: int, claimant: NodeId) -> None:
        self._writer.view(self._node, task_key, claimant)
        if claimant == self._node:
            self.claimed.add(task_key)
            self.on_claimed()
        elif self.claimed and task_key in self.claimed:
            self.claimed.remove(task_key)
            self.on_claimed()

    def on_claimed(self) -> None:
        """`claimed` may have changed."""

    def task_key(self, task_key: int, task: str) -> None:
        self._writer.write(TaskKey(self._node, task_key, task))

    def bid(self, task_key: int, cost_s: float | None, *, halted: bool) -> None:
        self._writer.write(Bid(self._node, task_key, cost_s, halted))

    def event(self, ev: str, **fields: object) -> None:
        self._writer.write(Note(self._node, ev, fields))

    def count(self, counter: str, by: int = 1) -> None:
        self._counter.count(counter, by)


class MemoryWriter(Writer):
    """A history that needs no files."""

    def __init__(self, clock: Callable[[], float]) -> None:
        super().__init__(clock)
        self.events: list[Event] = []
        self.counters: Counter[str] = Counter()
        self._views = bytearray()

    def _append(self, event: Event) -> None:
        self.events.append(event)

    def view(self, node: NodeId, task_key: int, claimant: NodeId) -> None:
        self._views += VIEW_ROW.pack(self.clock(), task_key, node, claimant, True)

    def count(self, counter: str, by: int = 1) -> None:
        self.counters[counter] += by

    def history(self) -> History:
        views = np.frombuffer(bytes(self._views), VIEW)
        return History([Recording(self.events, lambda: [views], self.counters)])


class FileWriter(Writer):
    """Writes under `run/history/machine`, in files that no earlier incarnation of `name` has used.

    It need never be closed or flushed. Whoever starts a run removes an older run's history first.
    """

    def __init__(self, run: Path, name: str, clock: Callable[[], float], machine: str = "") -> None:
        super().__init__(clock)
        folder = run / FOLDER / machine
        folder.mkdir(parents=True, exist_ok=True)
        for incarnation in itertools.count():
            self._path = folder / f"{name}.{incarnation}.events"
            try:
                self._events = self._path.open("xb", buffering=0)
                break
            except FileExistsError:
                continue
        self._window: mmap.mmap | bytearray = bytearray()
        self._window_at = 0  # where in the file the window starts
        self._at = self._window_end = 0  # both within the window
        self._counts: memoryview | None = None
        self._slots: dict[str, int] = {}
        self._files: dict[str, BinaryIO] = {}

    def create_files(self) -> None:
        """For a node that will have views. Left to the first view, hundreds would create their files at one
        instant, and on a busy machine some would wait for the folder's lock for seconds."""
        for suffix in (".views", ".counts"):
            self._file(suffix)

    def _append(self, event: Event) -> None:
        data = pack_event(event)
        while data:  # a disk that is filling up may take only a part
            data = data[self._events.write(data) :]

    def view(self, node: NodeId, task_key: int, claimant: NodeId) -> None:
        if self._at == self._window_end:
            self._slide()
        _pack_row(self._window, self._at, self.clock(), task_key, node, claimant, True)
        self._at += _ROW_BYTES

    def count(self, counter: str, by: int = 1) -> None:
        if self._counts is None:
            self._counts = memoryview(self._map(".counts", 0, _COUNTERS * COUNT.itemsize)).cast("q")
        slot = self._slots.get(counter)
        if slot is None:
            if len(self._slots) == _COUNTERS:
                return
            slot = self._slots[counter] = len(self._slots) * _SLOT_WORDS
            name = counter.encode()[:_NAME_BYTES].ljust(_NAME_BYTES, b"\0")
            self._counts[slot + 1 : slot + _SLOT_WORDS] = memoryview(name).cast("q")
        self._counts[slot] += by

    def close(self) -> None:
        for file in (self._events, *self._files.values()):
            file.close()
        self._window, self._counts = bytearray(), None

    def _slide(self) -> None:
        written = self._window_at + self._at
        self._at = written % mmap.ALLOCATIONGRANULARITY
        self._window_at = written - self._at
        self._window_end = self._at + _WINDOW_BYTES
        self._window = self._map(".views", self._window_at, self._window_end)

    def _map(self, suffix: str, offset: int, length: int) -> mmap.mmap:
        file = self._file(suffix)
        # Real zeros, not a hole: a full disk is then an error here, not a SIGBUS later.
        file.write(bytes(offset + length - os.fstat(file.fileno()).st_size))
        file.flush()
        return mmap.mmap(file.fileno(), length, offset=offset)

    def _file(self, suffix: str) -> BinaryIO:
        if suffix not in self._files:
            self._files[suffix] = self._path.with_suffix(suffix).open("a+b")
        return self._files[suffix]
