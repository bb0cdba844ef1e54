"""An answer that TLS has passed on, and that nobody reads, counts like any other. Bug 1517."""

import asyncio
import shutil
import socket
import ssl
import subprocess
from contextlib import ExitStack, suppress

import pytest
from starlette.responses import PlainTextResponse

from skerry.http_server import HttpServer, connection_limits, note_token
from tests.runtime.test_connection_limits import REQUEST, until


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl to make a certificate")
def test_only_so_many_clients_may_leave_a_page_unread(monkeypatch, tmp_path):
    monkeypatch.setattr(connection_limits, "_STALLED_CLIENTS", 2)
    make = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out cert.pem -subj /CN=induct-0"
    subprocess.run(make.split(), cwd=tmp_path, check=True, capture_output=True)
    trusting = ssl.create_default_context(cafile=tmp_path / "cert.pem")
    answered = []

    async def page(scope, receive, send):
        note_token(scope)
        await PlainTextResponse(bytes(1_000_000))(scope, receive, send)
        answered.append(scope)

    def ask(address):
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(address)
        client = trusting.wrap_socket(client, server_hostname="induct-0")
        client.sendall(REQUEST)
        return client

    async def main():
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        http = HttpServer(page, listener)
        http.config.load()
        http.config.ssl = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        http.config.ssl.load_cert_chain(tmp_path / "cert.pem", tmp_path / "key.pem")
        serving = asyncio.create_task(http.serve_until_cancelled())
        with ExitStack() as clients:
            clients.callback(serving.cancel)
            for _ in range(5):
                clients.enter_context(await asyncio.to_thread(ask, listener.getsockname()))
            await asyncio.wait_for(until(lambda: len(answered) == 5), 60)
            left = len(http.server_state.connections)
        with suppress(asyncio.CancelledError), listener:
            await serving
        assert left == 2

    asyncio.run(main())
