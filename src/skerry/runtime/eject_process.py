"""An eject station as a process."""

from typing import NoReturn

from skerry.eject import EjectNode
from skerry.runtime.drivers.interfaces import Clock, LinkDriver, node_clock
from skerry.runtime.event_loop import Feed, run_loop


def run_eject(eject: EjectNode, *, dock: LinkDriver, wire: LinkDriver, clock: Clock = node_clock) -> NoReturn:
    run_loop(eject, None, [Feed(dock, eject.on_dock), Feed(wire, eject.on_wire)], clock)
