"""Carries the client's requests to the stations, over real HTTP.

A write goes at once, whatever others do. Reads have only some of a station's connections, so that a slow
station's backlog of them holds up no submission. If many of a ledger's tasks are due to be read together, one
list of its open tasks answers for those that are in it, and the others are then read one by one.
"""

import asyncio
from collections import defaultdict
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import NamedTuple
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from skerry.api_schema import GoneTask, Station, Task, TaskPage
from skerry.model import tasks
from skerry.model.errors import RunFailed
from skerry.model.node_names import NodeId, id_of, name_of
from skerry.model.requests import PAGE_MAX
from skerry.model.tasks import Redirect, StatusCode, TaskRequest, TaskResponse, TaskStatus
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.client_requests import Request, StandStatus
from skerry_testbed.world.load_client import ANSWER_S, LoadClient

_CONNECTIONS_A_STATION = 128
_READS_A_STATION = 32
_WORTH_A_LIST = 4  # tasks
_IDLE_S = 0.05


class _Response(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes


class HttpSender:
    """Sends each request of the `LoadClient` when it is due, and gives it the answer."""

    def __init__(self, run_context: RunContext, client: LoadClient) -> None:
        self._run_context = run_context
        self._client = client
        self._now = run_context.shared_memory.true_clock()
        self._wake = asyncio.Event()
        self._reading = {induct: asyncio.Semaphore(_READS_A_STATION) for induct in run_context.http}

    def wake_up(self) -> None:
        """The client may have something new to send."""
        self._wake.set()

    async def serve(self) -> None:
        async with (
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, limit_per_host=_CONNECTIONS_A_STATION),
                headers={"Authorization": f"Bearer {self._run_context.machines.token}"},
                timeout=aiohttp.ClientTimeout(total=ANSWER_S),
            ) as session,
            asyncio.TaskGroup() as in_flight,
        ):
            loop = asyncio.get_running_loop()
            while True:
                reads: defaultdict[tuple[NodeId, NodeId], list[Request]] = defaultdict(list)
                for request in self._client.due(self._now()):
                    if request.verb == "read":
                        reads[request.to, request.induct].append(request)
                    else:
                        in_flight.create_task(self._send(session, request))
                for together in reads.values():
                    in_flight.create_task(self._read_all(session, together))
                self._wake.clear()
                timer = loop.call_later(min(self._client.next_s - self._now(), _IDLE_S), self.wake_up)
                await self._wake.wait()
                timer.cancel()

    async def _read_all(self, session: aiohttp.ClientSession, reads: Sequence[Request]) -> None:
        """They ask one station about one ledger."""
        if len(reads) >= _WORTH_A_LIST and not reads[0].last:
            reads = await self._answer_from_a_list(session, reads)
        await asyncio.gather(*(self._read(session, request) for request in reads))

    async def _answer_from_a_list(
        self, session: aiohttp.ClientSession, reads: Sequence[Request]
    ) -> Sequence[Request]:
        """Gives the reads that are left. A station that is silent to the list is so to them all."""
        path = f"/v1/tasks?open=true&limit={PAGE_MAX}&induct={name_of(reads[0].induct)}"
        response, left = await self._exchange(session, reads[0], "GET", path), []
        if response and response.status != StatusCode.OK:
            return reads
        page = msgspec.json.decode(response.body, type=TaskPage).tasks if response else ()
        listed = {(task.id, task.attempt): TaskResponse(StatusCode.OK, _status_of(task)) for task in page}
        stamp = response.headers.get(tasks.STAMP_HEADER) if response else None
        for request in reads:
            assert request.arrival
            answer = listed.get((request.arrival.barcode, request.arrival.attempt))
            if answer or not response:
                self._client.on_answer(request, answer, self._now(), stamp=stamp)
            else:
                left.append(request)
        return left

    async def _read(self, session: aiohttp.ClientSession, request: Request) -> None:
        async with self._reading[request.to]:
            await self._send(session, request)

    async def _exchange(
        self, session: aiohttp.ClientSession, request: Request, method: str, path: str, body: object = None
    ) -> _Response | None:
        headers = {tasks.STATION_HEADER: name_of(request.to), tasks.STAMP_HEADER: request.stamp}
        try:
            url = URL(self._run_context.url(request.to) + path, encoded=True)
            async with session.request(method, url, json=body, headers=headers) as response:
                return _Response(response.status, response.headers, await response.read())
        except (aiohttp.ClientError, TimeoutError, OSError):
            return None

    async def _send(self, session: aiohttp.ClientSession, request: Request) -> None:
        answer, retry_after, stamp = None, True, None
        if response := await self._exchange(session, request, *self._http_request(request)):
            retry_after = response.status != StatusCode.FULL or "Retry-After" in response.headers
            answer = _answer(request, response.status, response.body)
            stamp = response.headers.get(tasks.STAMP_HEADER)
        self._client.on_answer(request, answer, self._now(), retry_after, stamp)
        if answer and answer.code is StatusCode.STALE:
            self.wake_up()

    def _http_request(self, request: Request) -> tuple[str, str, dict[str, object] | None]:
        arrival, induct = request.arrival, name_of(request.induct)
        if request.verb == "drain":
            return "PUT" if request.on else "DELETE", f"/v1/nodes/{name_of(request.eject)}/drain", None
        if request.verb == "look":
            return "GET", "/v1/station", None
        if request.verb == "look_up" and (head := request.head):
            return "GET", f"/v1/tasks/{quote(head.barcode, safe='')}?attempt={head.attempt}", None
        if request.verb == "name_head":
            seen = request.head.barcode if request.head else None
            return "POST", "/v1/station/head", {"stop": request.stop, "head": seen}
        if arrival is None:
            return "POST", f"/v1/nodes/{induct}/retire?accept_loss={str(request.accept_loss).lower()}", None
        if request.verb == "submit":
            asked = arrival.task_request(start := self._run_context.shared_memory.start_unix[0])
            scanned_at = datetime.fromtimestamp(start + arrival.at_s, UTC).isoformat()
            cutoff = datetime.fromtimestamp(asked.cutoff or 0.0, UTC).isoformat()
            route = Redirect(asked.ejects, asked.overflow, asked.destination, asked.requires or None)
            body = {"id": asked.barcode, "cutoff": cutoff, "attempt": asked.attempt, **_fields_of(route)}
            return "POST", "/v1/tasks", body | {"scanned_at": scanned_at, "placed": not request.is_in_hand}
        path, which = f"/v1/tasks/{quote(arrival.barcode, safe='')}", f"?attempt={arrival.attempt}"
        if request.verb == "cancel":
            return "POST", f"{path}/cancel{which}", None
        if request.route:
            return "POST", f"{path}/redirect{which}", _fields_of(request.route)
        return "GET", f"{path}{which}&induct={induct}", None


