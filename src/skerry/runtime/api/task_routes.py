"""The routes that follow a parcel: submit, read, list, change its priority, redirect, cancel.

A barcode may hold a slash, so the rest of the path is the id.
"""

import asyncio
from collections.abc import Awaitable
from functools import partial
from typing import Annotated
from urllib.parse import quote

from fastapi import APIRouter, Query, Request, Response

from skerry.api_schema import Task, TaskAndEarlier, TaskPage
from skerry.model import requests
from skerry.model.node_names import NodeId, id_of
from skerry.model.requests import PAGE_MAX
from skerry.model.task_id import ATTEMPT_MAX, ID_CHARS, NEWEST
from skerry.model.tasks import BARE, STAMP_HEADER, State, StatusCode, TaskResponse
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.errors import documented, require
from skerry.runtime.api.middleware import MAY_WRITE
from skerry.runtime.api.request_bodies import (
    EjectName,
    InductName,
    NewPriority,
    NewRoute,
    NewTask,
    Position,
    RobotName,
    Stamp,
    TaskId,
    node_or_none,
)
from skerry.runtime.api.unused_input import accepting

Whose = Annotated[InductName | None, Query(description="Ask about a station that this one mirrors.")]
Attempt = Annotated[int, Query(ge=0, le=ATTEMPT_MAX, description="Which use of the barcode. 0: the newest.")]
Uid = Annotated[
    str | None,
    Query(min_length=1, max_length=ID_CHARS, description="The task's `uid`. No other task is changed: 404."),
]

router = APIRouter()


def _task_in(backend: Backend, answer: TaskResponse) -> Task:
    require(answer.code, answer.detail)
    assert answer.status is not None
    return backend.task_of(answer.status)


@router.post(
    "/tasks",
    dependencies=accepting("induct", has_body=True),
    status_code=201,
    response_description="Saved.",
    responses={200: {"model": Task, "description": "Saved earlier."}, **documented(409, 412, 428, 429)},
)
async def submit_task(
    backend: GivenBackend, task: NewTask, response: Response, stamp: Stamp = BARE, position: Position = None
) -> Task:
    """Saves a task. It is safe to repeat the request, and after a 503 or no answer you must."""
    call = partial(backend.station.requests.submit, task.task_request(), stamp=stamp, position=position)
    answer = await backend.runner.ask(call)
    response.status_code = int(answer.code)
    which = f"?attempt={task.attempt}" if task.attempt > 1 else ""
    response.headers["Location"] = f"/v1/tasks/{quote(task.id, safe='')}{which}"
    return _task_in(backend, answer)


@router.get("/tasks")
async def list_tasks(
    backend: GivenBackend,
    induct: Whose = None,
    state: State | None = None,
    eject: EjectName | None = None,
    robot: RobotName | None = None,
    overdue: bool | None = None,
    open: Annotated[bool | None, Query(description="True: those that have no outcome yet.")] = None,
    after: Annotated[str, Query(max_length=ID_CHARS, description="The previous page's `next`.")] = "",
    limit: Annotated[int, Query(ge=1, le=PAGE_MAX)] = 100,
) -> TaskPage:
    """One station's tasks, in the order of their barcodes and attempts."""
    query = requests.Query(
        induct=node_or_none(induct),
        state=state,
        eject=node_or_none(eject),
        robot=node_or_none(robot),
        overdue=overdue,
        open=open,
        after=after,
        limit=limit,
    )
    page = await backend.runner.ask_for(requests.TaskListing, partial(backend.station.requests.page, query))
    require(page.code, page.detail)
    return TaskPage(tasks=[backend.task_of(status) for status in page.tasks], next=page.next)


@router.get("/tasks/{id:path}", responses=documented(404))
async def read_task(
    backend: GivenBackend, request: Request, id: TaskId, induct: Whose = None, attempt: Attempt = NEWEST
) -> TaskAndEarlier:
    """Looks among this station's tasks, then among those of the stations that it mirrors."""
    stamp, may_write = request.headers.get(STAMP_HEADER, BARE), request.scope.get(MAY_WRITE, False)
    call = partial(backend.station.requests.read, attempt=attempt, stamp=stamp)

    def read(whose: NodeId, *, binds: bool = False) -> Awaitable[TaskResponse]:
        """A 404 that binds a station is committed in its ledger. Only the one that is meant is bound."""
        return backend.runner.ask(partial(call, whose, id, may_write=binds))

    answer = await (read(id_of(induct), binds=may_write) if induct else read(backend.context.me))
    if induct is None and answer.code is StatusCode.NOT_FOUND:
        for reading in asyncio.as_completed([read(other) for other in backend.station.requests.mirrored()]):
            if (copy := await reading).code in (StatusCode.OK, StatusCode.UNAVAILABLE):
                answer = copy  # after a 503 it may be there, so "no such task" would be a guess
            if answer.code is StatusCode.OK:
                break
        if may_write and answer.code is StatusCode.NOT_FOUND:
            answer = await read(backend.context.me, binds=True)
    earlier = tuple(map(backend.task_of, answer.earlier))
    return TaskAndEarlier(**vars(_task_in(backend, answer)), earlier=earlier)


@router.patch(
    "/tasks/{id:path}",
    responses=documented(404, 409, 412, 428),
    dependencies=accepting("induct", "attempt", "uid", has_body=True),
)
async def prioritise_task(
    backend: GivenBackend,
    id: TaskId,
    change: NewPriority,
    attempt: Attempt = NEWEST,
    uid: Uid = None,
    stamp: Stamp = BARE,
) -> Task:
    """Changes the priority of a parcel that is still on the belt."""
    call = partial(
        backend.station.requests.prioritise, id, change.priority, attempt=attempt, stamp=stamp, uid=uid
    )
    return _task_in(backend, await backend.runner.ask(call))


@router.post(
    "/tasks/{id:path}/cancel",
    responses=documented(404, 409, 412, 428),
    dependencies=accepting("induct", "attempt", "uid"),
)
async def cancel_task(
    backend: GivenBackend, id: TaskId, attempt: Attempt = NEWEST, uid: Uid = None, stamp: Stamp = BARE
) -> Task:
    """200: no robot will ever get this parcel. 409: too late."""
    call = partial(backend.station.requests.cancel, id, attempt=attempt, stamp=stamp, uid=uid)
    return _task_in(backend, await backend.runner.ask(call))


@router.post(
    "/tasks/{id:path}/redirect",
    responses=documented(404, 409, 412, 428),
    dependencies=accepting("induct", "attempt", "uid", has_body=True),
)
async def redirect_task(
    backend: GivenBackend,
    id: TaskId,
    change: NewRoute,
    attempt: Attempt = NEWEST,
    uid: Uid = None,
    stamp: Stamp = BARE,
) -> Task:
    """Sends a parcel that is still on the belt to another eject station. 409: too late."""
    call = partial(
        backend.station.requests.redirect, id, id_of(change.eject), attempt=attempt, stamp=stamp, uid=uid
    )
    return _task_in(backend, await backend.runner.ask(call))
