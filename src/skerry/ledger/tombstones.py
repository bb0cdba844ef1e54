"""What a ledger keeps of a task whose row it has pruned, so that a late repeat is not taken for a new task.

A *tombstone* is 14 bytes: a digest of the barcode, the attempt, the outcome and the chute. Tombstones are
appended to pages (see `page_row`), which are replicated like any other row. The pages form a ring, so the
oldest is overwritten once the others hold `TOMBSTONES_KEPT`. Only the ledger's sequencer writes them.

A station holds about six ledgers. A dictionary of all their tombstones would take far more memory than the
pages do, so a lookup scans an array of the digests instead.
"""

from collections.abc import Iterable
from hashlib import blake2b
from math import ceil, inf
from struct import Struct
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.node_names import NodeId
from skerry.model.task_id import NEWEST, parse_task

TOMBSTONES_KEPT = 262_144
"""At least so many of a ledger's latest are kept."""

PAGE_PREFIX = "tombstones/"
PER_PAGE = 48
"""A page has to fit one wire message."""

_HEAD = Struct("<Id")  # the page's number, which never wraps, and the Unix time of its last write
_DIGEST_BYTES = 8
_ENTRY = Struct(f"<{_DIGEST_BYTES}sIH")  # the digest, the attempt above the outcome's kind, and the chute
_KIND_BITS = 8
_SCANNED = np.dtype(
    {"names": ["digest", "attempt"], "formats": ["<u8", "<u4"], "offsets": [0, 8], "itemsize": 14}
)
_GROWTH = 128 * PER_PAGE


class Tombstone(NamedTuple):
    barcode: str
    attempt: int
    kind: OutcomeKind  # OPEN makes it an *unknown* tombstone: the task may have been saved, and then was lost
    eject: NodeId

    @classmethod
    def of(cls, row: Row) -> "Tombstone | None":
        """None for a row that no client is ever shown."""
        parts = parse_task(row.task)
        if parts is None or row.end.kind is OutcomeKind.SUPERSEDED:
            return None
        return cls(parts.barcode, parts.attempt, row.end.kind, row.eject)


class Located(NamedTuple):
    tombstone: Tombstone
    page: str  # the key of the row that holds it


class Tombstones:
    """Finds the tombstones on one replica's pages."""

    def __init__(self, rows: Iterable[Row] = ()) -> None:
        self._pages: dict[int, bytes] = {}  # by their places in the ring
        # For each place on a page. An empty place has attempt 0.
        self._digests = np.zeros(0, np.uint64)
        self._attempts = np.zeros(0, np.uint32)
        self._numbers = np.zeros(0, np.uint32)  # for each page
        for row in rows:
            if row.is_page and row.task.startswith(PAGE_PREFIX):
                self.put(row.task, row.salt)

    def __len__(self) -> int:
        return int(np.count_nonzero(self._attempts))

    @property
    def page_count(self) -> int:
        return len(self._pages)

    @property
    def share_used(self) -> float:
        """It reaches 1 when the first tombstone is overwritten."""
        return min(self._last_number() / _ring_size(), 1.0)

    def put(self, key: str, contents: bytes) -> None:
        self.remove(key)
        place = _place_of(key)
        first, entries = place * PER_PAGE, np.frombuffer(contents, _SCANNED, offset=_HEAD.size)
        if (short := first + PER_PAGE - len(self._digests)) > 0:
            self._digests = np.pad(self._digests, (0, short + _GROWTH * bool(place)))
            self._attempts = np.pad(self._attempts, (0, len(self._digests) - len(self._attempts)))
            self._numbers = np.pad(self._numbers, (0, len(self._digests) // PER_PAGE - len(self._numbers)))
        self._pages[place], self._numbers[place] = contents, _HEAD.unpack_from(contents)[0]
        self._digests[first : first + len(entries)] = entries["digest"]
        self._attempts[first : first + len(entries)] = entries["attempt"] >> _KIND_BITS

    def remove(self, key: str) -> None:
        if self._pages.pop(place := _place_of(key), None) is not None:
            self._attempts[place * PER_PAGE : (place + 1) * PER_PAGE] = self._numbers[place] = 0

    def find(self, barcode: str, attempt: int = NEWEST) -> Located | None:
        """Of two for one attempt the later counts, as when a late receipt has corrected the outcome."""
        if not self._pages or not len(slots := self._slots_of(barcode)):
            return None
        attempts = self._attempts[slots]
        wanted = slots[attempts == (attempt or attempts.max())].tolist()
        return self._read(min(wanted, key=self._age), barcode) if wanted else None

    def has_all(self, barcode: str, attempts: range, but: Iterable[int]) -> bool:
        """Whether each of those attempts has a tombstone. It takes one scan, however many they are."""
        held = np.append(self._attempts[self._slots_of(barcode)], np.fromiter(but, np.uint32))
        held = held[(attempts.start <= held) & (held < attempts.stop)] - attempts.start
        return len(held) >= len(attempts) and np.count_nonzero(np.bincount(held)) == len(attempts)

    def appended(self, tombstones: Iterable[Tombstone], wall: float) -> dict[str, bytes]:
        """The pages that have to be written to add these, by their keys."""
        number, pages = self._last_number(), {}
        entries = self._pages.get(number % _ring_size(), b"")[_HEAD.size :]
        for barcode, attempt, kind, eject in tombstones:
            if len(entries) == PER_PAGE * _ENTRY.size:
                number, entries = number + 1, b""
            entries += _ENTRY.pack(_digest(barcode), attempt << _KIND_BITS | kind, eject)
            pages[f"{PAGE_PREFIX}{number % _ring_size()}"] = _HEAD.pack(number, wall) + entries
        return pages

    def dropped_until(self, wall: float) -> float:
        """No task whose tombstone has been overwritten was saved after this Unix time.

        That is when the oldest page was written. A page that is dated after `wall` says nothing.
        """
        if self._last_number() < _ring_size():
            return -inf
        oldest_first = range(self._last_number() + 1 - _ring_size(), self._last_number() + 1)
        pages = filter(None, (self._pages.get(number % _ring_size()) for number in oldest_first))
        return next((at for page in pages if (at := float(_HEAD.unpack_from(page)[1])) <= wall), wall)

    def _last_number(self) -> int:
        return int(self._numbers.max(initial=0))

    def _age(self, slot: int) -> tuple[int, int]:
        return -int(self._numbers[slot // PER_PAGE]), -slot

    def _slots_of(self, barcode: str) -> NDArray[np.intp]:
        slots = np.flatnonzero(self._digests == np.uint64(int.from_bytes(_digest(barcode), "little")))
        return slots[self._attempts[slots] > 0]

    def _read(self, slot: int, barcode: str) -> Located:
        place, offset = slot // PER_PAGE, _HEAD.size + slot % PER_PAGE * _ENTRY.size
        _, packed, eject = _ENTRY.unpack_from(self._pages[place], offset)
        attempt, kind = divmod(packed, 1 << _KIND_BITS)
        return Located(Tombstone(barcode, attempt, OutcomeKind(kind), eject), f"{PAGE_PREFIX}{place}")


def _ring_size() -> int:
    """One page more than are needed, since the newest may be nearly empty."""
    return ceil(TOMBSTONES_KEPT / PER_PAGE) + 1


def _digest(barcode: str) -> bytes:
    return blake2b(barcode.encode(), digest_size=_DIGEST_BYTES).digest()


def _place_of(key: str) -> int:
    return int(key.removeprefix(PAGE_PREFIX))
