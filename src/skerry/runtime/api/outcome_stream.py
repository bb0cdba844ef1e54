"""Outcomes as server-sent events.

A stream keeps nothing but its cursor, which the ledger gives out and which survives a restart, so a client
that comes back with `Last-Event-ID` misses nothing within the retention time. A slow client only makes its
own stream wait. If the station can no longer vouch for its ledger, the stream ends and the client asks again.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import Annotated

from fastapi import APIRouter, Header, Query
from fastapi.responses import StreamingResponse

from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.tasks import StatusCode
from skerry.runtime.api.bodies import InductName, Task
from skerry.runtime.api.errors import require
from skerry.runtime.api.task_routes import node_or_none
from skerry.runtime.async_station import AsyncStation

_TASK = {"contentMediaType": "application/json", "contentSchema": {"$ref": "#/components/schemas/Task"}}
_EVENT = {"id": {"type": "string"}, "event": {"const": "outcome"}, "data": {"type": "string", **_TASK}}
EVENT_CONTENT = {"text/event-stream": {"schema": {"type": "object", "properties": _EVENT}}}
"""For the OpenAPI document: the framework can't tell what one event looks like."""

_BATCH = 50
_POLL_S = 0.1
_KEEP_ALIVE_S = 15.0
_CURSOR_MAX = 2**63


class _EventStream(StreamingResponse):
    media_type = "text/event-stream"


def add_outcome_routes(router: APIRouter, async_station: AsyncStation, context: NodeContext) -> None:
    async def events(cursor: int, induct: NodeId | None, follow: bool) -> AsyncIterator[str]:
        yield "retry: 1000\n\n"
        spoke_at = async_station.clock()
        while (
            batch := async_station.station.requests.outcomes(cursor, _BATCH, async_station.clock(), induct)
        ).code is StatusCode.OK:
            for outcome in batch.outcomes:
                cursor = outcome.cursor
                task = Task.of(outcome.status, context.floor).model_dump_json()
                yield f"id: {cursor}\nevent: outcome\ndata: {task}\n\n"
            if not (batch.outcomes or follow):
                return
            if async_station.clock() - spoke_at > _KEEP_ALIVE_S:
                spoke_at = async_station.clock()
                yield ": still here\n\n"
            await asyncio.sleep(0 if batch.outcomes else _POLL_S)

    @router.get("/outcomes", response_class=_EventStream)
    async def stream_outcomes(
        induct: Annotated[
            InductName | None, Query(description="A retired station that this mirrors.")
        ] = None,
        follow: Annotated[bool, Query(description="False: end once there is nothing more to send.")] = True,
        last_event_id: Annotated[int, Header(ge=0, le=_CURSOR_MAX)] = 0,
    ) -> _EventStream:
        """An `outcome` event, whose data is the task, for each task that ends. Some may come twice."""
        whose = node_or_none(induct)
        first = async_station.station.requests.outcomes(last_event_id, 1, async_station.clock(), whose)
        require(first.code, first.detail)
        return _EventStream(events(last_event_id, whose, follow), headers={"Cache-Control": "no-store"})
