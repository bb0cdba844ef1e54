"""The barcodes of which a client has been told that they are not saved, by a 429, a 404 or a 422.

A bare write has no stamp to say when it was sent (see `request_stamps`). If it is about one of these, it may
be a late copy that would undo that answer. So a refusal is as safe as a task: its digest is committed in the
station's ledger before it is told. The digests are on *pages*, which are rows that no client is shown.

If the table overflows, every bare write needs a stamp. So its last eighth is for clients that have few
refusals in it, and one that floods it gets 503 in place of more.

An answer about a barcode's newest attempt refuses nothing, but it too says that no higher one is saved. Only
the latest of those are *noted* here, since `recent_writes` covers the others for longer than a copy can take.
A second scan of a waiting parcel is noted too, so that its repeat is not taken for the parcel's next visit.

An evacuation refuses every submission that the silent station had yet to read. Nobody knows their barcodes,
so for a while any barcode may be one of them.
"""

from collections import Counter, OrderedDict, defaultdict
from hashlib import blake2b
from itertools import count

from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.model.ledger_rows import EPOCH_SHIFT

REFUSALS_KEPT = 4096
"""So many are remembered however old they are."""

REFUSALS_MAX = 65_536
LATE_S = 600.0
"""No copy is taken to be later than this. If a younger refusal has to go, any barcode may be that one."""

_PREFIX = "refusals/"
_DIGEST_BYTES = 8
_DIGESTS_A_PAGE = 64
_ANY = bytes(_DIGEST_BYTES)  # stands for refusals that have been lost


class Refusals:
    """For one epoch. Those that the ledger already has count from its start."""

    def __init__(self, ledger: Replica, sequencer: Sequencer, now: float) -> None:
        self._ledger = ledger
        self._sequencer = sequencer
        self._pages = defaultdict[str, list[bytes]](list)
        rows = [ledger.rows[key] for key in ledger.index.pages if key.startswith(_PREFIX)]
        for row in sorted(rows, key=lambda row: row.serial):
            self._pages[row.task] = _digests_in(row.salt)
        self._page_of = {digest: page for page, digests in self._pages.items() for digest in digests}
        # The oldest first, each with when it may be forgotten.
        self._kept_until = OrderedDict((one, now + LATE_S) for one in self._page_of if one != _ANY)
        self._noted = OrderedDict[bytes, None]()  # the oldest first
        self._any_until = now + LATE_S
        self._client_of: dict[bytes, str] = {}  # who first had each refusal, if that is known
        self._held_by = Counter[str]()
        self._unwritten: dict[str, None] = {}  # pages
        self._carried_over: dict[str, set[bytes]] = {}  # to each page as last written, from the committed one
        # The first page that is written after an evacuation is this one, so a later page shows that it was.
        if ledger.header.evacuated_epoch > max((row.serial >> EPOCH_SHIFT for row in rows), default=0):
            self.include_any(now)

    def may_include(self, subject: str) -> bool:
        return self.includes(subject) or _ANY in self._page_of

    def includes(self, subject: str) -> bool:
        return _digest(subject) in self._page_of

    def has_room(self, subject: str, client: str) -> bool:
        is_nearly_full = len(self._kept_until) >= REFUSALS_MAX - REFUSALS_MAX // 8
        has_many = self._held_by[client] > REFUSALS_MAX // 64
        return not (is_nearly_full and has_many) or _digest(subject) in self._kept_until

    def commit(self, subject: str, now: float, client: str = "") -> bool:
        """Call it until it says that the refusal is committed."""
        digest, kept = _digest(subject), self._kept_until
        if digest not in kept:
            if not self._ledger.can_write:  # a write that is stuck would stop the reads too
                return False
            if len(kept) >= REFUSALS_MAX:
                oldest, until = next(iter(kept.items()))
                if now < until:
                    self.include_any(now)
                    if not self._is_committed(_ANY):
                        return False
                self._forget(oldest)
            self._add(digest)
            if client:
                self._client_of[digest] = client
                self._held_by[client] += 1
        kept[digest] = now + LATE_S
        kept.move_to_end(digest)
        self._write()
        return self._is_committed(digest)

    def note(self, subject: str) -> bool:
        """Call it until it says that the note is committed. It takes no room from refusals."""
        digest, noted = _digest(subject), self._noted
        if digest not in self._page_of:
            if not self._ledger.can_write:
                return False
            self._add(digest)
        self._kept_until.pop(digest, None)  # it may be from an earlier epoch
        noted[digest] = None
        noted.move_to_end(digest)
        if len(noted) > REFUSALS_KEPT:
            self._forget(next(iter(noted)))
        self._write()
        return self._is_committed(digest)

    def include_any(self, now: float) -> None:
        """Refusals have been lost, so for a while any barcode may have had one."""
        self._any_until = now + LATE_S
        if _ANY not in self._page_of:
            self._add(_ANY)
            self._write()

    def step(self, now: float) -> None:
        kept = self._kept_until
        if _ANY in self._page_of and now >= self._any_until and self._ledger.can_write:
            self._forget(_ANY)
        while len(kept) > REFUSALS_KEPT and now >= next(iter(kept.values())) and self._ledger.can_write:
            self._forget(next(iter(kept)))
        self._write()

    def _add(self, digest: bytes) -> None:
        pages = (f"{_PREFIX}{number}" for number in count())
        page = self._page_of[digest] = next(one for one in pages if len(self._pages[one]) < _DIGESTS_A_PAGE)
        self._pages[page].append(digest)
        self._unwritten[page] = None

    def _forget(self, digest: bytes) -> None:
        self._kept_until.pop(digest, None)
        self._noted.pop(digest, None)
        if client := self._client_of.pop(digest, ""):
            self._held_by -= Counter([client])
        self._pages[page := self._page_of.pop(digest)].remove(digest)
        self._unwritten[page] = None

    def _write(self) -> None:
        """A page waits for its last write to be committed. In a flood, each would overtake the one before."""
        for page in list(self._unwritten):
            if (row := self._ledger.rows.get(page)) == self._ledger.committed.get(page):
                del self._unwritten[page]
                digests = self._pages[page]
                self._carried_over[page] = set(_digests_in(row.salt if row else b"")).intersection(digests)
                self._sequencer.write_page(page, b"".join(digests))

    def _is_committed(self, digest: bytes) -> bool:
        row = self._ledger.rows.get(page := self._page_of[digest])
        if row and row == self._ledger.committed.get(page):
            return digest in _digests_in(row.salt)
        return digest in self._carried_over.get(page, ())


def _digest(subject: str) -> bytes:
    return blake2b(subject.encode(), digest_size=_DIGEST_BYTES).digest()


def _digests_in(page: bytes) -> list[bytes]:
    return [page[start : start + _DIGEST_BYTES] for start in range(0, len(page), _DIGEST_BYTES)]
