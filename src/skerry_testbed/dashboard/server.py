"""The page's source for an emulated run. Looking needs no token; the buttons pass the visitor's on."""

import asyncio
import math
import socket
import time
from pathlib import Path
from urllib.parse import quote

import httpx
from fastapi import FastAPI, Request, Response

from skerry.console.page_model import FloorView, Frame, NotYet, PageStatus, ParcelState, ParcelTrace
from skerry.console.server import page_application, run
from skerry.http_server import problem, read_body
from skerry.model.node_names import Kind, name_of
from skerry_testbed.dashboard import parcel_trace
from skerry_testbed.dashboard.history_tail import Tail
from skerry_testbed.dashboard.playback import TREND_S, WINDOW_S, Playback
from skerry_testbed.dashboard.promise_status import PromiseMonitor, PromiseReport
from skerry_testbed.dashboard.station_client import Stations

_READ_EVERY_S = 0.05
_KEEP_S = 3600.0
_SETTLE_S = 2.0  # by then every process has recorded what happened


def serve(
    folder: Path, listener: socket.socket, endpoints: Path | None = None, *, whole: bool = True
) -> None:
    """Until SIGINT or SIGTERM. With a fleet's endpoints.json it is live, and without, a replay.

    `whole` is false for the folder of one machine among several, from which no promise can be judged.
    """
    run(application(RunView(folder, endpoints, whole)), listener)


def application(view: "RunView") -> FastAPI:
    app = page_application(view)
    for method, path in (("POST", "faults"), ("POST", "bursts"), ("DELETE", "faults/{number}")):
        app.add_api_route(f"/api/{path}", view.command, methods=[method])
    return app


class RunView:
    """Answers the page from a run's history and, while the run is live, from its stations."""

    def __init__(self, run: Path, endpoints: Path | None = None, whole: bool = True) -> None:
        self._stations = Stations(endpoints)
        self._live = endpoints is not None
        self._whole = whole
        self._tail = Tail(run)
        self._playback = Playback()
        self._promise_monitor = PromiseMonitor(run)
        self._read_at = self._pruned_at = -math.inf

    def layout(self) -> FloorView:
        playback = self._caught_up()
        assert playback.setup and playback.start
        return FloorView(
            mode="live" if self._live else "replay",
            name=playback.setup.name,
            strategy=playback.setup.strategy,
            rows=playback.setup.rows,
            queue=playback.start.queue,
            robots=[name_of(robot) for robot in range(playback.setup.robots)],
            inducts={name_of(Kind.INDUCT + number): cell for number, cell in enumerate(playback.inducts)},
            ejects={name_of(Kind.EJECT + number): cell for number, cell in enumerate(playback.ejects)},
            chargers=playback.setup.cells("C"),
            window_s=WINDOW_S,
            trend_s=TREND_S,
        )

    def latest_t(self) -> float:
        return self._caught_up().snapshots[-1].t

    def frame(self, t: float) -> Frame:
        return self._caught_up().frame(t)

    async def status(self, t: float) -> PageStatus:
        playback = self._caught_up()
        last_t, monitor = playback.snapshots[-1].t, self._promise_monitor
        if not self._live:
            promises = monitor.report(None if playback.ended else last_t - _SETTLE_S)
        elif not self._whole:
            promises = PromiseReport(note="judged when the machines' histories are gathered")
        else:
            promises = monitor.report(max(0.0, last_t - _SETTLE_S))
        if self._live and math.isinf(t):
            troubles, silent = await asyncio.to_thread(self._stations.troubles), self._stations.silent
        else:
            troubles, silent = parcel_trace.troubles(playback, t), []
        troubles += parcel_trace.near_cutoff(playback, min(t, last_t), {trouble.id for trouble in troubles})
        marks: list[object] = list(playback.marks.values())
        return PageStatus(promises=promises, troubles=troubles, silent=silent, marks=marks)

    async def search(self, text: str, t: float, limit: int) -> list[ParcelState]:
        return parcel_trace.search(self._caught_up(), text, t, limit)

    async def trace(self, task: str, t: float) -> ParcelTrace | None:
        playback = self._caught_up()
        if not (parcel := playback.parcels.get(task)):
            return None
        claims = await asyncio.to_thread(self._tail.claims, task)
        state = parcel_trace.state_at(playback, parcel, t, claims)
        if self._live and math.isinf(t) and state.induct:
            answered = await asyncio.to_thread(self._stations.read, state.induct, task)
            state = answered or state
        return ParcelTrace(state, parcel_trace.steps(playback, parcel, claims))

    async def command(self, request: Request) -> Response:
        """Passes a button's request on to the control endpoint."""
        if not (control := self._stations.control_url()):
            return problem(409, "there is no emulated fleet running")
        url = f"{control}/v1/{quote(request.scope['path'].removeprefix('/api/'))}"
        headers = [header for header in request.headers.raw if header[0] == b"authorization"]
        try:
            async with httpx.AsyncClient(headers=headers, timeout=2.0, trust_env=False) as http:
                answer = await http.request(request.method, url, content=await read_body(request))
        except httpx.HTTPError:
            return problem(502, "the control endpoint does not answer")
        return Response(answer.content, answer.status_code, media_type=answer.headers.get("Content-Type"))

    def _caught_up(self) -> Playback:
        playback, now = self._playback, time.monotonic()
        if now >= self._read_at + _READ_EVERY_S and not playback.ended:
            self._read_at = now
            playback.add(self._tail.new_events())
        if not playback.snapshots or not playback.start:
            raise NotYet("the run has not begun")
        if self._live and now > self._pruned_at + _KEEP_S / 60:
            self._pruned_at = now
            for task in playback.forget_before(playback.snapshots[-1].t - _KEEP_S):
                self._tail.forget(task)
        return playback
