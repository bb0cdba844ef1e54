"""Uvicorn, fitted to a node: it shares the async station's thread, leaves signals alone, and bounds what a
client can hold: connections, requests sent ahead of their answers, and a request's head and the time to send
it."""

import asyncio
import socket
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path

import uvicorn
from starlette.types import ASGIApp, Message, Receive, Scope, Send
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from skerry.model.api_tokens import ApiToken
from skerry.runtime.api.errors import problem
from skerry.runtime.api.middleware import WARM_UP

HEAD_BYTES = 16_384
_PIECE_BYTES = 512
_CONNECTIONS = 512
_PIPELINED = 32
_REQUEST_S = 10.0
_KEEP_ALIVE_S = 75  # longer than clients' pools keep a connection, so that it is they who close it


@dataclass(frozen=True, slots=True)
class Api:
    listener: socket.socket  # bound
    tokens: Mapping[str, ApiToken]  # by name
    certificate: Path | None = None  # with `private_key`, both PEM: TLS
    private_key: Path | None = None


async def serve(app: ASGIApp, api: Api, plugged: Callable[[], bool]) -> None:
    class Connection(_Connection):
        def data_received(self, data: bytes | memoryview) -> None:
            if plugged():
                super().data_received(data)
            else:
                self.transport.abort()

    class Server(uvicorn.Server):
        @contextmanager
        def capture_signals(self) -> Iterator[None]:
            yield

        async def main_loop(self) -> None:
            """Uvicorn's own wakes ten times a second, for what it needs to do once a second."""
            while not await self.on_tick(0):
                await asyncio.sleep(1.0)
                if not plugged():
                    drop_connections()

    def drop_connections() -> None:
        for connection in list(server.server_state.connections):
            connection.transport.abort()

    async def app_on_cable(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_if_plugged(message: Message) -> None:
            if not plugged():
                drop_connections()
                await asyncio.sleep(0)  # Uvicorn then knows that the client has gone, and writes nothing
            await send(message)

        try:
            await app(scope, receive, send_if_plugged)
        except asyncio.CancelledError:  # the incarnation is ending, and Uvicorn would answer 500
            drop_connections()
            await asyncio.sleep(0)

    config = uvicorn.Config(
        app_on_cable,
        http=Connection,
        ws="none",
        lifespan="off",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=_KEEP_ALIVE_S,
        ssl_certfile=api.certificate,
        ssl_keyfile=api.private_key,
    )
    await _warm_up(app)
    server = Server(config)
    try:
        await server.serve([api.listener])
    finally:  # the process may live on at a new address, and no client is to wait on a dead connection
        drop_connections()


class _Connection(HttpToolsProtocol):
    _head_bytes: int | None = 0  # None while a body is being read
    _patience: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        # asyncio does this only for sockets made with IPPROTO_TCP. Without it an answer's body waits 40 ms.
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if len(self.connections) > _CONNECTIONS:
            self._refuse(503, "the station has too many connections")
        else:
            self._await_request()

    def connection_lost(self, exc: Exception | None) -> None:
        self._stop_waiting()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        # In pieces, since the parser doesn't say where in a piece one request ends and the next begins.
        for start in range(0, len(data), _PIECE_BYTES):
            if self.transport.is_closing():
                return
            self._await_request()
            piece = data[start : start + _PIECE_BYTES]
            if self._head_bytes is not None:
                self._head_bytes += len(piece)
            super().data_received(piece)
            if (self._head_bytes or 0) >= HEAD_BYTES:
                self._refuse(431, f"a request's head may have {HEAD_BYTES} bytes at most")
            elif len(self.pipeline) > _PIPELINED:  # Uvicorn reads on after every answer, however many wait
                self.transport.abort()

    def on_headers_complete(self) -> None:
        self._head_bytes = None
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self._head_bytes = 0
        self._stop_waiting()
        super().on_message_complete()

    def send_400_response(self, msg: str) -> None:
        self._refuse(400, msg)

    def _await_request(self) -> None:
        self._patience = self._patience or self.loop.call_later(_REQUEST_S, self.transport.abort)

    def _stop_waiting(self) -> None:
        if self._patience:
            self._patience.cancel()
            self._patience = None

    def _refuse(self, status: int, detail: str) -> None:
        answer = problem(status, detail, {"Connection": "close"})
        lines = [f"HTTP/1.1 {status} {HTTPStatus(status).phrase}".encode()]
        lines += [b": ".join(header) for header in answer.raw_headers]
        self.transport.write(b"\r\n".join([*lines, b"", answer.body]))
        self.transport.close()


async def _warm_up(app: ASGIApp) -> None:
    """The framework builds much on first use. Two requests that change nothing pay for that now."""

    async def receive() -> Message:
        return {"type": "http.request", "body": b"{}"}

    async def send(_: Message) -> None:
        pass

    for method, path in (("POST", "/v1/tasks"), ("GET", "/v1/station")):
        scope = {
            "type": "http",
            "method": method,
            "path": path,
            "query_string": b"",
            "headers": [],
            WARM_UP: 1,
        }
        await app(scope, receive, send)
