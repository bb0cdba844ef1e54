"""Copying a ledger from another replica, without sending the rows that both already have.

The rows are ordered by serial, so those that have changed lately are close together. The asker sends a digest
of its own rows in a range. It widens the range after a match and narrows it after a mismatch, and once the
range is small it is sent the rows. Mostly only the newest rows differ. So it also sends the digests of the
range without its last few rows, and then needs only one round trip.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice
from math import inf

from msgspec import msgpack

from skerry.ledger.row_table import END, START, RowTable, place_of
from skerry.model.ledger_rows import LedgerHeader, Row
from skerry.model.node_names import NodeId
from skerry.net.round_trips import RoundTrips
from skerry.net.wire.replication import Ballot, FetchRows, Position, RowPage

_ROW_BYTES_A_MESSAGE = 824
_PAGES_AT_ONCE = 16
_SMALL_RANGE = 32
_LAST_ROWS = (6, 24, 64)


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

    def __init__(self, header: LedgerHeader, rows: Mapping[str, Row] | RowTable) -> None:
        """A table is not copied, so nobody may change it afterwards."""
        self.header = header
        self.table = rows if isinstance(rows, RowTable) else RowTable(rows.values())
        self.rows: Mapping[str, Row] = self.table.rows

    def join(self, other: "Snapshot") -> "Snapshot":
        header, news = self.header.join(other.header), other.table.not_in(self.table)
        table = self.table.copy() if news or self.table.below(header.horizon) else self.table
        for row in news:
            table.put(held.join(row) if (held := self.rows.get(row.task)) else row)
        for row in table.below(header.horizon):
            table.drop(row.task)
        return Snapshot(header, table)

    def answer(self, fetch: FetchRows) -> Iterator[RowPage]:
        about = fetch.owner, fetch.ballot, fetch.initial, self.header
        same = fetch.digest == self.table.digest(fetch.after, fetch.upto)
        fitting = (end for end, digest in fetch.shorter if digest == self.table.digest(fetch.after, end))
        after = fetch.after if same else next(fitting, fetch.after)
        if after != fetch.after:
            yield RowPage(*about, fetch.after, after, None, same=True, more=True)
        elif same or fetch.narrow:
            yield RowPage(*about, fetch.after, fetch.upto, None, same)
            return
        batches = list(islice(in_batches(self.table.between(after, fetch.upto)), _PAGES_AT_ONCE + 1)) or [()]
        for number, batch in enumerate(batches[:_PAGES_AT_ONCE], 1):
            upto = fetch.upto if number == len(batches) else place_of(batch[-1])
            yield RowPage(*about, after, upto, batch, more=number < min(len(batches), _PAGES_AT_ONCE))
            after = upto


class Transfer:
    """Builds an exact copy of `source`'s snapshot, taking from `base` whatever is the same."""

    def __init__(
        self, owner: NodeId, ballot: Ballot, source: NodeId, base: Snapshot, *, initial: bool
    ) -> None:
        self.source = source
        self.due = self._first_asked_at = -inf
        self.result: Snapshot | None = None
        self._about = owner, ballot, initial
        self._base = base
        self._table = base.table  # it is copied before its first change
        self._after = START
        self._span = len(base.rows)
        self._early: dict[Position, RowPage] = {}  # pages that overtook the one before them

    @property
    def progress(self) -> tuple[Position, int]:
        """A page that leaves this as it was is no sign of life: a bad link may pass only the small ones."""
        return self._after, self._span

    @property
    def so_far(self) -> Snapshot:
        """The base, with what has come in its place. It is no replica's state, and serves only as a base."""
        return Snapshot(self._base.header, self._table)

    def request(self, now: float, round_trips: RoundTrips) -> FetchRows:
        if self.due == -inf:
            self._first_asked_at = now
        self.due = now + round_trips.repeat_s(now - self._first_asked_at, self.source)
        table, after = self._base.table, self._after
        upto = table.reach(after, self._span)
        narrow = (count := table.count(after, upto)) > _SMALL_RANGE
        ends = (table.reach(after, count - last) for last in _LAST_ROWS if narrow and last < count)
        shorter = tuple((end, table.digest(after, end)) for end in ends if end < upto)
        return FetchRows(*self._about, after, upto, table.digest(after, upto), narrow, shorter)

    def on_page(self, page: RowPage) -> None:
        if (page.owner, page.ballot, page.initial) != self._about or page.after < self._after:
            return
        if page.rows is None and not page.same:
            self._span = max(self._base.table.count(page.after, page.upto) // 4, _SMALL_RANGE)
            self.due = -inf
            return
        self._early[page.after] = page
        while found := self._early.pop(self._after, None):
            if found.rows is not None:
                self._replace(self._base.table.between(found.after, found.upto), found.rows)
            self._after = found.upto
            self._span *= 2 if found.same else 1
            self.due = self.due if found.more else -inf
        if self._after == END:
            self.result = Snapshot(page.header, self._table)

    def _replace(self, old: Sequence[Row], new: Sequence[Row]) -> None:
        if self._table is self._base.table:
            self._table = self._table.copy()
        for row in old:
            if self._table.rows.get(row.task) is row:  # or an earlier range has brought it a new serial
                self._table.drop(row.task)
        for row in new:
            self._table.put(row)
