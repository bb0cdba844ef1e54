"""An operator's request to retire a station, which the station that is asked decides.

It is granted only if that station answers no ping, and if a commit quorum of each of its ledgers answers
without it. No two commit quorums are disjoint, so then nothing is being committed behind a cut. Where too few
answer, only the operator can know that the others are off, and says so by accepting the loss. The station is
then *written off*: a ledger that has too few replicas left may go on without it, or is sealed
(`ledger/volumes.py`). A *preview* asks the same questions, grants nothing, and says which would be sealed.

Silence proves nothing to a station that is itself cut off. So where another induct station could be asked
instead, this one decides only if some station on the wire, of either kind, has answered it.

A grant that only this station knew of could take effect long after another had refused a later request. So it
offers the grant to all that have answered, while the request lasts, and learns of it only from their replies.
The offer lapses with the request, by each receiver's own clock, so no stall can make it act later.
Nor does it refuse before every station has said that it holds no such grant. While one is silent, it gives
its reason with a 503.
"""

from collections.abc import Iterable, Iterator, Set
from itertools import cycle, islice, takewhile
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from skerry.induct.roles.pause_fence import RETIRE_S
from skerry.induct.service.robot_drains import RobotDrains
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.placement import REPLICAS
from skerry.ledger.quorum import can_commit, commit_size, covering_size, is_damaged
from skerry.ledger.volumes import may_continue
from skerry.ledger.witnesses import first_replicas, is_regrouped
from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.node_names import NodeId, in_words, name_of
from skerry.model.ports import NodeContext
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.net.wire.messages import (
    GENERATIONS_A_MESSAGE,
    AskGenerations,
    KnownGenerations,
    Ping,
    Wire,
)
from skerry.net.wire.replication import NO_BALLOT, Ballot, DiskVersion, Generation, ReplicaStatus

PING_S = 0.1
_ON_ITS_WAY_S = 0.01  # a message that comes so soon after a request may be a dead station's last
_EJECTS_A_PING = 2
_EMPTY_DISK = ReplicaStatus(None, NO_BALLOT, NO_BALLOT, False, DiskVersion(), {})


class LedgerReport(NamedTuple):
    owner: NodeId
    generation: Generation  # the latest that anybody knows of, or else a place where the ledger may be
    heard: set[NodeId]  # the stations in service that have answered about it
    newcomers: Set[NodeId]  # it waits to hear whether it has grown to these
    disks: dict[NodeId, ReplicaStatus]  # of the members that have answered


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
        self._disks: dict[tuple[NodeId, NodeId], ReplicaStatus] = {}  # likewise
        self._since = -inf  # when the request that asked last began
        self.heard_at: dict[NodeId, float] = {}  # when each station last sent anything on the wire

    def on_heard(self, station: NodeId, now: float) -> None:
        self.heard_at[station] = now

    def heard_since(self, station: NodeId, since: float) -> bool:
        return self.heard_at.get(station, -inf) > since + _ON_ITS_WAY_S

    def known_here(self, owners: Iterable[NodeId], most_disks: float = 1) -> KnownGenerations:
        """It stops once the message is full, and the asker then asks about the rest."""
        latest: dict[NodeId, Generation | None] = {}
        disks: dict[NodeId, ReplicaStatus] = {}
        for owner in takewhile(lambda _: len(disks) < most_disks, owners):
            replica = self._ledgers.replicas.get(owner)
            latest[owner] = replica.generation if replica else None
            if replica and replica.is_member:
                disks[owner] = replica.status
        return KnownGenerations(latest, tuple(sorted(self._registry.retired.intersection(latest))), disks)

    def on_report(self, station: NodeId, report: KnownGenerations, now: float) -> None:
        """An answer that brings news earns the next question, so no number of ledgers is too many."""
        owners = report.latest.keys() & self._owners()
        for retired in owners.intersection(report.retired):
            self._registry.learn(ServiceState(retired, 1, ServiceMode.RETIRED))
        is_news = not all(self._has_answered(station, owner, self._since) for owner in owners)
        for owner in owners:
            self._answered_at[station, owner] = now
            self._disks[station, owner] = report.disks.get(owner, _EMPTY_DISK)
            generation, known = report.latest[owner], self._latest.get(owner)
            if generation and (known is None or generation.ballot > known.ballot):
                self._latest[owner] = generation
        if is_news:
            self._ask_next(station)

    def ask(self, since: float, now: float) -> None:
        """Asks each station about the next ledgers on which it has not answered since that time."""
        self._since = since
        self.on_report(self._context.me, self.known_here(self._owners(), inf), now)
        for station in self.in_service():
            self._ask_next(station)

    def knows_ledger_of(self, owner: NodeId) -> bool:
        return owner in self._latest

    def complete(self, since: float) -> bool:
        stations = self.in_service()
        return all(self._has_answered(node, owner, since) for owner in self._owners() for node in stations)

    def silent_about(self, owner: NodeId, since: float) -> set[NodeId]:
        return {node for node in self.in_service() if not self._has_answered(node, owner, since)}

    def reports(self, since: float) -> Iterator[LedgerReport]:
        stations = set(self.in_service())
        for owner in self._owners():
            silent, known = self.silent_about(owner, since), self._latest.get(owner)
            heard = stations - silent
            newcomers = self._ledgers.newcomers_awaited(owner, known, heard) if known else frozenset()
            for generation in [known] if known else self._places_of_unknown(owner, silent):
                disks = {node: self._disks[node, owner] for node in heard.intersection(generation.members)}
                yield LedgerReport(owner, generation, heard, newcomers, disks)

    def _places_of_unknown(self, owner: NodeId, silent: set[NodeId]) -> list[Generation]:
        """Nobody knows of this ledger. It may be where the plan puts it, or where an earlier plan did."""
        plan, placement, retired = self._context.plan_port, self._ledgers.placement, self._registry.retired
        places = [placement.choose(owner, retired, lambda station: station not in retired)]
        if owner not in retired:  # or else this was settled when it was retired
            places.append(first_replicas(plan, placement.hosts, owner, retired))
            # Earlier zones may have put it on any six stations, so any three may be indispensable.
            may_be_enough = plan.has_had_zones and len(silent) >= covering_size(REPLICAS)
            if may_be_enough or is_regrouped(plan, placement.hosts, owner, retired):
                places.append(tuple(sorted(silent)))
        return [Generation(NO_BALLOT, replicas) for replicas in places if replicas]

    def _ask_next(self, station: NodeId) -> None:
        unanswered = (
            owner for owner in self._owners() if not self._has_answered(station, owner, self._since)
        )
        if owners := tuple(islice(unanswered, GENERATIONS_A_MESSAGE)):
            self._wire.send(station, AskGenerations(owners))

    def _has_answered(self, station: NodeId, owner: NodeId, since: float) -> bool:
        return self._answered_at.get((station, owner), -inf) >= since

    def in_service(self) -> list[NodeId]:
        return sorted(self._ledgers.placement.hosts.keys() - self._registry.retired)

    def _owners(self) -> list[NodeId]:
        """The ledger of a retired station lives on."""
        return sorted(self._ledgers.placement.hosts.keys() | self._registry.retired)


