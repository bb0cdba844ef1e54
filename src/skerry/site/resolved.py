"""A signed plan as one node uses it: the floor built, the addresses looked up, and the rules typed.

A node has one `ResolvedConfig` for as long as it runs. A new plan changes the setting, the rules and the
tables in place, so whoever was given one of them sees the new values.
"""

import logging
import socket
import time
from collections.abc import Callable, Mapping
from functools import cache
from pathlib import Path
from random import SystemRandom
from typing import TypeVar

from msgspec import Struct

from skerry.eject import EjectRules
from skerry.hub.access import ApiToken
from skerry.hub.errors import BadInput
from skerry.hub.names import Kind, NodeId, kind_of, name_of
from skerry.hub.ports import Setting
from skerry.induct import InductRules
from skerry.plan import NodeKeyring, PlanExchange, Settings, SignedPlan
from skerry.robot import RobotRules
from skerry.site.config import address_of, blaming, convert
from skerry.site.logs import LogRecorder
from skerry.site.udp import Address
from skerry.strategies import strategy_named

log = logging.getLogger(__name__)

_FIELDS_KEPT = 4

K = TypeVar("K")
V = TypeVar("V")


class ResolvedConfig:
    """`source` is the plan's file, for error messages. `prepare` is given each plan that is to be adopted.
    It writes that to the disk and gives the node's keys under it, or else raises."""

    def __init__(
        self,
        signed: SignedPlan,
        source: Path,
        me: NodeId,
        keyring: NodeKeyring,
        prepare: Callable[[SignedPlan, SignedPlan], NodeKeyring],
    ) -> None:
        plan, settings, recorder = signed.plan, signed.plan.settings, LogRecorder()
        self.signed = signed
        self._source = source
        self._prepare = prepare
        self._resolve = cache(resolve)  # a lookup blocks, so a new plan looks up only what is new in it
        self.drivers_on_plan: list[Callable[[], None]] = []
        """Called once a new plan is in force, for the drivers that derive something from it."""
        self.docks: dict[NodeId, Address] = {}
        self.wires: dict[NodeId, Address] = {}
        self.tokens: dict[str, ApiToken] = {}
        with blaming(source, "strategy"):
            self.strategy = strategy_named(settings.strategy)
        self.robot_rules, self.induct_rules, self.eject_rules = rules_of(settings, plan.hosts(), source)
        self.exchange = PlanExchange(me, signed, recorder, SystemRandom(), self._adopt)
        self.setting = Setting(
            me, plan.floor(), 0.0, b"", SystemRandom(), time.time, recorder, membership=self.exchange
        )
        self._configure(keyring)

    def _adopt(self, fetched: SignedPlan) -> None:
        began, plan, setting = time.monotonic(), fetched.plan, self.setting
        keyring = self._prepare(self.signed, fetched)
        if plan.floor_key() != self.signed.plan.floor_key():
            floor = plan.floor()
            floor.take_tables_of(setting.floor)
            setting.floor = floor
        in_use = (self.robot_rules, self.induct_rules, self.eject_rules)
        for rules, new in zip(in_use, rules_of(plan.settings, plan.hosts(), self._source), strict=True):
            _overwrite(rules, new)
        self.signed = fetched
        self._configure(keyring)
        for on_plan in self.drivers_on_plan:
            on_plan()
        took_s = round(time.monotonic() - began, 3)
        log.info("plan_changed", extra={"plan_version": plan.version, "took_s": took_s})

    def _configure(self, keyring: NodeKeyring) -> None:
        plan, setting = self.signed.plan, self.setting
        members = plan.existing(*Kind)
        _refill(self.docks, self._resolved({node: member.dock for node, member in members.items()}))
        _refill(self.wires, self._resolved({node: member.wire for node, member in members.items()}))
        _refill(self.tokens, plan.tokens)
        setting.handling_s, setting.equipment = plan.settings.handling_s, plan.settings.equipment
        setting.robots = plan.existing(Kind.ROBOT).keys()
        setting.keyring, setting.site_key = keyring, keyring.radio_key()
        setting.floor.keep_fields(_FIELDS_KEPT)
        if kind_of(setting.me) is Kind.ROBOT:  # a station needs fewer of the floor's tables, or none
            setting.travel.prepare()

    def _resolved(self, written: Mapping[NodeId, str]) -> dict[NodeId, Address]:
        """Looked up once, since a lookup for each datagram blocks. A bad name stops only its own node."""
        addresses = {}
        for node, text in written.items():
            try:
                if text:
                    addresses[node] = self._resolve(text)
            except BadInput as error:
                if node == self.setting.me:
                    raise
                log.warning("peer_unresolved", extra={"difference": f"{name_of(node)}: {error}"})
        return addresses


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


def _refill(table: dict[K, V], entries: Mapping[K, V]) -> None:
    table.clear()
    table.update(entries)


def _overwrite(rules: Struct, new: Struct) -> None:
    for field in rules.__struct_fields__:
        setattr(rules, field, getattr(new, field))
