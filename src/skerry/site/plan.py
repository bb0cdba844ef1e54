"""A site as one node sees it: the files of `config`, read, checked against each other and resolved."""

import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import SystemRandom

from skerry.eject import EjectRules
from skerry.hub.errors import BadInput
from skerry.hub.floor import read_floor
from skerry.hub.names import Kind, NodeId, id_of, kind_of, name_of
from skerry.hub.ports import Setting
from skerry.hub.travel import TravelTimes
from skerry.induct import InductRules
from skerry.robot import RobotRules
from skerry.site.config import (
    Addresses,
    EjectFile,
    Positive,
    SiteFile,
    address_of,
    convert,
    read_file,
    read_key,
)
from skerry.site.logs import LogRecorder
from skerry.site.udp import Address
from skerry.strategies import DEFAULT, strategy_named
from skerry.wire import plan_mirrors

_FIELDS_KEPT = 4


@contextmanager
def blaming(path: Path, key: str) -> Iterator[None]:
    """Names the file and the key in an error that doesn't know them."""
    try:
        yield
    except BadInput as error:
        raise BadInput(f"{path}: {key}: {error}") from None


class Plan:
    def __init__(self, path: Path, node: EjectFile, kind: Kind) -> None:
        self.site = site = read_file(node.site, SiteFile)
        floor = read_floor(site.floor.map, site.floor.cell_m, (1, 1), site.floor.inducts, site.floor.ejects)
        if site.equipment.battery and not floor.chargers:
            raise BadInput(f"{node.site}: equipment.battery: {site.floor.map} has no chargers")
        floor.keep_fields(_FIELDS_KEPT)
        inducts = range(Kind.INDUCT, Kind.INDUCT + len(floor.inducts))
        stations = {*inducts, *range(Kind.EJECT, Kind.EJECT + len(floor.ejects))}

        self.docks: dict[NodeId, Address] = {}
        self.wires: dict[NodeId, Address] = {}
        self.https: dict[NodeId, Address] = {}
        hosts: dict[NodeId, str] = {}
        for name, table in site.nodes.items():
            addresses = convert(table, Addresses, node.site, f"nodes.{name}")
            with blaming(node.site, f"nodes.{name}"):
                other = id_of(name)
                if kind_of(other) is not Kind.ROBOT and other not in stations:
                    raise BadInput(f"{site.floor.map} has no such station")
                self.docks[other] = _resolved("dock", addresses.dock)
                if other in stations:
                    self.wires[other] = _resolved("wire", addresses.wire)
                if other in inducts:
                    self.https[other] = _resolved("http", addresses.http)
                    # As written: a name that resolves differently on two nodes must not change the mirrors.
                    hosts[other] = str(addresses.wire).partition(":")[0]
        if missing := stations - self.docks.keys():
            raise BadInput(f"{node.site}: nodes: {name_of(min(missing))} is on the map, but has no addresses")

        with blaming(path, "name"):
            me = id_of(node.name)
            if kind_of(me) is not kind or me not in self.docks:
                raise BadInput(f"expected one of the {kind.name.lower()}s in {node.site}, not {node.name}")
        with blaming(node.site, "radio.channel"):
            self.channel = address_of(site.radio.channel)
        with blaming(node.site, "strategy"):
            self.strategy = strategy_named(site.strategy or DEFAULT)

        mirrors = {"mirrors": plan_mirrors(hosts)}
        for role, rules in (("robot", site.robot), ("induct", site.induct), ("eject", site.eject)):
            for rule, value in rules.items():
                convert(value, Positive, node.site, f"{role}.{rule}")
        self.robot_rules = convert(site.robot, RobotRules, node.site, "robot")
        self.induct_rules = convert({**site.induct, **mirrors}, InductRules, node.site, "induct")
        self.eject_rules = convert({**site.eject, **mirrors}, EjectRules, node.site, "eject")
        TravelTimes(floor, site.equipment).prepare()
        key = read_key(site.key_file)
        self.setting = Setting(
            me,
            floor,
            site.handling_s,
            key,
            SystemRandom(),
            time.time,
            LogRecorder(),
            equipment=site.equipment,
        )


def _resolved(key: str, text: str | None) -> Address:
    """Looked up once, at the start, since a lookup at each datagram would block the node."""
    if text is None:
        raise BadInput(f"missing required field `{key}`")
    host, port = address_of(text)
    try:
        return socket.gethostbyname(host), port
    except (OSError, UnicodeError) as error:
        raise BadInput(f"{key}: can't resolve {host}: {error}") from None
