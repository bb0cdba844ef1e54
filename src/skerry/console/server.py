"""The page's HTTP side: its files, and what a `PageSource` has to show."""

import asyncio
import math
import signal
import socket
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

import msgspec
from fastapi import APIRouter, Depends, FastAPI, Request, Response

from skerry.console.page_model import LISTED, NotYet, PageSource
from skerry.http_server import HttpServer, new_app, problem

# They are kept in memory, since an open file for each connection would double the descriptors.
_FILES = {path.name: path.read_bytes() for path in Path(__file__).with_name("static").iterdir()}
_MEDIA_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
_POLL_S = 0.1
_HOLD_S = 5.0  # how long a request waits for the next frame
_NEWEST = 6  # parcels that are shown while nothing is searched for
_HEADERS = [
    ("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"),
    ("Cache-Control", "no-cache"),
]

_router = APIRouter()


def run(app: FastAPI, listener: socket.socket) -> None:
    """Serves until SIGINT or SIGTERM."""

    async def main() -> None:
        serving = asyncio.create_task(HttpServer(app, listener, headers=_HEADERS).serve_until_cancelled())
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
        with suppress(asyncio.CancelledError):
            await serving

    asyncio.run(main())


def page_application(source: PageSource, **options: Any) -> FastAPI:
    """`options` are FastAPI's."""
    app = new_app(**options)
    app.state.source = source
    app.add_exception_handler(NotYet, _say_why_not_yet)
    app.include_router(_router)
    return app


def as_json(body: object) -> Response:
    return Response(msgspec.json.encode(body), media_type="application/json")


async def _say_why_not_yet(_: Request, why: Exception) -> Response:
    return problem(503, str(why))


async def _source_of(request: Request) -> PageSource:
    source: PageSource = request.app.state.source
    return source


_Source = Annotated[PageSource, Depends(_source_of)]


@_router.get("/")
async def _page() -> Response:
    return await _file("index.html")


@_router.get("/static/{name}")
async def _file(name: str) -> Response:
    if name not in _FILES:
        return problem(404, "no such file")
    return Response(_FILES[name], media_type=_MEDIA_TYPES.get(Path(name).suffix))


@_router.get("/api/floor")
async def _floor(source: _Source) -> Response:
    return as_json(source.layout())


@_router.get("/api/frame")
async def _frame(source: _Source, t: float = math.inf, after: float = -math.inf) -> Response:
    """The frame at `t`, or else the latest, once there is one `after` that time."""
    deadline = time.monotonic() + _HOLD_S
    while source.latest_t() <= after and time.monotonic() < deadline:
        await asyncio.sleep(_POLL_S)
    return as_json({"frame": source.frame(t)})


@_router.get("/api/status")
async def _status(source: _Source, t: float = math.inf) -> Response:
    return as_json(await source.status(t))


@_router.get("/api/parcels")
async def _parcels(source: _Source, search: str = "", t: float = math.inf) -> Response:
    return as_json({"found": await source.search(search, t, LISTED if search else _NEWEST)})


@_router.get("/api/parcel")
async def _parcel(source: _Source, id: str = "", t: float = math.inf) -> Response:
    trace = await source.trace(id, t)
    return problem(404, "no such parcel") if trace is None else as_json(trace)
