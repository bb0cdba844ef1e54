"""Puts the routes together behind the gate, and completes the generated OpenAPI document."""

from collections.abc import Mapping

from fastapi import APIRouter, FastAPI
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException

from skerry.hub.access import ApiToken
from skerry.hub.names import name_of
from skerry.hub.orders import STAMP_HEADER, STATION_HEADER
from skerry.hub.ports import Setting
from skerry.hub.strategy import Strategy
from skerry.induct import InductRules
from skerry.site.api.fleet import add_fleet_routes
from skerry.site.api.gate import OPEN_PATHS, Gate, role_for
from skerry.site.api.metrics import Metrics
from skerry.site.api.operations_metrics import OperationsMetrics
from skerry.site.api.outcomes import EVENT_CONTENT, add_outcome_routes
from skerry.site.api.problems import Problem, documented, on_bad_input, on_refusal
from skerry.site.api.station import add_probe_routes, add_station_routes
from skerry.site.api.tasks import add_task_routes
from skerry.site.clerk import Clerk

_MEANT_FOR = {
    "name": STATION_HEADER,
    "in": "header",
    "description": "The station that the request is meant for. Any other answers 421.",
    "schema": {"type": "string", "examples": ["induct-0"]},
}


def build_app(
    clerk: Clerk,
    setting: Setting,
    strategy: Strategy,
    rules: InductRules,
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
    add_task_routes(v1, clerk, setting)
    add_outcome_routes(v1, clerk, setting)
    add_station_routes(v1, clerk, setting, rules)
    add_fleet_routes(v1, clerk, setting, strategy, rules)
    app.include_router(v1)
    add_probe_routes(app.router, clerk, metrics, OperationsMetrics(clerk, setting, strategy))
    app.add_middleware(
        Gate,
        tokens=tokens,
        metrics=metrics,
        name=name_of(setting.me),
        stamp=lambda: clerk.station.stamps.latest,
    )

    # Generated now, because later it would stall the station's logic for as long as it takes.
    document = app.openapi()
    document["components"]["schemas"]["Problem"] = Problem.model_json_schema()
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
