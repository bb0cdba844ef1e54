"""Which induct stations keep a copy of each station's ledger. Every station of a site has the same plan."""

from collections.abc import Hashable, Mapping

from skerry.hub.names import NodeId

Mirrors = Mapping[NodeId, tuple[NodeId, ...]]
"""Every induct station's mirrors: two, or fewer on a site that has fewer than three stations."""

MIRRORS = 2


def plan_mirrors(machine_of: Mapping[NodeId, Hashable]) -> Mirrors:
    """Gives each induct station the next two in the ring that share no machine with it or each other.

    Where there are too few machines for that, it takes the next ones that are left.
    """
    ring = sorted(machine_of)
    plan = {}
    for place, station in enumerate(ring):
        others = ring[place + 1 :] + ring[:place]
        chosen: list[NodeId] = []
        while others and len(chosen) < MIRRORS:
            used = {machine_of[node] for node in (station, *chosen)}
            apart = (node for node in others if machine_of[node] not in used)
            away = (node for node in others if machine_of[node] != machine_of[station])
            chosen.append(next(apart, None) or next(away, others[0]))
            others.remove(chosen[-1])
        plan[station] = tuple(chosen)
    return plan


def keepers_of(mirrors: Mirrors, induct: NodeId) -> tuple[NodeId, ...]:
    """Those who hold a station's ledger: itself, then its mirrors. None, if there is no such station."""
    return (induct, *mirrors[induct]) if induct in mirrors else ()
