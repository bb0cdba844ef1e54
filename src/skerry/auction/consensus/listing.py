"""One belt's part of the claim table, in the forms in which bidders ask for it.

Records stay packed until somebody asks, because in a storm most are replaced before anybody does.
"""

from math import inf
from operator import attrgetter

from skerry.auction.consensus.claim import (
    UNBEATABLE,
    Claim,
    bid_key_in,
    bid_s_of,
    eject_of,
    is_halted,
    rank_of,
    unpack,
)
from skerry.model.node_names import NOBODY

_departure_order = attrgetter("rank", "slot")


class Listing:
    def __init__(self, records: list[bytes]) -> None:
        self.records = records
        """By slot. The record store keeps it up to date, and the table then calls `on_change`."""
        self.epoch = -1
        self.count = self.unclaimed = 0
        """How many slots have a parcel, and how many of those have no claimant."""
        self.named_s: list[float] = []
        """When each slot last got a new parcel or a new claimant."""
        self.reopened: set[int] = set()
        """The slots whose parcel has had a claimant in this view, and has lost it."""
        # These are worked out when first asked for, and kept until they change.
        self._claims: list[Claim | None] = []
        self._in_order: list[Claim] | None = None
        self._oldest_rank = self._weakest_key = -1

    def on_change(self, slot: int, relisted: bool) -> None:
        while len(self._claims) <= slot:
            self._claims.append(None)
            self.named_s.append(0.0)
        self._claims[slot] = self._in_order = None
        self._weakest_key = -1
        if relisted:
            self._oldest_rank = -1

    def parcel(self, slot: int) -> Claim | None:
        if slot >= len(self._claims):
            return None
        if self._claims[slot] is None and has_parcel(self.records[slot]):
            self._claims[slot] = unpack(self.records[slot])
        return self._claims[slot]

    def in_order(self) -> list[Claim]:
        """The parcels, in the order in which they will leave."""
        if self._in_order is None:
            parcels = [claim for slot in range(len(self._claims)) if (claim := self.parcel(slot)) is not None]
            self._in_order = sorted(parcels, key=_departure_order)
        return self._in_order

    def oldest_rank(self) -> int:
        if self._oldest_rank < 0:
            self._oldest_rank = min([rank_of(record) for record in self.records if has_parcel(record)])
        return self._oldest_rank

    def dearest_s(self, logical_now_s: float, halted: bool) -> float:
        """The cost of the weakest claim, to a rival that is halted or not. Any that can drive beats any that
        can't, and a parcel with no claim can be won at any cost."""
        if self.unclaimed:
            return inf
        if self._weakest_key < 0:
            self._weakest_key = UNBEATABLE
            for record in self.records:
                if has_parcel(record):
                    self._weakest_key = min(self._weakest_key, bid_key_in(record))
        if is_halted(self._weakest_key):
            return bid_s_of(self._weakest_key) if halted else inf
        return -inf if halted else bid_s_of(self._weakest_key) - logical_now_s


def has_parcel(record: bytes) -> bool:
    return len(record) > 0 and eject_of(record) != NOBODY
