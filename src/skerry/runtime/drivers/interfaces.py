"""A driver is a port of the hub that can also be listened to.

The shell waits until a driver's file descriptor is readable, then drains it. Drivers may share a
descriptor: all of them are then drained, the vehicle before the dock. The belt and the chute only answer
calls, so their ports need nothing more.
"""

from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

from skerry.model.ports import Link, Radio, Vehicle, VehicleState

_T_co = TypeVar("_T_co", covariant=True)

Clock = Callable[[], float]
"""The node's monotonic clock, in seconds."""


class Inbox(Protocol[_T_co]):
    def fileno(self) -> int: ...

    def drain(self) -> Sequence[_T_co]:
        """What has arrived since the last call, oldest first. Never blocks, and may be empty."""


class RadioInbox(Inbox[bytes], Protocol):
    """Its descriptor and `drain` are for urgent frames alone."""

    @property
    def rest_s(self) -> float:
        """How long to leave it alone after urgent frames: `RADIO_GAP_S`, or 0 if it keeps that gap itself."""

    def take_nap_s(self) -> float:
        """What the node has asked for with `Radio.nap` since the last call, or 0."""

    def drain_background(self) -> Sequence[bytes]:
        """Like `drain`, for the frames that wake nobody."""


class RadioDriver(Radio, RadioInbox, Protocol): ...


class LinkDriver(Link, Inbox[bytes], Protocol): ...


class VehicleDriver(Vehicle, Inbox[VehicleState], Protocol): ...


class Napping:
    """The part of a radio's driver that hands `Radio.nap` over to the loop."""

    _nap_s = 0.0

    def nap(self, seconds: float) -> None:
        self._nap_s = seconds

    def take_nap_s(self) -> float:
        nap_s, self._nap_s = self._nap_s, 0.0
        return nap_s
