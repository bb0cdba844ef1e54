"""Bringing a whole replica up to date with a read quorum, for an answer that is about more than one task.

A replica may miss a committed row, and if the writer then dies, nobody sends that row again. So it compares
all its rows with those of enough peers (`state_transfer`), and joins in whatever they have. That is a
*round*, and takes one question to each of them if nothing differs.

Requests share rounds. Each waits for one that began after it came, which finds all that was committed before.
"""

from collections.abc import Callable
from math import inf

from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.quorum import can_read
from skerry.ledger.state_transfer import Snapshot, Transfer
from skerry.ledger.storage import LedgerStorage
from skerry.model.node_names import NodeId
from skerry.net.wire.replication import Compare, Compared, Generation

_ASK_ALL_REPEATS = 2  # after the time of so many, it asks every peer


class ReadRepair:
    """Both sides of those rounds. It has no timer: a round goes on only while a request waits for it."""

    def __init__(
        self, env: ReplicaEnvironment, owner: NodeId, storage: LedgerStorage, join: Callable[[Snapshot], None]
    ) -> None:
        self._env = env
        self._owner = owner
        self._storage = storage
        self._join = join
        self.begun = self.finished = 0  # the numbers of rounds
        self._generation: Generation | None = None  # of the round that is under way
        self._transfers: dict[NodeId, Transfer] = {}
        self._ask_all_at = inf

    def advance(self, generation: Generation, now: float) -> None:
        """Goes on with the round that is under way in this generation, or begins one."""
        env = self._env
        if generation != self._generation:
            self._generation, self._transfers = generation, {}
            self._ask_all_at = now + _ASK_ALL_REPEATS * env.wire.round_trips.repeat_s()
            self.begun += 1
        peers = [node for node in generation.members if node != env.me and node not in env.retired]
        for peer in sorted(peers, key=env.detector.asked_at, reverse=True):
            enough = now < self._ask_all_at and can_read(generation, {env.me, *self._transfers})
            if not enough and peer not in self._transfers:
                base = self._storage.snapshot()
                self._transfers[peer] = Transfer(self._owner, generation.ballot, peer, base, initial=False)
        self._step(generation, now)

    def on_compare(self, sender: NodeId, message: Compare) -> None:
        uncopied = Snapshot(self._storage.header, self._storage.table)
        for page in list(uncopied.answer(message.fetch)):
            self._env.wire.send(sender, Compared(self._owner, message.round, page))

    def on_compared(self, generation: Generation, sender: NodeId, message: Compared, now: float) -> None:
        transfer = self._transfers.get(sender)
        if transfer and not transfer.result and (generation, message.round) == (self._generation, self.begun):
            transfer.on_page(message.page)
            if transfer.result:
                self._join(transfer.result)
            self._step(generation, now)

    def _step(self, generation: Generation, now: float) -> None:
        env, done = self._env, [peer for peer, transfer in self._transfers.items() if transfer.result]
        if can_read(generation, {env.me, *done}):
            self.finished, self._generation, self._transfers = self.begun, None, {}
        for peer, transfer in self._transfers.items():
            if peer not in done and peer not in env.retired and now >= transfer.due:
                env.detector.expect(peer, now)
                request = transfer.request(now, env.wire.round_trips)
                env.wire.send(peer, Compare(self._owner, self.begun, request))
