"""Decides how the records that a node writes are to travel, while there are `waves`.

Most go `inward` to the root, and come back in a wave. Until then they are hidden (see `records`). Two kinds
are flooded at once, since robots take turns to bid by backing off for only milliseconds: a record that leaves
a parcel open to bids, and a robot's new bid. A record that no wave has brought in time is flooded too.

A robot near a dock overhears the station's calls, and treats the records about itself as its own. Otherwise
it would withdraw from a parcel that the station has just given to another, and so open that to bids again.
"""

from math import inf

from skerry.auction.consensus.claim import epoch_of, induct_of, robot_of
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.consensus.listing import has_parcel
from skerry.auction.consensus.records import KEY_BYTES
from skerry.auction.gossip.inward import Inward
from skerry.model.node_names import NOBODY, NodeId


class OwnRecords:
    def __init__(self, me: NodeId, table: ClaimTable, inward: Inward) -> None:
        self.awaited_since_s = inf
        """`take_floods` has something to do once the waves should have brought what was sent by this time."""
        self._me = me
        self._table = table
        self._inward = inward
        self._awaited: dict[bytes, tuple[bytes, float]] = {}
        """By key, the latest record and since when it has been awaited. The earliest is first."""
        self._to_tell: dict[bytes, None] = {}
        self._untold: set[bytes] = set()
        """The wait for one of these begins anew when it is sent inward."""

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
        self._await(record, logical_now_s)
        self._inward.carry(record, logical_now_s)

    def take_floods(self, brought_s: float, logical_now_s: float) -> list[bytes]:
        """Sends the other records inward. Those that a wave has brought meanwhile will merge as no news."""
        store, floods = self._table.store, []
        for key in self._to_tell:
            record = store.held(key)
            if has_parcel(record) and robot_of(record) == NOBODY:
                floods.append(record)
            elif record != store.shown_for(key):
                if key in self._untold:
                    self._await(record, logical_now_s)
                self._inward.carry(record, logical_now_s)
            self._untold.discard(key)
        self._to_tell, self.awaited_since_s = {}, inf
        for key, (record, since_s) in list(self._awaited.items()):
            if since_s > brought_s:
                self.awaited_since_s = since_s
                break
            floods.append(record)
            del self._awaited[key]
            self._untold.discard(key)
        return floods

    def _names_me(self, record: bytes) -> bool:
        return len(record) > 0 and robot_of(record) == self._me

    def _enter(self, record: bytes, logical_now_s: float) -> bool:
        table, store = self._table, self._table.store
        if epoch_of(record) != table.epochs.get(induct_of(record)):
            return False
        shown = store.shown_for(record)
        if record > store.held(record) and table.merge([record], logical_now_s):
            store.show(record, shown, logical_now_s)
            self._await(record, logical_now_s)
            self._untold.add(record[:KEY_BYTES])
        return True

    def _await(self, record: bytes, logical_now_s: float) -> None:
        self._awaited.pop(record[:KEY_BYTES], None)
        self._awaited[record[:KEY_BYTES]] = record, logical_now_s
        self.awaited_since_s = min(self.awaited_since_s, logical_now_s)
