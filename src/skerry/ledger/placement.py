"""Where a ledger's replicas ought to be. Where they *are* is the ledger's own state: its generation.

The induct stations form a ring in which neighbours are on different hosts. A ledger belongs on its owner and
the next stations round the ring, skipping those that are unavailable and hosts that it already uses.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping, Set

from skerry.ledger.quorum import LOST_DISKS_BORNE, commit_size
from skerry.model.node_names import NodeId

Hosts = Mapping[NodeId, str]
"""The host of each induct station in the site's plan."""

Mirrors = Mapping[NodeId, tuple[NodeId, ...]]

REPLICAS = 6
ENOUGH_REPLICAS = 5
"""With so many, one dead station stops no other, whoever restarts. With six, two may die at once."""

EVERYWHERE = 3
"""From this try on, a node that looks for a ledger also asks stations on which it was not planned."""

_HOSTS_WORTH_KEEPING_APART = 3
_FURTHER_A_TRY = 8


class Placement:
    def __init__(self, hosts: Hosts) -> None:
        self.on_plan(hosts)

    def on_plan(self, hosts: Hosts) -> None:
        self.hosts = hosts
        sharing: dict[str, list[NodeId]] = {}
        for station in sorted(hosts):
            sharing.setdefault(hosts[station], []).append(station)
        groups = sharing.values()
        order = {node: (rank / len(group), group[0]) for group in groups for rank, node in enumerate(group)}
        self._ring = sorted(hosts, key=order.__getitem__)
        self._full_size = self.size()
        self._planned: dict[NodeId, tuple[NodeId, ...]] = {}

    def size(self, retired: Set[NodeId] = frozenset()) -> int:
        """One replica for each host, so that a ledger outlives any one host, unless there are too few."""
        hosts = [host for station, host in self.hosts.items() if station not in retired]
        return min(REPLICAS, len(hosts) if self._must_share(retired) else len(set(hosts)))

    def choose(
        self, owner: NodeId, retired: Set[NodeId], usable: Callable[[NodeId], bool]
    ) -> tuple[NodeId, ...]:
        """Up to `size` usable stations. The owner comes first, if it is one of them."""
        size = self.size(retired) if retired else self._full_size
        chosen: list[NodeId] = []
        passed_over: list[NodeId] = []
        used: Counter[str] = Counter()
        for station in filter(usable, self.ring_from(owner)):
            if len(chosen) == size:
                break
            (passed_over if used[self.hosts[station]] else chosen).append(station)
            used[self.hosts[station]] = 1
        while passed_over and len(chosen) < size and self._must_share(retired):
            chosen.append(min(passed_over, key=lambda station: used[self.hosts[station]]))
            passed_over.remove(chosen[-1])
            used[self.hosts[chosen[-1]]] += 1
        return tuple(chosen)

    def planned(self, owner: NodeId) -> tuple[NodeId, ...]:
        """The replicas of a ledger while every station is in service."""
        if owner not in self._planned:
            self._planned[owner] = self.choose(owner, frozenset(), lambda station: True)
        return self._planned[owner]

    def whom_to_ask(self, owner: NodeId, tries: int) -> tuple[NodeId, ...]:
        """For a node that holds no replica: first the owner, then the planned replicas, and then in turn
        every other station as well, since the ledger may have moved."""
        planned = self.planned(owner)
        if tries < EVERYWHERE:
            return planned if tries else planned[:1]
        others = [station for station in self.ring_from(owner) if station not in planned]
        start = (tries - EVERYWHERE) * _FURTHER_A_TRY % max(len(others), 1)
        return (*planned, *(others[start:] + others[:start])[:_FURTHER_A_TRY])

    def falls_short(self, replicas: Collection[NodeId], retired: Set[NodeId]) -> bool:
        """Whether two disks or two hosts can commit by themselves, though the plan allows for more."""
        if len(replicas) <= LOST_DISKS_BORNE:
            return len(replicas) < self.size(retired)
        fullest = Counter(self.hosts.get(node, node) for node in replicas).most_common(LOST_DISKS_BORNE)
        two_hosts_commit = sum(count for _, count in fullest) >= commit_size(len(replicas))
        return two_hosts_commit and not self._must_share(retired)

    def shortfall(self, replicas: Collection[NodeId]) -> str:
        """What a ledger on these stations gives up, in words. Empty if it gives up nothing."""
        on_one_host = max(Counter(self.hosts.get(node, node) for node in replicas).values(), default=0)
        lacks = [_FEWER_REPLICAS.get(len(replicas), "")]
        if on_one_host > 1:
            loses_tasks = on_one_host >= commit_size(len(replicas))
            worse = " and whose disks' loss may lose its tasks" if loses_tasks else ""
            lacks.append(
                f"{on_one_host} replicas of a ledger share a host, whose failure stops that ledger{worse}"
            )
        text = "; ".join(filter(None, lacks))
        remedy = f"full protection takes {ENOUGH_REPLICAS} induct stations on hosts of their own"
        return text and f"{text} ({remedy})"

    def ring_from(self, owner: NodeId) -> list[NodeId]:
        """A station that has left the plan has left its place to the next in number."""
        first = owner if owner in self.hosts else min(self._ring, key=lambda node: (node < owner, node))
        start = self._ring.index(first)
        return self._ring[start:] + self._ring[:start]

    def _must_share(self, retired: Set[NodeId]) -> bool:
        hosts = {host for station, host in self.hosts.items() if station not in retired}
        return len(hosts) < _HOSTS_WORTH_KEEPING_APART


def planned_mirrors(hosts: Hosts) -> Mirrors:
    placement = Placement(hosts)
    return {station: placement.planned(station)[1:] for station in sorted(hosts)}


def shortfall(hosts: Hosts) -> str:
    """What a site with these induct stations gives up, in words. Empty if it gives up nothing."""
    placement = Placement(hosts)
    return placement.shortfall(placement.planned(min(hosts)))


_FEWER_REPLICAS = {
    1: "no mirror: if this disk is lost, so are its tasks",
    2: "one mirror only: while either station is down, nothing is saved or unloaded",
    3: "two mirrors only: while any of the three is down, nothing is saved or unloaded",
    4: "three mirrors only: after a power cut, a dead station stops those that share its ledgers until it "
    "is retired, and a new station waits for it too",
}
