"""What the HTTP server does to connections, whatever application is behind it."""

import asyncio
import errno
import gc
import resource
import socket
import ssl
import weakref
from contextlib import ExitStack, suppress

import pytest
from starlette.requests import Request
from starlette.responses import PlainTextResponse, StreamingResponse

from skerry.http_server import HttpServer, connection_limits, note_token, server
from skerry_testbed.process.network_cable import UnpluggableServer

REQUEST = b"GET / HTTP/1.1\r\nHost: x\r\n\r\n"
STRANGERS = REQUEST.replace(b"/ ", b"/open ")
CHUNKED = b"POST /body HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"

running = []
"""The paths of the requests that `app` is at work on."""


async def app(scope, receive, send):
    async def endless():
        while True:
            yield bytes(4096)
            await asyncio.sleep(0 if path == "/torrent" else 3600)

    running.append(path := scope["path"])
    try:
        if path == "/":
            note_token(scope)
        if path == "/echo":
            await PlainTextResponse(await Request(scope, receive).body())(scope, receive, send)
            return
        if path == "/unfinished":
            await send({"type": "http.response.start", "status": 200})
            await send({"type": "http.response.body", "body": b"some", "more_body": True})
            return
        while path == "/body" and (await receive()).get("more_body"):
            pass
        if path.startswith(("/slow", "/never")):
            await asyncio.sleep(3600 if path == "/never" else 0.1)
        if path in ("/stream", "/slow-stream", "/torrent"):
            await StreamingResponse(endless())(scope, receive, send)
        else:
            await PlainTextResponse(f"{len(scope['headers'])} headers")(scope, receive, send)
    finally:
        running.remove(path)


async def until(look):
    while not look():
        await asyncio.sleep(0.01)


async def rest(reader):
    """All that comes until the server ends the connection."""
    with suppress(ConnectionError):
        return await reader.read()
    return b""


def talk(story, plugged=None, tls=False):
    async def main():
        listener = socket.create_server(("127.0.0.1", 0))
        http = UnpluggableServer(app, listener, plugged) if plugged else HttpServer(app, listener)
        if tls:  # no test gets as far as the certificate
            http.config.load()
            http.config.ssl = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        serving = asyncio.create_task(http.serve_until_cancelled())

        async def connect(data=b"", host="127.0.0.1"):
            reader, writer = await asyncio.open_connection(*listener.getsockname(), local_addr=(host, 0))
            writers.append(writer)
            writer.write(data)
            return reader, writer

        async def say(data):
            reader, _ = await connect(data)
            with suppress(ConnectionError):
                return await reader.read(1000)
            return b""

        writers, say.connect = [], connect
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
    monkeypatch.setattr(server, "_CONNECTIONS", 2)

    async def story(say):
        assert [(await say(data))[9:12] for data in (REQUEST, REQUEST, b"")] == [b"200", b"200", b"503"]

    talk(story)


def test_requests_sent_ahead_of_their_answers_are_bounded():
    async def story(say):
        assert b" 200 " in await say(REQUEST * 10)
        assert await say(REQUEST * 1000) == b""

    talk(story)


@pytest.mark.parametrize(
    ("data", "status"),
    [
        (REQUEST[:-2] + b"a: " + b"b" * 20_000, b"431"),
        (REQUEST[:-2] + b"a:\r\n" * 200 + b"\r\n", b"431"),
        (REQUEST[:-2] + b"a:\r\n" * 101 + b"\r\n", b"431"),
        (CHUNKED + b"1\r\nx\r\n" * 20_000, b"413"),
        (CHUNKED + b"1;" + b"x" * 100_000, b"413"),
        (CHUNKED + b"0\r\n" + b"ab:cd\r\n" * 20_000 + b"\r\n", b"413"),
    ],
    ids=["head", "fields", "fields of a short head", "body", "chunk extension", "trailers"],
)
def test_each_part_of_a_request_is_bounded(data, status):
    async def story(say):
        assert (await say(data))[9:12] == status
        await until(lambda: not running)

    talk(story)


