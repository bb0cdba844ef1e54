"""Summaries of a book, for finding out what a neighbour lacks without listing what either has.

The digest is the XOR of the entries' hashes. So if two books differ by one change, their digests differ by
that change's *delta*, and the node that made the change can look it up and send just that entry. For larger
differences, places are dealt into buckets with a one-byte digest each, and an *inventory* lists two bytes
of the hash of each entry in the buckets that differ. Which two bytes varies, so no collision lasts.
"""

import struct
from collections.abc import Iterable, Iterator
from itertools import islice

from skerry.auction.entry import Place

BUCKETS = 16
_REMEMBERED = 256
_INVENTORY_HEAD = struct.Struct(">BH")
_PRINT_BYTES = 2
_HASH_BYTES = 8
_PRIME = 0xC96C5795D7870F75
_SCRAMBLE = 0x9E3779B97F4A7C15
SALTS = _HASH_BYTES // _PRINT_BYTES


def hash_of(packed: bytes) -> int:
    """Not a CRC: that is linear under XOR, so two like changes to two places would cancel out."""
    return int.from_bytes(packed) * _SCRAMBLE % _PRIME


class Digest:
    def __init__(self) -> None:
        self.whole = 0
        self.buckets = bytearray(BUCKETS)
        self.deltas: dict[int, Place] = {}
        self.left_s: dict[int, float] = {}
        """Recent values of `whole`, and when each was left behind."""
        self._hashes: list[dict[Place, int]] = [{} for _ in range(BUCKETS)]

    def swap(self, key: Place, packed: bytes, beat_s: float) -> None:
        """The place now holds this entry, or none if it is empty."""
        bucket = (key[1] * 7 + key[2]) % BUCKETS
        hashes = self._hashes[bucket]
        change = hashes.pop(key, 0)
        if packed:
            hashes[key] = hashed = hash_of(packed)
            change ^= hashed
        deltas, left_s = self.deltas, self.left_s
        if len(left_s) >= _REMEMBERED or len(deltas) >= _REMEMBERED:
            self.deltas = deltas = dict(islice(deltas.items(), _REMEMBERED * 3 // 4, None))
            self.left_s = left_s = dict(islice(left_s.items(), _REMEMBERED * 3 // 4, None))
        delta = change >> 32
        deltas[delta] = key
        left_s[self.whole] = beat_s
        self.whole ^= delta
        self.buckets[bucket] ^= change & 0xFF

    def differing(self, buckets: bytes) -> list[int]:
        return [bucket for bucket in range(BUCKETS) if buckets[bucket] != self.buckets[bucket]]

    def inventory(self, buckets: Iterable[int], salt: int, room: int) -> bytes:
        """Of as many of the buckets as fit. A lone bucket is cut short, which only asks for more."""
        room = (room - _INVENTORY_HEAD.size) // _PRINT_BYTES * _PRINT_BYTES
        chosen, prints = 0, b""
        for bucket in buckets:
            if chosen and len(prints) + _PRINT_BYTES * len(self._hashes[bucket]) > room:
                break
            chosen |= 1 << bucket
            prints += self._prints(bucket, salt).tobytes()
        return _INVENTORY_HEAD.pack(salt, chosen) + prints[:room]

    def lacking(self, inventory: bytes) -> Iterator[Place]:
        """The places whose entries are not in a neighbour's inventory."""
        if len(inventory) < _INVENTORY_HEAD.size or (len(inventory) - _INVENTORY_HEAD.size) % _PRINT_BYTES:
            return
        salt, chosen = _INVENTORY_HEAD.unpack_from(inventory)
        theirs = set(memoryview(inventory[_INVENTORY_HEAD.size :]).cast("H"))
        for bucket, hashes in enumerate(self._hashes):
            if chosen >> bucket & 1:
                prints = self._prints(bucket, salt % SALTS)
                yield from [key for key, mine in zip(hashes, prints, strict=True) if mine not in theirs]

    def _prints(self, bucket: int, salt: int) -> memoryview:
        hashes = self._hashes[bucket].values()
        return memoryview(struct.pack(f">{len(hashes)}Q", *hashes)).cast("H")[salt::SALTS]
