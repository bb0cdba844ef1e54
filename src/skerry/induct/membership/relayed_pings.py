"""Pings by way of other stations, so that one bad link does not make a working station look dead.

A station that is asked to retire or to evacuate another pings that one. Meanwhile it has others pass pings
on too, and a reply that comes by way of any of them is a sign of life like any other. Nobody keeps state.
"""

from collections.abc import Iterable, Iterator
from itertools import cycle, islice
from math import inf
from typing import TypeVar

from msgspec.structs import replace

from skerry.induct.membership.station_retirement import PING_S, LedgerCensus
from skerry.model.node_names import NodeId
from skerry.net.wire.messages import RelayedPing, Wire

T = TypeVar("T")

_RELAYS_AT_ONCE = 4


class RelayedPings:
    def __init__(self, me: NodeId, wire: Wire, census: LedgerCensus) -> None:
        self._me = me
        self._wire = wire
        self._census = census

    def during(self, request: Iterator[T], asked: NodeId, relays: Iterable[NodeId]) -> Iterator[T]:
        """The request's answers. For as long as it is resumed, these stations take turns to relay a ping."""
        in_turn, ping_at = cycle(sorted({*relays} - {self._me, asked})), -inf
        for answer in request:
            if answer is None and self._wire.now >= ping_at:
                ping_at = self._wire.now + PING_S
                for relay in dict.fromkeys(islice(in_turn, _RELAYS_AT_ONCE)):
                    self._wire.send(relay, RelayedPing(self._me, asked))
            yield answer

    def on_message(self, sender: NodeId, ping: RelayedPing) -> None:
        origin, goal = (ping.asked, ping.asker) if ping.is_reply else (ping.asker, ping.asked)
        if not {sender, origin, goal}.issubset(self._census.in_service()):
            return
        if goal != self._me:
            if sender == origin:
                self._wire.send(goal, ping)
        elif ping.is_reply:
            self._census.on_heard(origin, self._wire.now)
        else:
            self._wire.send(sender, replace(ping, is_reply=True))