def test_a_trailer_is_no_header():
    async def story(say):
        reader, _ = await say.connect(CHUNKED + b"0\r\nAuthorization: x\r\n\r\n")
        assert (await reader.readuntil(b" headers")).endswith(b"2 headers")

    talk(story)


def test_every_request_sent_ahead_within_the_bound_is_answered():
    async def story(say):
        reader, _ = await say.connect((REQUEST[:-2] + b"a: " + b"b" * 500 + b"\r\n\r\n") * 32)
        for _ in range(32):
            await reader.readuntil(b"2 headers")

    talk(story)


def test_a_connection_is_not_kept_for_ever_after_an_early_answer(monkeypatch):
    monkeypatch.setattr(connection_limits, "_IDLE_S", 0.05)

    async def story(say):
        reader, writer = await say.connect(CHUNKED.replace(b"/body", b"/open"))
        await reader.readuntil(b" headers")
        writer.write(b"0\r\n\r\n")
        assert await rest(reader) == b""

    talk(story)


def test_a_client_that_never_reads_is_dropped_and_a_quiet_stream_is_not(monkeypatch):
    monkeypatch.setattr(connection_limits, "_IDLE_S", 0.05)

    async def story(say):
        for path in (b"/stream ", b"/torrent "):
            await say.connect(REQUEST.replace(b"/ ", path))
        await until(lambda: len(running) == 2)
        await until(lambda: running == ["/stream"])

    talk(story)


def test_a_closed_connection_ends_every_request_on_it():
    async def story(say):
        reader, writer = await say.connect(REQUEST.replace(b"/ ", b"/stream ") + REQUEST * 20)
        await reader.readuntil(b"\r\n\r\n")
        writer.close()
        await until(lambda: not running)

    talk(story)


def test_connections_count_before_their_handshake(monkeypatch):
    monkeypatch.setattr(server, "_CONNECTIONS", 2)
    monkeypatch.setattr(connection_limits, "_REQUEST_S", 3600)

    async def story(say):
        (oldest, _), *_ = [await say.connect() for _ in range(3)]
        assert await rest(oldest) == b""

    talk(story, tls=True)


def test_a_flood_pushes_out_only_its_own_connections(monkeypatch):
    monkeypatch.setattr(server, "_CONNECTIONS", 4)
    monkeypatch.setattr(connection_limits, "_REQUEST_S", 3600)

    async def story(say):
        with_token, from_elsewhere = await say.connect(REQUEST), await say.connect(host="127.0.0.2")
        await with_token[0].readuntil(b" headers")
        for _ in range(20):
            assert b" 200 " in await say(STRANGERS)
        for reader, writer in (with_token, from_elsewhere):
            writer.write(REQUEST)
            assert b" 200 " in await reader.read(1000)

    talk(story)


def test_the_server_accepts_again_after_it_has_run_out_of_descriptors(monkeypatch):
    accept, errors = socket.socket.accept, [OSError(errno.EMFILE, "Too many open files")] * 2

    def accept_or_fail(listener):
        if errors:
            raise errors.pop()
        return accept(listener)

    monkeypatch.setattr(socket.socket, "accept", accept_or_fail)

    async def story(say):
        assert b" 200 " in await say(REQUEST)

    talk(story)


def test_few_strangers_may_leave_their_answers_unread(monkeypatch):
    monkeypatch.setattr(connection_limits, "_STALLED_STRANGERS", 1)
    monkeypatch.setattr(connection_limits, "_IDLE_S", 3600)

    async def story(say):
        for _ in range(3):
            reader, _ = await say.connect(REQUEST.replace(b"/ ", b"/torrent "))
            await reader.read(1)
        await until(lambda: len(running) == 1)

    talk(story)


def test_a_client_that_has_closed_its_half_gets_its_answer_but_no_stream():
    async def story(say):
        for path, ending in ((b"/slow ", b"1 headers"), (b"/slow-stream ", b"chunked\r\n\r\n")):
            reader, writer = await say.connect(REQUEST.replace(b"/ ", path))
            writer.write_eof()
            assert (await rest(reader)).endswith(ending)
            await until(lambda: not running)

    talk(story)


