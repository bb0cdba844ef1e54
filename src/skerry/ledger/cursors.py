"""What a reader's cursor says of the outcomes that it has had. A sequencer and a mirror judge it alike."""

from skerry.ledger.replica import Replica

_NEAR = 1024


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
    return any(abs(cursor - number) < _NEAR for number in numbers)
