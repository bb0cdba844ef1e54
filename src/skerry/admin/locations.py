"""Which computer each node of a site runs on, and where a new site gets mirrors."""

import errno
import re
import socket
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from ipaddress import IPv4Address
from itertools import cycle
from typing import NamedTuple

from skerry.ledger.placement import REPLICAS, Placement
from skerry.model.errors import BadInput
from skerry.model.node_names import FIRST_MIRROR, Kind, NodeId, kind_of, name_of
from skerry.site_plan import SitePlan

_HOST_NAME = r"([A-Za-z0-9_-]{1,63}\.)*[A-Za-z][A-Za-z0-9_-]{0,62}"


class Location(NamedTuple):
    """A computer."""

    host: str
    zone: str = ""


Locations = Mapping[NodeId, Location]


def check_zone(zone: str) -> str:
    if not re.fullmatch("[A-Za-z0-9_.-]{1,32}", zone):
        raise BadInput(f"zone {zone[:40]!r}: expected a name of up to 32 letters, digits, dots, - and _")
    return zone


def check_host(host: str) -> str:
    """In small letters, since hosts are told apart as they are written. No name is looked up."""
    if re.fullmatch(_HOST_NAME, host) and len(host) <= 253:
        return host.lower()
    with suppress(ValueError):
        if not ((address := IPv4Address(host)).is_unspecified or address.is_multicast or address.is_reserved):
            return host
    raise BadInput(f"{host[:80]!r}: expected one computer's IPv4 address or name, without a port")


def nodes_by_host(plan: SitePlan) -> dict[str, list[NodeId]]:
    """A station's host is that of its wire, and a robot's that of its dock link. Stations come first."""
    hosts: dict[str, list[NodeId]] = {}
    for node, member in (plan.existing(Kind.INDUCT, Kind.EJECT) | plan.existing(Kind.ROBOT)).items():
        hosts.setdefault((member.wire or member.dock).partition(":")[0], []).append(node)
    return hosts


def host_meant(plan: SitePlan, text: str) -> str:
    """`text` is a host, or the name or label of one of its nodes."""
    hosts, name = nodes_by_host(plan), plan.labels.name(text)
    found = [host for host in hosts if host.lower() == text.lower()]
    if found := found or [host for host, nodes in hosts.items() if name in map(name_of, nodes)]:
        return found[0]
    example = f"such as {next(iter(hosts))}"
    raise BadInput(
        f"{text[:80]!r}: expected a host of plan version {plan.version}, {example}, or a node on it"
    )


def is_this_computer(host: str) -> bool:
    """Only an address of its own can be bound. Nothing is sent to the host."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((host, 0))
        except OSError as error:
            if error.errno not in (errno.EADDRNOTAVAIL, socket.EAI_NONAME, socket.EAI_NODATA):
                raise BadInput(f"can't tell if {host} is this computer ({error})") from None
            return False
    return True


def is_loopback(host: str) -> bool | None:
    """By how it is written. None if only a lookup could tell."""
    try:
        return host == "localhost" or IPv4Address(host).is_loopback
    except ValueError:
        return None


def why_unreachable(plan: SitePlan, own: Collection[str]) -> str:
    """Debian's /etc/hosts gives a computer's own name a loopback address, on which its nodes would listen."""
    named = ((host, _address(host)) for host in own if is_loopback(host) is None)
    host, address = next((one for one in named if is_loopback(one[1])), ("", ""))
    if host and any(is_loopback(_address(other)) is False for other in nodes_by_host(plan)):
        return f"{host} means {address} here, where no other computer can reach its nodes: mend /etc/hosts"
    return ""


def _address(host: str) -> str:
    try:
        return socket.gethostbyname(host)
    except OSError:
        return ""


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