def test_nor_one_that_takes_long(monkeypatch):
    monkeypatch.setattr(connection_limits, "_REQUEST_S", 0.5)

    async def story(say):
        reader, writer = await say.connect(REQUEST.replace(b"/ ", b"/never "))
        writer.write_eof()
        assert await rest(reader) == b""
        await until(lambda: not running)

    talk(story)


def test_few_connections_may_be_in_their_handshake(monkeypatch):
    """A handshake that announces a long message takes twice the memory of any other connection."""
    monkeypatch.setattr(server, "_HANDSHAKES", 2)
    monkeypatch.setattr(connection_limits, "_REQUEST_S", 3600)

    async def story(say):
        (oldest, _), *_ = [await say.connect() for _ in range(3)]
        assert await rest(oldest) == b""

    talk(story, tls=True)


@pytest.mark.parametrize("protocol", [b"h2c", b"websocket"])
@pytest.mark.parametrize(
    "body",
    [b"Content-Length: 6\r\n\r\nparcel", b"Transfer-Encoding: chunked\r\n\r\n6\r\nparcel\r\n0\r\n\r\n"],
)
def test_a_request_that_offers_another_protocol_keeps_its_body(protocol, body):
    offer = b"POST /echo HTTP/1.1\r\nHost: a\r\nUpgrade: %s\r\nConnection: Upgrade" % protocol

    async def story(say):
        reader, _ = await say.connect(offer + b"\r\n" + body + offer + b", close\r\n" + body)
        assert (await rest(reader)).count(b"\r\n\r\nparcel") == 2
        assert b" 400 " in await say(b"CONNECT a:1 HTTP/1.1\r\nHost: a\r\n\r\n")

    talk(story)


def test_an_answer_that_is_broken_off_never_passes_for_whole_and_is_no_error(caplog):
    """Bug 454."""

    async def story(say):
        reader, _ = await say.connect(REQUEST.replace(b"/ ", b"/unfinished ") + REQUEST)
        assert (await rest(reader)).endswith(b"chunked\r\n\r\n4\r\nsome\r\n")

    talk(story)
    assert [record.message for record in caplog.records if record.levelname == "ERROR"] == []


def test_connections_leave_the_process_its_other_descriptors(monkeypatch):
    """Bug 514. This limit has room for two."""
    monkeypatch.setattr(resource, "getrlimit", lambda _: (50, 50))

    async def story(say):
        assert [(await say(data))[9:12] for data in (REQUEST, REQUEST, b"")] == [b"200", b"200", b"503"]

    talk(story)


def test_a_connection_that_has_ended_is_freed_without_the_garbage_collector(monkeypatch):
    """Bug 515. Its last request, which was sent ahead, has not begun."""
    alive, made = weakref.WeakSet(), connection_limits.BoundedConnection.connection_made

    def note(connection, transport):
        alive.add(connection)
        made(connection, transport)

    async def story(say):
        _, writer = await say.connect(REQUEST.replace(b"/ ", b"/never ") + REQUEST)
        await until(lambda: "/never" in running)
        assert alive
        writer.close()
        await asyncio.wait_for(until(lambda: not alive), 20)

    monkeypatch.setattr(connection_limits.BoundedConnection, "connection_made", note)
    gc.disable()
    try:
        talk(story)
    finally:
        gc.enable()


def test_only_so_many_clients_with_a_token_may_leave_an_answer_unread(monkeypatch):
    """Bug 1203."""
    monkeypatch.setattr(connection_limits, "_STALLED_CLIENTS", 2, raising=False)

    async def main():
        listener = socket.create_server(("127.0.0.1", 0))
        begun = []

        async def with_token(scope, receive, send):
            note_token(scope)
            begun.append(scope)
            await app(scope, receive, send)

        serving = asyncio.create_task(HttpServer(with_token, listener).serve_until_cancelled())
        with ExitStack() as clients:
            clients.callback(serving.cancel)
            for _ in range(5):
                client = clients.enter_context(socket.create_connection(listener.getsockname()))
                client.sendall(REQUEST.replace(b"/ ", b"/torrent "))
            await asyncio.wait_for(until(lambda: (len(begun), len(running)) == (5, 2)), 60)
        with suppress(asyncio.CancelledError), listener:
            await serving

    asyncio.run(main())
