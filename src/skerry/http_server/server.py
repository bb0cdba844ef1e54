"""Accepts connections, and bounds their number.

A connection counts from its accept, before any TLS handshake. When there are too many, one that has shown no
token makes room: the oldest, of the host that has the most. So a flood pushes out its own connections.
"""

import asyncio
import resource
import socket
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import uvicorn
from starlette.types import ASGIApp

from skerry.http_server.connection_limits import BoundedConnection

_CONNECTIONS = 512
_HANDSHAKES = 128  # of them; OpenSSL makes room for whatever length a hello announces, up to 128 kB
_ACCEPTED_AT_ONCE = 16
_OTHER_DESCRIPTORS = 32  # a station has about 22, and makes most of them anew when it restarts for a plan
_KERNEL_BUFFER_BYTES = 65_536  # for each connection and direction; Linux doubles it
_ACCEPT_AGAIN_S = 0.1
_UNACKNOWLEDGED_S = 75  # or a stream would outlive a dead cable by a quarter of an hour


def _most_connections() -> int:
    """Connections must never take the descriptors that the rest of the process needs."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    if limit == resource.RLIM_INFINITY:
        return _CONNECTIONS
    return max(1, min(_CONNECTIONS, limit - _OTHER_DESCRIPTORS - _ACCEPTED_AT_ONCE))


class HttpServer(uvicorn.Server):
    """Uvicorn as one task among others: it leaves signals and logging alone, and ends when cancelled."""

    def __init__(
        self,
        app: ASGIApp,
        listener: socket.socket,
        connection: Callable[..., BoundedConnection] = BoundedConnection,
        **options: Any,
    ) -> None:
        """`options` are those of `uvicorn.Config`."""
        config = uvicorn.Config(
            app,
            interface="asgi3",
            ws="none",
            lifespan="off",
            log_config=None,
            access_log=False,
            proxy_headers=False,
            server_header=False,
            **options,
        )
        super().__init__(config)
        self._listener = listener
        self._new_connection = connection
        self._connections: list[BoundedConnection] = []  # the oldest first
        self._most = _most_connections()
        # Connections inherit these. asyncio sets the first only on sockets that were made with IPPROTO_TCP,
        # and without it an answer's body waits 40 ms.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for buffer in (socket.SO_SNDBUF, socket.SO_RCVBUF):
            listener.setsockopt(socket.SOL_SOCKET, buffer, _KERNEL_BUFFER_BYTES)
        if hasattr(socket, "TCP_USER_TIMEOUT"):  # only Linux has it
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * _UNACKNOWLEDGED_S)

    async def serve_until_cancelled(self) -> None:
        self._listener.setblocking(False)
        self._listener.listen(self.config.backlog)
        try:
            await self.serve([])  # Uvicorn would accept thousands of connections before they could be counted
        finally:  # the process may live on at a new address, and no client is to wait on a dead connection
            await self.drop_connections()

    async def drop_connections(self) -> None:
        for connection in self._connections:
            connection.drop()
        await asyncio.sleep(0)  # their sockets are then closed

    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        yield

    async def main_loop(self) -> None:
        await asyncio.gather(self._tick(), self._accept())

    async def _tick(self) -> None:
        while not await self.on_tick(0):
            self._forget_closed()
            for connection in self._connections:
                connection.drop_if_late(connection.loop.time())
            await asyncio.sleep(1.0)

    async def _accept(self) -> None:
        while True:
            try:
                accepted = [await asyncio.get_running_loop().sock_accept(self._listener)]
            except OSError:  # descriptors or memory are short for now
                await asyncio.sleep(_ACCEPT_AGAIN_S)
                continue
            with suppress(OSError):
                while len(accepted) < _ACCEPTED_AT_ONCE:
                    accepted.append(self._listener.accept())
            await asyncio.gather(*(self._open(sock, address[0]) for sock, address in accepted))
            self._forget_closed()
            while len(in_handshake := [one for one in self._connections if not one.transport]) > _HANDSHAKES:
                self._make_room(in_handshake)
            while len(self._connections) > self._most:
                self._make_room(self._connections)
            await asyncio.sleep(0)  # the sockets of those that were dropped are then closed

    async def _open(self, sock: socket.socket, host: str) -> None:
        connection = self._new_connection(host, config=self.config, server_state=self.server_state)
        try:
            await connection.open(sock, self.config.ssl)
        except OSError:
            sock.close()
        else:
            self._connections.append(connection)

    def _forget_closed(self) -> None:
        self._connections = [one for one in self._connections if one in self.server_state.connections]

    def _make_room(self, among: list[BoundedConnection]) -> None:
        strangers = [one for one in among if not one.caller.has_token] or among[-1:]
        ((host, _),) = Counter(one.caller.host for one in strangers).most_common(1)
        oldest = next(one for one in strangers if one.caller.host == host)
        oldest.refuse(503, "there are too many connections")
        oldest.drop()
        self._connections.remove(oldest)
