"""The replicated state as gossip sees it: records of 26 bytes under keys of 3, with hashes to compare.

The *digest* is the XOR of all records' hashes, and every frame carries it. Equal digests mean equal stores.
To find out where two stores differ, keys are dealt into buckets, so that four neighbouring slots of a
belt share one. A *summary* has one byte of hash for each bucket, with the buckets folded together until
there are about as many as are in use. A salt picks which byte is used, so that no collision lasts.

A record that a node has written may be *hidden* until a wave brings it to the neighbours too. The node acts
on it at once, but gossip is still *shown* the one before, so the node's digest stays equal to theirs.
"""

from array import array
from collections.abc import Sequence

from skerry.model.flat import filled

RECORD_BYTES = 26
KEY_BYTES = 3
SALTS = 4

_RECORD_BYTES = RECORD_BYTES  # compiled, this one is a C integer
_BUCKETS = 512
_FEWEST_BUCKETS = 16
_LOW_32_BITS = 0xFFFFFFFF
_SCRAMBLE_HIGH, _SCRAMBLE_LOW = 0x9E3779B9, 0x7F4A7C15
"""Multiplying by this spreads a change in a record's last byte over the whole hash."""
_FNV_BASIS, _FNV_PRIME = 0x811C9DC5, 0x01000193


class RecordStore:
    """A key is two bytes for an *owner* (a station, or a block of heartbeats) and one for a slot. Wherever a
    key is wanted, any record that begins with it will do."""

    def __init__(self) -> None:
        self.digest = 0
        self.shown: dict[int, bytes] = {}
        """What is shown in the place of each hidden record, by its key as a number."""
        self._by_owner: list[list[bytes] | None] = []
        """By `_place_of`. Each list goes by slot, and has empty bytes where there is no record."""
        self._hashes = array("I", bytes(_BUCKETS * SALTS))
        self._record_hashes = array("I", bytes(_BUCKETS * 4 * 4))
        """By `_place_in_buckets`, of the record that was last put there."""
        self._changed_s = array("d", [0.0]) * _BUCKETS
        self._used_buckets: set[int] = set()
        self._summary = filled(1 + _BUCKETS, 0)

    def slots_of(self, owner: int) -> list[bytes]:
        """The store's own list, which it keeps up to date."""
        place = _place_of(owner)
        while len(self._by_owner) <= place:
            self._by_owner.append(None)
        if (slots := self._by_owner[place]) is None:
            slots = self._by_owner[place] = []
        return slots

    def records(self) -> list[bytes]:
        return sorted([record for slots in self._by_owner for record in slots or () if record])

    def held(self, key: bytes) -> bytes:
        """Empty if there is none."""
        return self._held_under(_number_of(key))

    def shown_for(self, key: bytes) -> bytes:
        return self.shown_under(_number_of(key))

    def shown_under(self, key: int) -> bytes:
        """The same, for a key that is given as a number."""
        return self.shown[key] if self.shown and key in self.shown else self._held_under(key)

    def _held_under(self, key: int) -> bytes:
        place, slot = _place_of(key >> 8), key & 0xFF
        slots = self._by_owner[place] if place < len(self._by_owner) else None
        return slots[slot] if slots is not None and slot < len(slots) else b""

    def shows(self, record: Sequence[int]) -> bool:
        """Nearly every record that is heard is a copy, and its hash tells that with one cache miss."""
        owner = record[0] << 8 | record[1]
        if self._record_hashes[_place_in_buckets(owner, record[2])] == _hash(record):
            return True
        held, column = self.shown_under(owner << 8 | record[2]), 0
        while column < len(held) and held[column] == record[column]:
            column += 1
        return column == _RECORD_BYTES

    def put(self, key: bytes, record: bytes, logical_now_s: float) -> None:
        """An empty record removes the one that is held."""
        owner, slot = key[0] << 8 | key[1], key[2]
        slots, bucket = self.slots_of(owner), _bucket_of(owner, slot)
        while len(slots) <= slot:
            slots.append(b"")
        if not slots[slot]:
            self._used_buckets.add(bucket)
        assert len(record) in (0, _RECORD_BYTES)
        former = self.shown.pop(_number_of(key), slots[slot]) if self.shown else slots[slot]
        slots[slot] = record
        self._rehash(owner, slot, former, record, logical_now_s)

    def show(self, key: bytes, record: bytes, logical_now_s: float) -> None:
        """Unless this is the record that is held, it hides that."""
        self._rehash(key[0] << 8 | key[1], key[2], self.shown_for(key), record, logical_now_s)
        if record == self.held(key):
            self.shown.pop(_number_of(key), None)
        else:
            self.shown[_number_of(key)] = record

    def _rehash(self, owner: int, slot: int, former: bytes, record: bytes, logical_now_s: float) -> None:
        bucket, change = _bucket_of(owner, slot), _hash(record) if record else 0
        self._record_hashes[_place_in_buckets(owner, slot)] = change
        change ^= _hash(former) if former else 0
        self.digest ^= change
        self._hashes[bucket] ^= change
        self._changed_s[bucket] = logical_now_s

    def summary(self, salt: int, most_bytes: int) -> bytes:
        width = _BUCKETS
        while width > _FEWEST_BUCKETS and (width >= most_bytes or width >= 2 * len(self._used_buckets)):
            width //= 2
        self._fold(salt, width)
        return bytes(self._summary[: 1 + width])

    def differing(self, summary: bytes, settled_s: float) -> list[bytes]:
        """This store's keys in the buckets in which another store's summary differs.

        A bucket that has changed since `settled_s` is left out, because that change would explain it.
        """
        width = len(summary) - 1
        if width < _FEWEST_BUCKETS or _BUCKETS % width:
            return []
        self._fold(summary[0] % SALTS, width)
        keys = []
        for place in range(len(self._by_owner)):
            slots, owner = self._by_owner[place], (place & 1) << 15 | place >> 1
            if slots is None:
                continue
            for slot in range(len(slots)):
                bucket = _bucket_of(owner, slot)
                at = 1 + (bucket & width - 1)
                if self._summary[at] != summary[at] and self._changed_s[bucket] <= settled_s and slots[slot]:
                    keys.append(slots[slot][:KEY_BYTES])
        return keys

    def _fold(self, salt: int, width: int) -> None:
        """Writes a summary into the store's buffer."""
        self._summary[0] = salt
        for at in range(width):
            folded, bucket = 0, at
            while bucket < _BUCKETS:
                folded ^= self._hashes[bucket]
                bucket += width
            self._summary[1 + at] = folded >> 8 * salt & 0xFF


