"""A ledger's rows, kept in the order in which replicas compare them, each with a digest.

A ledger may have twenty thousand rows, and copies of it differ in a few. So all that has to go over every
row, such as a copy or a comparison, is one call into C, and Python then visits only the rows that differ.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from hashlib import blake2b
from zlib import crc32

import numpy as np
from msgspec import msgpack
from msgspec.structs import astuple
from numpy.typing import NDArray

from skerry.model.ledger_rows import Row
from skerry.net.wire.replication import Position

START: Position = (-1, 0)
END: Position = (2**63, 0)

_FEW_ROWS = 256  # NumPy takes longer to start than to compare so many

_LEVEL_1_FIELDS = Row.__struct_fields__.index("trip") + 1


def place_of(row: Row) -> Position:
    return row.serial, crc32(row.task.encode())


def digest_of(row: Row) -> int:
    """Replicas of two releases compare digests, so a later level's field counts only once it is in use."""
    fields, count = astuple(row), len(Row.__struct_fields__)
    while count > _LEVEL_1_FIELDS and not fields[count - 1]:
        count -= 1
    return int.from_bytes(blake2b(msgpack.encode(fields[:count]), digest_size=8).digest())


class RowTable:
    def __init__(self, rows: Iterable[Row] = ()) -> None:
        self.rows: dict[str, Row] = {}
        """By task. Only this class changes it."""
        self._ordered: list[Row] = []
        self._places: list[Position] = []
        self._digests = array("Q")
        for row in sorted(rows, key=place_of):
            self.put(row)

    def copy(self) -> "RowTable":
        copy = RowTable()
        copy.rows, copy._ordered = self.rows.copy(), self._ordered[:]
        copy._places, copy._digests = self._places[:], self._digests[:]
        return copy

    def put(self, row: Row) -> None:
        digest = digest_of(row)
        held = self.rows.get(row.task)
        if held is not None and held.serial == row.serial:
            at = self._index(held)
            self._ordered[at], self._digests[at] = row, digest
        else:
            if held is not None:
                self.drop(row.task)
            at = bisect_right(self._places, place := place_of(row))
            self._places.insert(at, place)
            self._ordered.insert(at, row)
            self._digests.insert(at, digest)
        self.rows[row.task] = row

    def drop(self, task: str) -> None:
        at = self._index(self.rows.pop(task))
        del self._places[at], self._ordered[at], self._digests[at]

    def between(self, after: Position, upto: Position) -> list[Row]:
        return self._ordered[self._range(after, upto)]

    def count(self, after: Position, upto: Position) -> int:
        return len(range(len(self._ordered))[self._range(after, upto)])

    def has_serial(self, serial: int) -> bool:
        return self.count((serial, -1), (serial + 1, -1)) > 0

    def digest(self, after: Position, upto: Position) -> int:
        return int(np.bitwise_xor.reduce(self._all_digests()[self._range(after, upto)]))

    def reach(self, after: Position, rows: int) -> Position:
        """The end of the range that has so many rows."""
        last = bisect_right(self._places, after) + rows
        return self._places[last - 1] if last < len(self._places) else END

    def below(self, horizon: int) -> list[Row]:
        """The rows that this horizon prunes. No row's position is below its serial."""
        return [row for row in self.between(START, (horizon, -1)) if row.position < horizon]

    def not_in(self, other: "RowTable") -> list[Row]:
        """Its rows that the other table lacks, or has in another state."""
        if min(len(self.rows), len(other.rows)) <= _FEW_ROWS:
            return [row for row in self._ordered if other.rows.get(row.task) != row]
        mine, theirs = self._all_digests(), other._all_digests()
        shorter = min(len(mine), len(theirs))
        unlike = mine[:shorter] != theirs[:shorter]
        # Rows at the same index are mostly the same, which leaves little to sort.
        left = np.concatenate([np.flatnonzero(unlike), np.arange(shorter, len(mine))])
        others = np.concatenate([theirs[:shorter][unlike], theirs[shorter:]])
        is_lacking = np.isin(mine[left], others, assume_unique=True, invert=True, kind="sort")
        return [self._ordered[at] for at in left[is_lacking].tolist()]

    def _index(self, held: Row) -> int:
        return self._ordered.index(held, bisect_left(self._places, place_of(held)))

    def _range(self, after: Position, upto: Position) -> slice:
        return slice(bisect_right(self._places, after), bisect_right(self._places, upto))

    def _all_digests(self) -> NDArray[np.uint64]:
        return np.frombuffer(self._digests, np.uint64)
