"""Who may count as a witness of a ledger. Founding, recovery and catching up all go by this rule:

    A *witness* is a node that has answered since it last started, and that would know if the ledger had
    gone further. Silence is no evidence. An empty disk is evidence only while the failure bound counts it
    among the two that a ledger may have lost, which is if the plan has put that ledger on it ever since
    the generation was formed.

    to conclude that            it takes
    a mirror is in step         its acknowledgement, since its last greeting (`Replication.doubt`)
    a ledger never existed      every station in service, or all but one (`one_may_be_silent`)
    an added station has every  those same stations, of which three knew all that the silent one knew
    drain and retirement        (`is_covered`)
    a generation is the latest  a recovery quorum (`quorum.py`) of its witnesses (`witnesses_among`), or else
                                every station in service
    the site has not grown      on one or two hosts, most of the eject stations (`PlanWitnesses`)

A new plan moves no data by itself, so a station is no witness of the time before it came. A station that
lacks the evidence waits for it, however long that takes, and says for whom.
"""

from collections.abc import Collection, Iterable, Mapping, Set
from itertools import islice

from skerry.ledger.placement import ENOUGH_REPLICAS, Hosts, Placement
from skerry.ledger.quorum import LOST_DISKS_BORNE, lost_disks
from skerry.model.node_names import NodeId, number_of
from skerry.model.ports import NodeContext, PlanPort
from skerry.net.wire.messages import Ping, Wire
from skerry.net.wire.replication import NO_BALLOT, Generation, ReplicaStatus

_PINGS_AT_ONCE = 32
_LISTEN_S = 0.75  # a station that misses this one greets it twice a second


def one_may_be_silent(hosts: Hosts, as_old: Collection[NodeId], retired: Set[NodeId]) -> bool:
    """Four disks know of a ledger on five or six. If two are lost, one other may still be silent.

    Only the stations that are `as_old` as the owner count, since its ledger may be from before the others
    came. They have to be enough both before and after the retirements, since it may not have moved yet.
    """
    placement = Placement({station: hosts[station] for station in hosts if station in as_old})
    return min(placement.size(), placement.size(retired)) >= ENOUGH_REPLICAS


def is_regrouped(plan: PlanPort, hosts: Hosts, owner: NodeId, retired: Set[NodeId]) -> bool:
    """Its ledger may still be on fewer stations than the present hosts suggest, and on any of them.

    The plan records that, except where stations were only added to five shared hosts or more. Ledgers were
    small there only if retirements left fewer hosts, and the plan doesn't know of retirements.
    Nor does it record that of a mirror, whose own ledger has nothing to lose.
    """
    if number_of(owner) < plan.inducts_regrouped:
        return True
    for as_old in map(plan.inducts_as_old_as, hosts if retired else ()):
        earlier = {station: host for station, host in hosts.items() if station in as_old}
        left = {host for station, host in earlier.items() if station not in retired}
        has_shrunk = len(left) < ENOUGH_REPLICAS <= len(set(earlier.values())) < len(earlier)
        if has_shrunk and owner in earlier and earlier != hosts:
            return True
    return False


def is_covered(plan: PlanPort, silent: NodeId, answered: Set[NodeId], founded: Set[NodeId]) -> bool:
    """Whether those that have answered know of every drain and retirement that the silent station knows of.

    It may have saved those in the smallest site that it was in. A station that was added later has them only
    once it has `founded` its ledger, for which it needed this same evidence.
    """
    as_old = plan.inducts_as_old_as(silent)
    return sum(node in as_old or node in founded for node in answered) > LOST_DISKS_BORNE


def first_replicas(plan: PlanPort, hosts: Hosts, owner: NodeId, retired: Set[NodeId]) -> tuple[NodeId, ...]:
    """Where a ledger is that has never moved to the stations which were added after its owner."""
    as_old = plan.inducts_as_old_as(owner)
    first = {station: host for station, host in hosts.items() if station in as_old}
    return Placement(first, plan.zones).choose(owner, retired, lambda station: station not in retired)


def witnesses_among(
    statuses: Mapping[NodeId, ReplicaStatus], generation: Generation, planned: Collection[NodeId]
) -> set[NodeId]:
    """Leaves out the members that lack their copy of the ledger, unless it has stayed `planned` on them.

    The ledger may have left such a member long ago. Its note of that went with its disk, and nobody tells it
    again. So any number of them can be ignorant, though their disks were replaced one at a time.
    """
    empty = {node for node in statuses.keys() & generation.members if statuses[node].installed == NO_BALLOT}
    return statuses.keys() - (empty | lost_disks(generation, statuses)).difference(planned)


