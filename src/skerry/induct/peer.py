"""What one keeper still owes another: the rows that the other is not known to hold as they are now."""

from bisect import bisect_right
from collections.abc import Collection, Iterator
from itertools import islice
from math import inf

from skerry.wire.messages import ROWS_A_MESSAGE

_FIRST_RETRY_S = 0.05
_LAST_RETRY_S = 1.0
_IN_FLIGHT = 8 * ROWS_A_MESSAGE


class Peer:
    def __init__(self) -> None:
        self.life = 0
        self._unsent: dict[str, None] = {}
        self._sent: dict[str, None] = {}
        self._retry_s = _FIRST_RETRY_S
        self.retry_at = inf
        self._listing: tuple[int, list[str]] | None = None

    @property
    def size(self) -> int:
        return len(self._unsent) + len(self._sent)

    @property
    def silent(self) -> bool:
        """It has left us unanswered for over a second."""
        return self._retry_s >= _LAST_RETRY_S

    def owe(self, key: str) -> None:
        self.paid(key)
        self._unsent[key] = None

    def paid(self, key: str) -> None:
        self._unsent.pop(key, None)
        self._sent.pop(key, None)

    def heard(self, now: float) -> None:
        if self.silent:
            self.retry_at = now
        self._retry_s = _FIRST_RETRY_S

    def page(self, nonce: int, after: str, tasks: Collection[str]) -> list[str]:
        """The next tasks for it to catch up on. Those added since it began owe nothing to its old disk."""
        if self._listing is None or self._listing[0] != nonce:
            self._listing = (nonce, sorted(tasks))
        listing = self._listing[1]
        rest = (listing[place] for place in range(bisect_right(listing, after), len(listing)))
        page = list(islice((task for task in rest if task in tasks), ROWS_A_MESSAGE))  # some may be pruned
        if not page:
            self._listing = None
        return page

    def batches(self, now: float) -> Iterator[list[str]]:
        """The keys to send now. The newest go first, since a client may be waiting on them."""
        if self._sent and now >= self.retry_at:
            self._unsent = self._sent | self._unsent
            self._sent = {}
            self._retry_s = min(2 * self._retry_s, _LAST_RETRY_S)
        if not self._sent:
            self.retry_at = now + self._retry_s if self._unsent else inf
        while self._unsent and len(self._sent) < (1 if self.silent else _IN_FLIGHT):
            batch = [self._unsent.popitem()[0] for _ in range(min(ROWS_A_MESSAGE, len(self._unsent)))]
            self._sent.update(dict.fromkeys(batch))
            yield batch
