"""The page's HTTP side. Looking needs no token; the buttons pass the visitor's on to the harness."""

import asyncio
import math
import socket
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from skerry.live import stories
from skerry.live.film import Film
from skerry.live.referee import Referee, Ruling
from skerry.live.stations import Stations
from skerry.live.tail import Tail

_STATIC = Path(__file__).with_name("static")
_POLL_S = 0.1
_HOLD_S = 5.0  # how long a request waits for the next still
_KEEP_S = 3600.0
_SETTLE_S = 2.0  # by then every process has recorded what happened
_FOUND = 6


def serve(run: Path, listener: socket.socket, endpoints: Path | None = None, *, whole: bool = True) -> None:
    """Until SIGINT or SIGTERM. With a fleet's endpoints.json it is live, and without, a replay.

    `whole` is false for the folder of one machine among several, from which no promise can be judged.
    """
    app = application(Window(run, endpoints, whole))
    web.run_app(app, sock=listener, print=None, access_log=None, shutdown_timeout=0.1)


def application(window: "Window") -> web.Application:
    app = web.Application()
    app.cleanup_ctx.append(window.lifetime)
    app.on_response_prepare.append(_harden)
    app.router.add_get("/", _page)
    app.router.add_static("/static", _STATIC)
    app.router.add_get("/api/floor", window.floor)
    app.router.add_get("/api/frame", window.frame)
    app.router.add_get("/api/status", window.status)
    app.router.add_get("/api/parcels", window.parcels)
    app.router.add_get("/api/parcel", window.parcel)
    app.router.add_post("/api/{order:faults|bursts}", window.command)
    app.router.add_delete(r"/api/{order:faults/-?\d+}", window.command)
    return app


class Window:
    _session: aiohttp.ClientSession
    _stations: Stations

    def __init__(self, run: Path, endpoints: Path | None = None, whole: bool = True) -> None:
        self._endpoints = endpoints
        self._live = endpoints is not None
        self._whole = whole
        self._tail = Tail(run)
        self._film = Film()
        self._referee = Referee(run)
        self._read_at = self._pruned_at = -math.inf

    async def lifetime(self, _: web.Application) -> AsyncIterator[None]:
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2.0)) as self._session:
            self._stations = Stations(self._endpoints, self._session)
            yield

    async def floor(self, _: web.Request) -> web.Response:
        film = self._caught_up()
        assert film.setup and film.start
        setup = msgspec.structs.replace(film.setup, scenario={})
        return _json(
            setup=setup, queue=film.start.queue, inducts=film.inducts, ejects=film.ejects, live=self._live
        )

    async def frame(self, request: web.Request) -> web.Response:
        """The still at `t`, or else the latest, once there is one `after` that time."""
        deadline, after = time.monotonic() + _HOLD_S, _seconds(request, "after", -math.inf)
        while (film := self._caught_up()).stills[-1].t <= after and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_S)
        return _json(frame=film.frame(_seconds(request, "t")))

    async def status(self, request: web.Request) -> web.Response:
        film, t = self._caught_up(), _seconds(request, "t")
        if not self._live:
            ruling = self._referee.ruling(None if film.ended else film.stills[-1].t - _SETTLE_S)
        elif not self._whole:
            ruling = Ruling(note="judged when the machines' histories are gathered")
        else:
            ruling = self._referee.ruling(max(0.0, film.stills[-1].t - _SETTLE_S))
        asking = self._live and math.isinf(t)
        troubles = await self._stations.troubles() if asking else stories.troubles(film, t)
        silent = self._stations.silent if asking else []
        return _json(ruling=ruling, troubles=troubles, silent=silent, marks=list(film.marks.values()))

    async def parcels(self, request: web.Request) -> web.Response:
        text, t = request.query.get("search", ""), _seconds(request, "t")
        return _json(found=stories.search(self._caught_up(), text, t, _FOUND))

    async def parcel(self, request: web.Request) -> web.Response:
        film, task, t = self._caught_up(), request.query.get("id", ""), _seconds(request, "t")
        if not (parcel := film.parcels.get(task)):
            raise _problem(web.HTTPNotFound, "no such parcel")
        claims = await asyncio.to_thread(self._tail.claims, task)
        standing = stories.standing(film, parcel, t, claims)
        if self._live and math.isinf(t) and standing.induct:
            standing = await self._stations.read(standing.induct, task) or standing
        return _json(standing=standing, steps=stories.steps(film, parcel, claims))

    async def command(self, request: web.Request) -> web.Response:
        endpoints = self._stations.endpoints
        if not endpoints or not endpoints.control:
            raise _problem(web.HTTPConflict, "there is no emulated fleet running")
        url = f"{endpoints.control}/v1/{request.match_info['order']}"
        headers = {"Authorization": request.headers.get("Authorization", "")}
        try:
            async with self._session.request(
                request.method, url, headers=headers, data=await request.read()
            ) as told:
                return web.Response(
                    status=told.status, body=await told.read(), content_type=told.content_type
                )
        except (aiohttp.ClientError, TimeoutError):
            raise _problem(web.HTTPBadGateway, "the harness does not answer") from None

    def _caught_up(self) -> Film:
        film, now = self._film, time.monotonic()
        if now >= self._read_at + _POLL_S / 2 and not film.ended:
            self._read_at = now
            film.add(self._tail.news())
        if not film.stills or not film.start:
            raise _problem(web.HTTPServiceUnavailable, "the run has not begun")
        if self._live and now > self._pruned_at + _KEEP_S / 60:
            self._pruned_at = now
            for task in film.forget_before(film.stills[-1].t - _KEEP_S):
                self._tail.forget(task)
        return film


async def _page(_: web.Request) -> web.FileResponse:
    return web.FileResponse(_STATIC / "index.html")


async def _harden(_: web.Request, response: web.StreamResponse) -> None:
    response.headers["Content-Security-Policy"] = "default-src 'self'; img-src data:; frame-ancestors 'none'"
    response.headers["Cache-Control"] = "no-cache"


def _seconds(request: web.Request, name: str, default: float = math.inf) -> float:
    try:
        return float(request.query.get(name, default))
    except ValueError:
        raise _problem(web.HTTPUnprocessableEntity, f"{name}: expected seconds") from None


def _json(**fields: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(fields), content_type="application/json")


def _problem(kind: type[web.HTTPError], detail: str) -> web.HTTPError:
    body = msgspec.json.encode({"status": kind.status_code, "detail": detail}).decode()
    return kind(text=body, content_type="application/problem+json")
