"""The acceptor's side of forming a generation. `generation_proposer.py` describes the rounds."""

from collections.abc import Callable
from math import inf

from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.generation_proposer import ROUND_TRIPS_A_ROUND
from skerry.ledger.state_transfer import Snapshot, Transfer
from skerry.ledger.storage import LedgerStorage
from skerry.model.node_names import NOBODY, NodeId
from skerry.net.wire import replication as wired
from skerry.net.wire.replication import NO_BALLOT, Ballot, Generation, ReplicaMessage

_PATIENCE_S = (1.0, 1.0, 2.0, 4.0, 8.0)  # by the number of promises that have come to nothing
_ROUND_TRIPS = ROUND_TRIPS_A_ROUND + 2  # the longest wait of a round, and the way of the next request
LONGEST_PATIENCE_S = _PATIENCE_S[-1]


class Acceptor:
    """Promises a ballot, lends its rows to the proposer, and fetches the new initial state."""

    def __init__(
        self,
        env: ReplicaEnvironment,
        owner: NodeId,
        storage: LedgerStorage,
        send: Callable[[NodeId, ReplicaMessage], None],
    ) -> None:
        self._env = env
        self._owner = owner
        self._storage = storage
        self._send = send
        self._ballot = NO_BALLOT  # promised in this incarnation, and not yet installed
        self._proposer = NOBODY
        self._lent: Snapshot | None = None
        self._installing: tuple[Generation, Transfer] | None = None
        self._half_fetched: Snapshot | None = None  # so that a fetch which is cut short again and again ends
        self._fruitless = 0
        self.busy_until = -inf

    @property
    def patience_s(self) -> float:
        """Either side gives a proposal up after hearing nothing of the other for this long. It grows while
        proposals fail, or slow disks or a starved machine would make every one of them fail."""
        least_s = _PATIENCE_S[min(self._fruitless, len(_PATIENCE_S) - 1)]
        return least_s + _ROUND_TRIPS * self._env.wire.round_trips.longest_s

    def on_established(self) -> None:
        self._fruitless, self._half_fetched = 0, None

    def tell(self, node: NodeId, *, refused: Ballot = NO_BALLOT) -> None:
        """Sends the latest generation to a replica that is behind."""
        metadata = self._storage.metadata
        self._send(node, wired.Polled(self._owner, metadata.generation, metadata.promised, False, 0, refused))

    def on_poll(self, sender: NodeId, nonce: int, now: float, *, working: bool) -> None:
        metadata, busy = self._storage.metadata, now < self.busy_until and sender != self._proposer
        generation, promised = metadata.generation, metadata.promised
        self._send(sender, wired.Polled(self._owner, generation, promised, busy, nonce, working=working))

    def accept(self, sender: NodeId, prepare: wired.Prepare, now: float) -> bool:
        """If it returns True, the caller is to leave its generation, sync the disk, and call `promise`."""
        ballot, promised = prepare.ballot, self._storage.metadata.promised
        if prepare.incarnation == self._env.wire.incarnation and ballot > promised and not prepare.confirming:
            self.finish()
            self._storage.promise(ballot)
            self._fruitless += 1
            self._ballot, self._proposer = ballot, sender
        if not self._holds(ballot):
            self.tell(sender, refused=ballot)
            return False
        self.busy_until = now + self.patience_s
        return True

    def promise(self, sender: NodeId, prepare: wired.Prepare) -> None:
        self._send(
            sender,
            wired.Promise(
                self._owner, prepare.ballot, prepare.confirming, self._storage.status(), prepare.sent_at
            ),
        )

    def snapshot(self) -> Snapshot:
        """The rows as they were when they were first asked for, after the promise."""
        self._lent = self._lent or self._storage.snapshot()
        return self._lent

    def on_fetch(self, sender: NodeId, fetch: wired.FetchRows, now: float) -> None:
        if self._holds(fetch.ballot):
            self.busy_until = now + self.patience_s
            for page in self.snapshot().answer(fetch):
                self._send(sender, page)

    def on_formed(self, ballot: Ballot, now: float) -> None:
        """If this replica is to install that generation, the offer comes at once. Or else it was left out."""
        if self._holds(ballot) and not self._installing:
            self.busy_until = min(self.busy_until, now + self._env.detector.silent_s)

    def on_refused(self, sender: NodeId, ballot: Ballot) -> None:
        """A proposer that refuses its own ballot has given it up."""
        if sender == self._proposer and self._holds(ballot):
            self.finish()

    def on_install(self, sender: NodeId, generation: Generation, now: float) -> None:
        if self._holds(generation.ballot) and not self._installing:
            self.busy_until = now + self.patience_s
            base = self._half_fetched or self.snapshot()
            self._installing = (
                generation,
                Transfer(self._owner, generation.ballot, sender, base, initial=True),
            )

    def on_page(self, page: wired.RowPage, now: float) -> None:
        if self._installing and self._holds(page.ballot):
            transfer = self._installing[1]
            before = transfer.progress
            transfer.on_page(page)
            if transfer.progress != before:
                self.busy_until = now + self.patience_s

    def step(self, now: float) -> float:
        if self._ballot == NO_BALLOT:
            return inf
        if not self._holds(self._ballot):
            self.finish()
        elif now >= self.busy_until:
            self._stop_fetching()
            self._ballot = NO_BALLOT
        elif self._installing and not (transfer := self._installing[1]).result:
            if now >= transfer.due:
                self._send(transfer.source, transfer.request(now, self._env.wire.round_trips))
            return transfer.due
        else:
            return self.busy_until
        return inf

    def take_fetched(self) -> tuple[Generation, Snapshot] | None:
        """The new generation and its initial state, once all of that has come."""
        if self._installing and (initial := self._installing[1].result):
            return self._installing[0], initial
        return None

    def finish(self) -> None:
        self._ballot, self._proposer, self.busy_until = NO_BALLOT, NOBODY, -inf
        self._stop_fetching()

    def _stop_fetching(self) -> None:
        if self._installing:
            transfer = self._installing[1]
            self._half_fetched = None if transfer.result else transfer.so_far
        self._lent = self._installing = None

    def _holds(self, ballot: Ballot) -> bool:
        return NO_BALLOT != ballot == self._ballot == self._storage.metadata.promised
