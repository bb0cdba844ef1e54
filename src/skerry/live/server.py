"""The page's source for an emulated run. Looking needs no token; the buttons pass the visitor's on."""

import asyncio
import math
import socket
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
from aiohttp import web

from skerry.console.server import page_application, problem, run
from skerry.console.view import Frame, Layout, NotYet, Standing, Status, Story
from skerry.hub.names import Kind, name_of
from skerry.live import stories
from skerry.live.film import TREND_S, WINDOW_S, Film
from skerry.live.referee import Referee, Ruling
from skerry.live.stations import Stations
from skerry.live.tail import Tail

_READ_EVERY_S = 0.05
_KEEP_S = 3600.0
_SETTLE_S = 2.0  # by then every process has recorded what happened


def serve(
    folder: Path, listener: socket.socket, endpoints: Path | None = None, *, whole: bool = True
) -> None:
    """Until SIGINT or SIGTERM. With a fleet's endpoints.json it is live, and without, a replay.

    `whole` is false for the folder of one machine among several, from which no promise can be judged.
    """
    run(application(Window(folder, endpoints, whole)), listener)


def application(window: "Window") -> web.Application:
    app = page_application(window)
    app.cleanup_ctx.append(window.lifetime)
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

    def layout(self) -> Layout:
        film = self._caught_up()
        assert film.setup and film.start
        return Layout(
            mode="live" if self._live else "replay",
            name=film.setup.name,
            strategy=film.setup.strategy,
            rows=film.setup.rows,
            queue=film.start.queue,
            robots=[name_of(robot) for robot in range(film.setup.robots)],
            inducts={name_of(Kind.INDUCT + number): cell for number, cell in enumerate(film.inducts)},
            ejects={name_of(Kind.EJECT + number): cell for number, cell in enumerate(film.ejects)},
            chargers=film.setup.cells("C"),
            window_s=WINDOW_S,
            trend_s=TREND_S,
        )

    def latest_t(self) -> float:
        return self._caught_up().stills[-1].t

    def frame(self, t: float) -> Frame:
        return self._caught_up().frame(t)

    async def status(self, t: float) -> Status:
        film = self._caught_up()
        if not self._live:
            ruling = self._referee.ruling(None if film.ended else film.stills[-1].t - _SETTLE_S)
        elif not self._whole:
            ruling = Ruling(note="judged when the machines' histories are gathered")
        else:
            ruling = self._referee.ruling(max(0.0, film.stills[-1].t - _SETTLE_S))
        asking = self._live and math.isinf(t)
        troubles = await self._stations.troubles() if asking else stories.troubles(film, t)
        troubles += stories.near_cutoff(film, min(t, film.stills[-1].t), {trouble.id for trouble in troubles})
        silent = self._stations.silent if asking else []
        return Status(ruling=ruling, troubles=troubles, silent=silent, marks=list(film.marks.values()))

    async def search(self, text: str, t: float, limit: int) -> list[Standing]:
        return stories.search(self._caught_up(), text, t, limit)

    async def story(self, task: str, t: float) -> Story | None:
        film = self._caught_up()
        if not (parcel := film.parcels.get(task)):
            return None
        claims = await asyncio.to_thread(self._tail.claims, task)
        standing = stories.standing(film, parcel, t, claims)
        if self._live and math.isinf(t) and standing.induct:
            standing = await self._stations.read(standing.induct, task) or standing
        return Story(standing, stories.steps(film, parcel, claims))

    async def command(self, request: web.Request) -> web.Response:
        endpoints = self._stations.endpoints
        if not endpoints or not endpoints.control:
            raise problem(web.HTTPConflict, "there is no emulated fleet running")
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
            raise problem(web.HTTPBadGateway, "the harness does not answer") from None

    def _caught_up(self) -> Film:
        film, now = self._film, time.monotonic()
        if now >= self._read_at + _READ_EVERY_S and not film.ended:
            self._read_at = now
            film.add(self._tail.news())
        if not film.stills or not film.start:
            raise NotYet("the run has not begun")
        if self._live and now > self._pruned_at + _KEEP_S / 60:
            self._pruned_at = now
            for task in film.forget_before(film.stills[-1].t - _KEEP_S):
                self._tail.forget(task)
        return film
