"""The page's source for an emulated run. Looking needs no token; the buttons pass the visitor's on."""

import asyncio
import json
import math
import socket
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import httpx
from fastapi import FastAPI, Request, Response
from msgspec import convert
from msgspec.structs import replace

from skerry.client import Place
from skerry.client.transport import Transport, task_path
from skerry.console.page_model import FloorView, Frame, NotYet, PageStatus, ParcelState, ParcelTrace
from skerry.console.server import page_application, run
from skerry.floors.layout.text import lanes_of
from skerry.http_server import problem, read_body
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, name_of
from skerry.model.task_id import parse_task
from skerry_testbed.dashboard import parcel_trace
from skerry_testbed.dashboard.history_tail import Tail
from skerry_testbed.dashboard.playback import TREND_S, WINDOW_S, Playback
from skerry_testbed.dashboard.promise_status import PromiseMonitor, PromiseReport

_READ_EVERY_S = 0.05
_KEEP_S = 3600.0
_SETTLE_S = 2.0  # by then every process has recorded what happened

_ASK_EVERY_S = 4.0
_ANSWER_S = 2.0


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
        bays = playback.layout.bays.values() if playback.layout else ()
        floor = playback.floor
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
            solid=playback.layout is not None,
            berths=[cell for bay in bays for cell in bay.berths],
            lines=[cell for bay in bays for cell in bay.line],
            layout=list(playback.layout.rows if playback.layout else ()),
            cells=[Place(*floor.xy(cell)) for cell in range(floor.free.size)] if floor.tracks else [],
            steps=list(playback.layout.lanes) if playback.layout else lanes_of(floor, floor.ground.open),
            cell_m=floor.cell_m,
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


class Stations:
    """Asks a live fleet's induct stations about parcels, as any client would. The calls block. It has nothing
    to say until the fleet is ready and has written its endpoints.json."""

    def __init__(self, endpoints: Path | None) -> None:
        self._endpoints = endpoints
        self._transport: Transport | None = None
        self._troubles: dict[tuple[str, str], list[ParcelState]] = {}
        self._asked_at = -_ASK_EVERY_S
        self.silent: list[str] = []

    def control_url(self) -> str | None:
        try:
            return json.loads(self._endpoints.read_bytes()).get("control") if self._endpoints else None
        except OSError:
            return None

    def read(self, induct: str, task: str) -> ParcelState | None:
        """`task` is what the history calls it: a bare barcode for the first task that had it."""
        parts = parse_task(task)
        path = task_path(parts.barcode, parts.attempt) if parts else task_path(task, 1)
        if not (transport := self._connected()) or induct not in transport.inducts:
            return None
        reply = transport.ask(induct, "GET", f"{path}&induct={induct}", None, _ANSWER_S)
        return replace(reply.as_type(ParcelState), id=task) if reply.ok else None

    def troubles(self) -> list[ParcelState]:
        """The overdue and the undeliverable. For a station that is silent, what it last said."""
        if time.monotonic() > self._asked_at + _ASK_EVERY_S and (transport := self._connected()):
            self._asked_at = time.monotonic()
            answered = transport.each(lambda induct: self._list_troubles(transport, induct))
            self.silent = sorted(induct for induct, ok in answered.items() if not ok)
        return [task for _, tasks in sorted(self._troubles.items()) for task in tasks]

    def _list_troubles(self, transport: Transport, induct: str) -> bool:
        for query in ("overdue=true", "state=undeliverable"):
            if not (reply := transport.ask(induct, "GET", f"/v1/tasks?{query}", None, _ANSWER_S)).ok:
                return False
            self._troubles[induct, query] = convert(reply.body["tasks"], list[ParcelState])
        return True

    def _connected(self) -> Transport | None:
        if self._endpoints and not self._transport:
            with suppress(BadInput):
                self._transport = Transport(self._endpoints)
        return self._transport
