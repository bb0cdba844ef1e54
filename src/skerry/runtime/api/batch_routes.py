"""Submitting, cancelling and redirecting many of a station's tasks by one request.

A batch is no transaction. Each task is a request of its own to the station's logic, and gets its own answer.
But all begin before the station's next step, so their rows share a write to the disk and a commit.

A station works on only a few batches at once, so that it finishes those that it has begun. The others wait
in a line, and one whose turn does not come soon is refused before its tasks have been looked at.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Annotated, TypeVar

from fastapi import APIRouter, Depends, Request
from pydantic import (
    BaseModel,
    ConfigDict,
    Field,
    ValidationError,
    ValidatorFunctionWrapHandler,
    WrapValidator,
)

from skerry.api_schema import BatchAnswers, TaskAnswer
from skerry.http_server import faults_in_words
from skerry.induct.requests.saving_order import SavingOrder
from skerry.model.requests import Reply
from skerry.model.tasks import BARE, BATCH_TASKS, StatusCode, TaskResponse
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.errors import explained, require
from skerry.runtime.api.request_bodies import NamedTask, NewTask, Position, RedirectedTask, Stamp
from skerry.runtime.api.task_routes import OWN_TASKS_ONLY, RetiredOwner
from skerry.runtime.server_thread import GRACE_S

Item = TypeVar("Item", bound=NewTask | NamedTask)

_TWICE = "id: the batch has it more than once, so none of those was acted on"

AT_ONCE = 3
"""Their tasks leave room in the station's table of waiting requests for single ones, and for other nodes'."""

_WAIT_S = GRACE_S / 2
_OVERLOADED = "the station is overloaded with batches, so it did nothing about this one: repeat it"


async def _in_its_turn(request: Request) -> AsyncIterator[None]:
    turns: asyncio.Semaphore = request.app.state.batch_turns
    try:
        async with asyncio.timeout(_WAIT_S):
            await turns.acquire()
    except TimeoutError:
        require(StatusCode.UNAVAILABLE, _OVERLOADED)
    try:
        yield
    finally:
        turns.release()


router = APIRouter(prefix="/batch", dependencies=[Depends(_in_its_turn)])


@dataclass(frozen=True)
class _Faulty:
    """Stands in a batch for a task that is wrong in itself, which is no reason to refuse the others."""

    id: str | None  # if it has one
    detail: str


def _or_faulty(value: object, validate: ValidatorFunctionWrapHandler) -> object:
    try:
        return validate(value)
    except ValidationError as error:
        barcode = value.get("id") if isinstance(value, dict) else None
        return _Faulty(barcode if isinstance(barcode, str) else None, faults_in_words(error.errors()))


_Tasks = Annotated[list[Annotated[Item, WrapValidator(_or_faulty)]], Field(max_length=BATCH_TASKS)]


class _Batch(BaseModel):
    model_config = ConfigDict(extra="forbid")


class Submissions(_Batch):
    tasks: _Tasks[NewTask]


class Cancellations(_Batch):
    tasks: _Tasks[NamedTask]


class Redirects(_Batch):
    tasks: _Tasks[RedirectedTask]


@router.post("/submit", dependencies=OWN_TASKS_ONLY)
async def submit_tasks(
    backend: GivenBackend,
    request: Request,
    batch: Submissions,
    stamp: Stamp = BARE,
    position: Position = None,
) -> BatchAnswers:
    """As `POST /v1/tasks` for each. Those that come first get the free places on the belt.

    They are saved in their order: none is saved behind one that is not saved and has to be repeated.
    """
    order = SavingOrder(_acting(batch.tasks))

    def submit(task: NewTask, now: float, reply: Reply) -> None:
        backend.station.requests.submit(
            task.task_request(), now, reply, stamp, position, task.scanned_unix_s, order
        )

    return await _answer_each(backend, request, batch.tasks, submit)


@router.post("/cancel")
async def cancel_tasks(
    backend: GivenBackend, request: Request, batch: Cancellations, owner: RetiredOwner, stamp: Stamp = BARE
) -> BatchAnswers:
    """As `POST /v1/tasks/{id}/cancel` for each."""

    def cancel(task: NamedTask, now: float, reply: Reply) -> None:
        backend.station.requests.cancel(task.id, now, reply, task.attempt, stamp, task.uid, owner)

    return await _answer_each(backend, request, batch.tasks, cancel)


@router.post("/redirect")
async def redirect_tasks(
    backend: GivenBackend, request: Request, batch: Redirects, owner: RetiredOwner, stamp: Stamp = BARE
) -> BatchAnswers:
    """As `POST /v1/tasks/{id}/redirect` for each."""

    def redirect(task: RedirectedTask, now: float, reply: Reply) -> None:
        backend.station.requests.redirect(
            task.id, task.redirect(), now, reply, task.attempt, stamp, task.uid, owner
        )

    return await _answer_each(backend, request, batch.tasks, redirect)


def _acting(tasks: Sequence[Item | _Faulty]) -> dict[str, Item]:
    """By barcode, those that are sound and that the batch names only once."""
    uses = Counter(task.id for task in tasks)
    return {task.id: task for task in tasks if not isinstance(task, _Faulty) and uses[task.id] == 1}


async def _answer_each(
    backend: Backend,
    request: Request,
    tasks: Sequence[Item | _Faulty],
    write: Callable[[Item, float, Reply], None],
) -> BatchAnswers:
    acting = _acting(tasks)
    asked = [backend.runner.ask(partial(write, task)) for task in acting.values()]
    answers = dict(zip(acting, await asyncio.gather(*asked), strict=True))

    def answer_to(task: Item | _Faulty) -> TaskResponse:
        if isinstance(task, _Faulty):
            return TaskResponse(StatusCode.INVALID, detail=task.detail)
        return answers.get(task.id) or TaskResponse(StatusCode.INVALID, detail=_TWICE)

    shown = [_shown(backend, answer_to(task)) for task in tasks]
    for answer in shown:
        request.app.state.metrics.answered_in_batch(answer.status)
    return BatchAnswers(answers=shown)


def _shown(backend: Backend, answer: TaskResponse) -> TaskAnswer:
    if answer.status and answer.code in (StatusCode.OK, StatusCode.SAVED):
        return TaskAnswer(status=int(answer.code), task=backend.task_of(answer.status))
    gone = backend.gone_task_of(answer.gone, answer.earlier) if answer.gone else None
    return TaskAnswer(status=int(answer.code), detail=explained(answer.code, answer.detail), gone=gone)
