"""The operator's routes: health, metrics, draining, and evacuating or retiring a station."""

from datetime import UTC, datetime
from functools import partial
from typing import Any

from fastapi import APIRouter, Request, Response
from fastapi.responses import PlainTextResponse
from msgspec.structs import asdict

from skerry.api_schema import AwaitedRobot, Done, Drain, Evacuation, Ledger, StandStop, Station
from skerry.grants.station import TrafficStation
from skerry.model.node_names import Kind, id_of, is_mirror, kind_of, name_of
from skerry.model.requests import EvacuationReport
from skerry.model.tasks import BARE, StatusCode, TaskResponse
from skerry.runtime.api.backend import Backend, GivenBackend, time_of
from skerry.runtime.api.errors import documented, require
from skerry.runtime.api.metrics import MEDIA_TYPE, Metrics
from skerry.runtime.api.middleware import HAS_TOKEN
from skerry.runtime.api.operations_metrics import OperationsMetrics
from skerry.runtime.api.request_bodies import EjectName, HolderName, InductName, NodeName, SeenHead, Stamp
from skerry.runtime.traffic_nodes import InductInTraffic

router = APIRouter()
probes = APIRouter()
"""These routes need no token, and so name no parcel."""

_PENDING: dict[int | str, dict[str, Any]] = {
    202: {"model": Drain, "description": "It is saved, and the chute has yet to store it."}
}


def _done(answer: TaskResponse, what: str) -> Done:
    require(answer.code, answer.detail)
    return Done(detail=answer.detail or what)


def _drain(backend: Backend, name: str, *, drained: bool, pending: bool) -> Drain:
    detail = f"{name} is {'drained' if drained else 'back in service'}"
    if pending:
        what = "drain" if drained else "return to service"
        detail = f"the {what} of {name} is saved, and pending until that station has stored it"
    return Drain(detail=detail, induct=name_of(backend.context.me), drained=drained, pending=pending)


async def _set_drained(backend: Backend, name: str, on: bool, stamp: str, response: Response) -> Drain:
    node, requests = id_of(name), backend.station.requests
    if kind_of(node) is Kind.INDUCT:
        if node != backend.context.me:
            require(StatusCode.INVALID, f"this is {name_of(backend.context.me)}: ask {name} itself")
        answer = await backend.runner.ask(partial(requests.drain, on, stamp=stamp))
    else:
        drain = requests.drain_robot if kind_of(node) is Kind.ROBOT else requests.drain_chute
        answer = await backend.runner.ask(partial(drain, node, on, stamp=stamp))
    require(answer.code, answer.detail)
    response.status_code = int(answer.code)
    return _drain(backend, name, drained=on, pending=answer.code is StatusCode.PENDING)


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
            loss_accepted_at=time_of(ledger.loss_accepted_at),
            in_step=tuple(map(name_of, ledger.in_step)),
            keepers=tuple(map(name_of, ledger.keepers)),
        )
        for ledger in health.ledgers
    ]
    fields: dict[str, Any] = asdict(health)
    fields.update({key: tuple(map(name_of, fields[key])) for key in ("mirrors", "retired", "written_off")})
    fields.update(ledgers=tuple(ledgers), hears_rival_plan=backend.context.plan_port.hears_rival)
    fields.update(stand_stop=health.stand_stop and StandStop(**asdict(health.stand_stop)))
    if isinstance(backend.station, InductInTraffic):
        fields.update(_of_traffic(backend.station.traffic))
    time = datetime.fromtimestamp(backend.context.wall(), UTC)
    me = backend.context.me
    queue, zone = 0 if is_mirror(me) else backend.config.queue, backend.context.plan_port.zones.get(me)
    return Station(name=name_of(me), time=time, queue=queue, zone=zone, **fields)


def _of_traffic(traffic: TrafficStation) -> dict[str, object]:
    awaited, uncalled = sorted(traffic.awaited_robots().items()), traffic.plan_waits_for()
    return {
        "awaited": tuple(
            AwaitedRobot(robot=name_of(one), owners=tuple(map(name_of, by))) for one, by in awaited
        ),
        "crawl_waits_for": None if uncalled is None else tuple(map(name_of, sorted(uncalled))),
    }


@router.post("/station/accept-loss", responses=documented(412, 428))
async def accept_loss(backend: GivenBackend, stamp: Stamp = BARE) -> Done:
    """After too many disks were lost: take tasks again, though some may be missing."""
    answer = await backend.runner.ask(partial(backend.station.requests.accept_loss, stamp=stamp))
    return _done(answer, "the loss is accepted")


