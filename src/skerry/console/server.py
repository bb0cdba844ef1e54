"""The page's HTTP side: its files, and what a `PageSource` has to show."""

import asyncio
import math
import socket
import time
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from skerry.console.page_model import NotYet, PageSource

_STATIC = Path(__file__).with_name("static")
_POLL_S = 0.1
_HOLD_S = 5.0  # how long a request waits for the next frame
_FOUND = 6


def run(app: web.Application, listener: socket.socket) -> None:
    """Until SIGINT or SIGTERM."""
    web.run_app(app, sock=listener, print=None, access_log=None, shutdown_timeout=0.1)


def page_application(source: PageSource) -> web.Application:
    async def floor(_: web.Request) -> web.Response:
        return as_json(source.layout())

    async def frame(request: web.Request) -> web.Response:
        """The frame at `t`, or else the latest, once there is one `after` that time."""
        deadline, after = time.monotonic() + _HOLD_S, _seconds(request, "after", -math.inf)
        while source.latest_t() <= after and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_S)
        return as_json({"frame": source.frame(_seconds(request, "t"))})

    async def status(request: web.Request) -> web.Response:
        return as_json(await source.status(_seconds(request, "t")))

    async def parcels(request: web.Request) -> web.Response:
        text, t = request.query.get("search", ""), _seconds(request, "t")
        return as_json({"found": await source.search(text, t, _FOUND)})

    async def parcel(request: web.Request) -> web.Response:
        story = await source.story(request.query.get("id", ""), _seconds(request, "t"))
        if story is None:
            raise problem(web.HTTPNotFound, "no such parcel")
        return as_json(story)

    app = web.Application(middlewares=[_say_why_not_yet])
    app.on_response_prepare.append(_harden)
    app.router.add_get("/", _page)
    app.router.add_static("/static", _STATIC)
    for handler in (floor, frame, status, parcels, parcel):
        app.router.add_get(f"/api/{handler.__name__}", handler)
    return app


def as_json(body: object, status: int = 200) -> web.Response:
    return web.Response(status=status, body=msgspec.json.encode(body), content_type="application/json")


def problem(kind: type[web.HTTPError], detail: str) -> web.HTTPError:
    body = msgspec.json.encode({"status": kind.status_code, "detail": detail}).decode()
    return kind(text=body, content_type="application/problem+json")


@web.middleware
async def _say_why_not_yet(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except NotYet as why:
        raise problem(web.HTTPServiceUnavailable, str(why)) from None


async def _page(_: web.Request) -> web.FileResponse:
    return web.FileResponse(_STATIC / "index.html")


async def _harden(_: web.Request, response: web.StreamResponse) -> None:
    response.headers["Content-Security-Policy"] = "default-src 'self'; img-src data:; frame-ancestors 'none'"
    response.headers["Cache-Control"] = "no-cache"


def _seconds(request: web.Request, name: str, default: float = math.inf) -> float:
    try:
        return float(request.query.get(name, default))
    except ValueError:
        raise problem(web.HTTPUnprocessableEntity, f"{name}: expected seconds") from None
