"""What a reader's cursor says of the outcomes that it has had. A sequencer and a mirror judge it alike."""

from itertools import chain

from skerry.ledger.replica import Replica

_NEAR = 1024

FORMER_CURSORS = "cursors/former"
"""A page with the latest cursors that corrections have replaced by distant ones."""
_FORMER_KEPT = 64
_CURSOR_BYTES = 8


def first_cursor(ledger: Replica) -> int:
    """A stream from this cursor has every outcome that is retained, and one from a lower would skip some.
    It is never 0, which stands for whatever is retained at the time."""
    return max(ledger.header.horizon - 1, 1)


def is_of_this_history(cursor: int, ledger: Replica) -> bool:
    """For a cursor that no row has. A receipt may have corrected its outcome, which then got another.

    Or else it is from a history that was lost with its disks. Each epoch counts from a random start, so the
    numbers of such a history lie far from this one's.
    """
    numbers = (number for row in ledger.rows.values() for number in (row.serial, row.renewed))
    return any(_are_near(cursor, number) for number in chain(_former_cursors(ledger), numbers))


def page_to_remember(former: int, new: int, ledger: Replica) -> bytes | None:
    """The contents for `FORMER_CURSORS`, if it needs others before a row's number is replaced."""
    kept = _former_cursors(ledger)
    if not former or any(_are_near(former, number) for number in (new, *kept)):
        return None
    return b"".join(cursor.to_bytes(_CURSOR_BYTES) for cursor in [*kept, former][-_FORMER_KEPT:])


def _former_cursors(ledger: Replica) -> list[int]:
    page = row.salt if (row := ledger.rows.get(FORMER_CURSORS)) else b""
    return [int.from_bytes(page[at : at + _CURSOR_BYTES]) for at in range(0, len(page), _CURSOR_BYTES)]


def _are_near(one: int, other: int) -> bool:
    return abs(one - other) < _NEAR