class Retirement:
    """One such request, from its first ping to its answer."""

    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        registry: ServiceRegistry,
        drains: RobotDrains,
        census: LedgerCensus,
        induct: NodeId,
        now: float,
        until: float,
        *,
        accept_loss: bool,
        preview: bool,
    ) -> None:
        self._context = context
        self._wire = wire
        self._registry = registry
        self._drains = drains
        self._census = census
        self._induct = induct
        self._until = until
        self._service = ServiceMode.WRITTEN_OFF if accept_loss else ServiceMode.RETIRED
        self._is_preview = preview
        self._grant: ServiceState | None = None
        self._asked_at = self._ping_at = now
        self._pings = 0
        inducts = [n for n in context.ledger_stations if n not in (context.me, induct, *registry.retired)]
        self._needs_witness = bool(inducts)
        self._ejects = cycle(context.floor.eject_ids)

    def poll(self, now: float) -> TaskResponse | None:
        induct, registry = self._induct, self._registry
        if self._grant:
            if registry.about(induct).service < self._service:
                self._offer(self._grant, now)
            return TaskResponse(StatusCode.OK) if self._is_saved() else None
        repeat = induct in registry.retired
        is_alive = induct == self._context.me or self._census.heard_since(induct, self._asked_at)
        if repeat or max(self._census.heard_at.values(), default=-inf) > self._asked_at:
            self._needs_witness = False
        waited = now >= self._asked_at + _ON_ITS_WAY_S + RETIRE_S and self._pings >= RETIRE_S / PING_S / 2
        if is_alive and not repeat and (waited or not self._census.silent_about(induct, self._asked_at)):
            return self._refusal(f"{name_of(induct)} is alive: drain it instead")
        if waited or (repeat and self._census.complete(self._asked_at)):
            return self._decide(repeat=repeat)
        if now >= self._ping_at:
            self._pings, self._ping_at = self._pings + 1, now + PING_S
            self._census.ask(self._asked_at, now)
            if not self._is_preview:
                self._drains.read_clocks(self._others(), self._asked_at)
            if not repeat:
                self._wire.send(induct, Ping())
            for eject in islice(self._ejects, _EJECTS_A_PING if self._needs_witness else 0):
                self._wire.send(eject, Ping())
        return None

    def _loss_is_accepted(self) -> bool:
        return self._service is ServiceMode.WRITTEN_OFF or self._induct in self._registry.written_off

    def _others(self) -> set[NodeId]:
        return set(self._census.in_service()) - {self._context.me, self._induct}

    def _offer(self, grant: ServiceState, now: float) -> None:
        """Only a station that has nobody to tell saves the grant by itself."""
        others = self._others()
        heard = {node for node in others if self._census.heard_at.get(node, -inf) >= self._asked_at}
        if not (heard if self._loss_is_accepted() else others):
            self._registry.learn(grant)
        elif now >= self._ping_at:
            self._ping_at = now + PING_S
            self._drains.read_clocks(heard, self._asked_at)
            self._drains.send_offer(grant, heard, self._asked_at, self._until)

    def _is_saved(self) -> bool:
        """It is on this disk and on a neighbour's. An operator who accepts a loss may have left no other."""
        echoes, heard_at = self._registry.echoes(), self._census.heard_at
        alive = [node for node in echoes if heard_at.get(node, -inf) >= self._asked_at]
        is_alone = not (alive if self._loss_is_accepted() else echoes)
        is_known = self._registry.about(self._induct).service >= self._service
        return is_known and self._registry.written and (is_alone or any(echoes.values()))

    def _decide(self, *, repeat: bool) -> TaskResponse | None:
        if self._needs_witness:
            detail = f"{name_of(self._context.me)} hears no other station on the wire: ask another"
            return TaskResponse(StatusCode.UNAVAILABLE, detail=detail)
        if self._is_preview:
            return TaskResponse(StatusCode.OK, detail=self._seals_in_words())
        if not self._loss_is_accepted() and (objection := self._objection(repeat=repeat)):
            self._context.recorder.count("retirement_refused")
            return self._refusal(objection)
        if self._registry.about(self._induct).service < self._service:
            written_off = self._service is ServiceMode.WRITTEN_OFF
            self._context.recorder.count("station_written_off" if written_off else "station_retired")
        self._grant = self._registry.about(self._induct).followed_by(self._service, self._context.me)
        self._ping_at = -inf
        return self.poll(self._wire.now)

    def _refusal(self, why: str) -> TaskResponse:
        silent = self._census.silent_about(self._induct, self._asked_at) - {self._induct}
        if not silent or self._induct in self._registry.retired:
            return TaskResponse(StatusCode.CONFLICT, detail=why)
        doubt = (
            f"This request did nothing, but {in_words(silent)} did not answer, so an earlier one that got "
            "no clear answer may yet take effect"
        )
        return TaskResponse(StatusCode.UNAVAILABLE, detail=f"{why}. {doubt}")

    def _objection(self, *, repeat: bool) -> str:
        """Why the station can't be spared. Once it is retired, it only matters whether enough are left."""
        induct, name = self._induct, name_of(self._induct)
        for owner, generation, heard, *_ in self._census.reports(self._asked_at):
            left = set(generation.members) - self._registry.retired
            silent, voters = left - heard, left if repeat else heard - {induct}
            # Silent replicas that can commit may also have moved the ledger, to this station among others.
            concerned = induct in generation.members or (not repeat and can_commit(generation, silent))
            for group in generation.groups if concerned else ():
                if (count := len(voters.intersection(group))) < (needed := commit_size(len(group))):
                    return (
                        f"without {name}, the ledger of {name_of(owner)} has {count} of its {len(group)} "
                        f"replicas, and it takes {needed} to commit. {_remedy(name, silent - {induct})}. "
                        f"{self._seals_in_words()}"
                    )
        return ""

    def _seals_in_words(self) -> str:
        """A ledger waits for its silent replicas, so it is sealed only once those are written off too."""
        name, retired = name_of(self._induct), self._registry.retired
        sealed, awaited = set[NodeId](), set[NodeId]()
        for owner, generation, heard, newcomers, disks in self._census.reports(self._asked_at):
            left = heard - retired - {self._induct}
            goes_on = can_commit(generation, left) or _would_continue(generation, left, disks)
            if generation.ballot == NO_BALLOT:  # only a station with a ledger can say that it never existed
                goes_on &= any(map(self._census.knows_ledger_of, left.intersection(generation.members)))
            if self._induct in generation.members and not goes_on:
                sealed.add(owner)
                awaited |= set(generation.members) - left - retired - {self._induct}
            elif self._induct in newcomers and left.isdisjoint(newcomers):
                sealed.add(owner)
                awaited |= newcomers - retired - {self._induct}
        if not sealed:
            return f"Writing {name} off seals no ledger"
        too = f" together with {in_words(awaited)}, which did not answer either," if awaited else ""
        return (
            f"Writing {name} off{too} seals the ledgers of {', '.join(map(name_of, sorted(sealed)))}: "
            "their open tasks end as unconfirmed, and those parcels are not delivered"
        )


def _would_continue(generation: Generation, left: set[NodeId], disks: dict[NodeId, ReplicaStatus]) -> bool:
    """As the proposer of the next volume will judge, once each of these disks has given it a promise."""
    if generation.ballot == NO_BALLOT:
        return may_continue(generation, left)
    ballot = Ballot(generation.ballot.number + 1)
    promised = {
        node: replace(disk, first_promise=ballot) if disk.first_promise == NO_BALLOT else disk
        for node, disk in disks.items()
        if node in left
    }
    return may_continue(generation, left) and not is_damaged(generation, promised, frozenset())


def _remedy(name: str, silent: set[NodeId]) -> str:
    first = f"Start or reconnect {in_words(silent)}, which may be at work behind a cut. " if silent else ""
    return (
        f"{first}If {name} is switched off for good, `skerry retire {name} --accept-loss` retires it all the "
        "same, and tasks that only such stations hold are lost"
    )
