"""Gives the fleet its orders, and finds out which robots have heard them."""

import time
from collections.abc import Callable, Collection, Sequence
from urllib.parse import quote

from msgspec import Struct

from skerry.client.alarms import some_of
from skerry.client.replies import Refused, Unknown
from skerry.client.site_problems import Robot
from skerry.client.status_poller import StatusPoller
from skerry.client.transport import Transport
from skerry.model.errors import BadInput

HEARD_WITHIN_S = 10.0
"""A robot that has heard an order has nearly always reported that by then."""
_ASK_AGAIN_S = 0.5


class Heard(Struct, frozen=True):
    """Which robots have reported, since an order was saved, that they follow it."""

    heard: list[str]
    unheard: list[str]  # they may be off or out of range, or only their reports may be late


def pause_path(place: str | None) -> str:
    if place is None:
        return "/v1/fleet/pause"
    if not place.strip(".") or "/" in place:
        raise BadInput(f"{place!r:.80}: expected the name of one of the plan's places")
    return f"/v1/places/{quote(place, safe='', errors='surrogatepass')}/pause"


def one_by_one(robots: Sequence[str], order: Callable[[str], object]) -> None:
    """`Refused` means that nothing has changed. So a refusal of any robot but the first raises `Unknown`."""
    for done, robot in enumerate(robots):
        try:
            order(robot)
        except Refused as refusal:
            if not done:
                raise
            raise Unknown(f"it was done only for {some_of(robots[:done])}. {robot} got {refusal}") from None


def who_has_heard(
    transport: Transport,
    robots: Collection[str] | None,
    wait_s: float,
    clock: Callable[[], float] = time.monotonic,
    sleep: Callable[[float], None] = time.sleep,
) -> Heard:
    """Call it once an order is saved. It waits until these robots, or all, have reported, or for `wait_s`.

    An earlier report proves nothing: a robot that last reported no order may have heard a pause since.
    """
    poller, saved_at = StatusPoller(transport, clock), clock()

    def has_heard(robot: Robot) -> bool:
        return not robot.lacks_orders and robot.age_s is not None and robot.age_s <= clock() - saved_at

    while True:
        poller.ask_all()
        asked = [robot for robot in poller.status().robots if robots is None or robot.name in robots]
        heard = Heard([], [])
        for robot in asked:
            (heard.heard if has_heard(robot) else heard.unheard).append(robot.name)
        if (asked and not heard.unheard) or clock() >= saved_at + wait_s:
            if poller.floor is None:
                raise Unknown("the order is saved, but no station says which robots have heard it")
            return heard
        sleep(_ASK_AGAIN_S)
