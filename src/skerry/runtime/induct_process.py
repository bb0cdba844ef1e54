"""An induct station as a process: its logic and its HTTP API in one thread."""

import asyncio
import time
from collections.abc import Callable, Sequence
from typing import NoReturn

from skerry.induct import InductConfig, InductNode
from skerry.model.errors import RunFailed
from skerry.model.node_names import NodeId
from skerry.model.ports import Belt, Disk, NodeContext
from skerry.model.strategy import Strategy
from skerry.runtime.api.app import build_app
from skerry.runtime.api.metrics import Metrics
from skerry.runtime.api.server import Api, serve
from skerry.runtime.async_station import AsyncStation
from skerry.runtime.drivers.interfaces import Clock, LinkDriver, RadioDriver
from skerry.runtime.event_loop import Feed

__all__ = ["Api", "run_induct"]


def run_induct(
    context: NodeContext,
    strategy: Strategy,
    config: InductConfig,
    api: Api,
    *,
    radio: RadioDriver,
    belt: Belt,
    dock: LinkDriver,
    wire: LinkDriver,
    disk: Disk,
    clock: Clock = time.monotonic,
    plugged: Callable[[], bool] = lambda: True,
    before_start: Callable[[], None] = lambda: None,
) -> NoReturn:
    """While `plugged()` is false the station is off the wired network, for stations and clients alike.

    Building the API takes a tenth of a second, in which the station would hear nothing. So it comes first,
    and then `before_start`, which may block. Only after that is any of the hardware touched.
    """
    context.recorder = metrics = Metrics(context, config)
    cable = _Cable(wire, plugged)

    async def main() -> None:
        async_station = AsyncStation(clock)
        app = build_app(async_station, context, strategy, config, metrics, api.tokens)
        before_start()
        station = InductNode(context, strategy.auctioneer(context, radio), belt, dock, cable, disk, config)
        async_station.start(station, radio, [Feed(dock, station.on_dock), Feed(cable, station.on_wire)])
        await asyncio.gather(async_station.failure, serve(app, api, plugged))

    asyncio.run(main())
    raise RunFailed("the station's HTTP server stopped")


class _Cable:
    def __init__(self, wire: LinkDriver, plugged: Callable[[], bool]) -> None:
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
