"""Puts the routes together behind the middleware, and completes the generated OpenAPI document."""

import asyncio
from collections.abc import Mapping
from functools import partial

from fastapi import Depends, FastAPI, Response
from fastapi.responses import JSONResponse
from starlette.types import ASGIApp, Message

from skerry.http_server import new_app, problem, refuse_unused_body
from skerry.model.api_tokens import ApiToken
from skerry.model.node_names import name_of
from skerry.model.tasks import POSITION_HEADER, RETENTION_HEADER, STAMP_HEADER, STATION_HEADER
from skerry.runtime.api import (
    batch_routes,
    fleet_routes,
    order_routes,
    outcome_stream,
    station_routes,
    task_routes,
)
from skerry.runtime.api.backend import Backend
from skerry.runtime.api.errors import documented, problem_schemas
from skerry.runtime.api.metrics import Metrics
from skerry.runtime.api.middleware import OPEN_PATHS, WARM_UP, AccessMiddleware, role_for
from skerry.runtime.api.operations_metrics import OperationsMetrics

_MEANT_FOR = {
    "name": STATION_HEADER,
    "in": "header",
    "description": "The station that the request is meant for. Any other answers 421.",
    "schema": {"type": "string", "examples": ["induct-0"]},
}


def _unconfirmed(backend: Backend) -> Response | None:
    """The 503 has the station's name and phase, so that a client does not take it for dead."""
    if backend.station.plan_confirmation.confirmed:
        return None
    health = backend.health()
    return problem(503, health.detail, name=name_of(backend.context.me), phase=health.phase)


def build_app(backend: Backend, metrics: Metrics, tokens: Mapping[str, ApiToken]) -> FastAPI:
    app = new_app(
        title="Skerry induct station",
        version="1",
        description="Submit parcels to the station on whose belt they lie, and follow them to their outcome.",
        generate_unique_id_function=lambda route: route.name,
        dependencies=[Depends(refuse_unused_body)],
    )
    app.state.backend, app.state.metrics = backend, metrics
    app.state.batch_turns = asyncio.Semaphore(batch_routes.AT_ONCE)
    app.state.operations_metrics = OperationsMetrics(backend)
    for routes in (task_routes, batch_routes, outcome_stream, station_routes, fleet_routes, order_routes):
        app.include_router(routes.router, prefix="/v1", responses=documented(401, 403, 413, 421, 422, 503))
    app.include_router(station_routes.probes)
    app.add_middleware(
        AccessMiddleware,
        tokens=tokens,
        metrics=metrics,
        name=name_of(backend.context.me),
        stamp=lambda: backend.station.requests.stamps.latest,
        on_stamp=lambda stamp: backend.station.requests.witness.hear(stamp),
        position=lambda: backend.station.requests.position,
        retention_s=lambda: backend.config.retention_s,
        labels=backend.labels,
        unconfirmed=partial(_unconfirmed, backend),
    )

    # Generated now, because later it would stall the station's logic for as long as it takes.
    document = app.openapi()
    document["components"]["schemas"] |= problem_schemas()
    document["components"]["securitySchemes"] = {"token": {"type": "http", "scheme": "bearer"}}
    document["paths"]["/v1/outcomes"]["get"]["responses"]["200"] |= outcome_stream.STREAM_DESCRIPTION
    for path, operations in document["paths"].items():
        for method, operation in operations.items():
            operation["security"] = [] if path in OPEN_PATHS else [{"token": []}]
            if path not in OPEN_PATHS:
                operation["x-role"] = role_for(method.upper(), path).value
                operation.setdefault("parameters", []).append(_MEANT_FOR)
            for answer in operation["responses"].values():
                for header in (STAMP_HEADER, RETENTION_HEADER, POSITION_HEADER):
                    answer.setdefault("headers", {})[header] = {"schema": {"type": "string"}}

    @app.get("/openapi.json", include_in_schema=False)
    async def read_openapi() -> Response:
        return JSONResponse(document)

    return app


async def warm_up(app: ASGIApp) -> None:
    """The framework builds much on first use. Two requests that change nothing pay for that now."""

    async def receive() -> Message:
        return {"type": "http.request", "body": b"{}"}

    async def send(_: Message) -> None:
        pass

    for method, path in (("POST", "/v1/tasks"), ("GET", "/v1/station")):
        request = {"method": method, "path": path, "query_string": b"", "headers": []}
        scope = {"type": "http", WARM_UP: 1, **request}
        await app(scope, receive, send)
