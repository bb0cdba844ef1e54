"""The control endpoint: it injects faults and bursts into the running fleet. Nothing but `/` is open without
the token. Bodies are the scenario's own `[[fault]]` and `[[burst]]` tables, as JSON; `at_s` is now.

    GET    /v1/fleet            the time, counts, and the machines in contact
    POST   /v1/faults           may also name its victims: {"kind": "crash", "nodes": ["robot-7"], "for_s": 5}
    DELETE /v1/faults/{number}  ends a fault now
    POST   /v1/bursts
    PUT    /v1/histories/{machine}   how a machine hands in its history at the end of a run
"""

import copy
import hmac
import secrets
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any, Protocol

import msgspec
import tomli_w
from aiohttp import web
from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId, id_of, kind_of, name_of
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.process import ipc
from skerry_testbed.world.load import Arrival, Load
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import Scenario, parse_scenario

_MOST_TASKS = 10_000

_Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class FleetControl(Protocol):
    def status(self) -> dict[str, object]: ...

    async def ask_world_server(self, note: ipc.InjectFault | ipc.EndFault) -> FaultChange | None: ...

    def submit(self, arrivals: list[Arrival]) -> None: ...

    async def receive_history(self, machine: int, request: web.Request) -> None: ...


def control_app(run_context: RunContext, fleet: FleetControl) -> web.Application:
    now = run_context.shared_memory.true_clock()
    authorization = f"Bearer {run_context.machines.token}".encode()

    @web.middleware
    async def guard(request: web.Request, handler: _Handler) -> web.StreamResponse:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if request.path.startswith("/v1/") and not hmac.compare_digest(given, authorization):
            return _problem(401, "send the token from endpoints.json as 'Authorization: Bearer TOKEN'")
        try:
            return await handler(request)
        except BadInput as error:
            return _problem(422, str(error))

    async def greet(_: web.Request) -> web.Response:
        return web.Response(text=__doc__)

    async def status(_: web.Request) -> web.Response:
        return web.json_response(fleet.status())

    async def strike(request: web.Request) -> web.Response:
        table = await _table(request)
        nodes = _nodes(run_context, table.pop("nodes", []))
        if nodes and table.get("kind") != "split":
            table.setdefault("target", kind_of(nodes[0]).name.lower())
        return _told(
            await fleet.ask_world_server(ipc.InjectFault(_parse("fault", table).fault[0], nodes)), 201
        )

    async def mend(request: web.Request) -> web.Response:
        return _told(await fleet.ask_world_server(ipc.EndFault(int(request.match_info["number"]))), 200)

    async def burst(request: web.Request) -> web.Response:
        spec = replace(_parse("burst", await _table(request)).burst[0], at_s=0)
        if spec.tasks > _MOST_TASKS:
            raise BadInput(f"request: tasks: expected at most {_MOST_TASKS:,}")
        fleet_setup = copy.copy(run_context.fleet_setup)
        fleet_setup.scenario = replace(
            fleet_setup.scenario, seed=secrets.randbits(32), load=(), replay=(), burst=(spec,)
        )
        drawn, prefix, at_s = Load(fleet_setup).arrivals, f"B{secrets.token_hex(3)}-", now()
        arrivals = [replace(one, at_s=at_s, barcode=f"{prefix}{number}") for number, one in enumerate(drawn)]
        fleet.submit(arrivals)
        tasks = [
            {"id": one.barcode, "induct": name_of(one.induct), "eject": name_of(one.eject)}
            for one in arrivals
        ]
        return web.json_response({"t": at_s, "tasks": tasks}, status=201)

    async def hand_in(request: web.Request) -> web.Response:
        if (machine := int(request.match_info["machine"])) not in run_context.machines.peers:
            return _problem(404, "no such machine")
        await fleet.receive_history(machine, request)
        return web.Response(status=204)

    app = web.Application(middlewares=[guard])
    app.router.add_get("/", greet)
    app.router.add_get("/v1/fleet", status)
    app.router.add_post("/v1/faults", strike)
    app.router.add_delete(r"/v1/faults/{number:-?\d{1,18}}", mend)
    app.router.add_post("/v1/bursts", burst)
    app.router.add_put(r"/v1/histories/{machine:\d{1,3}}", hand_in)
    return app


async def _table(request: web.Request) -> dict[str, Any]:
    try:
        return msgspec.json.decode(await request.read(), type=dict[str, Any])
    except msgspec.DecodeError as error:
        raise BadInput(f"request: expected a JSON object: {error}") from None


def _parse(name: str, table: dict[str, Any]) -> Scenario:
    """By way of TOML, so that a request is held to exactly the rules of a scenario file."""
    try:
        text = tomli_w.dumps({name: [{key: value for key, value in table.items() if value is not None}]})
    except TypeError as error:
        raise BadInput(f"request: {error}") from None
    return parse_scenario(text, "request")


def _nodes(run_context: RunContext, names: object) -> list[NodeId]:
    if not isinstance(names, list):
        raise BadInput("request: nodes: expected a list of names")
    nodes = sorted({id_of(str(name)) for name in names})
    for node in nodes:
        if node not in run_context.home:
            raise BadInput(f"request: nodes: this fleet has no {name_of(node)}")
    return nodes


def _told(change: FaultChange | None, status: int) -> web.Response:
    if change is None:
        return _problem(404, "no fault of that number is in force")
    body = {
        "number": change.serial,
        "t": change.t,
        "kind": change.kind,
        "nodes": [name_of(n) for n in change.nodes],
    }
    return web.json_response(body, status=status)


def _problem(status: int, detail: str) -> web.Response:
    body = {"title": HTTPStatus(status).phrase, "status": status, "detail": detail}
    return web.json_response(body, status=status, content_type="application/problem+json")
