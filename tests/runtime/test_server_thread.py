"""Bugs 225 and 367. What a client gets while the station's event loop stalls, or is between incarnations.

The test's own thread is the station's. So the station stalls whenever the test doesn't run its event loop.
"""

import asyncio
import http.client
import json
import socket
import threading
from contextlib import closing

import pytest
from starlette.requests import Request
from starlette.responses import PlainTextResponse

from skerry.http_server import HttpServer, server
from skerry.model.errors import RunFailed
from skerry.model.tasks import STAMP_HEADER
from skerry.runtime import server_thread
from skerry.runtime.server_thread import Incarnation, ServerThread
from tests.runtime.bench import eventually


class Station:
    def __init__(self):
        listener = socket.create_server(("127.0.0.1", 0))
        self.address, self.answer_s = listener.getsockname(), 3600.0
        self.begun, self.cancelled, self.counted = [], [], []
        self.server = ServerThread("induct-0", listener)
        self.server.attach(
            Incarnation(
                self.app,
                lambda scope: b"stranger" not in dict(scope["headers"]),
                lambda: self.answer_s,
                lambda *answer: self.counted.append(answer[:2]),
            )
        )
        self.start()

    def start(self):
        self.runner = asyncio.Runner()
        self.serving = self.runner.get_loop().create_task(self.server.serve_until_cancelled())

    def run_until(self, look):
        async def wait():
            while not look():
                await asyncio.sleep(0.001)

        self.runner.run(asyncio.wait_for(wait(), 60))

    def send(self, path, body=b"", **headers):
        client = http.client.HTTPConnection(*self.address, timeout=60)
        client.request("POST", path, body, headers)
        return client

    def answer(self, client):
        """Runs the station until the client has its whole answer."""

        def read():
            answer = client.getresponse()
            return answer.status, answer.read()

        return self.runner.run(asyncio.to_thread(read))

    async def app(self, scope, receive, send):
        self.begun.append(path := scope["path"])
        if path == "/echo":
            await PlainTextResponse(await Request(scope, receive).body())(scope, receive, send)
            return
        if path == "/refused":
            await PlainTextResponse(status_code=401)(scope, receive, send)
            return
        if path in ("/head", "/stream"):
            await send({"type": "http.response.start", "status": 200})
        if path == "/stream":
            await send({"type": "http.response.body", "body": b"first", "more_body": True})
        try:
            await asyncio.Event().wait()
        finally:
            self.cancelled.append(path)


@pytest.fixture
def station(monkeypatch):
    monkeypatch.setattr(server_thread, "GRACE_S", 0.0)
    station = Station()
    with closing(station.server):
        yield station
        station.runner.close()


def test_a_station_that_stalls_answers_503_with_no_stamp_and_is_left_no_backlog(station):
    station.answer_s = 0.01
    for _ in range(20):
        answer = station.send("/echo").getresponse()
        said = json.load(answer)
        assert (answer.status, said["name"], said["phase"]) == (503, "induct-0", "stalled")
        assert STAMP_HEADER not in answer.headers
    station.answer_s = 3600.0
    assert station.answer(station.send("/echo", b"parcel")) == (200, b"parcel")
    assert (station.begun, station.counted) == (["/echo"], 20 * [("POST", 503)])


@pytest.mark.parametrize("path", ["/waits", "/head"])
def test_a_request_that_it_has_begun_gets_a_whole_503_and_is_cancelled(station, path):
    station.answer_s = 2.0
    client = station.send(path)
    station.run_until(lambda: station.begun)
    assert client.getresponse().status == 503
    station.run_until(lambda: station.cancelled)


def test_a_stream_has_no_time_limit_and_ends_with_its_connection(station):
    station.answer_s = 2.0
    stream = station.send("/stream")
    assert station.answer(station.send("/waits"))[0] == 503
    assert station.cancelled in ([], ["/waits"])
    stream.close()
    station.run_until(lambda: "/stream" in station.cancelled)


def test_the_time_that_a_client_takes_over_its_body_is_not_the_stations(station):
    station.answer_s = 2.0
    slow = station.send("/echo", b"par", **{"Content-Length": "6"})
    for _ in range(2):
        assert station.answer(station.send("/waits"))[0] == 503
    slow.send(b"cel")
    assert station.answer(slow) == (200, b"parcel")


def test_a_client_that_waits_for_leave_to_send_its_body_is_refused_first(station):
    client = station.send("/refused", **{"Content-Length": "6", "Expect": "100-continue"})
    assert station.runner.run(asyncio.to_thread(client.sock.recv, 12)) == b"HTTP/1.1 401"


def test_a_restart_ends_what_has_begun_and_leaves_the_rest_to_the_next_incarnation(station):
    waiting, stream = station.send("/waits"), station.send("/stream")
    stream = station.runner.run(asyncio.to_thread(stream.getresponse))
    station.run_until(lambda: len(station.begun) == 2)
    station.runner.close()
    answer = waiting.getresponse()
    assert (answer.status, bool(answer.read())) == (503, True)
    with pytest.raises(http.client.IncompleteRead):
        stream.read()
    waiting.request("POST", "/echo", b"again")
    new = station.send("/echo", b"new")
    station.start()
    assert [station.answer(client) for client in (waiting, new)] == [(200, b"again"), (200, b"new")]


def test_a_server_that_closes_answers_those_who_wait(station):
    client = station.send("/echo")
    eventually(lambda: station.server._waiting)
    station.server.close()
    assert client.getresponse().status == 503
    assert "http" not in [thread.name for thread in threading.enumerate()]


def test_a_station_stops_if_its_server_fails(monkeypatch):
    async def fail(_):
        raise MemoryError

    monkeypatch.setattr(HttpServer, "main_loop", fail)
    station = Station()
    with closing(station.server), station.runner:
        station.run_until(station.serving.done)
        assert isinstance(station.serving.exception(), RunFailed)


def test_strangers_go_to_the_station_one_at_a_time_and_a_client_with_a_token_passes_them(station):
    """Bug 513."""
    strangers = [station.send("/refused", Stranger="1") for _ in range(20)]
    client = station.send("/echo", b"parcel")
    eventually(lambda: any(one.scope["path"] == "/echo" for one in list(station.server._waiting)))
    assert len(station.server._waiting) <= 2
    assert station.answer(client) == (200, b"parcel")
    assert [station.answer(one)[0] for one in strangers] == 20 * [401]


def test_a_stranger_who_withholds_a_body_holds_up_no_other(station):
    with closing(station.send("/echo", b"par", Stranger="1", **{"Content-Length": "6"})):
        station.run_until(lambda: station.begun)
        assert station.answer(station.send("/refused", Stranger="1"))[0] == 401


def test_strangers_in_line_at_a_station_that_stalls_do_not_each_wait_anew(station):
    station.answer_s = 1.0  # in all, that would be longer than a client's timeout
    strangers = [station.send("/refused", Stranger="1") for _ in range(80)]
    assert {one.getresponse().status for one in reversed(strangers)} == {503}


def test_a_token_keeps_its_connection_from_a_flood_before_the_station_has_seen_it(monkeypatch):
    """Bug 516."""
    monkeypatch.setattr(server, "_CONNECTIONS", 2)
    station = Station()
    with closing(station.server), station.runner:
        client = station.send("/echo", b"parcel")
        eventually(lambda: station.server._waiting)
        with (
            socket.create_connection(station.address, 60) as oldest,
            socket.create_connection(station.address),
        ):
            assert station.answer(client) == (200, b"parcel")
            assert oldest.recv(12) == b"HTTP/1.1 503"
