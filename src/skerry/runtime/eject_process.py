"""An eject station as a process."""

from typing import Any, NoReturn

from skerry.eject import EjectNode
from skerry.runtime.drivers.interfaces import Clock, Inbox, LinkDriver, node_clock
from skerry.runtime.event_loop import Feed, run_loop


def run_eject(
    eject: EjectNode,
    *,
    dock: LinkDriver,
    wire: LinkDriver,
    sensor: Inbox[Any] | None = None,
    clock: Clock = node_clock,
) -> NoReturn:
    """Anything that comes from `sensor` has the node stepped, so that it asks whether its chute is full."""
    feeds = [Feed(dock, eject.on_dock), Feed(wire, eject.on_wire)]
    run_loop(eject, None, feeds if sensor is None else [Feed(sensor, lambda *_: None), *feeds], clock)
