"""The records that a node has yet to send, and those that it repeats in case they were lost.

It holds keys, not records, so a bid that is beaten while it waits is never sent.

A neighbour that loses a frame finds out from the digest in the next one. But the last frame before a silence
has no next one for a quarter of a second. So, like TCP's tail loss probe, a few of the records last sent are
repeated, until every neighbour at the end of a weak link has shown this node's digest. Elsewhere a record
only *rides* on the next frame, whenever that leaves, which costs no frame and spares most losses a repair.
"""

from collections.abc import Collection, Iterable
from itertools import islice
from math import inf

from skerry.auction.consensus.records import KEY_BYTES, RecordStore
from skerry.auction.gossip.config import GossipConfig
from skerry.model.node_names import NodeId

_MOST_REPEATED = 40


class SendQueue:
    def __init__(self, store: RecordStore, config: GossipConfig) -> None:
        self.unsent: dict[bytes, None] = {}
        self.repeat_s = inf
        self._store = store
        self._config = config
        self.repeating: dict[bytes, int] = {}
        """How many more times to send each."""
        self._unconfirmed: set[NodeId] = set()

    def add(self, keys: Iterable[bytes]) -> None:
        self.unsent.update(dict.fromkeys(keys))

    def confirm(self, neighbour: NodeId) -> None:
        """That neighbour has all that this node has."""
        if neighbour in self._unconfirmed:
            self._unconfirmed.remove(neighbour)
            if not self._unconfirmed:
                self.repeat_s = inf

    def peek(self, most: int) -> list[bytes]:
        """The records for the next frame. Those to repeat take a quarter of it at most, if others wait."""
        unsent, records = self.unsent, []
        keys = [key for key in self.repeating if key not in unsent][: max(most // 4, most - len(unsent))]
        keys += islice(unsent, most - len(keys))
        for key in keys:
            if record := self._store.held(key):
                records.append(record)
            else:  # removed by a new epoch or a new heartbeat interval
                unsent.pop(key, None)
                self.repeating.pop(key, None)
        return records

    def holds_more_than(self, records: Collection[bytes]) -> bool:
        sent = (
            sum(record[:KEY_BYTES] in self.unsent for record in records) if self.repeating else len(records)
        )
        return len(self.unsent) > sent

    def on_sent(
        self, records: Iterable[bytes], doubtful: Collection[NodeId], repeat_s: float, rides: int
    ) -> None:
        """`doubtful` are the neighbours that may have missed them. With none, the records only ride."""
        unsent, repeating, config = self.unsent, self.repeating, self._config
        for record in records:
            key = record[:KEY_BYTES]
            if key in unsent:
                del unsent[key]
                times = config.repeats if doubtful and config.repeats else rides
                if times and len(repeating) < _MOST_REPEATED:
                    repeating[key] = times
                    self._unconfirmed.update(doubtful if config.repeats else ())
            elif repeating[key] > 1:
                repeating[key] -= 1
            else:
                del repeating[key]
        if not repeating:
            self._unconfirmed.clear()
        self.repeat_s = repeat_s if repeating and self._unconfirmed else inf
