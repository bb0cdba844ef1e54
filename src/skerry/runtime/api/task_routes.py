"""The routes that follow a parcel: submit, read, list, change its priority, redirect, cancel.

A barcode may hold a slash, so the rest of the path is the id.
"""

from functools import partial
from typing import Annotated
from urllib.parse import quote

from fastapi import APIRouter, Depends, Query, Request, Response
from msgspec import to_builtins

from skerry.api_schema import Task, TaskAndEarlier, TaskPage
from skerry.http_server import DetailedProblem
from skerry.model import requests
from skerry.model.node_names import NodeId, id_of, is_mirror, name_of
from skerry.model.requests import PAGE_MAX
from skerry.model.task_id import ATTEMPT_MAX, ID_CHARS, NEWEST
from skerry.model.tasks import BARE, NO_WAIT, STAMP_HEADER, State, StatusCode, TaskResponse
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.errors import documented, require
from skerry.runtime.api.middleware import MAY_WRITE
from skerry.runtime.api.request_bodies import (
    Capability,
    Destination,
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

Whose = Annotated[InductName | None, Query(description="Ask about a station that this one mirrors.")]
Attempt = Annotated[int, Query(ge=0, le=ATTEMPT_MAX, description="Which use of the barcode. 0: the newest.")]
Uid = Annotated[
    str | None,
    Query(min_length=1, max_length=ID_CHARS, description="The task's `uid`. No other task is meant: 404."),
]

router = APIRouter()


async def _require_own(
    backend: GivenBackend,
    induct: Annotated[InductName | None, Query(description="If given, it has to be this station.")] = None,
) -> None:
    me = name_of(backend.context.me)
    if is_mirror(backend.context.me):
        require(StatusCode.INVALID, f"{me} has no belt: ask the induct station on which the parcel lies")
    if induct not in (None, me):
        require(StatusCode.INVALID, f"query.induct: {me} changes only its own tasks; ask {induct}")


async def _retired_owner(
    backend: GivenBackend,
    induct: Annotated[
        InductName | None, Query(description="This station, or a retired one whose ledger it leads.")
    ] = None,
) -> NodeId | None:
    owner = node_or_none(induct)
    if owner is not None and owner != backend.context.me and backend.station.requests.is_retired(owner):
        return owner
    await _require_own(backend, induct)
    return None


OWN_TASKS_ONLY = [Depends(_require_own)]

RetiredOwner = Annotated[NodeId | None, Depends(_retired_owner)]
"""Whose task a change is about. None stands for this station."""


def _task_in(backend: Backend, answer: TaskResponse) -> Task:
    if answer.gone:
        gone = backend.gone_task_of(answer.gone, answer.earlier)
        raise DetailedProblem(int(answer.code), answer.detail, to_builtins(gone))
    require(answer.code, answer.detail)
    assert answer.status is not None
    return backend.task_of(answer.status)


@router.post(
    "/tasks",
    dependencies=OWN_TASKS_ONLY,
    status_code=201,
    response_description="Saved.",
    responses={200: {"model": Task, "description": "Saved earlier."}, **documented(409, 410, 412, 428, 429)},
)
async def submit_task(
    backend: GivenBackend, task: NewTask, response: Response, stamp: Stamp = BARE, position: Position = None
) -> Task:
    """Saves a task. It is safe to repeat the request, and after a 503 or no answer you must."""
    submit = backend.station.requests.submit
    call = partial(
        submit,
        task.task_request(),
        stamp=stamp,
        position=position,
        scanned_at=task.scanned_unix_s,
        placed=task.placed,
    )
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
    eject: Annotated[EjectName | None, Query(description="The chute it is bound for, or went down.")] = None,
    ejects: Annotated[EjectName | None, Query(description="One of its chutes, or its overflow.")] = None,
    destination: Destination | None = None,
    requires: Annotated[Capability | None, Query(description="One of its requirements.")] = None,
    robot: RobotName | None = None,
    overdue: bool | None = None,
    at_risk: Annotated[bool | None, Query(description="True: those that may miss their cutoffs.")] = None,
    open: Annotated[bool | None, Query(description="True: those that have no outcome yet.")] = None,
    after: Annotated[str, Query(max_length=ID_CHARS, description="The previous page's `next`.")] = "",
    limit: Annotated[int, Query(ge=1, le=PAGE_MAX)] = 100,
) -> TaskPage:
    """One station's tasks, in the order of their barcodes and attempts."""
    query = requests.Query(
        induct=node_or_none(induct),
        state=state,
        eject=node_or_none(eject),
        ejects=node_or_none(ejects),
        destination=destination,
        requires=requires,
        robot=node_or_none(robot),
        overdue=overdue,
        at_risk=at_risk,
        open=open,
        after=after,
        limit=limit,
    )
    page = await backend.runner.ask_for(requests.TaskListing, partial(backend.station.requests.page, query))
    require(page.code, page.detail)
    return TaskPage(tasks=[backend.task_of(status) for status in page.tasks], next=page.next)


