"""Outcomes as server-sent events.

A stream keeps nothing but its cursor, which the ledger gives out and which survives a restart, so a client
that comes back with `Last-Event-ID` misses nothing within the retention time. A slow client only makes its
own stream wait. If the station can no longer vouch for its ledger, the stream ends and the client asks again.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import Annotated

import msgspec
from fastapi import APIRouter, Header, Query
from fastapi.responses import StreamingResponse

from skerry.model.node_names import NodeId
from skerry.model.tasks import StatusCode
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.errors import require
from skerry.runtime.api.request_bodies import InductName, node_or_none

_TASK = {"contentMediaType": "application/json", "contentSchema": {"$ref": "#/components/schemas/Task"}}
_EVENT = {"id": {"type": "string"}, "event": {"const": "outcome"}, "data": {"type": "string", **_TASK}}
EVENT_CONTENT = {"text/event-stream": {"schema": {"type": "object", "properties": _EVENT}}}
"""For the OpenAPI document: the framework can't tell what one event looks like."""

_BATCH = 50
_POLL_S = 0.1
_KEEP_ALIVE_S = 15.0
_CURSOR_MAX = 2**63

router = APIRouter()


class _EventStream(StreamingResponse):
    media_type = "text/event-stream"


async def _events(backend: Backend, cursor: int, induct: NodeId | None, follow: bool) -> AsyncIterator[str]:
    yield "retry: 1000\n\n"
    spoke_at = backend.now()
    outcomes = backend.station.requests.outcomes
    while (batch := outcomes(cursor, _BATCH, backend.now(), induct)).code is StatusCode.OK:
        for outcome in batch.outcomes:
            cursor = outcome.cursor
            task = msgspec.json.encode(backend.task_of(outcome.status)).decode()
            yield f"id: {cursor}\nevent: outcome\ndata: {task}\n\n"
        if not (batch.outcomes or follow):
            return
        if backend.now() - spoke_at > _KEEP_ALIVE_S:
            spoke_at = backend.now()
            yield ": still here\n\n"
        await asyncio.sleep(0 if batch.outcomes else _POLL_S)


@router.get("/outcomes", response_class=_EventStream)
async def stream_outcomes(
    backend: GivenBackend,
    induct: Annotated[InductName | None, Query(description="A retired station that this mirrors.")] = None,
    follow: Annotated[bool, Query(description="False: end once there is nothing more to send.")] = True,
    last_event_id: Annotated[int, Header(ge=0, le=_CURSOR_MAX)] = 0,
) -> _EventStream:
    """An `outcome` event, whose data is the task, for each task that ends. Some may come twice."""
    whose = node_or_none(induct)
    first = backend.station.requests.outcomes(last_event_id, 1, backend.now(), whose)
    require(first.code, first.detail)
    return _EventStream(_events(backend, last_event_id, whose, follow), headers={"Cache-Control": "no-store"})