def _fields_of(route: Redirect) -> dict[str, object]:
    fields = {
        "eject": list(map(name_of, route.ejects)) if route.ejects[1:] else name_of(route.ejects[0]),
        "overflow": None if route.overflow is None else name_of(route.overflow),
        "destination": route.destination or None,
        "requires": route.requires,
    }
    return {key: value for key, value in fields.items() if value is not None}


def _answer(request: Request, status: int, data: bytes) -> TaskResponse:
    try:
        code = StatusCode(status)
    except ValueError:
        why = f"{name_of(request.to)} answered {status} to a {request.verb}: {data[:200]!r}"
        raise RunFailed(why) from None
    if code is StatusCode.GONE:
        gone = msgspec.json.decode(data, type=GoneTask)
        eject = None if gone.eject is None else id_of(gone.eject)
        told = tasks.GoneTask(gone.id, id_of(gone.induct), gone.attempt, gone.state, gone.reason, eject)
        return TaskResponse(code, gone=told)
    if request.verb == "look" and code is StatusCode.OK:
        stop = msgspec.json.decode(data, type=Station).stand_stop
        return StandStatus(code, stop=stop.stop if stop else None)
    if not (request.arrival or request.verb == "look_up") or code not in (StatusCode.OK, StatusCode.SAVED):
        return TaskResponse(code, detail=data.decode(errors="replace"))  # the operator reads its remedy
    return TaskResponse(code, _status_of(msgspec.json.decode(data, type=Task)))


def _status_of(task: Task) -> TaskStatus:
    ejects, overflow = tuple(map(id_of, task.ejects)), id_of(task.overflow) if task.overflow else None
    task_request = TaskRequest(task.id, id_of(task.eject), ejects=ejects, overflow=overflow)
    return TaskStatus(task_request, id_of(task.induct), task.state, reason=task.reason)
