"""An eject station as a process."""

from typing import NoReturn

from skerry.eject import EjectConfig, EjectNode
from skerry.model.ports import Chute, Disk, NodeContext
from skerry.runtime.drivers.interfaces import Clock, LinkDriver, node_clock
from skerry.runtime.event_loop import Feed, run_loop


def run_eject(
    context: NodeContext,
    config: EjectConfig,
    *,
    chute: Chute,
    dock: LinkDriver,
    wire: LinkDriver,
    disk: Disk,
    clock: Clock = node_clock,
) -> NoReturn:
    eject = EjectNode(context, chute, dock, wire, disk, config)
    run_loop(eject, None, [Feed(dock, eject.on_dock), Feed(wire, eject.on_wire)], clock)
