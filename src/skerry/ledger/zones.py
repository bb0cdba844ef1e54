"""What the loss of a zone would cost. A *zone* is a set of computers that may fail together, such as those on
one power feed or behind one switch. `placement.py` spreads each ledger over the zones.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Set

from skerry.ledger.quorum import commit_size
from skerry.model.node_names import NodeId, in_words, is_mirror

Zones = Mapping[NodeId, str]
"""The zone of each induct station and mirror. It is empty for a site without zones."""

ENOUGH_ZONES = "three zones with two hosts each"


def zones_that_stop(
    owner: NodeId, replicas: Collection[NodeId], zones: Zones, down: Set[NodeId] = frozenset()
) -> list[str]:
    """The zones, other than its own, without which this belt's ledger can't commit, though now it can."""
    if is_mirror(owner):
        return []
    running = [station for station in replicas if station not in down]
    spare = len(running) - commit_size(len(replicas))
    held = Counter(zones[station] for station in running if station in zones)
    return sorted(zone for zone, count in held.items() if count > spare >= 0 and zone != zones.get(owner))


def zone_losses_in_words(stopped: Mapping[str, Collection[NodeId]]) -> list[str]:
    lines = [f"Losing zone {zone} would also stop {in_words(its)}." for zone, its in stopped.items()]
    return lines or ["Losing any one zone would stop only its own belts."]
