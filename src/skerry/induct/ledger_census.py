"""Where each of the site's ledgers is, and which of its replicas answer: what a retirement is decided on."""

from collections.abc import Iterable, Iterator
from math import inf
from typing import NamedTuple

from skerry.induct.service_registry import ServiceRegistry
from skerry.ledger.local_replicas import LocalReplicas
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.net.wire.messages import GENERATIONS_A_MESSAGE, AskGenerations, KnownGenerations, Wire
from skerry.net.wire.replication import NO_BALLOT, Generation


class LedgerReport(NamedTuple):
    owner: NodeId
    generation: Generation  # the latest that anybody knows of, or else where the plan puts the ledger
    heard: set[NodeId]  # the stations in service that have answered about it


class LedgerCensus:
    """Asks the other induct stations for the latest generation of every ledger, and notes who answers."""

    def __init__(
        self, context: NodeContext, wire: Wire, ledgers: LocalReplicas, registry: ServiceRegistry
    ) -> None:
        self._context = context
        self._wire = wire
        self._ledgers = ledgers
        self._registry = registry
        self._latest: dict[NodeId, Generation] = {}
        self._answered_at: dict[tuple[NodeId, NodeId], float] = {}  # by station and owner
        self.heard_at: dict[NodeId, float] = {}  # when each station last sent anything on the wire

    def on_heard(self, station: NodeId, now: float) -> None:
        self.heard_at[station] = now

    def known_here(self, owners: Iterable[NodeId]) -> KnownGenerations:
        replicas = self._ledgers.replicas
        return KnownGenerations({o: replicas[o].generation if o in replicas else None for o in owners})

    def on_report(self, station: NodeId, report: KnownGenerations, now: float) -> None:
        for owner in report.latest.keys() & self._owners():
            self._answered_at[station, owner] = now
            generation, known = report.latest[owner], self._latest.get(owner)
            if generation and (known is None or generation.ballot > known.ballot):
                self._latest[owner] = generation

    def ask(self, since: float, now: float) -> None:
        """Asks each station about the next ledgers on which it has not answered since that time."""
        me, owners = self._context.me, self._owners()
        self.on_report(me, self.known_here(owners), now)
        for station in self._in_service():
            if unanswered := [owner for owner in owners if not self._has_answered(station, owner, since)]:
                self._wire.send(station, AskGenerations(tuple(unanswered[:GENERATIONS_A_MESSAGE])))

    def complete(self, since: float) -> bool:
        stations = self._in_service()
        return all(self._has_answered(node, owner, since) for owner in self._owners() for node in stations)

    def reports(self, since: float) -> Iterator[LedgerReport]:
        stations, placement = self._in_service(), self._ledgers.placement
        for owner in self._owners():
            generation = self._latest.get(owner) or Generation(
                NO_BALLOT, placement.choose(owner, self._registry.retired, stations.__contains__)
            )
            yield LedgerReport(
                owner, generation, {node for node in stations if self._has_answered(node, owner, since)}
            )

    def _has_answered(self, station: NodeId, owner: NodeId, since: float) -> bool:
        return self._answered_at.get((station, owner), -inf) >= since

    def _in_service(self) -> list[NodeId]:
        return sorted(self._ledgers.placement.hosts.keys() - self._registry.retired)

    def _owners(self) -> list[NodeId]:
        """The ledger of a retired station lives on."""
        return sorted(self._ledgers.placement.hosts.keys() | self._registry.retired)
