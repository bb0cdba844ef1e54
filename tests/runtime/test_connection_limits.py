"""What the HTTP server does to connections, whatever application is behind it."""

import asyncio
import socket
from contextlib import suppress

from starlette.responses import PlainTextResponse

from skerry.http_server import HttpServer
from skerry.runtime.api import connection_limits
from skerry_testbed.process.network_cable import UnpluggableServer

REQUEST = b"GET / HTTP/1.1\r\nHost: x\r\n\r\n"


def talk(story, plugged=None):
    async def main():
        listener, app = socket.create_server(("127.0.0.1", 0)), PlainTextResponse("hi")
        if plugged:
            http = UnpluggableServer(app, listener, plugged)
        else:
            http = HttpServer(app, listener, http=connection_limits.BoundedConnection)
        serving = asyncio.create_task(http.serve_until_cancelled())

        async def say(data):
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            writers.append(writer)
            writer.write(data)
            with suppress(ConnectionError):
                return await reader.read(1000)
            return b""

        writers = []
        await asyncio.wait_for(story(say), 60)
        serving.cancel()

    asyncio.run(main())


def test_an_unplugged_station_gives_no_answer_until_it_is_plugged_in():
    cable = []

    async def story(say):
        assert await say(REQUEST) == b""
        cable.append("in")
        assert b" 200 " in await say(REQUEST)

    talk(story, lambda: bool(cable))


def test_a_station_that_is_unplugged_during_a_request_does_not_answer_it():
    looks = iter([True])

    async def story(say):
        assert await say(REQUEST) == b""

    talk(story, lambda: next(looks, False))


def test_a_client_that_never_finishes_its_request_is_dropped(monkeypatch):
    monkeypatch.setattr(connection_limits, "_REQUEST_S", 0.05)

    async def story(say):
        assert await say(b"") == b""
        assert await say(REQUEST[:-2]) == b""

    talk(story)


def test_connections_are_bounded(monkeypatch):
    monkeypatch.setattr(connection_limits, "_CONNECTIONS", 2)

    async def story(say):
        assert [(await say(data))[9:12] for data in (REQUEST, REQUEST, b"")] == [b"200", b"200", b"503"]

    talk(story)


def test_requests_sent_ahead_of_their_answers_are_bounded():
    async def story(say):
        assert b" 200 " in await say(REQUEST * 10)
        assert await say(REQUEST * 1000) == b""

    talk(story)
