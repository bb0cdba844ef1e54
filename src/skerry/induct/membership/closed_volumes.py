"""Offers a station's closed copies (`ledger/closed_copies.py`) to each ledger's present sequencer.

A station in service has one of each volume that it has left. A retired station has one of every ledger that
it held, and offering those is all that it still does. `take_back.py` is the sequencer's side, which this
module also passes its messages.
"""

from collections import deque
from collections.abc import Mapping
from math import inf

from skerry.induct.membership.take_back import TakeBack
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.closed_copies import ClosedCopy
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.placement import EVERYWHERE
from skerry.ledger.replica import Replica
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.net.wire.closed_copies import (
    AskClosed,
    ClosedMessage,
    ClosedOffer,
    ClosedPage,
    ClosedTaken,
    FetchClosed,
)
from skerry.net.wire.messages import Wire

_OFFER_AGAIN_S = 1.0
_OFFER_HERE_AGAIN_S = 0.05  # a station doesn't serve until its own ledger has taken its copy


class ClosedVolumes:
    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        ledgers: LocalReplicas,
        held: Mapping[NodeId, HeldLedger],
        registry: ServiceRegistry,
    ) -> None:
        self._me = context.me
        self._wire = wire
        self._ledgers = ledgers
        self._retired = registry.retired
        self._take_back = TakeBack(context, held, self._send)
        self._to_self: deque[ClosedMessage] = deque()
        self._tries = 0
        self._due = self._due_here = -inf

    def on_message(self, sender: NodeId, incarnation: int, message: ClosedMessage, now: float) -> None:
        if not isinstance(message, ClosedOffer | ClosedPage):
            if ledger := self._ledgers.replicas.get(message.owner):
                self._answer(ledger, sender, message)
        elif self._me in self._retired:
            return
        elif isinstance(message, ClosedPage):
            self._take_back.on_page(sender, message)
        else:
            self._ledgers.on_closed_offer(sender, message.owner, message.status)
            self._take_back.on_offer(sender, incarnation, message, now, retired=sender in self._retired)

    def step(self, now: float) -> float:
        while True:
            wake = min(self._offer(now), inf if self._me in self._retired else self._take_back.step(now))
            if not self._to_self:
                return wake
            while self._to_self:
                self.on_message(self._me, self._wire.incarnation, self._to_self.popleft(), now)

    def _answer(
        self, ledger: Replica, sender: NodeId, request: AskClosed | FetchClosed | ClosedTaken
    ) -> None:
        for copy in ledger.closed_copies:
            match request:
                case AskClosed(owner, volume, nonce) if copy.status.installed.volume == volume:
                    self._send(sender, ClosedOffer(owner, copy.status, nonce))
                case FetchClosed(owner, fetch) if fetch.ballot == copy.status.installed:
                    for page in copy.state.answer(fetch):
                        self._send(sender, ClosedPage(owner, page))
                case ClosedTaken(_, ballot) if ballot == copy.status.installed:
                    ledger.note_taken(copy)

    def _offer(self, now: float) -> float:
        here: list[ClosedCopy] = []
        elsewhere: list[ClosedCopy] = []
        for ledger in self._ledgers.replicas.values():
            for copy in ledger.closed_copies:
                if not copy.is_taken:
                    (here if ledger.sequencer == self._me else elsewhere).append(copy)
        if here and now >= self._due_here:
            self._due_here = now + _OFFER_HERE_AGAIN_S
            self._to_self.extend(ClosedOffer(copy.owner, copy.status) for copy in here)
        if elsewhere and now >= self._due:
            self._due, self._tries = now + _OFFER_AGAIN_S, self._tries + 1
            for copy in elsewhere:
                for station in self._ledgers.placement.whom_to_ask(copy.owner, EVERYWHERE + self._tries):
                    self._send(station, ClosedOffer(copy.owner, copy.status))
        return min(self._due_here if here else inf, self._due if elsewhere else inf)

    def _send(self, to: NodeId, message: ClosedMessage) -> None:
        if to == self._me:
            self._to_self.append(message)
        else:
            self._wire.send(to, message)