def asking_for(records: list[bytes], summary: bytes) -> bytes:
    """The summary, spoilt so that a store which has the same records sends them all the same."""
    spoilt = bytearray(summary)
    for record in records:
        at = 1 + _bucket_of(record[0] << 8 | record[1], record[2]) % (len(summary) - 1)
        spoilt[at] = summary[at] ^ 0xFF
    return bytes(spoilt)


def _number_of(key: bytes) -> int:
    return (key[0] << 8 | key[1]) << 8 | key[2]


def _bucket_of(owner: int, slot: int) -> int:
    return (owner + 41 * (slot >> 2)) % _BUCKETS


def _place_in_buckets(owner: int, slot: int) -> int:
    return 4 * _bucket_of(owner, slot) + (slot & 3)


def _hash(record: Sequence[int]) -> int:
    """FNV-1a, and then the second 32 bits of a product, worked out within 64."""
    mixed = _FNV_BASIS
    for column in range(_RECORD_BYTES):
        mixed = (mixed ^ record[column]) * _FNV_PRIME & _LOW_32_BITS
    return (mixed * _SCRAMBLE_HIGH + (mixed * _SCRAMBLE_LOW >> 32)) & _LOW_32_BITS


def _place_of(owner: int) -> int:
    """Stations and blocks of heartbeats take turns, since both are numbered from 0."""
    return (owner & 0x7FFF) << 1 | owner >> 15
