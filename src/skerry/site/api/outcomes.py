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

from skerry.hub.names import NodeId
from skerry.hub.orders import Verdict
from skerry.hub.ports import Setting
from skerry.site.api.bodies import InductName, Task
from skerry.site.api.problems import require
from skerry.site.api.tasks import node_or_none
from skerry.site.clerk import Clerk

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


def add_outcome_routes(router: APIRouter, clerk: Clerk, setting: Setting) -> None:
    async def events(cursor: int, induct: NodeId | None, follow: bool) -> AsyncIterator[str]:
        yield "retry: 1000\n\n"
        spoke_at = clerk.clock()
        while (batch := clerk.station.outcomes(cursor, _BATCH, clerk.clock(), induct)).verdict is Verdict.OK:
            for outcome in batch.outcomes:
                cursor = outcome.cursor
                task = Task.of(outcome.status, setting.floor).model_dump_json()
                yield f"id: {cursor}\nevent: outcome\ndata: {task}\n\n"
            if not (batch.outcomes or follow):
                return
            if clerk.clock() - spoke_at > _KEEP_ALIVE_S:
                spoke_at = clerk.clock()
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
        first = clerk.station.outcomes(last_event_id, 1, clerk.clock(), whose)
        require(first.verdict, first.detail)
        return _EventStream(events(last_event_id, whose, follow), headers={"Cache-Control": "no-store"})
