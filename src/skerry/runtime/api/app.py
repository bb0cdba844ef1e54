"""Puts the routes together behind the gate, and completes the generated OpenAPI document."""

from collections.abc import Mapping

from fastapi import APIRouter, FastAPI
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException

from skerry.induct import InductConfig
from skerry.model.api_tokens import ApiToken
from skerry.model.node_names import name_of
from skerry.model.ports import NodeContext
from skerry.model.strategy import Strategy
from skerry.model.tasks import STAMP_HEADER, STATION_HEADER
from skerry.runtime.api.errors import ProblemDetails, documented, on_bad_input, on_refusal
from skerry.runtime.api.fleet_routes import add_fleet_routes
from skerry.runtime.api.metrics import Metrics
from skerry.runtime.api.middleware import OPEN_PATHS, AccessMiddleware, role_for
from skerry.runtime.api.operations_metrics import OperationsMetrics
from skerry.runtime.api.outcome_stream import EVENT_CONTENT, add_outcome_routes
from skerry.runtime.api.station_routes import add_probe_routes, add_station_routes
from skerry.runtime.api.task_routes import add_task_routes
from skerry.runtime.async_station import AsyncStation

_MEANT_FOR = {
    "name": STATION_HEADER,
    "in": "header",
    "description": "The station that the request is meant for. Any other answers 421.",
    "schema": {"type": "string", "examples": ["induct-0"]},
}


def build_app(
    async_station: AsyncStation,
    context: NodeContext,
    strategy: Strategy,
    config: InductConfig,
    metrics: Metrics,
    tokens: Mapping[str, ApiToken],
) -> FastAPI:
    app = FastAPI(
        title="Skerry induct station",
        version="1",
        description="Submit parcels to the station on whose belt they lie, and follow them to their outcome.",
        docs_url=None,  # both viewers load from a CDN
        redoc_url=None,
        redirect_slashes=False,
        generate_unique_id_function=lambda route: route.name,
        exception_handlers={HTTPException: on_refusal, RequestValidationError: on_bad_input},
    )
    v1 = APIRouter(prefix="/v1", responses=documented(401, 403, 413, 421, 422, 503))
    add_task_routes(v1, async_station, context)
    add_outcome_routes(v1, async_station, context)
    add_station_routes(v1, async_station, context, config)
    add_fleet_routes(v1, async_station, context, strategy, config)
    app.include_router(v1)
    add_probe_routes(app.router, async_station, metrics, OperationsMetrics(async_station, context, strategy))
    app.add_middleware(
        AccessMiddleware,
        tokens=tokens,
        metrics=metrics,
        name=name_of(context.me),
        stamp=lambda: async_station.station.requests.stamps.latest,
    )

    # Generated now, because later it would stall the station's logic for as long as it takes.
    document = app.openapi()
    document["components"]["schemas"]["Problem"] = ProblemDetails.model_json_schema()
    document["components"]["securitySchemes"] = {"token": {"type": "http", "scheme": "bearer"}}
    document["paths"]["/v1/outcomes"]["get"]["responses"]["200"]["content"] = EVENT_CONTENT
    for path, operations in document["paths"].items():
        for method, operation in operations.items():
            operation["security"] = [] if path in OPEN_PATHS else [{"token": []}]
            if path not in OPEN_PATHS:
                operation["x-role"] = role_for(method.upper(), path).value
                operation.setdefault("parameters", []).append(_MEANT_FOR)
            for answer in operation["responses"].values():
                answer.setdefault("headers", {})[STAMP_HEADER] = {"schema": {"type": "string"}}
    return app
