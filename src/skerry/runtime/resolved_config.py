"""A signed plan as one node uses it: the floor built, the addresses looked up, and the settings typed.

A node has one `ResolvedConfig` for as long as it runs. A new plan changes the context, the settings and
the tables in place, so whoever was given one of them sees the new values.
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

from skerry.eject import EjectConfig
from skerry.induct import InductConfig
from skerry.model.api_tokens import ApiToken
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry.model.ports import NodeContext
from skerry.robot import RobotConfig
from skerry.runtime.config_files import address_of, blaming, convert
from skerry.runtime.drivers.udp_link import Address
from skerry.runtime.logs import LogRecorder
from skerry.site_plan import NodeKeyring, PlanExchange, Settings, SignedPlan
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
        self.robot_config, self.induct_config, self.eject_config = config_of(settings, plan.hosts(), source)
        self.exchange = PlanExchange(me, signed, recorder, SystemRandom(), self._adopt)
        self.context = NodeContext(
            me, plan.floor(), 0.0, b"", SystemRandom(), time.time, recorder, plan_port=self.exchange
        )
        self._configure(keyring)

    def _adopt(self, fetched: SignedPlan) -> None:
        began, plan, context = time.monotonic(), fetched.plan, self.context
        keyring = self._prepare(self.signed, fetched)
        if plan.floor_key() != self.signed.plan.floor_key():
            floor = plan.floor()
            floor.take_tables_of(context.floor)
            context.floor = floor
        in_use = (self.robot_config, self.induct_config, self.eject_config)
        for config, new in zip(in_use, config_of(plan.settings, plan.hosts(), self._source), strict=True):
            _overwrite(config, new)
        self.signed = fetched
        self._configure(keyring)
        for on_plan in self.drivers_on_plan:
            on_plan()
        took_s = round(time.monotonic() - began, 3)
        log.info("plan_changed", extra={"plan_version": plan.version, "took_s": took_s})

    def _configure(self, keyring: NodeKeyring) -> None:
        plan, context = self.signed.plan, self.context
        members = plan.existing(*Kind)
        _refill(self.docks, self._resolved({node: member.dock for node, member in members.items()}))
        _refill(self.wires, self._resolved({node: member.wire for node, member in members.items()}))
        _refill(self.tokens, plan.tokens)
        context.handling_s, context.equipment = plan.settings.handling_s, plan.settings.equipment
        context.robots = plan.existing(Kind.ROBOT).keys()
        context.keyring, context.site_key = keyring, keyring.radio_key()
        self.exchange.use_keyring(keyring)
        context.floor.keep_fields(_FIELDS_KEPT)
        if kind_of(context.me) is Kind.ROBOT:  # a station needs fewer of the floor's tables, or none
            context.travel.prepare()

    def _resolved(self, written: Mapping[NodeId, str]) -> dict[NodeId, Address]:
        """Looked up once, since a lookup for each datagram blocks. A bad name stops only its own node."""
        addresses = {}
        for node, text in written.items():
            try:
                if text:
                    addresses[node] = self._resolve(text)
            except BadInput as error:
                if node == self.context.me:
                    raise
                log.warning("peer_unresolved", extra={"difference": f"{name_of(node)}: {error}"})
        return addresses


def config_of(
    settings: Settings, hosts: Mapping[NodeId, str], source: Path
) -> tuple[RobotConfig, InductConfig, EjectConfig]:
    stations = {"hosts": hosts}
    return (
        convert(settings.robot, RobotConfig, source, "robot"),
        convert({**settings.induct, **stations}, InductConfig, source, "induct"),
        convert({**settings.eject, **stations}, EjectConfig, source, "eject"),
    )


def resolve(text: str) -> Address:
    host, port = address_of(text)
    with as_bad_input(f"can't resolve {host}", OSError, UnicodeError):
        return socket.gethostbyname(host), port


def _refill(table: dict[K, V], entries: Mapping[K, V]) -> None:
    table.clear()
    table.update(entries)


def _overwrite(config: Struct, new: Struct) -> None:
    for field in config.__struct_fields__:
        setattr(config, field, getattr(new, field))
