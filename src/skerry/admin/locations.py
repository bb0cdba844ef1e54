"""Which computer each node of a new site runs on, and where the site gets mirrors."""

import re
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from itertools import cycle
from typing import NamedTuple

from skerry.ledger.placement import REPLICAS, Placement
from skerry.model.errors import BadInput
from skerry.model.node_names import FIRST_MIRROR, Kind, NodeId, kind_of


class Location(NamedTuple):
    """A computer."""

    host: str
    zone: str = ""


Locations = Mapping[NodeId, Location]


def check_zone(zone: str) -> str:
    if not re.fullmatch("[A-Za-z0-9_.-]{1,32}", zone):
        raise BadInput(f"zone {zone[:40]!r}: expected a name of up to 32 letters, digits, dots, - and _")
    return zone


def dealt(nodes: Collection[NodeId], computers: Sequence[Location]) -> Locations:
    """The induct and then the eject stations take the computers in turn. Bench robots run on the first."""
    zones: dict[str, str] = {}
    for host, zone in computers:
        if zones.setdefault(host, zone) != zone or bool(zone) != bool(computers[0].zone):
            raise BadInput(f"--host {host}: expected one zone for each host, or none for any")
    stations = sorted(node for node in nodes if kind_of(node) is not Kind.ROBOT)
    return dict.fromkeys(nodes, Location(computers[0].host)) | dict(zip(stations, cycle(computers)))


def mirrors_for(nodes: Locations, computers: Collection[Location]) -> Locations:
    """On computers that have no induct station: enough for six replicas, and more if that is what it takes
    for every ledger to do without any one zone."""
    holders = {node: location for node, location in nodes.items() if kind_of(node) is Kind.INDUCT}
    spare = [computer for computer in dict.fromkeys(computers) if computer not in holders.values()]
    mirrors: dict[NodeId, Location] = {}
    chosen, least = dict(mirrors), _lacks(holders)
    while spare and any(least):
        in_zone = Counter(location.zone for location in {*holders.values(), *mirrors.values()})
        spare.remove(computer := min(spare, key=lambda computer: in_zone[computer.zone]))
        if in_zone[computer.zone] >= REPLICAS:
            break
        mirrors[FIRST_MIRROR + len(mirrors)] = computer
        if (lacks := _lacks(holders | mirrors)) < least:
            chosen, least = dict(mirrors), lacks
    return chosen


def _lacks(holders: Locations) -> tuple[int, ...]:
    """The replicas that a ledger lacks, the belts that other zones can stop, and the indispensable zones."""
    hosts = {node: location.host for node, location in holders.items()}
    placement = Placement(hosts, {node: location.zone for node, location in holders.items() if location.zone})
    stopped = sum(map(len, placement.stopped_by_zone().values()))
    return REPLICAS - placement.size(), stopped, len(placement.indispensable_zones())
