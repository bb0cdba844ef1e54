"""Outcomes as server-sent events.

A stream keeps nothing but its cursor, which the ledger gives out and which survives a restart, so a client
that comes back with `Last-Event-ID` misses nothing. If outcomes after that cursor have been pruned, it gets
410. A slow client only makes its own stream wait, and if it falls that far behind, the same problem is the
stream's last event. At a mirror it also keeps which outcomes it has sent early (`mirrored_outcomes.py`).

If the station can no longer vouch for its ledger, the stream ends and the client asks again. With
`follow=false` an end says that there are no more outcomes, so such a stream is broken off instead.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress
from functools import partial
from typing import Annotated

import msgspec
from fastapi import APIRouter, Header, Query, Request, Response
from fastapi.responses import StreamingResponse
from starlette.types import Send

from skerry.http_server import problem
from skerry.ledger.mirrored_outcomes import Told
from skerry.model.node_names import NodeId, name_of
from skerry.model.requests import NumberedOutcome, OutcomeListing
from skerry.model.tasks import CAUGHT_UP, CURSOR_HEADER, GAP_EVENT, KEEP_ALIVE_HEADER, StatusCode
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.errors import described, require
from skerry.runtime.api.middleware import ENDLESS
from skerry.runtime.api.request_bodies import InductName, node_or_none


def _described_event(name: str, data: str) -> dict[str, object]:
    content = {
        "contentMediaType": "application/json",
        "contentSchema": {"$ref": f"#/components/schemas/{data}"},
    }
    fields = {"id": {"type": "string"}, "event": {"const": name}, "data": {"type": "string", **content}}
    return {"type": "object", "properties": fields}


_EVENT = {"anyOf": [_described_event("outcome", "Task"), _described_event(GAP_EVENT, "GapProblem")]}
_CURSOR = {
    "description": "The `Last-Event-ID` to come back with until an event has come.",
    "schema": {"type": "string"},
}
STREAM_DESCRIPTION = {
    "content": {"text/event-stream": {"schema": _EVENT}},
    "headers": {CURSOR_HEADER: _CURSOR},
}
"""For the OpenAPI document: the framework can't tell what one event looks like."""

_GAP = described(410, "Outcomes after `Last-Event-ID` are no longer kept.", "GapProblem")

_BATCH = 50
_POLL_S = 0.1
_ASK_AGAIN_S = 4.0  # while there is no news; a lone station also takes it as a sign that its wire works
_KEEP_ALIVE_S = 15.0
_CURSOR_MAX = 2**63

_IdleSeconds = Annotated[
    float,
    Header(
        alias=KEEP_ALIVE_HEADER,
        ge=_POLL_S,
        le=_KEEP_ALIVE_S,
        description="An idle stream gets a comment after so many seconds, so that silence shows a failure.",
    ),
]

router = APIRouter()


class _BrokenOff(Exception):
    pass


class _EventStream(StreamingResponse):
    media_type = "text/event-stream"

    async def stream_response(self, send: Send) -> None:
        with suppress(_BrokenOff):  # the server closes a connection whose answer is left unfinished
            await super().stream_response(send)


async def _ask(backend: Backend, cursor: int, induct: NodeId | None, told: Told = ()) -> OutcomeListing:
    call = partial(backend.station.requests.outcomes, cursor, _BATCH, induct=induct, told=told)
    return await backend.runner.ask_for(OutcomeListing, call)


def _event(backend: Backend, outcome: NumberedOutcome) -> str:
    task = msgspec.json.encode(backend.task_of(outcome.status)).decode()
    return f"id: {outcome.cursor}\nevent: outcome\ndata: {task}\n\n"


def _gap(backend: Backend, batch: OutcomeListing, induct: NodeId | None) -> Response:
    whose = name_of(backend.context.me if induct is None else induct)
    return problem(int(batch.code), batch.detail, induct=whose, resume_after=str(batch.first_cursor))


async def _events(
    backend: Backend, batch: OutcomeListing, cursor: int, induct: NodeId | None, follow: bool, idle_s: float
) -> AsyncIterator[str]:
    yield "retry: 1000\n\n"
    spoke_at, told = backend.now(), set[tuple[str, str | None]]()
    has_news = backend.station.requests.has_outcomes
    while batch.code is StatusCode.OK:
        if batch.outcomes:  # as one part, since each part waits for the server's thread
            cursor, spoke_at = batch.outcomes[-1].cursor, backend.now()
            yield "".join(_event(backend, outcome) for outcome in batch.outcomes)
        elif not follow:
            yield f"{CAUGHT_UP}\n\n"
            return
        for outcome in batch.outcomes:
            (told.add if outcome.is_early else told.discard)((outcome.status.task, outcome.status.reason))
        await asyncio.sleep(0)
        until = backend.now() + _ASK_AGAIN_S
        while follow and backend.now() < until and not has_news(cursor, induct, told):
            if backend.now() - spoke_at >= idle_s:
                spoke_at = backend.now()
                yield ": still here\n\n"
            await asyncio.sleep(_POLL_S)
        batch = await _ask(backend, cursor, induct, told)
    if batch.code is StatusCode.GONE:
        yield f"event: {GAP_EVENT}\ndata: {bytes(_gap(backend, batch, induct).body).decode()}\n\n"
    if not follow:
        raise _BrokenOff


@router.get("/outcomes", response_class=_EventStream, responses={410: _GAP})
async def stream_outcomes(
    backend: GivenBackend,
    request: Request,
    induct: Annotated[InductName | None, Query(description="A station that this one mirrors.")] = None,
    follow: Annotated[bool, Query(description="False: end once there is nothing more to send.")] = True,
    last_event_id: Annotated[int, Header(ge=0, le=_CURSOR_MAX)] = 0,
    idle_s: _IdleSeconds = _KEEP_ALIVE_S,
) -> Response:
    """An `outcome` event, whose data is the task, for each task that ends. Some may come twice.

    Without `Last-Event-ID` it begins with the oldest that is kept. If its client falls so far behind that
    outcomes are pruned unread, it ends with a `gap` event, whose data is the problem of a 410.

    A mirror also sends outcomes that have no place in the stream yet. Such an event repeats the id before it,
    and comes again later with an id of its own.
    """
    whose, request.scope[ENDLESS] = node_or_none(induct), follow
    first = await _ask(backend, last_event_id, whose)
    if first.code is StatusCode.GONE:
        return _gap(backend, first, whose)
    require(first.code, first.detail)
    cursor = last_event_id or first.first_cursor
    events = _events(backend, first, cursor, whose, follow, idle_s)
    return _EventStream(events, headers={"Cache-Control": "no-store", CURSOR_HEADER: str(cursor)})
