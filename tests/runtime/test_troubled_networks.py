"""The UDP drivers and the HTTP server on real interfaces that fail.

Each story is a function that runs in a new process and network namespace, and returns its verdict.
"""

import asyncio
import io
import json
import logging
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import redirect_stdout, suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import httpx
import pytest
from starlette.responses import StreamingResponse

from skerry.http_server import HttpServer, server
from skerry.model.node_names import Kind
from skerry.runtime.api.middleware import AccessMiddleware
from skerry.runtime.drivers.udp_link import UdpLink, bind_udp
from skerry.runtime.drivers.udp_radio import UdpRadio
from skerry.runtime.induct_process import client_vouches
from tests.runtime import bench
from tests.runtime.bench import ENV, ROOT

pytestmark = pytest.mark.full

OWN = "10.77.0.1"
IN_A_NAMESPACE = ["unshare", "--map-root-user", "--net"]


def in_a_namespace(story):
    if not shutil.which("ip") or subprocess.run([*IN_A_NAMESPACE, "true"], check=False).returncode:
        pytest.skip("needs iproute2, and leave to make a network namespace")
    code = f"import json, {story.__module__} as stories; print(json.dumps(stories.{story.__name__}()))"
    command = [*IN_A_NAMESPACE, sys.executable, "-c", code]
    return json.loads(subprocess.check_output(command, env=ENV, cwd=ROOT, timeout=120))


def ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def make_interface():
    """Nothing at its far end answers ARP."""
    ip("link set lo up", "link add name near type veth peer name far", f"addr add {OWN}/16 dev near")
    ip("link set near up", "link set far arp off up")


def is_heard(sender, hearer, within_s):
    """Both keep sending, as nodes do."""
    deadline = time.monotonic() + within_s
    hearer.drain()
    while time.monotonic() < deadline:
        hearer.send(b"beacon")
        sender.send(b"hello")
        time.sleep(0.05)
        if b"hello" in hearer.drain():
            return True
    return False


def is_heard_on_a_new_interface():
    make_interface()
    radios = [UdpRadio(("239.255.83.75", 7000), OWN, 1200, 6000) for _ in range(2)]
    assert is_heard(*radios, within_s=60)
    ip("link del near")
    make_interface()
    return is_heard(*radios, within_s=5)


def outlives_many_resets():
    """More than the 20 groups that a socket may join. Gives what was logged."""
    logging.basicConfig(stream=(logged := io.StringIO()), level=logging.INFO, format="%(message)s")
    make_interface()
    radios = [UdpRadio(("239.255.83.75", 7000), OWN, 1200, 6000) for _ in range(2)]
    for _ in range(22):
        ip("link del near")
        for radio in 3 * radios:
            radio.send(b"lost")
        make_interface()
        assert is_heard(*radios, within_s=60)
    return logged.getvalue().split()


def next_datagrams(link):
    """Nothing is sent twice, so no wait can make up for a datagram that was dropped."""
    deadline = time.monotonic() + 30
    while not (heard := link.drain()) and time.monotonic() < deadline:
        time.sleep(0.01)
    return heard


def reaches_a_mirror_after_many_dead_hosts():
    make_interface()
    mirror = UdpLink(bind_udp((OWN, 9001)), {})
    dead = {Kind.EJECT + number: (f"10.77.2.{number + 1}", 9000) for number in range(120)}
    wire = UdpLink(bind_udp((OWN, 9000)), {Kind.INDUCT + 1: (OWN, 9001), **dead})
    for eject in 5 * list(dead):
        wire.send(eject, bytes(100))
    wire.send(Kind.INDUCT + 1, b"row")
    if (heard := next_datagrams(mirror)) != [b"row"]:
        return False
    heard[0].reply(b"stored")
    return next_datagrams(wire) == [b"stored"]


def test_a_radio_works_again_after_its_interface_is_made_anew():
    assert in_a_namespace(is_heard_on_a_new_interface), "no frame gets through"


def test_a_radio_outlives_any_number_of_resets_and_logs_each_once():
    assert in_a_namespace(outlives_many_resets) == 22 * (2 * ["radio_down"] + 2 * ["radio_up"])


