"""The tasks that a ledger has got from elsewhere: from a belt, or from the other side of a fork.

Their serials say nothing of when they were saved, so the horizon doesn't show that such a task has been
pruned. Its digest is therefore kept on a page, or a late copy of its row would bring it back.
"""

from hashlib import blake2b

from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer

_DIGEST_BYTES = 8
_PAGE_BYTES = 64 * _DIGEST_BYTES


def note_taken(ledger: Replica, sequencer: Sequencer, task: str) -> str:
    """Returns the page that has its digest."""
    page, digest = _page_and_digest(task)
    if not was_taken(ledger, task):
        digests = ledger.rows[page].salt if page in ledger.rows else b""
        sequencer.write_page(page, (digests + digest)[-_PAGE_BYTES:])
    return page


def was_taken(ledger: Replica, task: str) -> bool:
    page, digest = _page_and_digest(task)
    return page in ledger.rows and digest in ledger.rows[page].salt


def _page_and_digest(task: str) -> tuple[str, bytes]:
    digest = blake2b(task.encode(), digest_size=1 + _DIGEST_BYTES).digest()
    return f"taken/{digest[0]}", digest[1:]
