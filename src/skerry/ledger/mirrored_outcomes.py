"""A ledger's stream of outcomes as a mirror serves it, which it can do while the sequencer is down.

A mirror numbers nothing. Nor does it know whether the sequencer has given out a cursor that it has yet to
commit, so its stream never moves past `committed_upto` (`replication.py`). Any other committed outcome is
*early*: it is sent without moving the reader's cursor, and comes again in its turn, once it has one.

All this holds only once read repair has brought the mirror whatever was committed when the request came.
"""

from bisect import bisect_left, insort
from collections.abc import Container, Iterator

from skerry.ledger.cursors import is_of_this_history
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import EPOCH_SHIFT, OutcomeKind, Row

_UNNUMBERED = 2**64  # above every cursor

Told = Container[tuple[str, str | None]]
"""The early outcomes that a reader has had: each task's id, and its reason."""


class MirroredOutcomes:
    """An index of the replica's outcomes, committed or not. It is made when a reader first asks."""

    def __init__(self, ledger: Replica) -> None:
        self._ledger = ledger
        self._places = {task: place for task, row in ledger.rows.items() if (place := _place_of(row))}
        self._order = sorted((place, task) for task, place in self._places.items())

    def on_change(self, task: str) -> None:
        if place := self._places.pop(task, 0):
            del self._order[bisect_left(self._order, (place, task))]
        if place := _place_of(self._ledger.rows.get(task)):
            self._places[task] = place
            insort(self._order, (place, task))

    def knows(self, cursor: int) -> bool:
        """Whether a reader that has this cursor has had every outcome that is below it here."""
        if cursor >> EPOCH_SHIFT > self._ledger.header.epoch:
            return False
        below = bisect_left(self._order, (cursor + 1,))
        return not below or self._order[below - 1][0] == cursor or is_of_this_history(cursor, self._ledger)

    def has_news(self, after: int, told: Told) -> bool:
        """It proves nothing."""
        upto = self._ledger.committed_upto
        return any(place <= upto or _is_new(row, told) for place, row in self._above(after))

    def in_turn(self, after: int, upto: int, limit: int) -> list[Row] | None:
        """Those with cursors in that range. None until this replica knows that they are committed."""
        rows: list[Row] = []
        for place, row in self._above(after):
            if place > upto or len(rows) >= limit:
                break
            rows.append(row)
        # A receipt takes an outcome out of its place, and the stream must not pass that unless it stands.
        corrected = (row for _, row in self._above(upto) if self._committed_kind(row) is not OutcomeKind.OPEN)
        awaited = [row for row in (*rows, *corrected) if self._committed_kind(row) is not row.end.kind]
        for row in awaited:
            self._ledger.hasten(row.task)
        return None if awaited else rows

    def early(self, after: int, told: Told) -> Iterator[Row]:
        new = (row for _, row in self._above(after) if _is_new(row, told))
        return (row for row in new if self._committed_kind(row) is row.end.kind)

    def _committed_kind(self, row: Row) -> OutcomeKind:
        committed = self._ledger.committed.get(row.task)
        return committed.end.kind if committed else OutcomeKind.OPEN

    def _above(self, cursor: int) -> Iterator[tuple[int, Row]]:
        for index in range(bisect_left(self._order, (cursor + 1,)), len(self._order)):
            place, task = self._order[index]
            if row := self._ledger.rows.get(task):
                yield place, row


def _is_new(row: Row, told: Told) -> bool:
    return (row.task, row.end.kind.reason) not in told


def _place_of(row: Row | None) -> int:
    """0 for a row that has no outcome to show."""
    if row is None or row.end.kind in (OutcomeKind.OPEN, OutcomeKind.SUPERSEDED):
        return 0
    return row.end.cursor or _UNNUMBERED + row.serial  # the order in which a new sequencer numbers them
