"""An induct station's network cable, which a fault can unplug.

While `plugged()` is false, the station is off the wired network, for other stations and for clients alike.
"""

import socket
from collections.abc import Callable, Sequence

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from skerry.http_server import BoundedConnection, HttpServer
from skerry.model.node_names import NodeId
from skerry.runtime.drivers.interfaces import LinkDriver


class UnpluggableWire:
    """Loses every datagram while the cable is out."""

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


class UnpluggableServer(HttpServer):
    """Drops its connections while the cable is out, so that no request arrives and no answer leaves."""

    def __init__(self, app: ASGIApp, listener: socket.socket, plugged: Callable[[], bool]) -> None:
        class Connection(BoundedConnection):
            def data_received(self, data: bytes | memoryview) -> None:
                if plugged():
                    super().data_received(data)
                else:
                    self.transport.abort()

        async def app_on_cable(scope: Scope, receive: Receive, send: Send) -> None:
            async def send_if_plugged(message: Message) -> None:
                await self._drop_if_unplugged()
                await send(message)

            await app(scope, receive, send_if_plugged)

        super().__init__(app_on_cable, listener, Connection)
        self._plugged = plugged

    async def on_tick(self, counter: int) -> bool:
        await self._drop_if_unplugged()
        return await super().on_tick(counter)

    async def _drop_if_unplugged(self) -> None:
        if self.server_state.connections and not self._plugged():
            await self.drop_connections()
