"""What a client can make an induct station's HTTP server hold: connections, requests sent ahead of their
answers, the size of a request's head, and the time to send a request. Each has a bound.
"""

import asyncio
from http import HTTPStatus

from starlette.types import ASGIApp, Message
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from skerry.http_server import problem
from skerry.runtime.api.middleware import WARM_UP

HEAD_BYTES = 16_384
_PIECE_BYTES = 512
_CONNECTIONS = 512
_PIPELINED = 32
_REQUEST_S = 10.0


class BoundedConnection(HttpToolsProtocol):
    """One client's connection, which is refused or dropped as soon as it passes a bound."""

    _head_bytes: int | None = 0  # None while a body is being read
    _patience: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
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


async def warm_up(app: ASGIApp) -> None:
    """The framework builds much on first use. Two requests that change nothing pay for that now."""

    async def receive() -> Message:
        return {"type": "http.request", "body": b"{}"}

    async def send(_: Message) -> None:
        pass

    for method, path in (("POST", "/v1/tasks"), ("GET", "/v1/station")):
        request = {"method": method, "path": path, "query_string": b"", "headers": []}
        scope = {"type": "http", WARM_UP: 1, **request}
        await app(scope, receive, send)
