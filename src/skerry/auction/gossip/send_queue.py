# cython: infer_types=True
"""The records that a node has yet to send, and those that it repeats in case they were lost.

It holds keys, not records, so a bid that is beaten while it waits is never sent.

A neighbour that loses a frame finds out from the digest in the next one. But the last frame before a silence
has no next one for a quarter of a second. So, like TCP's tail loss probe, a few of the records last sent are
repeated, until every neighbour at the end of a weak link has shown this node's digest. Elsewhere a record
only *rides* on the next frame, whenever that leaves, which costs no frame and spares most losses a repair.
"""

from collections.abc import Iterable
from math import inf

from skerry.auction.consensus.records import KEY_BYTES, RecordStore
from skerry.auction.gossip.config import GossipConfig
from skerry.model.flat import FlatTable, number_at
from skerry.model.node_names import NodeId

_MOST_REPEATED = 40
_TIMES = _DIGEST = 1  # columns


class SendQueue:
    def __init__(self, store: RecordStore, config: GossipConfig) -> None:
        self.unsent = FlatTable(1)
        self.repeating = FlatTable(_TIMES + 1)
        """How many more times to send each."""
        self.repeat_s = inf
        self._store = store
        self._repeats = config.repeats
        self._unconfirmed = FlatTable(1)
        self._shown = FlatTable(_DIGEST + 1)
        """By neighbour, the digests heard since this node last sent records."""

    def add(self, keys: Iterable[bytes]) -> None:
        for key in keys:
            self.unsent.add(number_at(key, 0, KEY_BYTES))

    def ride(self, keys: list[bytes], times: int) -> None:
        """These go only in frames that are leaving anyway."""
        for key in keys:
            if self.repeating.count < _MOST_REPEATED:
                row = self.repeating.add(number_at(key, 0, KEY_BYTES))
                self.repeating.ints[row + _TIMES] = max(1, times)

    def confirm(self, neighbour: NodeId) -> None:
        """That neighbour has all that this node has."""
        row = self._shown.add(neighbour)
        self._shown.ints[row + _DIGEST] = self._store.digest
        if row := self._unconfirmed.find(neighbour):
            self._unconfirmed.remove(row)
            if not self._unconfirmed.count:
                self.repeat_s = inf

    def peek(self, most: int) -> list[bytes]:
        """The records for the next frame. Those to repeat take a quarter of it at most, if others wait."""
        unsent, repeating, row = self.unsent, self.repeating, 0
        records: list[bytes] = []
        most_repeated = max(most // 4, most - unsent.count)
        while len(records) < most_repeated and (row := repeating.after(row)):
            if not unsent.find(repeating.ints[row]):
                self._look_up(repeating.ints[row], records)
        row = 0
        while len(records) < most and (row := unsent.after(row)):
            self._look_up(unsent.ints[row], records)
        return records

    def on_sent(self, records: list[bytes], weak: FlatTable, repeat_s: float, rides: int) -> None:
        """The records only ride, unless a neighbour at the end of a weak link may have missed them, and
        `repeat_s` is finite."""
        unsent, repeating = self.unsent, self.repeating
        repeats = self._repeats if repeat_s < inf else 0
        times = repeats if repeats and self._next_doubtful(weak, 0) else rides
        is_any_repeated = False
        for record in records:
            key = number_at(record, 0, KEY_BYTES)
            if row := unsent.find(key):
                unsent.remove(row)
                if times and repeating.count < _MOST_REPEATED:
                    row = repeating.add(key)
                    repeating.ints[row + _TIMES], is_any_repeated = times, True
            elif row := repeating.find(key):
                repeating.ints[row + _TIMES] -= 1
                if not repeating.ints[row + _TIMES]:
                    repeating.remove(row)
        row = 0
        while is_any_repeated and repeats and (row := self._next_doubtful(weak, row)):
            self._unconfirmed.add(weak.ints[row])
        if not repeating.count:
            self._unconfirmed.clear()
        self.repeat_s = repeat_s if self._unconfirmed.count else inf
        self._shown.clear()

    def _look_up(self, key: int, records: list[bytes]) -> None:
        if record := self._store.shown_under(key):
            records.append(record)
        else:  # removed by a new epoch or a new heartbeat interval
            self.unsent.discard(key)
            self.repeating.discard(key)

    def _next_doubtful(self, weak: FlatTable, row: int) -> int:
        """The next row of a neighbour that has not shown this node's digest."""
        while row := weak.after(row):
            shown = self._shown.find(weak.ints[row])
            if not shown or self._shown.ints[shown + _DIGEST] != self._store.digest:
                break
        return row
