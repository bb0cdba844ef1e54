"""The last round of a proposal, which joins the rows of several replicas."""

from collections.abc import Callable, Sequence
from math import inf

from skerry.ledger.state_transfer import Snapshot, Transfer
from skerry.model.node_names import NodeId
from skerry.net.round_trips import RoundTrips
from skerry.net.wire.replication import Ballot, FetchRows, RowPage

_BLOCKED_REPEATS = 9  # in the time of so many, mere loss would have let a page through


class RowFetch:
    def __init__(
        self,
        owner: NodeId,
        ballot: Ballot,
        sources: Sequence[NodeId],
        send: Callable[[NodeId, FetchRows], None],
        round_trips: RoundTrips,
    ) -> None:
        self._round_trips = round_trips
        self._about = owner, ballot
        self._unasked = list(sources)
        self._send = send
        self._transfers: dict[NodeId, Transfer] = {}
        self._moved_at: dict[NodeId, float] = {}
        self._merged: Snapshot | None = None
        self.blocked: set[NodeId] = set()
        """Sources that answer later requests, and yet whose pages don't come. So a link drops those."""

    @property
    def awaited(self) -> set[NodeId]:
        return {source for source, transfer in self._transfers.items() if not transfer.result}

    @property
    def result(self) -> Snapshot | None:
        return None if self._transfers else self._merged

    def begin(self, base: Snapshot, now: float, *, all_at_once: bool) -> None:
        """A proposer that lacks most rows asks one source first, so that it is sent them only once."""
        while self._unasked and (all_at_once or not self._transfers):
            source = self._unasked.pop()
            self._transfers[source] = Transfer(*self._about, source, base, initial=False)
            self._moved_at[source] = now

    def on_page(self, source: NodeId, page: RowPage, now: float) -> bool:
        """True if it brought the fetch forward."""
        if (transfer := self._transfers.get(source)) is None:
            return False
        before = transfer.progress
        transfer.on_page(page)
        if has_moved := transfer.progress != before:
            self._moved_at[source] = now
            self.blocked.discard(source)
        return has_moved

    def on_heard(self, source: NodeId, asked_at: float) -> None:
        """It has answered another request, of that time."""
        blocked_s = _BLOCKED_REPEATS * self._round_trips.repeat_s()
        if source in self.awaited and asked_at >= self._moved_at[source] + blocked_s:
            self.blocked.add(source)

    def step(self, now: float) -> float:
        for source, transfer in list(self._transfers.items()):
            if copy := transfer.result:
                del self._transfers[source]
                self._merged = self._merged.join(copy) if self._merged else copy
                self.begin(self._merged, now, all_at_once=True)
        for source, transfer in self._transfers.items():
            if now >= transfer.due:
                self._send(source, transfer.request(now, self._round_trips))
        return min((transfer.due for transfer in self._transfers.values()), default=inf)
