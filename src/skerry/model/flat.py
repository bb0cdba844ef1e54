# cython: infer_types=True
"""Flat state: tables of numbers in one buffer each, and the reading of numbers from a frame.

A robot's process sleeps for a tenth of a second between steps, and wakes with cold caches. Each Python object
that it then touches costs a cache miss or two, compiled or not. A dictionary lookup touches five objects, and
one in a `FlatTable` touches two cells and makes no object. Every index is checked in both builds.
"""

from random import Random
from typing import TypeVar

_Number = TypeVar("_Number", int, float)

_CELL_BYTES = 8
_REMOVED = -1
_GOLDEN = 0x9E3779B1  # of Fibonacci hashing
_SPARE_ROWS = 12
_MOST_SLACK = 16
"""A table gives its buffer up for a smaller one if that is this many times too large."""
_ODD_BITS, _ODD_PAIRS, _ODD_NIBBLES = 0x5555555555555555, 0x3333333333333333, 0x0F0F0F0F0F0F0F0F


class FlatTable:
    """Rows of 64-bit cells under keys that are not negative, in the order in which they were added.

    A *row* is the place of its first cell, which holds the key, and 0 means none. Column 2 of a row is
    `ints[row + 2]` or `floats[row + 2]`. Rows keep their places until the next `add`.

    The buffer begins with an index into the rows, by open addressing, as in Python's own dictionary.
    """

    def __init__(self, columns: int) -> None:
        """`columns` counts the key."""
        self.count = 0
        self._columns = columns
        self._allocate(_SPARE_ROWS)

    def _allocate(self, rows: int) -> None:
        slots = 16
        while 3 * slots < 4 * rows:
            slots *= 2
        self._mask, self._first, self._end = slots - 1, slots, slots
        self._cells = slots + rows * self._columns
        self._buffer = bytearray(self._cells * _CELL_BYTES)
        view = memoryview(self._buffer)
        self.ints, self.floats, self.octets = view.cast("q"), view.cast("d"), view

    def __len__(self) -> int:
        return self.count

    def keys(self) -> list[int]:
        keys, row = [], 0
        while row := self.after(row):
            keys.append(self.ints[row])
        return keys

    def find(self, key: int) -> int:
        if not self.count:
            return 0
        row = self.ints[self._slot_of(key)]
        return row if row >= self._first else 0

    def add(self, key: int) -> int:
        """The key's row. If there was none, it is added at the end, with 0 in each column."""
        slot = self._slot_of(key)
        if self.ints[slot] >= self._first:
            return self.ints[slot]
        if self._end == self._cells:
            self._make_room()
            slot = self._slot_of(key)
        row = self.ints[slot] = self._end
        self.ints[row] = key
        for column in range(1, self._columns):
            self.ints[row + column] = 0
        self._end += self._columns
        self.count += 1
        return row

    def remove(self, row: int) -> None:
        self.ints[row] = _REMOVED
        self.count -= 1
        while self._first < self._end and self.ints[self._first] == _REMOVED:
            self._first += self._columns

    def discard(self, key: int) -> None:
        if row := self.find(key):
            self.remove(row)

    def clear(self) -> None:
        self._first, self.count = self._end, 0

    def after(self, row: int) -> int:
        """The next row, or after 0 the first. `row` itself may have been removed."""
        row = max(self._first, row + self._columns) if row else self._first
        while row < self._end and self.ints[row] == _REMOVED:
            row += self._columns
        return row if row < self._end else 0

    # A short byte string lies in neighbouring cells, after a byte that gives its length.

    def put_string(self, cell: int, data: bytes, at: int, end: int) -> None:
        start = cell * _CELL_BYTES
        self.octets[start] = end - at
        for number in range(end - at):
            self.octets[start + 1 + number] = data[at + number]

    def string_bytes(self, cell: int) -> int:
        return self.octets[cell * _CELL_BYTES]

    def copy_string(self, cell: int, into: bytearray, at: int) -> None:
        start = cell * _CELL_BYTES
        for number in range(self.string_bytes(cell)):
            into[at + number] = self.octets[start + 1 + number]

    def string(self, cell: int) -> bytes:
        start = cell * _CELL_BYTES + 1
        end = min(start + self.string_bytes(cell), self._cells * _CELL_BYTES)
        data = self._buffer  # compiled, this is a pointer, which is cheap to slice
        return as_bytes(data[start:end])

    def compare_string(self, cell: int, data: bytes, at: int, end: int) -> int:
        """Above 0 if `data[at:end]` sorts after the string, and 0 if it is equal."""
        start, size = cell * _CELL_BYTES + 1, self.string_bytes(cell)
        for number in range(min(size, end - at)):
            if data[at + number] != self.octets[start + number]:
                return data[at + number] - self.octets[start + number]
        return end - at - size

    def _slot_of(self, key: int) -> int:
        """The cell of the index that points to the key, or else the empty one that would."""
        slot = ((key ^ key >> 21 ^ key >> 42) & 0xFFFFFFF) * _GOLDEN >> 24 & self._mask
        while self.ints[slot] and self.ints[self.ints[slot]] != key:
            slot = (slot + 1) & self._mask
        return slot

    def _make_room(self) -> None:
        """Closes the gaps that removed rows have left, and leaves room for half as many again."""
        kept, row = self._mask + 1, 0
        while row := self.after(row):
            for column in range(self._columns):
                self.ints[kept + column] = self.ints[row + column]
            kept += self._columns
        wanted = self.count + self.count // 2 + 1
        rows = (self._cells - self._mask - 1) // self._columns
        if wanted <= rows <= _MOST_SLACK * (wanted + _SPARE_ROWS):
            for slot in range(self._mask + 1):
                self.ints[slot] = 0
        else:
            contents = self._buffer[(self._mask + 1) * _CELL_BYTES : kept * _CELL_BYTES]
            self._allocate(wanted + _SPARE_ROWS)
            start = self._first * _CELL_BYTES
            self._buffer[start : start + len(contents)] = contents
        self._first = self._end = self._mask + 1
        for _ in range(self.count):
            self.ints[self._slot_of(self.ints[self._end])] = self._end
            self._end += self._columns


