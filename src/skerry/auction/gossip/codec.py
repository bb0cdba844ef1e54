# cython: infer_types=True
"""Reads and writes messages, whose layout is in `message_format`.

Every neighbour reads every frame, and nearly all that is in it is a copy of what it has. So a `Message` only
says where the parts lie, and the hearer compares them in place. Nothing is taken from a message unless all of
it is well formed.
"""

from skerry.auction.consensus.records import RECORD_BYTES, RecordStore
from skerry.auction.gossip.message_format import (
    ADVERTS,
    HELLO,
    ITEM_FRAMING_BYTES,
    LEAST_ITEM_BYTES,
    MOST_RECORD_BYTES,
    NO_DEPTH,
    QUESTION,
    RECORDS,
    REPORTS,
)
from skerry.model.flat import FlatTable, as_bytes, bits_in, filled, number_at
from skerry.model.node_names import NOBODY, NodeId

_CALLEE_AT, _WAVE_AT, _DEPTH_AT, _FLAGS_AT = 4, 6, 9, 10
_MASK_BYTES = 3
_SLOT_COLUMN, _ROBOT_COLUMN = 2, 14
"""These two bytes of a record are always sent, so that the others need only 24 bits of mask."""
_NO_RECORD, _BLANK = bytes(RECORD_BYTES), bytearray(MOST_RECORD_BYTES)


class Message:
    """A part is `frame[x_at:x_end]`, which is empty if there is none. One object reads frame after frame."""

    def __init__(self) -> None:
        self._record = filled(RECORD_BYTES, 0)

    def read_head(self, frame: bytes, at: int, end: int) -> bool:
        """Reads only the head and the question, and says whether they are well formed."""
        if end - at <= _FLAGS_AT:
            return False
        self.frame, self._at, self._end = frame, at + _FLAGS_AT + 1, end
        self.digest, self.flags = number_at(frame, at, _CALLEE_AT), frame[at + _FLAGS_AT]
        self.callee, self.depth = number_at(frame, at + _CALLEE_AT, 2), frame[at + _DEPTH_AT]
        self.wave = number_at(frame, at + _WAVE_AT, _DEPTH_AT - _WAVE_AT)
        self.summary_at = self._pass(QUESTION)
        self.summary_end, self.peer = self._at, NOBODY
        if self.flags & QUESTION:
            if not self.summary_at + 2 <= self.summary_end <= end:
                return False
            self.peer = number_at(frame, self.summary_at, 2)
            self.summary_at += 2
        return True

    def read(self, frame: bytes, at: int, end: int) -> bool:
        """Says whether `frame[at:end]` is a message."""
        if not self.read_head(frame, at, end):
            return False
        self.hello_at, self.hello_end = self._pass(HELLO), self._at
        self.records_at, self.records_end = self._pass(RECORDS), self._at
        self.reports_at, self.reports_end = self._pass(REPORTS), self._at
        self.adverts_at, self.adverts_end = self._pass(ADVERTS), self._at
        if self._at != end:
            return False
        at = self.records_at
        while at + _MASK_BYTES <= self.records_end:
            at += _MASK_BYTES + 2 + bits_in(number_at(frame, at, _MASK_BYTES))
        return (
            at == self.records_end
            and _are_items(frame, self.reports_at, self.reports_end)
            and _are_items(frame, self.adverts_at, self.adverts_end)
        )

    def summary(self) -> bytes:
        return self.frame[self.summary_at : self.summary_end]

    def records(self, but_those_in: RecordStore | None) -> list[bytes]:
        """In full."""
        records, frame, at = [], self.frame, self.records_at
        for column in range(RECORD_BYTES):
            self._record[column] = 0
        while at < self.records_end:
            mask = number_at(frame, at, _MASK_BYTES)
            at += _MASK_BYTES
            for column in range(RECORD_BYTES):
                is_masked = column not in (_SLOT_COLUMN, _ROBOT_COLUMN)
                if mask & 1 or not is_masked:
                    self._record[column] = frame[at]
                    at += 1
                if is_masked:
                    mask >>= 1
            if but_those_in is None or not but_those_in.shows(self._record):
                records.append(as_bytes(self._record[:RECORD_BYTES]))
        return records

    def _pass(self, part: int) -> int:
        """Moves on to the end of a part, and returns its start. Both may lie beyond the message."""
        if not self.flags & part:
            return self._at
        start = self._at + 2
        self._at = start + (number_at(self.frame, start - 2, 2) if start <= self._end else 0)
        return start


