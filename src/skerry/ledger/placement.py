"""Where a ledger's replicas ought to be. Where they *are* is the ledger's own state: its generation.

The induct stations form a ring in which neighbours are on different hosts. A ledger belongs on its owner and
the next stations round the ring, skipping those that are unavailable and hosts that it already uses.

On up to six hosts every host has a replica, whatever the zones. On more, neighbours in the ring are also in
different zones, and a ledger takes stations in this order:

1. up to two in each zone, since it can do without two. Among the nearest, a zone's second comes after the
   first of every other, so that the ledger can also restart without any one zone;
2. more of its owner's zone, whose loss stops that belt anyway;
3. the rest.

No station falls back in that order when another drops out. So a retirement never takes a ledger off a station
that it was planned on, which `witnesses.py` relies on.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Set

from skerry.ledger.quorum import LOST_DISKS_BORNE, commit_size
from skerry.ledger.zones import ENOUGH_ZONES, Zones, zones_that_stop
from skerry.model.node_names import NOBODY, NodeId

Hosts = Mapping[NodeId, str]
"""The host of each induct station and mirror in the site's plan."""

Mirrors = Mapping[NodeId, tuple[NodeId, ...]]

REPLICAS = 6
ENOUGH_REPLICAS = 5
"""With so many, one dead station stops no other, whoever restarts. With six, two may die at once."""

EVERYWHERE = 3
"""From this try on, a node that looks for a ledger also asks stations on which it was not planned."""

_HOSTS_WORTH_KEEPING_APART = 3
_FURTHER_A_TRY = 8
_NEAREST = 2 * REPLICAS  # if it looked further, the stations of a small zone would hold every ledger


class Placement:
    def __init__(self, hosts: Hosts, zones: Zones | None = None) -> None:
        self.on_plan(hosts, zones)

    def on_plan(self, hosts: Hosts, zones: Zones | None = None) -> None:
        self.hosts, self.zones = hosts, zones or {}
        self._ring = _interleaved(sorted(hosts), hosts)
        self._goes_by_zones = bool(zones) and len(set(hosts.values())) > REPLICAS
        if self._goes_by_zones:
            self._ring = _interleaved(self._ring, self.zones)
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
        by_zone = self._by_zone(owner, size, usable) if self._goes_by_zones else []
        for station in by_zone if len(by_zone) >= size else filter(usable, self.ring_from(owner)):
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

    def stopped_by_zone(self) -> dict[str, list[NodeId]]:
        """For each zone whose loss would stop belts outside it, those, if every station is in service."""
        stopped: dict[str, list[NodeId]] = {}
        for owner in sorted(self.zones):
            for zone in zones_that_stop(owner, self.planned(owner), self.zones):
                stopped.setdefault(zone, []).append(owner)
        return dict(sorted(stopped.items()))

    def indispensable_zones(self) -> list[str]:
        """Some ledger can't commit without them, if only one of their own. So `retire` would be refused."""
        ledgers = map(self.planned, self.zones)
        return sorted(
            {zone for replicas in ledgers for zone in zones_that_stop(NOBODY, replicas, self.zones)}
        )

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

    def shortfall(self, owner: NodeId, replicas: Collection[NodeId]) -> str:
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
        remedy = f"{ENOUGH_REPLICAS} induct stations or mirrors on hosts of their own"
        if not text and (zones := zones_that_stop(owner, replicas, self.zones)):
            text, remedy = f"the loss of zone {' or '.join(zones)} would stop it", ENOUGH_ZONES
        return text and f"{text} (full protection takes {remedy})"

    def ring_from(self, owner: NodeId) -> list[NodeId]:
        """A station that has left the plan has left its place to the next in number."""
        first = owner if owner in self.hosts else min(self._ring, key=lambda node: (node < owner, node))
        start = self._ring.index(first)
        return self._ring[start:] + self._ring[:start]

    def _by_zone(self, owner: NodeId, size: int, usable: Callable[[NodeId], bool]) -> list[NodeId]:
        """Usable stations on different hosts, the best first."""
        spare, own_zone = size - commit_size(size), self.zones.get(owner)
        order: dict[NodeId, tuple[int, int]] = {}
        taken: Counter[str] = Counter()
        hosts, harmless = set(), 0
        for distance, station in enumerate(self.ring_from(owner)):
            if distance >= _NEAREST and harmless >= size:
                break
            if self.hosts[station] in hosts or not usable(station):
                continue
            hosts.add(self.hosts[station])
            if taken[zone := self.zones[station]] < spare:
                order[station] = 1, taken[zone] if distance < _NEAREST else spare
                harmless += 1
            else:
                order[station] = 2 if zone == own_zone else 3, 0
            taken[zone] += 1
        return sorted(order, key=order.__getitem__)

    def _must_share(self, retired: Set[NodeId]) -> bool:
        hosts = {host for station, host in self.hosts.items() if station not in retired}
        return len(hosts) < _HOSTS_WORTH_KEEPING_APART


def _interleaved(stations: Iterable[NodeId], group_of: Mapping[NodeId, str]) -> list[NodeId]:
    """In an order that spreads each group's members evenly."""
    groups: dict[str, list[NodeId]] = {}
    for station in stations:
        groups.setdefault(group_of[station], []).append(station)
    order = {node: (rank / len(its), its[0]) for its in groups.values() for rank, node in enumerate(its)}
    return sorted(order, key=order.__getitem__)


def planned_mirrors(hosts: Hosts, zones: Zones | None = None) -> Mirrors:
    placement = Placement(hosts, zones)
    return {station: placement.planned(station)[1:] for station in sorted(hosts)}


def shortfall(hosts: Hosts) -> str:
    """What a site with these induct stations gives up, in words. Empty if it gives up nothing."""
    placement = Placement(hosts)
    return placement.shortfall(min(hosts), placement.planned(min(hosts)))


_FEWER_REPLICAS = {
    1: "no mirror: if this disk is lost, so are its tasks",
    2: "one mirror only: while either station is down, nothing is saved or unloaded",
    3: "two mirrors only: while any of the three is down, nothing is saved or unloaded",
    4: "three mirrors only: after a power cut, a dead station stops those that share its ledgers until it "
    "is retired, and a new station waits for it too",
}