class Dice:
    """Chance for timing, where nothing is secret. The node's own generator may ask the kernel each time."""

    def __init__(self, random: Random) -> None:
        self._state = 1 + random.getrandbits(30)

    def roll(self) -> float:
        """Between 0 and 1. This is Park and Miller's minimal standard generator."""
        self._state = self._state * 48271 % 0x7FFFFFFF
        return self._state / 0x7FFFFFFF


class _Array(list[_Number]):
    """Its size is fixed, so the memory sampler need not take it for a table."""


def filled(size: int, value: _Number) -> list[_Number]:
    """For an attribute that is declared as a C array of that size."""
    return _Array([value] * size)


def as_bytes(piece: bytes | bytearray | list[int]) -> bytes:
    """For a slice of a buffer. Compiled, that is `bytes` already, and a call of the type is dear."""
    return piece if type(piece) is bytes else bytes(piece)


def cells_for(string_bytes: int) -> int:
    """How many columns a string of up to this length needs."""
    return string_bytes // _CELL_BYTES + 1


def number_at(data: bytes, at: int, size: int) -> int:
    """An unsigned number of up to seven bytes, the highest first."""
    number = 0
    for place in range(at, at + size):
        number = number << 8 | data[place]
    return number


def bits_in(word: int) -> int:
    """How many bits are set in a number that is not negative."""
    word -= word >> 1 & _ODD_BITS
    word = (word & _ODD_PAIRS) + (word >> 2 & _ODD_PAIRS)
    return ((word + (word >> 4)) & _ODD_NIBBLES) % 255
