# cython: infer_types=True
"""Carries records to the root of the `waves`, along one path, so that they wake only the nodes on it.

A node hands records to a parent in a *call*: a short frame that wakes only the neighbour that it names. Its
records are not merged on the way, so the digests along the path stay equal to their neighbours'. The parent's
own call, which the node overhears, is its acknowledgement. The root acknowledges by a call that names itself,
and so does a parent that has passed those records on already.

Whatever goes wrong, a record is *released*, which means that it is flooded from where it is. A node does that
when no parent answers, or when the record comes back to it. Its writer does so if no wave has brought it in time.
"""

from math import inf

from skerry.auction.consensus.records import KEY_BYTES
from skerry.auction.gossip.message_format import NO_DEPTH
from skerry.auction.gossip.waves import Waves
from skerry.model.node_names import NOBODY, NodeId

MOST_IN_A_CALL = _MOST_IN_A_CALL = 12  # compiled, the private name is a C integer
"""More records than this at one node are a burst, which pays for a flood of its own."""
_MOST_GATHERED = 256
_REMEMBERED = 32
_TRIES, _TRIES_A_PARENT = 12, 2
_RETRY_ROUND_TRIPS = 0.3
_WAVE_DUE_S = 0.7
"""A writer waits so long for the wave that has its record."""


class Inward:
    def __init__(self, me: NodeId, waves: Waves) -> None:
        self.due_s = inf
        """When this node next has a call to make."""
        self.overdue_s = inf
        """When it next has records to release."""
        self.callee = NOBODY
        """Whom its latest call named."""
        self.waiting: list[bytes] = []
        """The records that no parent has acknowledged yet."""
        self._me = me
        self.why = "deadline"
        self._waves = waves
        self._tries, self._retry_s = 0, inf
        self._passed: dict[bytes, None] = {}
        self._to_acknowledge: list[bytes] = []
        self._gathered: list[bytes] = []
        self._gathered_s = inf
        """The records to release, and when. At the root they are the next wave."""
        self._written: dict[bytes, tuple[bytes, float]] = {}
        """By key: this node's latest record, and when a wave should have brought it. The earliest is first."""

    def await_wave(self, record: bytes, logical_now_s: float) -> None:
        """The node has written this record, and has not flooded it."""
        self._written.pop(record[:KEY_BYTES], None)
        self._written[record[:KEY_BYTES]] = record, logical_now_s + _WAVE_DUE_S
        self.overdue_s = min(self.overdue_s, logical_now_s + _WAVE_DUE_S)

    def carry(self, record: bytes, logical_now_s: float) -> None:
        depth = self._waves.depth(logical_now_s)
        if depth == 0:
            self._gather([record], self._waves.tick_s if self._waves.tick_s < inf else logical_now_s)
        elif record not in self.waiting:
            self.waiting.append(record)
            self._tries = self._tries if len(self.waiting) > 1 else 0
            self.due_s = self._retry_s = logical_now_s

    def on_called(self, records: list[bytes], caller_depth: int, logical_now_s: float) -> None:
        for record in records[:_MOST_IN_A_CALL]:
            if record not in self._passed:
                self.carry(record, logical_now_s)
            elif caller_depth <= self._waves.depth(logical_now_s):  # it may have gone round in a circle
                self.why = "circle"
                self._gather([record], logical_now_s)
            if record not in self.waiting and len(self._to_acknowledge) < _MOST_IN_A_CALL:
                self._to_acknowledge.append(record)
                self.due_s = logical_now_s

    def on_overheard(self, sender: NodeId, records: list[bytes], depth: int, logical_now_s: float) -> None:
        if sender != self.callee and depth >= self._waves.depth(logical_now_s):
            return
        for record in records:
            if record in self.waiting:
                self.waiting.remove(record)
                self._remember(record)
                self._tries = 0
        if not self.waiting:
            self._retry_s = inf
            self.due_s = self.due_s if self._to_acknowledge else inf

    def next_call(self, round_trip_s: float, logical_now_s: float) -> tuple[NodeId, list[bytes]]:
        """Whom to call now, and with which records. Without any, there is no call to make."""
        if self._to_acknowledge:
            records, self._to_acknowledge, self.due_s = self._to_acknowledge, [], self._retry_s
            return self._me, records
        depth = self._waves.depth(logical_now_s)
        if depth in (0, NO_DEPTH) or self._tries >= _TRIES or len(self.waiting) > _MOST_IN_A_CALL:
            self.why = "nodepth" if depth == NO_DEPTH else "tries" if self._tries >= _TRIES else "other"
            self._gather(self.waiting, logical_now_s)
            self._to_acknowledge, self.waiting = self.waiting[:_MOST_IN_A_CALL], []
            self._retry_s = inf
            return self._me, []
        self.callee = self._waves.parent(self._tries // _TRIES_A_PARENT)
        self._tries += 1
        self.due_s = self._retry_s = logical_now_s + _RETRY_ROUND_TRIPS * round_trip_s
        return self.callee, self.waiting

    def release(self, logical_now_s: float) -> list[bytes]:
        """The records that are to be flooded now, unless the node has heard them in a flood."""
        records: list[bytes] = []
        if logical_now_s >= self._gathered_s:
            records, self._gathered, self._gathered_s = self._gathered, [], inf
        self.overdue_s = self._gathered_s
        for key, (record, due_s) in list(self._written.items()):
            if due_s > logical_now_s:
                self.overdue_s = min(self.overdue_s, due_s)
                break
            records.append(record)
            del self._written[key]
        return records

    def _gather(self, records: list[bytes], until_s: float) -> None:
        for record in records:
            self._remember(record)
        self._gathered += records
        self._gathered_s = min(self._gathered_s, until_s if len(self._gathered) < _MOST_GATHERED else -inf)
        self.overdue_s = min(self.overdue_s, self._gathered_s)

    def _remember(self, record: bytes) -> None:
        self._passed[record] = None
        if len(self._passed) > _REMEMBERED:
            del self._passed[next(iter(self._passed))]
