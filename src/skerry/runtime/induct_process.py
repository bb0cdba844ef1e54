"""An induct station as a process: its logic and its HTTP API in one thread."""

import asyncio
import time
from collections.abc import Mapping
from typing import NoReturn

from skerry.http_server import HttpServer
from skerry.induct import InductConfig, InductNode
from skerry.model.api_tokens import ApiToken
from skerry.model.errors import RunFailed
from skerry.model.ports import Belt, Disk, NodeContext
from skerry.model.strategy import Strategy
from skerry.runtime.api.app import build_app
from skerry.runtime.api.backend import Backend
from skerry.runtime.api.connection_limits import warm_up
from skerry.runtime.api.metrics import Metrics
from skerry.runtime.async_station import AsyncStation
from skerry.runtime.drivers.interfaces import Clock, LinkDriver, RadioDriver
from skerry.runtime.event_loop import Feed


class InductProcess:
    """Builds the API first and starts the station afterwards, since building takes a tenth of a second, in
    which a running station would hear nothing."""

    def __init__(
        self,
        context: NodeContext,
        strategy: Strategy,
        config: InductConfig,
        tokens: Mapping[str, ApiToken],
        clock: Clock = time.monotonic,
    ) -> None:
        context.recorder = metrics = Metrics(context, config)
        self._backend = Backend(AsyncStation(clock), context, strategy, config)
        self.app = build_app(self._backend, metrics, tokens)

    def run(
        self,
        server: HttpServer,
        *,
        radio: RadioDriver,
        belt: Belt,
        dock: LinkDriver,
        wire: LinkDriver,
        disk: Disk,
    ) -> NoReturn:
        """`server` is to serve `app`."""
        backend, context = self._backend, self._backend.context

        async def main() -> None:
            auctioneer = backend.strategy.auctioneer(context, radio)
            station = InductNode(context, auctioneer, belt, dock, wire, disk, backend.config)
            backend.runner.start(station, radio, [Feed(dock, station.on_dock), Feed(wire, station.on_wire)])
            await warm_up(self.app)
            await asyncio.gather(backend.runner.failure, server.serve_until_cancelled())

        asyncio.run(main())
        raise RunFailed("the station's HTTP server stopped")
