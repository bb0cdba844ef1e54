"""The replicated state as gossip sees it: records of 25 bytes under keys of 3, with hashes to compare.

The *digest* is the XOR of all records' hashes, and every frame carries it. Equal digests mean equal stores.
To find out where two stores differ, keys are dealt into buckets, so that four neighbouring slots of a
belt share one. A *summary* has one byte of hash for each bucket, with the buckets folded together until
there are about as many as are in use. A salt picks which byte is used, so that no collision lasts.
"""

from array import array
from itertools import compress
from zlib import crc32

RECORD_BYTES = 25
KEY_BYTES = 3
SALTS = 4

_BUCKETS = 512
_FEWEST_BUCKETS = 16
_BYTE_ORDER = array("I", [0x03020100]).tobytes()[0]
"""Where this processor keeps the lowest byte of a hash."""
_SCRAMBLE = 0x9E3779B97F4A7C15
"""A CRC is linear under XOR, so that like changes to two records would cancel out. A product is not."""


class RecordStore:
    def __init__(self) -> None:
        self.by_key: dict[bytes, bytes] = {}
        self.current: set[bytes] = set()
        """The values of `by_key`, so that a frame with nothing new is recognised in one call."""
        self.digest = 0
        self._hashes = array("I", bytes(_BUCKETS * SALTS))
        self._changed_s = array("d", [0.0]) * _BUCKETS
        self._keys: dict[int, list[bytes]] = {}
        """By bucket."""

    def put(self, key: bytes, record: bytes, held: bytes, logical_now_s: float) -> None:
        """`held` is what the key has now. An empty record stands for none, on either side."""
        bucket = ((key[0] << 8 | key[1]) + 41 * (key[2] >> 2)) % _BUCKETS
        change = (crc32(record) * _SCRAMBLE ^ crc32(held) * _SCRAMBLE) >> 32 & 0xFFFFFFFF
        self.digest ^= change
        self._hashes[bucket] ^= change
        self._changed_s[bucket] = logical_now_s
        if held:
            self.current.remove(held)
        else:
            self._keys.setdefault(bucket, []).append(key)
        if record:
            self.by_key[key] = record
            self.current.add(record)
        else:
            del self.by_key[key]
            self._keys[bucket].remove(key)

    def summary(self, salt: int, most_bytes: int) -> bytes:
        width = _BUCKETS
        while width > _FEWEST_BUCKETS and (width >= most_bytes or width >= 2 * len(self._keys)):
            width //= 2
        return bytes([salt]) + self._folded(salt, width)

    def differing(self, summary: bytes, settled_s: float) -> list[bytes]:
        """This store's keys, in order, in the buckets in which another store's summary differs.

        A bucket that has changed since `settled_s` is left out, because that change would explain it.
        """
        theirs, width = summary[1:], len(summary) - 1
        if width < _FEWEST_BUCKETS or _BUCKETS % width:
            return []
        mine = self._folded(summary[0] % SALTS, width)
        unequal = (int.from_bytes(mine) ^ int.from_bytes(theirs)).to_bytes(width) * (_BUCKETS // width)
        buckets = [
            bucket for bucket in compress(range(_BUCKETS), unequal) if self._changed_s[bucket] <= settled_s
        ]
        return sorted([key for bucket in buckets for key in self._keys.get(bucket, ())])

    def _folded(self, salt: int, width: int) -> bytes:
        folded, bits = int.from_bytes(self._hashes.tobytes()[salt ^ _BYTE_ORDER :: SALTS]), 8 * _BUCKETS
        while bits > 8 * width:
            bits //= 2
            folded = folded >> bits ^ folded & ((1 << bits) - 1)
        return folded.to_bytes(width)