def test_hosts_that_are_switched_off_cost_a_mirror_no_datagram():
    assert in_a_namespace(reaches_a_mirror_after_many_dead_hosts), "the mirror's datagram was dropped"


def ends_a_stream_whose_cable_is_dead():
    ip("link set lo up")
    server._UNACKNOWLEDGED_S = 1

    async def story():
        began, ended = asyncio.Event(), asyncio.Event()

        async def events():
            try:
                while True:
                    yield ": still here\n\n"
                    began.set()
                    await asyncio.sleep(0.1)
            finally:
                ended.set()

        listener = socket.create_server(("127.0.0.1", 0))
        serving = asyncio.create_task(
            HttpServer(StreamingResponse(events()), listener).serve_until_cancelled()
        )
        _, client = await asyncio.open_connection(*listener.getsockname())
        client.write(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
        await began.wait()
        ip("link set lo down")
        with suppress(TimeoutError):
            await asyncio.wait_for(ended.wait(), 30)
        return ended.is_set() and not serving.done()

    return asyncio.run(story())


def test_a_stream_ends_when_its_cable_dies():
    """For as long as it is open, a lone station takes it as a sign that its wire works."""
    assert in_a_namespace(ends_a_stream_whose_cable_is_dead), "it is still open"


def vouches(client, server):
    seen = []
    route = AsyncMock(side_effect=lambda *_: seen.append(client_vouches(OWN)))
    request = {"method": "GET", "path": "/readyz", "headers": []}
    scope = {"type": "http", "client": (client, 1), "server": (server, 80), **request}
    middleware = AccessMiddleware(route, {}, Mock(), "induct-0", str, float, lambda: None)
    asyncio.run(middleware(scope, AsyncMock(return_value={"type": "http.request"}), AsyncMock()))
    return seen[0]


def clients_that_vouch():
    make_interface()
    ip("link add name second type veth peer name office", "addr add 10.88.0.1/16 dev second")
    ip("link set second up", "link set office up", "route add default via 10.88.0.254")
    clients = {
        "on the wire": ("10.77.0.9", OWN),
        "on a second network": ("10.88.0.9", "10.88.0.1"),
        "that asks there for the wire's address": ("10.88.0.9", OWN),
        "behind its router": ("10.99.0.9", OWN),
        "on the station's computer": (OWN, OWN),
        "with an API on loopback": ("127.0.0.1", "127.0.0.1"),
    }
    return [name for name, addresses in clients.items() if vouches(*addresses)]


def test_only_a_client_that_is_reached_by_the_wire_shows_that_it_works():
    assert in_a_namespace(clients_that_vouch) == ["on the wire"]


def fates_at_a_lone_station_whose_chute_is_dead():
    """The clients' addresses are second ones of the two interfaces, so each is routed as its network is."""
    make_interface()
    ip("link add name second type veth peer name office", "addr add 10.88.0.1/16 dev second")
    ip("link set second up", "link set office up")
    ip("addr add 10.88.0.9/16 dev second", "addr add 10.77.0.9/16 dev near")
    bench.own_address = lambda: (OWN, 7400)
    with (
        redirect_stdout(sys.stderr),
        tempfile.TemporaryDirectory() as folder,
        bench.bench(Path(folder), inducts=1) as site,
    ):
        with site.editing("site") as config:
            config["induct"]["give_up_s"] = 1.0
        site.start("induct-0", "eject-0")
        site.await_ready()
        site.submit("P")
        site.kill("eject-0")

        def fate_as_polled_from(host, for_s):
            deadline = time.monotonic() + for_s
            transport = httpx.HTTPTransport(local_address=host)
            with httpx.Client(transport=transport, headers=site.http.headers, timeout=30) as client:
                while True:
                    task = client.get(site.urls["induct-0"] + "/v1/tasks/P").json()
                    if task.get("reason") or time.monotonic() > deadline:
                        return task.get("reason") or task.get("state")
                    time.sleep(0.2)

        return [fate_as_polled_from("10.88.0.9", 40), fate_as_polled_from("10.77.0.9", 60)]


def test_and_only_such_a_client_makes_a_real_station_give_up_its_chute():
    """Bug 239. With a client on the wire that takes about 27 s."""
    assert in_a_namespace(fates_at_a_lone_station_whose_chute_is_dead) == ["waiting", "eject_down"]
