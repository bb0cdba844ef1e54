"""An eject station as a process."""

import time
from typing import NoReturn

from skerry.eject import Eject, EjectRules
from skerry.hub.ports import Chute, Disk, Setting
from skerry.site.drivers import Clock, LineDriver
from skerry.site.loop import Feed, run_loop


def run_eject(
    setting: Setting,
    rules: EjectRules,
    *,
    chute: Chute,
    dock: LineDriver,
    wire: LineDriver,
    disk: Disk,
    clock: Clock = time.monotonic,
) -> NoReturn:
    eject = Eject(setting, chute, dock, wire, disk, rules)
    run_loop(eject, None, [Feed(dock, eject.on_dock), Feed(wire, eject.on_wire)], clock)
