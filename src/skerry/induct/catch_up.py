"""How a keeper learns, after a start, everything that it may have forgotten.

An old disk looks just like a good one, and a settled row may be on any two keepers, so it asks *all* the
others. They answer even while they are catching up themselves, or a site could never start: as long as at
most one disk was lost, the union of all is complete.

First comes a roll call. Hearing it fences off this keeper's earlier lives (see `skerry.channel`), and the
answers show whose disk has gone back in time. Whoever answered first is called again once all have: it may
have caught up, or seen more, in the meantime. Then the rows are fetched, page by page.
"""

from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from skerry.hub.names import NodeId
from skerry.wire.entries import Head, Mark, Row
from skerry.wire.messages import Fetch, Fetched, Roll, RollCall, Wire

_FIRST_RETRY_S = 0.05
_LAST_RETRY_S = 1.0


class Self(NamedTuple):
    """What this keeper would say to its own roll call."""

    node: NodeId
    mark: Mark
    intact: bool
    marks: dict[NodeId, Mark]


class CatchUp:
    def __init__(self, wire: Wire, call: RollCall, peers: tuple[NodeId, ...]) -> None:
        self._wire = wire
        self._call = call
        self._peers = peers
        self._after: dict[NodeId, str] = dict.fromkeys(peers, "")  # of those not yet read to the end
        self._called_again = False
        self._due = -inf
        self._retry_s = _FIRST_RETRY_S
        self.rolls: dict[NodeId, Roll] = {}
        self.head = Head()
        self.copies: dict[NodeId, dict[str, Row]] = {peer: {} for peer in peers}
        self.shaky: set[NodeId] = set()  # those whose rows weren't all on their disk

    @property
    def done(self) -> bool:
        return not self._after

    @property
    def awaited(self) -> list[NodeId]:
        return [peer for peer in self._peers if peer not in self.rolls] or list(self._after)

    def step(self, now: float) -> float:
        if now >= self._due:
            for peer in self.awaited:
                self.ask(peer)
            self._due = now + self._retry_s
            self._retry_s = min(2 * self._retry_s, _LAST_RETRY_S)
        return self._due

    def ask(self, peer: NodeId) -> None:
        if peer not in self.rolls:
            self._wire.send(peer, self._call)
        elif peer in self._after and len(self.rolls) == len(self._peers):
            self._wire.send(peer, Fetch(self._call.owner, self._call.nonce, self._after[peer]))

    def on_roll(self, peer: NodeId, roll: Roll, now: float) -> None:
        if roll.nonce == self._call.nonce and peer not in self.rolls:
            self.rolls[peer] = roll
            if len(self.rolls) == len(self._peers):
                self._due, self._retry_s = now, _FIRST_RETRY_S
                if not self._called_again:
                    self._call = replace(self._call, nonce=self._call.nonce + 1)
                    self.rolls, self._called_again = {peer: roll}, True

    def on_fetched(self, peer: NodeId, page: Fetched, now: float) -> None:
        if page.nonce != self._call.nonce or self._after.get(peer) != page.after:
            return
        self.head = self.head.join(page.head)
        self.copies[peer].update((row.task, row) for row in page.rows)
        if not page.durable:
            self.shaky.add(peer)
        if page.rows:
            self._after[peer] = page.rows[-1].task
            self.ask(peer)
        else:
            del self._after[peer]
        self._retry_s = _FIRST_RETRY_S
        self._due = min(self._due, now + _FIRST_RETRY_S)

    def lost(self, me: Self) -> set[NodeId]:
        """Keepers that haven't caught up, and whose disk is behind what another saw in an earlier life."""
        everyone = [me, *(Self(p, r.standing.mark, r.intact, r.marks) for p, r in self.rolls.items())]
        return {
            keeper.node
            for keeper in everyone
            for witness in everyone
            if not keeper.intact
            and witness is not keeper
            and (seen := witness.marks.get(keeper.node))
            and seen.life != keeper.mark.life
            and seen[:2] > keeper.mark[:2]
        }
