"""A signed plan as one node uses it: the floor built, the addresses looked up, and the rules typed."""

import logging
import socket
import time
from collections.abc import Mapping
from pathlib import Path
from random import SystemRandom

from skerry.eject import EjectRules
from skerry.hub.errors import BadInput
from skerry.hub.names import Kind, NodeId, name_of
from skerry.hub.ports import Setting
from skerry.hub.travel import TravelTimes
from skerry.induct import InductRules
from skerry.plan import NodeKeyring, PlanExchange, Settings, SignedPlan
from skerry.robot import RobotRules
from skerry.site.config import address_of, blaming, convert
from skerry.site.logs import LogRecorder
from skerry.site.udp import Address
from skerry.strategies import strategy_named

log = logging.getLogger(__name__)

_FIELDS_KEPT = 4


class ResolvedConfig:
    """`source` is the plan's file, for error messages."""

    def __init__(self, signed: SignedPlan, source: Path, me: NodeId, keyring: NodeKeyring) -> None:
        plan, settings = signed.plan, signed.plan.settings
        members = plan.existing(*Kind)
        self.version = plan.version
        self.docks = _resolved({node: member.dock for node, member in members.items()}, me)
        self.wires = _resolved({node: member.wire for node, member in members.items()}, me)
        self.https = _resolved({me: members[me].http}, me)
        self.radio = settings.radio
        self.tokens = plan.tokens
        with blaming(source, "strategy"):
            self.strategy = strategy_named(settings.strategy)
        self.robot_rules, self.induct_rules, self.eject_rules = rules_of(settings, plan.hosts(), source)
        floor, recorder = plan.floor(), LogRecorder()
        floor.keep_fields(_FIELDS_KEPT)
        TravelTimes(floor, settings.equipment).prepare()
        self.exchange = PlanExchange(me, signed, recorder, SystemRandom())
        self.setting = Setting(
            me,
            floor,
            settings.handling_s,
            keyring.radio_key(),
            SystemRandom(),
            time.time,
            recorder,
            equipment=settings.equipment,
            robots=plan.existing(Kind.ROBOT).keys(),
            membership=self.exchange,
            keyring=keyring,
        )


def rules_of(
    settings: Settings, hosts: Mapping[NodeId, str], source: Path
) -> tuple[RobotRules, InductRules, EjectRules]:
    stations = {"hosts": hosts}
    return (
        convert(settings.robot, RobotRules, source, "robot"),
        convert({**settings.induct, **stations}, InductRules, source, "induct"),
        convert({**settings.eject, **stations}, EjectRules, source, "eject"),
    )


def resolve(text: str) -> Address:
    host, port = address_of(text)
    try:
        return socket.gethostbyname(host), port
    except (OSError, UnicodeError) as error:
        raise BadInput(f"can't resolve {host}: {error}") from None


def _resolved(written: Mapping[NodeId, str], me: NodeId) -> dict[NodeId, Address]:
    """Looked up once, since a lookup at each datagram would block. One bad name stops only its own node."""
    addresses = {}
    for node, text in written.items():
        try:
            if text:
                addresses[node] = resolve(text)
        except BadInput as error:
            if node == me:
                raise
            log.warning("peer_unresolved", extra={"difference": f"{name_of(node)}: {error}"})
    return addresses