@router.post("/station/head", responses=documented(409, 412, 428))
async def name_head(backend: GivenBackend, seen: SeenHead, stamp: Stamp = BARE) -> Done:
    """A person says which parcel is at the head of this station's stopped stand, which then goes on.

    409: that is not the first parcel that waits, or not the present stop. The detail says what to do.
    """
    request = partial(backend.station.requests.name_head, seen.stop, seen.head, stamp=stamp)
    return _done(await backend.runner.ask(request), "that stop is over")


@router.post("/station/moved", responses=documented(409, 412, 428))
async def dismiss_restore(backend: GivenBackend, stamp: Stamp = BARE) -> Done:
    """The disks that this station takes for backups were only moved, after their stations had stopped.

    409: something else shows that tasks may be missing.
    """
    answer = await backend.runner.ask(partial(backend.station.requests.dismiss_restore, stamp=stamp))
    return _done(answer, f"{name_of(backend.context.me)} trusts its disks")


@router.post("/station/confirm-plan", responses=documented(409))
async def confirm_plan(backend: GivenBackend, version: int, write_offs: int | None = None) -> Done:
    """This version of the plan is the newest, so serve on it without waiting for witnesses.

    `write_offs` is how many stations have ever been written off. Only with it does the station stop waiting
    for its silent keepers.

    While the station answers no other request, this one has to come from its own machine.
    """
    confirm = partial(backend.station.requests.confirm_plan, version, write_offs=write_offs)
    answer = await backend.runner.ask(confirm)
    return _done(answer, "the plan is confirmed")


@router.put("/nodes/{name}/drain", responses=_PENDING | documented(412, 428))
async def drain_node(backend: GivenBackend, name: NodeName, response: Response, stamp: Stamp = BARE) -> Drain:
    """Takes this station, or any robot or chute, out of service. It finishes what it has, and no more."""
    return await _set_drained(backend, name, True, stamp, response)


@router.delete("/nodes/{name}/drain", responses=_PENDING | documented(412, 428))
async def put_node_back(
    backend: GivenBackend, name: NodeName, response: Response, stamp: Stamp = BARE
) -> Drain:
    """Puts a drained robot, station or chute back in service."""
    return await _set_drained(backend, name, False, stamp, response)


@router.get("/nodes/{name}/drain")
async def read_drain(backend: GivenBackend, name: EjectName) -> Drain:
    """Whether a chute's drain is still pending. Ask the station that answered 202: another may lag."""
    if not backend.context.floor.has(id_of(name)):
        require(StatusCode.INVALID, f"the site's plan has no eject station {name}")
    if (health := backend.health()).phase != "serving":
        require(StatusCode.UNAVAILABLE, health.detail)
    chute = backend.station.requests.chute(id_of(name), backend.now())
    return _drain(backend, name, drained=chute.drained, pending=chute.pending)


@router.post("/nodes/{name}/evacuate", responses=documented(409, 412, 428))
async def evacuate_station(backend: GivenBackend, name: InductName, stamp: Stamp = BARE) -> Evacuation:
    """Of a silent station that this one mirrors. Its tasks that have no carrier are cancelled.

    Until that station is back, a repeat lists the same cancellations. 409: it is alive, or retired.
    """
    evacuate = partial(backend.station.requests.evacuate, id_of(name), stamp=stamp)
    report = await backend.runner.ask_for(EvacuationReport, evacuate)
    require(report.code, report.detail)
    cancelled, in_doubt = (list(map(backend.task_of, some)) for some in (report.cancelled, report.in_doubt))
    return Evacuation(induct=name, cancelled=cancelled, in_doubt=in_doubt)


@router.post("/nodes/{name}/retire", responses=documented(409, 412, 428))
async def retire_station(
    backend: GivenBackend, name: HolderName, accept_loss: bool = False, stamp: Stamp = BARE
) -> Done:
    """Of another station, that will never return. Its tasks get their outcomes.

    409: it is alive, or too few replicas of a ledger answer without it. `accept_loss` overrules the
    second. It states that the station is off for good, and accepts the loss of what only it holds.
    """
    retire = partial(backend.station.requests.retire, id_of(name), accept_loss=accept_loss, stamp=stamp)
    return _done(await backend.runner.ask(retire), f"{name} is retired")


@router.get("/nodes/{name}/retire", responses=documented(409))
async def preview_write_off(backend: GivenBackend, name: HolderName) -> Done:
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
    """In Prometheus's text format. Deliveries by destination are shown only to a request with a token."""
    metrics: Metrics = request.app.state.metrics
    operations: OperationsMetrics = request.app.state.operations_metrics
    page = metrics.page(backend.health(), backend.station.tables())
    return Response(page + operations.page(with_destinations=request.scope[HAS_TOKEN]), media_type=MEDIA_TYPE)