@router.get("/tasks/{id:path}", responses=documented(404, 410))
async def read_task(
    backend: GivenBackend,
    request: Request,
    id: TaskId,
    induct: Whose = None,
    attempt: Attempt = NEWEST,
    uid: Uid = None,
) -> TaskAndEarlier:
    """A task of this station, or with `induct`, of a station that it mirrors.

    With `uid`, `earlier` is empty, and a mirror that is cut off tells a final outcome of any age.
    """
    stamp, may_write = request.headers.get(STAMP_HEADER, BARE), request.scope.get(MAY_WRITE, False)
    waits = NO_WAIT not in request.headers.get("Prefer", "").replace(" ", "").lower().split(",")
    whose = id_of(induct) if induct else backend.context.me
    read = partial(backend.station.requests.read, whose, id, attempt=attempt, uid=uid)
    answer = await backend.runner.ask(partial(read, stamp=stamp, may_write=may_write, waits=waits))
    earlier = tuple(map(backend.task_of, answer.earlier))
    return TaskAndEarlier(**vars(_task_in(backend, answer)), earlier=earlier)


@router.patch("/tasks/{id:path}", responses=documented(404, 409, 410, 412, 428))
async def prioritise_task(
    backend: GivenBackend,
    owner: RetiredOwner,
    id: TaskId,
    change: NewPriority,
    attempt: Attempt = NEWEST,
    uid: Uid = None,
    stamp: Stamp = BARE,
) -> Task:
    """Changes the priority of a parcel that is still on the belt."""
    call = partial(
        backend.station.requests.prioritise,
        id,
        change.priority,
        induct=owner,
        attempt=attempt,
        stamp=stamp,
        uid=uid,
    )
    return _task_in(backend, await backend.runner.ask(call))


@router.post("/tasks/{id:path}/cancel", responses=documented(404, 409, 410, 412, 428))
async def cancel_task(
    backend: GivenBackend,
    owner: RetiredOwner,
    id: TaskId,
    attempt: Attempt = NEWEST,
    uid: Uid = None,
    stamp: Stamp = BARE,
) -> Task:
    """200: no robot will ever get this parcel. 409: too late."""
    call = partial(backend.station.requests.cancel, id, induct=owner, attempt=attempt, stamp=stamp, uid=uid)
    return _task_in(backend, await backend.runner.ask(call))


@router.post("/tasks/{id:path}/redirect", responses=documented(404, 409, 410, 412, 428))
async def redirect_task(
    backend: GivenBackend,
    owner: RetiredOwner,
    id: TaskId,
    change: NewRoute,
    attempt: Attempt = NEWEST,
    uid: Uid = None,
    stamp: Stamp = BARE,
) -> Task:
    """Replaces a task's chutes, overflow and destination, even while it is carried. 409: too late."""
    call = partial(
        backend.station.requests.redirect,
        id,
        change.redirect(),
        induct=owner,
        attempt=attempt,
        stamp=stamp,
        uid=uid,
    )
    return _task_in(backend, await backend.runner.ask(call))
