"""Carries the client's requests to the stations, over real HTTP. Each goes at once, whatever others do."""

import asyncio
from datetime import UTC, datetime
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from skerry.api_schema import GoneTask, Task
from skerry.model import tasks
from skerry.model.errors import RunFailed
from skerry.model.node_names import id_of, name_of
from skerry.model.tasks import Redirect, StatusCode, TaskRequest, TaskResponse, TaskStatus
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.load_client import ANSWER_S, LoadClient

_CONNECTIONS_A_STATION = 128
_IDLE_S = 0.05


class HttpSender:
    """Sends each request of the `LoadClient` when it is due, and gives it the answer."""

    def __init__(self, run_context: RunContext, client: LoadClient) -> None:
        self._run_context = run_context
        self._client = client
        self._now = run_context.shared_memory.true_clock()
        self._wake = asyncio.Event()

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
                for request in self._client.due(self._now()):
                    in_flight.create_task(self._send(session, request))
                self._wake.clear()
                timer = loop.call_later(min(self._client.next_s - self._now(), _IDLE_S), self.wake_up)
                await self._wake.wait()
                timer.cancel()

    async def _send(self, session: aiohttp.ClientSession, request: Request) -> None:
        answer, retry_after, stamp = None, True, None
        method, path, body = self._http_request(request)
        headers = {tasks.STATION_HEADER: name_of(request.to), tasks.STAMP_HEADER: request.stamp}
        try:
            url = URL(self._run_context.url(request.to) + path, encoded=True)
            async with session.request(method, url, json=body, headers=headers) as response:
                data = await response.read()
        except (aiohttp.ClientError, TimeoutError, OSError):
            pass
        else:
            retry_after = response.status != StatusCode.FULL or "Retry-After" in response.headers
            answer, stamp = _answer(request, response.status, data), response.headers.get(tasks.STAMP_HEADER)
        self._client.on_answer(request, answer, self._now(), retry_after, stamp)
        if answer and answer.code is StatusCode.STALE:
            self.wake_up()

    def _http_request(self, request: Request) -> tuple[str, str, dict[str, object] | None]:
        arrival, induct = request.arrival, name_of(request.induct)
        if request.verb == "drain":
            return "PUT" if request.on else "DELETE", f"/v1/nodes/{name_of(request.eject)}/drain", None
        if arrival is None:
            return "POST", f"/v1/nodes/{induct}/retire?accept_loss={str(request.accept_loss).lower()}", None
        if request.verb == "submit":
            asked = arrival.task_request(self._run_context.shared_memory.start_unix[0])
            cutoff = datetime.fromtimestamp(asked.cutoff or 0.0, UTC).isoformat()
            route = Redirect(asked.ejects, asked.overflow, asked.destination, asked.requires or None)
            body = {"id": asked.barcode, "cutoff": cutoff, "attempt": asked.attempt, **_fields_of(route)}
            return "POST", "/v1/tasks", body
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
    if request.arrival is None or code not in (StatusCode.OK, StatusCode.SAVED):
        return TaskResponse(code, detail=data.decode(errors="replace"))  # the operator reads its remedy
    task = msgspec.json.decode(data, type=Task)
    task_request = TaskRequest(task.id, id_of(task.eject))
    return TaskResponse(code, TaskStatus(task_request, id_of(task.induct), task.state, reason=task.reason))
