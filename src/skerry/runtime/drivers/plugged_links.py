"""A plugged-in dock link or radio, made into its port. It has only to send, and to be listened to.

Every link may lose datagrams, so one whose `send` fails has lost one. Any other error ends the process.
"""

import logging
from collections.abc import Sequence
from typing import Any

from skerry.model.node_names import NodeId
from skerry.runtime.drivers.interfaces import Napping

log = logging.getLogger(__name__)


class PluggedLink:
    def __init__(self, driver: Any) -> None:
        self._driver = driver
        self._is_down = False

    def fileno(self) -> int:
        return int(self._driver.fileno())

    def drain(self) -> Sequence[bytes]:
        return list(self._driver.drain())

    def send(self, *what: object, **named: object) -> None:
        was_down, self._is_down = self._is_down, False
        try:
            self._driver.send(*what, **named)
        except OSError as error:
            self._is_down = True
            if not was_down:
                log.warning("driver_failed", extra={"why": f"send: {error!r}"})


class PluggedRadio(PluggedLink, Napping):
    def __init__(self, driver: Any, mtu: int, kbit_s: float) -> None:
        super().__init__(driver)
        self.mtu = mtu
        self.kbit_s = kbit_s

    def sleep_through(self, digest: bytes) -> None:
        """A radio that can't do so wakes its node for every frame, which costs only processor time."""
        if sleep_through := getattr(self._driver, "sleep_through", None):
            sleep_through(digest)

    def answer_to(self, node: NodeId) -> None:
        """A radio that sleeps through frames should still wake for those that name this node as their callee.
        If it can't, a busy site's news is flooded from here, which costs only processor time."""
        if answer_to := getattr(self._driver, "answer_to", None):
            answer_to(node)