def _are_items(frame: bytes, at: int, end: int) -> bool:
    while at < end and frame[at] >= LEAST_ITEM_BYTES:
        at += ITEM_FRAMING_BYTES + frame[at]
    return at == end


class Draft:
    """A message that is being written. Its parts must be added in their order."""

    def __init__(self, most_bytes: int) -> None:
        self._allocate(most_bytes)
        self.begin(NOBODY, 0, NO_DEPTH)

    def _allocate(self, most_bytes: int) -> None:
        """The memory sampler takes what `__init__` sets for a table, and this buffer never grows."""
        self._data = bytearray(most_bytes)

    def begin(self, callee: NodeId, wave: int, depth: int) -> None:
        self.size, self._parts, self._part_at = _FLAGS_AT + 1, 0, 0
        self._put_number(_CALLEE_AT, 2, callee)
        self._put_number(_WAVE_AT, _DEPTH_AT - _WAVE_AT, wave)
        self._data[_DEPTH_AT] = depth

    def ask(self, peer: NodeId, summary: bytes) -> None:
        self._put_number(self._extend(QUESTION, 2), 2, peer)
        self.add(QUESTION, summary)

    def add(self, part: int, contents: bytes) -> None:
        if contents:
            at = self._extend(part, len(contents))
            for number in range(len(contents)):
                self._data[at + number] = contents[number]

    def add_item(self, part: int, item: bytes) -> None:
        self._put_number(self._extend(part, ITEM_FRAMING_BYTES), ITEM_FRAMING_BYTES, len(item))
        self.add(part, item)

    def add_held_item(self, part: int, table: FlatTable, cell: int) -> None:
        at = self._extend(part, ITEM_FRAMING_BYTES + table.string_bytes(cell))
        self._data[at] = table.string_bytes(cell)
        table.copy_string(cell, self._data, at + ITEM_FRAMING_BYTES)

    def finish(self, digest: int, flags: int) -> bytes:
        self._put_number(0, _CALLEE_AT, digest)
        self._data[_FLAGS_AT] = flags | self._parts
        data = self._data  # compiled, this is a pointer, which is cheap to slice
        return as_bytes(data[: self.size])

    def _extend(self, part: int, size: int) -> int:
        """Makes a part longer, and says where the new bytes go."""
        if not self._parts & part:
            self._parts, self._part_at = self._parts | part, self.size
            self.size += 2
        self.size += size
        assert self._parts < 2 * part and self.size <= len(self._data)
        self._put_number(self._part_at, 2, self.size - self._part_at - 2)
        return self.size - size

    def _put_number(self, at: int, size: int, number: int) -> None:
        for place in range(size):
            self._data[at + place] = number >> 8 * (size - 1 - place) & 0xFF


def shorten(records: list[bytes]) -> bytes:
    """What stands for these records on the air.

    Sorted records differ in little. So each has only the bytes in which it differs from the one before, after
    a *mask* of three bytes that says which those are. That halves them, and is cheap to undo.
    """
    data, former, at = _BLANK * len(records), _NO_RECORD, 0
    for record in sorted(records):
        mask_at, mask, bit = at, 0, 1
        at += _MASK_BYTES
        for column in range(RECORD_BYTES):
            is_masked = column not in (_SLOT_COLUMN, _ROBOT_COLUMN)
            if record[column] != former[column] or not is_masked:
                data[at] = record[column]
                at += 1
                mask |= bit if is_masked else 0
            if is_masked:
                bit <<= 1
        data[mask_at], data[mask_at + 1], data[mask_at + 2] = mask >> 16, mask >> 8 & 0xFF, mask & 0xFF
        former = record
    written = data  # compiled, this is a pointer, which is cheap to slice
    return as_bytes(written[:at])
