"""When a client may be told an outcome: only once no write-off can take it back.

A sealed ledger keeps an outcome only if its survivors know that it was committed (`volumes.py`). Holding it
does not show that. So a replica that learns of the commit writes a *mark* into the row, and clients are told
once the mark is committed too. Any replicas without which the others can't commit then include one that has
the mark on its disk.

The mark is round 0 of the row's votes, which settles no time (`model/delivery_times.py`). A delivery needs no
mark, since a seal keeps every delivery. `unconfirmed` needs none, since a seal ends a task in that very way.
"""

from skerry.model.ledger_rows import OutcomeKind, Row

_OUTLAST_A_SEAL = (OutcomeKind.OPEN, OutcomeKind.UNCONFIRMED, OutcomeKind.SUPERSEDED, OutcomeKind.DELIVERED)


def is_marked(row: Row) -> bool:
    """Whether the row itself shows that its outcome was committed."""
    return bool(row.votes) and row.end.kind not in _OUTLAST_A_SEAL


def needs_vote(committed: Row) -> bool:
    """Whether a replica that knows this value to be committed has to write the row's next vote."""
    return committed.needs_vote or _lacks_its_mark(committed)


def is_withheld(committed: Row) -> bool:
    """Whether no client may be shown this row yet."""
    return committed.is_withheld or _lacks_its_mark(committed)


def _lacks_its_mark(row: Row) -> bool:
    return not row.votes and row.end.kind not in _OUTLAST_A_SEAL
