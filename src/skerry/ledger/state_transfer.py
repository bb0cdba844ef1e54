"""Copying a ledger from another replica, without sending the rows that both already have.

The rows are ordered by serial, so those that have changed lately are close together. The asker sends a digest
of its own rows in a range. It widens the range after a match and narrows it after a mismatch, and once the
range is small it is sent the rows.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from itertools import accumulate, islice
from math import inf
from operator import attrgetter, xor

from msgspec import msgpack

from skerry.model.ledger_rows import LedgerHeader, Row
from skerry.model.node_names import NodeId
from skerry.net.wire.replication import Ballot, FetchRows, Position, RowPage

_START: Position = (-1, 0)
_END: Position = (2**63, 0)
_ROW_BYTES_A_MESSAGE = 820
_PAGES_AT_ONCE = 16
_SMALL_RANGE = 32
_RETRY_S = 0.05


def in_batches(rows: Iterable[Row]) -> Iterator[tuple[Row, ...]]:
    """Each batch fits one message."""
    batch: list[Row] = []
    size = 0
    for row in rows:
        row_size = len(msgpack.encode(row))
        if batch and size + row_size > _ROW_BYTES_A_MESSAGE:
            yield tuple(batch)
            batch, size = [], 0
        batch.append(row)
        size += row_size
    if batch:
        yield tuple(batch)


class Snapshot:
    """A ledger's header and rows at one moment."""

    def __init__(self, header: LedgerHeader, rows: Mapping[str, Row]) -> None:
        self.header = header
        self.rows: Mapping[str, Row] = dict(rows)

    def join(self, other: "Snapshot") -> "Snapshot":
        header, rows = self.header.join(other.header), dict(self.rows)
        for task, row in other.rows.items():
            if (held := rows.get(task)) != row:
                rows[task] = held.join(row) if held else row
        return Snapshot(header, {task: row for task, row in rows.items() if row.position >= header.horizon})

    def between(self, after: Position, upto: Position) -> list[Row]:
        return self._ordered[self._count(after) : self._count(upto)]

    def digest(self, after: Position, upto: Position) -> int:
        return self._digests[self._count(after)] ^ self._digests[self._count(upto)]

    def reach(self, after: Position, rows: int) -> Position:
        """The end of the range that has so many rows."""
        last = self._count(after) + rows
        return self._positions[last - 1] if last < len(self._positions) else _END

    def answer(self, fetch: FetchRows) -> Iterator[RowPage]:
        about = fetch.owner, fetch.ballot, fetch.initial, self.header
        same = fetch.digest == self.digest(fetch.after, fetch.upto)
        if same or fetch.narrow:
            yield RowPage(*about, fetch.after, fetch.upto, None, same)
            return
        batches = list(islice(in_batches(self.between(fetch.after, fetch.upto)), _PAGES_AT_ONCE + 1)) or [()]
        after = fetch.after
        for number, batch in enumerate(batches[:_PAGES_AT_ONCE], 1):
            upto = fetch.upto if number == len(batches) else batch[-1].fingerprint[0]
            yield RowPage(*about, after, upto, batch, more=number < min(len(batches), _PAGES_AT_ONCE))
            after = upto

    def _count(self, upto: Position) -> int:
        return bisect_right(self._positions, upto)

    @cached_property
    def _ordered(self) -> list[Row]:
        return sorted(self.rows.values(), key=attrgetter("fingerprint"))

    @cached_property
    def _positions(self) -> list[Position]:
        return [row.fingerprint[0] for row in self._ordered]

    @cached_property
    def _digests(self) -> list[int]:
        """Of the first 0, 1, 2... rows."""
        return list(accumulate([row.fingerprint[1] for row in self._ordered], xor, initial=0))


class Transfer:
    """Builds an exact copy of `source`'s snapshot, taking from `base` whatever is the same."""

    def __init__(
        self, owner: NodeId, ballot: Ballot, source: NodeId, base: Snapshot, *, initial: bool
    ) -> None:
        self.source = source
        self.due = -inf
        self.result: Snapshot | None = None
        self._about = owner, ballot, initial
        self._base = base
        self._rows: dict[str, Row] = {}
        self._after = _START
        self._span = len(base.rows)
        self._early: dict[Position, RowPage] = {}  # pages that overtook the one before them

    @property
    def progress(self) -> tuple[Position, int]:
        """A page that leaves this as it was is no sign of life: a bad link may pass only the small ones."""
        return self._after, self._span

    def request(self, now: float) -> FetchRows:
        self.due = now + _RETRY_S
        upto = self._base.reach(self._after, self._span)
        narrow = len(self._base.between(self._after, upto)) > _SMALL_RANGE
        return FetchRows(*self._about, self._after, upto, self._base.digest(self._after, upto), narrow)

    def on_page(self, page: RowPage) -> None:
        if (page.owner, page.ballot, page.initial) != self._about or page.after < self._after:
            return
        if page.rows is None and not page.same:
            self._span = max(len(self._base.between(page.after, page.upto)) // 4, _SMALL_RANGE)
            self.due = -inf
            return
        self._early[page.after] = page
        while found := self._early.pop(self._after, None):
            rows = self._base.between(found.after, found.upto) if found.rows is None else found.rows
            self._rows.update((row.task, row) for row in rows)
            self._after = found.upto
            self._span *= 2 if found.same else 1
            self.due = self.due if found.more else -inf
        if self._after == _END:
            self.result = Snapshot(page.header, self._rows)
