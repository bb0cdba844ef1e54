"""The routes that follow a parcel: submit, read, list, change its priority, cancel.

A barcode may hold a slash, so the rest of the path is the id.
"""

import asyncio
from functools import partial
from typing import Annotated
from urllib.parse import quote

from fastapi import APIRouter, Query, Response

from skerry import induct as logic
from skerry.hub.names import NodeId, id_of
from skerry.hub.orders import Answer, State, Verdict
from skerry.hub.ports import Setting
from skerry.induct.answers import PAGE_MAX
from skerry.site.api.bodies import (
    EjectName,
    InductName,
    NewPriority,
    NewTask,
    RobotName,
    Task,
    TaskId,
    TaskPage,
)
from skerry.site.api.problems import documented, require
from skerry.site.clerk import Clerk

Whose = Annotated[InductName | None, Query(description="Ask about a station that this one mirrors.")]


def node_or_none(name: str | None) -> NodeId | None:
    return None if name is None else id_of(name)


def add_task_routes(router: APIRouter, clerk: Clerk, setting: Setting, rules: logic.InductRules) -> None:
    station = clerk.station
    mirrored = [induct for induct, mirrors in rules.mirrors.items() if setting.me in mirrors]

    def task_in(answer: Answer) -> Task:
        require(answer.verdict, answer.detail)
        assert answer.status is not None
        return Task.of(answer.status, setting.floor)

    @router.post(
        "/tasks",
        status_code=201,
        response_description="Saved.",
        responses={200: {"model": Task, "description": "Saved earlier."}, **documented(409, 429)},
    )
    async def submit_task(task: NewTask, response: Response) -> Task:
        """Saves a task. It is safe to repeat the request, and after a 503 or no answer you must."""
        answer = await clerk.ask(partial(station.submit, task.order()))
        response.status_code = int(answer.verdict)
        response.headers["Location"] = f"/v1/tasks/{quote(task.id, safe='')}"
        return task_in(answer)

    @router.get("/tasks")
    async def list_tasks(
        induct: Whose = None,
        state: State | None = None,
        eject: EjectName | None = None,
        robot: RobotName | None = None,
        overdue: bool | None = None,
        after: Annotated[str, Query(max_length=64, description="The previous page's `next`.")] = "",
        limit: Annotated[int, Query(ge=1, le=PAGE_MAX)] = 100,
    ) -> TaskPage:
        """One station's tasks, in the order of their ids."""
        query = logic.Query(
            induct=node_or_none(induct),
            state=state,
            eject=node_or_none(eject),
            robot=node_or_none(robot),
            overdue=overdue,
            after=after,
            limit=limit,
        )
        page = station.page(query, clerk.clock())
        require(page.verdict, page.detail)
        return TaskPage(tasks=[Task.of(status, setting.floor) for status in page.tasks], next=page.next)

    @router.get("/tasks/{id:path}", responses=documented(404))
    async def read_task(id: TaskId, induct: Whose = None) -> Task:
        """Looks among this station's tasks, then among those of the stations that it mirrors."""
        answer = await clerk.ask(partial(station.read, id_of(induct) if induct else setting.me, id))
        if induct is None and answer.verdict is Verdict.NOT_FOUND:
            reads = [clerk.ask(partial(station.read, other, id)) for other in mirrored]
            for read in asyncio.as_completed(reads):
                if (copy := await read).verdict is Verdict.OK:
                    return task_in(copy)
                if copy.verdict is Verdict.UNAVAILABLE:
                    answer = copy  # it may be there, so "no such task" would be a guess
        return task_in(answer)

    @router.patch("/tasks/{id:path}", responses=documented(404, 409))
    async def prioritise_task(id: TaskId, change: NewPriority) -> Task:
        """Changes the priority of a parcel that is still on the belt."""
        return task_in(await clerk.ask(partial(station.prioritise, id, change.priority)))

    @router.post("/tasks/{id:path}/cancel", responses=documented(404, 409))
    async def cancel_task(id: TaskId) -> Task:
        """200: no robot will ever get this parcel. 409: too late."""
        return task_in(await clerk.ask(partial(station.cancel, id)))
