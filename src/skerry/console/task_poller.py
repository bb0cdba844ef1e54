"""Keeps a `TaskTable` up to date: each station's open tasks, and its stream of outcomes.

While a station is down its replicas list its open tasks, but nobody streams its outcomes. So a task that
leaves the list is read by itself, and a parcel can be followed to its end.
"""

import threading
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from datetime import datetime
from http import HTTPStatus
from math import inf
from typing import NamedTuple

from skerry.client import Client, Refused, Task, Unknown
from skerry.client.outcome_stream import LedgerGap, ledger_outcomes
from skerry.model.errors import BadInput

_CATCH_UP_S = 1.0  # of outcomes in one round; the next round goes on from there
_SINGLE_READS = 20
_RETRY_STREAM_S = 10.0


class TaskEntry(NamedTuple):
    """A task, with its times moved to the console's clock. Infinity means not yet, or unknown."""

    task: Task
    saved: float
    picked_up: float
    ended: float
    read: float
    loading_began: float  # where its belt wait ends


class TaskTable:
    """A site's open tasks and those of the last hour, by uid. One that has ended never becomes open again.
    Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: dict[str, TaskEntry] = {}  # by uid
        self._open: dict[str, set[str]] = {}  # by station

    def __len__(self) -> int:
        return len(self._entries)

    def get(self, uid: str) -> TaskEntry | None:
        return self._entries.get(uid)

    def entries(self) -> list[TaskEntry]:
        with self._lock:
            return list(self._entries.values())

    def open_entries(self) -> list[TaskEntry]:
        with self._lock:
            return [self._entries[uid] for uids in self._open.values() for uid in uids]

    def open_tasks(self, induct: str) -> list[Task]:
        with self._lock:
            return [self._entries[uid].task for uid in self._open.get(induct, ())]

    def add(self, tasks: Iterable[Task], clock_offset_s: float, now: float) -> None:
        def ours(when: datetime | None, default: float = inf) -> float:
            return default if when is None else min(now, when.timestamp() + clock_offset_s)

        for task in tasks:
            ended = ours(task.ended_at, now) if task.ended else inf
            loading_began = ours(task.loading_began_at or task.picked_up_at)
            entry = TaskEntry(task, ours(task.saved_at), ours(task.picked_up_at), ended, now, loading_began)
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
        old, kept = [entry for entry in self.entries() if entry.ended < ended_before], set(inducts)
        for entry in (*old, *(one for one in self.open_entries() if one.task.induct not in kept)):
            self.discard(entry.task)


class TaskPoller:
    """`client` has no patience: what fails in one round is asked again in the next."""

    def __init__(self, client: Client, clock: Callable[[], float]) -> None:
        self.table = TaskTable()
        self.whole_at: dict[str, float] = {}
        """When the table last had all of a station's open tasks and outcomes."""
        self.clock_offsets_s: dict[str, float] = {}
        self._client = client
        self._clock = clock
        self._positions: dict[str, int] = {}
        self._stream_at: dict[str, float] = {}

    def read_all(self, inducts: Sequence[str], answering: Sequence[str]) -> None:
        """One round. Only the stations that answered lately are asked, so dead ones cost no waiting."""
        self._client.transport.each(lambda induct: self._read(induct, answering), inducts)

    def look_up(self, barcode: str, inducts: Sequence[str], answering: Sequence[str]) -> None:
        with suppress(Refused, BadInput):
            for task in self._client.find(barcode, inducts, answering).tasks:
                self.add([task], task.induct)

    def add(self, tasks: Sequence[Task], induct: str) -> None:
        self.table.add(tasks, self.clock_offsets_s.get(induct, 0.0), self._clock())

    def _read(self, induct: str, answering: Sequence[str]) -> None:
        with suppress(Refused, Unknown, BadInput):  # the last, if a new plan has just removed a station
            listed = list(self._client.tasks(induct, answering, open=True))
            self.add(listed, induct)
            if self._read_outcomes(induct, answering):
                self.whole_at[induct] = self._clock()
            still_open = {task.uid for task in listed}
            gone = [task for task in self.table.open_tasks(induct) if task.uid not in still_open]
            for task in gone[:_SINGLE_READS]:
                self._read_one(task, answering)

    def _read_outcomes(self, induct: str, answering: Sequence[str]) -> bool:
        """Returns whether it has reached the last."""
        if self._clock() < self._stream_at.get(induct, -inf):
            return False
        deadline, after = time.monotonic() + _CATCH_UP_S, self._positions.get(induct, 0)
        try:
            stream = ledger_outcomes(self._client.transport, induct, after, follow=False, among=answering)
            for self._positions[induct], task in stream:
                if task:
                    self.add([task], induct)
                    if time.monotonic() > deadline:
                        return False
        except LedgerGap as gap:  # it shows only the last hour, so it goes on without them
            self._positions[induct] = gap.position
        except (Refused, Unknown):  # every station has just been asked in vain, so that is done seldom
            self._stream_at[induct] = self._clock() + _RETRY_STREAM_S
        else:
            return True
        return False

    def _read_one(self, task: Task, answering: Sequence[str]) -> None:
        try:
            found = self._client.task(task.id, task.induct, task.attempt, answering)
        except Refused as refusal:
            if refusal.status not in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE):
                raise
            self.table.discard(task)
        else:
            if found.uid != task.uid:
                self.table.discard(task)
            self.add([found], task.induct)
