"""Decides how the records that a node writes are to travel, while there are `waves`.

Most go `inward` to the root, and come back in a wave. Until then they are hidden (see `records`). Two kinds
are flooded at once, since robots take turns to bid by backing off for only milliseconds: a record that leaves
a parcel open to bids, and a robot's new bid. A record that the waves should have brought is sent inward
again, which costs one path and not a step of every node. It is flooded if that fails too, or the waves end.

A robot near a dock overhears the station's calls, and treats the records about itself as its own. Otherwise
it would withdraw from a parcel that the station has just given to another, and so open that to bids again.
"""

from math import inf
from typing import NamedTuple

from skerry.auction.consensus.claim import epoch_of, induct_of, robot_of
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.consensus.listing import has_parcel
from skerry.auction.consensus.records import KEY_BYTES
from skerry.auction.gossip.inward import Inward
from skerry.model.node_names import NOBODY, Kind, NodeId

_CALLS = 2


class _Awaited(NamedTuple):
    record: bytes
    since_s: float
    calls: int
    """How many times this node has sent it inward."""


class OwnRecords:
    def __init__(self, me: NodeId, table: ClaimTable, inward: Inward) -> None:
        self.awaited_since_s = inf
        """`take_floods` has something to do once the waves should have brought what was sent by this time."""
        self._me = me
        self._table = table
        self._inward = inward
        self._awaited: dict[bytes, _Awaited] = {}
        """By key, the earliest first."""
        self._to_tell: dict[bytes, None] = {}

    def hide(self, record: bytes, logical_now_s: float) -> bool:
        """Enters a claim's record, unless it is a new bid, or begins an epoch and so changes a whole belt."""
        is_new_bid = robot_of(record) == self._me and not self._names_me(self._table.store.held(record))
        return not is_new_bid and self._enter(record, logical_now_s)

    def overhear(self, records: list[bytes], logical_now_s: float) -> None:
        """Enters those of a call's records that give this robot a parcel, or take one from it."""
        for record in records:
            if self._names_me(record) or self._names_me(self._table.store.held(record)):
                self._enter(record, logical_now_s)

    def tell(self, key: bytes) -> None:
        """The record leaves at the end of the step. A station may list a parcel and tie it before then."""
        self._to_tell[key], self.awaited_since_s = None, -inf

    def send_heartbeat(self, record: bytes, logical_now_s: float) -> None:
        """A heartbeat has seconds to spare, so even its own robot learns of it from the wave."""
        self._await(record, 1, logical_now_s)
        self._inward.carry(record, logical_now_s)

    def take_floods(self, brought_s: float, logical_now_s: float) -> list[bytes]:
        """Sends the other records inward. Those that a wave has brought meanwhile will merge as no news."""
        store, floods = self._table.store, []
        for key in self._to_tell:
            record = store.held(key)
            if has_parcel(record) and robot_of(record) == NOBODY:
                floods.append(record)
            elif record != store.shown_for(key):
                if key in self._awaited and not self._awaited[key].calls:
                    self._await(record, 1, logical_now_s)
                self._inward.carry(record, logical_now_s)
        self._to_tell = {}
        for key, (record, since_s, calls) in list(self._awaited.items()):
            if since_s > brought_s:
                break
            del self._awaited[key]
            if calls >= _CALLS or brought_s == inf:
                floods.append(record)
            elif record := self._still_to_come(record):
                self._await(record, calls + 1, logical_now_s)
                self._inward.carry(record, logical_now_s)
        self.awaited_since_s = next(iter(self._awaited.values())).since_s if self._awaited else inf
        return floods

    def _still_to_come(self, record: bytes) -> bytes:
        store = self._table.store
        if induct_of(record) >= Kind.INDUCT:
            return store.held(record) if store.held(record) != store.shown_for(record) else b""
        block = int.from_bytes(store.held(record))
        return record if block | int.from_bytes(record) != block else b""

    def _names_me(self, record: bytes) -> bool:
        return len(record) > 0 and robot_of(record) == self._me

    def _enter(self, record: bytes, logical_now_s: float) -> bool:
        table, store = self._table, self._table.store
        if epoch_of(record) != table.epochs.get(induct_of(record)):
            return False
        shown = store.shown_for(record)
        if record > store.held(record) and table.merge([record], logical_now_s):
            store.show(record, shown, logical_now_s)
            self._await(record, 0, logical_now_s)
        return True

    def _await(self, record: bytes, calls: int, logical_now_s: float) -> None:
        self._awaited.pop(record[:KEY_BYTES], None)
        self._awaited[record[:KEY_BYTES]] = _Awaited(record, logical_now_s, calls)
        self.awaited_since_s = min(self.awaited_since_s, logical_now_s)
