"""What every HTTP server of Skerry shares: FastAPI under Uvicorn, and errors as RFC 9457 problems.

An induct station's API, the console, and the test bed's dashboard and control endpoint are built on this.
"""

import asyncio
import json
import socket
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from http import HTTPStatus
from typing import Any

import uvicorn
from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect
from starlette.types import ASGIApp, Receive, Scope, Send

from skerry.model.errors import BadInput

PROBLEM_MEDIA_TYPE = "application/problem+json"
PROBLEM_HEADERS = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "3"},  # about the time in which a dock frees one place on the belt
    503: {"Retry-After": "1"},
}

_DETAIL_CHARS = 500
_BODY_BYTES = 1 << 20
_KEEP_ALIVE_S = 75  # longer than clients' pools keep a connection, so that it is they who close it


def problem(status: int, detail: str, headers: Mapping[str, str] | None = None) -> Response:
    title = HTTPStatus(status).phrase
    body = {"type": "about:blank", "title": title, "status": status, "detail": detail[:_DETAIL_CHARS]}
    headers = {**PROBLEM_HEADERS.get(status, {}), **(headers or {})}
    return Response(json.dumps(body), status, headers, PROBLEM_MEDIA_TYPE)


def new_app(**options: Any) -> FastAPI:
    """An application that turns an `HTTPException` or bad input into a problem. `options` are FastAPI's."""
    errors = (HTTPException, RequestValidationError, BadInput, ClientDisconnect)
    return FastAPI(
        docs_url=None,  # both viewers of the OpenAPI document load from a CDN
        redoc_url=None,
        redirect_slashes=False,
        exception_handlers=dict.fromkeys(errors, _as_problem),
        **options,
    )


async def read_body(request: Request) -> bytes:
    """Unlike `request.body()`, this bounds what a client can make the server hold."""
    body = b""
    async for chunk in request.stream():
        if len(body := body + chunk) > _BODY_BYTES:
            raise HTTPException(413, f"a body may have {_BODY_BYTES} bytes at most")
    return body


class HttpServer(uvicorn.Server):
    """Uvicorn as one task among others: it leaves signals and logging alone, and ends when cancelled."""

    def __init__(self, app: ASGIApp, listener: socket.socket, **options: Any) -> None:
        """`options` are those of `uvicorn.Config`."""
        config = uvicorn.Config(
            self._answer,
            interface="asgi3",
            ws="none",
            lifespan="off",
            log_config=None,
            access_log=False,
            proxy_headers=False,
            server_header=False,
            timeout_keep_alive=_KEEP_ALIVE_S,
            **options,
        )
        super().__init__(config)
        self._app = app
        self._listener = listener
        # Connections inherit this. asyncio sets it only on sockets that were made with IPPROTO_TCP, and
        # without it an answer's body waits 40 ms.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    async def serve_until_cancelled(self) -> None:
        try:
            await self.serve([self._listener])
        finally:  # the process may live on at a new address, and no client is to wait on a dead connection
            await self.drop_connections()

    async def drop_connections(self) -> None:
        for connection in list(self.server_state.connections):
            connection.transport.abort()
        await asyncio.sleep(0)  # Uvicorn then knows that the clients have gone, and writes nothing more

    @contextmanager
    def capture_signals(self) -> Iterator[None]:
        yield

    async def main_loop(self) -> None:
        """Uvicorn's own wakes ten times a second, for what it needs to do once a second."""
        while not await self.on_tick(0):
            await asyncio.sleep(1.0)

    async def _answer(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            await self._app(scope, receive, send)
        except asyncio.CancelledError:  # the event loop is ending, and Uvicorn would answer 500
            await self.drop_connections()


async def _as_problem(_: Request, error: Exception) -> Response:
    if isinstance(error, HTTPException):
        # The framework calls a body that isn't UTF-8 a 400. To a client it is bad input like any other.
        return problem(422 if error.status_code == 400 else error.status_code, error.detail, error.headers)
    if isinstance(error, RequestValidationError):
        faults = (f"{'.'.join(map(str, fault['loc']))}: {fault['msg']}" for fault in error.errors())
        return problem(422, "; ".join(faults))
    return problem(422, str(error))