def ejects_by_plan(ejects: Collection[NodeId], counts: Iterable[int]) -> list[set[NodeId]]:
    """For each plan that had named so many eject stations, those that are left, if any is."""
    groups = ({eject for eject in ejects if number_of(eject) < count} for count in counts)  # numbered in turn
    return [group for group in groups if group]


def missing_witnesses(earlier_ejects: Iterable[Set[NodeId]], silent: Set[NodeId]) -> list[NodeId]:
    """The silent eject stations of an earlier plan, if over half of its own are. A move waits for them."""
    return next(
        (sorted(silent & group) for group in earlier_ejects if 2 * len(silent & group) > len(group)), []
    )


class PlanWitnesses:
    """The eject stations, as witnesses that this station's plan is not from before the site grew.

    On one or two hosts, all the disks and plan files may be from that time, and nothing on them shows it.
    So such a station starts only once more than half of its plan's eject stations have been heard, and a
    ledger leaves such hosts only once half of every earlier plan's have. Whoever is heard holds the same
    plan. The sets share an eject station, which gives an old station the newer plan and no answer.

    An eject station on a new disk may have lost that plan. So it is no witness until an induct station has
    vouched for the plan that it has now (`LocalReplicas.can_vouch`). A start also needs witnesses that make
    up most of the eject stations of its plan, or of any earlier one. One of them would know of a growth.
    """

    def __init__(self, context: NodeContext, wire: Wire, placement: Placement, retired: Set[NodeId]) -> None:
        self._context = context
        self._wire = wire
        self._placement = placement
        self._retired = retired
        self._listen_until: float | None = None
        self.on_plan()

    def on_plan(self) -> None:
        self._unheard = dict.fromkeys(self._context.floor.eject_ids)  # as witnesses; the next to ask is first
        self._on_new_disks: set[NodeId] = set()  # they have answered, but not as witnesses
        self.confirmed_by_operator = self.keepers_waived_by_operator = False

    def on_heard(self, node: NodeId, *, disk_is_new: bool) -> bool:
        """True if it had not been heard as a witness."""
        if node not in self._unheard:
            return False
        if disk_is_new:
            self._on_new_disks.add(node)
        else:
            del self._unheard[node]
        return True

    def ask(self) -> None:
        for eject in list(islice(self._unheard, _PINGS_AT_ONCE)):
            self._unheard[eject] = self._unheard.pop(eject)
            self._wire.send(eject, Ping())

    def listens_until(self, now: float) -> float:
        """Most eject stations may have gone back too, so at a start any station gets a moment to speak up."""
        if self._listen_until is None:
            self._listen_until = now + _LISTEN_S * self.are_needed()
        return self._listen_until

    def awaited_to_start(self) -> list[NodeId]:
        if not (self._unheard and self.are_needed()):
            return []
        ejects, unheard = set(self._context.floor.eject_ids), self._unheard.keys()
        most_answer = 2 * len(unheard - self._on_new_disks) < len(ejects)
        most_know = any(2 * len(unheard & group) < len(group) for group in (ejects, *self._earlier_ejects()))
        return [] if most_answer and most_know else sorted(unheard)

    def awaited_to_move(self, current: Collection[NodeId], wanted: Collection[NodeId]) -> list[NodeId]:
        """Replicas that share a host may be from such a site too, if the growth has moved some of them."""
        hosts = self._hosts_of(current)
        is_spread = len(hosts) > LOST_DISKS_BORNE and len(set(hosts)) == len(hosts)
        if is_spread or set(wanted) <= set(current):
            return []
        return missing_witnesses(self._earlier_ejects(), self._unheard.keys())

    def _earlier_ejects(self) -> list[set[NodeId]]:
        return ejects_by_plan(self._context.floor.eject_ids, self._context.plan_port.earlier_eject_counts)

    def are_needed(self) -> bool:
        return not self.confirmed_by_operator and self.has_few_hosts()

    def has_few_hosts(self) -> bool:
        in_use: set[str] = set()
        for station, host in self._placement.hosts.items():  # every turn asks, so it stops early
            if station not in self._retired:
                in_use.add(host)
            if len(in_use) > LOST_DISKS_BORNE:
                return False
        return True

    def _hosts_of(self, stations: Collection[NodeId]) -> list[str]:
        hosts = self._placement.hosts
        return [hosts[station] for station in stations if station in hosts and station not in self._retired]
