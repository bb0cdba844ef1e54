"""A signed plan as one node uses it: the floor built, the addresses looked up, and the settings typed.

A node has one `ResolvedConfig` for as long as it runs. A new plan changes the context, the settings and
the tables in place, so whoever was given one of them sees the new values.
"""

import logging
import socket
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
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
_LOOK_UP_AGAIN_S = 1.0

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
        self.drivers_on_plan: list[Callable[[], None]] = []
        """Called once a new plan is in force, for the drivers that derive something from it."""
        self._dock_book, self._wire_book = AddressBook(me), AddressBook(me)
        self.docks, self.wires = self._dock_book.addresses, self._wire_book.addresses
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
        self._dock_book.fill({node: member.dock for node, member in members.items()})
        self._wire_book.fill({node: member.wire for node, member in members.items()})
        _refill(self.tokens, plan.tokens)
        context.handling_s, context.equipment = plan.settings.handling_s, plan.settings.equipment
        context.robots = plan.existing(Kind.ROBOT).keys()
        context.keyring, context.site_key = keyring, keyring.radio_key()
        self.exchange.use_keyring(keyring)
        context.floor.keep_fields(_FIELDS_KEPT)
        if kind_of(context.me) is Kind.ROBOT:  # a station needs fewer of the floor's tables, or none
            context.travel.prepare()

    def close(self) -> None:
        self._dock_book.close()
        self._wire_book.close()


class AddressBook:
    """The addresses of the nodes on one link. A lookup blocks, so each name is looked up once. A peer's name
    that fails is tried again by a thread, which adds it to `addresses` once it works."""

    def __init__(self, me: NodeId) -> None:
        self.addresses: dict[NodeId, Address] = {}
        self._me = me
        self._resolve = cache(resolve)  # a new plan looks up only what is new in it
        self._lock = threading.Lock()
        self._superseded = threading.Event()

    def fill(self, written: Mapping[NodeId, str]) -> None:
        self.close()
        found, failed = {}, {}
        for node, text in written.items():
            try:
                if text:
                    found[node] = self._resolve(text)
            except BadInput as error:
                if node == self._me:
                    raise
                failed[node] = text
                log.warning("peer_unresolved", extra={"difference": f"{name_of(node)}: {error}"})
        _refill(self.addresses, found)
        if failed:
            self._superseded = threading.Event()
            threading.Thread(target=self._retry, args=(failed, self._superseded), daemon=True).start()

    def close(self) -> None:
        """From now on no lookup that is under way changes `addresses`."""
        with self._lock:
            self._superseded.set()

    def _retry(self, failed: dict[NodeId, str], superseded: threading.Event) -> None:
        while failed and not superseded.wait(_LOOK_UP_AGAIN_S):
            for node, text in list(failed.items()):
                with suppress(BadInput):
                    address = self._resolve(text)
                    with self._lock:
                        if superseded.is_set():
                            return
                        self.addresses[node] = address
                    del failed[node]
                    log.info("peer_resolved", extra={"peer": name_of(node)})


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
