"""An eject station as a process."""

from typing import Any, NoReturn

from skerry.eject import EjectNode
from skerry.runtime.drivers import deferred_sigterm
from skerry.runtime.drivers.interfaces import Clock, Inbox, LinkDriver, RadioInbox, node_clock
from skerry.runtime.event_loop import Feed, run_loop
from skerry.site_plan import PlanChanged

_CLOSE_S = 3.0


def run_eject(
    eject: EjectNode,
    *,
    dock: LinkDriver,
    wire: LinkDriver,
    radio: RadioInbox | None = None,
    sensor: Inbox[Any] | None = None,
    clock: Clock = node_clock,
) -> NoReturn:
    """Anything that comes from `sensor` has the node stepped, so that it asks whether its chute is full.

    That is also when it sees SIGTERM, since a signal's handler may run in the middle of a step.
    """

    def close_if_stopping(_: object, now: float) -> None:
        if deferred_sigterm.is_stopping() and eject.close(now):
            deferred_sigterm.has_tidied()

    feeds = [Feed(dock, eject.on_dock), Feed(wire, eject.on_wire)]
    if sensor is not None:
        feeds.insert(0, Feed(sensor, close_if_stopping))
        deferred_sigterm.tidy_first(_CLOSE_S)
    try:
        run_loop(eject, radio, feeds, clock)
    except PlanChanged:
        eject.close(clock())
        raise
