"""The book: the greatest entry that this node has seen for each place. It is the node's view.

Merging keeps the greater entry, so it is commutative, associative and idempotent: loss, reordering and
the reunion of islands are one case. Two things take entries away, and every node does both alike. A claim
lapses when the beat passes its expiry. A station's new epoch sweeps away its older ones.
"""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import NamedTuple

from skerry.auction.digest import Digest
from skerry.auction.entry import PLACE_BYTES, TENTHS, Entry, Place, unpack
from skerry.hub.floor import Floor
from skerry.hub.names import NOBODY, Kind, NodeId
from skerry.hub.ports import LEASE_S

NEVER = float("inf")


class Outline(NamedTuple):
    """Enough about a station's parcels for most robots to see that they have no business there."""

    oldest_rank: int
    weakest_s: float
    """When the last of its claimants will arrive; never, if a parcel has none that can drive."""


class Book:
    def __init__(self, floor: Floor, digest: Digest, on_view: Callable[[int, NodeId], None]) -> None:
        self.digest = digest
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
        """Changes other than renewals, for the bidder or the desk to take away at every step."""
        self.renames = 0
        self.next_lapse_s = NEVER
        self._on_view = on_view
        self._inducts = range(Kind.INDUCT, Kind.INDUCT + len(floor.inducts))
        self._ejects = range(Kind.EJECT, Kind.EJECT + len(floor.ejects))
        self._outlines: dict[NodeId, Outline] = {}
        self._lapses: list[tuple[int, bytes]] = []

    def merge(self, packed: bytes, beat_s: float) -> bool:
        """Says whether the entry was news."""
        key = packed[:PLACE_BYTES]
        held = self.packed.get(key, b"")
        if packed <= held:
            return False
        entry = unpack(packed)
        if not self._plausible(entry, beat_s):
            return False
        if entry.expiry <= beat_s * TENTHS:
            entry = entry.unclaimed()
            packed = entry.pack()
            if packed <= held:
                return False
        epoch = self.epochs.get(entry.induct, -1)
        if entry.epoch < epoch:
            return False
        if entry.epoch > epoch:
            self._sweep(entry.induct, beat_s)
            self.epochs[entry.induct] = entry.epoch
        self._put(key, entry, packed, beat_s)
        if entry.expiry:
            heappush(self._lapses, (entry.expiry, packed))
            self.next_lapse_s = self._lapses[0][0] / TENTHS
        return True

    def lapse(self, beat_s: float) -> None:
        while self._lapses and self._lapses[0][0] / TENTHS <= beat_s:
            _, packed = heappop(self._lapses)
            if packed in self.current:
                entry = unpack(packed).unclaimed()
                self._put(packed[:PLACE_BYTES], entry, entry.pack(), beat_s)
        self.next_lapse_s = self._lapses[0][0] / TENTHS if self._lapses else NEVER

    def parcel(self, key: Place) -> Entry | None:
        parcels = self.parcels.get(key[0] << 8 | key[1])
        return parcels.get(key) if parcels else None

    def outline(self, induct: NodeId) -> Outline:
        outline = self._outlines.get(induct)
        if outline is None:
            parcels = self.parcels[induct].values()
            weakest_s = max([NEVER if entry.halted else entry.eta_s for entry in parcels])
            outline = self._outlines[induct] = Outline(min([entry.rank for entry in parcels]), weakest_s)
        return outline

    def _plausible(self, entry: Entry, beat_s: float) -> bool:
        """Keeps out what a node with another map, or a captured one, could use to wedge the others."""
        return (
            entry.induct in self._inducts
            and (entry.eject in self._ejects or entry.eject == NOBODY)
            and entry.expiry <= (beat_s + LEASE_S + 1) * TENTHS
        )

    def _put(self, key: Place, entry: Entry, packed: bytes, beat_s: float) -> None:
        held = self.packed.get(key, b"")
        self.current.discard(held)
        self.current.add(packed)
        self.packed[key] = packed
        self.changed_s[key] = beat_s
        self.digest.swap(key, packed, beat_s)

        parcels = self.parcels.get(entry.induct)
        if parcels is None:
            parcels = self.parcels[entry.induct] = {}
        before = parcels.get(key)
        same_lot = before is not None and before.turn == entry.turn
        if before is not None and same_lot and entry.renews(before):
            parcels[key] = entry
            return
        self.news.append(entry)
        self._outlines.pop(entry.induct, None)
        if before is not None and not same_lot and before.robot != NOBODY:
            self._on_view(before.lot, NOBODY)
        if entry.eject == NOBODY:
            parcels.pop(key, None)
            if not parcels:
                del self.parcels[entry.induct]
            return
        parcels[key] = entry
        renamed = entry.robot != (before.robot if before is not None and same_lot else NOBODY)
        if renamed:
            self.renames += 1
            self._on_view(entry.lot, entry.robot)
        if renamed or not same_lot:
            self.named_s[key] = beat_s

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
            self.digest.swap(key, b"", beat_s)
