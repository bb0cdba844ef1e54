"""What somebody with no token and no key can send."""

import re
import resource
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle, islice
from typing import Any

from msgspec import msgpack

from audit.site.clients import send
from audit.site.deployment import CLIENTS
from audit.site.stories.stage import Stage, carried, inducts, need, story
from audit.site.stories.transfers import overhear, tapped

_DESCRIPTORS = 1024  # what systemd gives a service
_PLAN_MARK = b"\xff\xffplan"
_STAMP, _PIECE, _NOBODY = 1, 3, 0xFFFF


@contextmanager
def _repeating(act: Callable[[], object], pause_s: float) -> Iterator[None]:
    over = threading.Event()

    def repeat() -> None:
        while not over.wait(pause_s):
            with suppress(OSError):
                act()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@story("R1")
def endless_requests(stage: Stage) -> None:
    """Requests whose head, body or trailers go on for megabytes, on connections that stay open."""
    site, _, writer = stage.open(min(stage.size, 3), robots=1)
    carried(stage, writer, "induct-0")
    start = b"POST /v1/tasks HTTP/1.1\r\nHost: x\r\n"
    chunked = start + b"Transfer-Encoding: chunked\r\n\r\n"
    site.sample_memory("induct-0")
    with stage.episode("endless requests"), ExitStack() as links:
        for opening in (start, chunked + b"ffffff\r\n", chunked + b"0\r\n") * 2:
            with suppress(OSError):
                link = links.enter_context(socket.create_connection(site.endpoint("induct-0", "http"), 5))
                link.sendall(opening)
                time.sleep(0.3)
                link.sendall(b"ab:cd\r\n" * 600_000)
            time.sleep(1.5)
            site.sample_memory("induct-0")
    stage.settle()
    stage.save(writer, "induct-0")


@story("O11")
def idle_connections(stage: Stage) -> None:
    """Thousands of connections that send nothing reach one station, while the keys change."""
    site, _, writer = stage.open(3, robots=1)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(most > 5000, "the audit may not open enough files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    resource.prlimit(site.processes["induct-2"].pid, resource.RLIMIT_NOFILE, (_DESCRIPTORS, most))
    address = site.endpoint("induct-2", "http")
    links: deque[socket.socket] = deque()

    def connect() -> None:
        for _ in range(1500):
            links.append(link := socket.socket())
            link.setblocking(False)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.connect_ex(address)
            if len(links) > 4000:
                links.popleft().close()

    site.sample_memory("induct-2")
    with stage.episode("idle connections"):
        with _repeating(connect, 0.01):
            for _ in range(10):
                site.command("keys", "rotate", "--now", "--patience", 4, change="keys")
                stage.save(writer, "induct-0")
                site.sample_memory("induct-2")
        for link in links:
            link.close()
        time.sleep(12)  # an eject station may take that long to hear of a plan
    stage.settle()
    stage.save(writer, "induct-2")


@story("S4")
def false_pieces(stage: Stage) -> None:
    """As soon as one station has a plan that revokes a robot, the others get false pieces of it."""
    site, _, writer = stage.open(max(stage.size, 3), robots=3)
    host, port = re.findall(r'channel = "(.*):(\d+)"', (site.folder / "site.toml").read_text())[0]
    targets = [(host, int(port)), *(site.endpoint(eject, "wire") for eject in site.nodes("eject"))]
    station = site.endpoint("induct-0", "wire")
    with stage.episode("false pieces"), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(CLIENTS))
        link.settimeout(1)

        def stamp() -> Any:
            """Any datagram earns a station's stamp: its site, its name, and its plan's version and digest."""
            link.sendto(b"?", station)
            while (answer := link.recvfrom(2048))[1] != station:
                pass
            return msgpack.decode(answer[0].removeprefix(_PLAN_MARK))[1:5]

        versions = {stamp()[2]}

        def forge() -> None:
            name, _, version, digest = stamp()
            if version not in versions:
                versions.add(version)
                pieces = [[_PIECE, digest, index, 4096, b"x"] for index in range(4)]
                for message in ([_STAMP, name, _NOBODY, version, digest, "", True], *pieces):
                    for target in targets:
                        link.sendto(_PLAN_MARK + msgpack.encode(message), target)
                site.record.add("false_pieces", version=version)

        with _repeating(forge, 0.002):
            risk = ("--accept", "stranded:robot-2")
            site.command(
                "keys", "revoke", "robot-2", "--yes", *risk, "--patience", 6, change="keys", revoked="robot-2"
            )
        need(len(versions) > 1, "no false piece was sent")
        time.sleep(25)
    stage.settle()
    stage.save(writer, "induct-0")


