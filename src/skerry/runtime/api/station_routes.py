"""The operator's routes: health, metrics, draining, and retiring a station that is gone."""

from datetime import UTC, datetime
from functools import partial
from typing import Any

from fastapi import APIRouter, Request, Response
from fastapi.responses import PlainTextResponse
from msgspec.structs import asdict

from skerry.api_schema import Done, Ledger, Station
from skerry.model.node_names import Kind, id_of, kind_of, name_of
from skerry.model.tasks import BARE, StatusCode, TaskResponse
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.errors import documented, require
from skerry.runtime.api.metrics import MEDIA_TYPE, Metrics
from skerry.runtime.api.operations_metrics import OperationsMetrics
from skerry.runtime.api.request_bodies import DrainableName, InductName, Stamp

router = APIRouter()
probes = APIRouter()
"""These routes need no token, and so name no parcel."""


def _done(answer: TaskResponse, what: str) -> Done:
    require(answer.code, answer.detail)
    return Done(detail=answer.detail or what)


async def _set_drained(backend: Backend, name: str, on: bool, stamp: str) -> TaskResponse:
    node = id_of(name)
    if kind_of(node) is Kind.ROBOT:
        return await backend.runner.ask(partial(backend.station.requests.drain_robot, node, on, stamp=stamp))
    if node != backend.context.me:
        detail = f"this is {name_of(backend.context.me)}: ask {name} itself"
        return TaskResponse(StatusCode.INVALID, detail=detail)
    return await backend.runner.ask(partial(backend.station.requests.drain, on, stamp=stamp))


@router.get("/station")
async def read_station(backend: GivenBackend) -> Station:
    """How this station is doing."""
    health = backend.station.requests.health(backend.now())
    ledgers = [
        Ledger(
            induct=name_of(ledger.induct),
            replicas=tuple(map(name_of, ledger.replicas)),
            protection=ledger.protection,
            has_gap=ledger.has_gap,
        )
        for ledger in health.ledgers
    ]
    fields: dict[str, Any] = asdict(health)
    fields.update({key: tuple(map(name_of, fields[key])) for key in ("mirrors", "retired", "written_off")})
    fields.update(ledgers=tuple(ledgers))
    time = datetime.fromtimestamp(backend.context.wall(), UTC)
    return Station(name=name_of(backend.context.me), time=time, queue=backend.config.queue, **fields)


@router.post("/station/accept-loss", responses=documented(412, 428))
async def accept_loss(backend: GivenBackend, stamp: Stamp = BARE) -> Done:
    """After too many disks were lost: take tasks again, though some may be missing."""
    answer = await backend.runner.ask(partial(backend.station.requests.accept_loss, stamp=stamp))
    return _done(answer, "the loss is accepted")


@router.post("/station/confirm-plan", responses=documented(409))
async def confirm_plan(backend: GivenBackend, version: int) -> Done:
    """This version of the plan is the newest, so serve on it without waiting for witnesses.

    While the station answers no other request, this one has to come from its own machine.
    """
    answer = await backend.runner.ask(partial(backend.station.requests.confirm_plan, version))
    return _done(answer, "the plan is confirmed")


@router.put("/nodes/{name}/drain", responses=documented(412, 428))
async def drain_node(backend: GivenBackend, name: DrainableName, stamp: Stamp = BARE) -> Done:
    """Takes this station, or any robot, out of service. It finishes what it has and takes no more."""
    return _done(await _set_drained(backend, name, True, stamp), f"{name} is drained")


@router.delete("/nodes/{name}/drain", responses=documented(412, 428))
async def put_node_back(backend: GivenBackend, name: DrainableName, stamp: Stamp = BARE) -> Done:
    """Puts a drained robot or station back in service."""
    return _done(await _set_drained(backend, name, False, stamp), f"{name} is back in service")


@router.post("/nodes/{name}/retire", responses=documented(409, 412, 428))
async def retire_station(
    backend: GivenBackend, name: InductName, accept_loss: bool = False, stamp: Stamp = BARE
) -> Done:
    """Of another station, that will never return. Its tasks get their outcomes.

    409: it is alive, or too few replicas of a ledger answer without it. `accept_loss` overrules the
    second. It states that the station is off for good, and accepts the loss of what only it holds.
    """
    retire = partial(backend.station.requests.retire, id_of(name), accept_loss=accept_loss, stamp=stamp)
    return _done(await backend.runner.ask(retire), f"{name} is retired")


@router.get("/nodes/{name}/retire", responses=documented(409))
async def preview_write_off(backend: GivenBackend, name: InductName) -> Done:
    """Says which ledgers a retirement with `accept_loss` would seal. It changes nothing."""
    preview = partial(backend.station.requests.retire, id_of(name), preview=True)
    return _done(await backend.runner.ask(preview), "")


@probes.get("/healthz")
async def check_health() -> Done:
    """The process runs. Restart it only if this fails."""
    return Done(detail="alive")


@probes.get("/readyz", responses=documented(503))
async def check_readiness(backend: GivenBackend) -> Done:
    """The station can save a task now, if it has room."""
    health = backend.health()
    require(StatusCode.OK if health.ready else StatusCode.UNAVAILABLE, health.detail)
    return Done(detail=health.detail or "ready")


@probes.get("/metrics", response_class=PlainTextResponse)
async def read_metrics(backend: GivenBackend, request: Request) -> Response:
    """In Prometheus's text format."""
    metrics: Metrics = request.app.state.metrics
    operations: OperationsMetrics = request.app.state.operations_metrics
    page = metrics.page(backend.health(), backend.station.tables())
    return Response(page + operations.page(), media_type=MEDIA_TYPE)
