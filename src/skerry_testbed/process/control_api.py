"""The control endpoint: it injects faults and bursts into the running fleet. Nothing but `/` is open without
the token. Bodies are the scenario's own `[[fault]]` and `[[burst]]` tables, as JSON; `at_s` is now.

    GET    /v1/fleet            the time, counts, and the machines in contact
    POST   /v1/faults           may also name its victims: {"kind": "crash", "nodes": ["robot-7"], "for_s": 5}
    DELETE /v1/faults/{number}  ends a fault now
    POST   /v1/bursts
    PUT    /v1/histories/{machine}   how a machine hands in its history at the end of a run
    PUT    /v1/failures/{machine}    how it says that its part of the run has failed, and why
"""

import hmac
import secrets
from collections.abc import AsyncIterator
from typing import Annotated, Any, Protocol

import msgspec
import tomlkit
from fastapi import Depends, FastAPI, HTTPException, Path, Request, Response
from fastapi.responses import JSONResponse, PlainTextResponse
from msgspec.structs import replace

from skerry.http_server import BoundedConnection, new_app, problem, read_body
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import NodeId, id_of, kind_of, name_of
from skerry_testbed.machine.addresses import FLOOR_MACHINE
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.process import world_rpc
from skerry_testbed.world.load import Arrival, Load
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import Scenario, parse_scenario

_MOST_TASKS = 10_000


class FleetControl(Protocol):
    def status(self) -> dict[str, object]: ...

    async def ask_world_server(
        self, message: world_rpc.InjectFault | world_rpc.EndFault
    ) -> FaultChange | None: ...

    def submit(self, arrivals: list[Arrival]) -> None: ...

    async def receive_history(self, machine: int, archive: AsyncIterator[bytes]) -> None: ...

    def note_failure(self, machine: int, reason: str) -> None: ...


class ControlConnection(BoundedConnection):
    """It looks at the token itself, since a body can arrive before the application has seen the head."""

    def __init__(self, token: str, host: str, **arguments: Any) -> None:
        super().__init__(host, **arguments)
        self._authorization = f"Bearer {token}".encode()

    def is_upload(self) -> bool:
        if not (self._in_body and self.url.startswith(b"/v1/histories/")):
            return False
        return hmac.compare_digest(dict(self.headers).get(b"authorization", b""), self._authorization)


def control_app(run_context: RunContext, fleet: FleetControl) -> FastAPI:
    now = run_context.shared_memory.true_clock()
    authorization = f"Bearer {run_context.machines.token}".encode()

    async def check_token(request: Request) -> None:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if request.scope["path"] != "/" and not hmac.compare_digest(given, authorization):
            raise HTTPException(401, "send the token from endpoints.json as 'Authorization: Bearer TOKEN'")

    app = new_app(dependencies=[Depends(check_token)])

    @app.get("/")
    async def greet() -> Response:
        return PlainTextResponse(__doc__)

    @app.get("/v1/fleet")
    async def status() -> Response:
        return JSONResponse(fleet.status())

    @app.post("/v1/faults")
    async def inject_fault(request: Request) -> Response:
        if run_context.relays:
            raise BadInput(f"request: expected at machine {FLOOR_MACHINE}, which holds the floor")
        table = await _table(request)
        nodes = _nodes(run_context, table.pop("nodes", []))
        if nodes and table.get("kind") != "split":
            table.setdefault("target", kind_of(nodes[0]).name.lower())
        fault = _parse("fault", table).fault[0]
        return _answer(await fleet.ask_world_server(world_rpc.InjectFault(fault, nodes)), 201)

    @app.delete("/v1/faults/{number}")
    async def end_fault(number: Annotated[int, Path(gt=-(10**18), lt=10**18)]) -> Response:
        return _answer(await fleet.ask_world_server(world_rpc.EndFault(number)), 200)

    @app.post("/v1/bursts")
    async def burst(request: Request) -> Response:
        spec = replace(_parse("burst", await _table(request)).burst[0], at_s=0)
        if spec.tasks > _MOST_TASKS:
            raise BadInput(f"request: tasks: expected at most {_MOST_TASKS:,}")
        fleet_setup = run_context.fleet_setup.varied(
            seed=secrets.randbits(32), load=(), replay=(), burst=(spec,)
        )
        drawn, prefix, at_s = Load(fleet_setup).arrivals, f"B{secrets.token_hex(3)}-", now()
        arrivals = [replace(one, at_s=at_s, barcode=f"{prefix}{number}") for number, one in enumerate(drawn)]
        fleet.submit(arrivals)
        tasks = [{"id": a.barcode, "induct": name_of(a.induct), "eject": name_of(a.eject)} for a in arrivals]
        return JSONResponse({"t": at_s, "tasks": tasks}, status_code=201)

    @app.put("/v1/histories/{machine}")
    async def receive_history(machine: int, request: Request) -> Response:
        if machine not in run_context.machines.peers:
            return problem(404, "no such machine")
        await fleet.receive_history(machine, request.stream())
        return Response(status_code=204)

    @app.put("/v1/failures/{machine}")
    async def note_failure(machine: int, request: Request) -> Response:
        if machine not in run_context.machines.peers:
            return problem(404, "no such machine")
        fleet.note_failure(machine, (await read_body(request)).decode(errors="replace"))
        return Response(status_code=204)

    return app


async def _table(request: Request) -> dict[str, Any]:
    with as_bad_input("request: expected a JSON object", msgspec.DecodeError):
        return msgspec.json.decode(await read_body(request), type=dict[str, Any])


def _parse(name: str, table: dict[str, Any]) -> Scenario:
    """By way of TOML, so that a request is held to exactly the rules of a scenario file."""
    with as_bad_input("request", TypeError):
        text = tomlkit.dumps({name: [{key: value for key, value in table.items() if value is not None}]})
    return parse_scenario(text, "request")


def _nodes(run_context: RunContext, names: object) -> list[NodeId]:
    if not isinstance(names, list):
        raise BadInput("request: nodes: expected a list of names")
    nodes = sorted({id_of(str(name)) for name in names})
    for node in nodes:
        if node not in run_context.home:
            raise BadInput(f"request: nodes: this fleet has no {name_of(node)}")
    return nodes


def _answer(change: FaultChange | None, status: int) -> Response:
    if change is None:
        return problem(404, "no fault of that number is in force")
    nodes = [name_of(node) for node in change.nodes]
    body = {"number": change.serial, "t": change.t, "kind": change.kind, "nodes": nodes}
    return JSONResponse(body, status_code=status)
