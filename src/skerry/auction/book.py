"""The book: the greatest entry that this node has seen for each place. It is the node's view.

Merging keeps the greater entry, so it is commutative, associative and idempotent: loss, reordering and
the reunion of islands are one case. Two things take entries away, and every node does both alike. A claim
lapses once it is past its expiry and the roll doesn't vouch for it.
A station's new epoch sweeps away its older ones.
"""

import math
from collections.abc import Callable

from skerry.auction.digest import Digest
from skerry.auction.entry import PLACE_BYTES, TENTHS, Entry, Place, induct_of, lot_of, unpack, worth_of
from skerry.auction.roll import CALL_S, Roll
from skerry.hub.floor import Floor
from skerry.hub.names import NOBODY, Kind, NodeId
from skerry.hub.ports import LEASE_S

NEVER = float("inf")
_CALM_S = 2.0
_STIR_FADE_S = 0.5
_LONGEST_LEASE_S = LEASE_S + 1
_OVERDUE_S = 8.0
"""The roll doesn't vouch for a claim whose robot should have arrived this long before the call: a robot that
is still coming would have said so, and one that is deaf may never learn that its withdrawal was lost."""


class Book:
    def __init__(self, floor: Floor, digest: Digest, on_view: Callable[[int, NodeId], None]) -> None:
        self.digest = digest
        self.roll = Roll()
        self.packed: dict[Place, bytes] = {}
        self.current: set[bytes] = set()
        """The values of `packed`, to sift what is heard without unpacking it."""
        self.parcels: dict[NodeId, dict[Place, Entry]] = {}
        """The places that hold a parcel, by station."""
        self.changed_s: dict[Place, float] = {}
        self.named_s: dict[Place, float] = {}
        """When each place last got a new parcel or a new claimant."""
        self.epochs: dict[NodeId, int] = {}
        self.news: list[Entry] = []
        """Changes, for the bidder or the desk to take away at every step."""
        self._stir = 0.0
        self.stirred_s = self._renamed_s = 0.0
        """When claims began to change hands after the last calm."""
        self.next_lapse_s = 0.0
        self._expiries_s: dict[Place, float] = {}
        """Of the claims that are still on their first lease."""
        self._overdue_worth = 0
        self._on_view = on_view
        self._inducts = range(Kind.INDUCT, Kind.INDUCT + len(floor.inducts))
        self._ejects = range(Kind.EJECT, Kind.EJECT + len(floor.ejects))
        self._oldest: dict[NodeId, int] = {}
        self._weakest_s: dict[NodeId, float] = {}

    def merge(self, packed: bytes, beat_s: float) -> bool:
        """Says whether the entry was news. In a burst this is most of what a node does."""
        key = packed[:PLACE_BYTES]
        held = self.packed.get(key, b"")
        if packed <= held:
            return False
        entry = unpack(packed)
        if entry.expiry:
            lease_s = entry.expiry / TENTHS - beat_s
            if lease_s > _LONGEST_LEASE_S:
                return False
            if lease_s <= 0 and not self._vouched_for(entry):
                return self.merge(entry.unclaimed().pack(), beat_s)
        elif entry.robot != NOBODY:
            return False
        # What a node with another map, or a captured one, could use to wedge the others is kept out.
        if entry.eject not in self._ejects and entry.eject != NOBODY:
            return False
        if entry.epoch != (epoch := self.epochs.get(entry.induct, -1)):
            if entry.epoch < epoch or entry.induct not in self._inducts:
                return False
            self._sweep(entry.induct, beat_s)
            self.epochs[entry.induct] = entry.epoch
        self._put(key, entry, packed, held if entry.epoch == epoch else b"", beat_s)
        return True

    def lapse(self, beat_s: float) -> None:
        """Claims end at their own expiry, or with a call of the roll."""
        expired = [key for key, expiry_s in self._expiries_s.items() if expiry_s <= beat_s]
        for key in expired:
            del self._expiries_s[key]
        if self.roll.advance(beat_s):
            self._overdue_worth = worth_of(0, self.roll.call * CALL_S - _OVERDUE_S, halted=False)
            expired += [
                key
                for parcels in self.parcels.values()
                for key, entry in parcels.items()
                if entry.expiry and key not in self._expiries_s and not self._vouched_for(entry)
            ]
        for key in expired:
            if (entry := unpack(held := self.packed[key])).expiry and not self._vouched_for(entry):
                entry = entry.unclaimed()
                self._put(key, entry, entry.pack(), held, beat_s)
        self.next_lapse_s = min([(self.roll.call + 1) * CALL_S, *self._expiries_s.values()])

    def parcel(self, key: Place) -> Entry | None:
        parcels = self.parcels.get(induct_of(key))
        return parcels.get(key) if parcels else None

    def stir(self, beat_s: float) -> float:
        """About how many claims have changed hands in the last half second."""
        return self._stir * math.exp(min(0.0, self._renamed_s - beat_s) / _STIR_FADE_S)

    def oldest_rank(self, induct: NodeId) -> int:
        if induct not in self._oldest:
            self._oldest[induct] = min([entry.rank for entry in self.parcels[induct].values()])
        return self._oldest[induct]

    def weakest_s(self, induct: NodeId) -> float:
        """When the last of a station's claimants will arrive; never, if a parcel has none that can drive."""
        if induct not in self._weakest_s:
            parcels = self.parcels[induct].values()
            self._weakest_s[induct] = max([NEVER if entry.halted else entry.bid_s for entry in parcels])
        return self._weakest_s[induct]

    def _vouched_for(self, entry: Entry) -> bool:
        return entry.worth < self._overdue_worth and self.roll.vouches_for(entry.robot, halted=entry.halted)

    def _put(self, key: Place, entry: Entry, packed: bytes, held: bytes, beat_s: float) -> None:
        self.current.discard(held)
        self.current.add(packed)
        self.packed[key] = packed
        self.changed_s[key] = beat_s
        self.digest.swap(key, packed, beat_s)
        if (expiry_s := entry.expiry / TENTHS) > beat_s:
            self._expiries_s[key] = expiry_s
            self.next_lapse_s = min(self.next_lapse_s, expiry_s)
        else:
            self._expiries_s.pop(key, None)

        induct, robot = entry.induct, entry.robot
        parcels = self.parcels.setdefault(induct, {})
        before = parcels.get(key)
        parcels[key] = entry
        named = NOBODY if before is None else before.robot
        if before is None or before.turn != entry.turn or before.eject != entry.eject:
            self._oldest.pop(induct, None)
            self.named_s[key] = beat_s
            if named != NOBODY:
                self._on_view(lot_of(held), named := NOBODY)
        self.news.append(entry)
        self._weakest_s.pop(induct, None)
        if entry.eject == NOBODY:
            del parcels[key]
            if not parcels:
                del self.parcels[induct]
        elif robot != named:
            if beat_s > self._renamed_s:
                if beat_s > self._renamed_s + _CALM_S:
                    self.stirred_s = beat_s
                self._stir, self._renamed_s = self.stir(beat_s), beat_s
            self._stir += 1
            self.named_s[key] = beat_s
            self._on_view(lot_of(packed), robot)

    def _sweep(self, induct: NodeId, beat_s: float) -> None:
        if induct not in self.epochs:
            return
        for entry in self.parcels.pop(induct, {}).values():
            self.news.append(entry.unclaimed())
            if entry.robot != NOBODY:
                self._on_view(entry.lot, NOBODY)
        prefix = induct.to_bytes(2)
        for key in [key for key in self.packed if key.startswith(prefix)]:
            held = self.packed.pop(key)
            self.current.remove(held)
            self._expiries_s.pop(key, None)
            self.digest.swap(key, b"", beat_s)
