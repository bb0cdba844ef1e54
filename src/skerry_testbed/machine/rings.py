# cython: infer_types=True
"""Queues of records in shared memory, each with one writer and one reader, and with no lock or system call.

A *position* counts bytes, and only grows. A record lies at its position modulo the ring's size, and may run
on past the ring's end into room that is kept for that. All state is in the shared memory, and a record counts
only once it is whole, so either process may be killed at any instant and replaced.

A writer that finds its ring empty skips to the ring's start. A large ring therefore costs only the pages that
its longest backlog has needed, and these stay in the processor's cache.
"""

from skerry_testbed.machine.system_calls import SharedBytes, keep_order

_HEAD_BYTES = 16  # the record's length, and its stamp
_LINE_BYTES = 64


class Rings:
    """Made before the fork. Each record is some bytes and a *stamp*, which is a time."""

    def __init__(self, count: int, ring_bytes: int, longest_bytes: int) -> None:
        """`ring_bytes` is a power of two."""
        self.count = count
        self._mask = ring_bytes - 1
        self._longest_bytes = longest_bytes
        self._stride = ring_bytes + (longest_bytes // _LINE_BYTES + 2) * _LINE_BYTES
        self._bytes = SharedBytes(count * self._stride)
        self._lengths = memoryview(self._bytes.memory).cast("q")
        self._stamps = memoryview(self._bytes.memory).cast("d")
        self.written = _numbers(count)
        self._skipped_to = _numbers(count)
        self.read = _numbers(count)
        self.refused = _numbers(count)
        """How many records each ring has had no room for."""
        self.stamp = 0.0
        """Of the record that this process took last."""

    def put(self, ring: int, data: bytes, stamp: float) -> bool:
        """False if the ring has no room."""
        size, at, read = len(data), self.written[ring], self.read[ring]
        if size > self._longest_bytes:
            raise ValueError(f"a record of {size} bytes, where {self._longest_bytes} is the most")
        if at == read:
            at = self._skipped_to[ring] = at + self._mask & ~self._mask
        end = at + _HEAD_BYTES + (size + 7 & ~7)
        if end - max(read, self._skipped_to[ring]) > self._mask:
            self.refused[ring] += 1
            return False
        keep_order()
        place = ring * self._stride + (at & self._mask)
        self._lengths[place >> 3], self._stamps[(place >> 3) + 1] = size, stamp
        self._bytes.write(place + _HEAD_BYTES, data)
        keep_order()
        self.written[ring] = end
        return True

    def take(self, ring: int) -> bytes | None:
        """The oldest record, if there is one."""
        if self.written[ring] == self.read[ring]:
            return None
        keep_order()
        at = max(self.read[ring], self._skipped_to[ring])
        place = ring * self._stride + (at & self._mask)
        size, self.stamp = self._lengths[place >> 3], self._stamps[(place >> 3) + 1]
        data = self._bytes.read(place + _HEAD_BYTES, size)
        keep_order()
        self.read[ring] = at + _HEAD_BYTES + (size + 7 & ~7)
        return data

    def take_all(self, ring: int) -> list[bytes]:
        """The records that are there now. A writer that goes on can't keep the reader here."""
        records, end = [], self.written[ring]
        while self.read[ring] < end and (record := self.take(ring)) is not None:
            records.append(record)
        return records

    def next_unread(self, first: int) -> int:
        """The first ring from this one on that has a record, or else `count`."""
        written, read = self.written, self.read
        for ring in range(first, self.count):
            if written[ring] != read[ring]:
                return ring
        return self.count


def _numbers(count: int) -> "memoryview[int]":
    return memoryview(SharedBytes(8 * count).memory).cast("q")