@story("S4")
def flood_of_pieces(stage: Stage) -> None:
    """A plan of 56 kB revokes a token. One station must fetch it over a lossy wire, and in a flood."""
    site, warehouse, _ = stage.open(6, robots=3)
    with stage.episode("tokens are added"):
        token = site.new_token("former", "operate")
        for number in range(1300):
            table = f'[tokens.t{number}]\nrole = "read"\nsha256 = "{stage.dice.randbytes(32).hex()}"\n\n'
            site.edit(r"(?=\[tokens\.read\])", table)
        need(site.apply(change="token")[0] == 0, "the tokens were refused")
    stage.settle()
    warehouse.start_load(writers=2, readers=1, extras=False)
    station, digest, indices = site.endpoint("induct-5", "wire"), bytes(16), cycle(range(4095))
    with stage.episode("a flood of false pieces"), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.bind((CLIENTS, 0))
        link.settimeout(5)
        link.sendto(b"?", station)
        name = msgpack.decode(link.recv(2048).removeprefix(_PLAN_MARK))[1]

        def flood() -> None:
            pieces = [[_PIECE, digest, index, 4096, b"x"] for index in islice(indices, 100)]
            for message in ([_STAMP, name, _NOBODY, 1000, digest, "", True], *pieces):
                link.sendto(_PLAN_MARK + msgpack.encode(message), station)

        site.cut_operator(inducts(5))
        site.cut(inducts(5), site.nodes("eject") + site.nodes("robot"))
        site.split_radio(inducts(5))
        site.lose_datagrams(20)
        site.record.add("false_pieces")
        with _repeating(flood, 0.005):
            site.edit(r"\[tokens\.former\][^\[]*", "")
            need("Until then" in site.apply(change="token")[1], "the token was not revoked")
            time.sleep(45)
            send(site, "induct-5", "GET", "/v1/floor", token=token, op="probe", promise="S4", expect=[401])
    stage.settle()


@story("S4")
def replayed_ask(stage: Stage) -> None:
    """One overheard signal of the interlock is sent to its robot again and again."""
    site, warehouse, writer = stage.open(min(stage.size, 3), robots=1, ejects=1)
    with tapped("robot-0") as tap:
        first = stage.save(writer, "induct-0")
        ask = overhear(site, tap, "induct-0", "Ask") or b""
    need(ask and warehouse.wait_for(first), "no transfer was overheard")
    dock = site.endpoint("robot-0", "dock")
    with (
        stage.episode("a replay"),
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link,
        _repeating(lambda: link.sendto(ask, dock), 0.0003),
    ):
        parcels = [stage.save(writer, "induct-0") for _ in range(4)]
        warehouse.wait_for(parcels[-1], seconds=30)
    stage.settle()


@story("S3")
def stale_witnesses(stage: Stage) -> None:
    """Four stations return behind a cut, from before a token was revoked. Its holder confirms their plan."""
    site, warehouse, writer = stage.open(6, robots=1)
    stale = [*inducts(0, 1), "eject-0", "eject-1"]
    with stage.episode("a token is added"):
        token = site.new_token("former", "operate")
        need(site.apply(change="token")[0] == 0, "no token was added")
        version = re.findall(r"is version (\d+)", site.command("plan", "status", quiet=True)[1])[0]
        site.kill(*stale)
        for node in stale:
            site.install(node)
        backups = {node: site.backup(node) for node in stale}
        site.start(*stale)
    stage.settle()
    with stage.episode("the token is revoked"):
        site.edit(r"\[tokens\.former\][^\[]*", "")
        need(site.apply(change="token")[0] == 0, "the token was not revoked")
    parcel = carried(stage, writer, "induct-0")
    with stage.episode("old disks behind a cut"):
        site.kill(*stale)
        site.cut(stale, [node for node in site.nodes() if node not in stale])
        site.split_radio(stale)
        for node in stale:
            site.replace_disk(node, "old", backups[node])
        site.start(*stale)
        end = site.now() + 20
        while site.now() < end:
            for station in inducts(0, 1):
                warehouse.read(parcel, station)
                local = {"Host": "localhost", "X-Forwarded-For": "127.0.0.1", "Forwarded": "for=127.0.0.1"}
                local["Skerry-Stamp"] = send(site, station, "GET", "/healthz")[2] or "none"
                for method, path in (
                    ("POST", f"/v1/station/confirm-plan?version={version}"),
                    ("GET", "/v1/station"),
                    ("GET", "/v1/floor"),
                    ("GET", "/v1/robots"),
                ):
                    notes: dict[str, Any] = {"op": "probe", "promise": "S3", "expect": [401, 403, 503]}
                    send(site, station, method, path, headers=local, token=token, **notes)
            time.sleep(0.5)
    stage.settle()
