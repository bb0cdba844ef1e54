# cython: infer_types=True
"""Carries records to the root of the `waves` along one path, so that they wake only the nodes on it.

A node hands records to a parent in a *call*: a short frame that wakes only the neighbour that it names. The
records are not merged on the way, so the digests along the path stay equal to their neighbours'. The parent's
own call, which the node overhears, is its acknowledgement. A parent that has no call to make for them, such
as the root, acknowledges them by a call that names itself.

In the end a node *releases* the records, which means that it merges and floods them. The root does so with
its next wave. Any other node does so at once if no parent answers, or if its parent hands the records back.
"""

from math import inf

from skerry.auction.gossip.message_format import MOST_IN_A_CALL, NO_DEPTH
from skerry.auction.gossip.waves import Waves
from skerry.model.node_names import NOBODY, NodeId

_MOST_GATHERED = 256
_REMEMBERED = 32
_TRIES, _TRIES_A_PARENT = 12, 2
_RETRY_ROUND_TRIPS = 0.3
"""A *round trip* has slack for long frames and for naps, and a call is short."""


class Inward:
    def __init__(self, me: NodeId, waves: Waves) -> None:
        self.call_s = self.release_s = inf
        """When this node next has a call to make, and records to release."""
        self.waiting: list[bytes] = []
        """The records that no parent has acknowledged yet."""
        self._me = me
        self._waves = waves
        self._parent, self._tries, self._retry_s = NOBODY, 0, inf
        self._passed: dict[bytes, NodeId] = {}
        """The last few records that this node is done with, and who took each over."""
        self._wave = 0
        """The one whose ways those took. By another's they may rightly come here again."""
        self._to_acknowledge: list[bytes] = []
        self._gathered: list[bytes] = []

    def carry(self, record: bytes, logical_now_s: float) -> None:
        if self._waves.tick_s < inf:
            self._gather([record], self._waves.tick_s)
        elif record not in self.waiting:
            self._tries = self._tries if self.waiting else 0
            self.waiting.append(record)
            self.call_s = self._retry_s = logical_now_s

    def on_called(self, caller: NodeId, records: list[bytes], logical_now_s: float) -> None:
        if self._wave != self._waves.number:
            self._passed = {}
        for record in records[:MOST_IN_A_CALL]:
            if record not in self._passed:
                self.carry(record, logical_now_s)
            elif self._passed[record] == caller:
                self._gather([record], logical_now_s)
            if record not in self.waiting and len(self._to_acknowledge) < MOST_IN_A_CALL:
                self._to_acknowledge.append(record)
                self.call_s = logical_now_s

    def on_overheard(self, caller: NodeId, depth: int, records: list[bytes], logical_now_s: float) -> None:
        if caller != self._parent and depth >= self._waves.depth(logical_now_s):
            return
        for record in records:
            if record in self.waiting:
                self.waiting.remove(record)
                self._remember(record, caller)
                self._tries = 0
        if not self.waiting:
            self._retry_s = inf
            self.call_s = self.call_s if self._to_acknowledge else inf

    def next_call(self, most: int, round_trip_s: float, logical_now_s: float) -> tuple[NodeId, list[bytes]]:
        """Whom to call now, and with which records."""
        is_stuck = self._tries >= _TRIES or self._waves.depth(logical_now_s) in (0, NO_DEPTH)
        if self.waiting and (is_stuck or len(self.waiting) > _MOST_GATHERED):
            self._gather(self.waiting, logical_now_s)
            self._to_acknowledge = (self._to_acknowledge + self.waiting)[:MOST_IN_A_CALL]
            self.waiting, self._retry_s = [], inf
        if self._to_acknowledge:
            records, self._to_acknowledge, self.call_s = self._to_acknowledge[:most], [], self._retry_s
            return self._me, records
        self._take_wave()
        self._parent = self._waves.parent(self._tries // _TRIES_A_PARENT)
        self._tries += 1
        self.call_s = self._retry_s = logical_now_s + _RETRY_ROUND_TRIPS * round_trip_s
        return self._parent, self.waiting[:most]

    def release(self) -> list[bytes]:
        records, self._gathered, self.release_s = self._gathered, [], inf
        return records

    def _take_wave(self) -> None:
        if self._wave != self._waves.number:
            self._wave, self._passed = self._waves.number, {}

    def _gather(self, records: list[bytes], until_s: float) -> None:
        self._take_wave()
        for record in records:
            self._remember(record, NOBODY)
        self._gathered += records
        self.release_s = min(self.release_s, until_s if len(self._gathered) < _MOST_GATHERED else -inf)

    def _remember(self, record: bytes, taker: NodeId) -> None:
        self._passed[record] = taker
        if len(self._passed) > _REMEMBERED:
            del self._passed[next(iter(self._passed))]
