"""What all the replicas on one station share."""

from collections.abc import Set
from dataclasses import dataclass, field

from skerry.ledger.failure_detector import FailureDetector
from skerry.ledger.placement import REPLICAS, Placement
from skerry.ledger.quorum import LOST_DISKS_BORNE, can_commit, is_outgrown
from skerry.ledger.witnesses import PlanWitnesses
from skerry.model.node_names import NodeId, name_of, number_of
from skerry.model.ports import NodeContext
from skerry.net.wire.messages import Wire
from skerry.net.wire.replication import BALLOTS_A_VOLUME, Generation

BALLOTS_A_PLAN = 1 << 24  # so that whatever is formed under an old plan file outranks nothing newer


@dataclass(frozen=True, slots=True)
class ReplicaEnvironment:
    context: NodeContext
    wire: Wire
    placement: Placement
    detector: FailureDetector
    plan_witnesses: PlanWitnesses
    retired: set[NodeId]  # only `LocalReplicas` adds to it
    written_off: set[NodeId]  # likewise: those of the retired whose loss an operator has accepted
    with_history: set[NodeId] = field(default_factory=set)  # likewise: see `Replica.has_history`
    told_by: set[NodeId] = field(default_factory=set)  # likewise: see `LocalReplicas.told_by`

    @property
    def me(self) -> NodeId:
        return self.context.me

    def leads(self, generation: Generation) -> bool:
        """Only the first replica that answers moves a ledger, so that two opinions don't take turns."""
        answering = [node for node in generation.members if node not in self.detector.silent | self.retired]
        return answering[:1] == [self.me] and can_commit(generation, answering)

    def in_service(self) -> set[NodeId]:
        return self.placement.hosts.keys() - self.retired

    def planned_replicas(self, owner: NodeId) -> tuple[NodeId, ...]:
        return self.placement.choose(owner, self.retired, lambda station: station not in self.retired)

    def predates_hosts(self, generation: Generation) -> bool:
        """Since it was formed, a plan may have taken the ledger off its members, and another put it back."""
        return (
            generation.ballot.number % BALLOTS_A_VOLUME < self.context.plan_port.hosts_since * BALLOTS_A_PLAN
        )

    def newcomers(self, owner: NodeId, generation: Generation, heard: Set[NodeId]) -> frozenset[NodeId]:
        """The stations, written off or not, to which the ledger may have grown unknown to those heard."""
        planned = self._before_the_write_offs(owner, self.placement)
        if len(planned) > len(generation.members) and is_outgrown(generation, heard, [planned]):
            return frozenset(planned).difference(generation.members)
        return frozenset()

    def has_lost_all_witnesses(self, owner: NodeId) -> bool:
        """Whether every station that could say that this ledger has existed may be written off.

        A mirror that has no ledger of its own either may be on a new disk, and so can't say.
        A plan forgets the hosts of the stations that it removes. Unless it says that some were shared, each
        had its own. On a site that has had zones, or only two hosts, any five may have been the mirrors.
        """
        if not self.written_off:
            return False
        plan, hosts = self.context.plan_port, self.placement.hosts
        removed = {station: name_of(station) for station in self.written_off - hosts.keys()}
        if self.in_service() == {self.me} or (removed and number_of(owner) < plan.inducts_regrouped):
            return True
        as_old = {station: hosts[station] for station in plan.inducts_as_old_as(owner) if station in hosts}
        was_small = len(set(as_old.values())) <= 2 or number_of(owner) < plan.inducts_began_small
        if (plan.has_had_zones or (removed and was_small)) and len(self.written_off) >= REPLICAS - 1:
            return True
        places = (
            self._before_the_write_offs(owner, Placement({**kept, **removed})) for kept in (hosts, as_old)
        )
        witnesses = self.with_history - self.written_off - {owner}
        return any(witnesses.isdisjoint(one) and self._may_be_written_off(owner, one) for one in places)

    def would_be_known(self, owner: NodeId) -> bool:
        """Whether some station in service would know of this retired station's ledger, had it existed."""
        removed = {station: name_of(station) for station in self.written_off - self.placement.hosts.keys()}
        replicas = self._before_the_write_offs(owner, Placement({**self.placement.hosts, **removed}))
        gone = self.written_off.intersection(replicas) - {owner}
        return len(gone) <= LOST_DISKS_BORNE and not self.has_lost_all_witnesses(owner)

    def _may_be_written_off(self, owner: NodeId, replicas: tuple[NodeId, ...]) -> bool:
        """More empty disks than the bound allows are taken to be new, if the owner came after the lost, to a
        site that has kept its history."""
        gone, plan = self.written_off.intersection(replicas), self.context.plan_port
        may_be_new = len(replicas) - len(gone) > LOST_DISKS_BORNE and self.with_history - self.written_off
        return any(not may_be_new or owner in plan.inducts_as_old_as(station) for station in gone)

    def _before_the_write_offs(self, owner: NodeId, placement: Placement) -> tuple[NodeId, ...]:
        gone = self.retired - self.written_off
        return placement.choose(owner, gone, lambda station: station not in gone)

    def is_stranded(self, generation: Generation) -> bool:
        """So many of its members are retired that it will never commit again."""
        return bool(self.retired) and not can_commit(generation, set(generation.members) - self.retired)

    def may_abandon(self, generation: Generation) -> bool:
        """It is stranded, and an operator has accepted the loss of enough members to make up a quorum."""
        gone = self.retired - self.written_off
        return self.is_stranded(generation) and can_commit(generation, set(generation.members) - gone)

    def inherits(self, owner: NodeId, generation: Generation) -> bool:
        """No member is left, their loss is accepted, and the plan now puts this station first."""
        is_orphan = self.retired >= {owner, *generation.members} and self.may_abandon(generation)
        return is_orphan and self.planned_replicas(owner)[:1] == (self.me,)

    def wanted_replicas(
        self, owner: NodeId, current: tuple[NodeId, ...], willing: set[NodeId] | None = None
    ) -> tuple[NodeId, ...]:
        """Who should hold a ledger now. If `willing` is given, no other station may be added.

        A replica keeps its place until it has long been silent, and even then unless another can take it.
        The owner keeps its place until it is retired, and a sequencer stays one while it has a place.
        """
        detector, size = self.detector, self.placement.size(self.retired)

        def usable(station: NodeId) -> bool:
            if station in self.retired:
                return False
            if station == owner:
                return owner in current
            if station in current:
                return station not in detector.absent
            return station not in detector.silent if willing is None else station in willing

        chosen = self.placement.choose(owner, self.retired, usable)
        spare = [station for station in current if station not in chosen and station not in self.retired]
        ranked = sorted(chosen, key=lambda station: station != owner and station not in current[:1])
        return (*ranked, *spare)[:size]
