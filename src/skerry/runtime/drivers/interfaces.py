"""A driver is a port that can also be listened to.

A node's loop waits until a driver's file descriptor is readable, then drains it. Drivers may share a
descriptor: all of them are then drained, the chassis's news before the dock. A conveyor and a chute only
answer calls, so their ports need nothing more.
"""

import time
from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

from skerry.model.ports import RADIO_GAP_S, Link, Radio

_T_co = TypeVar("_T_co", covariant=True)

Clock = Callable[[], float]
"""The node's monotonic clock, in seconds."""


def node_clock() -> float:
    """Linux's usual monotonic clock stands still in a suspend, which would stretch every lease and hold."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class Inbox(Protocol[_T_co]):
    def fileno(self) -> int: ...

    def drain(self) -> Sequence[_T_co]:
        """What has arrived since the last call, oldest first. Never blocks, and may be empty."""


class RadioInbox(Inbox[bytes], Protocol):
    """Its descriptor is readable only for frames that wake the node. `drain` gives the others too."""

    def rest_s(self, woken: bool, next_step_in_s: float) -> float:
        """Called after each step, and says for how long the loop is to ignore the descriptor. `woken` is
        true if the descriptor caused the step."""


class RadioDriver(Radio, RadioInbox, Protocol): ...


class LinkDriver(Link, Inbox[bytes], Protocol): ...


class Napping:
    """The part of a radio's driver that has the loop keep `RADIO_GAP_S` and the node's naps."""

    _nap_s = 0.0

    def nap(self, seconds: float) -> None:
        self._nap_s = seconds

    def rest_s(self, woken: bool, next_step_in_s: float) -> float:
        nap_s, self._nap_s = self._nap_s, 0.0
        return nap_s or (RADIO_GAP_S if woken else 0.0)
