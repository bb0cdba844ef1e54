"""An induct station as a process: its logic and its HTTP API in one thread."""

import asyncio
import time
from collections.abc import Callable, Sequence
from typing import NoReturn

from skerry.hub.errors import RunFailed
from skerry.hub.names import NodeId
from skerry.hub.ports import Belt, Disk, Setting
from skerry.hub.strategy import Strategy
from skerry.induct import Induct, InductRules
from skerry.site.api.app import build_app
from skerry.site.api.metrics import Metrics
from skerry.site.api.server import Api, serve
from skerry.site.clerk import Clerk
from skerry.site.drivers import Clock, LineDriver, RadioDriver
from skerry.site.loop import Feed

__all__ = ["Api", "run_induct"]


def run_induct(
    setting: Setting,
    strategy: Strategy,
    rules: InductRules,
    api: Api,
    *,
    radio: RadioDriver,
    belt: Belt,
    dock: LineDriver,
    wire: LineDriver,
    disk: Disk,
    clock: Clock = time.monotonic,
    plugged: Callable[[], bool] = lambda: True,
    before_start: Callable[[], None] = lambda: None,
) -> NoReturn:
    """While `plugged()` is false the station is off the wired network, for stations and clients alike.

    Building the API takes a tenth of a second, in which the station would hear nothing. So it comes first,
    and then `before_start`, which may block. Only after that is any of the hardware touched.
    """
    setting.recorder = metrics = Metrics(setting, rules)
    cable = _Cable(wire, plugged)

    async def main() -> None:
        clerk = Clerk(clock)
        app = build_app(clerk, setting, strategy, rules, metrics, api.tokens)
        before_start()
        station = Induct(setting, strategy.desk(setting, radio), belt, dock, cable, disk, rules)
        clerk.start(station, radio, [Feed(dock, station.on_dock), Feed(cable, station.on_wire)])
        await asyncio.gather(clerk.failure, serve(app, api, plugged))

    asyncio.run(main())
    raise RunFailed("the station's HTTP server stopped")


class _Cable:
    def __init__(self, wire: LineDriver, plugged: Callable[[], bool]) -> None:
        self._wire = wire
        self._plugged = plugged

    def fileno(self) -> int:
        return self._wire.fileno()

    def drain(self) -> Sequence[bytes]:
        messages = self._wire.drain()
        return messages if self._plugged() else ()

    def send(self, to: NodeId, message: bytes) -> None:
        if self._plugged():
            self._wire.send(to, message)
