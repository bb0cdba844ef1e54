"""The addresses that a plan gives the nodes, looked up."""

import logging
import socket
import threading
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from typing import TYPE_CHECKING

from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import Kind, NodeId, name_of
from skerry.runtime.config_files import address_of
from skerry.runtime.drivers.udp_link import Address

if TYPE_CHECKING:  # an operator's command needs `resolve`, and none of the nodes' logic
    from skerry.runtime.assembly import Assembly

log = logging.getLogger(__name__)

_LOOK_UP_AGAIN_S = 1.0


class SiteAddresses:
    """Every node's dock link and wire, by the plan in force. A new plan changes both tables in place."""

    def __init__(self, assembly: "Assembly") -> None:
        self._assembly = assembly
        self._dock_book, self._wire_book = AddressBook(assembly.context.me), AddressBook(assembly.context.me)
        self.docks, self.wires = self._dock_book.addresses, self._wire_book.addresses
        self._fill()
        assembly.on_plan.append(self._fill)

    def close(self) -> None:
        self._dock_book.close()
        self._wire_book.close()

    def _fill(self) -> None:
        members = self._assembly.signed.plan.existing(*Kind)
        self._dock_book.fill({node: member.dock for node, member in members.items()})
        self._wire_book.fill({node: member.wire for node, member in members.items()})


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
        self.addresses.clear()
        self.addresses.update(found)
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


def resolve(text: str) -> Address:
    host, port = address_of(text)
    with as_bad_input(f"can't resolve {host}", OSError, UnicodeError):
        return socket.gethostbyname(host), port
