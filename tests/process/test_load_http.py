"""The load's reads, against a stand-in for one station."""

import asyncio
import math
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from skerry.api_schema import Task, TaskPage
from skerry.model.node_names import Kind
from skerry.model.tasks import State
from skerry_testbed.process.load_http import HttpSender
from skerry_testbed.world.client_requests import Request
from skerry_testbed.world.load import Arrival
from tests.process.tiny_floor import run_context_in

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
STATES = {"A": State.WAITING, "B": State.PICKED_UP, "C": State.DELIVERED, "D": State.CLAIMED}


def task(barcode):
    fields = dict.fromkeys(field.name for field in msgspec.inspect.type_info(Task).fields if field.required)
    names = {"id": barcode, "uid": barcode, "induct": "induct-0", "eject": "eject-0"}
    return Task(**fields | names | {"attempt": 1, "priority": 0, "overdue": False, "state": STATES[barcode]})


async def read_all(folder, list_status):
    """The paths that were asked for, and the states that the client was told."""
    paths, told, done = [], {}, asyncio.Event()

    async def station(request):
        paths.append(request.path)
        if request.path != "/v1/tasks":
            return web.Response(body=msgspec.json.encode(task(request.path[-1])))
        page = TaskPage(tasks=[task(barcode) for barcode in "ABD"], next=None)
        return web.Response(status=list_status, body=msgspec.json.encode(page))

    def on_answer(request, answer, *_, **__):
        told[request.arrival.barcode] = answer.status.state
        if len(told) == len(STATES):
            done.set()

    rounds = [[Request("read", INDUCT, INDUCT, Arrival.of(name, 0.0, INDUCT, EJECT)) for name in STATES]]
    client = SimpleNamespace(due=lambda _: rounds and rounds.pop(), next_s=math.inf, on_answer=on_answer)
    run_context = run_context_in(folder)
    run_context.shared_memory.origin[0] = 0.0
    async with RawTestServer(station) as server:
        run_context.http[INDUCT] = server.host, server.port
        sending = asyncio.create_task(HttpSender(run_context, client).serve())
        sending.add_done_callback(lambda _: done.set())
        await done.wait()
        assert sending.cancel(), sending.result()
    return sorted(paths), told


@pytest.mark.parametrize(("list_status", "read_singly"), [(200, "C"), (503, "ABCD")])
def test_a_list_answers_for_the_tasks_in_it_and_the_others_are_read(tmp_path, list_status, read_singly):
    paths, told = asyncio.run(read_all(tmp_path, list_status))
    assert told == STATES
    assert paths == ["/v1/tasks", *(f"/v1/tasks/{barcode}" for barcode in read_singly)]
