"""The operator's routes: health, metrics, draining, and retiring a station that is gone."""

from datetime import UTC, datetime
from functools import partial
from typing import Any

from fastapi import APIRouter, Response
from fastapi.responses import PlainTextResponse
from msgspec.structs import asdict

from skerry.induct import InductConfig
from skerry.model.node_names import Kind, id_of, kind_of, name_of
from skerry.model.ports import NodeContext
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.runtime.api.bodies import Done, DrainableName, InductName, Ledger, Station
from skerry.runtime.api.errors import documented, require
from skerry.runtime.api.metrics import MEDIA_TYPE, Metrics
from skerry.runtime.api.operations_metrics import OperationsMetrics
from skerry.runtime.api.task_routes import Stamp
from skerry.runtime.async_station import AsyncStation


def add_station_routes(
    router: APIRouter, async_station: AsyncStation, context: NodeContext, config: InductConfig
) -> None:

    def done(answer: TaskResponse, what: str) -> Done:
        require(answer.code, answer.detail)
        return Done(detail=answer.detail or what)

    async def set_drained(name: str, on: bool, stamp: str | None) -> TaskResponse:
        node = id_of(name)
        if kind_of(node) is Kind.ROBOT:
            return await async_station.ask(
                partial(async_station.station.requests.drain_robot, node, on, stamp=stamp)
            )
        if node != context.me:
            return TaskResponse(
                StatusCode.INVALID, detail=f"this is {name_of(context.me)}: ask {name} itself"
            )
        return await async_station.ask(partial(async_station.station.requests.drain, on, stamp=stamp))

    @router.get("/station")
    async def read_station() -> Station:
        """How this station is doing."""
        health = async_station.station.requests.health(async_station.clock())
        ledgers = [
            Ledger(
                induct=name_of(ledger.induct),
                replicas=list(map(name_of, ledger.replicas)),
                protection=ledger.protection,
                has_gap=ledger.has_gap,
            )
            for ledger in health.ledgers
        ]
        fields: dict[str, Any] = asdict(health)
        fields.update(mirrors=list(map(name_of, health.mirrors)), ledgers=ledgers)
        time = datetime.fromtimestamp(context.wall(), UTC)
        return Station(name=name_of(context.me), time=time, queue=config.queue, **fields)

    @router.post("/station/accept-loss", responses=documented(412))
    async def accept_loss(stamp: Stamp = None) -> Done:
        """After too many disks were lost: take tasks again, though some may be missing."""
        return done(
            await async_station.ask(partial(async_station.station.requests.accept_loss, stamp=stamp)),
            "the loss is accepted",
        )

    @router.put("/nodes/{name}/drain", responses=documented(412))
    async def drain_node(name: DrainableName, stamp: Stamp = None) -> Done:
        """Takes this station, or any robot, out of service. It finishes what it has and takes no more."""
        return done(await set_drained(name, True, stamp), f"{name} is drained")

    @router.delete("/nodes/{name}/drain", responses=documented(412))
    async def put_node_back(name: DrainableName, stamp: Stamp = None) -> Done:
        """Puts a drained robot or station back in service."""
        return done(await set_drained(name, False, stamp), f"{name} is back in service")

    @router.post("/nodes/{name}/retire", responses=documented(409, 412))
    async def retire_station(name: InductName, accept_loss: bool = False, stamp: Stamp = None) -> Done:
        """Of another station, that will never return. Its tasks get their outcomes.

        409: it is alive, or too few replicas of a ledger answer without it. `accept_loss` overrules the
        second. It states that the station is off for good, and accepts the loss of what only it holds.
        """
        retire = partial(
            async_station.station.requests.retire, id_of(name), accept_loss=accept_loss, stamp=stamp
        )
        return done(await async_station.ask(retire), f"{name} is retired")


def add_probe_routes(
    router: APIRouter, async_station: AsyncStation, metrics: Metrics, operations: OperationsMetrics
) -> None:
    """These need no token, and so name no parcel."""

    @router.get("/healthz")
    async def check_health() -> Done:
        """The process runs. Restart it only if this fails."""
        return Done(detail="alive")

    @router.get("/readyz", responses=documented(503))
    async def check_readiness() -> Done:
        """The station can save a task now, if it has room."""
        health = async_station.station.requests.health(async_station.clock())
        require(StatusCode.OK if health.ready else StatusCode.UNAVAILABLE, health.detail)
        return Done(detail=health.detail or "ready")

    @router.get("/metrics", response_class=PlainTextResponse)
    async def read_metrics() -> Response:
        """In Prometheus's text format."""
        page = metrics.page(
            async_station.station.requests.health(async_station.clock()), async_station.station.tables()
        )
        return Response(page + operations.page(), media_type=MEDIA_TYPE)
