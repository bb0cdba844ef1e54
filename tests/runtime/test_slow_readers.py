"""Connections hold no more memory than docs/bounds.md says, even if their clients don't read."""

import http.client
import socket
from contextlib import ExitStack

import httpx
import psutil
import pytest

from tests.runtime.bench import bench

CONNECTIONS_BYTES = 64e6


@pytest.mark.full
@pytest.mark.parametrize("pages_read", [2, 0])
def test_500_clients_that_ask_for_two_long_pages_stay_within_the_bound(tmp_path, pages_read):
    with bench(tmp_path, inducts=1) as site, ExitStack() as clients:
        site.start("induct-0", "eject-0")
        site.await_ready()
        for number in range(500):
            assert site.submit(f"{number:064}", destination="D" * 64).is_success
            assert site.insist("POST", f"/v1/tasks/{number:064}/cancel").is_success
        url, station = httpx.URL(site.urls["induct-0"]), psutil.Process(site.running["induct-0"].pid)
        request = f"GET /v1/tasks?limit=500 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {site.token}\r\n\r\n"
        before = station.memory_full_info().uss
        for _ in range(500):
            client = clients.enter_context(socket.create_connection((url.host, url.port), 90))
            client.sendall(2 * request.encode())
            assert client.recv(1, socket.MSG_PEEK)
            with client.makefile("rb") as answers:
                for _ in range(pages_read):
                    answers.readline()
                    answers.read(int(http.client.parse_headers(answers)["content-length"]))
        grown = station.memory_full_info().uss - before
        assert grown <= CONNECTIONS_BYTES, f"{grown / 1e6:.0f} MB"
