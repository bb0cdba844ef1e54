"""What a sealed ledger keeps of an `unconfirmed` task, beside its tombstone.

Written-off stations may bring back an outcome long after the task was pruned (`take_back.py`). That is true
only if it ignores no trip that the parcel has made, so the task's row is kept as a *note*, on a page.
"""

from collections.abc import Iterator
from hashlib import blake2b

from msgspec import msgpack
from msgspec.structs import replace

from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import OutcomeKind, Row

NOTES_MAX = 4096
"""A task that finds no room stays `unconfirmed`, unless a row of the written-off shows it delivered."""

_PREFIX = "trips/"


def page_for(row: Row, ledger: Replica) -> tuple[str, bytes] | None:
    """The key and contents of the page that is to outlast this row, if it needs one and there is room."""
    if not ledger.header.sealed or row.end.kind is not OutcomeKind.UNCONFIRMED:
        return None
    if (key := _key_of(row.task)) not in ledger.rows and len(_keys(ledger)) >= NOTES_MAX:
        return None
    return key, msgpack.encode(replace(row, proposed=None, expiring=False))


def noted(task: str, ledger: Replica) -> Row | None:
    page = ledger.rows.get(_key_of(task))
    return msgpack.decode(page.salt, type=Row) if page else None


def all_noted(ledger: Replica) -> Iterator[Row]:
    return (msgpack.decode(ledger.rows[key].salt, type=Row) for key in sorted(_keys(ledger)))


def _key_of(task: str) -> str:
    return _PREFIX + blake2b(task.encode(), digest_size=8).hexdigest()


def _keys(ledger: Replica) -> list[str]:
    return [key for key in ledger.index.pages if key.startswith(_PREFIX)]
