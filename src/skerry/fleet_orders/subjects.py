"""Each order has a *subject*: the fleet, a place or a robot. Only the latest state of each subject counts.

The fleet or a place is paused while its state is `DRAINED`. A robot that has been sent to a place is
drained, and its state also names the *spot* on which it is to park.
"""

from collections.abc import Iterable
from zlib import crc32

from skerry.model.ledger_rows import FIRST_PLACE, NO_SPOT, ServiceMode, ServiceState

FLEET = FIRST_PLACE
"""The subject of the place that has no name."""


def subject_of(place: str) -> int:
    """It depends on the name alone, so a plan can add and remove other places."""
    return FIRST_PLACE | crc32(place.encode()) >> 1


def is_about_a_place(state: ServiceState) -> bool:
    return state.node >= FIRST_PLACE


def is_in_force(state: ServiceState) -> bool:
    return state.service is ServiceMode.DRAINED and (is_about_a_place(state) or state.spot != NO_SPOT)


def digest_of(orders: Iterable[ServiceState]) -> int:
    """Two bytes by which a robot's report says which orders it follows. 0 stands for none."""
    named = sorted((order.node, order.version) for order in orders)
    return 1 + crc32(repr(named).encode()) % 0xFFFF if named else 0
