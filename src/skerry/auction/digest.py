"""Digests of a book, for finding out what a neighbour lacks without listing what either has.

A digest is the XOR of its entries' hashes. So if two books differ by one change, their digests differ by
that change's *delta*, and the node that made the change can look it up and send just that entry. Places
are also dealt into buckets, each with a digest of its own, for when there is more than one difference.
"""

import struct
from hashlib import blake2s

from skerry.auction.entry import Place

_REMEMBERED = 256


class Digest:
    def __init__(self, buckets: int) -> None:
        self.whole = 0
        self.buckets = [0] * buckets
        self.changed_s = [0.0] * buckets
        self.places: list[dict[Place, int]] = [{} for _ in range(buckets)]
        """Each bucket's places, with their entries' hashes."""
        self.deltas: dict[int, Place] = {}
        self.left_s: dict[int, float] = {}
        """Recent values of `whole`, and when each was left behind."""
        self.layout = struct.Struct(f">{buckets}I")

    def swap(self, key: Place, packed: bytes, beat_s: float) -> None:
        """The place now holds this entry, or none if it is empty."""
        bucket = (key[1] * 7 + key[2]) % len(self.buckets)
        places = self.places[bucket]
        delta = places.pop(key, 0)
        if packed:
            # Not a CRC: that is linear, so two like changes to two places would cancel out.
            places[key] = hashed = int.from_bytes(blake2s(packed, digest_size=4).digest())
            delta ^= hashed
        if len(self.deltas) >= _REMEMBERED:
            self.deltas = dict(list(self.deltas.items())[_REMEMBERED // 2 :])
        if len(self.left_s) >= _REMEMBERED:
            self.left_s = dict(list(self.left_s.items())[_REMEMBERED // 2 :])
        self.deltas[delta] = key
        self.left_s[self.whole] = beat_s
        self.whole ^= delta
        self.buckets[bucket] ^= delta
        self.changed_s[bucket] = beat_s
